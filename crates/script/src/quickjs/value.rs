//! Owned JavaScript values and property keys.

use std::{ffi::c_int, marker::PhantomData, mem::ManuallyDrop, ptr, slice};

use rquickjs_sys as qjs;
use smallvec::SmallVec;

use super::{Context, JsResult, Thrown, context::check_status};

pub struct Value {
    raw: qjs::JSValue,
    context: Context,
}

/// The type of a value. The object types other than `Host` and `Other` exclude instances of subclasses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Undefined,
    Null,
    Boolean(bool),
    Number(f64),
    BigInt,
    String,
    Symbol,
    /// An object whose prototype is `Object.prototype` or `null`.
    Plain,
    Array,
    Bytes,
    Date,
    Map,
    Set,
    Host(u64),
    Other,
}

pub enum Settlement {
    Pending,
    Fulfilled(Value),
    Rejected(Value),
}

/// A borrowed property key.
#[derive(Clone, Copy)]
pub struct Atom<'a>(qjs::JSAtom, PhantomData<&'a ()>);

pub struct OwnedAtom {
    raw: qjs::JSAtom,
    context: Context,
}

/// # Safety
/// `raw` must be live, and have a reference count. `patches/block-cache.patch` asserts its position.
#[inline(always)]
unsafe fn locate_reference_count(raw: qjs::JSValue) -> *mut c_int {
    // SAFETY: the caller's contract.
    unsafe { qjs::JS_VALUE_GET_PTR(raw).cast::<c_int>().sub(1) }
}

impl Context {
    /// # Safety
    /// `raw` must be a value of this context that the caller owns.
    #[inline]
    pub(super) unsafe fn wrap(&self, raw: qjs::JSValue) -> Value {
        Value { raw, context: self.clone() }
    }

    /// # Safety
    /// `raw` must be the exception marker, or a value of this context that the caller owns.
    #[inline]
    pub(super) unsafe fn adopt(&self, raw: qjs::JSValue) -> JsResult<Value> {
        // SAFETY: the caller's contract.
        unsafe { if qjs::JS_IsException(raw) { Err(Thrown) } else { Ok(self.wrap(raw)) } }
    }

    /// # Safety
    /// `raw` must be a live value of this context.
    #[inline]
    pub(super) unsafe fn share(&self, raw: qjs::JSValue) -> Value {
        // SAFETY: the caller's contract.
        unsafe {
            if qjs::JS_VALUE_HAS_REF_COUNT(raw) {
                *locate_reference_count(raw) += 1;
            }
            self.wrap(raw)
        }
    }

    /// Returns a value that owns neither a reference nor a handle.
    ///
    /// # Safety
    /// `raw` must be a value of this context, and both must outlive the result.
    #[inline]
    pub(super) unsafe fn borrow(&self, raw: qjs::JSValue) -> ManuallyDrop<Value> {
        // SAFETY: the copy of the handle is never dropped, so it does not change the count.
        ManuallyDrop::new(Value { raw, context: unsafe { ptr::read(self) } })
    }

    /// # Safety
    /// `raw` must be null, or an atom of this context that the caller owns.
    pub(super) unsafe fn adopt_atom(&self, raw: qjs::JSAtom) -> JsResult<OwnedAtom> {
        if raw == qjs::JS_ATOM_NULL { Err(Thrown) } else { Ok(OwnedAtom { raw, context: self.clone() }) }
    }

    /// Returns the module of the running function, or `None` if that is native.
    pub fn get_running_module(&self) -> Option<OwnedAtom> {
        // SAFETY: the context is live, and the function returns null or a new reference to an atom.
        unsafe { self.adopt_atom(qjs::JS_GetScriptOrModuleName(self.as_raw(), 0)) }.ok()
    }

    pub fn share_atom(&self, atom: Atom) -> OwnedAtom {
        // SAFETY: the atom is live.
        OwnedAtom { raw: unsafe { qjs::JS_DupAtom(self.as_raw(), atom.0) }, context: self.clone() }
    }

    /// Returns the string or symbol that `atom` stands for.
    pub fn new_key(&self, atom: Atom) -> JsResult<Value> {
        // SAFETY: the atom is live, and the result is owned.
        unsafe { self.adopt(qjs::JS_AtomToValue(self.as_raw(), atom.0)) }
    }
}

impl Value {
    pub(super) fn as_raw(&self) -> qjs::JSValue {
        self.raw
    }

    /// Passes ownership to the caller, who must keep the context alive.
    #[inline]
    pub(super) fn into_raw(self) -> qjs::JSValue {
        let value = ManuallyDrop::new(self);
        // SAFETY: `value` is not dropped, so its handle is released exactly once.
        drop(unsafe { ptr::read(&value.context) });
        value.raw
    }

    #[inline]
    pub fn get_kind(&self) -> Kind {
        // SAFETY: each accessor matches the tag.
        unsafe {
            match qjs::JS_VALUE_GET_NORM_TAG(self.raw) {
                qjs::JS_TAG_UNDEFINED => Kind::Undefined,
                qjs::JS_TAG_NULL => Kind::Null,
                qjs::JS_TAG_BOOL => Kind::Boolean(qjs::JS_VALUE_GET_INT(self.raw) != 0),
                qjs::JS_TAG_INT => Kind::Number(qjs::JS_VALUE_GET_INT(self.raw).into()),
                qjs::JS_TAG_FLOAT64 => Kind::Number(qjs::JS_VALUE_GET_FLOAT64(self.raw)),
                qjs::JS_TAG_BIG_INT | qjs::JS_TAG_SHORT_BIG_INT => Kind::BigInt,
                qjs::JS_TAG_STRING | qjs::JS_TAG_STRING_ROPE => Kind::String,
                qjs::JS_TAG_SYMBOL => Kind::Symbol,
                _ => self.get_object_kind(),
            }
        }
    }

    fn get_object_kind(&self) -> Kind {
        let (raw, context) = (self.raw, &self.context);
        // SAFETY: the value is live, the predicates accept any value, and both prototypes are owned.
        unsafe {
            let class = qjs::JS_GetClassID(raw);
            let kind = match class {
                _ if class == context.get_host_class() => {
                    return self.get_host_handle().map_or(Kind::Other, Kind::Host);
                }
                _ if class == context.get_plain_class() => Kind::Plain,
                _ if qjs::JS_IsArray(raw) => Kind::Array,
                _ if qjs::JS_IsDate(raw) => Kind::Date,
                _ if qjs::JS_IsMap(raw) => Kind::Map,
                _ if qjs::JS_IsSet(raw) => Kind::Set,
                _ if qjs::JS_GetTypedArrayType(raw) == qjs::JSTypedArrayEnum_JS_TYPED_ARRAY_UINT8 as c_int => {
                    Kind::Bytes
                }
                _ => return Kind::Other,
            };
            let prototype = context.wrap(qjs::JS_GetPrototype(context.as_raw(), raw));
            let is_standard = prototype.is_same(&context.wrap(qjs::JS_GetClassProto(context.as_raw(), class)));
            if is_standard || (kind == Kind::Plain && !prototype.is_object()) { kind } else { Kind::Other }
        }
    }

    /// Returns the upper half of the tag, which QuickJS copies with a value and does not read: `JS_VALUE_GET_TAG` drops
    /// it. So a value keeps its mark wherever code moves it, and a literal or a computed value has 0.
    pub fn get_mark(&self) -> u32 {
        // The tag of an unmarked value is sign-extended.
        ((self.raw.tag ^ i64::from(self.raw.tag as i32)) >> 32) as u32
    }

    pub fn with_mark(mut self, mark: u32) -> Self {
        self.raw.tag = i64::from(self.raw.tag as i32) ^ (i64::from(mark) << 32);
        self
    }

    /// Returns the handle of a host object.
    #[inline]
    pub fn get_host_handle(&self) -> Option<u64> {
        let mut class = 0;
        // SAFETY: the value is live. For another class, the pointer is an arbitrary word, which is discarded.
        let opaque = self.is_object().then(|| unsafe { qjs::JS_GetAnyOpaque(self.raw, &raw mut class) })?;
        (class == self.context.get_host_class()).then(|| opaque.addr() as u64)
    }

    pub fn is_undefined(&self) -> bool {
        // SAFETY: it reads only the tag.
        unsafe { qjs::JS_IsUndefined(self.raw) }
    }

    pub fn is_object(&self) -> bool {
        // SAFETY: it reads only the tag.
        unsafe { qjs::JS_IsObject(self.raw) }
    }

    pub fn is_error(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { qjs::JS_IsError(self.raw) }
    }

    /// Requires an ordinary object.
    pub fn has_prototype(&self) -> bool {
        // SAFETY: the value is live, and the result is owned.
        unsafe { self.context.wrap(qjs::JS_GetPrototype(self.context.as_raw(), self.raw)) }.is_object()
    }

    /// Makes the `#private` fields read-only. Returns their values and, for a function, the private methods it uses.
    pub fn freeze_private_members(&self) -> JsResult<Self> {
        // Added by `patches/private-members.patch`.
        unsafe extern "C" {
            fn JS_FreezePrivateMembers(context: *mut qjs::JSContext, object: qjs::JSValue) -> qjs::JSValue;
        }
        // SAFETY: the value is live, and the result is owned.
        unsafe { self.context.adopt(JS_FreezePrivateMembers(self.context.as_raw(), self.raw)) }
    }

    /// Returns an array with one object for each entry of a `Map` or a `Set`, for [`Self::restore_map_entry`].
    pub fn pin_map_entries(&self) -> JsResult<Self> {
        // Added by `patches/undo.patch`, as the next two are.
        unsafe extern "C" {
            fn JS_PinMapEntries(context: *mut qjs::JSContext, map: qjs::JSValue) -> qjs::JSValue;
        }
        // SAFETY: the value is live, and the result is owned.
        unsafe { self.context.adopt(JS_PinMapEntries(self.context.as_raw(), self.raw)) }
    }

    /// Inserts a deleted entry at the position that this value has pinned.
    pub fn restore_map_entry(&self, key: &Self, value: &Self) {
        unsafe extern "C" {
            fn JS_RestoreMapEntry(
                context: *mut qjs::JSContext,
                pin: qjs::JSValue,
                key: qjs::JSValue,
                value: qjs::JSValue,
            );
        }
        // SAFETY: the values are live, and the function checks the class of the pin.
        unsafe { JS_RestoreMapEntry(self.context.as_raw(), self.raw, key.raw, value.raw) }
    }

    /// Returns an array of the objects that this one has captured, or `undefined` if freezing them would leave it mutable.
    pub fn list_captured_constants(&self) -> JsResult<Self> {
        unsafe extern "C" {
            fn JS_ListCapturedConstants(context: *mut qjs::JSContext, object: qjs::JSValue) -> qjs::JSValue;
        }
        // SAFETY: the value is live, and the result is owned.
        unsafe { self.context.adopt(JS_ListCapturedConstants(self.context.as_raw(), self.raw)) }
    }

    /// Reverses `Object.freeze`, `Object.seal` and `Object.preventExtensions`, so that each property can be redefined.
    pub fn unfreeze(&self) -> JsResult<()> {
        unsafe extern "C" {
            fn JS_UnfreezeObject(context: *mut qjs::JSContext, object: qjs::JSValue) -> std::ffi::c_int;
        }
        // SAFETY: the value is live.
        check_status(unsafe { JS_UnfreezeObject(self.context.as_raw(), self.raw) }).map(drop)
    }

    pub fn remove_prototype(&self) -> JsResult<()> {
        // SAFETY: the value is live.
        check_status(unsafe { qjs::JS_SetPrototype(self.context.as_raw(), self.raw, qjs::JS_NULL) }).map(drop)
    }

    /// Returns whether both values are the same object.
    pub fn is_same(&self, other: &Self) -> bool {
        self.get_identity().is_some_and(|identity| other.get_identity() == Some(identity))
    }

    /// Returns the address of an object.
    pub fn get_identity(&self) -> Option<usize> {
        // SAFETY: an object's payload is a pointer.
        self.is_object().then(|| unsafe { qjs::JS_VALUE_GET_PTR(self.raw).addr() })
    }

    /// Returns the state of a promise. Any other value counts as fulfilled with itself.
    pub fn get_settlement(&self) -> Settlement {
        // SAFETY: the value is live, and the result of a settled promise is owned.
        unsafe {
            let get_result = || self.context.wrap(qjs::JS_PromiseResult(self.context.as_raw(), self.raw));
            match qjs::JS_PromiseState(self.context.as_raw(), self.raw) {
                qjs::JSPromiseStateEnum_JS_PROMISE_PENDING => Settlement::Pending,
                qjs::JSPromiseStateEnum_JS_PROMISE_FULFILLED => Settlement::Fulfilled(get_result()),
                qjs::JSPromiseStateEnum_JS_PROMISE_REJECTED => Settlement::Rejected(get_result()),
                _ => Settlement::Fulfilled(self.clone()),
            }
        }
    }

    /// Returns whether the value is a promise that has been awaited or given a handler.
    pub fn is_handled_promise(&self) -> bool {
        // Defined by `patches/promise-use.patch`.
        unsafe extern "C" {
            fn JS_IsHandledPromise(value: qjs::JSValue) -> bool;
        }
        // SAFETY: the value is live.
        unsafe { JS_IsHandledPromise(self.raw) }
    }

    /// Passes `String(self)` to `action` as UTF-8, in which an unpaired surrogate is encoded like a code point.
    pub fn with_text<T>(&self, action: impl FnOnce(&[u8]) -> T) -> JsResult<T> {
        self.with_encoded_text(false, action)
    }

    /// Like [`Self::with_text`], but every surrogate is encoded by itself, so that bytes compare as strings do.
    pub fn with_cesu8<T>(&self, action: impl FnOnce(&[u8]) -> T) -> JsResult<T> {
        self.with_encoded_text(true, action)
    }

    fn with_encoded_text<T>(&self, is_cesu8: bool, action: impl FnOnce(&[u8]) -> T) -> JsResult<T> {
        let mut length = 0;
        // SAFETY: a non-null result has `length` bytes, which are immutable until they are freed.
        unsafe {
            let text = qjs::JS_ToCStringLen2(self.context.as_raw(), &raw mut length, self.raw, is_cesu8);
            if text.is_null() {
                return Err(Thrown);
            }
            let result = action(slice::from_raw_parts(text.cast(), length as usize));
            qjs::JS_FreeCString(self.context.as_raw(), text);
            Ok(result)
        }
    }

    pub fn to_text(&self) -> JsResult<String> {
        self.with_text(|text| vatline_value::decode_wtf8_lossy(text).into_owned())
    }

    /// Returns a copy of the contents of a `Uint8Array`.
    pub fn to_bytes(&self) -> JsResult<Vec<u8>> {
        let mut length = 0;
        // SAFETY: a non-null result has `length` bytes, and no JavaScript runs while they are copied.
        unsafe {
            let bytes = qjs::JS_GetUint8Array(self.context.as_raw(), &raw mut length, self.raw);
            if bytes.is_null() { Err(Thrown) } else { Ok(slice::from_raw_parts(bytes, length as usize).to_vec()) }
        }
    }

    pub fn to_atom(&self) -> JsResult<OwnedAtom> {
        // SAFETY: the value is live, and the result is owned.
        unsafe { self.context.adopt_atom(qjs::JS_ValueToAtom(self.context.as_raw(), self.raw)) }
    }

    pub fn get(&self, key: Atom) -> JsResult<Self> {
        // SAFETY: the operands are live, and the result is owned.
        unsafe { self.context.adopt(qjs::JS_GetProperty(self.context.as_raw(), self.raw, key.0)) }
    }

    pub fn get_named(&self, name: &str) -> JsResult<Self> {
        self.get(self.context.new_atom(name)?.as_atom())
    }

    pub fn get_element(&self, index: u32) -> JsResult<Self> {
        // SAFETY: the value is live, and the result is owned.
        unsafe { self.context.adopt(qjs::JS_GetPropertyUint32(self.context.as_raw(), self.raw, index)) }
    }

    /// Returns an element without running a getter, or `None` for an accessor. A hole is `undefined`.
    pub fn get_own_element(&self, index: u32) -> JsResult<Option<Self>> {
        // SAFETY: the result is owned.
        let key = unsafe { self.context.adopt_atom(qjs::JS_NewAtomUInt32(self.context.as_raw(), index)) }?;
        self.get_own_or(key.as_atom(), Some(self.context.new_undefined()))
    }

    /// Returns the `length` of an array.
    pub fn get_length(&self) -> JsResult<u32> {
        let mut length = 0;
        // SAFETY: the value is live.
        check_status(unsafe { qjs::JS_GetLength(self.context.as_raw(), self.raw, &raw mut length) })?;
        Ok(length as u32)
    }

    /// Iterates over an array.
    pub fn elements(&self) -> JsResult<impl ExactSizeIterator<Item = JsResult<Self>>> {
        Ok((0..self.get_length()?).map(|index| self.get_element(index)))
    }

    /// Defines an enumerable, writable and configurable own property.
    pub fn define(&self, key: Atom, value: Self) -> JsResult<()> {
        let flags = (qjs::JS_PROP_C_W_E | qjs::JS_PROP_THROW) as c_int;
        // SAFETY: the operands are live, and QuickJS takes ownership of `value`.
        let status =
            unsafe { qjs::JS_DefinePropertyValue(self.context.as_raw(), self.raw, key.0, value.into_raw(), flags) };
        check_status(status).map(drop)
    }

    pub fn define_named(&self, name: &str, value: Self) -> JsResult<()> {
        self.define(self.context.new_atom(name)?.as_atom(), value)
    }

    /// Returns the value of an own data property, or `None` for an accessor or an absent property.
    pub fn get_own(&self, key: Atom) -> JsResult<Option<Self>> {
        self.get_own_or(key, None)
    }

    pub fn has_own(&self, key: Atom) -> JsResult<bool> {
        // SAFETY: the operands are live, and the descriptor is optional.
        check_status(unsafe { qjs::JS_GetOwnProperty(self.context.as_raw(), ptr::null_mut(), self.raw, key.0) })
    }

    fn get_own_or(&self, key: Atom, absent: Option<Self>) -> JsResult<Option<Self>> {
        let (undefined, context) = (qjs::JS_UNDEFINED, &self.context);
        let mut descriptor =
            qjs::JSPropertyDescriptor { flags: 0, value: undefined, getter: undefined, setter: undefined };
        // SAFETY: the operands are live, and the values in a filled descriptor are owned.
        unsafe {
            if !check_status(qjs::JS_GetOwnProperty(context.as_raw(), &raw mut descriptor, self.raw, key.0))? {
                return Ok(absent);
            }
            let [value, _, _] = [descriptor.value, descriptor.getter, descriptor.setter].map(|raw| context.wrap(raw));
            Ok((descriptor.flags as u32 & qjs::JS_PROP_GETSET == 0).then_some(value))
        }
    }

    /// Returns the key of an own property that is not enumerable, or that is no element of an object other than a plain one.
    pub fn find_named_property(&self) -> Option<OwnedAtom> {
        unsafe extern "C" {
            fn JS_FindNamedProperty(context: *mut qjs::JSContext, object: qjs::JSValue) -> qjs::JSAtom;
        }
        // SAFETY: the value is live, and the result is owned.
        let raw = unsafe { JS_FindNamedProperty(self.context.as_raw(), self.raw) };
        (raw != qjs::JS_ATOM_NULL).then(|| OwnedAtom { raw, context: self.context.clone() })
    }

    /// Returns the keys of the enumerable own properties, including symbols.
    pub fn list_keys(&self) -> JsResult<SmallVec<[OwnedAtom; 8]>> {
        let (mut table, mut length) = (ptr::null_mut(), 0);
        let flags = (qjs::JS_GPN_STRING_MASK | qjs::JS_GPN_SYMBOL_MASK | qjs::JS_GPN_ENUM_ONLY) as c_int;
        let context = &self.context;
        // SAFETY: on success, the table has `length` entries. Their atoms are owned, and so is the table.
        unsafe {
            check_status(qjs::JS_GetOwnPropertyNames(
                context.as_raw(),
                &raw mut table,
                &raw mut length,
                self.raw,
                flags,
            ))?;
            let keys = (0..length as usize)
                .map(|index| OwnedAtom { raw: (*table.add(index)).atom, context: context.clone() })
                .collect();
            qjs::js_free(context.as_raw(), table.cast());
            Ok(keys)
        }
    }

    pub fn call(&self, this: &Self, arguments: &[Self]) -> JsResult<Self> {
        let mut arguments = to_raw_arguments(arguments);
        let (count, context) = (arguments.len() as c_int, &self.context);
        // SAFETY: the operands are live and borrowed, and the result is owned.
        unsafe { context.adopt(qjs::JS_Call(context.as_raw(), self.raw, this.raw, count, arguments.as_mut_ptr())) }
    }

    /// Calls a function with `this` undefined.
    pub fn apply(&self, arguments: &[Self]) -> JsResult<Self> {
        self.call(&self.context.new_undefined(), arguments)
    }

    pub fn construct(&self, arguments: &[Self]) -> JsResult<Self> {
        let mut arguments = to_raw_arguments(arguments);
        let (count, context) = (arguments.len() as c_int, &self.context);
        // SAFETY: the operands are live and borrowed, and the result is owned.
        unsafe { context.adopt(qjs::JS_CallConstructor(context.as_raw(), self.raw, count, arguments.as_mut_ptr())) }
    }
}

#[inline]
fn to_raw_arguments(arguments: &[Value]) -> SmallVec<[qjs::JSValue; 4]> {
    let mut raw_arguments = SmallVec::new();
    arguments.iter().for_each(|argument| raw_arguments.push(argument.raw));
    raw_arguments
}

impl Clone for Value {
    #[inline]
    fn clone(&self) -> Self {
        // SAFETY: the value is live.
        unsafe { self.context.share(self.raw) }
    }
}

impl Drop for Value {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the value owns one reference.
        unsafe {
            if qjs::JS_VALUE_HAS_REF_COUNT(self.raw) {
                match *locate_reference_count(self.raw) {
                    count @ 2.. => *locate_reference_count(self.raw) = count - 1,
                    _ => qjs::JS_FreeValue(self.context.as_raw(), self.raw),
                }
            }
        }
    }
}

impl Atom<'_> {
    /// # Safety
    /// `raw` must be live for the lifetime of the result.
    pub(super) unsafe fn from_raw(raw: qjs::JSAtom) -> Self {
        Self(raw, PhantomData)
    }

    /// Returns a number that identifies the key for as long as the atom has an owner.
    pub fn get_id(self) -> u32 {
        self.0
    }
}

impl OwnedAtom {
    pub fn as_atom(&self) -> Atom<'_> {
        Atom(self.raw, PhantomData)
    }
}

impl Drop for OwnedAtom {
    fn drop(&mut self) {
        // SAFETY: the atom owns one reference.
        unsafe { qjs::JS_FreeAtom(self.context.as_raw(), self.raw) }
    }
}

// The origins of an object, from `patches/stored-constants.patch`.
const CONSTANT: i32 = 1;
const DECODED: i32 = 2;
const STORED_CONSTANT: i32 = 4;

unsafe extern "C" {
    fn JS_GetObjectOrigin(value: qjs::JSValue) -> i32;
    fn JS_AddObjectOrigin(value: qjs::JSValue, origin: i32);
}

impl Value {
    fn has_origin(&self, origins: i32) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_GetObjectOrigin(self.as_raw()) & origins != 0 }
    }

    fn add_origin(&self, origin: i32) {
        // SAFETY: the value is live.
        unsafe { JS_AddObjectOrigin(self.as_raw(), origin) }
    }

    /// Returns whether it is an object that the sandbox has frozen, as part of a module or of the built-ins.
    pub fn is_constant(&self) -> bool {
        self.has_origin(CONSTANT)
    }

    pub fn is_constant_or_its_copy(&self) -> bool {
        self.has_origin(CONSTANT | STORED_CONSTANT)
    }

    /// Marks an object as decoded.
    pub fn mark_copy(self) -> Self {
        self.add_origin(DECODED);
        self
    }

    /// Marks a decoded object as one that was a constant when it was first encoded.
    pub fn mark_constant_copy(&self) {
        self.add_origin(STORED_CONSTANT);
    }
}
