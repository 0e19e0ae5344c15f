//! Aborts a call whose concurrent async functions could not have run one at a time: conflict serializability.
//!
//! Code runs once, in JavaScript's order. A **strand** is an async call or a callback of a promise, with all calls that it
//! makes. An awaited call needs none unless another is running, and `patches/strands.patch` covers packages. Strands form a
//! [tree](order). The [`RaceDetector`] records which position in that tree accesses which [`Location`], and searches for a
//! [cycle of conflicts or a stale read](conflicts) when the frame ends. It also checks the [bounds] of counters.
//!
//! An operation, such as a call through a reference, starts at its caller's next `await`, but its accesses belong to the
//! position that submitted it. So the caller's accesses in between **overtake** it.
//!
//! # Invariants
//! - The check reads no values but those of bounded counters, and never changes a result.
//! - A call that has no strands and overtakes no operation records nothing, unless it is nested in one that does.

mod aliases;
mod bounds;
mod conflicts;
mod detector;
mod location;
mod order;
mod phases;

use vatline_model::{Bounds, ErrorCode, FacetId, Reference};

use self::{
    aliases::{FieldCopy, FieldId},
    detector::Verdict,
};
pub use self::{conflicts::Access, detector::RaceDetector, location::Location, order::Position};
use super::{Runner, counters::Attachment, objects::Instance, scheduler::Frame};
use crate::{
    application::FieldName,
    layout::Descriptor,
    quickjs::{JsResult, Value},
};

/// The number of locations that the message of a race names.
const MAX_NAMED_LOCATION_COUNT: usize = 4;
const CYCLE_EXPLANATION: &str = "their reads and writes interleave; await each function or call where it is made, as in a \
    for...of loop, call the functions through getRef(this), or keep a sum in a Counter";
const STALE_READ_EXPLANATION: &str = "one only reads it and another changes it afterwards, so a decision can rest on a stale \
    value; await each function where it is called, as in a for...of loop, or await only the independent work concurrently and \
    then check and change the state";
const BOUNDS_EXPLANATION: &str = "their additions stay within the bounds only because they interleave; make the additions \
    that depend on each other in one function, each after those that it needs";

impl Runner<'_> {
    /// Records an access by the current frame.
    #[inline]
    pub(super) fn record_access(&self, access: Access, get_location: impl FnOnce() -> Location) {
        if self.races.needs_accesses()
            && let Some(frame) = &*self.current_frame.borrow()
        {
            self.races.record_access(frame, &get_location(), access);
        }
    }

    /// Records an access of the existence of the object of `target`, or of its `facet`.
    #[inline]
    pub(super) fn record_status_access(&self, access: Access, target: &Reference, facet: Option<FacetId>) {
        self.record_access(access, || Location::Status(Reference { facet, ..*target }));
    }

    /// Must be called for the `value` of the field `name` when it has been loaded or upgraded; see [`aliases`].
    #[inline]
    pub(super) fn watch_loaded_value(&self, instance: &Instance, name: &FieldName, value: &Value) -> JsResult<()> {
        self.races.watch_value(value);
        let id = (instance.reference.object, name.atom.as_atom().get_id());
        let needs_aliases = self.races.needs_aliases(id, self.undo_log.get_scope().is_some());
        if needs_aliases { self.add_aliases(id, value) } else { Ok(()) }
    }

    #[cold]
    fn add_aliases(&self, id: FieldId, value: &Value) -> JsResult<()> {
        if let Some(attachment) = self.tables.get_attachment(value) {
            let entry_prefix = attachment
                .descriptor
                .get_collection_id()
                .map(|_| attachment.get_entry_prefix().key)
                .unwrap_or_default();
            self.races.add_field_copy(id, FieldCopy::Attachment { index: attachment.index, entry_prefix });
        } else if value.is_object() && value.get_host_handle().is_none() {
            let copy = self.races.run_unrecorded(|| {
                let retainer = self.application.helpers.capture_state.apply(std::slice::from_ref(value));
                retainer.map(|retainer| FieldCopy::Objects { identities: self.list_identities(value), retainer })
            })?;
            self.races.add_field_copy(id, copy);
        }
        Ok(())
    }

    /// Fails if the strands of `frame`, which has ended after all frames within it, have raced.
    #[inline]
    pub(super) fn check_races(&self, frame: &Frame) -> JsResult<()> {
        match self.races.finish_frame(frame, |index, headrooms| self.require_headrooms(index, headrooms)) {
            None => Ok(()),
            Some(Verdict::Serializable) => self.context.check_interrupt(),
            Some(Verdict::Cycle(locations)) => self.fail_on_race(frame, &locations, CYCLE_EXPLANATION),
            Some(Verdict::StaleRead(locations)) => self.fail_on_race(frame, &locations, STALE_READ_EXPLANATION),
            Some(Verdict::ViolatedBounds(locations)) => self.fail_on_race(frame, &locations, BOUNDS_EXPLANATION),
        }
    }

    /// Must follow each successful `add` of `delta` to `counter`, and each `set`, for which `delta` is `None`.
    #[inline]
    pub(super) fn record_counter_change(&self, counter: &Attachment, delta: Option<i64>) {
        if counter.descriptor != (Descriptor::Counter { min: None, max: None })
            && let Some(frame) = &*self.current_frame.borrow()
            && let Some(id) = self.races.record_counter_change(frame, counter.index, delta)
        {
            self.record_undo(|| {
                move |runner: &Runner| {
                    runner.races.undo_counter_change(id);
                    Ok(())
                }
            });
        }
    }

    /// Returns `headrooms` if the counter `index` is that far from its `min` and `max`. Otherwise it reads the distances.
    fn require_headrooms(&self, index: usize, headrooms: [i64; 2]) -> [i64; 2] {
        let counter = self.tables.attachments.borrow()[index].clone();
        let bounds = counter.descriptor.get_bounds().filter(|_| !counter.owner.is_destroyed.get());
        bounds.map_or([i64::MAX; 2], |Bounds { min, max }| {
            if self.require_addable(&counter, -headrooms[0]) && self.require_addable(&counter, headrooms[1]) {
                return headrooms;
            }
            let value = self.get_count(&counter);
            [value.saturating_sub(min), max.saturating_sub(value)]
        })
    }

    #[cold]
    fn fail_on_race(&self, frame: &Frame, locations: &[Location], explanation: &str) -> JsResult<()> {
        let mut names = Vec::new();
        for location in locations.iter().take(MAX_NAMED_LOCATION_COUNT) {
            let name = self.races.run_unrecorded(|| location.describe(self))?;
            if !names.contains(&name) {
                names.push(name);
            }
        }
        let message = format!(
            "concurrent async functions in {} race on {}: {explanation}",
            self.describe_frame(frame),
            names.join(" and ")
        );
        Err(self.fail(ErrorCode::UnawaitedCall, message))
    }
}
