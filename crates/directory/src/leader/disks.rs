//! The first disk of each founding member.
//!
//! A founder has replicas assigned before it first runs, so its first disk covers every vat. Any other disk covers only
//! the vats that are added after its registration. A founder's row is written when the cluster is founded, so the
//! absence of a row never lets a disk pass for the first.

use vatline_model::{Key, NodeId, Row, TimelineId, Timelines};
use vatline_replication::Incarnation;

use crate::{map::ClusterMap, planning::ROOT_TIMELINE};

/// A row's key is this byte and the big-endian node id. Its value is an `Option<Incarnation>`.
const DISK_KEY_PREFIX: u8 = b'd';

/// Records that no member of the founding `map` has registered a disk.
pub fn expect_first_disks(map: &ClusterMap, timelines: &mut impl Timelines) {
    for node in map.get_nodes() {
        timelines.write_row(TimelineId::DIRECTORY, encode_key(node), encode_row(None));
    }
}

/// Returns the first vat that no disk of `node` before `incarnation` can have hosted.
pub fn register_disk(
    map: &ClusterMap,
    timelines: &mut impl Timelines,
    node: NodeId,
    incarnation: Incarnation,
) -> TimelineId {
    let (stored_row, own_row) =
        (timelines.read_row(TimelineId::DIRECTORY, &encode_key(node)), encode_row(Some(incarnation)));
    if stored_row != encode_row(None) && stored_row != own_row {
        return TimelineId(map.timeline_count());
    }
    timelines.write_row(TimelineId::DIRECTORY, encode_key(node), own_row);
    ROOT_TIMELINE
}

fn encode_key(node: NodeId) -> Key {
    Key::from(&[DISK_KEY_PREFIX][..]).with_suffix(&node.0.to_be_bytes())
}

fn encode_row(first_disk: Option<Incarnation>) -> Row {
    Row::from_value(&postcard::to_stdvec(&first_disk).expect("an incarnation is serializable"))
}
