//! Gives an outdated object the initial values that it would have if it had been called after each deploy.

use std::{collections::BTreeMap, ffi::CString, rc::Rc};

use rustc_hash::FxHashMap;
use vatline_bundle::{
    RUNTIME_MODULE, format_field_name,
    legacy::{ClassHistory, Initializer},
};
use vatline_model::{CellValue, ErrorCode};

use super::{LegacyRunner, LegacyState, generations::Upgrade};
use crate::{
    application::{Class, ClassMember, Helpers},
    execution::objects::Instance,
    layout::{self, Header},
    quickjs::{Context, JsResult, Value},
};

/// Returns [`super::LegacyClass::earlier_initializers`].
pub fn load_earlier_initializers(
    context: &Context,
    helpers: &Helpers,
    history: &ClassHistory,
) -> JsResult<FxHashMap<String, Value>> {
    let mut functions = FxHashMap::default();
    for earlier in history.generations.iter().flat_map(|generation| &generation.details.earlier_initializers) {
        if let Initializer::Constant(source) = &earlier.initializer
            && !functions.contains_key(source)
        {
            let name = format!("vatline:initializer {} {}", history.class_name, functions.len());
            let imports = format!("import {{ Counter, PersistentList, PersistentMap }} from {RUNTIME_MODULE:?};");
            context.add_module(&name, format!("{imports} export default () => ({source});"));
            let name = CString::new(name).map_err(|error| context.throw_type_error(&error.to_string()))?;
            let function = context.evaluate_module(&name)?.get_named("default")?;
            functions.insert(source.clone(), helpers.harden.apply(&[function])?);
        }
    }
    Ok(functions)
}

impl<'a> LegacyRunner<'_, 'a> {
    /// Initializes the fields that are new to an object with the header `stored`.
    pub(super) fn initialize_fields(
        &self,
        instance: &Rc<Instance>,
        stored: &Header,
        upgrade: &Upgrade,
        state: &LegacyState,
    ) -> JsResult<()> {
        let (class, legacy) = (self.get_class(instance), self.get_legacy_class(instance));
        // The new header no longer shows that these initializers have run.
        for name in legacy.generations.iter_lost_initializers(stored) {
            if self.read_object_cell(instance, name.as_bytes()).is_none() {
                let tombstone = Some(CellValue::copy_from_slice(layout::TOMBSTONE));
                self.write_cell(&instance.row, &layout::get_tombstone_column(name), tombstone)?;
            }
        }
        let deleted_fields = self.find_deleted_fields(instance, stored);
        let is_deleted = |name: &str| deleted_fields.as_ref().is_some_and(|names| names.contains(name));
        // Only a migration can use a field whose name a member has taken.
        state.is_migrating.set(true);
        self.mark_stored_values(instance, upgrade, state)?;
        let mut missed_initializers = self.list_missed_initializers(instance, stored, upgrade)?;
        missed_initializers.retain(|name, _| !is_deleted(name));
        for (name, initializer) in &missed_initializers {
            let key = self.get_field_key(instance, name.as_bytes())?;
            self.define_field(instance, key.as_atom(), Some(initializer.call(&instance.value, &[])?))?;
        }
        state.is_migrating.set(false);
        state.used_columns.take();
        state.assigned_columns.take();
        let mut is_new = Vec::with_capacity(class.fields.len());
        for field in &class.fields {
            let name = String::from_utf8_lossy(&field.column);
            is_new.push(
                field.has_initializer
                    && legacy.generations.needs_initializer(stored, &name)
                    && !is_deleted(&name)
                    && !(legacy.generations.is_optional(&name) && self.has_tombstone(instance, &name))
                    && self.get_field(instance, field.atom.as_atom())?.is_none(),
            );
        }
        let new_columns =
            class.fields.iter().zip(&is_new).filter(|(_, is_new)| **is_new).map(|(field, _)| &*field.column);
        let columns = missed_initializers.keys().map(|name| name.as_bytes()).chain(new_columns);
        self.require_confirmed_initializers(instance, stored, deleted_fields.is_some(), columns)?;
        for (index, initializer) in
            self.list_effective_initializers(class).into_iter().filter(|(index, _)| is_new[*index])
        {
            let value = initializer.call(&instance.value, &[])?;
            self.define_field(instance, class.fields[*index].atom.as_atom(), Some(value))?;
        }
        Ok(())
    }

    /// Omits each overridden initializer whose value no other one reads, because it can throw on stored state.
    fn list_effective_initializers(&self, class: &'a Class) -> Vec<&'a (usize, Value)> {
        let schema = self.application.bundle.schema.legacy.as_ref().expect("a legacy class has a legacy schema");
        let mut initializers = Vec::from_iter(&class.initializers);
        for index in (0..initializers.len()).rev() {
            let get_name = |index: usize| String::from_utf8_lossy(&class.fields[initializers[index].0].column);
            let find_override = |index: usize| {
                (index + 1..initializers.len()).find(|&other| initializers[other].0 == initializers[index].0)
            };
            let Some(override_index) = find_override(index) else { continue };
            // The bundle describes only the last initializer of each field.
            let is_independent = |other| {
                find_override(other).is_none()
                    && !schema.may_read_field(&class.name, &get_name(other), &get_name(index))
            };
            if (index + 1..=override_index).all(is_independent) {
                initializers.remove(index);
            }
        }
        initializers
    }

    /// Returns the first initializer that the object has missed for each field, unless that is the deployed one.
    pub(super) fn list_missed_initializers<'b>(
        &self,
        instance: &Instance,
        stored: &Header,
        upgrade: &Upgrade<'b>,
    ) -> JsResult<BTreeMap<&'b str, &'a Value>> {
        let (class, mut initializers) = (self.get_class(instance), BTreeMap::new());
        let legacy = self.get_legacy_class(instance);
        let earlier_initializers = upgrade.stored_generation.details.earlier_initializers.iter();
        for earlier in earlier_initializers.filter(|earlier| stored.deploy < earlier.last_deploy) {
            let name = earlier.field_name.as_str();
            let is_accessible = match class.get_member(self.get_field_key(instance, name.as_bytes())?.as_atom()) {
                Some(ClassMember::Field(_)) => true,
                Some(ClassMember::Inherited | ClassMember::Added(_)) => upgrade.deletes_field(name),
                None => !layout::is_private_column(name.as_bytes()),
            };
            if is_accessible
                && !initializers.contains_key(name)
                && legacy.generations.needs_initializer(stored, name)
                && self.read_object_cell(instance, name.as_bytes()).is_none()
                && !self.has_tombstone(instance, name)
            {
                if let Initializer::Constant(source) = &earlier.initializer {
                    initializers.insert(name, &legacy.earlier_initializers[source]);
                } else if upgrade.uses_initial_value(name) {
                    let message = format!(
                        "this object has missed the initializer that {}.{} had in deploy={}, which is no constant; \
                         restore that initializer, and assign any other value in the constructor",
                        class.name,
                        format_field_name(name),
                        earlier.last_deploy
                    );
                    return Err(self.fail(ErrorCode::InvalidValue, message));
                }
            }
        }
        Ok(initializers)
    }

    fn has_tombstone(&self, instance: &Instance, name: &str) -> bool {
        self.read_object_cell(instance, &layout::get_tombstone_column(name)).is_some()
    }
}
