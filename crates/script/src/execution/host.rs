//! Dispatches the calls and property accesses of JavaScript, and converts their arguments.

use std::rc::Rc;

use vatline_model::{ErrorCode, Reference};
use vatline_value::MAX_SAFE_INTEGER;

use super::{
    Runner,
    collections::{CollectionOperation, LIST},
    objects::Instance,
    scheduler::{Arguments, Operation},
    tables::{Delivery, Handle},
    unawaited::Origin,
};
use crate::{
    ConsoleLevel, ConsoleLine,
    layout::Descriptor,
    limits::MAX_CONSOLE_LINE_COUNT,
    native::Native,
    pure_natives::call_pure_native,
    quickjs::{Atom, Host, JsResult, Kind, OwnedAtom, StrandEvent, Value},
    random::Generator,
    stack_trace::sanitize_text,
};

/// What a native function returns, before it is wrapped in a promise.
pub enum NativeResult {
    Value(Value),
    /// A promise of this primitive value, which must be awaited if it has an origin.
    Settled(Value, Option<Origin>),
    /// A promise of the operation's result.
    Operation(Operation),
}

impl Host for Runner<'_> {
    fn call_function(&self, function_id: u16, data: &Value, this: &Value, arguments: &[Value]) -> JsResult<Value> {
        let context = self.context;
        context.check_interrupt()?;
        let undefined = context.new_undefined();
        let [first, second, third] = std::array::from_fn(|index| arguments.get(index).unwrap_or(&undefined));
        let return_undefined = |()| undefined.clone();
        match Native::from_id(function_id) {
            Native::DescribeReference => {
                let reference = self.tables.get_reference(this);
                context.new_string(reference.map_or("Ref".into(), |reference| self.describe_reference(&reference)))
            }
            Native::AdoptInstance => self.adopt_instance(first),
            Native::MigratesBaseClasses => Ok(self.context.new_boolean(self.as_legacy().migrates_base_classes(first))),
            Native::Destroy => self.destroy_object(first).map(return_undefined),
            Native::GetRef => self.read_own_reference(first),
            Native::ReplaceRef => self.replace_own_reference(first, second),
            Native::IsSameObject => Ok(context.new_boolean(self.compare_targets(first, second)?)),
            Native::Send => self.create_sender(first, second),
            Native::SendLater => self.create_timer_sender(first, second),
            Native::AuthorizeJob => {
                self.authorize_job(first, second, third)?;
                Ok(self.new_integer(self.application.deploy.0.into()))
            }
            Native::ListVats => self.list_vats(first, second),
            Native::MeasureValue => self.measure_value(first),
            Native::ResolveObject => self.resolve_object(first),
            Native::TryCall => self.add_sender(self.require_target(first, "tryCall")?, Delivery::TriedCall),
            Native::IsHostObject => Ok(context.new_boolean(first.get_host_handle().is_some())),
            Native::NewCounter => self.create_counter(first, second),
            Native::CounterAdd => self.add_to_counter(this, first).map(return_undefined),
            Native::NewMap => {
                self.check_argument_count(arguments, 0, "new PersistentMap")?;
                self.create_collection(Descriptor::Map)
            }
            Native::MapSet => self.post_map_write(this, first, Some(second)).map(return_undefined),
            Native::MapDelete => self.post_map_write(this, first, None).map(return_undefined),
            Native::NewList => {
                self.check_argument_count(arguments, 0, "new PersistentList")?;
                self.create_collection(Descriptor::List)
            }
            Native::RefuseConversion => Err(self.refuse_conversion(this)),
            Native::StructuredClone => self.as_legacy().copy_marks(first, self.clone_value(first)?),
            Native::MarkJsonText => self.as_legacy().mark_json_text(first, second),
            Native::MarkParsedJson => self.as_legacy().mark_parsed_json(first, second),
            Native::GetTime => Ok(context.new_number(self.invocation.wall_time_ms as f64)),
            Native::GetRandom => Ok(context.new_number(self.draw_fraction()?)),
            Native::HasConsole => {
                let has_capacity = self.tables.console_lines.borrow().len() < MAX_CONSOLE_LINE_COUNT;
                Ok(context.new_boolean(self.settings.has_console && has_capacity))
            }
            Native::WriteConsole => self.write_console(first, second).map(return_undefined),
            Native::CollateText
            | Native::DecodeText
            | Native::EncodeText
            | Native::ListCapturedConstants
            | Native::PinMapEntries
            | Native::RestoreMapEntry
            | Native::UnfreezeObject
            | Native::FreezePrivateMembers
            | Native::ParseUrl => call_pure_native(context, Native::from_id(function_id), arguments),
            Native::AwaitAll => self.await_all(first),
            Native::AwaitCall => self.await_call(arguments),
            Native::AwaitValue => self.await_value(first),
            Native::IsPlainArray => Ok(context.new_boolean(self.is_plain_array(first)?)),
            Native::Resume => self.resume_variant(first, second, third).map(return_undefined),
            Native::RunScheduler => self.run_until_resumable().map(return_undefined),
            Native::SubmitCall => self.submit_call(arguments),
            native => self.convert_result(self.call_async_native(native, data, this, arguments)?),
        }
    }

    fn get_property(&self, handle: u64, key: Atom) -> JsResult<Option<Value>> {
        match self.tables.decode_handle(handle) {
            Some(Handle::Instance(index)) => {
                let instance = self.get_live_instance(index)?;
                if self.is_membership_hidden(&instance, key) { Ok(None) } else { self.get_field(&instance, key) }
            }
            Some(handle) => self.get_opaque_member(handle, key),
            None => Ok(None),
        }
    }

    fn has_property(&self, handle: u64, key: Atom) -> JsResult<bool> {
        match self.tables.decode_handle(handle) {
            Some(Handle::Instance(index)) => Ok(self.get_property(handle, key)?.is_some()
                || self.is_declared_for_indexes(&*self.get_live_instance(index)?, key)),
            None => Ok(false),
            Some(handle) => Ok(self.has_remote_method(handle, key)),
        }
    }

    fn set_property(&self, handle: u64, key: Atom, value: Value) -> JsResult<()> {
        self.set_field(&self.require_assignable(handle, key)?, key, value)
    }

    fn set_through_object(&self, object: &Value, key: Atom, value: Value, receiver: &Value) -> JsResult<()> {
        let arguments = [object.clone(), self.context.new_key(key)?, value, receiver.clone()];
        self.application.helpers.set_through_object.apply(&arguments).map(drop)
    }

    fn define_property(&self, handle: u64, key: Atom, value: Option<Value>) -> JsResult<()> {
        self.define_field(&self.require_assignable(handle, key)?, key, value)
    }

    fn list_keys(&self, handle: u64) -> JsResult<Vec<OwnedAtom>> {
        match self.tables.decode_handle(handle) {
            Some(Handle::Instance(index)) => {
                let instance = self.get_live_instance(index)?;
                let mut keys = self.list_fields(&instance)?;
                keys.retain(|key| !self.is_membership_hidden(&instance, key.as_atom()));
                Ok(keys)
            }
            Some(handle) => Err(self.refuse_use(handle, "cannot be enumerated or spread")),
            None => Ok(Vec::new()),
        }
    }

    fn track_rejection(&self, promise: Value, is_handled: bool) {
        self.tables.track_rejection(promise, is_handled);
    }

    fn track_conversion(&self, promise: &Value) {
        self.require_await(promise, Some(Origin::Conversion));
    }

    fn track_constant_comparison(&self, constant: &Value, copy: &Value) {
        self.check_constant_comparison(constant, copy);
    }

    fn start_strand(&self, parent: u32, function: &Value, is_awaited: bool) -> u32 {
        self.current_frame
            .borrow()
            .as_ref()
            .map_or(0, |frame| self.races.start_strand(frame, parent, function, is_awaited))
    }

    fn start_generator_step(&self, parent: u32, generator: &Value) -> u32 {
        self.current_frame
            .borrow()
            .as_ref()
            .map_or(0, |frame| self.races.start_generator_step(frame, parent, generator))
    }

    fn track_strand(&self, event: StrandEvent, strand: u32) -> u32 {
        self.current_frame.borrow().as_ref().map_or(0, |frame| self.races.handle_strand_event(frame, event, strand))
    }

    fn track_access(&self, object: &Value, atom: Option<Atom>, key: &Value, is_write: bool) {
        if let Some(frame) = &*self.current_frame.borrow() {
            self.races.record_nested_access(frame, object, atom, key, is_write);
        }
    }
}

impl Runner<'_> {
    /// Requires [`Native::is_async`].
    pub(super) fn call_async_native(
        &self,
        native: Native,
        data: &Value,
        this: &Value,
        arguments: &[Value],
    ) -> JsResult<NativeResult> {
        let undefined = self.context.new_undefined();
        let [first, second, third] = std::array::from_fn(|index| arguments.get(index).unwrap_or(&undefined));
        let settle = |name: Option<&'static str>| move |value| NativeResult::Settled(value, name.map(Origin::Function));
        let operation = match native {
            Native::InvokeMethod => return self.invoke_method(this, data, arguments),
            Native::CounterGet => return self.read_count(this, "Counter").map(settle(Some("Counter.get"))),
            Native::CounterSet => return self.set_counter(this, first).map(settle(None)),
            Native::ListAppend => {
                self.check_argument_count(arguments, 1, "PersistentList.append")?;
                return self.append_to_list(this, first).map(settle(None));
            }
            Native::ListGetLength => return self.read_count(this, LIST).map(settle(Some("PersistentList.getLength"))),
            Native::Create => self.prepare_creation(first, second, third),
            Native::Facet => self.prepare_facet(first, second),
            Native::Revoke => self.prepare_revocation(first),
            Native::CancelTimer => self.prepare_cancellation(first),
            Native::CreateJob => self.prepare_job_of_root(arguments),
            Native::CountObjects => self.prepare_object_count(first, second),
            Native::CreateInVat => self.prepare_creation_in_vat(first, second, third),
            Native::ListObjects => self.prepare_object_list(first, second, third),
            Native::GetRefStatus => {
                self.require_target(first, "getRefStatus").map(|target| Operation::GetStatus { target })
            }
            Native::MapGet => self.prepare_lookup(this, first, CollectionOperation::Get),
            Native::MapHas => self.prepare_lookup(this, first, CollectionOperation::Has),
            Native::MapGetSize => self.prepare_size_read(this),
            Native::MapScan => {
                let options =
                    self.parse_options(first, ["start", "end", "limit", "reverse", "prefix"], "PersistentMap.scan")?;
                self.prepare_map_scan(this, options.each_ref())
            }
            Native::ListSlice => self.prepare_list_slice(this, first, second),
            _ => unreachable!("native={native:?} returns no promise"),
        };
        operation.map(NativeResult::Operation)
    }

    pub(super) fn convert_result(&self, result: NativeResult) -> JsResult<Value> {
        match result {
            NativeResult::Value(value) => Ok(value),
            NativeResult::Settled(value, origin) => {
                let promise = self.context.new_resolved_promise(&value)?;
                self.require_await(&promise, origin);
                Ok(promise)
            }
            NativeResult::Operation(operation) => self.submit_operation(operation),
        }
    }

    fn require_assignable(&self, handle: u64, key: Atom) -> JsResult<Rc<Instance>> {
        let Some(Handle::Instance(index)) = self.tables.decode_handle(handle) else {
            let name = self.describe_key(key);
            let message = format!("cannot change property {name:?} of a reference, a Counter or a collection");
            return Err(self.fail(ErrorCode::InvalidValue, message));
        };
        let instance = self.get_live_instance(index)?;
        if self.is_membership_hidden(&instance, key) {
            let message =
                format!("only joinIndex and leaveIndex can change {}.indexMemberships", self.get_class(&instance).name);
            return Err(self.fail(ErrorCode::InvalidValue, message));
        }
        Ok(instance)
    }

    pub(super) fn require_instance(&self, value: &Value, function: &str) -> JsResult<Rc<Instance>> {
        match self.tables.get_handle(value) {
            Some(Handle::Instance(index)) => self.get_live_instance(index),
            _ => Err(self.fail(ErrorCode::InvalidArgument, format!("{function}: the argument must be `this`"))),
        }
    }

    /// Accepts a reference or `this`.
    pub(super) fn require_target(&self, value: &Value, function: &str) -> JsResult<Reference> {
        match self.tables.get_handle(value) {
            Some(Handle::Reference(index)) => Ok(self.tables.references.borrow()[index].reference),
            Some(Handle::Instance(index)) => Ok(self.get_live_instance(index)?.get_own_reference()),
            _ => Err(self.fail(ErrorCode::InvalidArgument, format!("{function}: expected a reference or `this`"))),
        }
    }

    pub(super) fn require_array(&self, value: &Value, name: &str) -> JsResult<Arguments> {
        if value.get_kind() != Kind::Array || value.get_length()? > u16::MAX.into() {
            return Err(
                self.fail(ErrorCode::InvalidArgument, format!("{name} must be an array of at most 65535 elements"))
            );
        }
        value.elements()?.collect()
    }

    pub(super) fn require_integer(&self, value: &Value, name: &str) -> JsResult<i64> {
        match value.get_kind() {
            Kind::Number(number) if number.abs() <= MAX_SAFE_INTEGER as f64 && number as i64 as f64 == number => {
                Ok(number as i64)
            }
            _ => Err(self.fail(ErrorCode::InvalidArgument, format!("{name} must be a safe integer"))),
        }
    }

    /// Like [`Self::require_integer`], but accepts `undefined` and `infinity` as "no bound".
    pub(super) fn get_bound(&self, value: &Value, infinity: f64, name: &str) -> JsResult<Option<i64>> {
        match value.get_kind() {
            Kind::Undefined => Ok(None),
            Kind::Number(number) if number == infinity => Ok(None),
            _ => self.require_integer(value, name).map(Some),
        }
    }

    /// Returns the properties `names` of an optional options object, which must have no others.
    pub(super) fn parse_options<const COUNT: usize>(
        &self,
        options: &Value,
        names: [&str; COUNT],
        function: &str,
    ) -> JsResult<[Value; COUNT]> {
        let refuse = |cause: &str| self.fail(ErrorCode::InvalidArgument, format!("{function}: {cause}"));
        let mut values = std::array::from_fn(|_| self.context.new_undefined());
        match options.get_kind() {
            Kind::Undefined => return Ok(values),
            Kind::Plain => {}
            _ => return Err(refuse("the options must be a plain object")),
        }
        for key in options.list_keys()? {
            let name = self.describe_key(key.as_atom());
            let index = (names.iter().position(|known_name| *known_name == name))
                .ok_or_else(|| refuse(&format!("unknown option {name:?}, expected one of {names:?}")))?;
            values[index] = options.get(key.as_atom())?;
        }
        Ok(values)
    }

    fn check_argument_count(&self, arguments: &[Value], max_count: usize, function: &str) -> JsResult<()> {
        if arguments.len() > max_count {
            let message = format!("{function}: expected at most {max_count} arguments, got {}", arguments.len());
            return Err(self.fail(ErrorCode::InvalidArgument, message));
        }
        Ok(())
    }

    pub(super) fn describe_key(&self, key: Atom) -> String {
        let name = self.context.new_key(key).ok().filter(|name| name.get_kind() == Kind::String);
        name.and_then(|name| name.to_text().ok()).unwrap_or_else(|| "[symbol]".into())
    }

    /// Returns the class and the id of the target, which are not a credential.
    pub(super) fn describe_reference(&self, reference: &Reference) -> String {
        let class = self.application.get_class(reference.class).map_or("Object", |class| &class.name);
        format!("{class}({}/{})", reference.timeline, reference.object)
    }

    /// Implements `Math.random()`.
    fn draw_fraction(&self) -> JsResult<f64> {
        let object = self.get_current_frame()?.instance.reference.object;
        let mut generators = self.math_generators.borrow_mut();
        let generator = generators.entry(object).or_insert_with(|| Generator::for_object(self.invocation.seed, object));
        Ok(generator.generate_fraction())
    }

    fn write_console(&self, level: &Value, text: &Value) -> JsResult<()> {
        let level = match level.get_kind() {
            Kind::Number(0.0) => ConsoleLevel::Debug,
            Kind::Number(1.0) => ConsoleLevel::Info,
            Kind::Number(2.0) => ConsoleLevel::Warn,
            _ => ConsoleLevel::Error,
        };
        let instance = &self.get_current_frame()?.instance;
        let line = ConsoleLine {
            level,
            text: sanitize_text(text.to_text()?),
            timeline: instance.reference.timeline,
            object: instance.reference.object,
            class_name: self.get_class(instance).name.clone(),
            call_id: None,
        };
        self.tables.console_lines.borrow_mut().push(line);
        Ok(())
    }
}
