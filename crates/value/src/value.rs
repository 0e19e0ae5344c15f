//! Values as owned trees.

use std::ops::Index;

use bytes::Bytes;
use num_bigint::BigInt;
use vatline_model::{Reference, Token};

use crate::{Item, MAX_DEPTH, Reader, Text, ValueError, Writer, writer::convert_to_safe_integer};

/// Any value that an application can store or pass. Equality of numbers follows `f64`, so NaN differs from itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Value {
    #[default]
    Undefined,
    Null,
    Bool(bool),
    Number(f64),
    BigInt(BigInt),
    String(Text),
    Bytes(Vec<u8>),
    /// The value of `getTime()`: an integer, or NaN for the invalid date.
    Date(f64),
    Array(Vec<Value>),
    Object(Vec<(Text, Value)>),
    Map(Vec<(Value, Value)>),
    Set(Vec<Value>),
    /// A reference as it exists inside the cluster. Clients neither receive nor send it.
    Reference(Reference),
    /// A reference as it exists outside the cluster.
    Token(Token),
}

impl Value {
    pub fn from_object<Key: Into<Text>>(entries: impl IntoIterator<Item = (Key, Value)>) -> Self {
        Self::Object(entries.into_iter().map(|(key, value)| (key.into(), value)).collect())
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, ValueError> {
        let mut reader = Reader::new(encoded);
        let value = Self::read(&mut reader, 0)?;
        reader.finish().map(|()| value)
    }

    pub fn encode(&self) -> Result<Bytes, ValueError> {
        let mut writer = Writer::new();
        self.write(&mut writer, 0)?;
        writer.check_size().map(|()| writer.finish())
    }

    /// Encodes `elements` as an array, such as the arguments of a call.
    pub fn encode_array(elements: &[Value]) -> Result<Bytes, ValueError> {
        let mut writer = Writer::with_capacity(64);
        writer.write_array_header(elements.len());
        elements.iter().try_for_each(|element| element.write(&mut writer, 1))?;
        writer.check_size().map(|()| writer.finish())
    }

    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(value) = self { Some(*value) } else { None }
    }

    pub fn as_f64(&self) -> Option<f64> {
        if let Self::Number(number) = self { Some(*number) } else { None }
    }

    /// Returns a number that is a safe integer.
    pub fn as_i64(&self) -> Option<i64> {
        // Adding 0 turns -0 into 0.
        convert_to_safe_integer(self.as_f64()? + 0.0)
    }

    pub fn as_u64(&self) -> Option<u64> {
        self.as_i64()?.try_into().ok()
    }

    /// Returns a string that has no lone surrogate.
    pub fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { text.as_str() } else { None }
    }

    pub fn as_bytes(&self) -> Option<&[u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }

    pub fn as_array(&self) -> Option<&[Value]> {
        if let Self::Array(elements) = self { Some(elements) } else { None }
    }

    pub fn as_token(&self) -> Option<Token> {
        if let Self::Token(token) = self { Some(*token) } else { None }
    }

    pub fn as_reference(&self) -> Option<Reference> {
        if let Self::Reference(reference) = self { Some(*reference) } else { None }
    }

    /// Returns the value of a plain object's `key`.
    pub fn get(&self, key: &str) -> Option<&Value> {
        let Self::Object(entries) = self else { return None };
        entries.iter().rfind(|(entry_key, _)| entry_key.as_wtf8() == key.as_bytes()).map(|(_, value)| value)
    }

    pub(crate) fn read(reader: &mut Reader<'_>, depth: usize) -> Result<Self, ValueError> {
        let read_child = |reader: &mut Reader<'_>| Self::read(reader, depth + 1);
        Ok(match reader.read_item()? {
            Item::Array(_) | Item::Object(_) | Item::Map(_) | Item::Set(_) if depth == MAX_DEPTH => {
                return Err(ValueError::TooDeep);
            }
            Item::Undefined => Self::Undefined,
            Item::Null => Self::Null,
            Item::Bool(value) => Self::Bool(value),
            Item::Integer(integer) => Self::Number(integer as f64),
            Item::Float(number) => Self::Number(number),
            Item::BigInt(integer) => Self::BigInt(integer),
            Item::String(wtf8) => Self::String(Text::from_valid_wtf8(wtf8)),
            Item::Bytes(bytes) => Self::Bytes(bytes.to_vec()),
            Item::Date(time_ms) => Self::Date(time_ms),
            Item::Array(count) => Self::Array(collect_results(count, || read_child(reader))?),
            Item::Object(count) => Self::Object(collect_results(count, || {
                Ok((Text::from_valid_wtf8(reader.read_key()?), read_child(reader)?))
            })?),
            Item::Map(count) => Self::Map(collect_results(count, || Ok((read_child(reader)?, read_child(reader)?)))?),
            Item::Set(count) => Self::Set(collect_results(count, || read_child(reader))?),
            Item::Reference(reference) => Self::Reference(reference),
            Item::Token(token) => Self::Token(token),
        })
    }

    fn write(&self, writer: &mut Writer, depth: usize) -> Result<(), ValueError> {
        match self {
            Self::Array(_) | Self::Object(_) | Self::Map(_) | Self::Set(_) if depth == MAX_DEPTH => {
                return Err(ValueError::TooDeep);
            }
            Self::Undefined => writer.write_undefined(),
            Self::Null => writer.write_null(),
            Self::Bool(value) => writer.write_bool(*value),
            Self::Number(number) => writer.write_number(*number),
            Self::BigInt(integer) => writer.write_bigint(integer)?,
            Self::String(text) => writer.write_string(text.as_wtf8()),
            Self::Bytes(bytes) => writer.write_bytes(bytes),
            Self::Date(time_ms) => writer.write_date(*time_ms),
            Self::Array(elements) => {
                writer.write_array_header(elements.len());
                elements.iter().try_for_each(|element| element.write(writer, depth + 1))?;
            }
            Self::Object(entries) => {
                writer.write_object_header(entries.len());
                for (key, value) in entries {
                    writer.write_string(key.as_wtf8());
                    value.write(writer, depth + 1)?;
                }
            }
            Self::Map(entries) => {
                writer.write_map_header(entries.len());
                for (key, value) in entries {
                    key.write(writer, depth + 1)?;
                    value.write(writer, depth + 1)?;
                }
            }
            Self::Set(elements) => {
                writer.write_set_header(elements.len());
                elements.iter().try_for_each(|element| element.write(writer, depth + 1))?;
            }
            Self::Reference(reference) => writer.write_reference(reference),
            Self::Token(token) => writer.write_token(token),
        }
        Ok(())
    }
}

/// Does not reserve `count` elements, because nested headers can each declare the whole input.
fn collect_results<T>(count: usize, mut read: impl FnMut() -> Result<T, ValueError>) -> Result<Vec<T>, ValueError> {
    (0..count).map(|_| read()).collect()
}

static UNDEFINED: Value = Value::Undefined;

/// Gives `undefined` for a missing key, as JavaScript does.
impl Index<&str> for Value {
    type Output = Value;

    fn index(&self, key: &str) -> &Value {
        self.get(key).unwrap_or(&UNDEFINED)
    }
}

/// Gives `undefined` for a missing element, as JavaScript does.
impl Index<usize> for Value {
    type Output = Value;

    fn index(&self, index: usize) -> &Value {
        self.as_array().and_then(|elements| elements.get(index)).unwrap_or(&UNDEFINED)
    }
}

macro_rules! implement_from {
    ($variant:ident: $($source:ty),+) => {
        $(impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        })+
    };
}

implement_from!(Bool: bool);
implement_from!(Number: f64, i32, u32);
implement_from!(BigInt: BigInt);
implement_from!(String: Text, String, &str);
implement_from!(Bytes: Bytes, &[u8]);
implement_from!(Reference: Reference);
implement_from!(Token: Token);

macro_rules! implement_from_wide_integer {
    ($($source:ty),+) => {
        $(/// Gives a number if it is a safe integer and a `bigint` otherwise, so that it is never rounded.
        impl From<$source> for Value {
            fn from(integer: $source) -> Self {
                match convert_to_safe_integer(integer as f64) {
                    Some(_) => Self::Number(integer as f64),
                    None => Self::BigInt(integer.into()),
                }
            }
        })+
    };
}

implement_from_wide_integer!(i64, u64, usize);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Undefined, Into::into)
    }
}

impl<T: Into<Value>> From<Vec<T>> for Value {
    fn from(elements: Vec<T>) -> Self {
        elements.into_iter().collect()
    }
}

impl<T: Into<Value>> FromIterator<T> for Value {
    fn from_iter<Elements: IntoIterator<Item = T>>(elements: Elements) -> Self {
        Self::Array(elements.into_iter().map(Into::into).collect())
    }
}
