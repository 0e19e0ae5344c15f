//! The interface of `patches/bytecode-queries.patch`, `patches/strands.patch` and `patches/watched-objects.patch`.

use std::ffi::c_int;

use rquickjs_sys as qjs;

use super::{Atom, Context, Value};

const ACCESS_READ: c_int = 0;
const ACCESS_NUMBER_WRITE: c_int = 2;
const ACCESS_MOVE_FLAG: c_int = 4;

type StrandHook = unsafe extern "C" fn(*mut qjs::JSContext, c_int, u32, qjs::JSValue) -> u32;
type AccessHook = unsafe extern "C" fn(*mut qjs::JSContext, qjs::JSValue, qjs::JSAtom, qjs::JSValue, c_int);

unsafe extern "C" {
    fn JS_SetRaceHooks(runtime: *mut qjs::JSRuntime, strand_hook: StrandHook, access_hook: Option<AccessHook>);
    fn JS_WatchValue(value: qjs::JSValue);
    fn JS_IsOperandComputed(context: *mut qjs::JSContext) -> bool;
    fn JS_IsResultAwaited(context: *mut qjs::JSContext) -> bool;
}

#[derive(Clone, Copy)]
pub enum StrandEvent {
    /// The async function of the strand starts.
    Call,
    /// The strand continues, because an async function that it called has ended or reached its first `await`.
    Return,
    /// A job of the strand starts.
    Job,
    End,
    /// The strand has registered a callback.
    Registered,
}

#[derive(Clone, Copy)]
pub enum ObjectAccess {
    Read,
    Write {
        /// Whether the value is a [computed](Context::is_operand_computed) number.
        is_computed: bool,
        /// Whether a method of an array writes an element.
        is_move: bool,
    },
}

impl Context {
    /// Sets whether [`super::Host::track_access`] is called. The first call also enables the reports of strands.
    pub fn set_access_reports(&self, is_enabled: bool) {
        let access_hook = is_enabled.then_some(track_access as AccessHook);
        // SAFETY: the context is live.
        unsafe { JS_SetRaceHooks(qjs::JS_GetRuntime(self.as_raw()), track_strand, access_hook) }
    }

    /// Returns whether the value that the running function assigns, or passes last, comes from an arithmetic operator.
    pub fn is_operand_computed(&self) -> bool {
        // SAFETY: the context is live.
        unsafe { JS_IsOperandComputed(self.as_raw()) }
    }

    /// Returns whether the result of the running native function is awaited at once.
    pub fn is_result_awaited(&self) -> bool {
        // SAFETY: the context is live.
        unsafe { JS_IsResultAwaited(self.as_raw()) }
    }
}

impl Value {
    /// Enables access reports for the objects that this value contains, now or later.
    pub fn watch(&self) {
        // SAFETY: the value is live.
        unsafe { JS_WatchValue(self.as_raw()) }
    }
}

unsafe extern "C" fn track_strand(
    raw_context: *mut qjs::JSContext,
    event: c_int,
    strand: u32,
    function: qjs::JSValue,
) -> u32 {
    // SAFETY: a live context registered the hook, and `function` is valid during the call.
    let (context, function) = unsafe {
        let context = Context::borrow_raw(raw_context);
        let function = context.borrow(function);
        (context, function)
    };
    let result = context.with_host(|host| {
        Ok(match event {
            0 => host.start_strand(strand, &function),
            1 => host.track_strand(StrandEvent::Call, strand),
            2 => host.track_strand(StrandEvent::Return, strand),
            3 => host.track_strand(StrandEvent::Job, strand),
            4 => host.track_strand(StrandEvent::End, strand),
            5 => host.track_strand(StrandEvent::Registered, strand),
            6 => host.defers_strands().into(),
            _ => {
                host.defer_strand(&function);
                0
            }
        })
    });
    result.unwrap_or(0)
}

unsafe extern "C" fn track_access(
    raw_context: *mut qjs::JSContext,
    object: qjs::JSValue,
    atom: qjs::JSAtom,
    key: qjs::JSValue,
    access: c_int,
) {
    // SAFETY: a live context registered the hook, and `object`, `atom` and `key` are valid during the call.
    unsafe {
        let context = Context::borrow_raw(raw_context);
        let atom = (atom != qjs::JS_ATOM_NULL).then(|| Atom::from_raw(atom));
        let access = match access {
            ACCESS_READ => ObjectAccess::Read,
            _ => ObjectAccess::Write {
                is_computed: access & ACCESS_NUMBER_WRITE != 0,
                is_move: access & ACCESS_MOVE_FLAG != 0,
            },
        };
        let _ = context.with_host(|host| {
            host.track_access(&context.borrow(object), atom, &context.borrow(key), access);
            Ok(())
        });
    }
}
