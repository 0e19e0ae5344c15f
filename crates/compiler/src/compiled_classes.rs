//! Refuses a persistent class in JavaScript whose types are in a declaration file, or which does not list its public methods.
//!
//! Access modifiers and argument guards come from the class's own source. Compiled JavaScript has neither, and without a
//! declaration file it cannot be told from handwritten JavaScript.

use std::{collections::BTreeMap, ptr};

use crate::{
    classes::{ClassTable, PersistentClass},
    diagnostics::Report,
    graph::{Graph, Meaning},
    method_lists::MethodList,
    sources::Sources,
};

const HELP: &str = "Its private methods would be callable, and its arguments unchecked. Deploy or import the TypeScript \
    source. In a package's package.json, point \"exports\" at the .ts file.";

/// A class with this list adds only the listed methods to the callable ones that it inherits.
pub(crate) const PUBLIC_METHODS: MethodList = MethodList {
    field_name: "publicMethods",
    help: "List the methods that can be called through a reference, as in `static publicMethods = [\"deposit\"]`.",
};

pub(crate) fn check_classes<'a>(graph: &Graph<'a>, sources: &dyn Sources, table: &ClassTable<'a>, report: &mut Report) {
    let declaration_names = find_declaration_files(graph, sources);
    for class in &table.classes {
        PUBLIC_METHODS.check_class(graph, class, report);
        let file = &graph.modules[class.module_index].file;
        let span = class.declaration.id.as_ref().map_or(class.declaration.span, |id| id.span);
        if let Some(name) = declaration_names.get(&class.module_index) {
            let message =
                format!("the persistent class {} is compiled JavaScript, with its types in {name}", class.name);
            report.add_error(file, span, message, HELP);
        } else if !file.source_type.is_typescript()
            && !PUBLIC_METHODS.is_declared_by(class.declaration)
            && let names @ [_, ..] = &list_added_methods(table, class)[..]
        {
            let message =
                format!("the persistent class {} is JavaScript, so its private methods are unknown", class.name);
            let help = format!(
                "Add `static publicMethods = {names:?};` without the methods that are private. Or deploy or import the \
                 TypeScript source, whose arguments are checked too: in a package's package.json, point \"exports\" at the .ts file."
            );
            report.add_error(file, span, message, &help);
        }
    }
}

/// Returns the callable methods that `class` implements and that are not callable in its parent.
fn list_added_methods<'a>(table: &ClassTable<'a>, class: &PersistentClass<'a>) -> Vec<String> {
    let parent = class.lineage.get(1).and_then(|(_, parent)| table.find_class(parent));
    let inherited = parent.map(PersistentClass::find_callable_methods).unwrap_or_default();
    let methods = class.find_callable_methods().into_iter();
    let added =
        methods.filter(|(name, (owner, _))| ptr::eq(*owner, class.declaration) && !inherited.contains_key(name));
    added.map(|(name, _)| name).collect()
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
