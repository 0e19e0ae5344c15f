//! The mix of actions.

use rand::{Rng, rngs::SmallRng, seq::index::sample};

use crate::history::{AccountIndex, Action, HOT_ACCOUNT, Message, Transaction};

/// Half of the messages go here, so that transactions which are in flight together often share a channel.
const BUSY_RECEIVER: AccountIndex = 1;
pub const MAX_TIMER_DELAY_MS: u64 = 1500;

/// Returns an action and whether it is a query. `choose_license` gives a recent license of an account, if any.
pub fn generate_action(
    rng: &mut SmallRng,
    account_count: usize,
    max_call_accounts: usize,
    choose_license: impl FnOnce(&mut SmallRng, AccountIndex) -> Option<Transaction>,
) -> (Action, bool) {
    // Distinct accounts, none of them the hot one.
    let accounts: Vec<_> = sample(rng, account_count - 1, 5).iter().map(|index| index + 1).collect();
    let (account, amount) = (accounts[0], rng.random_range(1..200));
    let message = rng.random_bool(0.3).then(|| generate_message(rng, account_count));
    match rng.random_range(0..200) {
        0..50 => {
            let account = rng.random_range(0..account_count);
            (Action::Transfer { changes: vec![(account, rng.random_range(-20..=30))], message }, false)
        }
        50..90 => (Action::Transfer { changes: vec![(account, -amount), (accounts[1], amount)], message }, false),
        90..130 => {
            let payees = &accounts[2..rng.random_range(3..=5)];
            let mut changes = vec![(account, 0), (accounts[1], -amount * payees.len() as i64)];
            changes.extend(payees.iter().map(|&payee| (payee, amount)));
            changes.extend(rng.random_bool(0.7).then_some((HOT_ACCOUNT, 0)));
            (Action::Purchase { changes, message }, false)
        }
        130..150 => (Action::MoveCredit { sender: account, receiver: accounts[1], amount: amount / 2 + 1 }, false),
        draw @ 150..172 => match choose_license(rng, account) {
            Some(license) if draw < 161 => (Action::Download { account, license }, false),
            Some(license) if draw < 171 => (Action::Preview { account, license }, true),
            Some(license) => (Action::CallOutsideFacet { account, license }, false),
            None => (Action::Read { accounts: vec![account] }, true),
        },
        172..196 => {
            let mut accounts = accounts[..rng.random_range(1..=5)].to_vec();
            accounts.extend(rng.random_bool(0.5).then_some(HOT_ACCOUNT));
            (Action::Read { accounts }, rng.random_bool(0.7))
        }
        _ => {
            let (mut accounts, is_query) = (sample(rng, account_count, account_count).into_vec(), rng.random_bool(0.9));
            accounts.truncate(if is_query { account_count } else { max_call_accounts });
            (Action::Audit { accounts }, is_query)
        }
    }
}

/// Returns a payment between two accounts. Most take a serial number from the hot account. Some also or instead append to
/// the log of the last account, which is thus a second hot object in another vat.
pub fn generate_sale(rng: &mut SmallRng, account_count: usize) -> Action {
    let accounts: Vec<_> = sample(rng, account_count - 2, 2).iter().map(|index| index + 1).collect();
    let (amount, percentile) = (rng.random_range(1..20), rng.random_range(0..100));
    let mut changes = vec![(accounts[0], -amount), (accounts[1], amount)];
    changes.extend((percentile < 40).then_some((account_count - 1, 0)));
    changes.extend((percentile >= 15).then_some((HOT_ACCOUNT, 0)));
    let message = rng.random_bool(0.05).then(|| generate_message(rng, account_count));
    if rng.random_bool(0.05) { Action::Purchase { changes, message } } else { Action::Transfer { changes, message } }
}

fn generate_message(rng: &mut SmallRng, account_count: usize) -> Message {
    let receiver = if rng.random() { BUSY_RECEIVER } else { rng.random_range(0..account_count) };
    Message {
        receiver,
        relay: rng.random_bool(0.25).then(|| (receiver + rng.random_range(1..account_count)) % account_count),
        is_failing: rng.random_bool(0.05),
        delay_ms: rng.random_bool(0.2).then(|| rng.random_range(1..=MAX_TIMER_DELAY_MS)),
    }
}
