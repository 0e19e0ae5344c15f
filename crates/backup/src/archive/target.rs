//! What an operator can name as the end of a recovery. Each target resolves to a **cut**, which is a reading of the hybrid clock.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result};
use vatline_model::{DeployNumber, TimelineId, Timestamp, TurnOrigin};
use vatline_replication::HistoryRun;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryTarget {
    /// The highest cut up to which the archive has every timeline.
    Latest,
    Cut(Timestamp),
    /// The lowest cut that has a turn of the transaction, and so all of it.
    ThroughTransaction(RecordedTransaction),
    /// The cut just below the clock of the transaction.
    BeforeTransaction(RecordedTransaction),
    BeforeDeploy(DeployNumber),
    /// A wall time. It names a cut only under the rule of `clock_readings`.
    Time(Timestamp),
}

impl RecoveryTarget {
    pub(super) fn get_transaction(self) -> Option<RecordedTransaction> {
        match self {
            Self::ThroughTransaction(transaction) | Self::BeforeTransaction(transaction) => Some(transaction),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TurnIdentity {
    /// Of a transaction with several turns.
    Tag([u8; 8]),
    Index(TimelineId, u64),
}

/// The field `transaction` of a turn in the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordedTransaction {
    pub(super) clock: Timestamp,
    identity: TurnIdentity,
}

impl RecordedTransaction {
    /// Returns the clock of the entry of `run` that has a turn of this transaction.
    pub(super) fn find_entry_clock(&self, timeline: TimelineId, run: &HistoryRun) -> Option<Timestamp> {
        let mut entries = run.entries();
        let entry = entries.find(|entry| {
            let first_index = entry.end.turn_count + 1 - entry.turns().count() as u64;
            let mut turns = (first_index..).zip(entry.turns()).filter(|(_, turn)| turn.timestamp == self.clock);
            turns.any(|(index, turn)| {
                let tag = TurnOrigin::split_details(turn.get_details()).0.tag;
                self.identity == tag.map_or(TurnIdentity::Index(timeline, index), TurnIdentity::Tag)
            })
        });
        entry?.clock
    }
}

impl FromStr for RecordedTransaction {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_parts = || {
            let (clock, rest) = text.split_once('-')?;
            let identity = match rest.split_once('-') {
                Some((timeline, index)) => TurnIdentity::Index(TimelineId(timeline.parse().ok()?), index.parse().ok()?),
                None => TurnIdentity::Tag(u64::from_str_radix(rest, 16).ok()?.to_be_bytes()),
            };
            Some(Self { clock: Timestamp(u64::from_str_radix(clock, 16).ok()?), identity })
        };
        parse_parts()
            .context("expected the field `transaction` of `vatline record --json`, such as 18fae3a1c2d40000-7-42")
    }
}

impl fmt::Display for RecordedTransaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.identity {
            TurnIdentity::Tag(tag) => write!(formatter, "{:x}-{:016x}", self.clock.0, u64::from_be_bytes(tag)),
            TurnIdentity::Index(timeline, index) => write!(formatter, "{:x}-{timeline}-{index}", self.clock.0),
        }
    }
}
