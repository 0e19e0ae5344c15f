//! Converts exceptions to failures, and QuickJS stack traces to TypeScript positions.

use vatline_bundle::Bundle;
use vatline_model::{ErrorCode, Failure};

use crate::{
    limits::MAX_TEXT_BYTES,
    quickjs::{JsResult, Value},
};

pub const TOKEN_PREFIX: &str = "vt1_";
/// The frames beneath it belong to a blocking variant that waits, which is another call.
const SCHEDULER_FRAME: &str = "at #scheduler (native)";
/// The messages with which QuickJS reports limits of its own.
const LIMIT_MESSAGES: &[&str] = &[
    "Maximum call stack size exceeded",
    "stack overflow",
    "out of memory",
    "string too long",
    "invalid string length",
    "BigInt is too large to allocate",
    "BigInt is too large",
];

/// Describes a thrown value. `format_value` is the console's formatter.
pub fn describe_exception(bundle: &Bundle, exception: &Value, format_value: &Value) -> JsResult<Failure> {
    if !exception.is_error() {
        let message = format_value.apply(std::slice::from_ref(exception))?.to_text()?;
        return Ok(Failure::new(ErrorCode::ApplicationError, sanitize_text(message)));
    }
    let mut message = exception.get_named("message")?.to_text()?;
    let name = exception.get_named("name")?.to_text()?;
    let is_limit = matches!(&*name, "RangeError" | "InternalError") && LIMIT_MESSAGES.contains(&&*message);
    if message.is_empty() {
        message = name;
    }
    Ok(Failure {
        code: if is_limit { ErrorCode::LimitExceeded } else { ErrorCode::ApplicationError },
        message: sanitize_text(message),
        stack: map_stack_trace(bundle, &exception.get_named("stack")?.to_text()?),
        thrown: None,
    })
}

/// Returns the frames of `stack` that are in application code, with source positions.
pub fn map_stack_trace(bundle: &Bundle, stack: &str) -> Option<String> {
    let stack = stack.split_once(SCHEDULER_FRAME).map_or(stack, |(own_frames, _)| own_frames);
    let mapped = vatline_bundle::map_stack_trace(&bundle.modules, stack);
    (!mapped.is_empty()).then(|| sanitize_text(mapped))
}

/// Prepares application text for an error or the console: removes tokens that arrived as plain strings, and truncates.
pub fn sanitize_text(mut text: String) -> String {
    if let Some((head, tail)) = text.split_once(TOKEN_PREFIX) {
        let is_token_character = |character: char| character.is_ascii_alphanumeric() || matches!(character, '-' | '_');
        let remainders = tail.split(TOKEN_PREFIX).map(|part| part.trim_start_matches(is_token_character));
        text = std::iter::once(head).chain(remainders).collect::<Vec<_>>().join("[token]");
    }
    if text.len() > MAX_TEXT_BYTES {
        text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        text.push_str("...");
        text.shrink_to_fit();
    }
    text
}
