//! Operations on syntax trees that several passes use.

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{VisitMut, walk_mut},
    parser::Parser,
    span::{SourceType, Span},
};

pub(crate) fn get_annotation<'a>(
    annotation: &'a Option<oxc::allocator::Box<'a, TSTypeAnnotation<'a>>>,
) -> Option<&'a TSType<'a>> {
    annotation.as_ref().map(|annotation| &annotation.type_annotation)
}

pub(crate) fn get_declaration<'a, 'b>(statement: &'b Statement<'a>) -> Option<&'b Declaration<'a>> {
    match statement {
        Statement::ExportDeclaration(export) => Some(&export.declaration),
        _ => statement.as_declaration(),
    }
}

/// Iterates over the static and instance fields of `class`.
pub(crate) fn list_fields<'a, 'b>(class: &'b Class<'a>) -> impl Iterator<Item = &'b PropertyDefinition<'a>> {
    class.body.body.iter().filter_map(|element| match element {
        ClassElement::PropertyDefinition(field) => Some(&**field),
        _ => None,
    })
}

/// Iterates over the static and instance methods of `class`, including accessors, overloads and the constructor.
pub(crate) fn list_methods<'a, 'b>(class: &'b Class<'a>) -> impl Iterator<Item = &'b MethodDefinition<'a>> {
    class.body.body.iter().filter_map(|element| match element {
        ClassElement::MethodDefinition(method) => Some(&**method),
        _ => None,
    })
}

/// Iterates over the constructor parameters of `class` that declare a field.
pub(crate) fn list_parameter_properties<'a>(class: &'a Class<'a>) -> impl Iterator<Item = &'a FormalParameter<'a>> {
    let constructors = list_methods(class).filter(|method| method.kind == MethodDefinitionKind::Constructor);
    constructors.flat_map(|constructor| &constructor.value.params.items).filter(|parameter| parameter.has_modifier())
}

/// Returns the labels of the elements of `tuple`, up to the first element without one.
pub(crate) fn list_tuple_labels<'a>(tuple: &TSTupleType<'a>) -> Vec<&'a str> {
    let get_label = |element: &TSTupleElement<'a>| match element {
        TSTupleElement::TSNamedTupleMember(member) => Some(member.label.name.as_str()),
        _ => None,
    };
    tuple.element_types.iter().map_while(get_label).collect()
}

/// Removes the positions of generated code, so that it gets no source mapping.
pub(crate) struct SpanEraser;

impl VisitMut<'_> for SpanEraser {
    fn visit_span(&mut self, span: &mut Span) {
        *span = Span::default();
    }
}

/// Parses `template`, and replaces each `$` with the next of `operands`.
pub(crate) fn instantiate_template<'a, const COUNT: usize>(
    allocator: &'a Allocator,
    template: &'a str,
    operands: [Expression<'a>; COUNT],
) -> Expression<'a> {
    let parser = Parser::new(allocator, template, SourceType::mjs());
    let mut expression = parser.parse_expression().expect("the template is an expression");
    SpanEraser.visit_expression(&mut expression);
    Substitution(operands.into_iter()).visit_expression(&mut expression);
    expression
}

struct Substitution<I>(I);

impl<'a, I: Iterator<Item = Expression<'a>>> VisitMut<'a> for Substitution<I> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        if matches!(expression, Expression::Identifier(identifier) if identifier.name == "$") {
            *expression = self.0.next().expect("each `$` has an operand");
        } else {
            walk_mut::walk_expression(self, expression);
        }
    }
}
