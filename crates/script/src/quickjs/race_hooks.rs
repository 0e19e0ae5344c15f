//! The interface of `patches/strands.patch` and `patches/watched-objects.patch`.

use std::ffi::c_int;

use rquickjs_sys as qjs;

use super::{Atom, Context, Value};

const ACCESS_WRITE: c_int = 1;
const STRAND_FORK: c_int = 0;
const STRAND_FORK_AWAITED: c_int = 1;
const STRAND_ENTER: c_int = 2;
const STRAND_FORK_STEP: c_int = 4;
const STRAND_RESUME_APPLICATION: c_int = 5;
const STRAND_RESUME_PACKAGE: c_int = 6;

type StrandHook = unsafe extern "C" fn(*mut qjs::JSContext, c_int, u32, qjs::JSValue) -> u32;
type AccessHook = unsafe extern "C" fn(*mut qjs::JSContext, qjs::JSValue, qjs::JSAtom, qjs::JSValue, c_int);

unsafe extern "C" {
    fn JS_SetRaceHooks(runtime: *mut qjs::JSRuntime, strand_hook: StrandHook, access_hook: Option<AccessHook>);
    fn JS_WatchValue(value: qjs::JSValue);
    fn JS_MarkAwaitingFunction(context: *mut qjs::JSContext);
    fn JS_SetCompilingPackage(context: *mut qjs::JSContext, package_id: u16);
    fn JS_IsResultAwaited(context: *mut qjs::JSContext) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StrandEvent {
    /// The strand starts or continues.
    Enter,
    /// Like `Enter`, after an `await` of the application.
    ResumeApplication,
    /// Like `Enter`, after an `await` of a package or for a package's callback of a promise.
    ResumePackage,
    End,
}

impl Context {
    /// Sets whether [`super::Host::track_access`] is called. The first call also enables the reports of strands.
    pub fn set_access_reports(&self, is_enabled: bool) {
        let access_hook = is_enabled.then_some(track_access as AccessHook);
        // SAFETY: the context is live.
        unsafe { JS_SetRaceHooks(qjs::JS_GetRuntime(self.as_raw()), track_strand, access_hook) }
    }

    /// Declares that the running native function always awaits the result of a function that it calls. Only one function
    /// can have this role, and it must live as long as the context.
    pub fn mark_awaiting_function(&self) {
        // SAFETY: the context is live, and the address of the function is only compared.
        unsafe { JS_MarkAwaitingFunction(self.as_raw()) }
    }

    /// Sets the package of the functions that are compiled next, or 0 for the application. No strand starts within a package.
    pub(super) fn set_compiling_package(&self, package_id: u16) {
        // SAFETY: the context is live.
        unsafe { JS_SetCompilingPackage(self.as_raw(), package_id) }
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
            STRAND_FORK | STRAND_FORK_AWAITED => host.start_strand(strand, &function, event == STRAND_FORK_AWAITED),
            STRAND_FORK_STEP => host.start_generator_step(strand, &function),
            STRAND_RESUME_APPLICATION => host.track_strand(StrandEvent::ResumeApplication, strand),
            STRAND_RESUME_PACKAGE => host.track_strand(StrandEvent::ResumePackage, strand),
            STRAND_ENTER => host.track_strand(StrandEvent::Enter, strand),
            _ => host.track_strand(StrandEvent::End, strand),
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
        let _ = context.with_host(|host| {
            host.track_access(&context.borrow(object), atom, &context.borrow(key), access == ACCESS_WRITE);
            Ok(())
        });
    }
}
