//! The interface of `patches/lineage.patch` and `patches/written-elements.patch`.

use rquickjs_sys as qjs;

use super::{Context, Value};

const LINEAGE_OVERFLOW: u32 = u32::MAX;

unsafe extern "C" {
    fn JS_AssignLineageId(context: *mut qjs::JSContext, value: qjs::JSValue) -> u32;
    fn JS_GetLineage(value: qjs::JSValue, capacity: *mut u32) -> *const u32;
    fn JS_HasUnreadInsertion(value: qjs::JSValue) -> bool;
}

/// Identifies an object to the values that spreads or `Object.assign` make from it. It is 0 for an object that has no lineage.
#[derive(Clone, Copy)]
pub struct LineageId(u32);

impl Context {
    /// The id is unique if `value` is an extensible plain object or array that was made from no other one with an id.
    pub fn assign_lineage_id(&self, value: &Value) -> LineageId {
        // SAFETY: the context and the value are live.
        LineageId(unsafe { JS_AssignLineageId(self.as_raw(), value.as_raw()) })
    }
}

impl Value {
    /// Returns whether this is an array with a lineage that nothing has read since its first `push` or `unshift`.
    /// Encoding it is a read.
    pub fn has_unread_insertion(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_HasUnreadInsertion(self.as_raw()) }
    }

    /// Returns whether this value was made from the object `id`, or `None` if it has too many sources to tell.
    pub fn is_spread_of(&self, LineageId(id): LineageId) -> Option<bool> {
        let mut capacity = 0;
        // SAFETY: the value is live, and has `capacity` ids unless the pointer is null. No JavaScript runs while they are read.
        let ids = unsafe {
            let ids = JS_GetLineage(self.as_raw(), &raw mut capacity);
            if ids.is_null() { &[] } else { std::slice::from_raw_parts(ids, capacity as usize) }
        };
        let has_id = ![0, LINEAGE_OVERFLOW].contains(&id) && ids.contains(&id);
        (has_id || !ids.contains(&LINEAGE_OVERFLOW)).then_some(has_id)
    }
}
