//! Converts between JavaScript values and the value format.

use std::slice;

use bytes::Bytes;
use smallvec::SmallVec;
use vatline_model::{CellValue, ENCODED_UNDEFINED, ErrorCode, Key};
use vatline_value::{BigInt, Item, MAX_BIGINT_BYTES, MAX_DEPTH, MAX_VALUE_BYTES, Reader, Scalar, ValueError, Writer};

use super::{
    Runner,
    identity::{Annotation, ObjectGraph, SharedObjects},
    scheduler::Arguments,
    tables::Handle,
};
use crate::quickjs::{JsResult, Kind, Resource, Thrown, Value};

/// The clock is checked each time the output has advanced by this much.
const CLOCK_CHECK_INTERVAL_BYTES: usize = 4096;
const ACCESSOR_MESSAGE: &str = "an accessor cannot be stored or passed";
/// A larger scratch buffer is freed after use.
const MAX_SCRATCH_BYTES: usize = 64 << 10;

/// Returns the name of the value that is being encoded, such as `Account.tags`, for an error message.
pub type DescribeRoot<'a> = &'a dyn Fn() -> String;

enum EncodeError {
    Thrown,
    /// `path` leads from the root to the value, and is built while the recursion unwinds.
    Invalid {
        path: String,
        cause: String,
    },
    Limit(String),
}

impl From<Thrown> for EncodeError {
    fn from(_: Thrown) -> Self {
        Self::Thrown
    }
}

impl EncodeError {
    fn new_invalid(cause: impl Into<String>) -> Self {
        Self::Invalid { path: String::new(), cause: cause.into() }
    }

    fn within(mut self, describe_step: impl FnOnce() -> String) -> Self {
        if let Self::Invalid { path, .. } = &mut self {
            path.insert_str(0, &describe_step());
        }
        self
    }
}

struct Encoder<'a, 'runner> {
    runner: &'a Runner<'runner>,
    writer: &'a mut Writer,
    graph: Option<&'a mut ObjectGraph>,
    max_bytes: usize,
    next_check_bytes: usize,
    /// The identities of the enclosing containers.
    ancestors: SmallVec<[Option<usize>; 8]>,
}

struct Decoder<'a> {
    reader: Reader<'a>,
    annotation: Option<(&'a Annotation, &'a mut SharedObjects)>,
}

impl Runner<'_> {
    /// Passes the encoding of `value` to `action`, and adds its objects to `graph`.
    pub(super) fn with_encoding<T>(
        &self,
        value: &Value,
        max_bytes: usize,
        describe_root: DescribeRoot,
        graph: Option<&mut ObjectGraph>,
        action: impl FnOnce(&[u8]) -> T,
    ) -> JsResult<T> {
        let mut writer = self.tables.scratch_writer.take();
        writer.clear();
        if let Err(error) = encode_root(self, &mut writer, value, max_bytes, graph) {
            return Err(match error {
                EncodeError::Thrown => Thrown,
                EncodeError::Invalid { path, cause } => {
                    self.fail(ErrorCode::InvalidValue, format!("{}{path}: {cause}", describe_root()))
                }
                EncodeError::Limit(cause) => {
                    self.fail(ErrorCode::LimitExceeded, format!("{}: {cause}", describe_root()))
                }
            });
        }
        let result = action(writer.as_slice());
        if writer.len() <= MAX_SCRATCH_BYTES {
            self.tables.scratch_writer.set(writer);
        }
        Ok(result)
    }

    /// Returns the encoding of `value` if it has one. Unlike the other methods, it does not end the execution otherwise.
    pub(super) fn encode_if_valid(&self, value: &Value) -> Option<CellValue> {
        self.try_encode(value, MAX_VALUE_BYTES).ok()?.ok()
    }

    /// Returns the encoding of `value`, or the reason why it has none.
    pub(super) fn try_encode(&self, value: &Value, max_bytes: usize) -> JsResult<Result<CellValue, String>> {
        let mut writer = Writer::new();
        match encode_root(self, &mut writer, value, max_bytes, None) {
            Ok(()) => Ok(Ok(CellValue::copy_from_slice(writer.as_slice()))),
            Err(EncodeError::Thrown) => Err(Thrown),
            Err(EncodeError::Invalid { cause, .. } | EncodeError::Limit(cause)) => Ok(Err(cause)),
        }
    }

    /// Returns whether the encoding of `value` reaches the object with `identity`.
    pub(super) fn contains_object(&self, value: &Value, identity: usize) -> bool {
        self.list_identities(value).contains(&identity)
    }

    /// Returns the identities of the mutable objects in `value`, in the order of its encoding.
    pub(super) fn list_identities(&self, value: &Value) -> Vec<usize> {
        let mut graph = ObjectGraph::default();
        let _ = encode_root(self, &mut Writer::new(), value, MAX_VALUE_BYTES, Some(&mut graph));
        graph.list_identities()
    }

    pub(super) fn encode_value(&self, value: &Value, max_bytes: usize, describe_root: DescribeRoot) -> JsResult<Bytes> {
        if value.is_undefined() {
            return Ok(Bytes::from_static(ENCODED_UNDEFINED));
        }
        self.with_encoding(value, max_bytes, describe_root, None, Bytes::copy_from_slice)
    }

    /// Returns the encoding of `value`, with its annotation if it needs one.
    pub(super) fn encode_cell(
        &self,
        value: &Value,
        max_bytes: usize,
        describe_root: DescribeRoot,
    ) -> JsResult<CellValue> {
        let mut graph = ObjectGraph::default();
        let cell = self.with_encoding(value, max_bytes, describe_root, Some(&mut graph), CellValue::copy_from_slice)?;
        match graph.compute_annotations(|_| Key::default()).pop_first() {
            Some((_, annotation)) => self.annotate_cell(&annotation, &cell, max_bytes, describe_root),
            None => Ok(cell),
        }
    }

    pub(super) fn annotate_cell(
        &self,
        annotation: &Annotation,
        encoded: &[u8],
        max_bytes: usize,
        describe_root: DescribeRoot,
    ) -> JsResult<CellValue> {
        Some(annotation.create_cell(encoded)).filter(|cell| cell.len() <= max_bytes).ok_or_else(|| {
            self.fail(ErrorCode::LimitExceeded, format!("{}: {}", describe_root(), describe_size_limit(max_bytes)))
        })
    }

    pub(super) fn encode_arguments(
        &self,
        arguments: &[Value],
        max_bytes: usize,
        describe_root: DescribeRoot,
    ) -> JsResult<Bytes> {
        let cell = self.encode_cell(&self.context.new_array(arguments.iter().cloned())?, max_bytes, describe_root)?;
        Ok(Bytes::copy_from_slice(&cell))
    }

    /// Returns a value that is equal to `value` and shares nothing mutable with it.
    pub(super) fn copy_value(&self, value: &Value, describe_root: DescribeRoot) -> JsResult<Value> {
        let is_immutable = match value.get_kind() {
            Kind::Undefined | Kind::Null | Kind::Boolean(_) | Kind::Number(_) | Kind::BigInt | Kind::String => true,
            Kind::Host(bits) => matches!(self.tables.decode_handle(bits), Some(Handle::Reference(_))),
            _ => false,
        };
        if is_immutable {
            return Ok(value.clone());
        }
        self.decode_value(&self.encode_cell(value, MAX_VALUE_BYTES, describe_root)?)
    }

    /// Implements `structuredClone`. Its result has an identity of its own in any JavaScript, even for a constant.
    pub(super) fn clone_value(&self, value: &Value) -> JsResult<Value> {
        let describe_root = || "structuredClone: value".into();
        if !value.is_object() {
            return self.copy_value(value, &describe_root);
        }
        let cell = self.encode_cell(value, MAX_VALUE_BYTES, &describe_root)?;
        match Annotation::split_cell(&cell) {
            Some((Some(mut annotation), encoded)) => {
                annotation.constant_offsets.clear();
                self.decode_value(&annotation.create_cell(encoded))
            }
            _ => self.decode_value(&cell),
        }
    }

    /// Decodes a value, which can have an annotation.
    pub(super) fn decode_value(&self, cell: &[u8]) -> JsResult<Value> {
        self.decode_linked_value(cell, &mut SharedObjects::default())
    }

    /// Returns the value of `cell` if it has a fixed size, and therefore no annotation. Most fields do.
    #[inline]
    pub(super) fn decode_scalar(&self, cell: &[u8]) -> JsResult<Option<Value>> {
        let Some(scalar) = Scalar::decode(cell) else { return Ok(None) };
        Ok(Some(match scalar {
            Scalar::Bool(value) => self.context.new_boolean(value),
            Scalar::Integer(integer) => self.new_integer(integer),
            Scalar::Reference(reference) => self.new_reference(reference)?,
        }))
    }

    /// Decodes one of the cells that have `shared_objects` in common.
    pub(super) fn decode_linked_value(&self, cell: &[u8], shared_objects: &mut SharedObjects) -> JsResult<Value> {
        self.with_decoder(cell, shared_objects, |decoder| self.read_value(decoder, 0))
    }

    pub(super) fn decode_arguments(&self, cell: &[u8]) -> JsResult<Arguments> {
        self.with_decoder(cell, &mut SharedObjects::default(), |decoder| match decoder.reader.read_item() {
            Ok(Item::Array(count)) => self.read_values(decoder, count, 0),
            _ => Err(self.fail(ErrorCode::InvalidArgument, "the arguments must be an array")),
        })
    }

    #[inline]
    fn with_decoder<T>(
        &self,
        cell: &[u8],
        shared_objects: &mut SharedObjects,
        read: impl FnOnce(&mut Decoder) -> JsResult<T>,
    ) -> JsResult<T> {
        let (annotation, encoded) = Annotation::split_cell(cell).ok_or_else(|| self.fail_on_malformed("a value"))?;
        let annotation = annotation.as_ref().map(|annotation| (annotation, shared_objects));
        read(&mut Decoder { reader: Reader::new(encoded), annotation })
    }

    #[inline]
    fn read_value(&self, decoder: &mut Decoder, depth: usize) -> JsResult<Value> {
        self.context.check_interrupt()?;
        let offset = decoder.reader.offset() as u32;
        let value = self.read_tree(decoder, depth)?;
        let Some((annotation, shared_objects)) = &mut decoder.annotation else { return Ok(value) };
        if annotation.prototypeless_offsets.contains(&offset) {
            value.remove_prototype()?;
        }
        if annotation.constant_offsets.contains(&offset) {
            value.mark_constant_copy();
        }
        for index in annotation.holes.get(&offset).into_iter().flatten().cloned().flatten() {
            self.application.helpers.delete_property.apply(&[value.clone(), self.new_integer(index.into())])?;
        }
        Ok(match annotation.shared_ids.get(&offset) {
            Some(&id) => shared_objects.entry(id).or_insert(value).clone(),
            None => value,
        })
    }

    fn read_tree(&self, decoder: &mut Decoder, depth: usize) -> JsResult<Value> {
        let (context, helpers) = (self.context, &self.application.helpers);
        match decoder.reader.read_item().map_err(|error| self.fail_on_decoding(&error))? {
            Item::Undefined => Ok(context.new_undefined()),
            Item::Null => Ok(context.new_null()),
            Item::Bool(value) => Ok(context.new_boolean(value)),
            Item::Integer(integer) => Ok(self.new_integer(integer)),
            Item::Float(number) => Ok(context.new_number(number)),
            Item::BigInt(integer) => {
                context.budget().expect_bigints();
                helpers.parse_bigint.apply(&[context.new_string(integer.to_str_radix(16))?])
            }
            Item::String(text) => context.new_string(text),
            Item::Bytes(bytes) => context.new_bytes(bytes),
            Item::Date(time_ms) => context.new_date(time_ms),
            Item::Reference(reference) => self.new_reference(reference),
            Item::Token(_) => Err(self.fail(ErrorCode::InvalidValue, "a value inside the cluster contains a token")),
            _ if depth == MAX_DEPTH => Err(self.fail_on_decoding(&ValueError::TooDeep)),
            Item::Array(count) => self.read_array(decoder, count, depth).map(Value::mark_copy),
            Item::Set(count) => helpers.create_set.apply(&[self.read_array(decoder, count, depth)?]),
            Item::Map(count) => helpers.create_map.apply(&[self.read_array(decoder, 2 * count, depth)?]),
            Item::Object(count) => {
                let object = context.new_object()?;
                for _ in 0..count {
                    let key =
                        context.new_atom(decoder.reader.read_key().map_err(|error| self.fail_on_decoding(&error))?)?;
                    object.define(key.as_atom(), self.read_value(decoder, depth + 1)?)?;
                }
                Ok(object.mark_copy())
            }
        }
    }

    fn read_array(&self, decoder: &mut Decoder, count: usize, depth: usize) -> JsResult<Value> {
        self.context.new_array(self.read_values(decoder, count, depth)?)
    }

    /// Reads the contents of a container at `depth`.
    fn read_values(&self, decoder: &mut Decoder, count: usize, depth: usize) -> JsResult<Arguments> {
        self.check_value_count(count)?;
        let mut values = Arguments::with_capacity(count);
        for _ in 0..count {
            values.push(self.read_value(decoder, depth + 1)?);
        }
        Ok(values)
    }

    /// Applies the limit on blocks of the JavaScript heap to values that are collected outside it.
    pub(super) fn check_value_count(&self, count: usize) -> JsResult<()> {
        if count * size_of::<Value>() > self.settings.limits.block_bytes {
            self.context.budget().exhaust(Resource::Heap);
            return Err(Thrown);
        }
        Ok(())
    }

    #[cold]
    fn fail_on_decoding(&self, error: &ValueError) -> Thrown {
        let code = if error.code() == ErrorCode::LimitExceeded { error.code() } else { ErrorCode::InvalidValue };
        self.fail(code, error.to_string())
    }
}

fn describe_size_limit(max_bytes: usize) -> String {
    format!("the encoded value exceeds max_value_bytes={max_bytes}")
}

fn encode_root(
    runner: &Runner,
    writer: &mut Writer,
    value: &Value,
    max_bytes: usize,
    graph: Option<&mut ObjectGraph>,
) -> Result<(), EncodeError> {
    let next_check_bytes = CLOCK_CHECK_INTERVAL_BYTES;
    Encoder { runner, writer, graph, max_bytes, next_check_bytes, ancestors: SmallVec::new() }.write_value(value)
}

impl Encoder<'_, '_> {
    /// Adds the object that is about to be written to the graph.
    fn record_object(&mut self, object: &Value, kind: Kind) {
        if !matches!(kind, Kind::Plain | Kind::Array) && object.is_constant() {
            self.runner.has_copied_stateful_constant.set(true);
        }
        let (Some(graph), Some(identity)) = (&mut self.graph, object.get_identity()) else { return };
        let has_constant_origin = object.is_constant_or_its_copy();
        if has_constant_origin {
            graph.add_constant(self.writer.len());
        }
        // Decoded objects are mutable. If the copies of a frozen constant were one object, a change would affect all.
        if !(has_constant_origin && object.is_constant()) {
            graph.add_mutable_object(identity, self.writer.len());
            if self.runner.application.snapshot.is_some() && object.is_changed_later() {
                graph.changed_objects.push((identity, graph.cell_index));
            }
        }
        if kind == Kind::Plain && !object.has_prototype() {
            graph.add_prototypeless_object(self.writer.len());
        }
    }

    /// The format has room only for the contents of `object`.
    fn refuse_other_properties(&self, object: &Value) -> Result<(), EncodeError> {
        let Some(mut key) = object.find_named_property() else { return Ok(()) };
        if object.get_kind() == Kind::Plain {
            let name = self.runner.application.helpers.find_hidden_data.apply(slice::from_ref(object))?;
            if name.is_undefined() {
                return Ok(());
            }
            key = name.to_atom()?;
        }
        let error = EncodeError::new_invalid(match object.get_kind() {
            Kind::Plain => {
                "a property that is not enumerable cannot be stored or passed: make it enumerable, or spread the object"
            }
            _ => "a property of an array, a Uint8Array, a Date, a Map or a Set cannot be stored or passed",
        });
        Err(error.within(|| format!(".{}", self.runner.describe_key(key.as_atom()))))
    }

    fn write_value(&mut self, value: &Value) -> Result<(), EncodeError> {
        let (helpers, kind) = (&self.runner.application.helpers, value.get_kind());
        if matches!(kind, Kind::Array | Kind::Bytes | Kind::Date | Kind::Map | Kind::Plain | Kind::Set) {
            self.record_object(value, kind);
            self.refuse_other_properties(value)?;
        }
        match kind {
            Kind::Undefined => self.writer.write_undefined(),
            Kind::Null => self.writer.write_null(),
            Kind::Boolean(value) => self.writer.write_bool(value),
            Kind::Number(number) => self.writer.write_number(number),
            Kind::String => value.with_text(|text| self.writer.write_string(text))?,
            Kind::BigInt => {
                let parse = |hex: &[u8]| (hex.len() <= 2 * MAX_BIGINT_BYTES + 1).then(|| BigInt::parse_bytes(hex, 16));
                let integer = helpers.format_bigint.apply(slice::from_ref(value))?.with_text(parse)?.flatten();
                let result =
                    integer.map_or(Err(ValueError::BigIntTooLarge), |integer| self.writer.write_bigint(&integer));
                result.map_err(|error| EncodeError::Limit(error.to_string()))?;
            }
            Kind::Bytes => self.writer.write_bytes(&value.to_bytes()?),
            Kind::Date => match helpers.get_date_time.apply(slice::from_ref(value))?.get_kind() {
                Kind::Number(time_ms) => self.writer.write_date(time_ms),
                _ => self.writer.write_date(f64::NAN),
            },
            Kind::Array | Kind::Plain | Kind::Map | Kind::Set => self.write_container(value, kind)?,
            Kind::Host(_) | Kind::Symbol | Kind::Other => match self.runner.tables.get_reference(value) {
                Some(reference) => self.writer.write_reference(&reference),
                None => return Err(self.describe_unsupported(value)?),
            },
        }
        if self.writer.len() >= self.next_check_bytes { self.check_limits() } else { Ok(()) }
    }

    #[cold]
    fn check_limits(&mut self) -> Result<(), EncodeError> {
        if self.writer.len() > self.max_bytes {
            return Err(EncodeError::Limit(describe_size_limit(self.max_bytes)));
        }
        self.next_check_bytes = (self.writer.len() + CLOCK_CHECK_INTERVAL_BYTES).min(self.max_bytes + 1);
        self.runner.context.budget().check_clock();
        Ok(self.runner.context.check_interrupt()?)
    }

    #[cold]
    fn describe_unsupported(&self, value: &Value) -> JsResult<EncodeError> {
        let type_name = self.runner.application.helpers.describe_type.apply(slice::from_ref(value))?.to_text()?;
        Ok(EncodeError::new_invalid(match self.runner.tables.get_handle(value) {
            Some(Handle::Instance(_)) => format!("a {type_name} object is not a value: use getRef(this)"),
            Some(Handle::Attachment(_)) => format!("a {type_name} can only be a field of an object"),
            Some(Handle::Sender(_)) => "the result of send() or tryCall() is not a value".into(),
            _ if type_name == "Promise" => "a promise cannot be stored or passed: await it first".into(),
            _ => format!("a value of type {type_name} cannot be stored or passed"),
        }))
    }

    fn write_container(&mut self, container: &Value, kind: Kind) -> Result<(), EncodeError> {
        if self.ancestors.contains(&container.get_identity()) {
            return Err(EncodeError::new_invalid("the value contains a cycle"));
        }
        if self.ancestors.len() == MAX_DEPTH {
            return Err(EncodeError::Limit(ValueError::TooDeep.to_string()));
        }
        self.ancestors.push(container.get_identity());
        match kind {
            Kind::Plain => self.write_properties(container)?,
            Kind::Array => self.write_elements(container, Writer::write_array_header, |index| format!("[{index}]"))?,
            _ => {
                let contents = self.runner.application.helpers.list_contents.apply(slice::from_ref(container))?;
                if kind == Kind::Set {
                    self.write_elements(&contents, Writer::write_set_header, |index| format!(".values()[{index}]"))?;
                } else {
                    let describe = |index| format!(".{}()[{}]", ["keys", "values"][index % 2], index / 2);
                    self.write_elements(&contents, |writer, count| writer.write_map_header(count / 2), describe)?;
                }
            }
        }
        self.ancestors.pop();
        Ok(())
    }

    fn write_elements(
        &mut self,
        array: &Value,
        write_header: fn(&mut Writer, usize),
        describe_index: fn(usize) -> String,
    ) -> Result<(), EncodeError> {
        let (length, offset) = (array.get_length()?, self.writer.len());
        write_header(self.writer, length as usize);
        for index in 0..length {
            // A getter could change what has been encoded, or what the guards check afterwards.
            let element = array.get_own_element(index)?.ok_or_else(|| EncodeError::new_invalid(ACCESSOR_MESSAGE));
            if element.as_ref().is_ok_and(Value::is_undefined)
                && !array.has_own(self.runner.new_integer(index.into()).to_atom()?.as_atom())?
            {
                self.graph.iter_mut().for_each(|graph| graph.add_hole(offset, index));
            }
            let result = element.and_then(|element| self.write_value(&element));
            result.map_err(|error| error.within(|| describe_index(index as usize)))?;
        }
        Ok(())
    }

    fn write_properties(&mut self, object: &Value) -> Result<(), EncodeError> {
        let runner = self.runner;
        let keys = object.list_keys()?;
        self.writer.write_object_header(keys.len());
        for key in &keys {
            let name = runner.context.new_key(key.as_atom())?;
            if name.get_kind() == Kind::Symbol {
                return Err(EncodeError::new_invalid("a property with a symbol key cannot be stored or passed"));
            }
            name.with_text(|text| self.writer.write_string(text))?;
            let result = match object.get_own(key.as_atom())? {
                Some(value) => self.write_value(&value),
                None => Err(EncodeError::new_invalid(ACCESSOR_MESSAGE)),
            };
            result.map_err(|error| error.within(|| format!(".{}", runner.describe_key(key.as_atom()))))?;
        }
        Ok(())
    }
}
