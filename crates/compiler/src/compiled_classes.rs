//! Refuses a persistent class in JavaScript whose types are in a declaration file.
//!
//! Access modifiers and argument guards come from the class's own source. Compiled JavaScript has neither, so its private
//! methods would be callable and its arguments unchecked, although the type checker shows both to the application.

use std::collections::BTreeMap;

use crate::{
    classes::ClassTable,
    diagnostics::Report,
    graph::{Graph, Meaning},
    sources::Sources,
};

const HELP: &str = "Its private methods would be callable, and its arguments unchecked. Deploy or import the TypeScript \
    source. In a package's package.json, point \"exports\" at the .ts file.";

pub(crate) fn check_classes(graph: &Graph, sources: &dyn Sources, table: &ClassTable, report: &mut Report) {
    let declaration_names = find_declaration_files(graph, sources);
    for class in &table.classes {
        if let Some(name) = declaration_names.get(&class.module_index) {
            let message =
                format!("the persistent class {} is compiled JavaScript, with its types in {name}", class.name);
            let span = class.declaration.id.as_ref().map_or(class.declaration.span, |id| id.span);
            report.add_error(&graph.modules[class.module_index].file, span, message, HELP);
        }
    }
}

/// Maps the index of a JavaScript module to the name of the file with its types. One file can declare a whole package, so it
/// also covers the JavaScript that its module imports.
fn find_declaration_files(graph: &Graph, sources: &dyn Sources) -> BTreeMap<usize, String> {
    let imports = graph.modules.iter().flat_map(|module| {
        (module.type_dependencies.iter()).map(|(specifier, &type_index)| {
            (module.dependencies[specifier], graph.modules[type_index].file.name.to_string())
        })
    });
    // No module imports the entry module, so the graph does not have its types.
    let entry_name = sources.get_entry_name();
    let entry = sources.resolve_import(&entry_name, &format!("./{entry_name}"), Meaning::Type).map(|name| (0, name));
    let mut pending: Vec<_> = imports.chain(entry).filter(|(_, name)| name.ends_with("ts")).collect();
    let mut declaration_names = BTreeMap::new();
    while let Some((index, name)) = pending.pop() {
        let module = &graph.modules[index];
        if !module.file.source_type.is_typescript() && declaration_names.insert(index, name.clone()).is_none() {
            pending.extend(module.dependencies.values().map(|&dependency| (dependency, name.clone())));
        }
    }
    declaration_names
}
