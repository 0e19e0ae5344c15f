//! Collects the names in some code of a class, and in the methods, functions and constants that it can reach.
//!
//! Stored bundles have the hash of that code for each computed bound of a `Counter`. So a change of the sources that are
//! collected, or of their order, makes the next deploy of an unchanged bound need a migration.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::{GetSpan, Span},
    syntax::{constant_value::ConstantValue, scope::ScopeFlags},
};

use crate::{
    classes::{PersistentClass, format_private_name, get_class_name, get_member_name, get_property_name},
    graph::{Definition, Graph},
    syntax::{list_fields, list_methods},
};

/// The keys of the dependencies that belong to a whole module. No code has an empty span.
const STATEMENTS_SPAN: Span = Span::new(0, 0);
const INITIALIZERS_SPAN: Span = Span::new(2, 2);
const EXPORTS_SPAN: Span = Span::new(1, 1);
/// The methods that JavaScript calls although no code names them.
const IMPLICIT_METHODS: [&str; 4] = ["constructor", "toJSON", "toString", "valueOf"];
/// The functions of `Object` and `Reflect` that write the properties that their arguments name.
const WRITING_FUNCTIONS: [&str; 5] = ["assign", "defineProperties", "defineProperty", "deleteProperty", "set"];

#[derive(Clone, Copy)]
pub(crate) enum Code<'a> {
    Function(&'a Function<'a>),
    Statement(&'a Statement<'a>),
    Expression(&'a Expression<'a>),
}

impl GetSpan for Code<'_> {
    fn span(&self) -> Span {
        match self {
            Self::Function(function) => function.span,
            Self::Statement(statement) => statement.span(),
            Self::Expression(expression) => expression.span(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Names<'a> {
    /// The properties that the code assigns or deletes, of `this` or of a variable.
    pub assigned_names: BTreeSet<String>,
    /// That of the code, and of all that it reaches.
    pub sources: Vec<&'a str>,
    /// Of the enum members that it reaches. The other members can change freely.
    enum_values: Vec<String>,
    pub has_this: bool,
    /// Whether the code writes a property whose name it computes.
    pub has_computed_write: bool,
}

impl Names<'_> {
    /// Identifies the code and all that it reaches.
    pub fn hash_dependencies(&self) -> [u8; 8] {
        hash_sources(self.sources.iter().copied().chain([&*self.enum_values.join(",")]))
    }
}

/// Returns a hash of `sources` that does not depend on whitespace.
pub(crate) fn hash_sources<'a>(sources: impl IntoIterator<Item = &'a str>) -> [u8; 8] {
    let hash = blake3::hash(sources.into_iter().flat_map(str::split_whitespace).collect::<String>().as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

#[derive(Clone, Copy)]
struct Location<'a> {
    module_index: usize,
    /// The class that declares the private names.
    class_name: &'a str,
}

#[derive(Clone, Copy)]
enum Dependency<'a> {
    /// The instances of a persistent class are other objects, whose members do not count.
    Class {
        class: &'a Class<'a>,
        is_persistent: bool,
    },
    Enum(&'a TSEnumDeclaration<'a>),
    Destructuring(&'a VariableDeclarator<'a>),
    /// The top-level statements of libraries that can change a value of a module.
    Statements,
    /// The top-level variables of libraries whose initializers can fill a container of a module.
    Initializers,
    /// The exports of a module whose namespace is used as an object.
    Exports,
}

pub(crate) struct NameCollector<'a, 'b> {
    graph: &'b Graph<'a>,
    class: &'b PersistentClass<'a>,
    location: Location<'a>,
    pending_code: Vec<(Location<'a>, Code<'a>)>,
    visited_spans: BTreeSet<(usize, Span)>,
    /// The classes, enums, modules and destructured constants that the code names. They only add sources.
    definitions: BTreeMap<(usize, Span), Dependency<'a>>,
    /// The property names and strings in the visited code.
    used_names: BTreeSet<String>,
    names: Names<'a>,
}

impl<'a, 'b> NameCollector<'a, 'b> {
    /// The code belongs to `owner`, which is `class` or one of its ancestors.
    pub fn new(
        graph: &'b Graph<'a>,
        class: &'b PersistentClass<'a>,
        (module_index, owner): (usize, &'a Class<'a>),
    ) -> Self {
        Self {
            graph,
            class,
            location: Location { module_index, class_name: get_class_name(owner) },
            pending_code: Vec::new(),
            visited_spans: BTreeSet::new(),
            definitions: BTreeMap::new(),
            used_names: BTreeSet::new(),
            names: Names::default(),
        }
    }

    pub fn collect_names(mut self, code: Code<'a>) -> Names<'a> {
        self.pending_code.push((self.location, code));
        self.visit_pending_code();
        let Names { has_this, has_computed_write, .. } = self.names;
        let assigned_names = std::mem::take(&mut self.names.assigned_names);
        if self.used_names.contains("constructor") {
            self.add_class(self.class.module_index, self.class.declaration);
        }
        let mut source_count = 0;
        while std::mem::replace(&mut source_count, self.names.sources.len()) < source_count {
            for ((module_index, span), dependency) in self.definitions.clone() {
                self.follow_dependency(module_index, span, dependency);
            }
            self.visit_pending_code();
        }
        Names { assigned_names, has_this, has_computed_write, ..self.names }
    }

    /// Returns false if the source has been added before.
    fn add_source(&mut self, module_index: usize, span: Span) -> bool {
        let is_new = self.visited_spans.insert((module_index, span));
        self.names.sources.extend(is_new.then(|| span.source_text(self.graph.modules[module_index].file.text)));
        is_new
    }

    fn visit_pending_code(&mut self) {
        while let Some((location, code)) = self.pending_code.pop() {
            if !self.add_source(location.module_index, code.span()) {
                continue;
            }
            self.location = location;
            match code {
                Code::Function(function) => self.visit_function(function, ScopeFlags::Function),
                Code::Statement(statement) => self.visit_statement(statement),
                Code::Expression(value) => self.visit_expression(value),
            }
        }
    }

    fn add_class(&mut self, module_index: usize, class: &'a Class<'a>) {
        let lineage = self.graph.find_persistent_lineage(module_index, class);
        let is_persistent = lineage.is_some();
        for (index, class) in lineage.unwrap_or_else(|| vec![(module_index, class)]) {
            self.definitions.insert((index, class.span), Dependency::Class { class, is_persistent });
        }
    }

    /// `name` is the one by which the code denotes `definition`.
    fn add_definition(&mut self, definition: Definition<'a>, name: Option<&str>) {
        let Some(module_index) = definition.get_module_index() else { return };
        let location = Location { module_index, class_name: "" };
        self.definitions.insert((module_index, STATEMENTS_SPAN), Dependency::Statements);
        if matches!(definition, Definition::Constant(_, _, value) if value.is_none_or(is_container)) {
            self.definitions.insert((module_index, INITIALIZERS_SPAN), Dependency::Initializers);
        }
        match definition {
            Definition::Function(_, function) => {
                let implementation = self.graph.modules[module_index].find_implementation(function);
                self.pending_code.push((location, Code::Function(implementation.unwrap_or(function))));
            }
            Definition::Constant(_, _, Some(value)) => self.pending_code.push((location, Code::Expression(value))),
            Definition::Constant(_, _, None) => self.add_destructurings(module_index, name),
            Definition::Class(_, class) => self.add_class(module_index, class),
            Definition::Enum(_, declaration) => {
                let parts = self.graph.modules[module_index].iter_merged_enums(declaration);
                self.definitions.extend(parts.map(|part| ((module_index, part.span), Dependency::Enum(part))));
            }
            Definition::Namespace(_) => {
                self.definitions.insert((module_index, EXPORTS_SPAN), Dependency::Exports);
            }
            _ => {}
        }
    }

    /// Adds the destructuring that declares the constant `name`. An alias can denote any of its module.
    fn add_destructurings(&mut self, module_index: usize, name: Option<&str>) {
        let declares_name = |declarator: &VariableDeclarator| {
            declarator.id.get_binding_identifiers().iter().any(|id| Some(id.name.as_str()) == name)
        };
        let declarators = &self.graph.modules[module_index].destructurings;
        let is_alias = !declarators.iter().any(|declarator| declares_name(declarator));
        for &declarator in declarators.iter().filter(|declarator| is_alias || declares_name(declarator)) {
            self.definitions.insert((module_index, declarator.span), Dependency::Destructuring(declarator));
        }
    }

    fn follow_dependency(&mut self, module_index: usize, span: Span, dependency: Dependency<'a>) {
        self.location = Location { module_index, class_name: "" };
        match dependency {
            Dependency::Class { class, is_persistent } => self.queue_used_members(module_index, class, is_persistent),
            Dependency::Statements | Dependency::Initializers | Dependency::Exports
                if !self.visited_spans.insert((module_index, span)) => {}
            Dependency::Statements => self.queue_statements(module_index),
            Dependency::Initializers => self.queue_initializers(module_index),
            Dependency::Exports => {
                for (name, definition) in self.graph.list_exports(module_index) {
                    self.names.sources.push(name);
                    self.add_definition(definition, Some(name));
                }
            }
            _ if !self.add_source(module_index, span) => {}
            Dependency::Enum(declaration) => self.visit_ts_enum_declaration(declaration),
            Dependency::Destructuring(declarator) => self.visit_variable_declarator(declarator),
        }
    }

    /// Queues the top-level statements of the module at `module_index`, and of each module that imports a value of it.
    fn queue_statements(&mut self, module_index: usize) {
        for module in self.graph.list_runtime_modules().filter(|module| !module.statements.is_empty()) {
            if module.index == module_index || self.graph.imports_value(module.index, module_index) {
                let location = Location { module_index: module.index, class_name: "" };
                self.pending_code
                    .extend(module.statements.iter().map(|statement| (location, Code::Statement(statement))));
            }
        }
    }

    /// Queues the calls that initialize a variable of the library module at `module_index`, or of one that imports from it.
    fn queue_initializers(&mut self, module_index: usize) {
        let graph = self.graph;
        for module in
            graph.list_runtime_modules().filter(|module| module.is_library && graph.modules[module_index].is_library)
        {
            if module.index != module_index && !graph.imports_value(module.index, module_index) {
                continue;
            }
            let location = Location { module_index: module.index, class_name: "" };
            for (_, definition) in module.list_definitions() {
                if let Definition::Constant(_, _, Some(value)) = definition
                    && value.is_call_like_expression()
                {
                    self.pending_code.push((location, Code::Expression(value)));
                }
            }
        }
    }

    /// Queues the members of `class` whose names are in use, and those that run without being named.
    fn queue_used_members(&mut self, module_index: usize, class: &'a Class<'a>, is_persistent: bool) {
        let location = Location { module_index, class_name: get_class_name(class) };
        let is_named = |key: &PropertyKey| {
            get_member_name(location.class_name, key)
                .is_none_or(|name| self.used_names.contains(&name) || IMPLICIT_METHODS.contains(&&*name))
        };
        let fields = list_fields(class).filter(|field| match field.r#static {
            true => is_named(&field.key) && !(is_persistent && field.key.is_specific_static_name("version")),
            false => !is_persistent,
        });
        let methods = list_methods(class).filter(|method| (method.r#static || !is_persistent) && is_named(&method.key));
        let parent = class.heritage.as_ref().filter(|_| !is_persistent).map(|heritage| &heritage.expression);
        let members = fields
            .flat_map(|field| &field.value)
            .chain(parent)
            .map(Code::Expression)
            .chain(methods.map(|method| Code::Function(&method.value)));
        self.pending_code.extend(members.map(|code| (location, code)));
    }

    fn queue_methods(&mut self, module_index: usize, class: &'a Class<'a>, name: &str) {
        let location = Location { module_index, class_name: get_class_name(class) };
        let methods = list_methods(class)
            .filter(|method| get_member_name(location.class_name, &method.key).as_deref() == Some(name));
        self.pending_code.extend(methods.map(|method| (location, Code::Function(&method.value))));
    }

    fn add_name(&mut self, name: &str) {
        if !self.used_names.insert(name.to_owned()) {
            return;
        }
        if name != "constructor" {
            self.class.lineage.iter().for_each(|&(module_index, class)| self.queue_methods(module_index, class, name));
        }
    }

    /// Adds and returns the name of `member`, unless its object is itself a property, and so is not `this`.
    fn add_member(&mut self, member: &MemberExpression<'a>) -> Option<String> {
        let name = get_property_name(self.location.class_name, member).filter(|_| !is_nested(member))?;
        self.add_name(&name);
        Some(name)
    }

    fn add_write(&mut self, member: &MemberExpression<'a>) {
        match self.add_member(member) {
            Some(name) => drop(self.names.assigned_names.insert(name)),
            None => self.names.has_computed_write |= !is_nested(member),
        }
    }

    /// Returns the value of `member` as JavaScript, or `None` unless it is a constant member of an enum.
    fn print_enum_member(&self, member: &StaticMemberExpression<'a>) -> Option<String> {
        let object = self.graph.resolve_expression(self.location.module_index, &member.object)?;
        let Definition::Enum(index, declaration) = object else { return None };
        let scoping = &self.graph.modules[index].scoping;
        let symbol = scoping.get_binding(declaration.body.scope_id.get()?, member.property.name.as_str().into())?;
        match scoping.get_enum_member_value(symbol)? {
            ConstantValue::Number(number) => (!number.is_nan()).then(|| number.to_string().replace("inf", "Infinity")),
            ConstantValue::String(text) => Some(format!("\"{}\"", text.escape_default())),
        }
    }
}

fn is_container(value: &Expression) -> bool {
    matches!(value, Expression::ObjectExpression(_) | Expression::ArrayExpression(_) | Expression::NewExpression(_))
}

fn is_nested(member: &MemberExpression) -> bool {
    member.object().get_inner_expression().is_member_expression()
}

impl<'a> Visit<'a> for NameCollector<'a, '_> {
    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        let resolve = |expression| self.graph.resolve_expression(self.location.module_index, expression);
        match (resolve(expression), expression) {
            (Some(definition), _) if definition.get_module_index().is_some() => {
                let member = expression.get_member_expr();
                let name = expression.get_identifier_reference().map(|identifier| identifier.name.as_str());
                self.add_definition(definition, name.or_else(|| member?.static_property_name()));
                // `namespace.name` uses no other export.
                if member.is_some() {
                    return;
                }
            }
            (_, Expression::StaticMemberExpression(member)) if let Some(value) = self.print_enum_member(member) => {
                self.names.enum_values.push(value);
                self.add_member(expression.to_member_expression());
                return;
            }
            (_, Expression::StaticMemberExpression(member)) => match resolve(&member.object) {
                Some(Definition::Class(index, class)) => self.queue_methods(index, class, &member.property.name),
                Some(Definition::Global("Object" | "Reflect")) => {
                    self.names.has_computed_write |= WRITING_FUNCTIONS.contains(&member.property.name.as_str())
                }
                _ => {}
            },
            (_, Expression::UnaryExpression(unary)) if unary.operator == UnaryOperator::Delete => {
                unary.argument.get_member_expr().into_iter().for_each(|member| self.add_write(member));
            }
            _ => {}
        }
        walk::walk_expression(self, expression);
    }

    fn visit_this_expression(&mut self, _: &ThisExpression) {
        self.names.has_this = true;
    }

    fn visit_identifier_name(&mut self, identifier: &IdentifierName<'a>) {
        self.add_name(&identifier.name);
    }

    fn visit_string_literal(&mut self, literal: &StringLiteral<'a>) {
        self.add_name(&literal.value);
    }

    fn visit_private_identifier(&mut self, identifier: &PrivateIdentifier<'a>) {
        self.add_name(&format_private_name(self.location.class_name, &identifier.name));
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        self.add_member(member);
        walk::walk_member_expression(self, member);
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        let member = target.as_member_expression().or_else(|| target.get_expression()?.get_member_expr());
        let Some(member) = member else { return walk::walk_simple_assignment_target(self, target) };
        self.add_write(member);
        walk::walk_member_expression(self, member);
    }
}
