//! The JSON form of values. What JSON lacks is an object with a single tag as its key.
//!
//! | Value | JSON |
//! |---|---|
//! | reference | `{"$ref": "<token>"}` |
//! | `undefined` | `{"$undefined": true}` |
//! | `bigint` | `{"$bigint": "-12"}` |
//! | `Uint8Array` | `{"$bytes": "<base64>"}` |
//! | `Date` | `{"$date": "2027-01-07T12:00:00.000Z"}`; milliseconds outside the years 0 to 9999; `null` if invalid |
//! | `Map`, `Set` | `{"$map": [[key, value]]}`, `{"$set": [element]}` |
//! | NaN, infinities, -0 | `{"$number": "NaN"}`, `"Infinity"`, `"-Infinity"`, `"-0"` |
//! | string with a lone surrogate | `{"$utf16": [55357]}` |
//! | object that would read as a tag, or with such a string as a key | `{"$object": [[key, value]]}` |

use base64::{Engine, engine::general_purpose::STANDARD};
use chrono::{DateTime, Datelike, SecondsFormat};
use serde_json::{Value as Json, json};

use crate::{
    MAX_BIGINT_BYTES, MAX_DATE_MS, Text, Value, ValueError, format_token, parse_token, writer::convert_to_safe_integer,
};

/// Each tag with a description of its contents.
const TAGS: [(&str, &str); 10] = [
    ("$ref", "a token"),
    ("$undefined", "true"),
    ("$bigint", "a string of decimal digits"),
    ("$bytes", "a base64 string"),
    ("$date", "an RFC 3339 string, integer milliseconds or null"),
    ("$map", "an array of [key, value] pairs"),
    ("$set", "an array"),
    ("$number", r#""NaN", "Infinity", "-Infinity" or "-0""#),
    ("$utf16", "an array of UTF-16 code units"),
    ("$object", "an array of [string, value] pairs"),
];
const SPECIAL_NUMBERS: [(&str, f64); 4] =
    [("NaN", f64::NAN), ("Infinity", f64::INFINITY), ("-Infinity", f64::NEG_INFINITY), ("-0", -0.0)];

impl Value {
    /// Converts to tagged JSON. A bare [`Value::Reference`] becomes a description that is not a credential.
    pub fn to_json(&self) -> Json {
        match self {
            Self::Undefined => create_tagged("$undefined", true),
            Self::Null => Json::Null,
            Self::Bool(value) => Json::Bool(*value),
            Self::Number(number) => convert_number(*number),
            Self::BigInt(integer) => create_tagged("$bigint", integer.to_string()),
            Self::String(text) => convert_text(text),
            Self::Bytes(bytes) => create_tagged("$bytes", STANDARD.encode(bytes)),
            Self::Date(time_ms) => create_tagged("$date", convert_date(*time_ms)),
            Self::Array(elements) => elements.iter().map(Self::to_json).collect(),
            Self::Object(entries) => convert_object(entries),
            Self::Map(entries) => create_tagged(
                "$map",
                Json::from_iter(entries.iter().map(|(key, value)| [key.to_json(), value.to_json()])),
            ),
            Self::Set(elements) => create_tagged("$set", Json::from_iter(elements.iter().map(Self::to_json))),
            Self::Reference(reference) => {
                let mut description = json!({"timeline": reference.timeline, "object": reference.object.to_string()});
                if let Some(facet) = reference.get_facet() {
                    description["facet"] = facet.number.to_string().into();
                }
                create_tagged("$ref", description)
            }
            Self::Token(token) => create_tagged("$ref", format_token(token)),
        }
    }

    /// Converts from tagged JSON. An object whose only key is not a known tag, such as `$schema`, is a plain object.
    pub fn from_json(json: &Json) -> Result<Self, ValueError> {
        Ok(match json {
            Json::Null => Self::Null,
            Json::Bool(value) => Self::Bool(*value),
            Json::Number(number) => Self::Number(number.as_f64().expect("every JSON number converts to f64")),
            Json::String(text) => text.as_str().into(),
            Json::Array(elements) => Self::Array(parse_elements(elements)?),
            Json::Object(entries) => match entries.keys().next().and_then(|key| find_tag(key)) {
                Some((tag, expected)) if entries.len() == 1 => {
                    parse_tagged(tag, &entries[tag]).unwrap_or(Err(ValueError::InvalidTag { tag, expected }))?
                }
                _ => Self::Object(
                    entries
                        .iter()
                        .map(|(key, value)| Ok((key.as_str().into(), Self::from_json(value)?)))
                        .collect::<Result<_, ValueError>>()?,
                ),
            },
        })
    }
}

pub(crate) fn find_tag(key: &str) -> Option<(&'static str, &'static str)> {
    TAGS.into_iter().find(|(tag, _)| *tag == key)
}

fn create_tagged(tag: &str, contents: impl Into<Json>) -> Json {
    Json::from_iter([(tag, contents.into())])
}

fn convert_number(number: f64) -> Json {
    let is_same = |special: f64| special.to_bits() == number.to_bits() || (special.is_nan() && number.is_nan());
    match SPECIAL_NUMBERS.into_iter().find(|&(_, special)| is_same(special)) {
        Some((name, _)) => create_tagged("$number", name),
        None => convert_to_safe_integer(number).map_or_else(|| number.into(), Json::from),
    }
}

fn convert_text(text: &Text) -> Json {
    text.as_str().map_or_else(|| create_tagged("$utf16", text.to_utf16()), Json::from)
}

fn convert_date(time_ms: f64) -> Json {
    if time_ms.is_nan() {
        return Json::Null;
    }
    match DateTime::from_timestamp_millis(time_ms as i64).filter(|date| (0..=9999).contains(&date.year())) {
        Some(date) => date.to_rfc3339_opts(SecondsFormat::Millis, true).into(),
        None => (time_ms as i64).into(),
    }
}

pub(crate) fn is_plain_key(key: &str, entry_count: usize) -> bool {
    // serde_json refuses an object that starts with one of its reserved keys, or reads it as another value.
    (entry_count > 1 || find_tag(key).is_none()) && !key.starts_with("$serde_json::private::")
}

fn convert_object(entries: &[(Text, Value)]) -> Json {
    let is_plain_key = |key: &str| is_plain_key(key, entries.len());
    if entries.iter().all(|(key, _)| key.as_str().is_some_and(is_plain_key)) {
        return entries.iter().map(|(key, value)| (key.to_string_lossy(), value.to_json())).collect();
    }
    create_tagged("$object", Json::from_iter(entries.iter().map(|(key, value)| [convert_text(key), value.to_json()])))
}

fn parse_elements(elements: &[Json]) -> Result<Vec<Value>, ValueError> {
    elements.iter().map(Value::from_json).collect()
}

/// Returns `None` if `contents` does not have the shape that `tag` requires.
pub(crate) fn parse_tagged(tag: &str, contents: &Json) -> Option<Result<Value, ValueError>> {
    Some(match (tag, contents) {
        ("$ref", Json::String(text)) => parse_token(text).map(Value::Token),
        ("$undefined", Json::Bool(true) | Json::Null) => Ok(Value::Undefined),
        // A byte holds fewer than 3 digits. The check bounds the quadratic cost of parsing.
        ("$bigint", Json::String(text)) if text.len() > 3 * MAX_BIGINT_BYTES => Err(ValueError::BigIntTooLarge),
        ("$bigint", Json::String(text)) => Ok(Value::BigInt(text.parse().ok()?)),
        ("$bytes", Json::String(text)) => Ok(Value::Bytes(STANDARD.decode(text).ok()?)),
        ("$date", Json::String(text)) => {
            Ok(Value::Date(DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis() as f64))
        }
        ("$date", Json::Number(number)) => {
            Ok(Value::Date(number.as_i64().filter(|time_ms| time_ms.unsigned_abs() <= MAX_DATE_MS as u64)? as f64))
        }
        ("$date", Json::Null) => Ok(Value::Date(f64::NAN)),
        ("$map", Json::Array(pairs)) => parse_pairs(pairs)?.map(Value::Map),
        ("$set", Json::Array(elements)) => parse_elements(elements).map(Value::Set),
        ("$number", Json::String(text)) => {
            Ok(Value::Number(SPECIAL_NUMBERS.into_iter().find(|(name, _)| name == text)?.1))
        }
        ("$utf16", Json::Array(units)) => {
            let units = units.iter().map(|unit| unit.as_u64()?.try_into().ok()).collect::<Option<Vec<u16>>>()?;
            Ok(Text::from_utf16(&units).into())
        }
        ("$object", Json::Array(pairs)) => match parse_pairs(pairs)? {
            Ok(pairs) => {
                let get_entry = |(key, value)| if let Value::String(key) = key { Some((key, value)) } else { None };
                Ok(Value::Object(pairs.into_iter().map(get_entry).collect::<Option<_>>()?))
            }
            Err(error) => Err(error),
        },
        _ => return None,
    })
}

fn parse_pairs(pairs: &[Json]) -> Option<Result<Vec<(Value, Value)>, ValueError>> {
    let parse_pair = |key, value| Ok((Value::from_json(key)?, Value::from_json(value)?));
    pairs
        .iter()
        .map(|pair| match pair.as_array()?.as_slice() {
            [key, value] => Some(parse_pair(key, value)),
            _ => None,
        })
        .collect()
}
