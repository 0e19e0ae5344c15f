//! Compares the JavaScript of a bundle of format 1 or 2 with that of its successor.
//!
//! Those formats lack most of what a deploy compares, so their successor describes the stored objects in their place. It
//! must therefore come from the same source. All releases print a statement alike, apart from their [rewrites](super::rewrites).

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    parser::Parser,
    span::{GetSpan, SourceType},
};

use super::rewrites::undo_rewrites;
use crate::Bundle;

/// The starts of the statements and class members that a compiler adds.
const GENERATED_PREFIXES: [&str; 5] =
    ["__harden", "\"#initialize ", "\"#read ", "\"#blocking ", "static {\n\t\t__blocking_"];
/// The starts of the imported and exported names that a compiler adds.
const GENERATED_NAME_PREFIXES: [&str; 3] = ["__blocking_", "__class_", "__default"];
const MAX_EXCERPT_CHARACTERS: usize = 80;

/// A top-level statement, or the header or a member of a top-level class.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Definition {
    class_name: Option<String>,
    code: String,
}

/// A name that a module imports or exports. `Module` identifies a module.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Binding<Module> {
    keyword: &'static str,
    name: String,
    original_name: String,
    source: Option<Module>,
}

#[derive(Default)]
struct Outline {
    definitions: Vec<Definition>,
    bindings: Vec<Binding<String>>,
}

/// By the name of the module.
type Outlines<'a> = BTreeMap<&'a str, Outline>;
/// Identifies a module by its definitions, because its name depends on where the source is checked out.
type ModuleHash = [u8; 32];

/// Describes a definition, an import or an export in which the bundles differ. Types, comments and layout are ignored.
pub(super) fn find_changed_definition(earlier: &Bundle, later: &Bundle) -> Option<String> {
    let find_change = |keeps_base_calls| {
        let [earlier, later] =
            [earlier, later].map(|bundle| {
                let modules = bundle.modules.iter().filter(|module| !module.name.starts_with("vatline:"));
                Outlines::from_iter(modules.map(|module| {
                    (&*module.name, Outline::parse_module(&undo_rewrites(&module.code, keeps_base_calls)))
                }))
            });
        find_extra_definition(&later, &earlier)
            .or_else(|| find_extra_definition(&earlier, &later))
            .or_else(|| find_changed_binding(&earlier, &later))
    };
    // The bundle does not tell whether a call outside `migrate` was removed.
    let keeps_base_calls = earlier.keeps_base_migration_calls();
    find_change(keeps_base_calls).filter(|_| find_change(!keeps_base_calls).is_some())
}

fn find_extra_definition(outlines: &Outlines, others: &Outlines) -> Option<String> {
    let others: BTreeSet<_> = others.values().flat_map(|outline| &outline.definitions).collect();
    outlines.iter().find_map(|(module_name, outline)| {
        Some(outline.definitions.iter().find(|definition| !others.contains(definition))?.format_excerpt(module_name))
    })
}

/// Ignores the names that `earlier` lacks, which a compiler has added or no definition uses.
fn find_changed_binding(earlier: &Outlines, later: &Outlines) -> Option<String> {
    let [earlier, later] = [earlier, later].map(resolve_bindings);
    let names: BTreeSet<_> = earlier.keys().map(|(_, binding)| (binding.keyword, &binding.name)).collect();
    let ((_, binding), module_name) =
        later.iter().find(|(key, _)| names.contains(&(key.1.keyword, &key.1.name)) && !earlier.contains_key(key))?;
    Some(format!("the {} of `{}` in {module_name}", binding.keyword, binding.name))
}

/// Maps each binding, with the hash of its module, to the name of that module.
fn resolve_bindings<'a>(outlines: &Outlines<'a>) -> BTreeMap<(ModuleHash, Binding<ModuleHash>), &'a str> {
    let hash_module = |outline: &Outline| {
        let mut hasher = blake3::Hasher::new();
        for definition in BTreeSet::from_iter(&outline.definitions) {
            hasher.update(definition.code.as_bytes());
        }
        ModuleHash::from(hasher.finalize())
    };
    let hashes: BTreeMap<_, _> = outlines.iter().map(|(name, outline)| (*name, hash_module(outline))).collect();
    let mut resolved = BTreeMap::new();
    for (&module_name, outline) in outlines {
        for Binding { keyword, name, original_name, source } in &outline.bindings {
            let source = source.as_deref().and_then(|name| hashes.get(name).copied());
            let binding = Binding { keyword, name: name.clone(), original_name: original_name.clone(), source };
            resolved.insert((hashes[module_name], binding), module_name);
        }
    }
    resolved
}

impl Outline {
    fn parse_module(code: &str) -> Self {
        let (allocator, mut outline) = (Allocator::default(), Self::default());
        for statement in &Parser::new(&allocator, code, SourceType::mjs()).parse().program.body {
            outline.add_statement(statement, code);
        }
        outline
            .definitions
            .retain(|definition| !GENERATED_PREFIXES.iter().any(|prefix| definition.code.starts_with(prefix)));
        outline
            .bindings
            .retain(|binding| !GENERATED_NAME_PREFIXES.iter().any(|prefix| binding.name.starts_with(prefix)));
        outline
    }

    fn add_binding(&mut self, keyword: &'static str, name: &str, original_name: &str, source: Option<&StringLiteral>) {
        let source = source.map(|source| source.value.to_string());
        self.bindings.push(Binding { keyword, name: name.into(), original_name: original_name.into(), source });
    }

    fn add_exports(&mut self, specifiers: &[ExportSpecifier], source: Option<&StringLiteral>) {
        for specifier in specifiers {
            self.add_binding("export", &specifier.exported.name(), &specifier.local.name(), source);
        }
    }

    fn add_class(&mut self, class: &Class, code: &str) {
        let header = Span::new(class.span.start, class.body.span.start);
        self.definitions.extend(std::iter::once(header).chain(class.body.body.iter().map(GetSpan::span)).map(|span| {
            Definition {
                class_name: class.id.as_ref().map(|id| id.name.to_string()),
                code: span.source_text(code).into(),
            }
        }));
    }

    fn add_statement(&mut self, statement: &Statement, code: &str) {
        match statement {
            Statement::ImportDeclaration(import) => {
                for specifier in import.specifiers.iter().flatten() {
                    let original_name = match specifier {
                        ImportDeclarationSpecifier::ImportSpecifier(named) => named.imported.name().as_str(),
                        ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => "default",
                        ImportDeclarationSpecifier::ImportNamespaceSpecifier(_) => "*",
                    };
                    self.add_binding("import", &specifier.local().name, original_name, Some(&import.source));
                }
            }
            Statement::ExportNamedDeclaration(export) => self.add_exports(&export.specifiers, None),
            Statement::ExportFromDeclaration(export) => self.add_exports(&export.specifiers, Some(&export.source)),
            Statement::ExportAllDeclaration(export) => {
                let name = export.exported.as_ref().map_or("*", |name| name.name().as_str());
                self.add_binding("export", name, "*", Some(&export.source));
            }
            Statement::ClassDeclaration(class) => self.add_class(class, code),
            Statement::ExportDeclaration(export) if let Declaration::ClassDeclaration(class) = &export.declaration => {
                self.add_class(class, code)
            }
            Statement::ExportDefaultDeclaration(export)
                if let ExportDefaultDeclarationKind::ClassDeclaration(class) = &export.declaration =>
            {
                self.add_class(class, code)
            }
            _ => {
                self.definitions.push(Definition { class_name: None, code: statement.span().source_text(code).into() })
            }
        }
    }
}

impl Definition {
    fn format_excerpt(&self, module_name: &str) -> String {
        let line: String = self.code.lines().next().unwrap_or_default().chars().take(MAX_EXCERPT_CHARACTERS).collect();
        let owner = self.class_name.as_ref().map(|name| format!(" in {name}")).unwrap_or_default();
        let module = if module_name.contains("node_modules/") { format!(" of {module_name}") } else { String::new() };
        format!("`{}`{owner}{module}", line.trim_end_matches([' ', '{', ';']))
    }
}
