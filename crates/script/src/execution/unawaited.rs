//! Detects a missing `await`, which makes code use a promise in place of its result.

use vatline_model::ErrorCode;

use super::{
    Runner,
    collections::CollectionOperation,
    scheduler::{Frame, Operation},
};
use crate::{
    layout::Descriptor,
    quickjs::{JsResult, OwnedAtom, Value},
};

/// The reason why a promise must be awaited.
pub enum Origin {
    Call(OwnedAtom),
    Function(&'static str),
    /// Any promise that code has tested or computed with.
    Conversion,
}

impl Runner<'_> {
    /// Returns `None` for an operation without a result.
    pub(super) fn get_origin(&self, operation: &Operation) -> Option<Origin> {
        Some(Origin::Function(match operation {
            Operation::Call { method, .. } => return Some(Origin::Call(self.context.share_atom(method.as_atom()))),
            Operation::Create { .. } => "create",
            Operation::Facet { .. } => "facet",
            Operation::CancelTimer { .. } => "cancelTimer",
            Operation::GetStatus { .. } => "getRefStatus",
            Operation::Collection { collection, operation } => {
                match (operation.get_unpinned(), collection.descriptor) {
                    (CollectionOperation::Get(_), _) => "PersistentMap.get",
                    (CollectionOperation::Has(_), _) => "PersistentMap.has",
                    (CollectionOperation::GetSize, _) => "PersistentMap.getSize",
                    (CollectionOperation::Scan(_), Descriptor::Map(_)) => "PersistentMap.scan",
                    (CollectionOperation::Scan(_), _) => "PersistentList.slice",
                    (CollectionOperation::Flush(_) | CollectionOperation::Pinned(_), _) => return None,
                }
            }
            Operation::Revoke { .. }
            | Operation::Job(_)
            | Operation::Inspect { .. }
            | Operation::ReplaceReference { .. }
            | Operation::Upgrade { .. } => return None,
        }))
    }

    /// Makes the current call fail unless it awaits `promise`, passes it a handler or returns it.
    pub(super) fn require_await(&self, promise: &Value, origin: Option<Origin>) {
        let (Some(origin), Some(frame)) = (origin, &*self.current_frame.borrow()) else { return };
        let mut promises = frame.unawaited_promises.borrow_mut();
        if promises.len() == promises.capacity() {
            // A promise keeps its result alive.
            promises.retain(|(promise, _)| !promise.is_handled_promise());
            let (retained_count, old_capacity) = (promises.len(), promises.capacity());
            promises.reserve(retained_count);
            self.context.budget().charge_heap((promises.capacity() - old_capacity) * size_of::<(Value, Origin)>());
        }
        promises.push((promise.clone(), origin));
    }

    /// `completion` is what the method of `frame` returned.
    pub(super) fn check_awaited(&self, frame: &Frame, completion: &Value) -> JsResult<()> {
        let fail =
            |cause: String| self.fail(ErrorCode::UnawaitedCall, format!("{} {cause}", self.describe_frame(frame)));
        let outstanding_count = frame.queue.borrow().iter_outstanding().count();
        if outstanding_count > 0 {
            return Err(fail(format!("returned with outstanding_count={outstanding_count}: await every call")));
        }
        let promises = frame.unawaited_promises.borrow();
        let function =
            match promises.iter().find(|(promise, _)| !promise.is_handled_promise() && !promise.is_same(completion)) {
                None => return Ok(()),
                Some((_, Origin::Call(method))) => &self.describe_key(method.as_atom()),
                Some((_, Origin::Function(name))) => *name,
                Some((_, Origin::Conversion)) => {
                    return Err(fail("never awaited a promise that it used as a condition or an operand".into()));
                }
            };
        Err(fail(format!("never awaited the result of {function}")))
    }
}
