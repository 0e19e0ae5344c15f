//! Lets an object of the class `Indexed`, from `vatline/indexes`, update its entries within the call that has changed it.

use std::rc::Rc;

use super::{Runner, Step, objects::Instance, scheduler::Purpose};
use crate::quickjs::{Atom, OwnedAtom};

impl Runner<'_> {
    /// Returns true if `key` is the field with a member's references to its indexes, and the running function is not one of
    /// `vatline/indexes`. Only those may use it. It is no `#private` field because release 0.4.0 has stored it under this name.
    #[inline]
    pub(super) fn is_membership_hidden(&self, instance: &Instance, key: Atom) -> bool {
        let atoms = &self.application.atoms;
        let is_library = |module: OwnedAtom| module.as_atom().get_id() == atoms.indexes_module.as_atom().get_id();
        key.get_id() == atoms.index_memberships.as_atom().get_id()
            && self.get_class(instance).update_indexes.is_some()
            && !self.context.get_running_module().is_some_and(is_library)
    }

    /// Must follow each call and each upgrade of `instance`.
    #[inline]
    pub(super) fn update_indexes(&self, instance: &Rc<Instance>) -> Step<()> {
        let Some(update) = &self.get_class(instance).update_indexes else { return Ok(()) };
        // The fields are incomplete until the upgrade ends. That of a query runs again in a transaction.
        let is_upgrading = self.current_frame.borrow().iter().any(|frame| frame.find_upgrade(instance).is_some());
        let is_destroyed = instance.is_destroyed.get();
        if self.is_query() || is_upgrading || !(is_destroyed || instance.may_have_changed()) {
            return Ok(());
        }
        self.run_frame(instance.clone(), Purpose::IndexUpdate, |_| {
            self.races.expect_awaited_call(update);
            update.call(&instance.value, &[self.context.new_boolean(is_destroyed)])
        })
        .map(drop)
    }
}
