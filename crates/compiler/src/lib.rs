//! Compiles a TypeScript application to a [`Bundle`].

use std::path::Path;

pub use vatline_bundle::Bundle;

/// The reasons why an application was refused. `Display` renders each with its file, line and source excerpt.
#[derive(Debug, thiserror::Error)]
#[error("{rendered}")]
pub struct CompileError {
    rendered: String,
}

/// Compiles the file at `entry_path` and its imports.
pub fn compile_file(_entry_path: &Path) -> Result<Bundle, CompileError> {
    todo!()
}

/// Compiles `(relative path, source text)` pairs. The first is the entry module.
pub fn compile_sources(_sources: &[(&str, &str)]) -> Result<Bundle, CompileError> {
    todo!()
}
