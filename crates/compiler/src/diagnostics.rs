//! Errors with source positions.

use std::fmt;

use oxc::{
    diagnostics::{NamedSource, OxcDiagnostic},
    span::Span,
};

use crate::graph::SourceFile;

/// The number of diagnostics that a [`CompileError`] holds at most.
const MAX_DIAGNOSTIC_COUNT: usize = 50;

/// One reason why an application was refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostic {
    /// The path relative to the entry file's directory.
    pub file: String,
    /// Starts at 1. `None` if the error concerns the whole file.
    pub line: Option<usize>,
    pub message: String,
    /// The position and the message, followed by a source excerpt and advice.
    pub rendered: String,
}

/// The reasons why an application was refused. `Display` renders each with its file, line and source excerpt.
#[derive(Clone, Debug, thiserror::Error)]
pub struct CompileError {
    pub diagnostics: Vec<Diagnostic>,
}

impl CompileError {
    pub(crate) fn for_file(file: impl Into<String>, message: String) -> Self {
        let file = file.into();
        let rendered = format!("{file}: {message}");
        Self { diagnostics: vec![Diagnostic { file, line: None, message, rendered }] }
    }
}

impl fmt::Display for CompileError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rendered: Vec<&str> = self.diagnostics.iter().map(|diagnostic| diagnostic.rendered.as_str()).collect();
        formatter.write_str(&rendered.join("\n\n"))
    }
}

/// Collects the diagnostics of several passes, so that one run shows them all.
#[derive(Default)]
pub(crate) struct Report {
    diagnostics: Vec<Diagnostic>,
}

impl From<CompileError> for Report {
    fn from(CompileError { diagnostics }: CompileError) -> Self {
        Self { diagnostics }
    }
}

impl Report {
    pub fn append(&mut self, other: Self) {
        self.diagnostics.extend(other.diagnostics);
        self.diagnostics.truncate(MAX_DIAGNOSTIC_COUNT);
    }

    pub fn add_error(&mut self, file: &SourceFile, span: Span, message: impl Into<String>, help: impl Into<String>) {
        self.add_diagnostics(file, [OxcDiagnostic::error(message.into()).with_label(span).with_help(help.into())]);
    }

    pub fn add_diagnostics(&mut self, file: &SourceFile, diagnostics: impl IntoIterator<Item = OxcDiagnostic>) {
        for diagnostic in diagnostics.into_iter().take(MAX_DIAGNOSTIC_COUNT - self.diagnostics.len()) {
            let line = diagnostic.labels.first().map(|label| file.get_line(label.offset() as usize));
            let message = diagnostic.message.to_string();
            let position = line.map_or_else(|| file.name.clone(), |line| format!("{}:{line}", file.name));
            let excerpt = diagnostic.render_with_source_code(NamedSource::new(&file.name, file.text.to_owned()));
            // The excerpt starts with the message, wrapped. The first line here replaces it.
            let excerpt_start = excerpt.find(",-[").and_then(|offset| excerpt[..offset].rfind('\n'));
            let rendered = format!("{position}: {message}{}", excerpt_start.map_or("", |start| &excerpt[start..]));
            let diagnostic =
                Diagnostic { file: file.name.clone(), line, message, rendered: rendered.trim_end().to_owned() };
            if !self.diagnostics.contains(&diagnostic) {
                self.diagnostics.push(diagnostic);
            }
        }
    }

    pub fn into_result(self) -> Result<(), CompileError> {
        if self.diagnostics.is_empty() { Ok(()) } else { Err(CompileError { diagnostics: self.diagnostics }) }
    }
}
