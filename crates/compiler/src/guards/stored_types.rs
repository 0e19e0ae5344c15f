//! The types of fields and collection entries. A deploy compares them, so an annotation without a guard is identified by
//! its source, as is an initializer whose type comes from a library. Any other initializer without an evident type
//! is an error.

use std::collections::BTreeSet;

use oxc::ast::ast::*;
use vatline_bundle::{Bound, Content, Guard, GuardId, ValueType};

use super::{GuardBuilder, Literals, Purpose, Scope, Slot, Syntax, Variable};
use crate::{
    classes::get_class_name,
    graph::{Definition, MAX_CHAIN_LENGTH, Meaning},
};

/// A class of the runtime with its type arguments, and what the names in those denote.
#[derive(Clone)]
pub(crate) struct RuntimeType<'a> {
    pub class_name: &'a str,
    pub arguments: Option<&'a TSTypeParameterInstantiation<'a>>,
    scope: Scope<'a>,
}

impl<'a> GuardBuilder<'a, '_> {
    /// Describes a field that `owner` declares.
    pub fn describe_stored_value(&mut self, owner: &Class<'a>, field: Variable<'a>) -> ValueType {
        self.describe_stored_type(field, &self.get_class_scope(owner))
    }

    /// Describes a field that has only the `values` that the constructor of `owner` assigns.
    pub fn describe_assigned_values(
        &mut self,
        owner: &Class<'a>,
        values: &[&'a Expression<'a>],
        is_optional: bool,
    ) -> ValueType {
        let guard = self.defer_assigned_values(owner, values, is_optional);
        self.describe_slot(guard)
    }

    /// Returns the [`vatline_bundle::FieldShape::alternatives`] of a field of `owner`, without the bounds of a `Counter`.
    /// The `assigned_values` count if `field` has neither an annotation nor a value.
    pub fn describe_field_alternatives(
        &mut self,
        owner: &Class<'a>,
        field: Variable<'a>,
        assigned_values: &[&'a Expression<'a>],
    ) -> Vec<Content> {
        let guard = if assigned_values.len() > 1 && field.annotation.is_none() && field.value.is_none() {
            self.defer_assigned_values(owner, assigned_values, field.is_optional)
        } else {
            let field = Variable { value: field.value.or(assigned_values.last().copied()), ..field };
            self.defer_variable(field, Literals::Widened, &self.get_class_scope(owner))
        };
        self.describe_alternatives(guard)
    }

    fn defer_assigned_values(
        &mut self,
        owner: &Class<'a>,
        values: &[&'a Expression<'a>],
        is_optional: bool,
    ) -> GuardId {
        let scope = self.get_class_scope(owner);
        let members = values.iter().map(|value| self.defer_alternative(value, Literals::Widened, &scope)).collect();
        let guard = self.add_guard(Guard::Union(members));
        if is_optional { self.make_optional(guard) } else { guard }
    }

    pub(super) fn describe_slot(&mut self, id: GuardId) -> ValueType {
        self.reset_evaluations();
        self.finish_stored_type(id)
    }

    /// Describes the properties of the interfaces that have the name of `owner`. Each has one content unless `is_exact`.
    pub fn describe_merged_properties(&mut self, owner: &'a Class<'a>) -> Vec<(String, Vec<Content>)> {
        let scope = self.get_class_scope(owner);
        let (module, mut contents) = (&self.graph.modules[scope.module_index], Vec::new());
        for (_, definition) in module.list_definitions().filter(|(name, _)| *name == get_class_name(owner)) {
            let Definition::Interface(_, interface) = definition else { continue };
            let slot = self.defer_syntax(Syntax::Interface(interface), &scope);
            match self.get_single_member(slot) {
                Ok(Guard::Object { properties, .. }) => {
                    contents.extend(properties.into_iter().map(|(name, id)| (name, self.describe_property(id))));
                }
                Ok(_) => {}
                Err(reason) => self.report.add_error(
                    &module.file,
                    interface.id.span,
                    format!("cannot work out the fields of this interface: {reason}"),
                    "Remove the interface, and list each field in the class with `declare`.",
                ),
            }
        }
        contents
    }

    fn describe_property(&mut self, id: GuardId) -> Vec<Content> {
        self.reset_evaluations();
        self.enum_members.clear();
        if self.is_exact {
            return self.describe_alternatives(id);
        }
        // The first member of an optional property's union is its annotation.
        let annotated_id = match &self.slots[id.0 as usize] {
            Slot::Evaluated(Guard::Union(members)) => members.first().copied().unwrap_or(id),
            _ => id,
        };
        let content = (self.get_slot_annotation(annotated_id))
            .and_then(|(annotation, scope)| self.find_runtime_type(annotation, scope))
            .and_then(|runtime_type| self.describe_attachment(&runtime_type));
        vec![content.unwrap_or_else(|| Content::Value(self.finish_stored_type(id)))]
    }

    /// Returns `None` unless `runtime_type` is a collection, or a `Counter`, which gets the bounds `min` and `max`.
    pub fn describe_attachment(&mut self, runtime_type: &RuntimeType<'a>) -> Option<Content> {
        let mut describe_argument = |index| self.describe_type_argument(runtime_type, index);
        match runtime_type.class_name {
            "Counter" => Some(Content::Counter { min: Bound::Unknown, max: Bound::Unknown }),
            "PersistentMap" => Some(Content::Map { key: describe_argument(0), value: describe_argument(1) }),
            "PersistentList" => Some(Content::List(describe_argument(0))),
            _ => None,
        }
    }

    fn describe_type_argument(&mut self, runtime_type: &RuntimeType<'a>, index: usize) -> ValueType {
        let annotation = runtime_type.arguments.and_then(|arguments| arguments.params.get(index));
        self.describe_stored_type(Variable { annotation, ..Variable::default() }, &runtime_type.scope)
    }

    fn describe_stored_type(&mut self, variable: Variable<'a>, scope: &Scope<'a>) -> ValueType {
        self.reset_evaluations();
        let guard = self.defer_variable(variable, Literals::Widened, scope);
        self.finish_stored_type(guard)
    }

    fn finish_stored_type(&mut self, guard: GuardId) -> ValueType {
        self.purpose = Purpose::StoredValues;
        self.export_slot(guard);
        self.finish_with_enums()
    }

    /// Like [`Self::finish`], with the enums in those guards.
    pub fn finish_with_enums(&mut self) -> ValueType {
        let (guards, enum_members) = (self.finish(), std::mem::take(&mut self.enum_members));
        let ids = self.exported_ids.iter().filter(|_| !enum_members.is_empty());
        let enum_names = ids.filter_map(|(slot, id)| Some((*id, self.find_enum_names(*slot)?))).collect();
        ValueType { guards, enum_members, enum_names }
    }

    /// Returns the enums that supply the literals of the evaluated slot `id`, or `None` if it may have those of any enum.
    pub(super) fn find_enum_names(&self, id: GuardId) -> Option<BTreeSet<String>> {
        let (mut names, mut visited, mut pending) = (BTreeSet::new(), BTreeSet::new(), vec![id]);
        while let Some(id) = pending.pop() {
            match (self.enum_slots.get(&id), &self.slots[id.0 as usize]) {
                _ if !visited.insert(id) => {}
                (Some(slot_names), _) => names.extend(slot_names.iter().cloned()),
                (_, Slot::Evaluated(Guard::Union(members))) => pending.extend(members),
                (_, Slot::Evaluated(Guard::Undefined | Guard::Null)) => {}
                _ if matches!(self.get_slot_annotation(id), Some((TSType::TSLiteralType(_), _))) => {}
                _ => return None,
            }
        }
        Some(names)
    }

    /// Returns the class of the runtime that a field of `owner` with `annotation` holds.
    pub fn find_annotated_class(&mut self, owner: &Class<'a>, annotation: &'a TSType<'a>) -> Option<RuntimeType<'a>> {
        self.find_runtime_type(annotation, self.get_class_scope(owner))
    }

    /// Returns the class of the runtime of which `value`, an expression within `owner`, is an instance.
    pub fn find_created_class(&mut self, owner: &Class<'a>, mut value: &'a Expression<'a>) -> Option<RuntimeType<'a>> {
        let mut scope = self.get_class_scope(owner);
        for _ in 0..MAX_CHAIN_LENGTH {
            if let Expression::TSAsExpression(cast) = value
                && let Some(runtime_type) = self.find_runtime_type(&cast.type_annotation, scope.clone())
            {
                return Some(runtime_type);
            }
            let call = match value.get_inner_expression() {
                Expression::NewExpression(new) => {
                    let Definition::Runtime(class_name) =
                        self.graph.resolve_expression(scope.module_index, &new.callee)?
                    else {
                        return None;
                    };
                    return Some(RuntimeType { class_name, arguments: new.type_arguments.as_deref(), scope });
                }
                Expression::CallExpression(call) => call,
                _ => return None,
            };
            let function;
            (function, scope) = self.find_called_function(call, &scope).ok()??;
            value = match (function.return_type, &function.results[..]) {
                (Some(annotation), _) => return self.find_runtime_type(annotation, scope),
                (None, [result]) => (*result)?,
                _ => return None,
            };
        }
        None
    }

    /// Follows aliases, type parameters, and unions with `undefined` or `null`, to a type of the runtime.
    fn find_runtime_type(&mut self, mut annotation: &'a TSType<'a>, mut scope: Scope<'a>) -> Option<RuntimeType<'a>> {
        let is_nullish = |member: &TSType| matches!(member, TSType::TSUndefinedKeyword(_) | TSType::TSNullKeyword(_));
        for _ in 0..MAX_CHAIN_LENGTH {
            let reference = match annotation {
                TSType::TSUnionType(union) => {
                    annotation = union.types.iter().find(|member| !is_nullish(member))?;
                    continue;
                }
                TSType::TSTypeReference(reference) => reference,
                _ => return None,
            };
            let arguments = reference.type_arguments.as_deref();
            (annotation, scope) =
                match self.graph.resolve_type_name(scope.module_index, &reference.type_name, Meaning::Type) {
                    Some(Definition::Runtime(class_name)) => return Some(RuntimeType { class_name, arguments, scope }),
                    Some(Definition::Alias(index, alias)) => {
                        let arguments = self.defer_types(arguments.map_or(&[], |arguments| &arguments.params), &scope);
                        (
                            &alias.type_annotation,
                            self.bind_type_arguments(index, alias.type_parameters.as_deref(), &arguments),
                        )
                    }
                    Some(_) => return None,
                    None => {
                        let argument = self.defer_type(annotation, &scope);
                        self.get_slot_annotation(argument)?
                    }
                };
        }
        None
    }
}
