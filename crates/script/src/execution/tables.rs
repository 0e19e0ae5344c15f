//! The state of an execution that JavaScript refers to by handle, or that is worth keeping for its capacity.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use rustc_hash::FxHashMap;
use vatline_model::{ErrorCode, ObjectId, Reference, TimelineId};
use vatline_value::Writer;

use super::{Runner, counters::Attachment, index_table::IndexTable, objects::Instance};
use crate::{
    ConsoleLine,
    quickjs::{JsResult, Settlement, Thrown, Value},
};

/// After an execution with more entries than this, the tables are freed instead of cleared.
const MAX_RETAINED_ENTRY_COUNT: usize = 512;

#[derive(Default)]
pub struct Tables {
    /// Part of each handle, so that a host object is invalid after its execution, should one ever survive it.
    generation: u16,
    pub(super) references: RefCell<Vec<InternedReference>>,
    reference_indexes: RefCell<IndexTable<Reference>>,
    pub(super) instances: RefCell<Vec<Rc<Instance>>>,
    pub(super) instance_indexes: RefCell<IndexTable<(TimelineId, ObjectId)>>,
    pub(super) attachments: RefCell<Vec<Rc<Attachment>>>,
    /// The results of `send` and `tryCall`.
    pub(super) senders: RefCell<Vec<(Reference, Delivery)>>,
    /// Promises without a handler, by identity, each with its position in the order of rejection.
    pub(super) rejections: RefCell<FxHashMap<Option<usize>, (u64, Value)>>,
    rejection_count: Cell<u64>,
    pub(super) console_lines: RefCell<Vec<ConsoleLine>>,
    pub(super) scratch_writer: Cell<Writer>,
    /// The number of instances whose rows have been searched for references to prefetch.
    pub(super) searched_instance_count: Cell<usize>,
}

/// Equal references are one JavaScript object, so that `===`, `includes`, `Map` and `Set` work on them.
pub(super) struct InternedReference {
    pub reference: Reference,
    /// `None` until JavaScript sees the reference.
    value: Option<Value>,
    pub is_prefetched: bool,
}

/// What the methods of a sender do.
#[derive(Clone, Copy)]
pub(super) enum Delivery {
    Message { delay_ms: u64, is_cancellable: bool },
    TriedCall,
}

/// What a host object stands for: an index into one of the tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Handle {
    Reference(usize),
    Instance(usize),
    Attachment(usize),
    Sender(usize),
}

impl Tables {
    /// Returns empty tables whose handles differ from those of `self`.
    pub(super) fn create_sibling(&self) -> Self {
        Self { generation: !self.generation, ..Self::default() }
    }

    pub fn take_console_lines(&mut self) -> Vec<ConsoleLine> {
        std::mem::take(self.console_lines.get_mut())
    }

    pub fn clear(&mut self) {
        let generation = self.generation.wrapping_add(1);
        let entry_count = self.references.get_mut().len()
            + self.instances.get_mut().len()
            + self.attachments.get_mut().len()
            + self.senders.get_mut().len()
            + self.rejection_count.take() as usize;
        if entry_count > MAX_RETAINED_ENTRY_COUNT {
            *self = Self::default();
        }
        self.generation = generation;
        self.references.get_mut().clear();
        self.reference_indexes.get_mut().clear();
        self.instances.get_mut().clear();
        self.instance_indexes.get_mut().clear();
        self.attachments.get_mut().clear();
        self.senders.get_mut().clear();
        self.rejections.get_mut().clear();
        self.searched_instance_count.set(0);
    }

    pub(super) fn encode_handle(&self, handle: Handle) -> u64 {
        let (table, index) = match handle {
            Handle::Reference(index) => (0, index),
            Handle::Instance(index) => (1, index),
            Handle::Attachment(index) => (2, index),
            Handle::Sender(index) => (3, index),
        };
        u64::from(self.generation) << 34 | table << 32 | index as u64
    }

    pub(super) fn decode_handle(&self, bits: u64) -> Option<Handle> {
        let index = bits as u32 as usize;
        (bits >> 34 == u64::from(self.generation)).then_some(match bits >> 32 & 3 {
            0 => Handle::Reference(index),
            1 => Handle::Instance(index),
            2 => Handle::Attachment(index),
            _ => Handle::Sender(index),
        })
    }

    pub(super) fn get_handle(&self, value: &Value) -> Option<Handle> {
        self.decode_handle(value.get_host_handle()?)
    }

    /// Returns the reference that `value` is.
    pub(super) fn get_reference(&self, value: &Value) -> Option<Reference> {
        let Handle::Reference(index) = self.get_handle(value)? else { return None };
        Some(self.references.borrow()[index].reference)
    }

    pub(super) fn get_instance(&self, index: usize) -> Rc<Instance> {
        self.instances.borrow()[index].clone()
    }

    /// Returns the target of `reference`, if it is loaded.
    pub(super) fn find_instance(&self, reference: &Reference) -> Option<Rc<Instance>> {
        let index = self.instance_indexes.borrow().get(&(reference.timeline, reference.object))?;
        Some(self.get_instance(index))
    }

    /// Unloads all but the first `count` instances. Their indexes are not reused, because a library can retain a closure.
    pub(super) fn undo_instances(&self, count: usize) {
        for instance in self.instances.borrow()[count..].iter().filter(|instance| !instance.is_undone.replace(true)) {
            instance.fields.take();
            self.instance_indexes.borrow_mut().remove(&(instance.reference.timeline, instance.reference.object));
        }
    }

    /// Returns the `Counter` or collection that `value` is.
    #[inline]
    pub(super) fn get_attachment(&self, value: &Value) -> Option<Rc<Attachment>> {
        let Handle::Attachment(index) = self.get_handle(value)? else { return None };
        Some(self.attachments.borrow()[index].clone())
    }

    /// Returns the index of `reference` in `references`.
    pub(super) fn intern_reference(&self, reference: Reference) -> usize {
        let mut indexes = self.reference_indexes.borrow_mut();
        indexes.get(&reference).unwrap_or_else(|| {
            let mut references = self.references.borrow_mut();
            indexes.insert(reference, references.len());
            references.push(InternedReference { reference, value: None, is_prefetched: false });
            references.len() - 1
        })
    }

    pub(super) fn track_rejection(&self, promise: Value, is_handled: bool) {
        let mut rejections = self.rejections.borrow_mut();
        if is_handled {
            rejections.remove(&promise.get_identity());
        } else {
            let position = self.rejection_count.replace(self.rejection_count.get() + 1);
            rejections.insert(promise.get_identity(), (position, promise));
        }
    }

    /// Returns the reason of the first rejection that has no handler.
    pub(super) fn take_unhandled_rejection(&self) -> Option<Value> {
        let rejections = self.rejections.borrow();
        match rejections.values().min_by_key(|(position, _)| position)?.1.get_settlement() {
            Settlement::Rejected(reason) => Some(reason),
            _ => None,
        }
    }
}

impl Runner<'_> {
    #[inline]
    pub(super) fn get_live_instance(&self, index: usize) -> JsResult<Rc<Instance>> {
        let instance = self.tables.get_instance(index);
        self.require_live(&instance).map(|()| instance)
    }

    #[inline]
    pub(super) fn require_live(&self, instance: &Instance) -> JsResult<()> {
        if instance.is_undone.get() { Err(self.fail_on_undone(instance)) } else { Ok(()) }
    }

    #[cold]
    fn fail_on_undone(&self, instance: &Instance) -> Thrown {
        let message = format!(
            "a callback uses the {} of a call that has been undone; register it after the last step that can fail",
            self.get_class(instance).name
        );
        self.fail(ErrorCode::InvalidValue, message)
    }

    pub(super) fn new_host_object(&self, prototype: &Value, handle: Handle) -> JsResult<Value> {
        self.charge_heap(0)?;
        self.context.new_host_object(prototype, self.tables.encode_handle(handle))
    }

    pub(super) fn new_reference(&self, reference: Reference) -> JsResult<Value> {
        let index = self.tables.intern_reference(reference);
        if let Some(value) = &self.tables.references.borrow()[index].value {
            return Ok(value.clone());
        }
        let value = self.new_host_object(&self.application.helpers.reference_prototype, Handle::Reference(index))?;
        self.tables.references.borrow_mut()[index].value = Some(value.clone());
        Ok(value)
    }
}
