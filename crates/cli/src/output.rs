//! Standard output: lines, JSON documents and tables. Progress and errors go to standard error.
#![allow(dead_code)]

use std::{
    fmt::Display,
    io::{self, Write},
};

use comfy_table::{Table, presets};
use serde::Serialize;

/// The reader of standard output has exited, as `head` does.
#[derive(Debug)]
struct ClosedOutput;

impl Display for ClosedOutput {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("standard output is closed")
    }
}

pub fn is_closed_output(error: &anyhow::Error) -> bool {
    error.is::<ClosedOutput>()
}

/// Like `println!`, but returns an error instead of panicking when standard output is closed.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout().lock(), "{line}").map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => anyhow::Error::msg(ClosedOutput),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

pub fn print_json(document: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string_pretty(document)?)
}

/// Prints aligned columns. Control characters in `rows` are escaped.
pub fn print_table(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> anyhow::Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    for row in rows {
        table.add_row(row.iter().map(|cell| escape_control_characters(cell)));
    }
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    print_line(table.trim_fmt())
}

/// Makes application text safe for a terminal: control characters other than newline and tab become escapes.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && !matches!(character, '\n' | '\t') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}
