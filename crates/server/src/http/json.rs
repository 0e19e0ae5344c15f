//! Parses JSON from outside into a tree of bounded size.
//!
//! `serde_json::Value`'s own deserializer does not fit. With the feature `raw_value`, which `axum` enables, it takes
//! the string under one reserved key for a document, and silently puts that in place of the object. It also has no limit
//! on the number of values, each of which takes many times its text.

use std::{cell::Cell, fmt};

use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value as Json};
use vatline_model::{ErrorCode, Failure};
use vatline_value::{MAX_DEPTH, check_number_literals};

pub const MAX_VALUE_COUNT: usize = 1 << 21;

pub fn parse_json(bytes: &[u8]) -> Result<Json, Failure> {
    let value_count = Cell::new(0);
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let result = TreeBuilder { value_count: &value_count }.deserialize(&mut deserializer);
    let json = result.and_then(|json| deserializer.end().map(|()| json)).map_err(|error| {
        if value_count.get() > MAX_VALUE_COUNT {
            Failure::new(ErrorCode::LimitExceeded, format!("the body exceeds max_value_count={MAX_VALUE_COUNT}"))
        } else if error.to_string().starts_with("recursion limit") {
            // `serde_json` exposes this cause only through its message.
            Failure::new(ErrorCode::LimitExceeded, format!("the body's nesting exceeds max_depth={MAX_DEPTH}"))
        } else {
            Failure::new(ErrorCode::InvalidRequest, format!("the body is not valid JSON: {error}"))
        }
    })?;
    check_number_literals(bytes)?;
    Ok(json)
}

#[derive(Clone, Copy)]
struct TreeBuilder<'a> {
    value_count: &'a Cell<usize>,
}

impl<'de> DeserializeSeed<'de> for TreeBuilder<'_> {
    type Value = Json;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Json, D::Error> {
        self.value_count.update(|count| count + 1);
        if self.value_count.get() > MAX_VALUE_COUNT {
            return Err(de::Error::custom("too many values"));
        }
        deserializer.deserialize_any(self)
    }
}

macro_rules! define_scalar_visits {
    ($($name:ident($scalar:ty)),+) => {
        $(fn $name<E>(self, value: $scalar) -> Result<Json, E> {
            Ok(value.into())
        })+
    };
}

impl<'de> Visitor<'de> for TreeBuilder<'_> {
    type Value = Json;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    define_scalar_visits!(visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Json, A::Error> {
        std::iter::from_fn(|| elements.next_element_seed(self).transpose()).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Json, A::Error> {
        let mut object = Map::new();
        while let Some(key) = entries.next_key()? {
            object.insert(key, entries.next_value_seed(self)?);
        }
        Ok(Json::Object(object))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn parses_every_type_and_refuses_trailing_text() {
        let document = json!({"b": [null, true, -1, 10_u64.pow(19), 0.1, "é\n"], "a": {}});
        assert_eq!(parse_json(document.to_string().as_bytes()), Ok(document));
        assert_eq!(parse_json(b"{} {}").unwrap_err().code, ErrorCode::InvalidRequest);
    }

    #[test]
    fn the_reserved_key_of_serde_json_is_an_ordinary_key() {
        let document = json!({"$serde_json::private::RawValue": "[1]"});
        assert_eq!(parse_json(document.to_string().as_bytes()), Ok(document));
    }

    #[test]
    fn refuses_too_many_values() {
        let failure = parse_json(format!("[{}0]", "0,".repeat(MAX_VALUE_COUNT)).as_bytes()).unwrap_err();
        assert!(failure.code == ErrorCode::LimitExceeded && failure.message.contains("max_value_count"), "{failure}");
    }
}
