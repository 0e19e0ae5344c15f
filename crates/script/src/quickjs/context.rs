//! A QuickJS runtime with its only context: creation, modules, jobs and constructors of values.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ffi::{CStr, CString, c_int},
    io,
    mem::ManuallyDrop,
    ptr::{self, NonNull},
    rc::Rc,
    time::Instant,
};

use rquickjs_sys as qjs;
use vatline_model::Lane;

use super::{
    Budget, Host, JsResult, OwnedAtom, Settlement, Thrown, Value,
    allocator::{self, Allocator},
    callbacks,
    snapshot::ResettableHeap,
};
use crate::Limits;

// Added by `patches/interrupts.patch` and `patches/limit-hook.patch`.
unsafe extern "C" {
    pub(super) fn JS_GetInterruptCounter(context: *mut qjs::JSContext) -> NonNull<c_int>;
    pub(super) fn JS_SetLimitHook(
        runtime: *mut qjs::JSRuntime,
        hook: unsafe extern "C" fn(*mut qjs::JSContext, usize, usize) -> c_int,
    );
}

/// The distance between the budget's stack limit and QuickJS's own, whose error the application could catch. It holds
/// the frames that are pushed between two polls.
const STACK_MARGIN_BYTES: usize = 128 << 10;
/// The stack that stays unused by JavaScript: the margin, and room for the host's own recursion over a value.
const STACK_RESERVE_BYTES: usize = 512 << 10;
/// Garbage cycles accumulate up to this size, which bounds the duration of a collection between executions.
const MAX_GARBAGE_BYTES: usize = 512 << 10;

// Added by `patches/host-promises.patch`.
unsafe extern "C" {
    fn JS_NewHostPromise(context: *mut qjs::JSContext) -> qjs::JSValue;
    fn JS_ResolveHostPromise(context: *mut qjs::JSContext, promise: qjs::JSValue, value: qjs::JSValue);
}

// Defined by `patches/promise-use.patch` and `patches/stored-constants.patch`.
unsafe extern "C" {
    fn JS_SetConstantComparisonHook(
        runtime: *mut qjs::JSRuntime,
        hook: unsafe extern "C" fn(*mut qjs::JSContext, qjs::JSValue, qjs::JSValue),
    );
    fn JS_SetPromiseConversionHook(
        runtime: *mut qjs::JSRuntime,
        hook: unsafe extern "C" fn(*mut qjs::JSContext, qjs::JSValue),
    );
}

/// A shared handle. The runtime is freed with the last handle or value.
#[derive(Clone)]
pub struct Context(Rc<Runtime>);

struct Runtime {
    raw_runtime: *mut qjs::JSRuntime,
    raw_context: *mut qjs::JSContext,
    /// QuickJS points to it, so it has an allocation of its own.
    allocator: Rc<Allocator>,
    host_class: qjs::JSClassID,
    plain_class: qjs::JSClassID,
    /// Set only while [`Context::enter`] runs.
    host: Cell<Option<NonNull<dyn Host>>>,
    /// Modules that have not been imported yet.
    module_sources: RefCell<BTreeMap<String, String>>,
    package_ids: RefCell<BTreeMap<String, u16>>,
    /// An owned error that no `catch` or `finally` sees. Creating one for each use would cost a stack trace.
    uncatchable_error: qjs::JSValue,
    live_bytes_after_collection: Cell<usize>,
}

/// The state to which a resettable context returns.
pub struct Snapshot {
    pub(super) context: Context,
    heap: Rc<ResettableHeap>,
    handle_count: usize,
}

impl Snapshot {
    /// Requires that exactly the values and atoms exist that existed when it was taken, and panics if their count differs.
    pub fn restore(&self) {
        assert_eq!(Rc::strong_count(&self.context.0), self.handle_count, "a value has outlived its execution");
        // SAFETY: each pointer into the heap holds a handle, and running code holds a value.
        unsafe {
            self.heap.reset();
            self.context.0.allocator.free_blocks();
        }
    }
}

impl Context {
    pub fn new(limits: &Limits, is_resettable: bool) -> io::Result<Self> {
        let allocator = Rc::new(Allocator::new(Budget::new(*limits), is_resettable)?);
        // SAFETY: the allocator outlives the runtime, and each pointer is checked before use. QuickJS only reads the
        // table of exotic methods. The context's opaque pointer is valid until `Runtime::drop` frees the context.
        unsafe {
            let raw_runtime = qjs::JS_NewRuntime2(&allocator::FUNCTIONS, Rc::as_ptr(&allocator).cast_mut().cast());
            assert!(!raw_runtime.is_null(), "cannot allocate a QuickJS runtime");
            let raw_context = qjs::JS_NewContext(raw_runtime);
            assert!(!raw_context.is_null(), "cannot allocate a QuickJS context");

            let host_class = qjs::JS_NewClassID(raw_runtime, &mut 0);
            let definition = qjs::JSClassDef {
                class_name: c"Object".as_ptr(),
                finalizer: None,
                gc_mark: None,
                call: None,
                exotic: (&raw const callbacks::HOST_OBJECT_METHODS).cast_mut(),
            };
            assert_eq!(qjs::JS_NewClass(raw_runtime, host_class, &definition), 0, "cannot register a QuickJS class");
            let plain_object = qjs::JS_NewObject(raw_context);
            let plain_class = qjs::JS_GetClassID(plain_object);
            qjs::JS_FreeValue(raw_context, plain_object);
            allocator.budget.set_interrupt_counter(Some(JS_GetInterruptCounter(raw_context)));
            let uncatchable_error = qjs::JS_NewError(raw_context);
            assert!(!qjs::JS_IsException(uncatchable_error), "cannot allocate a QuickJS error");
            qjs::JS_SetUncatchableError(raw_context, uncatchable_error);

            let runtime = Rc::new(Runtime {
                raw_runtime,
                raw_context,
                allocator,
                host_class,
                plain_class,
                host: Cell::new(None),
                module_sources: RefCell::default(),
                package_ids: RefCell::default(),
                uncatchable_error,
                live_bytes_after_collection: Cell::new(0),
            });
            // `borrow_raw` needs a pointer from `into_raw`. A count owned by the context would make a cycle.
            let opaque = Rc::into_raw(runtime);
            let runtime = Rc::from_raw(opaque);
            qjs::JS_SetContextOpaque(raw_context, opaque.cast_mut().cast());
            qjs::JS_SetInterruptHandler(raw_runtime, Some(callbacks::poll_interrupt), ptr::null_mut());
            JS_SetLimitHook(raw_runtime, callbacks::check_limits);
            qjs::JS_SetHostPromiseRejectionTracker(raw_runtime, Some(callbacks::track_rejection), ptr::null_mut());
            JS_SetPromiseConversionHook(raw_runtime, callbacks::track_conversion);
            JS_SetConstantComparisonHook(raw_runtime, callbacks::track_constant_comparison);
            let (normalize, load) = (callbacks::normalize_module_name, callbacks::load_module);
            qjs::JS_SetModuleLoaderFunc(raw_runtime, Some(normalize), Some(load), ptr::null_mut());
            let context = Self(runtime);
            context.set_access_reports(false);
            Ok(context)
        }
    }

    /// # Safety
    /// `raw_context` must belong to a context that outlives the result.
    pub(super) unsafe fn borrow_raw(raw_context: *mut qjs::JSContext) -> ManuallyDrop<Self> {
        // SAFETY: the opaque pointer came from `Rc::into_raw`, and `ManuallyDrop` leaves the count unchanged.
        ManuallyDrop::new(Self(unsafe { Rc::from_raw(qjs::JS_GetContextOpaque(raw_context).cast()) }))
    }

    pub(super) fn as_raw(&self) -> *mut qjs::JSContext {
        self.0.raw_context
    }

    pub(super) fn get_host_class(&self) -> qjs::JSClassID {
        self.0.host_class
    }

    pub(super) fn get_plain_class(&self) -> qjs::JSClassID {
        self.0.plain_class
    }

    pub fn budget(&self) -> &Budget {
        &self.0.allocator.budget
    }

    /// Runs `action` with `host` and a budget that counts from `start`. What it leaves pending is discarded.
    pub fn enter<T>(&self, host: &dyn Host, limits: &Limits, start: Instant, action: impl FnOnce() -> T) -> T {
        struct Exit<'a>(&'a Context);
        impl Drop for Exit<'_> {
            fn drop(&mut self) {
                self.0.0.host.set(None);
                self.0.discard_pending_work();
                self.0.budget().stop();
            }
        }

        let _exit = Exit(self);
        let available_bytes = stacker::remaining_stack().unwrap_or(usize::MAX).saturating_sub(STACK_RESERVE_BYTES);
        let limits = &Limits { stack_bytes: limits.stack_bytes.min(available_bytes), ..*limits };
        // Native recursion, as in `JSON.parse`, never polls and ends in an error that code can catch. So its limit is
        // the same in both lanes, or the result would depend on the lane.
        let native_bytes = Limits::for_lane(Lane::Background).stack_bytes.min(available_bytes).max(limits.stack_bytes);
        // SAFETY: the runtime is live. The lifetime of `host` is erased, and `Exit` clears the pointer before it ends.
        unsafe {
            qjs::JS_UpdateStackTop(self.0.raw_runtime);
            qjs::JS_SetMaxStackSize(self.0.raw_runtime, (native_bytes + STACK_MARGIN_BYTES) as qjs::size_t);
            self.replace_host(host);
        }
        self.budget().start(limits, start);
        action()
    }

    /// Within [`Self::enter`], runs `action` with another host and the same budget.
    pub fn with_other_host(&self, host: &dyn Host, action: impl FnOnce()) {
        struct Exit<'a>(&'a Context, Option<NonNull<dyn Host>>);
        impl Drop for Exit<'_> {
            fn drop(&mut self) {
                self.0.0.host.set(self.1);
            }
        }

        // SAFETY: `Exit` restores the previous host before the lifetime of `host` ends.
        let _exit = Exit(self, unsafe { self.replace_host(host) });
        action();
    }

    /// # Safety
    /// The lifetime of `host` is erased, so the caller must replace or clear the pointer before it ends.
    unsafe fn replace_host(&self, host: &dyn Host) -> Option<NonNull<dyn Host>> {
        // SAFETY: the caller's contract.
        self.0
            .host
            .replace(Some(unsafe { std::mem::transmute::<NonNull<dyn Host + '_>, NonNull<dyn Host>>(host.into()) }))
    }

    /// Lets JavaScript run again after a failure, without the jobs and the exception that the failure left.
    pub fn recover(&self, heap_headroom: usize) {
        self.discard_pending_work();
        self.budget().resume(heap_headroom);
    }

    fn discard_pending_work(&self) {
        while self.has_pending_job() {
            self.budget().interrupt();
            let _ = self.run_job();
        }
        self.take_exception();
    }

    #[inline]
    pub(super) fn with_host<T>(&self, action: impl FnOnce(&dyn Host) -> JsResult<T>) -> JsResult<T> {
        // SAFETY: `enter` is running, and it borrows the host.
        action(unsafe { self.0.host.get().ok_or(Thrown)?.as_ref() })
    }

    /// Runs promise jobs until there are none, or until `is_done` returns true.
    pub fn run_jobs(&self, is_done: impl Fn() -> bool) -> JsResult<()> {
        while !is_done() && self.has_pending_job() {
            self.run_job()?;
            self.check_interrupt()?;
        }
        self.check_interrupt()
    }

    #[inline]
    pub fn check_interrupt(&self) -> JsResult<()> {
        if self.budget().is_interrupted() { Err(Thrown) } else { Ok(()) }
    }

    pub fn has_pending_job(&self) -> bool {
        // SAFETY: the runtime is live.
        unsafe { qjs::JS_IsJobPending(self.0.raw_runtime) }
    }

    fn run_job(&self) -> JsResult<()> {
        // SAFETY: the runtime is live.
        check_status(unsafe { qjs::JS_ExecutePendingJob(self.0.raw_runtime, &mut ptr::null_mut()) }).map(drop)
    }

    /// Collects garbage cycles if enough have accumulated. Returns the size of the heap, in bytes.
    pub fn collect_garbage(&self) -> usize {
        let budget = self.budget();
        if budget.get_allocated_bytes() > self.0.live_bytes_after_collection.get() + MAX_GARBAGE_BYTES {
            // SAFETY: the runtime is live.
            unsafe {
                qjs::JS_RunGC(self.0.raw_runtime);
                let threshold = budget.get_allocated_bytes() + 2 * MAX_GARBAGE_BYTES;
                qjs::JS_SetGCThreshold(self.0.raw_runtime, threshold as qjs::size_t);
            }
            self.0.live_bytes_after_collection.set(budget.get_allocated_bytes());
        }
        budget.get_allocated_bytes()
    }

    /// Returns `None` unless the context is resettable. It has at most one snapshot.
    pub fn take_snapshot(&self) -> Option<Snapshot> {
        let (heap, context) = (self.0.allocator.resettable_heap.clone()?, self.clone());
        let allocated_bytes = self.budget().get_allocated_bytes();
        // A collection writes to every object, and a restore frees the garbage anyway.
        let threshold = allocated_bytes + Limits::for_lane(Lane::Inline).heap_bytes;
        // SAFETY: the runtime is live.
        unsafe { qjs::JS_SetGCThreshold(self.0.raw_runtime, threshold as qjs::size_t) };
        heap.take_snapshot();
        Some(Snapshot { handle_count: Rc::strong_count(&self.0), context, heap })
    }

    /// Makes a module available to `import` and to [`Self::evaluate_module`].
    pub fn add_module(&self, name: &str, source: String) {
        self.0.module_sources.borrow_mut().insert(name.into(), source);
    }

    /// Declares that a module, which has not been compiled yet, belongs to a package.
    pub fn mark_package_module(&self, name: &str, package_id: u16) {
        self.0.package_ids.borrow_mut().insert(name.into(), package_id);
    }

    pub(super) fn compile_module(&self, name: &CStr) -> JsResult<Value> {
        let source = self.0.module_sources.borrow_mut().remove(&*name.to_string_lossy());
        let mut source = source.ok_or_else(|| self.throw_type_error(&format!("module {name:?} does not exist")))?;
        let length = source.len() as qjs::size_t;
        source.push('\0');
        // QuickJS creates the functions of a module before it loads its imports.
        self.set_compiling_package(self.0.package_ids.borrow_mut().remove(&*name.to_string_lossy()).unwrap_or(0));
        let flags = (qjs::JS_EVAL_TYPE_MODULE | qjs::JS_EVAL_FLAG_COMPILE_ONLY) as c_int;
        // SAFETY: both strings are terminated, and the result is owned.
        unsafe { self.adopt(qjs::JS_Eval(self.as_raw(), source.as_ptr().cast(), length, name.as_ptr(), flags)) }
    }

    /// Evaluates a module and its imports, and returns its namespace.
    pub fn evaluate_module(&self, name: &CStr) -> JsResult<Value> {
        let module = self.compile_module(name)?;
        // SAFETY: `module` is a compiled module, which the context's module list keeps alive. The results are owned.
        unsafe {
            let definition = qjs::JS_VALUE_GET_PTR(module.as_raw()).cast();
            let completion = self.adopt(qjs::JS_EvalFunction(self.as_raw(), module.into_raw()))?;
            self.run_jobs(|| false)?;
            match completion.get_settlement() {
                Settlement::Fulfilled(_) => self.adopt(qjs::JS_GetModuleNamespace(self.as_raw(), definition)),
                Settlement::Rejected(reason) => Err(self.throw(reason)),
                Settlement::Pending => Err(self.throw_type_error("a module awaits at its top level")),
            }
        }
    }

    pub fn throw(&self, exception: Value) -> Thrown {
        // SAFETY: the context takes ownership of the value.
        unsafe { qjs::JS_Throw(self.as_raw(), exception.into_raw()) };
        Thrown
    }

    pub fn throw_uncatchable(&self) -> Thrown {
        // SAFETY: the runtime owns the error.
        self.throw(unsafe { self.share(self.0.uncatchable_error) })
    }

    pub fn throw_type_error(&self, message: &str) -> Thrown {
        let message = CString::new(message).unwrap_or_default();
        // SAFETY: the format has one `%s`, and `message` is a C string.
        unsafe { qjs::JS_ThrowTypeError(self.as_raw(), c"%s".as_ptr(), message.as_ptr()) };
        Thrown
    }

    pub fn take_exception(&self) -> Option<Value> {
        // SAFETY: the result is owned.
        unsafe { qjs::JS_HasException(self.as_raw()).then(|| self.wrap(qjs::JS_GetException(self.as_raw()))) }
    }

    pub fn get_global(&self) -> Value {
        // SAFETY: the result is owned.
        unsafe { self.wrap(qjs::JS_GetGlobalObject(self.as_raw())) }
    }

    pub fn new_undefined(&self) -> Value {
        // SAFETY: an immediate value has no owner.
        unsafe { self.wrap(qjs::JS_UNDEFINED) }
    }

    pub fn new_null(&self) -> Value {
        // SAFETY: an immediate value has no owner.
        unsafe { self.wrap(qjs::JS_NULL) }
    }

    pub fn new_boolean(&self, value: bool) -> Value {
        // SAFETY: an immediate value has no owner.
        unsafe { self.wrap(if value { qjs::JS_TRUE } else { qjs::JS_FALSE }) }
    }

    pub fn new_number(&self, value: f64) -> Value {
        // SAFETY: an immediate value has no owner.
        unsafe { self.wrap(qjs::JS_NewFloat64(value)) }
    }

    /// `text` is UTF-8, in which an unpaired surrogate may be encoded like a code point.
    pub fn new_string(&self, text: impl AsRef<[u8]>) -> JsResult<Value> {
        let text = text.as_ref();
        // SAFETY: the pointer and length come from one slice, and the result is owned.
        unsafe { self.adopt(qjs::JS_NewStringLen(self.as_raw(), text.as_ptr().cast(), text.len() as qjs::size_t)) }
    }

    pub fn new_bytes(&self, bytes: &[u8]) -> JsResult<Value> {
        // SAFETY: the pointer and length come from one slice, and the result is owned.
        unsafe { self.adopt(qjs::JS_NewUint8ArrayCopy(self.as_raw(), bytes.as_ptr(), bytes.len() as qjs::size_t)) }
    }

    pub fn new_date(&self, time_ms: f64) -> JsResult<Value> {
        // SAFETY: the result is owned.
        unsafe { self.adopt(qjs::JS_NewDate(self.as_raw(), time_ms)) }
    }

    pub fn new_object(&self) -> JsResult<Value> {
        // SAFETY: the result is owned.
        unsafe { self.adopt(qjs::JS_NewObject(self.as_raw())) }
    }

    /// Returns an `Error` with the current stack trace.
    pub fn new_error(&self) -> JsResult<Value> {
        // SAFETY: the result is owned.
        unsafe { self.adopt(qjs::JS_NewError(self.as_raw())) }
    }

    pub fn new_array(&self, elements: impl IntoIterator<Item = Value>) -> JsResult<Value> {
        let elements: smallvec::SmallVec<[_; 8]> = elements.into_iter().map(Value::into_raw).collect();
        let length = c_int::try_from(elements.len()).expect("the heap limit is far below 2^31 values");
        // SAFETY: QuickJS takes ownership of the elements, also when it fails. The result is owned.
        unsafe { self.adopt(qjs::JS_NewArrayFrom(self.as_raw(), length, elements.as_ptr())) }
    }

    /// Returns an object whose properties the [`Host`] provides.
    pub fn new_host_object(&self, prototype: &Value, handle: u64) -> JsResult<Value> {
        // SAFETY: the result is owned. The opaque pointer is only ever converted back to an integer.
        unsafe {
            let raw_object = qjs::JS_NewObjectProtoClass(self.as_raw(), prototype.as_raw(), self.0.host_class);
            let object = self.adopt(raw_object)?;
            qjs::JS_SetOpaque(raw_object, ptr::without_provenance_mut(handle as usize));
            Ok(object)
        }
    }

    /// Returns a function that calls [`Host::call_function`]. `function_id` must be below 2^15.
    pub fn new_function(&self, function_id: u16, data: &Value) -> JsResult<Value> {
        let function: qjs::JSCFunctionData = Some(callbacks::call_function);
        // SAFETY: QuickJS duplicates the one data value. The result is owned.
        unsafe {
            self.adopt(qjs::JS_NewCFunctionData(self.as_raw(), function, 0, function_id.into(), 1, &mut data.as_raw()))
        }
    }

    /// Returns a pending promise for [`Self::resolve_promise`].
    pub fn new_promise(&self) -> JsResult<Value> {
        // SAFETY: the result is owned.
        unsafe { self.adopt(JS_NewHostPromise(self.as_raw())) }
    }

    /// Must be called at most once for a result of [`Self::new_promise`].
    pub fn resolve_promise(&self, promise: &Value, value: &Value) -> JsResult<()> {
        // SAFETY: both values are live and borrowed, and the function checks the class of `promise`.
        unsafe { JS_ResolveHostPromise(self.as_raw(), promise.as_raw(), value.as_raw()) };
        self.check_interrupt()
    }

    pub fn new_resolved_promise(&self, value: &Value) -> JsResult<Value> {
        let promise = self.new_promise()?;
        self.resolve_promise(&promise, value).map(|()| promise)
    }

    pub fn new_rejected_promise(&self, reason: &Value) -> JsResult<Value> {
        // SAFETY: the reason is borrowed, and the result is owned.
        unsafe { self.adopt(qjs::JS_NewSettledPromise(self.as_raw(), true, reason.as_raw())) }
    }

    pub fn new_atom(&self, text: impl AsRef<[u8]>) -> JsResult<OwnedAtom> {
        let text = text.as_ref();
        if !text.is_ascii() {
            // `JS_NewAtomLen` first looks the bytes up as Latin-1, and could find another string.
            return self.new_string(text)?.to_atom();
        }
        // SAFETY: the pointer and length come from one slice, and the result is owned.
        unsafe { self.adopt_atom(qjs::JS_NewAtomLen(self.as_raw(), text.as_ptr().cast(), text.len() as qjs::size_t)) }
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        // SAFETY: no value is left, because each one holds a handle. Freeing runs no JavaScript.
        unsafe {
            self.allocator.budget.set_interrupt_counter(None);
            qjs::JS_FreeValue(self.raw_context, self.uncatchable_error);
            qjs::JS_FreeContext(self.raw_context);
            qjs::JS_FreeRuntime(self.raw_runtime);
        }
    }
}

/// Converts QuickJS's "negative on exception, else a boolean".
pub(super) fn check_status(status: c_int) -> JsResult<bool> {
    if status < 0 { Err(Thrown) } else { Ok(status > 0) }
}
