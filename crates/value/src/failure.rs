//! The JSON that users get for errors.

use serde_json::{Value as Json, json};
use vatline_model::{Failure, admin::transaction::DeadLetter};

use crate::{Value, split_annotation};

/// Returns `{ code, message, stack?, name?, data? }`.
pub fn describe_failure(failure: &Failure) -> Json {
    let mut document = json!({"code": failure.code, "message": failure.message});
    if let Some(stack) = &failure.stack {
        document["stack"] = stack.as_str().into();
    }
    if let Some(thrown) = &failure.thrown {
        document["name"] = thrown.name.as_str().into();
    }
    if let Some(data) = decode_error_data(failure) {
        document["data"] = data.to_json();
    }
    document
}

pub fn describe_dead_letter(letter: &DeadLetter) -> Json {
    let mut document = json!(letter);
    document["arguments"] =
        json!(Value::decode(split_annotation(&letter.arguments).1).ok().map(|value| value.to_json()));
    document["failure"] = describe_failure(&letter.failure);
    document["failure"]["stack"] = json!(letter.failure.stack);
    document
}

/// Returns the `data` property of the error that the application threw.
pub fn decode_error_data(failure: &Failure) -> Option<Value> {
    Value::decode(failure.thrown.as_ref()?.data.as_ref()?).ok()
}
