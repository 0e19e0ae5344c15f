//! Follows the record like a consumer that restarts often, and keeps nothing but its cursor.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::Value as Json;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use vatline_client::{Client, RecordCursor, RecordedTurn};

use crate::{
    history::{Turn, TurnSample},
    operator::{LIVENESS_TIMEOUT, POLL_INTERVAL},
};

/// The `limit` of each read of one follower.
const READ_LIMITS: [usize; 5] = [10_000, 7, 10_000, 10_000, 300];

/// Returns all turns from the first, in the order of their indexes, up to a read that finds none although it began after `is_idle`.
pub async fn follow_record(client: Client, is_idle: watch::Receiver<bool>) -> anyhow::Result<Vec<Turn>> {
    continue_record(&client, &mut serde_json::to_string(&RecordCursor::default())?, is_idle, false).await
}

/// Reads the record again from its start, in whole transactions. Returns `followed_turns`, and what must equal them.
///
/// A timer can add a turn at any time. So the follower ends after the first part of this read, and must have all of it.
/// That part must reach the turns of `samples`. The second part covers the follower's later turns.
pub async fn reread_record(
    client: Client,
    samples: &[TurnSample],
    followed_turns: impl Future<Output = anyhow::Result<Vec<Turn>>>,
) -> anyhow::Result<(Vec<Turn>, Vec<Turn>)> {
    let (mut saved_cursor, is_idle) = (serde_json::to_string(&RecordCursor::default())?, watch::channel(true).1);
    let mut reread_turns = continue_record(&client, &mut saved_cursor, is_idle.clone(), true).await?;
    let read_indexes =
        BTreeMap::from_iter(BTreeSet::from_iter(reread_turns.iter().map(|turn| (turn.timeline, turn.index))));
    for TurnSample { timeline, digests, .. } in samples {
        let (read_index, sampled_index) = (read_indexes.get(timeline), digests.iter().map(|(index, _)| index).max());
        ensure!(
            read_index >= sampled_index,
            "timeline={timeline} ended at {read_index:?}, before sampled_index={sampled_index:?}"
        );
    }
    let turns = followed_turns.await?;
    let last_indexes = BTreeMap::from_iter(turns.iter().map(|turn| (turn.timeline, turn.index)));
    let later_turns = continue_record(&client, &mut saved_cursor, is_idle, true).await?.into_iter();
    reread_turns.extend(later_turns.filter(|turn| Some(&turn.index) <= last_indexes.get(&turn.timeline)));
    let mut reread_indexes = BTreeMap::new();
    for Turn { timeline, index, .. } in &reread_turns {
        let previous_index = reread_indexes.insert(timeline, index);
        ensure!(previous_index < Some(index), "index={index} of timeline={timeline} follows {previous_index:?}");
    }
    Ok((turns, reread_turns))
}

async fn continue_record(
    client: &Client,
    saved_cursor: &mut String,
    is_idle: watch::Receiver<bool>,
    has_whole_transactions: bool,
) -> anyhow::Result<Vec<Turn>> {
    let mut turns = Vec::new();
    let mut deadline = Instant::now() + LIVENESS_TIMEOUT;
    loop {
        let mut follower = client
            .follow_record(serde_json::from_str(saved_cursor)?, None)
            .with_whole_transactions(has_whole_transactions);
        for (read_index, limit) in READ_LIMITS.into_iter().enumerate() {
            let was_idle = *is_idle.borrow();
            if !was_idle {
                deadline = Instant::now() + LIVENESS_TIMEOUT;
            }
            ensure!(Instant::now() < deadline, "the follower of the record has not ended at cursor={saved_cursor}");
            match follower.read_turns(limit, POLL_INTERVAL).await {
                Ok(page) if page.is_empty() && was_idle && read_index == 0 => return Ok(turns),
                Ok(ref page) if has_whole_transactions && let Some(turn) = find_split_transaction(page) => {
                    bail!("a page has only a part of the transaction of {turn:?}");
                }
                Ok(page) => page.iter().try_for_each(|turn| convert_turn(turn).map(|turn| turns.push(turn)))?,
                Err(error) if error.is_retryable() => sleep(POLL_INTERVAL).await,
                Err(error) => return Err(error).context("cannot follow the record"),
            }
            *saved_cursor = serde_json::to_string(follower.cursor())?;
        }
    }
}

/// Returns a turn of a transaction that lacks its root or a participant in `page`.
fn find_split_transaction(page: &[RecordedTurn]) -> Option<&RecordedTurn> {
    let mut transactions = BTreeMap::<_, Vec<_>>::new();
    for turn in page.iter().filter(|turn| turn.timeline != turn.root || turn.participants.len() != 1) {
        transactions.entry(&turn.transaction).or_default().push(turn);
    }
    let is_whole = |turns: &Vec<&RecordedTurn>| turns.iter().any(|turn| turn.participants.len() == turns.len());
    transactions.into_values().find(|turns| !is_whole(turns)).map(|turns| turns[0])
}

fn convert_turn(turn: &RecordedTurn) -> serde_json::Result<Turn> {
    let text = serde_json::to_string(turn)?;
    let json: Json = serde_json::from_str(&text)?;
    let mut turn = Turn::deserialize(&json)?;
    turn.changes.retain(|change| change.action != "new_map" && ["log", "creditLog"].contains(&&*change.field));
    turn.changes.shrink_to_fit();
    let content_hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&text);
    Ok(Turn { first_argument: json["arguments"][0].as_i64(), content_hash, ..turn })
}
