//! The functions that QuickJS calls, and the [`Host`] to which they forward.
//!
//! Every function here is registered by [`Context::new`] or [`Context::new_function`], so its `JSContext` belongs to
//! a live [`Context`], and its values and atoms are valid for the duration of the call.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr, slice,
};

use rquickjs_sys as qjs;
use smallvec::SmallVec;

use super::{Atom, Context, JsResult, OwnedAtom, StrandEvent, Thrown, Value};

/// The behavior of native functions and host objects. A host object is identified by the `handle` it was created with.
pub trait Host {
    /// Runs the native function that was created with `function_id` and `data`.
    fn call_function(&self, function_id: u16, data: &Value, this: &Value, arguments: &[Value]) -> JsResult<Value>;

    /// Returns an own property. After `None`, the lookup continues with the prototype.
    fn get_property(&self, _handle: u64, _key: Atom) -> JsResult<Option<Value>> {
        Err(Thrown)
    }

    /// Returns whether an own property exists.
    fn has_property(&self, _handle: u64, _key: Atom) -> JsResult<bool> {
        Err(Thrown)
    }

    /// Assigns a property, which may call an inherited setter.
    fn set_property(&self, _handle: u64, _key: Atom, _value: Value) -> JsResult<()> {
        Err(Thrown)
    }

    /// Assigns a property of `receiver`, for which QuickJS has reached the host `object` in the prototype chain.
    fn set_through_object(&self, _object: &Value, _key: Atom, _value: Value, _receiver: &Value) -> JsResult<()> {
        Err(Thrown)
    }

    /// Defines an own data property, or deletes it if `value` is `None`.
    fn define_property(&self, _handle: u64, _key: Atom, _value: Option<Value>) -> JsResult<()> {
        Err(Thrown)
    }

    /// Returns the keys of the own properties. It may include keys for which `get_property` returns `None`.
    fn list_keys(&self, _handle: u64) -> JsResult<Vec<OwnedAtom>> {
        Err(Thrown)
    }

    /// Reports that `promise` was rejected without a handler, or that it has since got one.
    fn track_rejection(&self, _promise: Value, _is_handled: bool) {}

    /// Reports that `promise` is converted to a boolean or another primitive. It must not throw.
    fn track_conversion(&self, _promise: &Value) {}

    /// Reports a comparison by application code of a [constant](Value::is_constant) with a [copy](Value::mark_copy), or
    /// of two [copies of constants](Value::mark_constant_copy). It must not throw.
    fn track_constant_comparison(&self, _constant: &Value, _copy: &Value) {}

    /// Returns the id of a new strand within `parent`, or 0 for none. `function` is undefined except for an async call.
    fn start_strand(&self, _parent: u32, _function: &Value, _is_awaited: bool) -> u32 {
        0
    }

    /// Like [`Self::start_strand`], for a step that a package requests of the async `generator`.
    fn start_generator_step(&self, _parent: u32, _generator: &Value) -> u32 {
        0
    }

    /// Returns the strand in which the following code runs.
    fn track_strand(&self, _event: StrandEvent, _strand: u32) -> u32 {
        0
    }

    /// Reports an access of a [watched](Value::watch) object: of the member that `atom` or the object `key` denotes,
    /// or else of all its contents. `key` is undefined except in a `Map` or a `Set`. It must not run JavaScript.
    fn track_access(&self, _object: &Value, _atom: Option<Atom>, _key: &Value, _is_write: bool) {}
}

pub(super) static HOST_OBJECT_METHODS: qjs::JSClassExoticMethods = qjs::JSClassExoticMethods {
    get_own_property: Some(get_own_property),
    get_own_property_names: Some(get_own_property_names),
    delete_property: Some(delete_property),
    define_own_property: Some(define_own_property),
    has_property: None,
    get_property: None,
    set_property: Some(set_property),
};

/// Runs `action` on the current host. Returns `None` with an exception pending if it fails.
///
/// # Safety
/// `raw_context` must belong to a live [`Context`].
#[inline]
unsafe fn call_host<T>(
    raw_context: *mut qjs::JSContext,
    action: impl FnOnce(&Context, &dyn Host) -> JsResult<T>,
) -> Option<T> {
    // SAFETY: the caller's contract.
    let context = unsafe { Context::borrow_raw(raw_context) };
    let result = context.with_host(|host| action(&context, host));
    // SAFETY: the context is live.
    unsafe {
        if result.is_err() && !qjs::JS_HasException(raw_context) {
            // The host has interrupted the execution, so the value of the exception is never reported.
            qjs::JS_Throw(raw_context, qjs::JS_NULL);
        }
    }
    result.ok()
}

/// # Safety
/// `object` must be a host object.
unsafe fn get_handle(object: qjs::JSValue) -> u64 {
    // SAFETY: the caller's contract.
    unsafe { qjs::JS_GetAnyOpaque(object, &mut 0).addr() as u64 }
}

pub(super) unsafe extern "C" fn call_function(
    raw_context: *mut qjs::JSContext,
    this: qjs::JSValue,
    argument_count: c_int,
    arguments: *mut qjs::JSValue,
    function_id: c_int,
    data: *mut qjs::JSValue,
) -> qjs::JSValue {
    // SAFETY: see the module. `arguments` has `argument_count` elements, and `data` has one. The caller owns them
    // until this returns. `ManuallyDrop<Value>` has the layout of `Value`.
    unsafe {
        let result = call_host(raw_context, |context, host| {
            let mut borrowed = SmallVec::<[_; 4]>::new();
            (0..argument_count as usize).for_each(|index| borrowed.push(context.borrow(*arguments.add(index))));
            let arguments = slice::from_raw_parts(borrowed.as_ptr().cast::<Value>(), borrowed.len());
            host.call_function(function_id as u16, &context.borrow(*data), &context.borrow(this), arguments)
        });
        result.map_or(qjs::JS_EXCEPTION, Value::into_raw)
    }
}

unsafe extern "C" fn get_own_property(
    raw_context: *mut qjs::JSContext,
    descriptor: *mut qjs::JSPropertyDescriptor,
    object: qjs::JSValue,
    key: qjs::JSAtom,
) -> c_int {
    // SAFETY: see the module. `descriptor` is null or valid for writes, and takes ownership of the value.
    unsafe {
        let (handle, key) = (get_handle(object), Atom::from_raw(key));
        if descriptor.is_null() {
            return call_host(raw_context, |_, host| host.has_property(handle, key)).map_or(-1, c_int::from);
        }
        match call_host(raw_context, |_, host| host.get_property(handle, key)) {
            None => -1,
            Some(None) => 0,
            Some(Some(value)) => {
                descriptor.write(qjs::JSPropertyDescriptor {
                    flags: qjs::JS_PROP_C_W_E as c_int,
                    value: value.into_raw(),
                    getter: qjs::JS_UNDEFINED,
                    setter: qjs::JS_UNDEFINED,
                });
                1
            }
        }
    }
}

unsafe extern "C" fn set_property(
    raw_context: *mut qjs::JSContext,
    object: qjs::JSValue,
    key: qjs::JSAtom,
    value: qjs::JSValue,
    receiver: qjs::JSValue,
    _flags: c_int,
) -> c_int {
    // SAFETY: see the module.
    let result = unsafe {
        call_host(raw_context, |context, host| {
            let (key, value, receiver) = (Atom::from_raw(key), context.share(value), context.borrow(receiver));
            match context.borrow(object) {
                holder if holder.is_same(&receiver) => host.set_property(get_handle(object), key, value),
                holder => host.set_through_object(&holder, key, value, &receiver),
            }
        })
    };
    result.map_or(-1, |()| 1)
}

unsafe extern "C" fn define_own_property(
    raw_context: *mut qjs::JSContext,
    object: qjs::JSValue,
    key: qjs::JSAtom,
    value: qjs::JSValue,
    _getter: qjs::JSValue,
    _setter: qjs::JSValue,
    flags: c_int,
) -> c_int {
    // SAFETY: see the module.
    let result = unsafe {
        call_host(raw_context, |context, host| {
            if flags as u32 & qjs::JS_PROP_HAS_VALUE == 0 {
                return Err(context.throw_type_error("a persistent field cannot be an accessor or be frozen"));
            }
            let given_attributes = (flags as u32 >> qjs::JS_PROP_HAS_SHIFT) & qjs::JS_PROP_C_W_E;
            // An omitted attribute is false in a new property.
            if flags as u32 & given_attributes != given_attributes
                || given_attributes != qjs::JS_PROP_C_W_E
                    && !host.has_property(get_handle(object), Atom::from_raw(key))?
            {
                return Err(context
                    .throw_type_error("a persistent field must be writable, enumerable and configurable: assign it"));
            }
            host.define_property(get_handle(object), Atom::from_raw(key), Some(context.share(value)))
        })
    };
    result.map_or(-1, |()| 1)
}

unsafe extern "C" fn delete_property(
    raw_context: *mut qjs::JSContext,
    object: qjs::JSValue,
    key: qjs::JSAtom,
) -> c_int {
    // SAFETY: see the module.
    let result = unsafe {
        call_host(raw_context, |_, host| host.define_property(get_handle(object), Atom::from_raw(key), None))
    };
    result.map_or(-1, |()| 1)
}

unsafe extern "C" fn get_own_property_names(
    raw_context: *mut qjs::JSContext,
    table_output: *mut *mut qjs::JSPropertyEnum,
    length_output: *mut u32,
    object: qjs::JSValue,
) -> c_int {
    // SAFETY: see the module. The table has room for all keys, and QuickJS frees it and its atoms.
    unsafe {
        let Some(keys) = call_host(raw_context, |_, host| host.list_keys(get_handle(object))) else { return -1 };
        let table_bytes = size_of::<qjs::JSPropertyEnum>() * keys.len().max(1);
        let table = qjs::js_malloc(raw_context, table_bytes as qjs::size_t).cast::<qjs::JSPropertyEnum>();
        if table.is_null() {
            return -1;
        }
        for (index, key) in keys.iter().enumerate() {
            let atom = qjs::JS_DupAtom(raw_context, key.as_atom().get_id());
            table.add(index).write(qjs::JSPropertyEnum { is_enumerable: true, atom });
        }
        table_output.write(table);
        length_output.write(keys.len() as u32);
        0
    }
}

pub(super) unsafe extern "C" fn track_rejection(
    raw_context: *mut qjs::JSContext,
    promise: qjs::JSValue,
    _reason: qjs::JSValue,
    is_handled: bool,
    _opaque: *mut c_void,
) {
    // SAFETY: see the module.
    let (context, promise) = unsafe {
        let context = Context::borrow_raw(raw_context);
        let promise = context.share(promise);
        (context, promise)
    };
    // Without a host, the context is discarding the jobs of an execution that has ended.
    let _ = context.with_host(|host| {
        host.track_rejection(promise, is_handled);
        Ok(())
    });
}

pub(super) unsafe extern "C" fn track_conversion(raw_context: *mut qjs::JSContext, promise: qjs::JSValue) {
    // SAFETY: see the module.
    unsafe {
        let context = Context::borrow_raw(raw_context);
        let _ = context.with_host(|host| {
            host.track_conversion(&context.borrow(promise));
            Ok(())
        });
    }
}

pub(super) unsafe extern "C" fn track_constant_comparison(
    raw_context: *mut qjs::JSContext,
    constant: qjs::JSValue,
    copy: qjs::JSValue,
) {
    // SAFETY: see the module.
    unsafe {
        let context = Context::borrow_raw(raw_context);
        let _ = context.with_host(|host| {
            host.track_constant_comparison(&context.borrow(constant), &context.borrow(copy));
            Ok(())
        });
    }
}

pub(super) unsafe extern "C" fn poll_interrupt(raw_context: *mut qjs::JSContext, _opaque: *mut c_void) -> c_int {
    // SAFETY: see the module.
    unsafe { Context::borrow_raw(raw_context) }.budget().poll().into()
}

pub(super) unsafe extern "C" fn check_limits(
    raw_context: *mut qjs::JSContext,
    rope_bytes: usize,
    bigint_bytes: usize,
) -> c_int {
    // SAFETY: see the module.
    unsafe { Context::borrow_raw(raw_context) }.budget().check_limits(rope_bytes, bigint_bytes).into()
}

/// Returns the specifier unchanged: the compiler has resolved it.
pub(super) unsafe extern "C" fn normalize_module_name(
    raw_context: *mut qjs::JSContext,
    _importer: *const c_char,
    specifier: *const c_char,
    _opaque: *mut c_void,
) -> *mut c_char {
    // SAFETY: see the module. `specifier` is a C string.
    unsafe { qjs::js_strdup(raw_context, specifier) }
}

pub(super) unsafe extern "C" fn load_module(
    raw_context: *mut qjs::JSContext,
    name: *const c_char,
    _opaque: *mut c_void,
) -> *mut qjs::JSModuleDef {
    // SAFETY: see the module. `name` is a C string, and the context's module list keeps the definition alive.
    unsafe {
        let module = Context::borrow_raw(raw_context).compile_module(CStr::from_ptr(name));
        module.map_or(ptr::null_mut(), |module| qjs::JS_VALUE_GET_PTR(module.as_raw()).cast())
    }
}
