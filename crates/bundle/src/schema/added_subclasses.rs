//! Compares a class that a deploy adds below a base class with the arguments of the jobs over that base class.

use vatline_model::DeployNumber;

use super::{
    MessageFilter,
    messages::find_signature,
    reservations::{IncompatibleChange, iter_ancestry},
};
use crate::{Bundle, DeployRequest};

/// Returns the methods of `active` that a new subclass in `candidate` overrides with incompatible parameters.
pub(super) fn list_added_overrides(
    active: &Bundle,
    candidate: &Bundle,
    request: &DeployRequest,
) -> Vec<IncompatibleChange> {
    let (classes, mut changes) = (Vec::from_iter(candidate.classes.iter().map(|class| class.id)), Vec::new());
    for class in &candidate.classes {
        let is_added = |base: &_| iter_ancestry(active, class.id).all(|other| other != *base);
        for base in iter_ancestry(candidate, class.id).filter(is_added).filter_map(|base| active.get_class(base)) {
            changes.extend(base.methods.iter().filter_map(|method| {
                let (name, mut stored) =
                    (format!("{}.{}", class.name, method.name), find_signature(active, base.id, &method.name)?);
                let current = find_signature(candidate, class.id, &method.name);
                // A change of the base class is compared on its own.
                if current == find_signature(candidate, base.id, &method.name) {
                    return None;
                }
                current
                    .iter()
                    .filter(|_| request.accepts_change(&name))
                    .for_each(|current| stored.accept_names(current));
                let (problem, alternative) = stored.find_incompatibility(current.as_ref(), &name, &classes)?;
                let deploys = DeployNumber(1)..=request.get_active_number();
                Some(IncompatibleChange {
                    messages: MessageFilter { class: base.id, method: method.name.clone(), deploys },
                    problem: format!("adds a subclass of {} that {problem}", base.name),
                    alternative,
                })
            }));
        }
    }
    changes
}
