//! Lets an object of the class `Indexed`, from `vatline/indexes`, update its entries within the call that has changed it.

use std::rc::Rc;

use super::{Runner, Step, objects::Instance, scheduler::Purpose};

impl Runner<'_> {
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
