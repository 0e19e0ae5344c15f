//! Checks arguments against the guards that the compiler derived from type annotations.
//!
//! The values have been encoded or decoded before, so they are finite trees of supported types.

use std::slice;

use vatline_bundle::{Guard, GuardId, Method, Parameter, RemovedProperties, ValueType, describe_guard};
use vatline_model::ErrorCode;

use super::Runner;
use crate::{
    application::Class,
    quickjs::{JsResult, Kind, Thrown, Value},
};

enum Mismatch {
    Thrown,
    /// `value`, at `path`, does not satisfy `guard`, or must not exist if that is `None`.
    Found {
        path: String,
        guard: Option<GuardId>,
        value: Value,
    },
}

impl From<Thrown> for Mismatch {
    fn from(_: Thrown) -> Self {
        Self::Thrown
    }
}

impl Mismatch {
    fn new(guard: Option<GuardId>, value: &Value) -> Self {
        Self::Found { path: String::new(), guard, value: value.clone() }
    }

    fn within(mut self, describe_step: impl FnOnce() -> String) -> Self {
        if let Self::Found { path, .. } = &mut self {
            path.insert_str(0, &describe_step());
        }
        self
    }
}

type Check = Result<(), Mismatch>;

/// Checks values against the guards of one table.
struct Checker<'a, 'b> {
    runner: &'a Runner<'b>,
    guards: &'a [Guard],
    options: CheckOptions,
    subject: Subject<'a>,
}

#[derive(Clone, Copy)]
enum Subject<'a> {
    Argument,
    /// A value of the stored type, in which no object has a property that its type has lost.
    StoredValue(&'a ValueType, &'a RemovedProperties),
    /// The properties of type `undefined` in a stored value. Any other mismatch counts only as far as it excludes a member
    /// of a union.
    ForbiddenProperties(&'a ValueType),
}

/// The default is the check of an argument.
#[derive(Clone, Copy, Default)]
pub struct CheckOptions {
    /// Whether every guard accepts `undefined` and `null`.
    pub allows_missing_values: bool,
    /// Whether an object type with named properties and no index signature rejects other properties that have a value.
    pub forbids_undeclared: bool,
}

impl Runner<'_> {
    /// Returns `None` if `value` has the declared type of a field, and otherwise a text such as `.price: expected number`.
    pub(super) fn find_type_mismatch(
        &self,
        value: &Value,
        expected: &ValueType,
        options: CheckOptions,
    ) -> JsResult<Option<String>> {
        self.find_entry_mismatch(value, expected, options, RemovedProperties::NONE)
    }

    /// Like [`Self::find_type_mismatch`], but also finds an undeclared property that `removed_names` has for its object type.
    pub(super) fn find_entry_mismatch(
        &self,
        value: &Value,
        expected: &ValueType,
        options: CheckOptions,
        removed_names: &RemovedProperties,
    ) -> JsResult<Option<String>> {
        self.describe_mismatch(value, expected, options, Subject::StoredValue(expected, removed_names))
    }

    /// Like [`Self::find_type_mismatch`], but only for a property that has a value, and the type `undefined` in `expected`.
    pub(super) fn find_forbidden_property(&self, value: &Value, expected: &ValueType) -> JsResult<Option<String>> {
        self.describe_mismatch(value, expected, CheckOptions::default(), Subject::ForbiddenProperties(expected))
    }

    fn describe_mismatch(
        &self,
        value: &Value,
        expected: &ValueType,
        options: CheckOptions,
        subject: Subject,
    ) -> JsResult<Option<String>> {
        match (Checker { runner: self, guards: &expected.guards, options, subject }).check_value(ValueType::ROOT, value)
        {
            Ok(()) => Ok(None),
            Err(Mismatch::Thrown) => Err(Thrown),
            Err(Mismatch::Found { path, guard: None, .. }) => Ok(Some(format!("{path} is not declared"))),
            Err(Mismatch::Found { path, guard: Some(guard), .. }) => {
                Ok(Some(format!("{path}: expected {}", describe_guard(&expected.guards, guard))))
            }
        }
    }

    pub(super) fn check_arguments(&self, class: &Class, method: &Method, arguments: &[Value]) -> JsResult<()> {
        let checker = Checker {
            runner: self,
            guards: &self.application.bundle.guards,
            options: CheckOptions::default(),
            subject: Subject::Argument,
        };
        let check_parameter = |parameter: &Parameter, value: &Value| {
            checker.check_value(parameter.guard, value).map_err(|mismatch| {
                self.fail_on_mismatch(mismatch.within(|| format!("{}.{}: {}", class.name, method.name, parameter.name)))
            })
        };
        let undefined = self.context.new_undefined();
        for (index, parameter) in method.parameters.iter().enumerate() {
            check_parameter(parameter, arguments.get(index).unwrap_or(&undefined))?;
        }
        let remaining = arguments.get(method.parameters.len()..).unwrap_or_default();
        match &method.rest {
            Some(rest) => check_parameter(rest, &self.context.new_array(remaining.iter().cloned())?),
            None if remaining.iter().all(Value::is_undefined) => Ok(()),
            None => {
                let (expected, actual) = (method.parameters.len(), arguments.len());
                let message =
                    format!("{}.{}: expected at most {expected} arguments, got {actual}", class.name, method.name);
                // A newer deploy may have added a parameter.
                Err(self.fail_unless_outdated(ErrorCode::InvalidArgument, message))
            }
        }
    }

    /// The message names types and never values, which can be confidential.
    #[cold]
    fn fail_on_mismatch(&self, mismatch: Mismatch) -> Thrown {
        let Mismatch::Found { path, guard, value } = mismatch else { return Thrown };
        let expected = guard.map_or("nothing".into(), |guard| self.application.bundle.describe_guard(guard));
        let class = self.tables.get_reference(&value).map(|reference| self.application.get_class(reference.class));
        let actual = match (class, value.get_kind()) {
            (Some(Some(class)), _) => format!("Ref<{}>", class.name),
            (Some(None), _) => "a reference of an unknown class".into(),
            (None, Kind::Null) => "null".into(),
            (None, _) => {
                let type_name = self.application.helpers.describe_type.apply(slice::from_ref(&value));
                type_name.and_then(|name| name.to_text()).unwrap_or_default()
            }
        };
        let message = format!("{path}: expected {expected}, got {actual}");
        match class {
            Some(None) => self.fail_unless_outdated(ErrorCode::InvalidArgument, message),
            _ => self.fail(ErrorCode::InvalidArgument, message),
        }
    }
}

impl Checker<'_, '_> {
    fn check_value(&self, id: GuardId, value: &Value) -> Check {
        let is_valid = match (&self.guards[id.0 as usize], value.get_kind()) {
            (_, Kind::Undefined | Kind::Null) if self.options.allows_missing_values => true,
            (Guard::Any | Guard::Opaque(_), _)
            | (Guard::Undefined, Kind::Undefined)
            | (Guard::Null, Kind::Null)
            | (Guard::Boolean, Kind::Boolean(_))
            | (Guard::Number, Kind::Number(_))
            | (Guard::BigInt, Kind::BigInt)
            | (Guard::String | Guard::StringPattern(_), Kind::String)
            | (Guard::Bytes, Kind::Bytes)
            | (Guard::Date, Kind::Date)
            | (Guard::AnyReference, Kind::Host(_)) => true,
            (Guard::BooleanLiteral(expected), Kind::Boolean(actual)) => *expected == actual,
            (Guard::NumberLiteral(expected), Kind::Number(actual)) => *expected == actual,
            (Guard::StringLiteral(expected), Kind::String) => value.with_text(|text| text == expected.as_bytes())?,
            (Guard::BigIntLiteral(expected), Kind::BigInt) => value.to_text()? == *expected,
            (Guard::Reference { classes, .. }, Kind::Host(_)) => {
                // A stored reference outlives its object, and so can outlive its class.
                let is_removed = |class| {
                    !matches!(self.subject, Subject::Argument) && self.runner.application.get_class(class).is_none()
                };
                let reference = self.runner.tables.get_reference(value);
                reference.is_some_and(|reference| classes.contains(&reference.class) || is_removed(reference.class))
            }
            (Guard::Union(members), Kind::Number(number)) if self.is_enum_combination(members, number) => true,
            (Guard::Union(members), _) if let Subject::ForbiddenProperties(value_type) = self.subject => {
                return self.check_union_properties(value_type, members, value);
            }
            (Guard::Union(members), _) => return self.check_union(id, members, value),
            (Guard::Array(element), Kind::Array) => return self.check_elements(value, 0, |_| Some(*element)),
            (Guard::Tuple { elements, rest }, Kind::Array) => {
                return self.check_elements(value, elements.len(), |index| elements.get(index).copied().or(*rest));
            }
            (Guard::Object { properties, rest }, Kind::Plain) => {
                return self.check_properties(value, properties, *rest);
            }
            (Guard::Set(element), Kind::Set) => {
                return self.check_elements(&self.list_contents(value)?, 0, |_| Some(*element));
            }
            (Guard::Map { key, value: entry }, Kind::Map) => {
                return self.check_elements(&self.list_contents(value)?, 0, |index| Some([*key, *entry][index % 2]));
            }
            _ => false,
        };
        let is_ignored = || {
            matches!(self.subject, Subject::ForbiddenProperties(_)) && self.guards[id.0 as usize] != Guard::Undefined
        };
        if is_valid || is_ignored() { Ok(()) } else { Err(Mismatch::new(Some(id), value)) }
    }

    /// Returns whether the stored `number` has only bits of the enum values among `members`, as in `Read | Write`. The check
    /// of a changed type accepts no such number, because it can be a removed member.
    fn is_enum_combination(&self, members: &[GuardId], number: f64) -> bool {
        let Subject::StoredValue(value_type, _) = self.subject else { return false };
        let is_enum_member = |id: &&GuardId| value_type.enum_names.get(id).is_some_and(|names| !names.is_empty());
        let values = members.iter().filter(is_enum_member).filter_map(|id| match self.guards[id.0 as usize] {
            Guard::NumberLiteral(value) => Some(value as i64),
            _ => None,
        });
        !self.options.forbids_undeclared
            && number as i64 as f64 == number
            && values.reduce(|mask, value| mask | value).is_some_and(|mask| number as i64 & !mask == 0)
    }

    /// Finds a forbidden property if `value` has no member of the union without one, and has another member apart from it.
    fn check_union_properties(&self, value_type: &ValueType, members: &[GuardId], value: &Value) -> Check {
        let exact_checker = Checker { subject: Subject::StoredValue(value_type, RemovedProperties::NONE), ..*self };
        let mut forbidden_property = None;
        for member in members {
            match exact_checker.check_value(*member, value) {
                Err(Mismatch::Found { path, guard: Some(guard), value })
                    if !path.is_empty() && self.guards[guard.0 as usize] == Guard::Undefined =>
                {
                    forbidden_property = Some(Mismatch::Found { path, guard: Some(guard), value });
                }
                Err(Mismatch::Found { .. }) => {}
                result => return result,
            }
        }
        forbidden_property.map_or(Ok(()), Err)
    }

    fn list_contents(&self, collection: &Value) -> JsResult<Value> {
        self.runner.application.helpers.list_contents.apply(slice::from_ref(collection))
    }

    /// Reports the mismatch inside the only member of the right container type, or else the union itself.
    fn check_union(&self, id: GuardId, members: &[GuardId], value: &Value) -> Check {
        let (mut nested_mismatch, mut nested_count) = (None, 0);
        for member in members {
            match self.check_value(*member, value) {
                Err(Mismatch::Found { path, .. }) if path.is_empty() => {}
                Err(mismatch @ Mismatch::Found { .. }) => {
                    (nested_mismatch, nested_count) = (Some(mismatch), nested_count + 1);
                    // Nested unions can take exponential time.
                    self.runner.context.budget().check_clock();
                    self.runner.context.check_interrupt()?;
                }
                result => return result,
            }
        }
        Err(nested_mismatch.filter(|_| nested_count == 1).unwrap_or_else(|| Mismatch::new(Some(id), value)))
    }

    fn check_member(&self, guard: Option<GuardId>, value: &Value) -> Check {
        match guard {
            Some(guard) => self.check_value(guard, value),
            None if matches!(self.subject, Subject::ForbiddenProperties(_)) => Ok(()),
            None => Err(Mismatch::new(None, value)),
        }
    }

    fn check_elements(&self, array: &Value, min_count: usize, get_guard: impl Fn(usize) -> Option<GuardId>) -> Check {
        for index in 0..array.get_length()?.max(min_count as u32) {
            let result = self.check_member(get_guard(index as usize), &array.get_element(index)?);
            result.map_err(|mismatch| mismatch.within(|| format!("[{index}]")))?;
        }
        Ok(())
    }

    fn check_properties(&self, object: &Value, properties: &[(String, GuardId)], rest: Option<GuardId>) -> Check {
        let mut other_keys = object.list_keys()?;
        for (name, guard) in properties {
            let key = self.runner.context.new_atom(name)?;
            other_keys.retain(|other| other.as_atom().get_id() != key.as_atom().get_id());
            let value = object.get_own(key.as_atom())?.unwrap_or_else(|| self.runner.context.new_undefined());
            self.check_value(*guard, &value).map_err(|mismatch| mismatch.within(|| format!(".{name}")))?;
        }
        let declares_no_others =
            !properties.is_empty() && rest.is_some_and(|rest| self.guards[rest.0 as usize] == Guard::Any);
        let removed_names = match self.subject {
            Subject::StoredValue(_, removals) if !other_keys.is_empty() => removals.get_names(properties),
            _ => None,
        };
        for key in &other_keys {
            let is_removed =
                removed_names.is_some_and(|names| names.contains(&self.runner.describe_key(key.as_atom())));
            let is_closed = declares_no_others && (self.options.forbids_undeclared || is_removed);
            let value = object.get(key.as_atom())?;
            let result = self.check_member(rest.filter(|_| !is_closed || value.is_undefined()), &value);
            result.map_err(|mismatch| mismatch.within(|| format!(".{}", self.runner.describe_key(key.as_atom()))))?;
        }
        Ok(())
    }
}
