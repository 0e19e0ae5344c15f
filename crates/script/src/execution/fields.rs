//! The fields of an object. Each is read when it is first touched, and written at the end if its encoding changed.

use std::rc::Rc;

use smallvec::SmallVec;
use vatline_model::{CellValue, ErrorCode, Key, MAX_OBJECT_BYTES, Row};
use vatline_value::{Item, Reader, split_annotation};

use super::{
    Runner, Tables,
    identity::{Annotation, ObjectGraph, SharedObjects},
    objects::Instance,
    races::{Access, Location},
    speculation::FieldSource,
    upgrades::UseKind,
};
use crate::{
    application::{ClassMember, FieldName},
    layout::{self, Descriptor},
    limits::{MAX_KEY_BYTES, MAX_STORED_VALUE_BYTES},
    quickjs::{Atom, JsResult, Kind, OwnedAtom, Thrown, Value},
};

/// A declared field up to this size is written without checking the size of its object.
const SMALL_FIELD_BYTES: usize = 256;

#[derive(Clone)]
pub struct Field {
    /// The id of the atom of `name`.
    key_id: u32,
    name: Rc<FieldName>,
    /// The cell, as the turn has it.
    stored: Option<CellValue>,
    content: Content,
    /// The tried call whose undo log has this field, or 0.
    saved_scope: u32,
    /// How often the execution has assigned or deleted it, modulo 2 to the power of 32.
    replacement_count: u32,
}

#[derive(Clone)]
enum Content {
    /// The value is `stored`.
    Undecoded,
    /// A value that is equal to `stored` and immutable.
    Clean(Value),
    /// A value that may differ from `stored`, or `None` if the property has been deleted.
    Dirty(Option<Value>),
}

fn is_mutable(value: &Value) -> bool {
    value.is_object() && value.get_host_handle().is_none()
}

fn has_defined_value(cell: Option<&[u8]>) -> bool {
    cell.is_some_and(|cell| !matches!(Reader::new(cell).read_item(), Ok(Item::Undefined)))
}

impl Field {
    #[inline]
    fn new(key: Atom, name: Rc<FieldName>, stored: Option<CellValue>, content: Content) -> Self {
        Self { key_id: key.get_id(), name, stored, content, saved_scope: 0, replacement_count: 0 }
    }

    fn get_changeable_value(&self) -> Option<Value> {
        match &self.content {
            Content::Dirty(value) => value.clone(),
            Content::Undecoded | Content::Clean(_) => None,
        }
    }

    /// Returns whether its name denotes a member of the class again.
    fn is_replaced_by_member(&self) -> bool {
        self.name.is_hidden
            && match self.content {
                Content::Dirty(None) => true,
                _ if self.name.is_undefined_omitted => false,
                Content::Undecoded => !has_defined_value(self.stored.as_deref()),
                Content::Clean(ref value) | Content::Dirty(Some(ref value)) => value.is_undefined(),
            }
    }

    fn has_annotation(&self) -> bool {
        self.stored.as_deref().is_some_and(|cell| split_annotation(cell).0.is_some())
    }

    fn list_linked_columns(&self) -> Vec<Key> {
        let annotation = self.stored.as_deref().and_then(|cell| Annotation::split_cell(cell)?.0);
        annotation.map_or(Vec::new(), |annotation| annotation.linked_columns)
    }

    pub fn holds_collection(&self, tables: &Tables) -> bool {
        let Content::Dirty(Some(value)) = &self.content else { return false };
        tables.get_attachment(value).is_some_and(|attachment| attachment.descriptor.get_collection_id().is_some())
    }
}

impl Instance {
    /// Returns each field that the execution has used, with its value if that may differ from the stored one.
    pub fn list_touched_fields(&self) -> Vec<(Rc<FieldName>, Option<Value>)> {
        self.fields.borrow().iter().map(|field| (field.name.clone(), field.get_changeable_value())).collect()
    }

    /// Returns whether a variable may hold a mutable object of a field.
    pub fn has_changeable_object(&self) -> bool {
        self.fields
            .borrow()
            .iter()
            .any(|field| matches!(&field.content, Content::Dirty(Some(value)) if is_mutable(value)))
    }

    /// Makes the next access decode each changed field again, and returns their values. The fields must be flushed.
    pub fn take_flushed_values(&self) -> Vec<Value> {
        let mut values = Vec::new();
        for field in self.fields.borrow_mut().iter_mut().filter(|field| !field.is_replaced_by_member()) {
            if matches!(&field.content, Content::Dirty(value) if value.as_ref().is_none_or(is_mutable)) {
                values.extend(field.get_changeable_value());
                field.content = Content::Undecoded;
            }
        }
        values
    }

    pub fn has_decoded_field(&self, column: &[u8]) -> bool {
        self.fields
            .borrow()
            .iter()
            .any(|field| *field.name.column == *column && !matches!(field.content, Content::Undecoded))
    }

    /// Returns whether the execution has assigned or deleted the field in `column`, or has read a mutable value from it.
    pub fn may_have_changed_field(&self, column: &[u8]) -> bool {
        self.fields
            .borrow()
            .iter()
            .any(|field| *field.name.column == *column && matches!(field.content, Content::Dirty(_)))
    }

    /// Like [`Self::may_have_changed_field`], for any field.
    pub fn may_have_changed(&self) -> bool {
        self.fields.borrow().iter().any(|field| matches!(field.content, Content::Dirty(_)))
    }

    /// Returns whether the execution has assigned or deleted the field in `column`.
    pub fn has_replaced_field(&self, column: &[u8]) -> bool {
        self.count_replacements(column) > 0
    }

    pub fn count_replacements(&self, column: &[u8]) -> u32 {
        self.fields
            .borrow()
            .iter()
            .find(|field| *field.name.column == *column)
            .map_or(0, |field| field.replacement_count)
    }

    /// Returns a field that a migration has used instead of a member with the same name, and has not deleted.
    pub fn find_visible_hidden_field(&self) -> Option<Rc<FieldName>> {
        let is_visible = |field: &&Field| field.name.is_hidden && !field.is_replaced_by_member();
        self.fields.borrow().iter().find(is_visible).map(|field| field.name.clone())
    }

    /// Returns the value of the field `key`, if it may differ from the stored one.
    pub fn get_changeable_value(&self, key: Atom) -> Option<Value> {
        self.fields.borrow().iter().find(|field| field.key_id == key.get_id())?.get_changeable_value()
    }
}

impl Runner<'_> {
    /// Returns the index of `key` in `instance.fields`, or `None` if `key` is a symbol or is inherited.
    /// The caller may change the field or its value.
    fn find_field(&self, instance: &Instance, key: Atom) -> JsResult<Option<usize>> {
        let index = self.find_or_read_field(instance, key)?;
        if let Some((scope, index)) = self.undo_log.get_scope().zip(index)
            && instance.fields.borrow()[index].saved_scope != scope
        {
            self.save_field(instance, index)?;
            instance.fields.borrow_mut()[index].saved_scope = scope;
        }
        Ok(index)
    }

    /// Must precede each use of the field at `index` by application code.
    #[inline]
    fn report_use(&self, instance: &Instance, index: usize) -> JsResult<()> {
        if self.undo_log.get_scope().is_none() || !self.is_within_upgrade() {
            return Ok(());
        }
        let name = instance.fields.borrow()[index].name.clone();
        self.observe_field(instance, &name)
    }

    #[cold]
    fn save_field(&self, instance: &Instance, index: usize) -> JsResult<()> {
        let (field, object) = (instance.fields.borrow()[index].clone(), instance.reference);
        let restore_value = match &field.content {
            Content::Dirty(Some(value)) if value.is_object() => {
                let capture_state = &self.application.helpers.capture_state;
                Some(self.races.run_unrecorded(|| capture_state.apply(std::slice::from_ref(value)))?)
            }
            _ => None,
        };
        self.record_undo(|| {
            move |runner: &Runner| {
                runner.tables.find_instance(&object).ok_or(Thrown)?.fields.borrow_mut()[index] = field;
                restore_value.map_or(Ok(()), |restore| runner.races.run_unrecorded(|| restore.apply(&[])).map(drop))
            }
        });
        Ok(())
    }

    fn find_or_read_field(&self, instance: &Instance, key: Atom) -> JsResult<Option<usize>> {
        if let Some(index) = instance.fields.borrow().iter().position(|field| field.key_id == key.get_id()) {
            return Ok(Some(index).filter(|&index| !instance.fields.borrow()[index].is_replaced_by_member()));
        }
        let name = match self.get_class(instance).get_member(key) {
            Some(ClassMember::Field(name)) => name.clone(),
            Some(ClassMember::Added(_)) if instance.is_new => return Ok(None),
            Some(ClassMember::Added(name)) => {
                if has_defined_value(self.read_object_cell(instance, &name.column).as_deref()) {
                    self.refuse_stale_field(instance, name)?;
                }
                name.clone()
            }
            Some(ClassMember::Inherited) if !self.is_within_upgrade() => return Ok(None),
            Some(ClassMember::Inherited) => match self.find_hidden_field(instance, key)? {
                Some(name) => name,
                None => return Ok(None),
            },
            None => {
                let name = self.context.new_key(key)?;
                if name.get_kind() == Kind::Symbol {
                    return Ok(None);
                }
                let column = name.with_text(|text| Key::from(text))?;
                let is_private =
                    layout::is_private_column(&column) && self.get_class(instance).find_field(&column).is_some();
                if is_private || !(1..=MAX_KEY_BYTES).contains(&column.len()) {
                    return Ok(None);
                }
                self.charge_heap(size_of::<FieldName>() + column.len())?;
                self.charge_read_key(column.len())?;
                Rc::new(FieldName::new_undeclared(self.context.share_atom(key), column))
            }
        };
        let stored = match self.parent.and_then(|parent| parent.encode_current_field(instance, key)) {
            None if !instance.is_new => self.read_object_cell(instance, &name.column),
            cell => cell,
        };
        self.charge_heap(0)?;
        let mut fields = instance.fields.borrow_mut();
        fields.push(Field::new(key, name, stored, Content::Undecoded));
        Ok(Some(fields.len() - 1).filter(|&index| !fields[index].is_replaced_by_member()))
    }

    /// Returns the cell that the touched field `key` would be written as, without an annotation if it has changed.
    pub(super) fn encode_touched_field(&self, instance: &Instance, key: Atom) -> Option<CellValue> {
        let field = instance.fields.borrow().iter().find(|field| field.key_id == key.get_id())?.clone();
        if matches!(field.content, Content::Dirty(_)) { self.encode_current_field(instance, key) } else { field.stored }
    }

    /// Returns the property key of the field that is stored in `column`.
    pub(super) fn get_field_key(&self, instance: &Instance, column: &[u8]) -> JsResult<OwnedAtom> {
        match self.get_class(instance).find_field(column) {
            Some(name) => Ok(self.context.share_atom(name.atom.as_atom())),
            None => self.context.new_atom(column),
        }
    }

    pub(super) fn read_object_cell(&self, instance: &Instance, column: &[u8]) -> Option<CellValue> {
        self.turn().read_cell(&instance.row, column).expect("the row of a loaded object is fetched")
    }

    pub(super) fn read_object_row(&self, instance: &Instance) -> Row {
        self.turn().read_row(&instance.row).expect("the row of a loaded object is fetched")
    }

    /// Returns whether an access of a field of `instance` needs no undo log, no report and no check of a legacy type.
    #[inline]
    fn is_access_unobserved(&self, instance: &Instance) -> bool {
        self.undo_log.get_scope().is_none()
            && !self.races.needs_accesses()
            && !self.is_speculative()
            && !self.is_within_upgrade()
            && !self.get_class(instance).upgrades.has_legacy_objects()
    }

    /// Handles the usual reads: of a field that has a value already, and the first of a declared field with a scalar.
    #[inline]
    pub(super) fn get_field(&self, instance: &Rc<Instance>, key: Atom) -> JsResult<Option<Value>> {
        if !self.is_access_unobserved(instance) {
            return self.get_any_field(instance, key);
        }
        let mut fields = instance.fields.borrow_mut();
        match fields.iter().find(|field| field.key_id == key.get_id()) {
            Some(Field { content: Content::Clean(value) | Content::Dirty(Some(value)), name, .. })
                if !name.is_hidden =>
            {
                return Ok(Some(value.clone()));
            }
            None if !instance.is_new
                && let Some(ClassMember::Field(name)) = self.get_class(instance).get_member(key) =>
            {
                let stored = self.read_object_cell(instance, &name.column);
                self.charge_heap(0)?;
                let value = stored.as_deref().map_or(Ok(None), |cell| self.decode_scalar(cell))?;
                let content = value.clone().map_or(Content::Undecoded, Content::Clean);
                fields.push(Field::new(key, name.clone(), stored, content));
                if value.is_some() {
                    return Ok(value);
                }
            }
            _ => {}
        }
        drop(fields);
        self.get_any_field(instance, key)
    }

    #[inline(never)]
    fn get_any_field(&self, instance: &Rc<Instance>, key: Atom) -> JsResult<Option<Value>> {
        let Some(index) = self.find_field(instance, key)? else { return Ok(None) };
        self.report_use(instance, index)?;
        self.record_access(Access::Read, || Location::Field(instance.reference.object, key.get_id()));
        let value = self.load_field(instance, index)?;
        if self.undo_log.get_scope().is_some() && self.is_within_upgrade() && value.as_ref().is_some_and(is_mutable) {
            let name = instance.fields.borrow()[index].name.clone();
            self.observe_use(instance, &name, UseKind::Alias)?;
        }
        Ok(value)
    }

    /// Decodes the group of fields that share objects with the undecoded field at `index`.
    #[cold]
    fn load_linked_fields(&self, instance: &Instance, index: usize) -> JsResult<()> {
        let find_column = |column: &Key| self.find_field(instance, self.get_field_key(instance, column)?.as_atom());
        let list_columns = |index: usize| instance.fields.borrow()[index].list_linked_columns();
        let Some(first_index) = list_columns(index).first().map_or(Ok(None), find_column)? else { return Ok(()) };
        let (columns, mut shared_objects) = (list_columns(first_index), SharedObjects::default());
        for column in &columns {
            let Some(index) = find_column(column)? else { continue };
            let field = &mut instance.fields.borrow_mut()[index];
            // A field that a method of the same name hid in some deploy can have an outdated annotation.
            if let (Content::Undecoded, Some(cell)) = (&field.content, &field.stored)
                && (index == first_index || field.list_linked_columns().first() == columns.first())
            {
                let value = self.decode_linked_value(cell, &mut shared_objects)?;
                self.as_legacy().verify_stored_value(instance, column, Some(&value))?;
                self.watch_loaded_value(instance, &field.name, &value)?;
                field.content = Content::Dirty(Some(value));
            }
        }
        Ok(())
    }

    fn load_field(&self, instance: &Rc<Instance>, index: usize) -> JsResult<Option<Value>> {
        if matches!(&instance.fields.borrow()[index], field @ Field { content: Content::Undecoded, .. } if field.has_annotation())
        {
            self.load_linked_fields(instance, index)?;
        }
        // Decoding runs no application code, so nothing else can borrow the fields meanwhile.
        let field = &mut instance.fields.borrow_mut()[index];
        let cell = match (&field.content, &field.stored) {
            (Content::Clean(value), _) => return Ok(Some(value.clone())),
            (Content::Dirty(value), _) => return Ok(value.clone()),
            (Content::Undecoded, None) => {
                self.as_legacy().verify_stored_value(instance, &field.name.column, None)?;
                return Ok(field.name.is_undefined_omitted.then(|| self.context.new_undefined()));
            }
            (Content::Undecoded, Some(cell)) => cell,
        };
        let value = match Descriptor::decode(cell) {
            Some(descriptor) => self.load_attachment(instance, descriptor, &field.name)?,
            None => self.decode_value(cell)?,
        };
        self.as_legacy().verify_stored_value(instance, &field.name.column, Some(&value))?;
        self.watch_loaded_value(instance, &field.name, &value)?;
        let is_immutable = !value.is_object() || self.tables.get_reference(&value).is_some();
        field.content = if is_immutable { Content::Clean(value.clone()) } else { Content::Dirty(Some(value.clone())) };
        Ok(Some(value))
    }

    /// Handles the usual write: a primitive replaces one that has been read from a declared field.
    #[inline]
    pub(super) fn set_field(&self, instance: &Rc<Instance>, key: Atom, value: Value) -> JsResult<()> {
        if !value.is_object()
            && self.is_access_unobserved(instance)
            && let Some(field) = instance.fields.borrow_mut().iter_mut().find(|field| field.key_id == key.get_id())
            && matches!(&field.content, Content::Clean(previous) if !previous.is_object())
            && field.name.is_declared()
            && !field.name.is_hidden
        {
            field.replacement_count = field.replacement_count.wrapping_add(1);
            field.content = Content::Dirty(Some(value));
            return Ok(());
        }
        self.set_any_field(instance, key, value)
    }

    #[inline(never)]
    fn set_any_field(&self, instance: &Rc<Instance>, key: Atom, value: Value) -> JsResult<()> {
        if let Some(index) = self.find_field(instance, key)? {
            return self.replace_field(instance, index, Some(value));
        }
        if self.get_class(instance).get_member(key).is_none() {
            return self.define_field(instance, key, Some(value));
        }
        let arguments = [instance.value.clone(), self.context.new_key(key)?, value];
        self.application.helpers.set_inherited.apply(&arguments).map(drop)
    }

    pub(super) fn define_field(&self, instance: &Rc<Instance>, key: Atom, value: Option<Value>) -> JsResult<()> {
        match self.find_field(instance, key)? {
            Some(index) => self.replace_field(instance, index, value),
            None if value.is_none() => Ok(()),
            None => Err(self.refuse_field_name(instance, key)),
        }
    }

    #[cold]
    fn refuse_field_name(&self, instance: &Instance, key: Atom) -> Thrown {
        let (class, name) = (&self.get_class(instance).name, self.describe_key(key));
        let rule = format!(
            "a string of 1 to {MAX_KEY_BYTES} bytes that is not the name of a method or of the form #Class.field"
        );
        self.fail(ErrorCode::InvalidValue, format!("a field name of {class} must be {rule}, got {name:?}"))
    }

    fn replace_field(&self, instance: &Rc<Instance>, index: usize, value: Option<Value>) -> JsResult<()> {
        self.report_use(instance, index)?;
        let (name, has_dependents) = {
            let field = &instance.fields.borrow()[index];
            (
                field.name.clone(),
                field.stored.as_deref().and_then(Descriptor::decode).is_some() || field.has_annotation(),
            )
        };
        // A later deploy could declare the private field that this name denotes.
        if layout::is_private_column(&name.column) && !name.is_declared() && value.is_some() {
            return Err(self.refuse_field_name(instance, name.atom.as_atom()));
        }
        self.as_legacy().report_field_write(instance, &name.column);
        if has_dependents {
            self.load_field(instance, index)?;
        }
        self.record_access(Access::Write, || Location::Field(instance.reference.object, name.atom.as_atom().get_id()));
        if !name.is_declared() {
            self.record_access(Access::Addition, || Location::FieldNames(instance.reference.object));
        }
        value.iter().for_each(|value| self.races.watch_value(value));
        let attachment = value.as_ref().and_then(|value| self.tables.get_attachment(value));
        {
            let count = &mut instance.fields.borrow_mut()[index].replacement_count;
            *count = count.wrapping_add(1);
        }
        let previous = std::mem::replace(&mut instance.fields.borrow_mut()[index].content, Content::Dirty(value));
        if let Content::Dirty(Some(previous)) = previous
            && let Some(previous) = self.tables.get_attachment(&previous).filter(|previous| previous.is_bound_to(&name))
        {
            self.unbind_attachment(&previous)?;
        }
        attachment.map_or(Ok(()), |attachment| self.bind_attachment(&attachment, instance, name))
    }

    /// Returns the declared fields, then the others, without the `#private` ones. It reads the whole row.
    pub(super) fn list_fields(&self, instance: &Instance) -> JsResult<Vec<OwnedAtom>> {
        let class = self.get_class(instance);
        self.record_access(Access::Read, || Location::FieldNames(instance.reference.object));
        let row = self.read_object_row(instance);
        self.observe_enumeration(instance, &row);
        for (column, _) in row.columns().filter(|(column, _)| layout::is_field_column(column)) {
            self.find_field(instance, self.get_field_key(instance, column)?.as_atom())?;
            self.context.budget().check_clock();
        }
        let fields = instance.fields.borrow();
        let mut undeclared: Vec<_> = fields
            .iter()
            .filter(|field| match class.get_member(field.name.atom.as_atom()) {
                Some(ClassMember::Added(_)) => !field.is_replaced_by_member(),
                member => member.is_none(),
            })
            .map(|field| &field.name)
            .collect();
        undeclared.sort_unstable_by_key(|name| &name.column);
        let names = class.fields.iter().chain(undeclared).filter(|name| !layout::is_private_column(&name.column));
        Ok(names.map(|name| self.context.share_atom(name.atom.as_atom())).collect())
    }

    pub(super) fn flush_fields(&self, instance: &Instance) -> JsResult<()> {
        let (mut may_be_large, mut objects) = (false, SmallVec::<[(usize, Value); 4]>::new());
        for index in 0.. {
            let (name, value) = match instance.fields.borrow().get(index) {
                Some(Field { content: Content::Dirty(value), name, .. }) => (name.clone(), value.clone()),
                Some(_) => continue,
                None => break,
            };
            let describe_field = || self.describe_field(instance, &name);
            let Some(value) = value.filter(|value| !(value.is_undefined() && name.is_undefined_omitted)) else {
                self.write_field(instance, index, None)?;
                continue;
            };
            match self.tables.get_attachment(&value) {
                Some(attachment) if !attachment.is_bound_to(&name) => {
                    let type_name = attachment.descriptor.get_type_name();
                    let message = format!("{}: a {type_name} cannot be in two fields", describe_field());
                    return Err(self.fail(ErrorCode::InvalidValue, message));
                }
                Some(attachment) => {
                    let stored = instance.fields.borrow()[index].stored.as_deref().and_then(Descriptor::decode);
                    if stored != Some(attachment.descriptor) {
                        may_be_large |= self.write_field(instance, index, Some(&attachment.descriptor.encode()))?;
                    }
                }
                None if is_mutable(&value) => objects.push((index, value)),
                None => {
                    let write = |encoded: &[u8]| self.write_field(instance, index, Some(encoded));
                    may_be_large |=
                        self.with_encoding(&value, MAX_STORED_VALUE_BYTES, &describe_field, None, write)??;
                }
            }
        }
        if !objects.is_empty() {
            may_be_large |= self.flush_object_fields(instance, &objects)?;
        }
        if may_be_large { self.check_object_size(instance) } else { Ok(()) }
    }

    /// Writes the fields that hold `objects`, by index. They are encoded together, because they can share objects.
    fn flush_object_fields(&self, instance: &Instance, objects: &[(usize, Value)]) -> JsResult<bool> {
        let get_name = |index: usize| instance.fields.borrow()[index].name.clone();
        let (mut graph, mut cells) = (ObjectGraph::default(), SmallVec::<[CellValue; 4]>::new());
        for (index, value) in objects {
            let describe_field = || self.describe_field(instance, &get_name(*index));
            let copy_if_changed = |encoded: &[u8]| match &instance.fields.borrow()[*index].stored {
                Some(stored) if **stored == *encoded => Ok(stored.clone()),
                _ => self.charge_heap(encoded.len()).map(|()| CellValue::copy_from_slice(encoded)),
            };
            graph.cell_index = *index as u32;
            cells.push(self.with_encoding(
                value,
                MAX_STORED_VALUE_BYTES,
                &describe_field,
                Some(&mut graph),
                copy_if_changed,
            )??);
        }
        for &(identity, index) in &graph.changed_objects {
            self.require_sole_owner(instance, &get_name(index as usize), identity)?;
        }
        let annotations = graph.compute_annotations(|index| get_name(index as usize).column.clone());
        let mut may_be_large = false;
        for (&(index, _), cell) in objects.iter().zip(&mut cells) {
            if let Some(annotation) = annotations.get(&(index as u32)) {
                let describe_field = || self.describe_field(instance, &get_name(index));
                *cell = self.annotate_cell(annotation, cell, MAX_STORED_VALUE_BYTES, &describe_field)?;
            }
            may_be_large |= self.write_field(instance, index, Some(cell))?;
        }
        Ok(may_be_large)
    }

    /// Writes the field at `index` unless it equals `cell`. Returns whether the object may have become too large.
    fn write_field(&self, instance: &Instance, index: usize, cell: Option<&[u8]>) -> JsResult<bool> {
        let Field { name, stored, .. } = &mut instance.fields.borrow_mut()[index];
        if stored.as_deref() == cell {
            return Ok(false);
        }
        self.require_writable(|| format!("change {}", self.describe_field(instance, name)))?;
        let (old_bytes, new_bytes) = (stored.as_ref().map_or(0, |cell| cell.len()), cell.map_or(0, <[u8]>::len));
        *stored = cell.map(CellValue::copy_from_slice);
        self.write_cell(&instance.row, &name.column, stored.clone())?;
        Ok(new_bytes > old_bytes && (new_bytes > SMALL_FIELD_BYTES || !name.is_declared()))
    }

    /// Reads the whole row, which conflicts with every other write of the object, only if it may be over the limit.
    fn check_object_size(&self, instance: &Instance) -> JsResult<()> {
        let get_size = |field: &Field| field.stored.as_ref().map_or(0, |cell| field.name.column.len() + cell.len() + 8);
        let touched_bytes: usize = instance.fields.borrow().iter().map(get_size).sum();
        let known_bytes = self.turn().estimate_row_size(&instance.row);
        if touched_bytes + known_bytes <= MAX_OBJECT_BYTES {
            return Ok(());
        }
        let byte_count = self.read_object_row(instance).get_byte_count();
        if byte_count > MAX_OBJECT_BYTES {
            let class = &self.get_class(instance).name;
            let message = format!(
                "the fields of {class} have byte_count={byte_count}, above max_object_bytes={MAX_OBJECT_BYTES}: \
                 use a PersistentMap or a PersistentList"
            );
            return Err(self.fail(ErrorCode::LimitExceeded, message));
        }
        Ok(())
    }

    /// Returns a path such as `Account.balance`.
    pub(super) fn describe_field(&self, instance: &Instance, name: &FieldName) -> String {
        let name = String::from_utf8_lossy(&name.column);
        // The compiler renames `#x` of class `C` to `#C.x`.
        let private_name =
            name.strip_prefix('#').and_then(|name| name.split_once('.')).map(|(_, name)| format!("#{name}"));
        format!("{}.{}", self.get_class(instance).name, private_name.as_deref().unwrap_or(&name))
    }
}
