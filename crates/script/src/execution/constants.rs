//! Detects a comparison such as `this.tier === Tiers.Exclusive` or a lookup such as `prices.get(this.tier)`, which miss
//! once the constant has been stored or passed, because the field then holds a copy.

use vatline_model::ErrorCode;

use super::{Runner, objects::Instance};
use crate::{
    application::FieldName,
    quickjs::{JsResult, Value},
};

const MESSAGE: &str = "a module-level constant is compared by identity, or as a key of a Map or a Set, with an equal \
    object that was stored or passed, and is therefore a copy: use one of its properties, or store a string that names \
    the constant";

impl Runner<'_> {
    /// Fails if the execution has stored or passed a constant that cannot be frozen, and has changed such a constant.
    pub(super) fn check_stateful_constants(&self) -> JsResult<()> {
        if !self.has_copied_stateful_constant.get() {
            return Ok(());
        }
        let type_name = self.application.helpers.find_changed_constant.apply(&[])?;
        if type_name.is_undefined() {
            return Ok(());
        }
        let message = format!(
            "a {} in a module-level constant has changed: change a structuredClone of it",
            type_name.to_text()?
        );
        Err(self.fail(ErrorCode::InvalidValue, message))
    }

    /// Fails if the changed value with `identity` is also in a field of another object. Only a library can put it there.
    pub(super) fn require_sole_owner(&self, instance: &Instance, name: &FieldName, identity: usize) -> JsResult<()> {
        let owner = instance.reference.object;
        if *self.changed_value_owners.borrow_mut().entry(identity).or_insert(owner) == owner {
            return Ok(());
        }
        let message = format!(
            "{} shares a value with another object, because a library returned it to both, and the value has changed: \
             store a structuredClone of it",
            self.describe_field(instance, name)
        );
        Err(self.fail(ErrorCode::ApplicationError, message))
    }

    #[cold]
    pub(super) fn check_constant_comparison(&self, constant: &Value, copy: &Value) {
        // One lookup can cause a comparison with every key.
        self.context.budget().check_clock();
        if !self.context.budget().is_interrupted()
            && let Some(encoded) = self.encode_if_valid(constant)
            && matches!(self.try_encode(copy, encoded.len()), Ok(Ok(other)) if other == encoded)
        {
            self.fail(ErrorCode::InvalidValue, MESSAGE);
        }
    }
}
