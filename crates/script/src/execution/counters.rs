//! `Counter`, and what it shares with the collections: a descriptor in a field, and a counter cell beside it.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use rustc_hash::FxHashSet;
use vatline_model::{AddError, Bounds, CellValue, ErrorCode, Key, decode_counter, encode_counter};

use super::{
    Runner,
    objects::Instance,
    races::{Access, Location},
    tables::Handle,
    upgrades::UseKind,
};
use crate::{
    application::FieldName,
    layout::Descriptor,
    quickjs::{JsResult, Thrown, Value},
};

/// A `Counter`, a `PersistentMap` or a `PersistentList`. Its count is the counter's value or the collection's size.
pub struct Attachment {
    pub descriptor: Descriptor,
    pub owner: Rc<Instance>,
    /// The position in [`super::Tables::attachments`].
    pub index: usize,
    /// The field whose counter cell holds the count.
    pub field: RefCell<Option<Rc<FieldName>>>,
    /// The count while `field` is `None`.
    unbound_count: Cell<i64>,
    /// For a collection that this execution created: the entry rows that it has declared absent to the turn.
    pub declared_keys: Option<RefCell<FxHashSet<Key>>>,
}

impl Attachment {
    pub fn is_bound(&self) -> bool {
        self.field.borrow().is_some()
    }

    pub fn is_bound_to(&self, name: &Rc<FieldName>) -> bool {
        self.field.borrow().as_ref().is_some_and(|field| Rc::ptr_eq(field, name))
    }
}

impl Runner<'_> {
    /// Returns a new `Counter` or collection of the current object, which is not yet in a field.
    pub(super) fn create_attachment(&self, descriptor: Descriptor, count: i64) -> JsResult<Value> {
        let owner = self.get_current_frame()?.instance.clone();
        let (index, declared_keys) = (self.tables.attachments.borrow().len(), Some(RefCell::default()));
        self.add_attachment(Attachment {
            descriptor,
            owner,
            index,
            field: None.into(),
            unbound_count: count.into(),
            declared_keys,
        })
    }

    pub(super) fn load_attachment(
        &self,
        owner: &Rc<Instance>,
        descriptor: Descriptor,
        name: &Rc<FieldName>,
    ) -> JsResult<Value> {
        let (owner, field) = (owner.clone(), Some(name.clone()).into());
        let index = self.tables.attachments.borrow().len();
        self.add_attachment(Attachment {
            descriptor,
            owner,
            index,
            field,
            unbound_count: 0.into(),
            declared_keys: None,
        })
    }

    pub(super) fn get_attachment_prototype(&self, descriptor: Descriptor) -> &Value {
        let helpers = &self.application.helpers;
        match descriptor {
            Descriptor::Counter { .. } => &helpers.counter_prototype,
            Descriptor::Map(_) => &helpers.map_prototype,
            Descriptor::List(_) => &helpers.list_prototype,
        }
    }

    fn add_attachment(&self, attachment: Attachment) -> JsResult<Value> {
        let prototype = self.get_attachment_prototype(attachment.descriptor);
        let handle = Handle::Attachment(attachment.index);
        self.tables.attachments.borrow_mut().push(Rc::new(attachment));
        self.new_host_object(prototype, handle)
    }

    /// Must precede each change of `field` and `unbound_count`.
    fn save_attachment(&self, attachment: &Attachment) {
        self.record_undo(|| {
            let attachment = self.tables.attachments.borrow()[attachment.index].clone();
            let (field, count) = (attachment.field.borrow().clone(), attachment.unbound_count.get());
            move |_: &Runner| {
                attachment.field.replace(field);
                attachment.unbound_count.set(count);
                Ok(())
            }
        });
    }

    /// Moves the count to the counter cell of the field `name`.
    pub(super) fn bind_attachment(
        &self,
        attachment: &Attachment,
        owner: &Rc<Instance>,
        name: Rc<FieldName>,
    ) -> JsResult<()> {
        if !Rc::ptr_eq(&attachment.owner, owner) {
            let message = format!("{} belongs to another object", self.describe_attachment(attachment));
            return Err(self.fail(ErrorCode::InvalidValue, message));
        }
        self.require_writable(|| format!("change {}", self.describe_field(owner, &name)))?;
        self.unbind_attachment(attachment)?;
        attachment.field.replace(Some(name));
        // The cell is absent, which means 0.
        match attachment.unbound_count.get() {
            0 => Ok(()),
            count => self.set_count(attachment, count),
        }
    }

    /// Moves the count to memory, and removes the counter cell.
    pub(super) fn unbind_attachment(&self, attachment: &Attachment) -> JsResult<()> {
        if attachment.is_bound() {
            self.require_changeable(attachment)?;
        }
        self.save_attachment(attachment);
        attachment.unbound_count.set(self.get_count(attachment));
        attachment
            .field
            .take()
            .map_or(Ok(()), |name| self.write_cell(&attachment.owner.row, &name.counter_column, None))
    }

    pub(super) fn get_count(&self, attachment: &Attachment) -> i64 {
        match &*attachment.field.borrow() {
            Some(name) => decode_counter(self.read_object_cell(&attachment.owner, &name.counter_column).as_deref()),
            None => attachment.unbound_count.get(),
        }
    }

    pub(super) fn set_count(&self, attachment: &Attachment, count: i64) -> JsResult<()> {
        let Some(name) = &*attachment.field.borrow() else {
            self.save_attachment(attachment);
            attachment.unbound_count.set(count);
            return Ok(());
        };
        let (row, cell) = (&attachment.owner.row, CellValue::copy_from_slice(&encode_counter(count)));
        self.charge_replaceable_write(&row.key, &name.counter_column, cell.len())?;
        self.turn().write_cell(row, &name.counter_column, Some(cell));
        Ok(())
    }

    /// Adds without reading, so that it commutes with other transactions.
    pub(super) fn add_to_count(&self, attachment: &Attachment, delta: i64) -> JsResult<()> {
        let bounds = attachment.descriptor.get_bounds();
        let Some(name) = attachment.field.borrow().clone() else {
            let count = attachment.unbound_count.get() + delta;
            self.check_bounds(attachment, count)?;
            return self.set_count(attachment, count);
        };
        let result = self.turn().add_to_cell(&attachment.owner.row, &name.counter_column, delta, bounds);
        match result {
            Ok(()) => Ok(()),
            Err(AddError::OutOfBounds { value }) => {
                self.observe_count_read(attachment)?;
                Err(self.fail_on_bounds(attachment, value.saturating_add(delta)))
            }
            Err(AddError::NotFetched) => unreachable!("the row of a loaded object is fetched"),
        }
    }

    /// Makes it a condition of the commit that `delta` could be added, without reading or changing the count.
    /// Returns false if that does not hold, or if the count is not stored.
    pub(super) fn require_addable(&self, attachment: &Attachment, delta: i64) -> bool {
        let Some(name) = &*attachment.field.borrow() else { return false };
        let add_delta =
            |delta, bounds| self.turn().add_to_cell(&attachment.owner.row, &name.counter_column, delta, bounds);
        let bounds = attachment.descriptor.get_bounds();
        // The inverse fails only for a stored value outside the bounds. That failure is a read, so no bounds are needed.
        add_delta(delta, bounds).is_ok() && add_delta(-delta, bounds).or_else(|_| add_delta(-delta, None)).is_ok()
    }

    fn check_bounds(&self, attachment: &Attachment, value: i64) -> JsResult<()> {
        match attachment.descriptor.get_bounds() {
            Some(Bounds { min, max }) if !(min..=max).contains(&value) => Err(self.fail_on_bounds(attachment, value)),
            _ => Ok(()),
        }
    }

    #[cold]
    fn fail_on_bounds(&self, attachment: &Attachment, value: i64) -> Thrown {
        let bound = match attachment.descriptor.get_bounds() {
            Some(Bounds { min, .. }) if value < min => format!("below min={min}"),
            bounds => format!("above max={}", bounds.map_or(i64::MAX, |bounds| bounds.max)),
        };
        // The value is left out: the caller may have no right to read it.
        self.fail(ErrorCode::CounterOutOfBounds, format!("{} would be {bound}", self.describe_attachment(attachment)))
    }

    pub(super) fn require_changeable(&self, attachment: &Attachment) -> JsResult<()> {
        self.check_change(attachment, UseKind::AttachmentChange)
    }

    fn check_change(&self, attachment: &Attachment, kind: UseKind) -> JsResult<()> {
        self.require_writable(|| format!("change {}", self.describe_attachment(attachment)))?;
        let Some(name) = &*attachment.field.borrow() else { return Ok(()) };
        if self.is_within_upgrade() { self.check_observed_attachment(&attachment.owner, name, kind) } else { Ok(()) }
    }

    fn observe_count_read(&self, attachment: &Attachment) -> JsResult<()> {
        match &*attachment.field.borrow() {
            Some(name) if self.is_within_upgrade() => self.observe_use(&attachment.owner, name, UseKind::CountRead),
            _ => Ok(()),
        }
    }

    pub(super) fn describe_attachment(&self, attachment: &Attachment) -> String {
        match &*attachment.field.borrow() {
            Some(name) => self.describe_field(&attachment.owner, name),
            None => format!("a {}", attachment.descriptor.get_type_name()),
        }
    }

    /// Returns the receiver of a method of the class `type_name`.
    pub(super) fn require_attachment(&self, receiver: &Value, type_name: &str) -> JsResult<Rc<Attachment>> {
        let attachment = self.tables.get_attachment(receiver);
        attachment.iter().try_for_each(|attachment| self.require_live(&attachment.owner))?;
        attachment
            .filter(|attachment| attachment.descriptor.get_type_name() == type_name)
            .ok_or_else(|| self.fail(ErrorCode::InvalidArgument, format!("the method must be called on a {type_name}")))
    }

    /// Implements `new Counter(value, { min, max })`.
    pub(super) fn create_counter(&self, value: &Value, bounds: &Value) -> JsResult<Value> {
        let [min, max] = self.parse_options(bounds, ["min", "max"], "Counter")?;
        let min = self.get_bound(&min, f64::NEG_INFINITY, "Counter: min")?;
        let max = self.get_bound(&max, f64::INFINITY, "Counter: max")?;
        let value = self.require_integer(value, "Counter: value")?;
        let counter = self.create_attachment(Descriptor::Counter { min, max }, value)?;
        self.check_bounds(&*self.require_attachment(&counter, "Counter")?, value)?;
        Ok(counter)
    }

    pub(super) fn add_to_counter(&self, receiver: &Value, delta: &Value) -> JsResult<()> {
        let counter = self.require_attachment(receiver, "Counter")?;
        self.check_change(&counter, UseKind::Addition)?;
        let delta = self.require_integer(delta, "Counter.add: delta")?;
        self.as_legacy().report_counter_write(&counter);
        let result = self.add_to_count(&counter, delta);
        // A `tryCall` learns of a violated bound, which depends on the other additions.
        let access = if result.is_ok() { Access::Addition } else { Access::Read };
        self.record_access(access, || Location::Attachment(counter.index));
        result.map(|()| self.record_counter_change(&counter, Some(delta)))
    }

    pub(super) fn set_counter(&self, receiver: &Value, value: &Value) -> JsResult<Value> {
        let counter = self.require_attachment(receiver, "Counter")?;
        self.require_changeable(&counter)?;
        let value = self.require_integer(value, "Counter.set: value")?;
        self.check_bounds(&counter, value)?;
        self.as_legacy().report_counter_write(&counter);
        self.record_access(Access::Write, || Location::Attachment(counter.index));
        self.set_count(&counter, value)?;
        self.record_counter_change(&counter, None);
        Ok(self.context.new_undefined())
    }

    /// Implements `Counter.get` and `PersistentList.getLength`.
    pub(super) fn read_count(&self, receiver: &Value, type_name: &str) -> JsResult<Value> {
        let attachment = self.require_attachment(receiver, type_name)?;
        self.observe_count_read(&attachment)?;
        self.record_access(Access::Read, || Location::Attachment(attachment.index));
        Ok(self.new_integer(self.get_count(&attachment)))
    }
}
