//! The ids of operators' requests that have ended. A copy can arrive at any time, as from a node that was paused, and must
//! not undo a later request. So these rows are permanent.

use vatline_model::{DeployNumber, Failure, Key, Row, TimelineId, Timelines, decode_counter, encode_counter};

use crate::{message::Reply, operations::refuse_request};

/// A row's key is one of these bytes and the big-endian id. A deploy's value is its number, or 0 if it was refused.
const DEPLOY_KEY_PREFIX: u8 = b'n';
const MOVE_KEY_PREFIX: u8 = b'v';

fn encode_key(prefix: u8, id: u64) -> Key {
    Key::from(&[prefix][..]).with_suffix(&id.to_be_bytes())
}

/// Returns the answer to every copy of the deploy with `nonce`, if it was stored or refused.
pub fn find_deploy_result(timelines: &mut impl Timelines, nonce: u64) -> Option<Result<Reply, Failure>> {
    let row = timelines.read_row(TimelineId::DIRECTORY, &encode_key(DEPLOY_KEY_PREFIX, nonce));
    Some(match decode_counter(Some(row.get_value()?)) {
        0 => refuse_request("an earlier copy of this deploy was refused; deploy again to see the cause".into()),
        number => Ok(Reply::DeployStored(DeployNumber(number as u32))),
    })
}

/// `number` is `None` for a refusal.
pub fn write_deploy_result(timelines: &mut impl Timelines, nonce: u64, number: Option<DeployNumber>) {
    let row = Row::from_value(&encode_counter(number.map_or(0, |number| number.0.into())));
    timelines.write_row(TimelineId::DIRECTORY, encode_key(DEPLOY_KEY_PREFIX, nonce), row);
}

/// Returns false if `id` was already registered.
pub fn register_move(timelines: &mut impl Timelines, id: u64) -> bool {
    let key = encode_key(MOVE_KEY_PREFIX, id);
    let is_new = timelines.read_row(TimelineId::DIRECTORY, &key).is_empty();
    if is_new {
        timelines.write_row(TimelineId::DIRECTORY, key, Row::from_value(&[]));
    }
    is_new
}
