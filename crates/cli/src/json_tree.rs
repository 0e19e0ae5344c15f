//! Builds a JSON tree from any deserializer.
//!
//! `serde_json::Value`'s own visitor does not fit. With the feature `raw_value`, it takes the string under one reserved
//! key for a document, and silently puts that in place of the object.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value as Json};
use vatline_value::ValueError;

pub struct JsonTree(pub Json);

impl<'de> Deserialize<'de> for JsonTree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TreeBuilder).map(Self)
    }
}

struct TreeBuilder;

macro_rules! define_scalar_visits {
    ($($name:ident($scalar:ty)),+) => {
        $(fn $name<E>(self, value: $scalar) -> Result<Json, E> {
            Ok(value.into())
        })+
    };
}

impl<'de> Visitor<'de> for TreeBuilder {
    type Value = Json;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    define_scalar_visits!(visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Json, A::Error> {
        std::iter::from_fn(|| elements.next_element().transpose())
            .map(|element| element.map(|JsonTree(json)| json))
            .collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Json, A::Error> {
        let mut object = Map::new();
        while let Some((key, JsonTree(value))) = entries.next_entry()? {
            if object.insert(key, value).is_some() {
                return Err(A::Error::custom(ValueError::RepeatedKey));
            }
        }
        Ok(Json::Object(object))
    }
}
