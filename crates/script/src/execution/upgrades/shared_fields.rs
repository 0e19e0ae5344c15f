//! Detects a migration that runs between two steps of another one, and shares the fields of other objects with it.
//!
//! Two uses of a field **conflict** if either changes it, unless both only add to a `Counter`. An inner upgrade **follows** an
//! outer one if their uses conflict by its end. It then cannot count as the earlier of the two. So no later use of the outer one
//! may conflict with it. Otherwise `migration_order.rs` reverses their order. That module checks the outer object's own
//! fields. The inner object's are exempt, as in any call, unless its upgrade has made an earlier read of the outer one stale.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use rustc_hash::FxHashMap;
use vatline_model::{CellValue, ObjectId, Reference};
use vatline_value::split_annotation;

use super::UpgradeState;
use crate::{
    application::FieldName,
    execution::{Runner, objects::Instance},
    layout,
    quickjs::{JsResult, Thrown},
};

/// An object, and the id of the atom of a field's name.
type FieldId = (ObjectId, u32);

/// The fields that one upgrade has in common with others.
#[derive(Default)]
pub struct SharedFields {
    /// Those that it has used outside inner upgrades.
    uses: RefCell<FxHashMap<FieldId, FieldUse>>,
    /// Those that the inner upgrades which follow it have used.
    final_fields: RefCell<FxHashMap<FieldId, FinalField>>,
    follower_count: Cell<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UseKind {
    Access,
    /// A variable may now hold the field's mutable value, as a loop over an array does.
    Alias,
    /// A change of a `Counter` or a collection, which the field's cell does not show.
    AttachmentChange,
    /// A `Counter.add`, which commutes with others.
    Addition,
    /// Its result depends on the value of a `Counter`.
    CountRead,
}

#[derive(Clone, Copy, Default)]
struct Effects {
    is_changed: bool,
    has_addition: bool,
    has_count_read: bool,
}

impl Effects {
    fn conflicts_with(self, other: Self) -> bool {
        self.is_changed
            || other.is_changed
            || (self.has_addition && other.has_count_read)
            || (self.has_count_read && other.has_addition)
    }

    fn merge(&mut self, other: Self) {
        self.is_changed |= other.is_changed;
        self.has_addition |= other.has_addition;
        self.has_count_read |= other.has_count_read;
    }
}

#[derive(Clone)]
struct FieldUse {
    object: Reference,
    name: Rc<FieldName>,
    /// Before the first use.
    cell: Option<CellValue>,
    has_alias: bool,
    effects: Effects,
}

struct FinalField {
    /// With the cell at the end of the follower's upgrade.
    field: FieldUse,
    follower: Reference,
    follower_index: usize,
}

impl Runner<'_> {
    /// Records a use of the field `name` by the innermost upgrade, whose state is `state`.
    pub(super) fn record_field_use(
        &self,
        state: &UpgradeState,
        instance: &Instance,
        name: &Rc<FieldName>,
        kind: UseKind,
    ) -> JsResult<()> {
        let (SharedFields { uses, final_fields, .. }, object) = (&state.shared_fields, instance.reference);
        let id = (object.object, name.atom.as_atom().get_id());
        let effects = Effects {
            is_changed: kind == UseKind::AttachmentChange,
            has_addition: kind == UseKind::Addition,
            has_count_read: kind == UseKind::CountRead,
        };
        if let Some(last) = final_fields.borrow().get(&id).filter(|last| last.field.effects.conflicts_with(effects)) {
            return Err(self.fail_on_shared_field(last.follower, &last.field));
        }
        let mut uses = uses.borrow_mut();
        let field = uses.entry(id).or_insert_with(|| {
            self.context.budget().charge_heap(size_of::<(FieldId, FieldUse)>());
            let cell = self.encode_shared_field(&object, name);
            FieldUse { object, name: name.clone(), cell, has_alias: false, effects }
        });
        field.has_alias |= kind == UseKind::Alias;
        field.effects.merge(effects);
        Ok(())
    }

    /// Fails if the upgrade of `state`, which has ended, has changed a field after a follower had used it.
    pub(super) fn verify_final_fields(&self, state: &UpgradeState) -> JsResult<()> {
        let fields = state.shared_fields.final_fields.take();
        let is_changed =
            |last: &&FinalField| self.encode_shared_field(&last.field.object, &last.field.name) != last.field.cell;
        let changed = fields.values().filter(is_changed).min_by_key(|last| last.follower_index);
        changed.map_or(Ok(()), |last| Err(self.fail_on_shared_field(last.follower, &last.field)))
    }

    /// Compares the upgrade of `inner`, which has ended, with the unfinished one of `outer`.
    pub(super) fn compare_upgrades(
        &self,
        (inner, inner_state): (&Instance, &UpgradeState),
        (outer, outer_state): (&Instance, &UpgradeState),
    ) -> JsResult<()> {
        let SharedFields { uses: outer_uses, final_fields, follower_count } = &outer_state.shared_fields;
        let (inner_uses, outer_uses) = (inner_state.shared_fields.uses.borrow(), outer_uses.borrow());
        let (mut final_fields, mut is_follower, mut fields) = (final_fields.borrow_mut(), false, Vec::new());
        let mut has_stale_read = false;
        for (id, first) in inner_uses.iter() {
            let cell = self.encode_shared_field(&first.object, &first.name);
            let mut field = FieldUse { cell, ..first.clone() };
            field.effects.is_changed |= field.cell != first.cell;
            if let Some(outer_use) = outer_uses.get(id) {
                if outer_use.has_alias && field.effects.is_changed {
                    return Err(self.fail_on_shared_field(inner.reference, &field));
                }
                has_stale_read |=
                    field.effects.is_changed || (field.effects.has_addition && outer_use.effects.has_count_read);
                is_follower |= field.effects.conflicts_with(outer_use.effects) || outer_use.cell != first.cell;
            }
            if let Some(last) = final_fields.get(id) {
                if last.field.cell != first.cell {
                    return Err(self.fail_on_shared_field(inner.reference, &field));
                }
                has_stale_read |= field.effects.conflicts_with(last.field.effects);
                field.effects.merge(last.field.effects);
            }
            fields.extend((field.object != outer.reference).then_some((*id, field)));
        }
        if is_follower || has_stale_read {
            fields.retain(|(_, field)| has_stale_read || field.object != inner.reference);
            let (follower, follower_index) = (inner.reference, follower_count.replace(follower_count.get() + 1));
            final_fields
                .extend(fields.into_iter().map(|(id, field)| (id, FinalField { field, follower, follower_index })));
        }
        Ok(())
    }

    /// Returns the current value of a field, without its annotation. A failed `tryCall` may have unloaded `object`.
    fn encode_shared_field(&self, object: &Reference, name: &FieldName) -> Option<CellValue> {
        let cell = match self.tables.find_instance(object) {
            Some(instance) if instance.has_decoded_field(&name.column) => {
                self.encode_touched_field(&instance, name.atom.as_atom())
            }
            Some(instance) if instance.is_new => None,
            Some(instance) => self.read_object_cell(&instance, &name.column),
            None => self.turn().peek_row(&layout::get_object_row(object))?.copy_column(&name.column),
        }?;
        let (annotation, encoded) = split_annotation(&cell);
        Some(if annotation.is_some() { CellValue::copy_from_slice(encoded) } else { cell })
    }

    fn fail_on_shared_field(&self, inner: Reference, field: &FieldUse) -> Thrown {
        let cause = format!(
            "uses the field {} of {} between two steps of the migration that causes it",
            vatline_bundle::format_field_name(&String::from_utf8_lossy(&field.name.column)),
            self.describe_reference(&field.object)
        );
        self.reverse_order(inner, &cause, "make the call before the other steps or after them")
    }
}
