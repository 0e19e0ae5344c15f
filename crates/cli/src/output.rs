//! Standard output: lines, JSON documents and tables. Progress and errors go to standard error.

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

/// Like `println!`. If the reader has exited, the line is dropped, so that a command's work and exit status do not depend on it.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    match print_stream_line(line) {
        Err(error) if is_closed_output(&error) => Ok(()),
        result => result,
    }
}

/// For a command whose only work is an output of any length. If the reader has exited, the error ends it with status 0.
pub fn print_stream_line(line: impl Display) -> anyhow::Result<()> {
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

/// Formats milliseconds since the Unix epoch in RFC 3339, in UTC.
pub fn format_wall_time(wall_time_ms: u64) -> String {
    let time = chrono::DateTime::from_timestamp_millis(wall_time_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true)
}

/// Joins the first `max_count` items with commas, and counts the others.
pub fn format_list(items: &[impl Display], max_count: usize) -> String {
    let shown = items.iter().take(max_count).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match items.len() {
        0 => "none".into(),
        item_count if item_count > max_count => format!("{shown} and {} more", item_count - max_count),
        _ => shown,
    }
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
