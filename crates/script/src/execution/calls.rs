//! Calls through references, and one-way messages.

use std::rc::Rc;

use vatline_bundle::QueryRefusal;
use vatline_model::{ErrorCode, Execution, InvocationKind, Message, Reference};
use vatline_value::MAX_VALUE_BYTES;

use super::{
    Runner, Step,
    host::NativeResult,
    objects::{Instance, Placement},
    scheduler::{Arguments, Operation},
    tables::{Delivery, Handle},
};
use crate::{
    application::{Class, Method},
    limits::{MAX_DELAY_MS, MAX_STORED_VALUE_BYTES},
    quickjs::{Atom, JsResult, Kind, Thrown, Value},
};

/// The approximate encoded size of a message without its method and arguments.
const MESSAGE_HEADER_BYTES: usize = 64;

impl<'a> Runner<'a> {
    pub(super) fn create_first_operation(&self) -> JsResult<Operation> {
        let (invocation, target) = (self.invocation, self.invocation.target);
        Ok(match invocation.kind {
            InvocationKind::Call | InvocationKind::Query => Operation::Call {
                target,
                method: self.context.new_atom(&invocation.method)?,
                arguments: self.decode_arguments(&invocation.arguments)?,
                is_tried: false,
            },
            InvocationKind::CreateRoot => Operation::Create {
                class_index: self.application.find_class_index(self.application.bundle.root_class).ok_or(Thrown)?,
                arguments: Arguments::new(),
                placement: Placement::Root(target),
            },
            InvocationKind::Upgrade => {
                let reference = self.decode_value(&invocation.arguments)?.get_element(0)?;
                Operation::Upgrade { target: self.require_target(&reference, "upgrade")? }
            }
            InvocationKind::StartJob => self.prepare_job(self.decode_arguments(&invocation.arguments)?)?,
            InvocationKind::DryRun => Operation::Upgrade { target },
            InvocationKind::Inspect => Operation::Inspect { target },
            InvocationKind::ReplaceReference { revokes_facets } => {
                Operation::ReplaceReference { target, revokes_facets }
            }
        })
    }

    /// Implements `ref.method(...)` and `send(ref).method(...)`.
    pub(super) fn invoke_method(&self, receiver: &Value, name: &Value, arguments: &[Value]) -> JsResult<NativeResult> {
        let method = name.to_atom()?;
        let (target, is_tried) = match self.tables.get_handle(receiver) {
            Some(Handle::Reference(index)) => (self.tables.references.borrow()[index].reference, false),
            Some(Handle::Sender(index)) => {
                let (target, delivery) = self.tables.senders.borrow()[index];
                if let Delivery::Message { delay_ms, is_cancellable } = delivery {
                    let (sender, message) = self.create_message(target, method.as_atom(), arguments)?;
                    if is_cancellable {
                        return self.set_timer(&sender, message, delay_ms).map(NativeResult::Value);
                    } else if !self.is_query() {
                        self.turn().send_message(sender.timeline, message, delay_ms);
                    }
                    return Ok(NativeResult::Value(self.context.new_undefined()));
                }
                (target, true)
            }
            _ => {
                let name = self.describe_key(method.as_atom());
                let message = format!("{name} must be called on a reference: ref.{name}()");
                return Err(self.fail(ErrorCode::InvalidArgument, message));
            }
        };
        let arguments = self.copy_arguments(arguments, &|| self.describe_key(method.as_atom()))?;
        Ok(NativeResult::Operation(Operation::Call { target, method, arguments, is_tried }))
    }

    /// The copies share the objects that `arguments` share, as those of a message do.
    pub(super) fn copy_arguments(
        &self,
        arguments: &[Value],
        describe_callee: &dyn Fn() -> String,
    ) -> JsResult<Arguments> {
        if arguments.iter().filter(|argument| argument.is_object() && argument.get_host_handle().is_none()).count() > 1
        {
            let describe_arguments = || format!("{}: arguments", describe_callee());
            return self.decode_arguments(&self.encode_arguments(arguments, MAX_VALUE_BYTES, &describe_arguments)?);
        }
        let mut copies = Arguments::new();
        for (index, argument) in arguments.iter().enumerate() {
            copies.push(self.copy_value(argument, &|| format!("{}: arguments[{index}]", describe_callee()))?);
        }
        Ok(copies)
    }

    /// Checks that the call is allowed, and returns its receiver and method.
    pub(super) fn resolve_call(
        &self,
        target: &Reference,
        name: Atom,
        arguments: &[Value],
    ) -> Step<(Rc<Instance>, &'a Method)> {
        let instance = self.access_object(target)?;
        let class = self.get_class(&instance);
        if target.get_revision() != Some(instance.header.get().revisions.current) {
            self.check_facet(&instance, target, &[self.describe_key(name)])?;
        }
        let method = self.find_method(class, name)?;
        self.check_job_method(class, method)?;
        self.check_query(class, method)?;
        self.check_arguments(class, &method.signature, arguments)?;
        if self.upgrade_receiver(&instance)? {
            // The migration may have destroyed the object or revoked the facet.
            return self.resolve_call(target, name, arguments);
        }
        Ok((instance, method))
    }

    /// Fails if `method` is the one that a client has queried, and the application does not allow that.
    fn check_query(&self, class: &Class, method: &Method) -> JsResult<()> {
        let is_queried = self.invocation.kind == InvocationKind::Query
            && self.current_frame.borrow().is_none()
            && !self.is_speculative();
        let Some(refusal) = method.signature.query_refusal.filter(|_| is_queried) else { return Ok(()) };
        let (code, cause) = match refusal {
            QueryRefusal::Unlisted => (ErrorCode::MethodNotAllowed, "is not listed as a query"),
            QueryRefusal::WritesToThis => (ErrorCode::ReadOnly, "writes to `this`"),
        };
        let message = format!(
            "a query cannot run {0}.{1}, which {cause}: make a call, or, if it only reads, list it in {0} with \
             `static queries = [{1:?}]` and deploy",
            class.name, method.signature.name
        );
        Err(self.fail_unless_outdated(code, message))
    }

    pub(super) fn find_method(&self, class: &'a Class, name: Atom) -> JsResult<&'a Method> {
        class.get_method(name).ok_or_else(|| {
            let message = format!("class {} has no public method {:?}", class.name, self.describe_key(name));
            self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message)
        })
    }

    /// Fails in a way that makes the transaction layer look for a newer deploy first.
    #[cold]
    pub(super) fn fail_unless_outdated(&self, code: ErrorCode, message: String) -> Thrown {
        self.end_early(Execution::MethodMissing(self.create_failure(code, message)))
    }

    /// Implements `send(ref, options)`.
    pub(super) fn create_sender(&self, target: &Value, options: &Value) -> JsResult<Value> {
        let target = self.require_target(target, "send")?;
        let [delay_ms] = self.parse_options(options, ["delayMs"], "send")?;
        let delay_ms =
            if matches!(delay_ms.get_kind(), Kind::Undefined) { 0 } else { self.parse_delay(&delay_ms, "send")? };
        self.add_sender(target, Delivery::Message { delay_ms, is_cancellable: false })
    }

    pub(super) fn parse_delay(&self, delay_ms: &Value, function_name: &str) -> JsResult<u64> {
        match delay_ms.get_kind() {
            // A deadline that has passed means at once, as it does for `setTimeout`.
            Kind::Number(delay_ms) if delay_ms <= MAX_DELAY_MS => Ok(delay_ms.ceil() as u64),
            _ => {
                let message =
                    format!("{function_name}: delayMs must be a number of at most max_delay_ms={MAX_DELAY_MS}");
                Err(self.fail(ErrorCode::InvalidArgument, message))
            }
        }
    }

    pub(super) fn add_sender(&self, target: Reference, delivery: Delivery) -> JsResult<Value> {
        let handle = Handle::Sender(self.tables.senders.borrow().len());
        self.tables.senders.borrow_mut().push((target, delivery));
        self.new_host_object(&self.application.helpers.reference_prototype, handle)
    }

    /// Returns the sender and the message.
    fn create_message(&self, target: Reference, name: Atom, arguments: &[Value]) -> JsResult<(Reference, Message)> {
        self.require_writable(|| "send a message".into())?;
        let frame = self.get_current_frame()?;
        let (sender, target) = (frame.instance.reference, frame.instance.get_message_target(target));
        let method = self.describe_key(name);
        let describe_arguments = || format!("{method}: arguments");
        let encoded_arguments = self.encode_arguments(arguments, MAX_STORED_VALUE_BYTES, &describe_arguments)?;
        // A mistake that is evident now aborts the sender instead of leaving a dead letter.
        if let Some(class) = self.application.get_class(target.class) {
            let method = self.find_method(class, name)?;
            self.check_job_method(class, method)?;
            self.check_arguments(class, &method.signature, arguments)?;
        }
        self.charge_write(MESSAGE_HEADER_BYTES + method.len() + encoded_arguments.len())?;
        Ok((sender, Message { target, method, arguments: encoded_arguments, deploy: self.application.deploy }))
    }
}
