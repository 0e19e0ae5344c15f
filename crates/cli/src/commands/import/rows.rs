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

use super::csv_records::{Record, RecordReader};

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
    /// Identifies the row in the keys of its calls. That of a CSV file counts the records, with the header.
    pub row_number: u64,
    /// The line on which the row begins, from 1.
    pub line_number: u64,
    pub value: Value,
}

pub type Rows = Box<dyn Iterator<Item = anyhow::Result<Row>>>;

pub fn read_rows(file: File, format: Format) -> anyhow::Result<Rows> {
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
        Some(value.map(|value| Row { row_number, line_number: row_number, value }))
    }))
}

/// Skips the rows without any text, which a spreadsheet writes for formatted cells.
fn read_csv(file: File) -> anyhow::Result<Rows> {
    let mut reader = RecordReader::new(BufReader::new(file))?;
    let mut records = (1..)
        .zip(std::iter::from_fn(move || reader.read_record().transpose()))
        .filter(|(_, record)| !record.as_ref().is_ok_and(Record::is_empty));
    let Some(header) = records.next().map(|(_, record)| record).transpose()? else {
        return Ok(Box::new(std::iter::empty()));
    };
    let names = Vec::from_iter(header.fields.iter().filter(|name| !name.is_empty()));
    ensure!(
        BTreeSet::from_iter(&names).len() == names.len(),
        "line {}: two columns of the header have the same name",
        header.line_number
    );
    Ok(Box::new(records.map(move |(row_number, record)| {
        let record = record?;
        let value = create_object(&header, &record).with_context(|| format!("line {}", record.line_number))?;
        Ok(Row { row_number, line_number: record.line_number, value })
    })))
}

/// A column without a name must be empty, and is omitted. Only the first may have values, as a data frame's index does.
fn create_object(header: &Record, record: &Record) -> anyhow::Result<Value> {
    let (header_line, remedy) = (header.line_number, "if that line is a title, remove it");
    let [name_count, field_count] = [header, record].map(|record| record.fields.len());
    ensure!(
        field_count == name_count,
        "it has {field_count} fields, and the header on line {header_line} has {name_count}; {remedy}"
    );
    let mut entries = Vec::with_capacity(field_count);
    for (column_number, (name, field)) in (1..).zip(header.fields.iter().zip(&record.fields)) {
        if !name.is_empty() || (column_number == 1 && !field.is_empty()) {
            entries.push((name.as_str(), Value::from(field.as_str())));
        } else if !field.is_empty() {
            bail!("column {column_number} has a value, but no name in the header on line {header_line}; {remedy}");
        }
    }
    Ok(Value::from_object(entries))
}
