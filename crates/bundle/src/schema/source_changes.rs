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

/// The origin of a name that a module imports or exports.
struct Binding {
    original_name: String,
    source: Option<String>,
}

#[derive(Default)]
struct Outline {
    definitions: Vec<Definition>,
    /// By keyword and name.
    bindings: BTreeMap<(&'static str, String), Binding>,
    /// The module of each `export * from`.
    star_sources: Vec<String>,
}

/// By the name of the module.
type Outlines<'a> = BTreeMap<&'a str, Outline>;

/// Describes a definition, an import or an export in which the bundles differ. Types, comments and layout are ignored.
pub(super) fn find_changed_definition(earlier: &Bundle, later: &Bundle) -> Option<String> {
    let entry_names = [earlier, later].map(|bundle| bundle.modules.first().map_or("", |module| &module.name));
    let is_format_1 = earlier.schema.histories.is_empty();
    let find_change = |keeps_base_calls| {
        let class_modules = earlier.classes.iter().map(|class| &*earlier.modules[class.module_index as usize].name);
        let [earlier, later] =
            [earlier, later].map(|bundle| {
                let modules = bundle.modules.iter().filter(|module| !module.name.starts_with("vatline:"));
                Outlines::from_iter(modules.map(|module| {
                    (&*module.name, Outline::parse_module(&undo_rewrites(&module.code, keeps_base_calls)))
                }))
            });
        // Format 1 also has the modules that only supply types. They have no effects, and later compilers omit them.
        let used_names = list_used_modules(&earlier, class_modules.chain([entry_names[0]]).collect());
        let required_modules = earlier.iter().filter(|(name, _)| !is_format_1 || used_names.contains(*name));
        find_extra_definition(later.iter(), &earlier)
            .or_else(|| find_extra_definition(required_modules, &later))
            .or_else(|| find_unpaired_module([&earlier, &later], entry_names))
    };
    // The bundle does not tell whether a call outside `migrate` was removed.
    let keeps_base_calls = earlier.keeps_base_migration_calls();
    find_change(keeps_base_calls).filter(|_| find_change(!keeps_base_calls).is_some())
}

/// Returns the modules in `pending_names`, and those from which they import values, directly or indirectly.
fn list_used_modules<'a>(outlines: &'a Outlines, mut pending_names: Vec<&'a str>) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::new();
    while let Some(name) = pending_names.pop() {
        if let Some(outline) = outlines.get(name).filter(|_| names.insert(name)) {
            let sources = outline.bindings.values().flat_map(|binding| &binding.source);
            pending_names.extend(sources.chain(&outline.star_sources).map(String::as_str));
        }
    }
    names
}

fn find_extra_definition<'a>(
    mut outlines: impl Iterator<Item = (&'a &'a str, &'a Outline)>,
    others: &Outlines,
) -> Option<String> {
    let others: BTreeSet<_> = others.values().flat_map(|outline| &outline.definitions).collect();
    outlines.find_map(|(module_name, outline)| {
        Some(outline.definitions.iter().find(|definition| !others.contains(definition))?.format_excerpt(module_name))
    })
}

/// Pairs each module of `later` with one of `earlier`, by content, because its name depends on where the source is checked
/// out. Describes the difference of a module that has no counterpart.
fn find_unpaired_module<'a>(outlines: [&Outlines<'a>; 2], entry_names: [&'a str; 2]) -> Option<String> {
    let mut pairs = match pair_modules(outlines, entry_names, &BTreeSet::new()) {
        Ok(pairs) => pairs,
        Err(difference) => return Some(difference),
    };
    // The others are imported only for their classes or effects.
    for (&name, outline) in outlines[1].iter().filter(|(_, outline)| !outline.definitions.is_empty()) {
        if pairs.iter().all(|pair| pair[1] != name) {
            let mut candidates = outlines[0].keys();
            match candidates.find_map(|candidate| pair_modules(outlines, [candidate, name], &pairs).ok()) {
                Some(new_pairs) => pairs.extend(new_pairs),
                None => return Some(format!("the module of {}", outline.definitions[0].format_excerpt(name))),
            }
        }
    }
    None
}

/// Returns `first_pair` and the pairs of modules that it imports, except `known_pairs`, or else describes a difference.
/// Ignores the names that the earlier module lacks, which a compiler has added or no definition uses.
fn pair_modules<'a>(
    outlines: [&'a Outlines; 2],
    first_pair: [&'a str; 2],
    known_pairs: &BTreeSet<[&'a str; 2]>,
) -> Result<BTreeSet<[&'a str; 2]>, String> {
    let (mut pairs, mut pending) = (BTreeSet::new(), vec![(first_pair, None)]);
    while let Some((pair, cause)) = pending.pop() {
        let [Some(earlier), Some(later)] = [0, 1].map(|index| outlines[index].get(pair[index])) else { continue };
        if known_pairs.contains(&pair) || !pairs.insert(pair) {
            continue;
        }
        if earlier.definitions != later.definitions {
            let is_reordered = BTreeSet::from_iter(&earlier.definitions) == BTreeSet::from_iter(&later.definitions);
            let describe_module = || format!("the order or the location of the definitions in {}", pair[1]);
            return Err(cause.filter(|_| !is_reordered).unwrap_or_else(describe_module));
        }
        let describe_binding = |keyword, name| format!("the {keyword} of `{name}` in {}", pair[1]);
        for ((keyword, name), binding) in &later.bindings {
            let Some(other) = earlier.bindings.get(&(keyword, name.clone())) else { continue };
            if other.original_name != binding.original_name || other.source.is_some() != binding.source.is_some() {
                return Err(describe_binding(keyword, name.as_str()));
            }
            let sources = other.source.as_deref().zip(binding.source.as_deref());
            pending.extend(sources.map(|sources| (sources.into(), Some(describe_binding(keyword, name)))));
        }
        let [earlier_sources, later_sources] = [0, 1].map(|index| list_star_sources(outlines[index], pair[index]));
        let cause = describe_binding(&"export", "*");
        if earlier_sources.len() != later_sources.len() {
            return Err(cause);
        }
        pending.extend(earlier_sources.into_iter().zip(later_sources).map(|pair| (pair.into(), Some(cause.clone()))));
    }
    Ok(pairs)
}

/// Returns the modules that `module_name` reaches through `export *`, without the empty ones, which a compiler can omit.
fn list_star_sources<'a>(outlines: &'a Outlines, module_name: &'a str) -> Vec<&'a str> {
    let (mut sources, mut visited, mut pending) = (Vec::new(), BTreeSet::new(), vec![module_name]);
    while let Some(name) = pending.pop() {
        if let Some(outline) = outlines.get(name).filter(|_| visited.insert(name)) {
            let is_empty = outline.definitions.is_empty() && outline.bindings.is_empty();
            sources.extend((name != module_name && !is_empty).then_some(name));
            pending.extend(outline.star_sources.iter().map(String::as_str));
        }
    }
    sources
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
        outline.bindings.retain(|(_, name), _| !GENERATED_NAME_PREFIXES.iter().any(|prefix| name.starts_with(prefix)));
        outline
    }

    fn add_binding(&mut self, keyword: &'static str, name: &str, original_name: &str, source: Option<&StringLiteral>) {
        let source = source.map(|source| source.value.to_string());
        self.bindings.insert((keyword, name.into()), Binding { original_name: original_name.into(), source });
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
            Statement::ExportAllDeclaration(export) => match &export.exported {
                Some(name) => self.add_binding("export", &name.name(), "*", Some(&export.source)),
                None => self.star_sources.push(export.source.value.to_string()),
            },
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
