//! The interface of `patches/lineage.patch`.

use rquickjs_sys as qjs;

use super::{Context, Value};

unsafe extern "C" {
    fn JS_EnsureLineage(context: *mut qjs::JSContext, value: qjs::JSValue);
    fn JS_GetLineage(value: qjs::JSValue) -> usize;
}

impl Context {
    /// Gives `value` a new lineage, if it is a plain, extensible object without one.
    pub fn ensure_lineage(&self, value: &Value) {
        // SAFETY: the context and the value are live.
        unsafe { JS_EnsureLineage(self.as_raw(), value.as_raw()) }
    }
}

impl Value {
    /// Returns whether spreads or `Object.assign` have made this object and `other` from the same one, or one from the other.
    pub fn shares_lineage(&self, other: &Value) -> bool {
        // SAFETY: the values are live.
        let [lineage, other_lineage] = [self, other].map(|value| unsafe { JS_GetLineage(value.as_raw()) });
        lineage != 0 && lineage == other_lineage
    }
}
