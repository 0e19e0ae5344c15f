//! A run with a `hot_rate` has tested what it was meant to test. A violation here is one of the run, not of the cluster.

use std::collections::BTreeSet;

use super::Evidence;
use crate::history::{Role, sum_increases};

/// Every role was in use, and each role at which faults were aimed was hit by at least one of those.
pub fn check_coverage(evidence: &Evidence) -> Vec<String> {
    let (history, mut violations) = (evidence.history, Vec::new());
    let used_roles: BTreeSet<_> = sum_increases(&history.metric_samples).into_keys().map(|(role, _)| role).collect();
    for role in [Role::Linker, Role::Aggregator, Role::LinkAcceptor] {
        let mut faults = history.faults.iter().filter(|fault| fault.role == Some(role)).peekable();
        if !history.metric_samples.is_empty() && !used_roles.contains(&role) {
            violations.push(format!("no node had role={role:?}"));
        } else if faults.peek().is_some()
            && !faults.flat_map(|fault| history.list_hit_roles(fault)).any(|(hit_role, _)| hit_role == role)
        {
            violations.push(format!("no fault hit a node with role={role:?}"));
        }
    }
    violations
}
