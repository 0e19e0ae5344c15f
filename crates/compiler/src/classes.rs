//! The subclasses of `Persistent`, with their callable methods and their fields.

use std::{collections::BTreeMap, ptr};

use oxc::{ast::ast::*, span::Span};
use vatline_bundle::{Field, Method, ValueType, compute_class_id, format_initializer_name};
use vatline_model::ClassId;

use crate::{
    compiled_classes::PUBLIC_METHODS,
    diagnostics::Report,
    graph::{Definition, Graph, Meaning},
    guards::GuardBuilder,
    queries::{self, QUERIES},
    syntax::{list_fields, list_methods, list_parameter_properties},
};

pub(crate) struct PersistentClass<'a> {
    pub name: &'a str,
    pub id: ClassId,
    pub module_index: usize,
    pub declaration: &'a Class<'a>,
    /// The class and its ancestors with the indexes of their modules, the class first.
    pub lineage: Vec<(usize, &'a Class<'a>)>,
}

impl<'a> PersistentClass<'a> {
    pub fn get_export_name(&self) -> String {
        format!("__class_{}", self.name)
    }

    /// Returns whether this class is `ancestor` or one of its subclasses.
    pub fn descends_from(&self, ancestor: &Class<'a>) -> bool {
        self.lineage.iter().any(|(_, class)| ptr::eq(*class, ancestor))
    }

    fn describe_fields(&self) -> Vec<Field> {
        let mut fields: Vec<Field> = Vec::new();
        for (_, class) in self.lineage.iter().rev() {
            let class_name = get_class_name(class);
            let parameters = list_parameter_properties(class).filter_map(|parameter| {
                Some(Field { name: parameter.pattern.get_identifier_name()?.to_string(), initializer: None })
            });
            let declared = list_fields(class).filter(|field| is_stored_field(field)).filter_map(|field| {
                let name = get_member_name(class_name, &field.key)?;
                Some(Field {
                    initializer: field.value.as_ref().map(|_| format_initializer_name(class_name, &name)),
                    name,
                })
            });
            for field in parameters.chain(declared) {
                match fields.iter_mut().find(|inherited| inherited.name == field.name) {
                    Some(inherited) => *inherited = field,
                    None => fields.push(field),
                }
            }
        }
        fields
    }

    /// Returns the callable methods by name, each with the class that implements it.
    pub fn find_callable_methods(&self) -> BTreeMap<String, (&'a Class<'a>, &'a Function<'a>)> {
        let mut methods = BTreeMap::new();
        for &(_, class) in self.lineage.iter().rev() {
            let has_list = PUBLIC_METHODS.is_declared_by(class);
            for method in list_methods(class).filter(|method| !method.r#static && method.value.body.is_some()) {
                let Some(name) = method.key.static_name() else { continue };
                let is_callable = method.kind == MethodDefinitionKind::Method
                    && matches!(method.accessibility, None | Some(TSAccessibility::Public))
                    && !name.starts_with(['_', '#'])
                    && !matches!(&*name, "migrate" | "constructor")
                    // TypeScript allows no private override of a public method.
                    && (!has_list || PUBLIC_METHODS.contains_method(class, &name) || methods.contains_key(&*name));
                if is_callable {
                    methods.insert(name.into_owned(), (class, &*method.value));
                } else {
                    methods.remove(&*name);
                }
            }
        }
        methods
    }
}

pub(crate) struct ClassTable<'a> {
    /// Each class comes after its parent.
    pub classes: Vec<PersistentClass<'a>>,
}

impl<'a> ClassTable<'a> {
    pub fn collect(graph: &Graph<'a>, report: &mut Report) -> Self {
        let mut classes: Vec<PersistentClass> = Vec::new();
        for module in graph.list_runtime_modules() {
            for (name, definition) in module.list_definitions() {
                let Definition::Class(module_index, declaration) = definition else { continue };
                let Some(lineage) = graph.find_persistent_lineage(module_index, declaration) else { continue };
                let id = compute_class_id(name);
                if let Some(other) = classes.iter().find(|other| other.id == id) {
                    let file = &graph.modules[other.module_index].file;
                    let position = format!("{}:{}", file.name, file.get_line(other.declaration.span.start as usize));
                    let shared = if other.name == name { "name" } else { "name hash" };
                    report.add_error(
                        &module.file,
                        declaration.id.as_ref().map_or(declaration.span, |id| id.span),
                        format!("class {name} has the same {shared} as class {} at {position}", other.name),
                        "Stored objects identify their class by its name. Rename one of the classes.",
                    );
                }
                classes.push(PersistentClass { name, id, module_index, declaration, lineage });
            }
        }
        classes.sort_by_key(|class| class.lineage.len());
        Self { classes }
    }

    pub fn find_class(&self, declaration: &Class<'a>) -> Option<&PersistentClass<'a>> {
        self.classes.iter().find(|class| ptr::eq(class.declaration, declaration))
    }

    pub fn find_root_class(&self, graph: &Graph<'a>, report: &mut Report) -> Option<ClassId> {
        let entry = &graph.modules[0];
        let root = match graph.resolve_export(0, "default", Meaning::Value) {
            Some(Definition::Class(_, declaration)) if !declaration.r#abstract => self.find_class(declaration),
            _ => None,
        };
        if root.is_none() {
            let export_span = entry.program.body.iter().find_map(|statement| match statement {
                Statement::ExportDefaultDeclaration(export) => Some(Span::sized(export.span.start, 6)),
                _ => None,
            });
            report.add_error(
                &entry.file,
                export_span.unwrap_or_default(),
                "the default export of the entry module must be a named, non-abstract class that extends Persistent",
                "Declare the root class as `export default class Name extends Persistent`.",
            );
        }
        root.map(|class| class.id)
    }

    /// Returns the bundle's classes and guards.
    pub fn describe_classes(&self, graph: &Graph<'a>, report: &mut Report) -> (Vec<vatline_bundle::Class>, ValueType) {
        self.classes.iter().for_each(|class| QUERIES.check_class(graph, class, report));
        let mut guards = GuardBuilder::new(graph, self, report);
        let mut classes = Vec::new();
        for class in &self.classes {
            guards.enter_class(class);
            let methods = class.find_callable_methods().into_iter();
            let methods = methods.map(|(name, (owner, function))| {
                let query_refusal = queries::find_refusal(class, &name);
                Method { query_refusal, ..guards.describe_method(name, owner, function) }
            });
            classes.push(vatline_bundle::Class {
                name: class.name.to_owned(),
                id: class.id,
                parent: class.lineage.get(1).map(|(_, parent)| compute_class_id(get_class_name(parent))),
                module_index: graph
                    .list_runtime_modules()
                    .take_while(|module| module.index < class.module_index)
                    .count() as u32,
                export_name: class.get_export_name(),
                methods: methods.collect(),
                fields: class.describe_fields(),
            });
        }
        (classes, guards.finish_with_enums())
    }
}

pub(crate) fn get_class_name<'a>(class: &Class<'a>) -> &'a str {
    class.id.as_ref().map_or("anonymous", |id| id.name.as_str())
}

/// Returns whether `field` creates a property on instances.
pub(crate) fn is_stored_field(field: &PropertyDefinition) -> bool {
    !field.r#static && !field.declare && !field.r#type.is_abstract()
}

/// Iterates over the name and the initializer of each field that `class` itself declares with one. The default of a
/// parameter property is none, because a constructor's caller can replace it.
pub(crate) fn list_initializers<'a, 'b>(class: &'b Class<'a>) -> impl Iterator<Item = (String, &'b Expression<'a>)> {
    let fields = list_fields(class).filter(|field| is_stored_field(field));
    fields.filter_map(|field| Some((get_member_name(get_class_name(class), &field.key)?, field.value.as_ref()?)))
}

/// Returns the property name of a class member, or `None` if it is computed.
pub(crate) fn get_member_name(class_name: &str, key: &PropertyKey) -> Option<String> {
    match key {
        PropertyKey::PrivateIdentifier(identifier) => Some(format_private_name(class_name, &identifier.name)),
        _ => key.static_name().map(Into::into),
    }
}

/// Returns the name of the property that `member` accesses within the class `class_name`, or `None` if it is computed.
pub(crate) fn get_property_name(class_name: &str, member: &MemberExpression) -> Option<String> {
    match member {
        MemberExpression::PrivateFieldExpression(access) => Some(format_private_name(class_name, &access.field.name)),
        _ => member.static_property_name().map(Into::into),
    }
}

pub(crate) fn format_private_name(class_name: &str, name: &str) -> String {
    format!("#{class_name}.{name}")
}
