//! A stored field whose name the class now uses for a method or an accessor.
//!
//! Methods see the member. A migration sees the field until it deletes it, as it would see an own property in
//! JavaScript. A migration that uses the name and keeps the field could mean either, so it fails.

use std::rc::Rc;

use vatline_model::{ErrorCode, Key};

use super::{Runner, objects::Instance};
use crate::{
    application::FieldName,
    quickjs::{Atom, JsResult, Kind, Thrown},
};

impl Runner<'_> {
    /// Returns the stored field that has the name of the member `key`, if `instance` is migrating.
    #[cold]
    pub(super) fn find_hidden_field(&self, instance: &Instance, key: Atom) -> JsResult<Option<Rc<FieldName>>> {
        let (frame, name) = (self.get_current_frame()?, self.context.new_key(key)?);
        let state = frame.find_upgrade(instance).filter(|state| state.is_migrating.get());
        let Some(state) = state.filter(|_| name.get_kind() == Kind::String) else { return Ok(None) };
        let column = name.with_text(|text| Key::from(text))?;
        let is_optional = state.optional_fields.contains(&*String::from_utf8_lossy(&column));
        if column.is_empty() || (!is_optional && self.read_object_cell(instance, &column).is_none()) {
            return Ok(None);
        }
        let name = FieldName::new_undeclared(self.context.share_atom(key), column);
        let name = FieldName { is_hidden: true, is_undefined_omitted: true, ..name };
        if !self.get_class(instance).generations.is_deleted_by_migration(&String::from_utf8_lossy(&name.column)) {
            return Err(self.refuse_hidden_field(instance, &name));
        }
        Ok(Some(Rc::new(name)))
    }

    /// Fails if the migration of `instance` has used a hidden field, and has not deleted it.
    pub(super) fn verify_hidden_fields(&self, instance: &Instance) -> JsResult<()> {
        instance.find_visible_hidden_field().map_or(Ok(()), |name| Err(self.refuse_hidden_field(instance, &name)))
    }

    fn refuse_hidden_field(&self, instance: &Instance, name: &FieldName) -> Thrown {
        let message = format!(
            "{} is both a stored field and a method or accessor; delete the field in `migrate`, after reading its value \
             and before using the member",
            self.describe_field(instance, name)
        );
        self.fail(ErrorCode::InvalidValue, message)
    }
}
