//! Refuses a persistent class in JavaScript whose types are in a declaration file.
//!
//! Access modifiers and argument guards come from the class's own source. Compiled JavaScript has neither, so its private
//! methods would be callable and its arguments unchecked, although the type checker shows both to the application.

use std::collections::BTreeMap;

use crate::{classes::ClassTable, diagnostics::Report, graph::Graph};

const HELP: &str = "Its private methods would be callable, and its arguments unchecked. Import the TypeScript source: in \
    the package's package.json, point \"exports\" at the .ts file.";

pub(crate) fn check_classes(graph: &Graph, table: &ClassTable, report: &mut Report) {
    let declaration_indexes = find_declaration_files(graph);
    for class in &table.classes {
        if let Some(&index) = declaration_indexes.get(&class.module_index) {
            let message = format!(
                "the persistent class {} is compiled JavaScript, with its types in {}",
                class.name, graph.modules[index].file.name
            );
            let span = class.declaration.id.as_ref().map_or(class.declaration.span, |id| id.span);
            report.add_error(&graph.modules[class.module_index].file, span, message, HELP);
        }
    }
}

/// Maps the index of a JavaScript module to that of the file with its types. One file can declare a whole package, so it
/// also covers the JavaScript that its module imports.
fn find_declaration_files(graph: &Graph) -> BTreeMap<usize, usize> {
    let imports = graph.modules.iter().flat_map(|module| {
        module.type_dependencies.iter().map(|(specifier, &type_index)| (module.dependencies[specifier], type_index))
    });
    let is_typescript = |index: usize| graph.modules[index].file.source_type.is_typescript();
    let mut pending: Vec<_> = imports.filter(|&(_, type_index)| is_typescript(type_index)).collect();
    let mut declaration_indexes = BTreeMap::new();
    while let Some((index, type_index)) = pending.pop() {
        if !is_typescript(index) && declaration_indexes.insert(index, type_index).is_none() {
            pending.extend(graph.modules[index].dependencies.values().map(|&dependency| (dependency, type_index)));
        }
    }
    declaration_indexes
}
