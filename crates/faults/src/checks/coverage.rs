//! A run with a `hot_rate` has tested what it was meant to test. A violation here is one of the run, not of the cluster.

use std::collections::BTreeSet;

use super::Evidence;
use crate::history::{Role, sum_increases};

/// A stream was in use, each role at which faults were aimed was hit by at least one of those, and the witness closed a
/// stream if they were aimed at the sequencer.
pub fn check_coverage(evidence: &Evidence) -> Vec<String> {
    let (history, mut violations) = (evidence.history, Vec::new());
    let used_roles: BTreeSet<_> = sum_increases(&history.metric_samples).into_keys().map(|(role, _)| role).collect();
    let target_roles: BTreeSet<_> = history.faults.iter().filter_map(|fault| fault.role).collect();
    let witness = target_roles.contains(&Role::Sequencer).then_some(Role::Witness);
    for role in [Role::Sequencer, Role::Mirror].into_iter().chain(witness) {
        if !history.metric_samples.is_empty() && !used_roles.contains(&role) {
            violations.push(format!("no node had role={role:?}"));
        }
    }
    for role in target_roles {
        let faults = history.faults.iter().filter(|fault| fault.role == Some(role));
        if !faults.flat_map(|fault| history.list_hit_roles(fault)).any(|(hit_role, _)| hit_role == role) {
            violations.push(format!("no fault hit a node with role={role:?}"));
        }
    }
    violations
}
