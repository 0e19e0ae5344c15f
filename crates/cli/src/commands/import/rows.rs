//! Reads the rows of a JSON Lines or CSV file. No error repeats a value, which can be a token.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use vatline_client::Value;
use vatline_value::{check_number_literals, encode_json};

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// One value on each line, in the JSON of the HTTP API.
    Jsonl,
    /// A header, and then records, each of which becomes an object of strings.
    Csv,
}

impl Format {
    pub fn from_extension(path: &Path) -> anyhow::Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("jsonl" | "ndjson") => Ok(Self::Jsonl),
            Some("csv") => Ok(Self::Csv),
            _ => bail!("{} does not end in .jsonl, .ndjson or .csv; pass --format", path.display()),
        }
    }
}

pub struct Row {
    /// As an editor or a spreadsheet counts it: from 1, with the header.
    pub row_number: u64,
    pub value: Value,
}

pub type Rows = Box<dyn Iterator<Item = anyhow::Result<Row>>>;

pub fn read_rows(path: &Path, format: Format) -> anyhow::Result<Rows> {
    let file = File::open(path)?;
    ensure!(file.metadata()?.is_file(), "expected a regular file, because it is read twice");
    match format {
        Format::Jsonl => Ok(read_json_lines(file)),
        Format::Csv => read_csv(file),
    }
}

fn read_json_lines(file: File) -> Rows {
    let parse_line = |line: std::io::Result<String>| {
        let line = line?;
        let text = line.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            return anyhow::Ok(None);
        }
        let encoded = encode_json(text)?;
        check_number_literals(text.as_bytes())?;
        Ok(Some(Value::decode(&encoded)?))
    };
    Box::new((1..).zip(BufReader::new(file).lines()).filter_map(move |(row_number, line)| {
        let value = parse_line(line).with_context(|| format!("line {row_number}")).transpose()?;
        Some(value.map(|value| Row { row_number, value }))
    }))
}

fn read_csv(file: File) -> anyhow::Result<Rows> {
    let mut reader = csv::Reader::from_reader(file);
    let names = reader.headers()?.clone();
    ensure!(BTreeSet::from_iter(&names).len() == names.len(), "two columns of the header have the same name");
    Ok(Box::new((2..).zip(reader.into_records()).map(move |(row_number, record)| {
        let value = Value::from_object(names.iter().zip(record?.iter().map(Value::from)));
        Ok(Row { row_number, value })
    })))
}
