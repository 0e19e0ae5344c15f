//! A removed field whose name the class now uses for a method or an accessor.
//!
//! Methods and initializers see the member. A migration sees the field until it deletes it, as it would see an own
//! property in JavaScript. No deploy can know an undeclared field, so all code sees that in place of a newer member,
//! unless it is `undefined`.

use std::rc::Rc;

use vatline_model::{ErrorCode, Key};

use super::Progress;
use crate::{
    application::FieldName,
    execution::{Runner, objects::Instance},
    quickjs::{Atom, JsResult, Kind},
};

impl Runner<'_> {
    /// Fails if the stored field `name`, which would precede a newer member, can be one that a release up to 0.3.0 has kept
    /// after its removal. A migration can use it.
    #[cold]
    pub(in crate::execution) fn refuse_stale_field(&self, instance: &Instance, name: &FieldName) -> JsResult<()> {
        let class = self.get_class(instance);
        let generations = self.application.bundle.schema.generations.get(&class.name);
        if self.is_within_upgrade() || !generations.is_some_and(|generations| generations.may_have_stale_fields) {
            return Ok(());
        }
        let message = format!(
            "{} is a method or an accessor, but the object has a stored value of a removed or undeclared field with that \
             name; use another name, or delete the field in the next version of {}.migrations",
            self.describe_field(instance, name),
            class.name
        );
        Err(self.fail(ErrorCode::InvalidValue, message))
    }
    /// Returns the removed field that has the name of the member `key`, if `instance` is migrating.
    #[cold]
    pub(in crate::execution) fn find_hidden_field(
        &self,
        instance: &Instance,
        key: Atom,
    ) -> JsResult<Option<Rc<FieldName>>> {
        let (frame, name) = (self.get_current_frame()?, self.context.new_key(key)?);
        let Some(state) = frame.find_upgrade(instance).filter(|_| name.get_kind() == Kind::String) else {
            return Ok(None);
        };
        let name = FieldName::new_undeclared(self.context.share_atom(key), name.with_text(|text| Key::from(text))?);
        let is_visible = match &state.progress {
            Progress::Conversion(state) => {
                let conversion =
                    self.get_class(instance).upgrades.get_conversion().filter(|_| !state.is_initializing());
                conversion.is_some_and(|source| source.removed_fields.contains(&*String::from_utf8_lossy(&name.column)))
            }
            Progress::Legacy(state) => self.as_legacy().has_hidden_field(instance, state, &name)?,
        };
        Ok(is_visible.then(|| Rc::new(FieldName { is_hidden: true, is_undefined_omitted: true, ..name })))
    }
}
