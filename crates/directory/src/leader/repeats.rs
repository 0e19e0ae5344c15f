//! The ids of operators' requests that have ended. A copy can arrive at any time, as from a node that was paused, and must
//! not undo a later request. So these rows are permanent.

use vatline_model::{
    DeployNumber, Failure, Key, NodeId, Row, TimelineId, Timelines, admin::deploy::DryRunSummary, decode_counter,
    encode_counter,
};

use crate::{message::Reply, operations::refuse_request};

/// A row's key is one of these bytes and the big-endian id of the deploy, timeline or node. A deploy's value is its
/// number, or 0 if it was refused.
const DEPLOY_KEY_PREFIX: u8 = b'n';
/// Followed by the id of a deploy. The value is the summary of its dry run, in JSON.
const DRY_RUN_KEY_PREFIX: u8 = b'y';
const MOVE_KEY_PREFIX: u8 = b'v';
const DRAIN_KEY_PREFIX: u8 = b'x';
const PAUSE_KEY_PREFIX: u8 = b'b';
const LAST_ID_KEY: &[u8] = b"i";

fn encode_key(prefix: u8, id: u64) -> Key {
    Key::from(&[prefix][..]).with_suffix(&id.to_be_bytes())
}

/// Returns the answer to every copy of the deploy with `nonce`, if it was stored or refused.
pub fn find_deploy_result(timelines: &mut impl Timelines, nonce: u64) -> Option<Result<Reply, Failure>> {
    let row = timelines.read_row(TimelineId::DIRECTORY, &encode_key(DEPLOY_KEY_PREFIX, nonce));
    Some(match decode_counter(Some(row.get_value()?)) {
        0 => refuse_request("an earlier copy of this deploy was refused; deploy again to see the cause".into()),
        number => Ok(match read_dry_run_summary(timelines, nonce) {
            Some(summary) => Reply::DeployStoredAfterDryRun(DeployNumber(number as u32), summary),
            None => Reply::DeployStored(DeployNumber(number as u32)),
        }),
    })
}

fn read_dry_run_summary(timelines: &mut impl Timelines, nonce: u64) -> Option<DryRunSummary> {
    let row = timelines.read_row(TimelineId::DIRECTORY, &encode_key(DRY_RUN_KEY_PREFIX, nonce));
    Some(serde_json::from_slice(row.get_value()?).expect("the directory wrote this row"))
}

pub fn write_dry_run_summary(timelines: &mut impl Timelines, nonce: u64, summary: &DryRunSummary) {
    let value = serde_json::to_vec(summary).expect("a summary is serializable");
    timelines.write_row(TimelineId::DIRECTORY, encode_key(DRY_RUN_KEY_PREFIX, nonce), Row::from_value(&value));
}

/// `number` is `None` for a refusal.
pub fn write_deploy_result(timelines: &mut impl Timelines, nonce: u64, number: Option<DeployNumber>) {
    let row = Row::from_value(&encode_counter(number.map_or(0, |number| number.0.into())));
    timelines.write_row(TimelineId::DIRECTORY, encode_key(DEPLOY_KEY_PREFIX, nonce), row);
}

pub fn allocate_request_id(timelines: &mut impl Timelines) -> u64 {
    let id = decode_counter(timelines.read_row(TimelineId::DIRECTORY, &LAST_ID_KEY.into()).get_value()) + 1;
    timelines.write_row(TimelineId::DIRECTORY, LAST_ID_KEY.into(), Row::from_value(&encode_counter(id)));
    id as u64
}

/// Requests with the same subject are ordered by their ids, which come from [`allocate_request_id`].
#[derive(Clone, Copy)]
pub enum Subject {
    Move(TimelineId),
    Drain(NodeId),
    BackfillPause,
}

impl Subject {
    /// Returns the id of the last request that has ended, or 0, and its refusal.
    pub fn read_last_request(self, timelines: &mut impl Timelines) -> (u64, Option<Failure>) {
        let row = timelines.read_row(TimelineId::DIRECTORY, &self.encode_key());
        row.get_value().map_or((0, None), |value| serde_json::from_slice(value).expect("the directory wrote this row"))
    }

    pub fn write_last_request(self, timelines: &mut impl Timelines, id: u64, refusal: Option<&Failure>) {
        let value = serde_json::to_vec(&(id, refusal)).expect("a failure is serializable");
        timelines.write_row(TimelineId::DIRECTORY, self.encode_key(), Row::from_value(&value));
    }

    fn encode_key(self) -> Key {
        match self {
            Self::Move(timeline) => encode_key(MOVE_KEY_PREFIX, timeline.0.into()),
            Self::BackfillPause => encode_key(PAUSE_KEY_PREFIX, 0),
            Self::Drain(node) => encode_key(DRAIN_KEY_PREFIX, node.0.into()),
        }
    }
}
