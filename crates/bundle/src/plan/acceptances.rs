//! Refuses an `--accept-change` that confirms nothing. In a script, it would confirm a later change that nobody has reviewed.

use super::{DeployPlan, DeployRequest, PlanError, format_acceptance, list_code};
use crate::Bundle;

impl DeployPlan {
    /// Like [`Self::new`], but refuses each accepted change without which the plan is the same. A repeated deploy of the
    /// active code keeps its options, so that a command whose outcome is unknown can run again.
    pub fn new_with_required_acceptances(request: &DeployRequest) -> Result<Self, PlanError> {
        let plan = Self::new(request)?;
        let is_unneeded = |name: &&String| {
            let accepted_changes =
                Vec::from_iter(request.accepted_changes.iter().filter(|other| other != name).cloned());
            Self::new(&DeployRequest { accepted_changes: &accepted_changes, ..*request })
                .is_ok_and(|other| other.has_same_effect(&plan))
        };
        let names = request.accepted_changes.iter().filter(is_unneeded);
        let refusals: Vec<_> = names.map(|name| describe_unneeded_acceptance(name)).collect();
        if refusals.is_empty() || repeats_active_code(request) { Ok(plan) } else { Err(PlanError::Refused(refusals)) }
    }

    fn has_same_effect(&self, other: &Self) -> bool {
        self.application.bundle == other.application.bundle
            && self.unreadable_generations.len() == other.unreadable_generations.len()
            && self.unreadable_messages.len() == other.unreadable_messages.len()
    }
}

fn repeats_active_code(request: &DeployRequest) -> bool {
    let [active, candidate] =
        [request.active, Some(request.candidate)].map(|application| Bundle::decode(&application?.bundle).ok());
    active.zip(candidate).is_some_and(|(active, candidate)| list_code(&active) == list_code(&candidate))
}

/// Returns the sentence that refuses `--accept-change name`.
pub fn describe_unneeded_acceptance(name: &str) -> String {
    format!("`{}` confirms no change of this deploy; remove that option", format_acceptance(name))
}
