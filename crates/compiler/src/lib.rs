//! Compiles a TypeScript application to a [`Bundle`].
//!
//! The passes run in this order:
//! 1. `sources` and `graph` read and parse the entry module and its imports, and resolve names across modules.
//! 2. `module_state`, `persistence`, `compiled_classes` and `lost_updates` refuse code that cannot work. `failure_handlers` warns.
//! 3. `classes` collects the subclasses of `Persistent`, `guards` derives their argument guards, and `queries` their queries.
//! 4. `shapes` describes what each class stores, which a deploy compares.
//! 5. `emit` removes the types and generates JavaScript.
//!
//! The compiler does not check types, and it never runs application code.

mod blocking;
mod classes;
mod compiled_classes;
mod corrections;
mod counter_bounds;
mod diagnostics;
mod emit;
mod failure_handlers;
mod graph;
mod guards;
mod libraries;
mod lost_updates;
mod method_lists;
mod migrations;
mod module_state;
mod name_uses;
mod persistence;
mod queries;
mod shapes;
mod sources;
mod syntax;

use std::path::{Path, PathBuf};

use oxc::allocator::Allocator;
pub use vatline_bundle::{Bundle, Schema, ValueType};
use vatline_bundle::{Module, RUNTIME_MODULE};

pub use crate::diagnostics::{CompileError, Diagnostic};
use crate::{
    diagnostics::Report,
    graph::Graph,
    sources::{DiskSources, MemorySources, Sources},
};

/// The specifier of the test API, which the test runner provides.
pub const TEST_MODULE: &str = "vatline/test";

/// Everything that compiling an application gives.
pub struct Compilation {
    pub result: Result<Bundle, CompileError>,
    /// Code that is valid, but probably does not do what it was written for.
    pub warnings: Vec<Diagnostic>,
    /// The files that were read, for a caller that watches them.
    pub input_paths: Vec<PathBuf>,
}

/// Compiles the file at `entry_path` and its imports, and nothing else.
pub fn compile_file(entry_path: &Path) -> Result<Bundle, CompileError> {
    compile_application(&mut DiskSources::new(entry_path)?, false, &mut Vec::new())
}

/// Compiles an application for a deploy, which adds the classes of jobs.
pub fn compile_file_with_details(entry_path: &Path) -> Compilation {
    let mut warnings = Vec::new();
    let (result, input_paths) = match DiskSources::new(entry_path) {
        Ok(mut sources) => (compile_application(&mut sources, true, &mut warnings), sources.into_read_paths()),
        Err(error) => (Err(error), vec![entry_path.to_owned()]),
    };
    Compilation { result, warnings, input_paths }
}

/// Compiles `(relative path, source text)` pairs. The first is the entry module. The bundle supports jobs only if a text has `startJob`.
pub fn compile_sources(sources: &[(&str, &str)]) -> Result<Bundle, CompileError> {
    let adds_jobs = sources.iter().any(|(_, text)| text.contains("startJob"));
    compile_application(&mut MemorySources::new(sources)?, adds_jobs, &mut Vec::new())
}

/// Compiles a test file and its imports. Tests run outside transactions, so the rules for applications do not apply.
/// The first module is the test file, and modules may import [`TEST_MODULE`].
pub fn compile_test_file(test_path: &Path) -> Result<Vec<Module>, CompileError> {
    compile_test_modules(&mut DiskSources::new(test_path)?, &[RUNTIME_MODULE, TEST_MODULE])
}

/// Like [`compile_test_file`], for `(name, source text)` pairs. The caller provides the modules of `runtime_specifiers`.
pub fn compile_test_sources(
    sources: &[(&str, &str)],
    runtime_specifiers: &[&str],
) -> Result<Vec<Module>, CompileError> {
    compile_test_modules(&mut MemorySources::new(sources)?, runtime_specifiers)
}

fn compile_test_modules(sources: &mut dyn Sources, runtime_specifiers: &[&str]) -> Result<Vec<Module>, CompileError> {
    let allocator = Allocator::default();
    emit::emit_modules(&Graph::load(&allocator, sources, runtime_specifiers, false)?, None, false)
}

fn compile_application(
    sources: &mut dyn Sources,
    adds_jobs: bool,
    warnings: &mut Vec<Diagnostic>,
) -> Result<Bundle, CompileError> {
    let allocator = Allocator::default();
    let graph = Graph::load(&allocator, sources, &[RUNTIME_MODULE], adds_jobs)?;
    let mut report = Report::default();
    let class_table = classes::ClassTable::collect(&graph, &mut report);
    let root_class = class_table.find_root_class(&graph, &mut report);
    compiled_classes::check_classes(&graph, sources, &class_table, &mut report);
    let has_library_state = module_state::check_modules(&graph, &mut report);
    for module in graph.list_runtime_modules() {
        persistence::check_module(&graph, module, &mut report);
        lost_updates::check_module(module, &mut report);
    }
    let (classes, ValueType { guards, enum_names: parameter_enum_names, .. }) =
        class_table.describe_classes(&graph, &mut report);
    class_table.classes.iter().for_each(|class| migrations::check_class(&graph, class, &mut report));
    report.into_result()?;
    *warnings = failure_handlers::find_ineffective_handlers(&graph, &classes);
    let mut report = Report::default();
    let lacks_query_list = queries::lacks_list(&graph, &class_table);
    let schema =
        Schema { parameter_enum_names, lacks_query_list, ..shapes::describe_schema(&graph, &class_table, &mut report) };
    report.into_result()?;
    let modules = emit::emit_modules(&graph, Some(&class_table), has_library_state)?;
    Ok(Bundle {
        modules,
        classes,
        root_class: root_class.expect("a missing root class is reported"),
        guards,
        schema,
        has_library_state,
    })
}
