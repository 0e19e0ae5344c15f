//! Derives the declarations of a bundle of format 1, which has only the names of the fields.
//!
//! The rest comes from its JavaScript. One generator wrote all such code: a top-level class starts and ends in the first
//! column, and each of its members starts on a line of its own, after one tab. The types are gone, so a field's type is
//! unknown.

use std::collections::BTreeMap;

use oxc::{allocator::Allocator, ast::ast::TemplateElement, ast_visit::Visit, parser::Parser, span::SourceType};

use crate::{Bundle, Class, Content, Declaration, FieldOrigin, FieldShape, ValueType};

pub(super) fn derive_declarations(bundle: &Bundle) -> Vec<Declaration> {
    let codes = flatten_templates(bundle);
    bundle.classes.iter().map(|class| derive_declaration(class, &list_lineage(bundle, &codes, class))).collect()
}

/// Returns the code of each module with spaces for the line breaks in its template literals. Those are the only lines
/// whose start the generator does not control.
fn flatten_templates(bundle: &Bundle) -> Vec<String> {
    struct Flattener(String);
    impl<'a> Visit<'a> for Flattener {
        fn visit_template_element(&mut self, element: &TemplateElement<'a>) {
            let range = element.span.start as usize..element.span.end as usize;
            self.0.replace_range(range.clone(), &self.0[range].replace('\n', " "));
        }
    }
    let flatten_module = |(index, module): (usize, &crate::Module)| {
        let mut flattener = Flattener(module.code.clone());
        if module.code.contains('`') && bundle.classes.iter().any(|class| class.module_index as usize == index) {
            let allocator = Allocator::default();
            flattener.visit_program(&Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program);
        }
        flattener.0
    };
    bundle.modules.iter().enumerate().map(flatten_module).collect()
}

/// Returns the bodies of `class` and its ancestors, the class first.
fn list_lineage<'a>(bundle: &'a Bundle, codes: &'a [String], class: &'a Class) -> Vec<ClassBody<'a>> {
    let lineage = std::iter::successors(Some(class), |class| bundle.get_class(class.parent?));
    let find_body = |class: &Class| {
        let code = &codes[class.module_index as usize];
        let body = code.split_once(&format!("class {} extends ", class.name)).map_or("", |(_, rest)| rest);
        let is_empty = body.lines().next().is_some_and(|line| line.ends_with('}'));
        ClassBody(body.split("\n}").next().filter(|_| !is_empty).unwrap_or_default())
    };
    lineage.take(bundle.classes.len()).map(find_body).collect()
}

/// Returns the JavaScript of each initializer and the index of its module, by the names of the class and the field. The
/// code of each later format has the same form.
pub(super) fn list_initializer_sources(bundle: &Bundle) -> BTreeMap<(&str, &str), (usize, String)> {
    let (codes, mut sources) = (flatten_templates(bundle), BTreeMap::new());
    for class in &bundle.classes {
        let owners = std::iter::successors(Some(class), |class| bundle.get_class(class.parent?));
        let lineage: Vec<_> = list_lineage(bundle, &codes, class).into_iter().zip(owners).collect();
        sources.extend(class.fields.iter().filter_map(|field| {
            lineage.iter().find_map(|&(body, owner)| {
                let source = find_initial_value(&[body], field.initializer.as_ref()?)?;
                Some(((&*class.name, &*field.name), (owner.module_index as usize, source.to_owned())))
            })
        }));
    }
    sources
}

/// Returns the expression that the generated method `initializer` returns.
fn find_initial_value<'a>(lineage: &[ClassBody<'a>], initializer: &str) -> Option<&'a str> {
    let method = lineage.iter().find_map(|body| body.find_method(&format!("\"{initializer}\"")))?;
    method.split_once("return ")?.1.strip_suffix(';')
}

fn derive_declaration(class: &Class, lineage: &[ClassBody]) -> Declaration {
    let assignments: Vec<_> = lineage.iter().flat_map(|body| body.iter_constructor_assignments()).collect();
    let declared_fields = class.fields.iter().map(|field| (&*field.name, field.initializer.as_deref()));
    let mut fields: Vec<FieldShape> = Vec::new();
    for (name, initializer) in declared_fields.chain(assignments.iter().map(|&name| (name, None))) {
        let is_accessor = lineage.iter().any(|body| body.find_method(&format!("set {name}")).is_some());
        if is_accessor || fields.iter().any(|field| field.name == name) {
            continue;
        }
        fields.push(FieldShape {
            alternatives: None,
            is_built_in: false,
            instantiations: Vec::new(),
            name: name.to_owned(),
            origin: if initializer.is_some() { FieldOrigin::Initializer } else { FieldOrigin::None },
            content: Content::Value(ValueType::new_unknown()),
            is_asserted: false,
        });
    }
    let members: Vec<_> = lineage.iter().map(ClassBody::list_members).collect();
    let (declares_version, has_migration) = (members[0].has_version, find_migration_owner(&members).is_some());
    Declaration { fields, declares_version, has_migration, ..Declaration::default() }
}

#[derive(Clone, Copy)]
struct ClassBody<'a>(&'a str);

impl<'a> ClassBody<'a> {
    /// Returns the parameters and the statements of the method whose declaration starts with `prefix`.
    fn find_method(self, prefix: &str) -> Option<&'a str> {
        let (_, rest) = self.0.split_once(&format!("\n\t{prefix}("))?;
        rest.lines().next().filter(|line| line.ends_with('}')).or_else(|| rest.split("\n\t}").next())
    }

    fn list_members(&self) -> UpgradeMembers {
        UpgradeMembers {
            has_version: ["\n\tstatic version =", "\n\tstatic get version("].iter().any(|start| self.0.contains(start)),
            has_migrate: ["migrate", "async migrate"].iter().any(|prefix| self.find_method(prefix).is_some()),
        }
    }

    /// Iterates over the names in the statements `this.name = value;` at the top level of the constructor.
    fn iter_constructor_assignments(self) -> impl Iterator<Item = &'a str> {
        self.find_method("constructor").unwrap_or_default().split("\n\t\tthis").skip(1).filter_map(|statement| {
            let (target, _) = statement.split(';').next()?.split_once(" = ")?;
            match target.strip_prefix('.') {
                Some(name) => Some(name).filter(|name| !name.contains(['.', '[', '(', ' '])),
                None => target.strip_prefix("[\"")?.strip_suffix("\"]").filter(|name| !name.contains('"')),
            }
        })
    }
}

/// Which of the two members a class declares itself.
#[derive(Clone, Copy)]
struct UpgradeMembers {
    has_version: bool,
    has_migrate: bool,
}

/// Returns the index of the class whose `migrate` runs when the version of `lineage[0]` rises. The other elements are
/// its ancestors, the parent first.
///
/// A class without a `migrate` uses an inherited one only if no ancestor has a version. It would otherwise run twice.
fn find_migration_owner(lineage: &[UpgradeMembers]) -> Option<usize> {
    let owner = lineage.iter().position(|class| class.has_migrate)?;
    let last_versioned = lineage.iter().rposition(|class| class.has_version);
    (owner == 0 || last_versioned == Some(0)).then_some(owner)
}
