//! Finds a write to `this` in the body of a method, or of a method or accessor that it uses on `this` or `super`.
//!
//! It reads only paths that start with the keyword, such as `this.logins[name].count`. It follows no variable, argument or
//! reference, on purpose: `static queries` is the exact mechanism.

use std::ptr;

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    semantic::ScopeFlags,
};

use crate::{
    classes::{PersistentClass, get_class_name, get_member_name, get_property_name},
    module_state::{MUTATING_ARRAY_METHODS, MUTATING_OBJECT_FUNCTIONS},
    syntax::{get_annotation, list_fields, list_methods, list_parameter_properties},
};

/// The methods that change a `Map`, a `Set`, a `Counter` or a collection.
const MUTATING_COLLECTION_METHODS: &[&str] = &["add", "append", "clear", "delete", "set"];

pub(crate) fn writes_to_this(class: &PersistentClass, method_name: &str) -> bool {
    let mut finder = WriteFinder { class, owner_index: 0, visited_methods: Vec::new(), has_write: false };
    finder.visit_member(0, method_name);
    finder.has_write
}

struct WriteFinder<'a, 'b> {
    class: &'b PersistentClass<'a>,
    /// The index in the lineage of the class that declares the visited method.
    owner_index: usize,
    visited_methods: Vec<&'a MethodDefinition<'a>>,
    has_write: bool,
}

impl<'a> WriteFinder<'a, '_> {
    /// Visits the first implementation of the method or getter `name` in the lineage, from `first_index` on.
    fn visit_member(&mut self, first_index: usize, name: &str) {
        let implementation =
            self.class.lineage.iter().enumerate().skip(first_index).find_map(|(index, &(_, owner))| {
                let is_match = |method: &&MethodDefinition| {
                    !method.r#static
                        && matches!(method.kind, MethodDefinitionKind::Method | MethodDefinitionKind::Get)
                        && get_member_name(get_class_name(owner), &method.key).is_some_and(|other| other == name)
                };
                list_methods(owner)
                    .filter(is_match)
                    .find_map(|method| Some((index, method, method.value.body.as_ref()?)))
            });
        if let Some((index, method, body)) = implementation
            && !self.visited_methods.iter().any(|other| ptr::eq(*other, method))
        {
            self.visited_methods.push(method);
            let caller_index = std::mem::replace(&mut self.owner_index, index);
            self.visit_formal_parameters(&method.value.params);
            self.visit_function_body(body);
            self.owner_index = caller_index;
        }
    }

    fn get_property_name(&self, member: &MemberExpression) -> Option<String> {
        get_property_name(get_class_name(self.class.lineage[self.owner_index].1), member)
    }

    /// Returns whether `path` is a field that is declared as a `Ref`, whose methods are those of another object.
    fn is_reference_field(&self, path: &Expression) -> bool {
        let member = path.get_member_expr().filter(|member| member.object().get_member_expr().is_none());
        let Some(name) = member.and_then(|member| self.get_property_name(member)) else { return false };
        self.class.lineage.iter().any(|&(_, owner)| {
            let fields = list_fields(owner)
                .filter(|field| get_member_name(get_class_name(owner), &field.key).as_ref() == Some(&name));
            let parameters = list_parameter_properties(owner).filter(|parameter| {
                parameter.pattern.get_identifier_name().is_some_and(|other| other.as_str() == name)
            });
            let annotations = fields
                .map(|field| &field.type_annotation)
                .chain(parameters.map(|parameter| &parameter.type_annotation));
            annotations.filter_map(get_annotation).any(is_reference_type)
        })
    }
}

fn is_reference_type(annotation: &TSType) -> bool {
    match annotation {
        TSType::TSUnionType(union) => union.types.iter().any(is_reference_type),
        _ => annotation.get_identifier_reference().is_some_and(|identifier| identifier.name == "Ref"),
    }
}

fn starts_with_this(path: &Expression) -> bool {
    match path.get_member_expr() {
        Some(member) => starts_with_this(member.object()),
        None => matches!(path.get_inner_expression(), Expression::ThisExpression(_) | Expression::Super(_)),
    }
}

impl<'a> Visit<'a> for WriteFinder<'a, '_> {
    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        let path = target.as_member_expression().map(MemberExpression::object).or(target.get_expression());
        self.has_write |= path.is_some_and(starts_with_this);
        walk::walk_simple_assignment_target(self, target);
    }

    fn visit_unary_expression(&mut self, expression: &UnaryExpression<'a>) {
        self.has_write |= expression.operator == UnaryOperator::Delete && starts_with_this(&expression.argument);
        walk::walk_unary_expression(self, expression);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if let Some(callee) = call.callee.get_member_expr()
            && let Some(name) = callee.static_property_name()
        {
            let receiver = callee.object();
            self.has_write |= if receiver.is_specific_id("Object") {
                MUTATING_OBJECT_FUNCTIONS.contains(&name)
                    && call.arguments.first().and_then(Argument::as_expression).is_some_and(starts_with_this)
            } else {
                (MUTATING_ARRAY_METHODS.contains(&name) || MUTATING_COLLECTION_METHODS.contains(&name))
                    && receiver.get_member_expr().is_some()
                    && starts_with_this(receiver)
                    && !self.is_reference_field(receiver)
            };
        }
        walk::walk_call_expression(self, call);
    }

    fn visit_member_expression(&mut self, member: &MemberExpression<'a>) {
        match (member.object().get_inner_expression(), self.get_property_name(member)) {
            (Expression::ThisExpression(_), Some(name)) => self.visit_member(0, &name),
            (Expression::Super(_), Some(name)) => self.visit_member(self.owner_index + 1, &name),
            _ => {}
        }
        walk::walk_member_expression(self, member);
    }

    // A nested function or class has its own `this`. An arrow function does not.
    fn visit_function(&mut self, _: &Function<'a>, _: ScopeFlags) {}

    fn visit_class_body(&mut self, _: &ClassBody<'a>) {}
}
