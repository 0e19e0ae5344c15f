//! Splits CSV text into records. Unlike the `csv` crate, it refuses bad quoting and knows the line of each record.

use std::{io, io::BufRead, iter::Peekable, mem};

use anyhow::{Context, bail, ensure};

const SEPARATORS: &[u8] = b",;\t|";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Record {
    /// The line on which the record begins, from 1.
    pub line_number: u64,
    pub fields: Vec<String>,
}

impl Record {
    pub fn is_empty(&self) -> bool {
        self.fields.iter().all(|field| field.trim().is_empty())
    }
}

pub struct RecordReader<R: BufRead> {
    bytes: Peekable<io::Bytes<R>>,
    line_number: u64,
    /// A record that is not empty has been read.
    has_header: bool,
    /// That of the header. It stays `None` in a file of one column, whose unquoted values must have no separator.
    separator: Option<u8>,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(mut input: R) -> io::Result<Self> {
        if input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
            input.consume(BYTE_ORDER_MARK.len());
        }
        Ok(Self { bytes: input.bytes().peekable(), line_number: 1, has_header: false, separator: None })
    }

    /// Skips blank lines.
    pub fn read_record(&mut self) -> anyhow::Result<Option<Record>> {
        while self.peek_byte().is_some_and(|byte| matches!(byte, b'\r' | b'\n')) {
            self.read_byte()?;
        }
        if self.bytes.peek().is_none() {
            return Ok(None);
        }
        let line_number = self.line_number;
        let fields = self.read_fields().with_context(|| format!("line {line_number}"))?;
        let record = Record { line_number, fields };
        self.has_header |= !record.is_empty();
        self.separator = self.separator.filter(|_| self.has_header);
        Ok(Some(record))
    }

    fn read_fields(&mut self) -> anyhow::Result<Vec<String>> {
        let (mut fields, mut field, mut is_quoted) = (Vec::new(), Vec::new(), false);
        loop {
            let byte = self.read_byte()?;
            match byte {
                Some(b'"') if field.is_empty() && !is_quoted => (field, is_quoted) = (self.read_quoted_text()?, true),
                Some(byte) if !matches!(byte, b'\r' | b'\n') && !self.check_separator(byte)? => {
                    ensure!(
                        !is_quoted,
                        "text follows the closing quote of a field; close it, or double a quote within it"
                    );
                    field.push(byte);
                }
                _ => {
                    let text = String::from_utf8(mem::take(&mut field)).ok().filter(|text| !text.contains('\0'));
                    fields.push(text.context("the text has a NUL or is not UTF-8; save the file as UTF-8")?);
                    is_quoted = false;
                    if matches!(byte, None | Some(b'\r' | b'\n')) {
                        return Ok(fields);
                    }
                }
            }
        }
    }

    fn read_quoted_text(&mut self) -> anyhow::Result<Vec<u8>> {
        let mut text = Vec::new();
        loop {
            let byte = self.read_byte()?.context("the opening quote of a field is never closed")?;
            if byte == b'"' && self.bytes.next_if(|next| matches!(next, Ok(b'"'))).is_none() {
                return Ok(text);
            }
            text.push(byte);
        }
    }

    /// Returns true if `byte`, which is outside quotes, ends a field.
    fn check_separator(&mut self, byte: u8) -> anyhow::Result<bool> {
        let character = char::from(byte);
        match self.separator {
            _ if !SEPARATORS.contains(&byte) => Ok(false),
            None if self.has_header => bail!(
                "it has {character:?}, but the first line has one column; remove a title above the header, or quote this value"
            ),
            Some(separator) if !self.has_header && separator != byte => bail!(
                "the header has both {:?} and {character:?}; put quotes around each name that contains one",
                char::from(separator)
            ),
            _ => Ok(*self.separator.get_or_insert(byte) == byte),
        }
    }

    fn peek_byte(&mut self) -> Option<u8> {
        self.bytes.peek()?.as_ref().ok().copied()
    }

    fn read_byte(&mut self) -> io::Result<Option<u8>> {
        let byte = self.bytes.next().transpose()?;
        if byte == Some(b'\n') || (byte == Some(b'\r') && self.peek_byte() != Some(b'\n')) {
            self.line_number += 1;
        }
        Ok(byte)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_records(text: &str) -> anyhow::Result<Vec<(u64, Vec<String>)>> {
        let mut reader = RecordReader::new(text.as_bytes())?;
        let records = std::iter::from_fn(|| reader.read_record().transpose());
        records.map(|record| record.map(|record| (record.line_number, record.fields))).collect()
    }

    #[test]
    fn each_short_text_is_refused_for_its_quotes_or_read_as_the_csv_crate_reads_it() {
        let mut accepted_count = 0;
        for (length, number) in (0..=6).flat_map(|length| (0..6_usize.pow(length)).map(move |number| (length, number)))
        {
            let body = (0..length).map(|index| ['a', ',', ';', '"', '\r', '\n'][number / 6_usize.pow(index) % 6]);
            let text = format!("x,y\n{}", String::from_iter(body));
            let reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text.as_bytes());
            let expected: Vec<Vec<_>> =
                reader.into_records().map(|record| record.unwrap().iter().map(str::to_owned).collect()).collect();
            match parse_records(&text) {
                Ok(records) => {
                    assert_eq!(Vec::from_iter(records.into_iter().map(|record| record.1)), expected, "text={text:?}");
                    accepted_count += 1;
                }
                Err(error) => assert!(format!("{error:#}").contains("quote") && text.contains('"'), "text={text:?}"),
            }
        }
        assert!(accepted_count > 30_000, "accepted_count={accepted_count}");
    }

    #[test]
    fn line_numbers_count_blank_lines_and_lines_within_quotes() {
        for line_end in ["\n", "\r\n", "\r"] {
            let records = parse_records(&"\u{feff}a,b\n\n\"1\n2\",3\n\n\n4,5".replace('\n', line_end)).unwrap();
            assert_eq!(Vec::from_iter(records.iter().map(|record| record.0)), [1, 3, 7]);
        }
    }
}
