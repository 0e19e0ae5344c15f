//! Promises of the object model.

use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{AccountIndex, Action, Operation, Transaction};

/// A license works from its purchase to the next one, and only for its methods.
pub fn check_revocation(evidence: &Evidence) -> Vec<String> {
    let describe =
        |operation: &Operation| Some(format!("operation={}: {}", operation.number, find_misuse(evidence, operation)?));
    evidence.history.operations.iter().filter_map(describe).collect()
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

/// An object migrates from each class version at most once, and never back.
pub fn check_migration(evidence: &Evidence) -> Vec<String> {
    let accounts = evidence.history.accounts.iter().map(|account| &account.migrated_versions).enumerate();
    let invalid_accounts = accounts.filter(|(_, versions)| !versions.is_sorted_by(|earlier, later| earlier < later));
    invalid_accounts.map(|(index, versions)| format!("account={index} migrated from versions={versions:?}")).collect()
}
