//! The interface of `patches/write-barrier.patch`. It needs a [`Snapshot`], whose restoration also clears the log.

use std::ffi::c_void;

use rquickjs_sys as qjs;

use super::{Snapshot, Value};

unsafe extern "C" {
    fn JS_StartEpoch(context: *mut qjs::JSContext);
    fn JS_IsChangedLater(value: qjs::JSValue) -> bool;
    fn JS_BeginUndoScope(context: *mut qjs::JSContext) -> RawUndoScope;
    fn JS_EndUndoScope(context: *mut qjs::JSContext, scope: RawUndoScope, is_undone: bool) -> bool;
}

#[repr(C)]
struct RawUndoScope {
    outer_epoch: u32,
    start: *mut c_void,
}

/// Logs the changes of the objects and captured variables that are older than it. Scopes must end in reverse order.
pub struct UndoScope<'a> {
    snapshot: &'a Snapshot,
    raw: RawUndoScope,
}

impl UndoScope<'_> {
    /// Returns false if a change is irreversible or could not be logged. The execution must then end.
    pub fn end(self, is_undone: bool) -> bool {
        // SAFETY: the context is live, and no outer scope has ended, so the log still has the entry `raw.start`.
        unsafe { JS_EndUndoScope(self.snapshot.context.as_raw(), self.raw, is_undone) }
    }
}

impl Snapshot {
    pub fn begin_undo_scope(&self) -> UndoScope<'_> {
        // SAFETY: the context is live.
        UndoScope { snapshot: self, raw: unsafe { JS_BeginUndoScope(self.context.as_raw()) } }
    }

    /// See [`Value::is_changed_later`].
    pub fn start_epoch(&self) {
        // SAFETY: the context is live.
        unsafe { JS_StartEpoch(self.context.as_raw()) }
    }
}

impl Value {
    /// Returns whether this object has changed in an epoch after that of its creation.
    pub fn is_changed_later(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_IsChangedLater(self.as_raw()) }
    }
}
