//! Fails the allocations and polls of many workloads in turn, with a garbage collection due.
//!
//! A fault in QuickJS's handling of the failure crashes the test or changes a later result.
//! `scripts/test-with-sanitizer.sh` also finds those that only corrupt memory.

use std::{
    cell::Cell,
    ffi::{CStr, CString, c_int, c_void},
    ptr,
};

use rquickjs_sys as qjs;

use super::{
    budget::SMALL_BLOCK_BYTES,
    context::{JS_GetInterruptCounter, JS_SetLimitHook},
};

const WORKLOADS_SOURCE: &str = include_str!("../../tests/allocation/workloads.js");

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    LargeAllocation,
    Poll,
    LimitCheck,
}

thread_local! {
    static RUNTIME: Cell<*mut qjs::JSRuntime> = const { Cell::new(ptr::null_mut()) };
    /// The kind of event that fails first, and the number of such events that succeed before it.
    static PLANNED_FAILURE: Cell<Option<(Event, usize)>> = const { Cell::new(None) };
    static HAS_FAILED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether `event` fails. After the first failure, all do.
fn record_event(event: Event) -> bool {
    match PLANNED_FAILURE.get().filter(|(planned_event, _)| *planned_event == event) {
        Some((_, 0)) => {
            PLANNED_FAILURE.set(None);
            HAS_FAILED.set(true);
            // SAFETY: a failure is planned only while the runtime is live.
            unsafe { qjs::JS_SetGCThreshold(RUNTIME.get(), 0) };
        }
        Some((_, success_count)) => PLANNED_FAILURE.set(Some((event, success_count - 1))),
        None => {}
    }
    HAS_FAILED.get()
}

fn is_refused(size: qjs::size_t) -> bool {
    size as usize > SMALL_BLOCK_BYTES && record_event(Event::LargeAllocation)
}

unsafe extern "C" fn allocate(opaque: *mut c_void, size: qjs::size_t) -> *mut c_void {
    // SAFETY: a null block is allowed.
    unsafe { reallocate(opaque, ptr::null_mut(), size) }
}

unsafe extern "C" fn allocate_zeroed(_: *mut c_void, count: qjs::size_t, size: qjs::size_t) -> *mut c_void {
    // SAFETY: `calloc` has no precondition.
    if is_refused(count * size) { ptr::null_mut() } else { unsafe { libc::calloc(count as usize, size as usize) } }
}

unsafe extern "C" fn reallocate(_: *mut c_void, block: *mut c_void, size: qjs::size_t) -> *mut c_void {
    // SAFETY: QuickJS passes null or a live block of these functions.
    if is_refused(size) { ptr::null_mut() } else { unsafe { libc::realloc(block, size as usize) } }
}

unsafe extern "C" fn free(_: *mut c_void, block: *mut c_void) {
    // SAFETY: as in `reallocate`.
    unsafe { libc::free(block) }
}

unsafe extern "C" fn poll_interrupt(context: *mut qjs::JSContext, _: *mut c_void) -> c_int {
    // SAFETY: QuickJS passes a live context.
    unsafe { JS_GetInterruptCounter(context).write(1) };
    record_event(Event::Poll).into()
}

extern "C" fn check_limits(_: *mut qjs::JSContext, _rope_bytes: usize, _bigint_bytes: usize) -> c_int {
    record_event(Event::LimitCheck).into()
}

struct Workloads(*mut qjs::JSContext);

impl Workloads {
    fn new() -> Self {
        let functions = qjs::JSMallocFunctions {
            js_calloc: Some(allocate_zeroed),
            js_malloc: Some(allocate),
            js_free: Some(free),
            js_realloc: Some(reallocate),
            js_malloc_usable_size: None,
        };
        // SAFETY: QuickJS copies `functions`, and no failure is planned yet.
        let workloads = unsafe {
            RUNTIME.set(qjs::JS_NewRuntime2(&functions, ptr::null_mut()));
            qjs::JS_SetMaxStackSize(RUNTIME.get(), 0);
            qjs::JS_SetInterruptHandler(RUNTIME.get(), Some(poll_interrupt), ptr::null_mut());
            JS_SetLimitHook(RUNTIME.get(), check_limits);
            Self(qjs::JS_NewContext(RUNTIME.get()))
        };
        workloads.evaluate_source(WORKLOADS_SOURCE, None);
        workloads
    }

    /// Runs `source` and its jobs. Returns its value as text, or `None` if `failure` occurred.
    fn evaluate_source(&self, source: &str, failure: Option<(Event, usize)>) -> Option<String> {
        let (context, length, source) = (self.0, source.len() as qjs::size_t, CString::new(source).unwrap());
        let flags = qjs::JS_EVAL_FLAG_COMPILE_ONLY as c_int;
        // SAFETY: the context is live, the strings are terminated, and each owned value is freed once.
        unsafe {
            let function = qjs::JS_Eval(context, source.as_ptr(), length, c"workloads.js".as_ptr(), flags);
            PLANNED_FAILURE.set(failure);
            let value = qjs::JS_EvalFunction(context, function);
            while qjs::JS_IsJobPending(RUNTIME.get()) {
                qjs::JS_ExecutePendingJob(RUNTIME.get(), &mut ptr::null_mut());
            }
            PLANNED_FAILURE.set(None);
            let text = (!HAS_FAILED.take()).then(|| {
                assert!(!qjs::JS_IsException(value), "source={source:?} threw");
                let raw_text = qjs::JS_ToCStringLen2(context, ptr::null_mut(), value, false);
                let text = CStr::from_ptr(raw_text).to_string_lossy().into_owned();
                qjs::JS_FreeCString(context, raw_text);
                text
            });
            qjs::JS_FreeValue(context, value);
            qjs::JS_FreeValue(context, qjs::JS_GetException(context));
            qjs::JS_RunGC(RUNTIME.get());
            text
        }
    }
}

/// The runtime is not freed: QuickJS may leak after a failure, and asserts that it has not.
fn sweep_failures(event: Event, input_size: usize) {
    let workloads = Workloads::new();
    let mut failure_count = 0;
    for index in workloads.evaluate_source("Object.keys(workloads)", None).unwrap().split(',') {
        eprintln!("workload_index={index}");
        let source = format!("runWorkload({index}, {input_size})");
        let expected = workloads.evaluate_source(&source, None).unwrap();
        let mut event_index = 0;
        let actual = loop {
            if let Some(actual) = workloads.evaluate_source(&source, Some((event, event_index))) {
                break actual;
            }
            failure_count += 1;
            // The late events of a long workload repeat earlier ones.
            event_index += 1 + event_index / 100;
        };
        assert_eq!(actual, expected, "workload_index={index}");
    }
    assert!(failure_count > 500, "failure_count={failure_count}");
}

#[test]
fn the_engine_survives_each_refused_allocation() {
    sweep_failures(Event::LargeAllocation, 900);
}

#[test]
fn the_engine_survives_an_interrupt_at_each_poll() {
    sweep_failures(Event::Poll, 8);
}

#[test]
fn the_engine_survives_an_interrupt_at_each_limit_check() {
    sweep_failures(Event::LimitCheck, 900);
}

/// A check reads the clock, which takes as long as dozens of these comparisons.
#[test]
fn a_search_for_a_small_value_rarely_checks_the_limits() {
    let workloads = Workloads::new();
    for method in ["includes", "indexOf", "lastIndexOf"] {
        for (value, is_frequent) in [("1", false), ("'id'", false), ("'a'.repeat(10_000)", true)] {
            let source = format!("Array.from({{ length: 100_000 }}, () => 0).{method}({value})");
            let exceeds = |count| workloads.evaluate_source(&source, Some((Event::LimitCheck, count))).is_none();
            assert_eq!([10, 100].map(exceeds), [true, is_frequent], "source={source}");
        }
    }
}
