//! The types of fields and collection entries. They are only compared, so one without a guard is `unknown`.

use oxc::ast::ast::*;
use vatline_bundle::{Guard, GuardId, ValueType};

use super::{GuardBuilder, Scope};
use crate::{
    classes::ClassTable,
    diagnostics::Report,
    graph::{Definition, Graph},
};

/// The syntax that determines a type: the annotation, or else the value.
pub(crate) struct TypeSource<'a> {
    pub module_index: usize,
    pub annotation: Option<&'a TSType<'a>>,
    pub value: Option<&'a Expression<'a>>,
    pub is_optional: bool,
}

pub(crate) fn describe_stored_type<'a>(
    graph: &Graph<'a>,
    class_table: &ClassTable<'a>,
    class: &'a Class<'a>,
    source: TypeSource<'a>,
) -> ValueType {
    let mut ignored_report = Report::default();
    let mut builder = GuardBuilder::new(graph, class_table, &mut ignored_report);
    let scope = builder.create_class_scope(source.module_index, class, None);
    let mut guard = match (source.annotation, source.value) {
        (None, Some(value)) => builder.infer_field_guard(value, &scope),
        (annotation, _) => builder.defer_annotation(annotation, &scope),
    };
    if source.is_optional {
        guard = builder.make_optional(guard);
    }
    builder.export_slot(guard);
    ValueType { guards: builder.finish(), enum_members: builder.enum_members }
}

impl<'a> GuardBuilder<'a, '_> {
    /// Returns the type that TypeScript infers for a field with the initializer `value`.
    fn infer_field_guard(&mut self, value: &'a Expression<'a>, scope: &Scope<'a>) -> GuardId {
        let resolve = |callee| self.graph.resolve_expression(scope.module_index, callee);
        let guard = match value {
            Expression::NewExpression(new) => {
                let Some(Definition::Global(name)) = resolve(&new.callee) else { return self.add_guard(Guard::Any) };
                let arguments = match &new.type_arguments {
                    Some(arguments) => self.defer_types(&arguments.params, scope),
                    None => vec![self.add_guard(Guard::Any); if name == "Map" { 2 } else { 1 }],
                };
                self.evaluate_standard_type(name, &arguments).unwrap_or(Guard::Any)
            }
            Expression::CallExpression(call) => match resolve(&call.callee) {
                Some(Definition::Function(index, function)) if function.type_parameters.is_none() => {
                    let annotation = crate::syntax::get_annotation(&function.return_type);
                    return self.defer_annotation(annotation, &Scope::for_module(index));
                }
                Some(Definition::Global("BigInt")) => Guard::BigInt,
                Some(Definition::Global("String")) => Guard::String,
                _ if call.callee.is_specific_member_access("Date", "now") => Guard::Number,
                _ if call
                    .callee
                    .as_member_expression()
                    .is_some_and(|callee| callee.object().is_specific_id("Math")) =>
                {
                    Guard::Number
                }
                _ => Guard::Any,
            },
            _ => return self.infer_widened_guard(scope.module_index, value),
        };
        self.add_guard(guard)
    }
}
