//! Byte-level fixtures of the entry, record and message formats. A change here needs a new format version.

use std::{borrow::Cow, fmt::Write, sync::Arc};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use smallvec::smallvec;
use vatline_model::{
    ErrorCode, Key, NodeId, ObjectId, Row, TimelineId, Timestamp, TurnRecord,
    admin::rollback::{HistoryId, Rollback},
};

use crate::{
    GroupMember, Incarnation, Membership, Message, ReplicaId,
    entry::{WriteBatch, WriteKind, encode_membership, encode_write},
    entry_log::{AppliedState, EntryLog, EntryRun, format_digest},
    identity::{Boot, Witness},
    message::{ReplicaMessage::*, *},
    record::*,
};

const TIMELINE: TimelineId = TimelineId(300);
const MEMBER: GroupMember = GroupMember {
    id: ReplicaId { node: NodeId(2), serial: 3 },
    incarnation: Incarnation(4),
    is_voter: true,
    joint_role: None,
    generation: 5,
};
const BOOT: Boot = Boot { incarnation: Incarnation(4), number: 2, id: 9 };
const WITNESS: Witness = Witness { boot: BOOT, record_count: 70 };
const FENCE: Timestamp = Timestamp(11);
const ROUTE: Route =
    Route { timeline: TIMELINE, sender_serial: 1, recipient_serial: 3, delivery: Delivery::Awaited { number: 2 } };

fn build_membership() -> Arc<Membership> {
    Arc::new(Membership {
        version: 6,
        term: 8,
        members: smallvec![MEMBER],
        target: smallvec![NodeId(2), NodeId(1)],
        generation: 7,
    })
}

fn get_key(name: &str) -> Key {
    name.as_bytes().into()
}

fn encode_batch() -> Vec<u8> {
    let mut batch = WriteBatch::default();
    batch.clock = Timestamp(0x0102);
    let (method, error) = (get_key("buy"), Some(ErrorCode::Cancelled));
    batch.push_turn(
        &TurnRecord {
            timestamp: Timestamp(8),
            root: TIMELINE,
            object: ObjectId([1; 12]),
            method,
            error,
            details: Default::default(),
        },
        None,
    );
    batch.push_write(get_key("put"), Row::from_value(b"a"), None);
    batch.push_write(get_key("insert"), Row::from_value(b"b"), Some(Row::default()));
    batch.push_write(get_key("delete"), Row::default(), None);
    let large_row = Row::from_value(&[0; 2000]);
    let set_column = |name: &[u8]| large_row.with_changes([(name, Some(&b"c"[..]))]);
    batch.push_write(get_key("patch"), set_column(b"new"), Some(set_column(b"old")));
    let mut encoded = Vec::new();
    batch.encode_and_clear(&mut encoded);
    encoded
}

fn build_replica_messages<'a>() -> Vec<ReplicaMessage<'a>> {
    let (first, second) = (LogPosition { term: 1, index: 2 }, LogPosition { term: 3, index: 4 });
    vec![
        Append { term: 5, previous: first, commit_index: 6, entries: smallvec![WireEntry { term: 7, data: b"e" }] },
        AppendAccepted { term: 5, index: 7, commit_index: 6 },
        AppendRejected { term: 5, index: 7, commit_index: 6, hint: first },
        VoteRequest { is_pre_vote: true, term: 5, last: first, commit: second },
        VoteReply { is_pre_vote: false, term: 5, is_granted: true, commit: second, fence: FENCE },
        TimeoutNow { term: 5 },
        Resigned { term: 5 },
        Inquiry { term: 5, is_leaderless: true },
        Missing { is_hosted: true },
        Removed(build_membership()),
        Acknowledged { term: 5, entry: first },
        SurveyRequest { boot_id: 9, rollback_position: Some(first) },
        SurveyReply { boot_id: 9, last: first, fence: FENCE },
        FenceRequest { term: 5, fence: FENCE },
        FenceAccepted { term: 5, fence: FENCE },
        FenceRejected { term: 5 },
    ]
}

fn build_messages() -> Vec<NodeMessage> {
    let (first, probe) = (LogPosition { term: 1, index: 2 }, ProbeId { boot_id: 9, number: 1 });
    let heartbeat = Heartbeat {
        boot: BOOT,
        accepted_incarnations: vec![Incarnation(3)],
        history: HistoryId(6),
        rollbacks: Some(vec![Rollback { history: HistoryId(6), incarnations: vec![5] }]),
        number: 1,
        challenge: 2,
        echo: 3,
        record_count: 4,
        witnesses: smallvec![WITNESS],
        is_healthy: true,
        is_starting: false,
        is_stopping: false,
        is_watching: true,
        has_missing_entries: true,
        is_catching_up: false,
        disk_space: Default::default(),
        clock: Default::default(),
        health: Default::default(),
    };
    let header = Some(SnapshotHeader {
        leader_term: 5,
        recipient: MEMBER,
        state: AppliedState::new(build_membership()),
        first_index: 1,
    });
    let mut writes = Vec::new();
    encode_write(&mut writes, WriteKind::Put, b"k", &Row::from_value(b"v").to_bytes());
    let chunk = SnapshotChunk {
        session_id: 8,
        number: 0,
        header,
        start: Default::default(),
        end: Default::default(),
        writes: writes.into(),
        final_state: Some(AppliedState::new(build_membership())),
    };
    let node_messages = [
        NodeMessage::Heartbeat(Box::new(heartbeat)),
        NodeMessage::Durability { boot_id: 9, record_count: 70 },
        NodeMessage::CreationProbe { probe, timelines: vec![TIMELINE] },
        NodeMessage::CreationReply {
            probe,
            incarnation: Incarnation(4),
            absent: vec![(TIMELINE, true)],
            existing: vec![],
        },
        NodeMessage::InitialMembership { timeline: TIMELINE, membership: build_membership() },
        NodeMessage::SnapshotChunk(ROUTE, Box::new(chunk)),
    ];
    let replies = [
        SnapshotReply::Accepted { number: 1, position: Box::default() },
        SnapshotReply::Complete,
        SnapshotReply::Outdated(first),
        SnapshotReply::Refused,
    ];
    let replica_messages = build_replica_messages().into_iter().map(|message| {
        let mut bundle = Bundle::default();
        bundle.push_message(ROUTE, &message);
        NodeMessage::Replicas(bundle)
    });
    replica_messages
        .chain(node_messages)
        .chain(replies.map(|reply| NodeMessage::SnapshotReply { session_id: 8, reply }))
        .collect()
}

/// Regenerate the fixture with `UPDATE_FIXTURES=1`.
#[test]
fn formats_match_the_fixture() {
    let mut actual = String::new();
    let mut add_line = |name: &str, bytes: &[u8]| {
        writeln!(actual, "{name} {}", bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>()).unwrap();
    };
    add_line("batch", &encode_batch());
    add_line("membership", &encode_membership(&build_membership()));

    let mut log = EntryLog::new(EntryRun::new(AppliedState::new(build_membership())));
    log.put_entry(1, 1, &encode_batch());
    log.put_entry(2, 1, &[]);
    log.apply_next_payload(u64::MAX);
    log.seal_applied_entries();
    let hard_state = HardState { term: 5, vote: MEMBER.id.to_raft_id(), commit_index: 1 };
    let hosted = StoredReplica::Hosted(Box::new(ReplicaImage {
        member: MEMBER,
        hard_state,
        row_slot: RowSlot::First,
        run: log.open_run().clone(),
    }));
    let history = postcard::from_bytes(&postcard::to_stdvec(&vec![WITNESS]).unwrap()).unwrap();
    let peer = StoredPeer { witnesses: smallvec![WITNESS], is_awaited: true };
    let node =
        StoredNode { history, record_count: 71, peers: [(NodeId(1), peer.clone())].into(), is_disk_copied: true };
    add_line("replica_metadata", &encode_metadata(&hosted));
    add_line("node_metadata", &encode_metadata(&node));
    for record in [
        Record::Boot { format_version: FORMAT_VERSION, history: Cow::Borrowed(&node.history) },
        Record::Entry { timeline: TIMELINE, index: 2, term: 3, commit_index: 1, data: b"e" },
        Record::HardState { timeline: TIMELINE, state: hard_state },
        Record::Replica {
            timeline: TIMELINE,
            stored: StoredReplica::Removed(Tombstone { serial: 3, membership: build_membership() }),
        },
        Record::Peer { node: NodeId(1), stored: Cow::Borrowed(&peer) },
        Record::NodeValue { key: get_key("k"), row: Row::from_value(b"v") },
        Record::DiskCopied(true),
        Record::Reinstated { timeline: TIMELINE },
    ] {
        add_line("record", &postcard::to_stdvec(&record).unwrap());
    }
    build_messages()
        .into_iter()
        .for_each(|message| add_line("message", &postcard::to_stdvec(&Message(message)).unwrap()));
    writeln!(actual, "timeline_digest {}", format_digest(log.applied.digest)).unwrap();
    writeln!(actual, "turn_digest {}", log.turns(1).next().unwrap().digest).unwrap();

    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1.txt");
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        std::fs::write(path, &actual).unwrap();
    }
    assert_eq!(actual, std::fs::read_to_string(path).unwrap());
}

#[test]
fn raft_messages_survive_conversion() {
    let mut converted_count = 0;
    for message in build_replica_messages() {
        if let Append { .. } | AppendAccepted { .. } | AppendRejected { .. } | VoteRequest { .. } | VoteReply { .. } =
            message
        {
            let converted = message.clone().into_raft(1).unwrap();
            assert_eq!(
                postcard::to_stdvec(&ReplicaMessage::from_raft(&converted, FENCE)),
                postcard::to_stdvec(&message)
            );
            converted_count += 1;
        }
    }
    assert_eq!(converted_count, 5);
}

#[test]
fn bundle_yields_its_messages_up_to_the_first_malformed_one() {
    let mut bundle = Bundle::default();
    build_replica_messages().iter().for_each(|message| bundle.push_message(ROUTE, message));
    assert!(bundle.messages().eq(build_replica_messages().into_iter().map(|message| (ROUTE, message))));

    let mut encoded = postcard::to_stdvec(&bundle).unwrap();
    *encoded.last_mut().unwrap() = 0x80;
    let truncated: Bundle = postcard::from_bytes(&encoded).unwrap();
    assert!(truncated.messages().eq(bundle.messages().take(build_replica_messages().len() - 1)));
}

#[test]
fn mutated_messages_are_refused_or_decode_stably() {
    let mut rng = SmallRng::seed_from_u64(1);
    for message in build_messages() {
        let encoded = postcard::to_stdvec(&Message(message)).unwrap();
        assert!((0..encoded.len()).all(|length| postcard::from_bytes::<Message>(&encoded[..length]).is_err()));
        for _ in 0..1_000 {
            let mut mutated = encoded.clone();
            mutated[rng.random_range(0..encoded.len())] = rng.random();
            if let Ok(decoded) = postcard::from_bytes::<Message>(&mutated) {
                if let NodeMessage::Replicas(bundle) = &decoded.0 {
                    assert!(bundle.messages().count() <= bundle.get_byte_count());
                }
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&decoded).unwrap()), Ok(decoded));
            }
        }
    }
}
