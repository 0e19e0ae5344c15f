//! Infers the types of calls and of `new`, for the application's functions and the common standard ones.

use oxc::ast::ast::*;
use vatline_bundle::{Guard, GuardId};

use super::{
    GuardBuilder, Scope, Unsupported,
    declarations::FunctionSyntax,
    inference::{Literals, NOT_EVIDENT},
};
use crate::{graph::Definition, syntax::list_methods};

/// Methods of standard values that return a string, and those that return a number.
const STRING_METHODS: &str = "charAt join padEnd padStart repeat replace replaceAll substring toFixed toISOString \
                              toLowerCase toString toUpperCase trim";
const NUMBER_METHODS: &str = "charCodeAt getFullYear getTime getUTCDate getUTCFullYear getUTCMonth indexOf";

impl<'a> GuardBuilder<'a, '_> {
    pub(super) fn infer_instance(
        &mut self,
        new: &'a NewExpression<'a>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let name = match self.graph.resolve_expression(scope.module_index, &new.callee) {
            Some(Definition::Global(name)) => name,
            Some(Definition::Class(..)) => return Ok(Guard::Union(Vec::new())),
            Some(Definition::Runtime(class_name)) => {
                let annotations = new.type_arguments.as_ref().map_or(&[][..], |arguments| &arguments.params);
                let arguments = self.defer_types(annotations, scope);
                return Ok(self.make_attachment_guard(class_name, &arguments));
            }
            _ => return Err(NOT_EVIDENT.into()),
        };
        let arguments = match (&new.type_arguments, name, new.arguments.first().and_then(Argument::as_expression)) {
            (Some(arguments), ..) => self.defer_types(&arguments.params, scope),
            (None, "Set", Some(source)) => {
                let source = self.defer_value(source, Literals::Widened, scope);
                vec![self.get_iterated_type(source)?]
            }
            (None, "Map", Some(source)) => self.infer_entries(source, scope)?.into(),
            // These are `any` in TypeScript too.
            (None, ..) => vec![self.add_guard(Guard::Any); if name == "Map" { 2 } else { 1 }],
        };
        self.evaluate_standard_type(name, &arguments)
    }

    /// Returns the types of the keys and of the values in `source`, which is an iterable of pairs.
    fn infer_entries(&mut self, source: &'a Expression<'a>, scope: &Scope<'a>) -> Result<[GuardId; 2], Unsupported> {
        let mut infer_part = |index: usize| {
            let get_part = |pair: &'a ArrayExpressionElement<'a>| match pair {
                ArrayExpressionElement::ArrayExpression(pair) => pair.elements.get(index)?.as_expression(),
                _ => None,
            };
            let parts: Option<Vec<_>> = match source {
                Expression::ArrayExpression(pairs) => pairs.elements.iter().map(get_part).collect(),
                _ => None,
            };
            let guard = if let Some(parts) = parts.filter(|parts| !parts.is_empty()) {
                Guard::Union(parts.iter().map(|part| self.defer_alternative(part, Literals::Widened, scope)).collect())
            } else {
                let source = self.defer_value(source, Literals::Widened, scope);
                let (pair, index) =
                    (self.get_iterated_type(source)?, self.add_guard(Guard::NumberLiteral(index as f64)));
                self.evaluate_indexed_access(pair, index)?
            };
            Ok::<_, Unsupported>(self.add_guard(guard))
        };
        Ok([infer_part(0)?, infer_part(1)?])
    }

    pub(super) fn infer_call(
        &mut self,
        call: &'a CallExpression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        if let Some((function, scope)) = self.find_called_function(call, scope)? {
            return Ok(self.infer_result(&function, &scope));
        }
        let resolve = |callee| self.graph.resolve_expression(scope.module_index, callee);
        match (resolve(&call.callee), get_called_method(call)) {
            (Some(Definition::Global(name)), _) => self.infer_standard_call(("", name), call, literals, scope),
            (Some(Definition::Runtime("getRef")), _) if matches!(call.arguments[..], [Argument::ThisExpression(_)]) => {
                Ok(self.make_own_reference_guard(scope))
            }
            (None, Some((object, name))) => match resolve(object) {
                Some(Definition::Global(object)) => self.infer_standard_call((object, name), call, literals, scope),
                _ => self.infer_standard_method((object, name), call, scope),
            },
            _ => Err(NOT_EVIDENT.into()),
        }
    }

    /// Returns the function or the method of the application that `call` calls, with the scope of its result.
    pub(super) fn find_called_function(
        &mut self,
        call: &'a CallExpression<'a>,
        scope: &Scope<'a>,
    ) -> Result<Option<(FunctionSyntax<'a>, Scope<'a>)>, Unsupported> {
        let resolve = |callee| self.graph.resolve_expression(scope.module_index, callee);
        let find_method = |class: &'a Class<'a>, name: &str, is_static: bool| {
            let mut methods = list_methods(class).filter(|method| method.r#static == is_static);
            FunctionSyntax::from_function(
                &methods.find(|method| method.key.name().is_some_and(|other| other == name))?.value,
            )
        };
        let function = match (resolve(&call.callee), get_called_method(call)) {
            (Some(definition), _) => FunctionSyntax::from_definition(definition)
                .map(|(index, function)| (function, scope.enter_module(index))),
            (None, Some((Expression::ThisExpression(_), _))) if self.is_exact && !self.is_entered(scope) => None,
            (None, Some((Expression::ThisExpression(_), name))) => {
                let mut scopes = self.class_scopes.iter();
                scopes.find_map(|(class, scope)| Some((find_method(class, name, false)?, scope.clone())))
            }
            (None, Some((object, name))) => match resolve(object) {
                Some(Definition::Class(index, class)) => {
                    find_method(class, name, true).zip(Some(scope.enter_module(index)))
                }
                _ => None,
            },
            (None, None) => None,
        };
        // The code of a library lacks the types that its declaration files have.
        let function = function.filter(|(_, scope)| {
            let module = &self.graph.modules[scope.module_index];
            !module.is_library || module.file.source_type.is_typescript()
        });
        let Some((function, mut function_scope)) = function else { return Ok(None) };
        let annotations = call.type_arguments.as_ref().map_or(&[][..], |arguments| &arguments.params);
        for (index, parameter) in
            function.type_parameters.iter().flat_map(|declaration| &declaration.params).enumerate()
        {
            let argument = annotations.get(index).ok_or("the type arguments of a call are not inferred")?;
            function_scope.type_arguments.push((parameter.name.name.as_str(), self.defer_type(argument, scope)));
        }
        Ok(Some((function, function_scope)))
    }

    pub(super) fn infer_result(&mut self, function: &FunctionSyntax<'a>, scope: &Scope<'a>) -> Guard {
        Guard::Union(match (function.return_type, &function.results[..]) {
            (Some(annotation), _) => vec![self.defer_type(annotation, scope)],
            (None, [Some(result)]) => vec![self.defer_value(result, Literals::Widened, scope)],
            (None, []) => return Guard::Undefined,
            (None, results) => Vec::from_iter(results.iter().map(|result| match result {
                Some(result) => self.defer_alternative(result, Literals::Widened, scope),
                None => self.add_guard(Guard::Undefined),
            })),
        })
    }

    /// `path` is the name of a global object, which is empty for a global function, and that of the function.
    fn infer_standard_call(
        &mut self,
        path: (&str, &str),
        call: &'a CallExpression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let type_argument = call.type_arguments.as_ref().and_then(|arguments| arguments.params.last());
        Ok(match path {
            ("", "BigInt") => Guard::BigInt,
            ("", "Boolean") => Guard::Boolean,
            ("", "String") | ("String", _) | ("JSON", "stringify") | ("crypto", "randomUUID") => Guard::String,
            ("", "Number") | ("" | "Number", "parseInt" | "parseFloat") | ("Date" | "Math", _) => Guard::Number,
            ("Uint8Array", _) => Guard::Bytes,
            // TypeScript declares these results as `any`.
            ("JSON", "parse") | ("Object", "create") => Guard::Any,
            ("", "Array") => Guard::Array(self.defer_annotation(type_argument, scope)),
            ("Array", "from") if type_argument.is_some() => Guard::Array(self.defer_annotation(type_argument, scope)),
            ("Array", "from") => {
                let source = self.defer_value(get_argument(call, 0)?, Literals::Widened, scope);
                let element = match self.get_single_member(source) {
                    Ok(Guard::Object { .. }) => self.add_guard(Guard::Any),
                    _ => self.get_iterated_type(source)?,
                };
                match get_argument(call, 1) {
                    Ok(callback) => self.infer_mapped_array(element, callback, scope)?,
                    Err(_) => Guard::Array(element),
                }
            }
            ("Object", "keys") => Guard::Array(self.add_guard(Guard::String)),
            ("Object", "freeze") if literals != Literals::Widened => {
                Guard::Union(vec![self.defer_value(get_argument(call, 0)?, Literals::Nested, scope)])
            }
            ("Object", "freeze" | "seal") | ("", "structuredClone") => {
                Guard::Union(vec![self.defer_value(get_argument(call, 0)?, literals, scope)])
            }
            _ => return Err(NOT_EVIDENT.into()),
        })
    }

    fn infer_standard_method(
        &mut self,
        (receiver, name): (&'a Expression<'a>, &str),
        call: &'a CallExpression<'a>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let is_listed = |names: &str| names.split_whitespace().any(|listed| listed == name);
        let receiver = self.defer_value(receiver, Literals::Widened, scope);
        let receiver = self.find_primitive_type(receiver).map_or_else(|| self.get_single_member(receiver), Ok);
        Ok(match (receiver, name) {
            (_, "toString") => Guard::String,
            (Ok(Guard::Any), _) => Guard::Any,
            (Ok(Guard::Object { .. }) | Err(_), _) => return Err(NOT_EVIDENT.into()),
            _ if is_listed(STRING_METHODS) => Guard::String,
            _ if is_listed(NUMBER_METHODS) => Guard::Number,
            (Ok(Guard::String), "split") => Guard::Array(self.add_guard(Guard::String)),
            (Ok(Guard::Array(element)), "map") => self.infer_mapped_array(element, get_argument(call, 0)?, scope)?,
            // TypeScript infers `any[]` for `new Array(3).fill(0)`, but the code expects elements like that value.
            (Ok(Guard::Array(element)), "fill") if self.is_exact && self.is_unconstrained(Some(element)) => {
                let is_annotated = self.slot_sources.contains_key(&element);
                let value = self.defer_value(get_argument(call, 0)?, Literals::Widened, scope);
                Guard::Array(if is_annotated { element } else { value })
            }
            (Ok(guard @ (Guard::String | Guard::Array(_) | Guard::Bytes)), "slice" | "fill" | "filter" | "sort") => {
                guard
            }
            _ => return Err(NOT_EVIDENT.into()),
        })
    }

    /// Returns the type of an array of the results of `callback`, whose arguments are an `element` and its index.
    fn infer_mapped_array(
        &mut self,
        element: GuardId,
        callback: &'a Expression<'a>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let (function, mut scope) = (FunctionSyntax::from_expression(callback).ok_or(NOT_EVIDENT)?, scope.clone());
        for (parameter, argument) in function.parameters.items.iter().zip([element, self.add_guard(Guard::Number)]) {
            let identifier = parameter.pattern.get_binding_identifier().filter(|_| parameter.type_annotation.is_none());
            scope.callback_arguments.extend(identifier.map(|identifier| (identifier.symbol_id(), argument)));
        }
        let result = self.infer_result(&function, &scope);
        Ok(Guard::Array(self.add_guard(result)))
    }
}

fn get_argument<'a>(call: &'a CallExpression<'a>, index: usize) -> Result<&'a Expression<'a>, Unsupported> {
    Ok(call.arguments.get(index).and_then(Argument::as_expression).ok_or(NOT_EVIDENT)?)
}

/// Returns the receiver and the name of the method.
fn get_called_method<'a>(call: &'a CallExpression<'a>) -> Option<(&'a Expression<'a>, &'a str)> {
    let member = call.callee.as_member_expression()?;
    match member {
        MemberExpression::PrivateFieldExpression(access) => Some((&access.object, access.field.name.as_str())),
        _ => Some((member.object(), member.static_property_name()?)),
    }
}
