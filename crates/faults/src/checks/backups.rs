//! A backup is a state that the cluster passed through, with everything that was acknowledged before it began.

use super::{Evidence, atomicity, messages};
use crate::history::{Account, Backup, History, Operation, Time};

/// The nodes' hybrid clocks differ until a message has spread a jump, so a later call can precede an earlier one in the cut.
const CLOCK_SPREAD_MICROSECONDS: Time = 100_000;
/// How far the cut of a recovery may be after the requested time.
const RECOVERY_PRECISION_MICROSECONDS: Time = 1_000_000;

pub fn check_backups(evidence: &Evidence) -> Vec<String> {
    let describe = |(index, backup)| {
        check_backup(evidence, backup).into_iter().map(move |violation| format!("backup={index}: {violation}"))
    };
    evidence.history.backups.iter().enumerate().flat_map(describe).collect()
}

/// Returns the latest start of a call in a recovery to `time`. Within the precision, only a call in progress can move the cut.
fn compute_latest_start<'a>(time: Time, restored_calls: impl Iterator<Item = &'a Operation>) -> Time {
    let ends = restored_calls.flat_map(|operation| {
        let commit_end = operation.find_commit().map_or(Time::MAX, |commit| commit.end);
        let exchanges = operation.exchanges.iter().filter(|exchange| exchange.start <= time);
        exchanges.map(move |exchange| exchange.end.min(commit_end))
    });
    (ends.fold(time, Ord::max) + CLOCK_SPREAD_MICROSECONDS).min(time + RECOVERY_PRECISION_MICROSECONDS)
}

fn check_backup(live: &Evidence, backup: &Backup) -> Vec<String> {
    let history = History {
        accounts: backup.accounts.clone(),
        dead_letters: backup.dead_letters.clone(),
        operations: live.history.operations.clone(),
        ..History::default()
    };
    let restored = Evidence::new(&history);
    let mut violations = [atomicity::check_final_state, atomicity::check_serial_numbers, messages::check_messages]
        .map(|check| check(&restored))
        .concat();

    // Pending messages are delivered after the restore, so only the calls keep their order.
    let list_calls = |account: &Account| -> Vec<_> {
        account.log.iter().map(|entry| entry.transaction).filter(|&transaction| transaction > 0).collect()
    };
    let restored_calls = history.operations.iter().filter(|operation| restored.is_applied(operation.number));
    let (earliest, latest) = if backup.is_time_refused {
        (backup.start, Time::MAX)
    } else if backup.is_recovery {
        (backup.start, compute_latest_start(backup.start, restored_calls))
    } else {
        (restored_calls.map(Operation::get_start).fold(backup.start, Ord::max), Time::MAX)
    };
    for (index, (account, live_account)) in history.accounts.iter().zip(&live.history.accounts).enumerate() {
        if !list_calls(live_account).starts_with(&list_calls(account)) {
            violations.push(format!("the calls of account={index} are no prefix of those in the live cluster"));
        }
    }
    for operation in history.operations.iter().filter(|operation| operation.action.is_write()) {
        let (number, is_restored) = (operation.number, restored.is_applied(operation.number));
        if !is_restored && operation.find_commit().is_some_and(|commit| commit.end < earliest) {
            violations
                .push(format!("operation={number} was acknowledged before the backup or a call in it, and is missing"));
        } else if is_restored && !live.is_applied(number) {
            violations.push(format!("operation={number} never committed in the live cluster"));
        } else if is_restored && operation.get_start() > latest {
            violations.push(format!("operation={number} began after the time of the recovery"));
        }
    }
    for &(number, is_committed) in &backup.outcomes {
        if is_committed != restored.is_applied(number) {
            violations.push(format!("operation={number} has is_committed={is_committed}, against its effect"));
        }
    }
    violations
}
