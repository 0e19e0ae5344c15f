//! Compares the JavaScript of a bundle of format 1 or 2 with that of its successor.
//!
//! Those formats lack most of what a deploy compares, so their successor describes the stored objects in their place. It
//! must therefore come from the same source. All releases print a statement alike, apart from what is removed here.

use std::collections::BTreeSet;

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    parser::Parser,
    span::{GetSpan, SourceType},
};

use crate::{BASE_MIGRATION_PROPERTY, Bundle};

/// The starts of the statements and class members that a compiler adds.
const GENERATED_PREFIXES: [&str; 5] =
    ["__harden", "\"#initialize ", "\"#read ", "\"#blocking ", "static {\n\t\t__blocking_"];
const MAX_EXCERPT_CHARACTERS: usize = 80;

/// A top-level statement, or the header or a member of a top-level class.
struct Definition<'a> {
    /// The name of its module, if that belongs to a package.
    package_module: Option<&'a str>,
    class_name: Option<String>,
    code: &'a str,
}

/// Describes a definition that only one of the bundles has. Types, comments and layout are ignored.
pub(super) fn find_changed_definition(earlier: &Bundle, later: &Bundle) -> Option<String> {
    let [earlier, later] = [earlier, later].map(list_definitions);
    [(&later, &earlier), (&earlier, &later)].into_iter().find_map(|(definitions, others)| {
        let others: BTreeSet<_> = others.iter().map(Definition::normalize_code).collect();
        definitions
            .iter()
            .find(|definition| !others.contains(&definition.normalize_code()))
            .map(Definition::format_excerpt)
    })
}

fn list_definitions(bundle: &Bundle) -> Vec<Definition<'_>> {
    let mut definitions = Vec::new();
    for module in bundle.modules.iter().filter(|module| !module.name.starts_with("vatline:")) {
        let package_module = Some(&*module.name).filter(|name| name.contains("node_modules/"));
        let (allocator, code) = (Allocator::default(), &*module.code);
        for statement in &Parser::new(&allocator, code, SourceType::mjs()).parse().program.body {
            let class = match statement {
                Statement::ImportDeclaration(_)
                | Statement::ExportNamedDeclaration(_)
                | Statement::ExportFromDeclaration(_)
                | Statement::ExportAllDeclaration(_) => continue,
                Statement::ClassDeclaration(class) => class,
                Statement::ExportDeclaration(export)
                    if let Declaration::ClassDeclaration(class) = &export.declaration =>
                {
                    class
                }
                Statement::ExportDefaultDeclaration(export)
                    if let ExportDefaultDeclarationKind::ClassDeclaration(class) = &export.declaration =>
                {
                    class
                }
                _ => {
                    definitions.push(Definition {
                        package_module,
                        class_name: None,
                        code: statement.span().source_text(code),
                    });
                    continue;
                }
            };
            let header = Span::new(class.span.start, class.body.span.start);
            definitions.extend(std::iter::once(header).chain(class.body.body.iter().map(GetSpan::span)).map(|span| {
                Definition {
                    package_module,
                    class_name: class.id.as_ref().map(|id| id.name.to_string()),
                    code: span.source_text(code),
                }
            }));
        }
    }
    definitions.retain(|definition| !GENERATED_PREFIXES.iter().any(|prefix| definition.code.starts_with(prefix)));
    definitions
}

impl Definition<'_> {
    fn format_excerpt(&self) -> String {
        let line: String = self.code.lines().next().unwrap_or_default().chars().take(MAX_EXCERPT_CHARACTERS).collect();
        let owner = self.class_name.as_ref().map(|name| format!(" in {name}")).unwrap_or_default();
        let module = self.package_module.map(|name| format!(" of {name}")).unwrap_or_default();
        format!("`{}`{owner}{module}", line.trim_end_matches([' ', '{', ';']))
    }

    fn normalize_code(&self) -> (Option<&str>, String) {
        let Some(class_name) = self.class_name.as_deref() else { return (None, self.code.into()) };
        (Some(class_name), remove_base_migrations(&restore_private_names(self.code, class_name)))
    }
}

/// Format 1 has `this["#C.x"]` for `this.#x`, and `"#C.x"` for `#x`.
fn restore_private_names(code: &str, class_name: &str) -> String {
    let (prefix, mut restored, mut rest) = (format!("\"#{class_name}."), String::new(), code);
    while let Some((before, suffix)) = rest.split_once(&prefix)
        && let Some((name, after)) = suffix.split_once('"')
    {
        let access = before.strip_suffix('[').zip(after.strip_prefix(']'));
        restored += &access.map_or_else(
            || format!("{before}#{name}"),
            |(object, _)| format!("{}.#{name}", object.trim_end_matches('.')),
        );
        rest = access.map_or(after, |(_, after)| after);
    }
    restored + rest
}

/// Replaces each call of `super.migrate` with `void 0`, as format 2 does. Format 3 puts it under a condition.
fn remove_base_migrations(code: &str) -> String {
    let mut parts = code.split("super.migrate");
    let mut code = parts.next().unwrap_or_default().to_owned();
    code.extend(parts.flat_map(|part| ["void 0", part.split_once(')').map_or(part, |(_, rest)| rest)]));
    code.replace(&format!("this[{BASE_MIGRATION_PROPERTY:?}] ? void 0 : void 0"), "void 0")
        .replace("(void 0)", "void 0")
}
