//! Lets an object of the class `Indexed`, from `vatline/indexes`, update its entries within the call that has changed it.

use std::{collections::BTreeSet, rc::Rc};

use smallvec::smallvec;
use vatline_model::{ErrorCode, InvocationKind};

use super::{
    Runner, Step, Stop,
    objects::Instance,
    scheduler::{Operation, Purpose},
};
use crate::{
    application::ClassMember,
    quickjs::{Atom, JsResult, Kind, OwnedAtom, Thrown, Value},
};

impl Runner<'_> {
    /// Returns true if `key` is the field with a member's references to its indexes, and the running function is not one of
    /// `vatline/indexes`. Only those may use it. It is no `#private` field because release 0.4.0 has stored it under this name.
    #[inline]
    pub(super) fn is_membership_hidden(&self, instance: &Instance, key: Atom) -> bool {
        key.get_id() == self.application.atoms.index_memberships.as_atom().get_id()
            && self.get_class(instance).update_indexes.is_some()
            && !self.is_running_index_library()
    }

    /// Returns true if the class of `instance` declares the field `key`, and the running function is one of `vatline/indexes`.
    /// For those, `key in instance` also holds after a `delete`.
    pub(super) fn is_declared_for_indexes(&self, instance: &Instance, key: Atom) -> bool {
        let class = self.get_class(instance);
        class.update_indexes.is_some()
            && matches!(class.get_member(key), Some(ClassMember::Field(_)))
            && self.is_running_index_library()
    }

    fn is_running_index_library(&self) -> bool {
        let library = self.application.atoms.indexes_module.as_atom();
        self.context.get_running_module().is_some_and(|module: OwnedAtom| module.as_atom().get_id() == library.get_id())
    }

    /// Must follow each call of `instance`.
    #[inline]
    pub(super) fn update_indexes(&self, instance: &Rc<Instance>) -> Step<()> {
        self.update_indexes_without_fields(instance, &BTreeSet::new())
    }

    /// Must follow each upgrade of `instance`. A dry run fails if one of `removed_fields` is indexed. A real upgrade takes it for
    /// `undefined`, because an object that cannot be upgraded could not leave the index either.
    #[inline]
    pub(super) fn update_indexes_without_fields(
        &self,
        instance: &Rc<Instance>,
        removed_fields: &BTreeSet<String>,
    ) -> Step<()> {
        let Some(update) = &self.get_class(instance).update_indexes else { return Ok(()) };
        // The fields are incomplete until the upgrade ends. That of a query runs again in a transaction.
        let is_upgrading = self.current_frame.borrow().iter().any(|frame| frame.find_upgrade(instance).is_some());
        let is_destroyed = instance.is_destroyed.get();
        if is_upgrading || !(is_destroyed || instance.may_have_changed()) || self.omit_write() {
            return Ok(());
        }
        let names = removed_fields.iter().filter(|_| self.invocation.kind == InvocationKind::DryRun);
        let names = names.map(|name| self.context.new_string(name)).collect::<JsResult<Vec<_>>>()?;
        let arguments = [self.context.new_boolean(is_destroyed), self.context.new_array(names)?];
        self.run_frame(instance.clone(), Purpose::IndexUpdate, |_| {
            self.races.expect_awaited_call(update);
            update.call(&instance.value, &arguments)
        })
        .map(drop)
    }

    /// Must precede each conversion of `instance`. If its class stops extending `Indexed`, a dry run fails for a member of an
    /// index that exists, and a real upgrade deletes its entries.
    pub(super) fn end_memberships(&self, instance: &Rc<Instance>, removed_fields: &BTreeSet<String>) -> Step<()> {
        if !removed_fields.contains("indexMemberships") || self.omit_write() {
            return Ok(());
        }
        self.run_frame(instance.clone(), Purpose::IndexUpdate, |_| {
            let memberships = self.get_field(instance, self.application.atoms.index_memberships.as_atom())?;
            for memberships in memberships.iter().filter(|value| value.get_kind() == Kind::Array) {
                memberships.elements()?.try_for_each(|membership| self.end_membership(instance, &membership?))?;
            }
            Ok(self.context.new_undefined())
        })
        .map(drop)
    }

    /// Ignores a value that is no `Membership`, since a class that never extended `Indexed` can have a field of that name.
    fn end_membership(&self, instance: &Instance, membership: &Value) -> JsResult<()> {
        if membership.get_kind() != Kind::Plain {
            return Ok(());
        }
        let [index, exposed_ref, keys] = ["index", "exposedRef", "keys"].map(|name| membership.get_named(name));
        let (target, exposed_ref) = (self.tables.get_reference(&index?), exposed_ref?);
        let Some(target) = target.filter(|_| self.tables.get_reference(&exposed_ref).is_some()) else { return Ok(()) };
        if self.invocation.kind == InvocationKind::DryRun {
            match self.run_operation(&mut Operation::GetStatus { target }) {
                Ok(status) if status.to_text()? != "destroyed" => {}
                // Only a speculative execution lacks a row, and its result is discarded.
                Ok(_) | Err(Stop::NotFetched) => return Ok(()),
                Err(Stop::Thrown) => return Err(Thrown),
            }
            let (class, index) = (&self.get_class(instance).name, self.describe_reference(&target));
            let message = format!(
                "{class} no longer extends Indexed, but this object is a member of {index}; first run a job whose method calls \
                 leaveIndex"
            );
            return Err(self.fail(ErrorCode::InvalidValue, message));
        }
        let arguments = smallvec![keys?, self.context.new_array([])?, self.context.new_object()?, exposed_ref];
        // The index can be destroyed.
        let method = self.context.new_atom("replaceEntries")?;
        self.post_operation(Operation::Call { target, method, arguments, is_tried: true })
    }
}
