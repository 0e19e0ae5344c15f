//! Extracts the name and the data of an error that the application threw.

use vatline_model::{Failure, ThrownError};
use vatline_value::visit_references;

use super::Runner;
use crate::{
    limits::MAX_ERROR_DATA_BYTES,
    quickjs::{JsResult, Kind, Value},
    stack_trace::{TOKEN_PREFIX, sanitize_text},
};

impl Runner<'_> {
    /// Sets `failure.thrown`, if `exception` has a name. Data that cannot be sent is replaced by a note in the message.
    pub(super) fn add_thrown_error(&self, mut failure: Failure, exception: &Value) -> JsResult<Failure> {
        if !exception.is_object() || exception.get_host_handle().is_some() {
            return Ok(failure);
        }
        let name = self.application.helpers.get_error_name.apply(std::slice::from_ref(exception))?;
        if name.get_kind() != Kind::String {
            return Ok(failure);
        }
        let data = Some(exception.get_named("data")?).filter(|data| !data.is_undefined());
        let data = match data.map(|data| self.encode_error_data(&data)).transpose()?.transpose() {
            Ok(data) => data.map(Into::into),
            Err(cause) => {
                failure.message += &sanitize_text(format!(" (the error's data is omitted: {cause})"));
                None
            }
        };
        failure.thrown = Some(Box::new(ThrownError { name: sanitize_text(name.to_text()?), data }));
        Ok(failure)
    }

    /// Errors are logged and shown to operators, so they must not hold a credential.
    fn encode_error_data(&self, data: &Value) -> JsResult<Result<Vec<u8>, String>> {
        Ok(self.try_encode(data, MAX_ERROR_DATA_BYTES)?.and_then(|encoded| {
            let mut has_reference = encoded.windows(TOKEN_PREFIX.len()).any(|bytes| bytes == TOKEN_PREFIX.as_bytes());
            visit_references(&encoded, |_| has_reference = true).map_err(|error| error.to_string())?;
            if has_reference { Err("it cannot hold a reference or a token".into()) } else { Ok(encoded.to_vec()) }
        }))
    }
}
