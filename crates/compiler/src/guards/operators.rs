//! Type operators on guards: intersection, `keyof`, indexed access and the standard utility types.

use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Unsupported};
use crate::graph::MAX_CHAIN_LENGTH;

impl GuardBuilder<'_, '_> {
    pub(super) fn get_single_member(&mut self, id: GuardId) -> Result<Guard, Unsupported> {
        let mut members = self.list_members(id)?;
        members.pop().filter(|_| members.is_empty()).map(|member| member.1).ok_or("a union is not allowed here".into())
    }

    pub(super) fn filter_members(
        &mut self,
        id: GuardId,
        predicate: impl Fn(&Guard) -> bool,
    ) -> Result<Guard, Unsupported> {
        let members = self.list_members(id)?.into_iter();
        Ok(Guard::Union(members.filter(|member| predicate(&member.1)).map(|member| member.0).collect()))
    }

    /// Evaluates `Extract<operand, selection>`, or `Exclude<operand, selection>` if `is_extracting` is false.
    pub(super) fn select_members(
        &mut self,
        operand: GuardId,
        selection: GuardId,
        is_extracting: bool,
    ) -> Result<Guard, Unsupported> {
        let mut selected = Vec::new();
        for (id, guard) in self.list_members(operand)? {
            let mut parts = match guard {
                Guard::Boolean => [true, false].map(|value| self.add_guard(Guard::BooleanLiteral(value))).into(),
                _ => vec![id],
            };
            let part_count = parts.len();
            for part in std::mem::take(&mut parts) {
                parts.extend((self.is_assignable(part, selection, 0)? == is_extracting).then_some(part));
            }
            selected.extend(if parts.len() == part_count { vec![id] } else { parts });
        }
        Ok(Guard::Union(selected))
    }

    /// Compares primitives, references and the properties of objects, which covers discriminated unions.
    fn is_assignable(&mut self, source: GuardId, target: GuardId, depth: usize) -> Result<bool, Unsupported> {
        if depth > MAX_CHAIN_LENGTH {
            return Err("it compares recursive types".into());
        }
        let targets = self.list_members(target)?;
        'sources: for (_, source) in self.list_members(source)? {
            for (_, target) in &targets {
                let is_match = match (&source, target) {
                    (Guard::Object { properties, .. }, Guard::Object { properties: expected, .. }) => {
                        let mut is_match = true;
                        for (name, expected) in expected {
                            let actual =
                                find_property(properties, name).unwrap_or_else(|| self.add_guard(Guard::Undefined));
                            is_match = is_match
                                && (actual == *expected || self.is_assignable(actual, *expected, depth + 1)?);
                        }
                        is_match
                    }
                    (Guard::Array(source), Guard::Array(target)) => self.is_assignable(*source, *target, depth + 1)?,
                    (_, Guard::StringPattern(_)) => return Err("it compares with a template literal type".into()),
                    _ => is_subtype(&source, target),
                };
                if is_match {
                    continue 'sources;
                }
            }
            return Ok(false);
        }
        Ok(true)
    }

    /// Returns an object guard with a property for each literal in `keys`, and `get_value` of that key as its guard.
    pub(super) fn make_record_guard(
        &mut self,
        keys: GuardId,
        mut get_value: impl FnMut(&mut Self, GuardId) -> Result<GuardId, Unsupported>,
    ) -> Result<Guard, Unsupported> {
        let (mut properties, mut rest) = (Vec::new(), None);
        for (id, key) in self.list_members(keys)? {
            let value = get_value(self, id)?;
            match get_key_name(&key) {
                Some(name) => properties.push((name, value)),
                None => rest = Some(value),
            }
        }
        if rest.is_none()
            && let Some(names) = self.find_enum_names(keys)
        {
            let id = *rest.insert(self.add_guard(Guard::Any));
            self.enum_slots.insert(id, names);
        }
        Ok(self.make_object_guard(properties, rest))
    }

    /// Makes the properties of the object types in `id` optional, and the elements of its tuples.
    pub(super) fn evaluate_partial(&mut self, id: GuardId) -> Result<Guard, Unsupported> {
        let mut members = Vec::new();
        for (id, member) in self.list_members(id)? {
            let guard = match member {
                Guard::Tuple { elements, rest } => {
                    Guard::Tuple { elements: elements.into_iter().map(|id| self.make_optional(id)).collect(), rest }
                }
                _ => self.map_properties(id, |builder, _, value| Ok(Some(builder.make_optional(value))))?,
            };
            members.push(self.add_guard(guard));
        }
        Ok(Guard::Union(members))
    }

    /// Replaces or removes each property of the object types in `id`.
    pub(super) fn map_properties(
        &mut self,
        id: GuardId,
        mut map: impl FnMut(&mut Self, &str, GuardId) -> Result<Option<GuardId>, Unsupported>,
    ) -> Result<Guard, Unsupported> {
        let mut members = Vec::new();
        for (id, member) in self.list_members(id)? {
            let Guard::Object { properties, rest } = member else {
                members.push(id);
                continue;
            };
            let mut mapped = Vec::new();
            for (name, value) in properties {
                mapped.extend(map(self, &name, value)?.map(|value| (name, value)));
            }
            members.push(self.add_guard(Guard::Object { properties: mapped, rest }));
        }
        Ok(Guard::Union(members))
    }

    pub(super) fn evaluate_keys(&mut self, id: GuardId) -> Result<Guard, Unsupported> {
        let mut keys = Vec::new();
        for (_, member) in self.list_members(id)? {
            match member {
                Guard::Object { properties, rest } if !properties.is_empty() && self.is_unconstrained(rest) => {
                    for (name, _) in properties {
                        keys.extend(
                            name.parse().ok().filter(|_| name.starts_with(char::is_numeric)).map(Guard::NumberLiteral),
                        );
                        keys.push(Guard::StringLiteral(name));
                    }
                }
                Guard::Object { .. } | Guard::Any => keys.extend([Guard::String, Guard::Number]),
                _ => return Err("`keyof` is supported for object types only".into()),
            }
        }
        Ok(Guard::Union(keys.into_iter().map(|key| self.add_guard(key)).collect()))
    }

    /// Returns whether `rest` is the guard that an object type without an index signature has.
    pub(super) fn is_unconstrained(&self, rest: Option<GuardId>) -> bool {
        rest.is_none_or(|rest| matches!(self.slots[rest.0 as usize], super::Slot::Evaluated(Guard::Any)))
    }

    /// Returns whether the source declares the `rest` of an object guard, even if as `any`.
    pub(super) fn is_index_signature(&self, rest: Option<GuardId>) -> bool {
        !self.is_unconstrained(rest) || rest.is_some_and(|rest| self.slot_sources.contains_key(&rest))
    }

    pub(super) fn evaluate_indexed_access(&mut self, object: GuardId, key: GuardId) -> Result<Guard, Unsupported> {
        let keys = self.list_members(key)?;
        let mut values = Vec::new();
        for (id, object) in self.list_members(object)? {
            for (_, key) in &keys {
                match (&object, key) {
                    (Guard::Any, _) => values.push(id),
                    (Guard::Array(element), Guard::Number | Guard::NumberLiteral(_)) => values.push(*element),
                    (Guard::Tuple { elements, rest }, Guard::Number) => values.extend(elements.iter().chain(rest)),
                    (Guard::Tuple { elements, rest }, Guard::NumberLiteral(index)) => {
                        values.extend(elements.get(*index as usize).or(rest.as_ref()));
                    }
                    (
                        Guard::Array(_) | Guard::Tuple { .. } | Guard::String | Guard::Bytes,
                        Guard::StringLiteral(name),
                    ) if name == "length" => {
                        values.push(self.add_guard(Guard::Number));
                    }
                    (Guard::Object { properties, rest }, Guard::String | Guard::Number)
                        if !properties.is_empty() && self.is_unconstrained(*rest) =>
                    {
                        values.extend(properties.iter().map(|property| property.1));
                    }
                    (Guard::Object { properties, rest }, _) => {
                        values.extend(get_key_name(key).and_then(|name| find_property(properties, &name)).or(*rest));
                    }
                    _ => return Err("indexed access is supported for objects, arrays and tuples only".into()),
                }
            }
        }
        Ok(Guard::Union(values))
    }

    pub(super) fn intersect_all(&mut self, parts: &[GuardId]) -> Result<Guard, Unsupported> {
        let mut result = parts[0];
        for part in &parts[1..] {
            result = self.intersect_slots(result, *part)?;
        }
        Ok(Guard::Union(vec![result]))
    }

    pub(super) fn intersect_rests(
        &mut self,
        left: Option<GuardId>,
        right: Option<GuardId>,
    ) -> Result<Option<GuardId>, Unsupported> {
        match (left, right) {
            _ if self.is_index_signature(left) && !self.is_index_signature(right) => Ok(left),
            _ if self.is_unconstrained(left) => Ok(right),
            (Some(left), Some(right)) if !self.is_unconstrained(Some(right)) => {
                self.intersect_slots(left, right).map(Some)
            }
            _ => Ok(left),
        }
    }

    fn intersect_slots(&mut self, left: GuardId, right: GuardId) -> Result<GuardId, Unsupported> {
        if left == right {
            return Ok(left);
        }
        if self.evaluation_depth > MAX_CHAIN_LENGTH {
            return Err("it intersects recursive types".into());
        }
        let (left_members, right_members) = (self.list_members(left)?, self.list_members(right)?);
        let mut members = Vec::new();
        for (left_id, left) in &left_members {
            for (right_id, right) in &right_members {
                self.evaluation_depth += 1;
                let guard = self.intersect_guards(left, right);
                self.evaluation_depth -= 1;
                let Some(guard) = guard? else { continue };
                // A literal belongs to the enums of each operand that has it.
                let sources = [(left_id, left), (right_id, right)].into_iter().filter(|source| *source.1 == guard);
                let names: Option<Vec<_>> = sources.map(|(id, _)| self.find_enum_names(*id)).collect();
                let id = self.add_guard(guard);
                if let Some(names) = names.filter(|names| !names.is_empty()) {
                    self.enum_slots.insert(id, names.into_iter().flatten().collect());
                }
                members.push(id);
            }
        }
        Ok(self.add_guard(Guard::Union(members)))
    }

    /// Returns `None` if no value satisfies both guards, neither of which is a union.
    fn intersect_guards(&mut self, left: &Guard, right: &Guard) -> Result<Option<Guard>, Unsupported> {
        Ok(match (left, right) {
            _ if is_subtype(left, right) => Some(left.clone()),
            _ if is_subtype(right, left) => Some(right.clone()),
            (Guard::Object { properties, rest }, Guard::Object { properties: added, rest: added_rest }) => {
                let mut properties = properties.clone();
                for (name, value) in added {
                    match properties.iter_mut().find(|property| property.0 == *name) {
                        Some(property) => property.1 = self.intersect_slots(property.1, *value)?,
                        None => properties.push((name.clone(), *value)),
                    }
                }
                Some(Guard::Object { properties, rest: self.intersect_rests(*rest, *added_rest)? })
            }
            (Guard::Array(left), Guard::Array(right)) => Some(Guard::Array(self.intersect_slots(*left, *right)?)),
            (Guard::Undefined | Guard::Null, _) | (_, Guard::Undefined | Guard::Null) => None,
            // A brand, as in `string & { brand: "Email" }`, exists only in the type.
            (Guard::Object { .. }, branded) | (branded, Guard::Object { .. }) => Some(branded.clone()),
            _ if std::mem::discriminant(left) == std::mem::discriminant(right) && !left.list_children().is_empty() => {
                return Err("intersections of tuples, maps or sets are not supported".into());
            }
            _ => None,
        })
    }
}

/// Compares two guards without looking at their children.
fn is_subtype(source: &Guard, target: &Guard) -> bool {
    match (source, target) {
        (Guard::Reference { classes, .. }, Guard::Reference { classes: allowed, .. }) => {
            classes.iter().all(|class| allowed.contains(class))
        }
        (_, Guard::Any)
        | (Guard::BooleanLiteral(_), Guard::Boolean)
        | (Guard::NumberLiteral(_), Guard::Number)
        | (Guard::StringLiteral(_) | Guard::StringPattern(_), Guard::String)
        | (Guard::StringLiteral(_), Guard::StringPattern(_))
        | (Guard::Reference { .. }, Guard::AnyReference) => true,
        _ => source == target,
    }
}

pub(super) fn get_key_name(key: &Guard) -> Option<String> {
    match key {
        Guard::StringLiteral(name) => Some(name.clone()),
        Guard::NumberLiteral(number) => Some(number.to_string()),
        _ => None,
    }
}

fn find_property(properties: &[(String, GuardId)], name: &str) -> Option<GuardId> {
    properties.iter().find(|property| property.0 == name).map(|property| property.1)
}
