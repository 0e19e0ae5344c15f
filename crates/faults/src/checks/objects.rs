//! Promises of the object model.

use std::collections::BTreeMap;

use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{Account, AccountIndex, Action, Entry, Operation, Transaction};

/// A license works from its purchase to the next one, and only for its methods.
pub fn check_revocation(evidence: &Evidence) -> Vec<String> {
    let describe =
        |operation: &Operation| Some(format!("operation={}: {}", operation.number, find_misuse(evidence, operation)?));
    evidence.history.operations.iter().filter_map(describe).chain(check_revoked_calls(evidence)).collect()
}

/// A call that has failed as revoked has read a committed revocation, so every later operation sees that revocation.
fn check_revoked_calls(evidence: &Evidence) -> Vec<String> {
    let (mut violations, mut failures) = (Vec::new(), BTreeMap::new());
    for operation in &evidence.history.operations {
        if let Action::Download { account, license } | Action::CallOutsideFacet { account, license } = operation.action
            && let Some(failure) = operation.exchanges.iter().find(|e| e.answer.has_code(ErrorCode::ReferenceRevoked))
            && let Some((version, _)) = find_revocation(evidence, account, license)
        {
            failures.insert((account, version, operation.number), failure.end);
        }
    }
    for operation in &evidence.history.operations {
        let Some((_, observations)) = operation.find_observations() else { continue };
        let start = operation.get_start();
        for seen in observations {
            let mut unseen = failures.range((seen.account, seen.version + 1, 0)..(seen.account + 1, 0, 0));
            if let Some(((_, version, number), _)) = unseen.find(|&(_, &end)| end < start) {
                violations.push(format!(
                    "operation={number} failed as revoked at version={version}, but the later operation={} saw {seen:?}",
                    operation.number
                ));
            }
        }
    }
    violations
}

fn find_misuse(evidence: &Evidence, operation: &Operation) -> Option<String> {
    let (Action::Download { account, license }
    | Action::Preview { account, license }
    | Action::CallOutsideFacet { account, license }) = operation.action
    else {
        return None;
    };
    if matches!(operation.action, Action::CallOutsideFacet { .. }) && operation.find_commit().is_some() {
        return Some("called a method outside its facet".into());
    }
    let revocation = find_revocation(evidence, account, license);
    let seen_version = || Some(operation.find_observations()?.1.first()?.version);
    if let Some(used_version) = evidence.versions.get(&(operation.number, account)).copied().or_else(seen_version)
        && let Some((_, purchase)) = revocation.filter(|&(version, _)| version <= used_version)
    {
        return Some(format!("used license={license} after operation={} revoked it", purchase.number));
    }
    let refusal = operation.exchanges.iter().find(|exchange| exchange.answer.has_code(ErrorCode::ReferenceRevoked))?;
    let is_revoked = revocation.is_some_and(|(_, purchase)| purchase.get_start() <= refusal.end);
    (!is_revoked).then(|| format!("license={license} failed although nothing had revoked it"))
}

/// Returns the purchase of `account` that follows `license`, with the version that it produced.
fn find_revocation<'a>(
    evidence: &Evidence<'a>,
    account: AccountIndex,
    license: Transaction,
) -> Option<(usize, &'a Operation)> {
    let issued_version = *evidence.versions.get(&(license, account))?;
    (issued_version + 1..).zip(&evidence.history.accounts[account].log[issued_version..]).find_map(
        |(version, entry)| {
            let operation = *evidence.operations.get(&entry.transaction)?;
            matches!(&operation.action, Action::Purchase { changes, .. } if changes[0].0 == account)
                .then_some((version, operation))
        },
    )
}

/// Every node accepts the current tokens and refuses the others, also if it was down during their rotation.
pub fn check_rotation(evidence: &Evidence) -> Vec<String> {
    let probes = evidence.history.token_probes.iter().filter(|probe| probe.is_accepted != probe.is_current);
    probes.map(|probe| format!("{probe:?}")).collect()
}

/// An object migrates once from each class version, skips none, and older code never writes it again. A transaction
/// runs on one version of the code, and the last deploy has taken effect.
pub fn check_migration(evidence: &Evidence) -> Vec<String> {
    let (history, mut violations, mut first_revisions) = (evidence.history, Vec::new(), BTreeMap::new());
    for (index, Account { log, revision, migrated_versions, .. }) in history.accounts.iter().enumerate() {
        let mut revisions: Vec<_> = log.iter().map(|entry| entry.revision).chain([*revision]).collect();
        revisions.dedup();
        let is_correct = revisions.is_sorted()
            && *revision >= history.deployed_revision
            && migrated_versions.iter().chain([revision]).is_sorted_by(|earlier, later| *earlier + 1 == **later)
            && revisions.iter().all(|used| used == revision || migrated_versions.contains(used));
        if !is_correct {
            violations.push(format!(
                "account={index} ran revisions={revisions:?} and migrated from versions={migrated_versions:?}; \
                 deployed_revision={}",
                history.deployed_revision
            ));
        }
        for &Entry { transaction, revision, .. } in log {
            let first = *first_revisions.entry(transaction).or_insert(revision);
            if first != revision {
                violations.push(format!("transaction={transaction} ran revisions {first} and {revision}"));
            }
        }
    }
    violations
}
