//! The interface of `patches/write-values.patch`.

use std::{
    ffi::{c_int, c_void},
    num::NonZeroU32,
};

use rquickjs_sys as qjs;

use super::{Context, Instruction, Kind, Value};

const LABEL_FLAG: u32 = 1 << 31;
const ROLE_KNOWN: u32 = 8;

type FlowHook = unsafe extern "C" fn(*mut qjs::JSContext, c_int, usize, qjs::JSValue) -> u32;

unsafe extern "C" {
    fn JS_SetFlowHook(runtime: *mut qjs::JSRuntime, flow_hook: Option<FlowHook>);
    fn JS_BeginNestedJobs(runtime: *mut qjs::JSRuntime) -> *mut c_void;
    fn JS_EndNestedJobs(runtime: *mut qjs::JSRuntime, outer_frame: *mut c_void);
    fn JS_GetFlowInstruction(runtime: *mut qjs::JSRuntime) -> Option<Instruction>;
    fn JS_TakeFlowOutput(runtime: *mut qjs::JSRuntime) -> Option<NonZeroU32>;
    fn JS_FingerprintValue(context: *mut qjs::JSContext, value: qjs::JSValue, reports_leaves: bool) -> u32;
    fn JS_HasUnorderedArray(context: *mut qjs::JSContext, value: qjs::JSValue) -> bool;
    fn JS_FingerprintArguments(context: *mut qjs::JSContext) -> u32;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// The result of the instruction gets a label.
    Source = 1,
    /// Its operands are available from [`Context::take_flow_output`].
    Sink = 2,
    /// It is a sink and runs in no strand, so its [leaves](FlowObserver::add_leaf) are reported.
    OutsideStrands = 4,
}

/// Receives the events of an execution that follows labels. No method may run JavaScript.
pub trait FlowObserver {
    /// Returns the union of the bits of each [`Role`] of `instruction`.
    fn get_roles(&self, instruction: Instruction) -> u8;
    /// Reports a store in a labeled local object.
    fn add_output(&self, fingerprint: u32);
    /// Reports a labeled primitive at `path` in an output, whose fingerprint omits it.
    fn add_leaf(&self, path: u32, leaf: &Value);
    /// Returns the outcome that the branch on `label` takes instead of `outcome`.
    fn decide_branch(&self, label: u32, outcome: bool) -> bool;
    /// Returns the fingerprint of a host object, which has 31 bits, or the one that [`Self::set_identity`] has stored.
    fn get_identity(&self, object: &Value) -> Option<u32>;
    fn set_identity(&self, object: &Value, fingerprint: u32);
    /// Reports that a labeled value has affected something that cannot have a label.
    fn record_lost_label(&self);
    /// Reports that a fingerprint omits a part of its operands. `fingerprint` is that of the part, if it has one.
    fn record_omission(&self, fingerprint: Option<NonZeroU32>);
}

impl Context {
    /// Sets whether labels are followed. It replaces [tracing](Self::set_tracing). No JavaScript may be running.
    pub fn set_flow_reports(&self, is_enabled: bool) {
        // SAFETY: the context is live.
        unsafe { JS_SetFlowHook(qjs::JS_GetRuntime(self.as_raw()), is_enabled.then_some(track_flow as FlowHook)) }
    }

    /// Runs `action`, whose jobs and operations are no part of the running instruction.
    pub fn run_nested_jobs<T>(&self, action: impl FnOnce() -> T) -> T {
        // SAFETY: the context is live, and the frames are only compared.
        let outer_frame = unsafe { JS_BeginNestedJobs(qjs::JS_GetRuntime(self.as_raw())) };
        let result = action();
        // SAFETY: as above.
        unsafe { JS_EndNestedJobs(qjs::JS_GetRuntime(self.as_raw()), outer_frame) };
        result
    }

    /// Returns the instruction that is running, or that has called the running native function, if labels are followed.
    pub fn get_flow_instruction(&self) -> Option<Instruction> {
        // SAFETY: the context is live.
        unsafe { JS_GetFlowInstruction(qjs::JS_GetRuntime(self.as_raw())) }
    }

    /// Returns the fingerprint of the operands of that instruction, and whether they contain a label. It does so once, and
    /// only for a [sink](Role::Sink).
    pub fn take_flow_output(&self) -> Option<(u32, bool)> {
        // SAFETY: the context is live.
        unsafe { JS_TakeFlowOutput(qjs::JS_GetRuntime(self.as_raw())) }
            .map(|output| (output.get(), output.get() & 1 != 0))
    }

    /// Returns 0 unless labels are followed.
    pub fn compute_fingerprint(&self, value: &Value) -> u32 {
        // SAFETY: the context and the value are live.
        unsafe { JS_FingerprintValue(self.as_raw(), value.as_raw(), false) }
    }

    /// As [`Self::compute_fingerprint`], but it reports the [leaves](FlowObserver::add_leaf) of `result`.
    pub fn compute_result_fingerprint(&self, result: &Value) -> u32 {
        // SAFETY: the context and the value are live.
        unsafe { JS_FingerprintValue(self.as_raw(), result.as_raw(), true) }
    }

    /// Returns whether `value` contains a local array in the order in which strands have pushed, if labels are followed.
    pub fn has_unordered_array(&self, value: &Value) -> bool {
        // SAFETY: the context and the value are live.
        unsafe { JS_HasUnorderedArray(self.as_raw(), value.as_raw()) }
    }

    /// Covers the innermost async function, and the functions that it is calling.
    pub fn compute_argument_fingerprint(&self) -> u32 {
        // SAFETY: the context is live.
        unsafe { JS_FingerprintArguments(self.as_raw()) }
    }
}

impl Value {
    pub fn with_label(self, fingerprint: u32) -> Self {
        self.with_mark(fingerprint | LABEL_FLAG)
    }
}

unsafe extern "C" fn track_flow(
    raw_context: *mut qjs::JSContext,
    event: c_int,
    argument: usize,
    value: qjs::JSValue,
) -> u32 {
    // SAFETY: a live context registered the hook, and `value` is valid during the call.
    let (context, value) = unsafe {
        let context = Context::borrow_raw(raw_context);
        let value = context.borrow(value);
        (context, value)
    };
    let result = context.with_host(|host| {
        let Some(observer) = host.get_flow_observer() else { return Ok(0) };
        match event {
            0 => return Ok(ROLE_KNOWN | Instruction::new(argument).map_or(0, |pc| observer.get_roles(pc).into())),
            1 => observer.add_output(argument as u32),
            2 => {
                let outcome = value.get_kind() == Kind::Boolean(true);
                return Ok((observer.decide_branch(argument as u32, outcome) != outcome).into());
            }
            3 => return Ok(observer.get_identity(&value).unwrap_or(0)),
            4 => observer.set_identity(&value, argument as u32),
            5 => observer.record_lost_label(),
            6 => observer.add_leaf(argument as u32, &value),
            _ => observer.record_omission(NonZeroU32::new(argument as u32)),
        }
        Ok(0)
    });
    result.unwrap_or(0)
}
