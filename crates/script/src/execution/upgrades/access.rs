//! What an access does about an outdated object. Only an [`InvocationKind::Upgrade`] commits an upgrade.
//!
//! Within another transaction, a migration would see and change the state of unfinished methods. So any other execution
//! lists the outdated objects that it meets, is discarded, and runs again when their upgrades have ended. It upgrades them
//! in memory only to find all that it needs. If it cannot fetch a row, the executor commits those that it has listed so far.

use std::{cell::RefCell, rc::Rc};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatline_model::{ClassId, Execution, Failure, InvocationKind, Reference};

use crate::{
    execution::{Runner, Step, Stop, objects::Instance},
    layout::Header,
};

/// The objects whose upgrades an execution requires, each with its position in the order of their first accesses.
#[derive(Default)]
pub struct RequiredUpgrades(RefCell<FxHashMap<Reference, usize>>);

fn encode_upgrade_arguments(object: Reference) -> Bytes {
    vatline_value::Value::encode_array(&[object.into()]).expect("a reference is a valid value")
}

impl Runner<'_> {
    /// Loads the target of a call, of `facet` or of `getRefStatus`. Its migration can destroy it or revoke `target`, so this
    /// must precede the checks of the access. If its upgrade has failed, the object remains outdated.
    #[inline]
    pub(in crate::execution) fn access_object(&self, target: &Reference) -> Step<Rc<Instance>> {
        let instance = self.load_object(target)?;
        if self.is_current(&instance) || !self.request_upgrade(&instance)? {
            Ok(instance)
        } else {
            self.load_object(target)
        }
    }

    /// Returns whether the deploy can upgrade an object with `header`.
    pub(in crate::execution) fn is_outdated(&self, header: &Header) -> bool {
        let class = self.application.get_class(ClassId(header.class_id));
        header.deploy <= self.application.deploy
            && class.is_some_and(|class| matches!(class.upgrades.plan_upgrade(&class.name, header), Ok(Some(_))))
    }

    /// Returns whether it has upgraded `instance`, instead of leaving that to another transaction.
    #[cold]
    pub(in crate::execution) fn request_upgrade(&self, instance: &Rc<Instance>) -> Step<bool> {
        if self.can_upgrade_directly() {
            return self.upgrade_object(instance);
        }
        if self.is_outdated(&instance.header.get()) && self.find_upgrade_failure(instance).is_none() {
            let mut objects = self.upgrades.required.0.borrow_mut();
            let position = objects.len();
            objects.entry(instance.reference).or_insert_with(|| {
                if !self.is_speculative() {
                    self.turn().list_upgrade(encode_upgrade_arguments(instance.reference));
                }
                position
            });
        }
        Ok(false)
    }

    /// Must precede each method of `instance`, and follow [`Self::access_object`]. Returns whether an upgrade ran.
    #[inline]
    pub(in crate::execution) fn upgrade_receiver(&self, instance: &Rc<Instance>) -> Step<bool> {
        if self.is_current(instance) { Ok(false) } else { self.upgrade_in_memory(instance) }
    }

    #[cold]
    fn upgrade_in_memory(&self, instance: &Rc<Instance>) -> Step<bool> {
        if let Some(failure) = self.find_upgrade_failure(instance) {
            return Err(self.end_early(Execution::Failed(self.add_call_trace(failure))).into());
        }
        let result = self.upgrade_object(instance);
        // The migration has then seen what it would see in a transaction, whose abort would store an outcome for each query.
        if self.is_query() && matches!(result, Err(Stop::Thrown)) && !self.upgrades.has_omitted_write.get() {
            self.upgrades.required.0.borrow_mut().remove(&instance.reference);
        }
        result
    }

    /// Returns true in a query, which omits the write. Must guard each omitted write that a migration could read afterwards.
    pub(in crate::execution) fn omit_write(&self) -> bool {
        self.upgrades.has_omitted_write.set(self.is_query());
        self.is_query()
    }

    fn can_upgrade_directly(&self) -> bool {
        matches!(self.invocation.kind, InvocationKind::Upgrade | InvocationKind::DryRun) || self.is_within_upgrade()
    }

    fn find_upgrade_failure(&self, instance: &Instance) -> Option<Failure> {
        self.turn().find_upgrade_failure(&encode_upgrade_arguments(instance.reference))
    }

    /// Returns whether the execution will be discarded for [`Execution::UpgradesRequired`].
    pub(in crate::execution) fn requires_upgrades(&self) -> bool {
        !self.upgrades.required.0.borrow().is_empty()
    }

    /// Replaces the result of an execution that has met outdated objects.
    pub(in crate::execution) fn require_committed_upgrades(&self, execution: Execution) -> Execution {
        if !self.requires_upgrades()
            || !matches!(execution, Execution::Returned(_) | Execution::Failed(_) | Execution::MethodMissing(_))
        {
            return execution;
        }
        // A shortage of memory would replace the result, although each upgrade has a limit of its own.
        self.context.budget().heap_account.take();
        let mut objects = Vec::from_iter(self.upgrades.required.0.take());
        objects.sort_unstable_by_key(|&(object, position)| (position, object));
        Execution::UpgradesRequired(objects.into_iter().map(|(object, _)| encode_upgrade_arguments(object)).collect())
    }
}
