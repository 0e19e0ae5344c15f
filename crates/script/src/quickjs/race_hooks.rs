//! The interface of `patches/bytecode-queries.patch`, `patches/strands.patch`, `patches/watched-objects.patch` and
//! `patches/write-tracing.patch`.

use std::{
    ffi::c_int,
    num::{NonZeroU8, NonZeroUsize},
};

use rquickjs_sys as qjs;

use super::{Atom, Context, Value};

const ACCESS_READ: c_int = 0;
const ACCESS_NUMBER_WRITE: c_int = 2;
const ACCESS_MOVE_FLAG: c_int = 4;

type StrandHook = unsafe extern "C" fn(*mut qjs::JSContext, c_int, u32, qjs::JSValue) -> u32;
type AccessHook = unsafe extern "C" fn(*mut qjs::JSContext, qjs::JSValue, qjs::JSAtom, qjs::JSValue, c_int);
type LocalHook = unsafe extern "C" fn(*mut qjs::JSContext, usize, usize, c_int);

/// The address of a bytecode instruction.
pub type Instruction = NonZeroUsize;

unsafe extern "C" {
    fn JS_SetLocalHook(runtime: *mut qjs::JSRuntime, local_hook: Option<LocalHook>);
    fn JS_GetTracedInstruction(context: *mut qjs::JSContext) -> Option<Instruction>;
    fn JS_GetLatestInstruction(context: *mut qjs::JSContext) -> Option<Instruction>;
    fn JS_IsLibraryJob(runtime: *mut qjs::JSRuntime) -> bool;
    fn JS_GetCommutativeOpcode(context: *mut qjs::JSContext) -> Option<NonZeroU8>;
    fn JS_MayTestResult(context: *mut qjs::JSContext) -> bool;
    fn JS_FindSumStore(context: *mut qjs::JSContext) -> Option<Instruction>;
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

/// An event of a captured variable, or of an object that is in no field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LocalEvent {
    Creation,
    Read,
    Write,
    /// A write that depends on the previous value.
    Update,
    /// Follows the write that deletes a key. Another key may reuse its address.
    Deletion,
    /// Changes an object whose reads are not reported, such as a function, or resolves a promise for the second time.
    UntracedWrite,
}

impl Context {
    /// Sets whether instructions are traced, and [`super::Host::track_local`] is called. No JavaScript may be running.
    pub fn set_tracing(&self, is_enabled: bool) {
        // SAFETY: the context is live.
        unsafe { JS_SetLocalHook(qjs::JS_GetRuntime(self.as_raw()), is_enabled.then_some(track_local as LocalHook)) }
    }

    /// Returns the traced instruction that is running, or that has just called the running native function.
    pub fn get_latest_instruction(&self) -> Option<Instruction> {
        // SAFETY: the context is live.
        unsafe { JS_GetLatestInstruction(self.as_raw()) }
    }

    /// Returns whether the first use of the result of the [latest instruction](Self::get_latest_instruction) can be a condition.
    pub fn may_test_result(&self) -> bool {
        // SAFETY: the context is live.
        unsafe { JS_MayTestResult(self.as_raw()) }
    }

    /// Identifies the statement, such as `count++;` or `isChanged = true;`, for which the running instruction accesses a
    /// variable. The order of statements with one opcode changes no value.
    pub fn get_commutative_opcode(&self) -> Option<NonZeroU8> {
        // SAFETY: the context is live.
        unsafe { JS_GetCommutativeOpcode(self.as_raw()) }
    }

    /// Returns whether an async function or a job of a package is running, rather than a function that the application called.
    pub fn is_library_job(&self) -> bool {
        // SAFETY: the context is live.
        unsafe { JS_IsLibraryJob(qjs::JS_GetRuntime(self.as_raw())) }
    }

    /// Returns the running instruction, if it is traced.
    pub fn get_traced_instruction(&self) -> Option<Instruction> {
        // SAFETY: the context is live.
        unsafe { JS_GetTracedInstruction(self.as_raw()) }
    }

    /// If the traced instruction reads a property only as a term of a sum that is only stored, returns that store.
    pub fn find_sum_store(&self) -> Option<Instruction> {
        // SAFETY: the context is live.
        unsafe { JS_FindSumStore(self.as_raw()) }
    }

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

unsafe extern "C" fn track_local(raw_context: *mut qjs::JSContext, address: usize, member: usize, event: c_int) {
    let event = [
        LocalEvent::Creation,
        LocalEvent::Read,
        LocalEvent::Write,
        LocalEvent::Update,
        LocalEvent::Deletion,
        LocalEvent::UntracedWrite,
    ][event as usize];
    // SAFETY: a live context registered the hook.
    let context = unsafe { Context::borrow_raw(raw_context) };
    let _ = context.with_host(|host| {
        host.track_local(address, member, event);
        Ok(())
    });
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
