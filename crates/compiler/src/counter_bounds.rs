//! Describes the bounds of the `Counter` in a field, so that a deploy notices each change of them.

mod assignments;

use std::collections::BTreeSet;

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::GetSpan,
};
use vatline_bundle::Bound;

pub(crate) use self::assignments::list_counters;
use crate::{
    classes::PersistentClass,
    graph::{Definition, Graph},
    name_uses::{Code, NameCollector, hash_sources},
    shapes::evaluate_number,
    syntax::list_methods,
};

/// Describes the values that `owner`, which is `class` or one of its ancestors, gives to fields.
pub(crate) struct BoundDescriber<'a, 'b> {
    pub graph: &'b Graph<'a>,
    pub class: &'b PersistentClass<'a>,
    pub module_index: usize,
    pub owner: &'a Class<'a>,
}

impl<'a> BoundDescriber<'a, '_> {
    /// Returns the `new` that `value` is, or that the module-level function that it calls consists of, with its module.
    pub fn find_creation(&self, value: &'a Expression<'a>) -> Option<(usize, &'a NewExpression<'a>)> {
        let (index, value) = match value.get_inner_expression() {
            Expression::CallExpression(call) => match self.graph.resolve_expression(self.module_index, &call.callee)? {
                Definition::Function(index, function) => (index, get_only_result(function.body.as_ref()?)?),
                Definition::Constant(index, _, Some(Expression::ArrowFunctionExpression(arrow))) => {
                    (index, arrow.get_expression().or_else(|| get_only_result(arrow.get_function_body()?))?)
                }
                _ => return None,
            },
            value => (self.module_index, value),
        };
        match value.get_inner_expression() {
            Expression::NewExpression(new) => Some((index, new)),
            _ => None,
        }
    }

    /// Describes the bound `name` of the counter that `value` creates.
    pub fn describe_bound(&self, value: &'a Expression<'a>, name: &str) -> Bound {
        let Some((index, creation)) = self.find_creation(value) else {
            return self.hash_bound(self.module_index, value);
        };
        // Within a function, the bound can also depend on the arguments in `value`.
        let hash_bound = |index, source| match value.get_inner_expression() {
            Expression::NewExpression(_) => self.hash_bound(index, source),
            _ => self.hash_bound(self.module_index, value),
        };
        if creation.arguments.iter().any(Argument::is_spread) {
            return self.hash_bound(self.module_index, value);
        }
        let Some(options) = creation.arguments.get(1) else { return Bound::Absent };
        let (index, options) = self.graph.find_initializer(index, options.to_expression());
        let Expression::ObjectExpression(object) = options else { return hash_bound(index, options) };
        for property in object.properties.iter().rev() {
            let Some(property) = property.as_property().filter(|property| !property.computed) else {
                return hash_bound(index, options);
            };
            if property.key.is_specific_static_name(name) {
                return evaluate_number(self.graph, index, &property.value, 0)
                    .map_or_else(|| hash_bound(index, &property.value), Bound::from_number);
            }
        }
        Bound::Absent
    }

    /// Identifies `source` with the code and the method's variables that it uses. A bare parameter or field is the
    /// object's own data, and does not count.
    fn hash_bound(&self, index: usize, source: &'a Expression<'a>) -> Bound {
        let mut variables = Variables::default();
        list_methods(self.owner)
            .filter(|method| index == self.module_index && method.span.contains_inclusive(source.span()))
            .for_each(|method| variables.visit_method_definition(method));
        let (mut pending, mut hashes) = (vec![source], Vec::new());
        while let Some(source) = pending.pop() {
            let mut used = Variables::default();
            used.visit_expression(source);
            let definitions = variables.values.extract_if(.., |(name, _)| used.names.contains(name));
            pending.extend(definitions.map(|(_, value)| value));
            let names =
                NameCollector::new(self.graph, self.class, (index, self.owner)).collect_names(Code::Expression(source));
            // A second source is that of a getter.
            if !self.is_object_data(index, source) || names.sources.len() > 1 {
                hashes.push(format!("{:?}", names.hash_dependencies()));
            }
        }
        Bound::Source(hash_sources(hashes.iter().map(String::as_str)))
    }

    /// Returns whether `value` is `this`, a local name, or a property of one.
    fn is_object_data(&self, index: usize, value: &'a Expression<'a>) -> bool {
        match value.get_inner_expression() {
            Expression::StaticMemberExpression(member) => self.is_object_data(index, &member.object),
            Expression::Identifier(_) => self.graph.resolve_expression(index, value).is_none(),
            value => matches!(value, Expression::ThisExpression(_)),
        }
    }
}

/// The names that some code reads, and the values that it gives to variables.
#[derive(Default)]
struct Variables<'a> {
    names: BTreeSet<&'a str>,
    values: Vec<(&'a str, &'a Expression<'a>)>,
}

impl<'a> Visit<'a> for Variables<'a> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.names.insert(identifier.name.as_str());
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let declarator = self.alloc(declarator);
        let identifiers = declarator.id.get_binding_identifiers().into_iter();
        self.values.extend(identifiers.filter_map(|id| Some((id.name.as_str(), declarator.init.as_ref()?))));
        walk::walk_variable_declarator(self, declarator);
    }

    fn visit_assignment_expression(&mut self, assignment: &AssignmentExpression<'a>) {
        let assignment = self.alloc(assignment);
        if let AssignmentTarget::AssignmentTargetIdentifier(identifier) = &assignment.left {
            self.values.push((identifier.name.as_str(), &assignment.right));
        }
        walk::walk_assignment_expression(self, assignment);
    }
}

/// Returns the expression of a body that consists of one `return`.
fn get_only_result<'a>(body: &'a FunctionBody<'a>) -> Option<&'a Expression<'a>> {
    match &body.statements[..] {
        [Statement::ReturnStatement(statement)] => statement.argument.as_ref(),
        _ => None,
    }
}
