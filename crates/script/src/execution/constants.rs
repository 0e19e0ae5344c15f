//! Detects a comparison such as `this.tier === Tiers.Exclusive`, which is false once the constant has been stored or
//! passed, because the field then holds a copy.

use vatline_model::{ErrorCode, Execution};

use super::Runner;
use crate::quickjs::Value;

const MESSAGE: &str = "a module-level constant is compared by identity with an equal object that was stored or passed, \
    and is therefore a copy: compare one of its properties, or store a string that names the constant";

impl Runner<'_> {
    #[cold]
    pub(super) fn check_constant_comparison(&self, constant: &Value, copy: &Value) {
        let Some(encoded) = self.encode_if_valid(constant) else { return };
        if !matches!(self.try_encode(copy, encoded.len()), Ok(Ok(other)) if other == encoded) {
            return;
        }
        let failure = self.create_failure(ErrorCode::InvalidValue, MESSAGE.into());
        // A library's deep comparison tries identity first.
        let first_frame = failure.stack.iter().flat_map(|stack| stack.lines()).next();
        if !first_frame.is_some_and(|frame| frame.contains("node_modules/")) {
            self.end_early(Execution::Failed(failure));
        }
    }
}
