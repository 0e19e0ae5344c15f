//! Carries a Rust value through the value format, as an array that holds one byte string.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use vatline_value::Value;

pub fn encode_payload(payload: &impl Serialize) -> Bytes {
    let bytes = postcard::to_stdvec(payload).expect("payloads are serializable");
    Value::encode_array(&[Value::Bytes(bytes)]).expect("a payload is within the limits of a value")
}

/// Returns `None` if `encoded` is another value, such as `undefined`.
pub fn decode_payload<T: DeserializeOwned>(encoded: &[u8]) -> Option<T> {
    postcard::from_bytes(Value::decode(encoded).ok()?.as_array()?.first()?.as_bytes()?).ok()
}
