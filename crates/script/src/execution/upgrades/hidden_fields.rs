//! A removed field whose name the class now uses for a method or an accessor.
//!
//! Methods and initializers see the member. A migration sees the field until it deletes it, as it would see an own
//! property in JavaScript.

use std::rc::Rc;

use vatline_model::Key;

use super::Progress;
use crate::{
    application::FieldName,
    execution::{Runner, objects::Instance},
    quickjs::{Atom, JsResult, Kind},
};

impl Runner<'_> {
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
