//! Derives the declarations of a bundle of format 1, which has only the names of the fields.
//!
//! The rest comes from its JavaScript. One generator wrote all such code: a top-level class starts and ends in the first
//! column, and each of its members starts on a line of its own, after one tab. The types are gone, so a field's type is
//! unknown, except that it includes the value of a literal initializer.

use std::collections::BTreeMap;

use oxc::{allocator::Allocator, ast::ast::TemplateElement, ast_visit::Visit, parser::Parser, span::SourceType};

use super::{
    Bound, Content, Declaration, FieldOrigin, FieldShape, Generation, Migration, UpgradeMembers, ValueType,
    find_migration_owner,
};
use crate::{Bundle, Class, Guard, GuardId};

pub(crate) fn derive_declarations(bundle: &Bundle) -> Vec<Declaration> {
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

/// Returns whether `bundle`, which is the decoding of `encoded`, has format 1 and calls a migration that the engine
/// calls too. The compiler of format 2 removes such a call.
pub(super) fn repeats_migration(encoded: &[u8], bundle: &Bundle) -> bool {
    if !matches!(crate::split_header(encoded), Ok((1, _))) {
        return false;
    }
    let codes = flatten_templates(bundle);
    bundle.classes.iter().any(|class| {
        let lineage = list_lineage(bundle, &codes, class);
        lineage[0].0.contains("super.migrate") && lineage[1..].iter().any(|base| base.list_members().has_version)
    })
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

impl Generation {
    /// Returns whether its first shape can be a result of [`derive_declarations`].
    pub(super) fn may_have_format_1(&self) -> bool {
        let fields = self.shapes.iter().take(1).flat_map(|shape| &shape.fields);
        let mut types = fields.flat_map(|field| field.content.list_types());
        self.id.0 == 0 && types.all(|value_type| value_type.has_member(ValueType::ROOT, &Guard::Any))
    }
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
    for (name, initializer) in declared_fields.chain(assignments.iter().map(|&(name, _)| (name, None))) {
        let is_accessor = lineage.iter().any(|body| body.find_method(&format!("set {name}")).is_some());
        if is_accessor || fields.iter().any(|field| field.name == name) {
            continue;
        }
        let initial_value = initializer.and_then(|initializer| find_initial_value(lineage, initializer));
        let assigned_value = assignments.iter().find(|assignment| assignment.0 == name).map(|assignment| assignment.1);
        fields.push(FieldShape {
            name: name.to_owned(),
            origin: if initializer.is_some() { FieldOrigin::Initializer } else { FieldOrigin::None },
            content: derive_content(assigned_value.or(initial_value).unwrap_or_default()),
        });
    }
    let members: Vec<_> = lineage.iter().map(ClassBody::list_members).collect();
    let migration = find_migration_owner(&members).and_then(|index| lineage[index].find_migrate()).map(|source| {
        let words = source.split(|character: char| !character.is_alphanumeric() && !"_$".contains(character));
        let private_names = source.split('"').filter(|text| text.starts_with('#'));
        let names = fields.iter().map(|field| field.name.clone());
        let assigned_names = names.filter(|name| source.contains(&format!("this.{name} = ")));
        Migration::new(
            source,
            words.chain(private_names).map(|name| (name.to_owned(), u32::MAX)).collect(),
            assigned_names.collect(),
        )
    });
    Declaration { fields, declares_version: members[0].has_version, migration }
}

/// Describes a field whose first value is the expression `source`.
fn derive_content(source: &str) -> Content {
    let literal = match source {
        "new PersistentMap()" => {
            return Content::Map { key: ValueType::new_unknown(), value: ValueType::new_unknown() };
        }
        "new PersistentList()" => return Content::List(ValueType::new_unknown()),
        _ if source.starts_with("new Counter(") => {
            return Content::Counter { min: derive_bound(source, "min"), max: derive_bound(source, "max") };
        }
        "true" | "false" => Some(Guard::BooleanLiteral(source == "true")),
        _ => match source.strip_prefix('"').and_then(|text| text.strip_suffix('"')) {
            Some(text) => (!text.contains(['"', '\\'])).then(|| Guard::StringLiteral(text.into())),
            None => parse_number(source).map(Guard::NumberLiteral),
        },
    };
    Content::Value(literal.map_or_else(ValueType::new_unknown, |literal| {
        ValueType::new(vec![Guard::Union(vec![GuardId(1), GuardId(2)]), literal, Guard::Any])
    }))
}

/// Returns the bound `name` of the expression `new Counter(...)`.
fn derive_bound(source: &str, name: &str) -> Bound {
    let Some((_, options)) = source.split_once(", ") else { return Bound::Absent };
    match options.split_once(&format!("{name}: ")) {
        _ if !options.starts_with('{') || options.contains("...") => Bound::Unknown,
        Some((_, rest)) => {
            let value = rest.split([',', '}']).next().unwrap_or_default();
            parse_number(value.trim()).map_or(Bound::Unknown, Bound::Constant)
        }
        None if options.contains(name) => Bound::Unknown,
        None => Bound::Absent,
    }
}

fn parse_number(source: &str) -> Option<f64> {
    source.parse().ok().filter(|number: &f64| number.is_finite())
}

#[derive(Clone, Copy)]
struct ClassBody<'a>(&'a str);

impl<'a> ClassBody<'a> {
    /// Returns the parameters and the statements of the method whose declaration starts with `prefix`.
    fn find_method(self, prefix: &str) -> Option<&'a str> {
        let (_, rest) = self.0.split_once(&format!("\n\t{prefix}("))?;
        rest.lines().next().filter(|line| line.ends_with('}')).or_else(|| rest.split("\n\t}").next())
    }

    fn find_migrate(self) -> Option<&'a str> {
        self.find_method("migrate").or_else(|| self.find_method("async migrate"))
    }

    fn list_members(&self) -> UpgradeMembers {
        UpgradeMembers {
            has_version: ["\n\tstatic version =", "\n\tstatic get version("].iter().any(|start| self.0.contains(start)),
            has_migrate: self.find_migrate().is_some(),
        }
    }

    /// Iterates over the names and values of the statements `this.name = value;` at the top level of the constructor.
    fn iter_constructor_assignments(self) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.find_method("constructor").unwrap_or_default().split("\n\t\tthis").skip(1).filter_map(|statement| {
            let (target, value) = statement.split(';').next()?.split_once(" = ")?;
            let name = match target.strip_prefix('.') {
                Some(name) => Some(name).filter(|name| !name.contains(['.', '[', '(', ' ']))?,
                None => target.strip_prefix("[\"")?.strip_suffix("\"]").filter(|name| !name.contains('"'))?,
            };
            Some((name, value))
        })
    }
}
