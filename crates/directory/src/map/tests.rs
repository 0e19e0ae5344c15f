use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{
    ClassId, ObjectId, Reference,
    admin::directory::{Application, Class, Member},
};

use super::*;
use crate::{
    Message,
    message::{Body, Command, ExchangeId},
    planning::{DEFAULT_REPLICA_COUNT, add_timelines, build_founding_map},
};

fn build_members(count: u32) -> Vec<Member> {
    let build_member = |id| Member {
        id: NodeId(id),
        peer_address: "p".into(),
        client_address: "c".into(),
        failure_domain: format!("{}", id % 5),
    };
    (1..=count).map(build_member).collect()
}

fn get_records(map: &ClusterMap) -> Vec<Bytes> {
    map.get_delta(Version(0)).records
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn the_record_format_is_stable() {
    let mut map = build_founding_map(&build_members(1));
    map.set_assignment(TimelineId(4), map.get_assignment(TimelineId(4)).unwrap().with_goal(&[NodeId(300)]));
    let migration = Migration {
        state: vatline_model::admin::deploy::MigrationState::Paused,
        sources: vec![vatline_model::migration::ClassGeneration {
            class: ClassId(7),
            class_name: "R".into(),
            generation: 0,
            count_column: "R".into(),
        }],
        target_columns: [("R".into(), "R@2".into())].into(),
    };
    let deploy = Deploy {
        number: DeployNumber(2),
        nonce: 9,
        root: Reference { timeline: TimelineId(1), object: ObjectId([0xaa; 12]), class: ClassId(7), facet: None },
        application: Application {
            bundle: Bytes::from("js"),
            classes: vec![Class { name: "R".into(), id: ClassId(7), version: 4 }],
            root_class: "R".into(),
        },
    };
    map.set_deploy(deploy, Some(migration));
    map.set_dedication(NodeId(1), Some(TimelineId(3)));
    map.seal_edits();
    let format_record = |(key, record): (RecordKey, Bytes)| (format_hex(&key.encode()), format_hex(&record));
    let records: Vec<_> = map.get_records_after(Version(0)).map(format_record).collect();
    let expected = [
        ("6d0000000000", "01010000010101700163013101"),
        ("6d0100000000", "010101010101"),
        (
            "6d0200000000",
            "01020200050101010000000500000101010000000300000101010000000300000101010000000300000201ac020101ac020100030000",
        ),
        ("6d0300000000", "010203020901aaaaaaaaaaaaaaaaaaaaaaaa0700026a7301015207040152"),
        ("6d0400000000", "010204010103"),
        ("6d0700000000", "010207030107015200015201015203524032"),
    ];
    assert_eq!(records, expected.map(|(key, record)| (key.to_owned(), record.to_owned())));
}

#[test]
fn the_message_format_is_stable() {
    let command = Command::MoveTimeline { timeline: TimelineId(5), replicas: vec![NodeId(1), NodeId(2)] };
    let message = Message(
        Box::new(Body::Command { id: ExchangeId(6), version: Version(7), command, credential: None }),
        Default::default(),
    );
    assert_eq!(format_hex(&postcard::to_stdvec(&message).unwrap()), "03060703050201020000");
}

/// Founders of different releases must agree, and so must a founder that starts again with an empty disk.
#[test]
fn the_founding_map_is_stable_and_independent_of_the_order_of_the_members() {
    let hash_founding_map = |node_count| {
        let mut members = build_members(node_count);
        let records = get_records(&build_founding_map(&members));
        members.reverse();
        assert_eq!(get_records(&build_founding_map(&members)), records);
        // FNV-1a.
        records.iter().flatten().fold(0x811c_9dc5_u32, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
    };
    assert_eq!([3, 5, 7, 9, 600].map(hash_founding_map), [3877704138, 3368020002, 1035657979, 1087181483, 3311420016]);
}

#[test]
fn a_delta_from_any_version_reproduces_the_map() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut map = build_founding_map(&build_members(70));
    let mut caches = vec![ClusterMap::default(); 5];
    for _ in 0..300 {
        match rng.random_range(0..3) {
            0 => drop(add_timelines(&mut map, rng.random_range(1..100), DEFAULT_REPLICA_COUNT, |_| true)),
            1 => map.set_state(NodeId(rng.random_range(1..=70)), MemberState::Active),
            _ => {
                let timeline = TimelineId(rng.random_range(0..map.timeline_count()));
                let moved = map.get_assignment(timeline).unwrap().with_goal(&[NodeId(rng.random_range(1..=70))]);
                map.set_assignment(timeline, if rng.random() { moved.with_move_finished() } else { moved });
            }
        }
        map.seal_edits();
        // Caches also serve each other.
        let (source, target) = (caches[rng.random_range(0..5)].clone(), rng.random_range(0..5));
        let source = if source.version() > caches[target].version() { &source } else { &map };
        let delta = source.get_delta(caches[target].version());
        caches[target].apply_records(delta.records).unwrap();
        assert_eq!((caches[target].version(), get_records(&caches[target])), (source.version(), get_records(source)));
        assert_eq!(caches[target].moving_timelines(), source.moving_timelines());
    }
}

#[test]
fn a_corrupt_record_is_refused_or_leaves_a_well_formed_map() {
    let mut rng = SmallRng::seed_from_u64(2);
    let records = get_records(&build_founding_map(&build_members(3)));
    let mut refused_count = 0;
    for _ in 0..20_000 {
        let mut records = records.clone();
        let index = rng.random_range(0..records.len());
        let mut corrupt = records[index].to_vec();
        corrupt[rng.random_range(0..records[index].len())] = rng.random();
        records[index] = corrupt.into();
        let mut map = ClusterMap::default();
        if map.apply_records(records).is_err() {
            refused_count += 1;
            assert_eq!((map.version(), map.members().count()), (Version(0), 0));
        }
        assert!(map.assignments().all(|(_, assignment)| !assignment.replicas().is_empty()));
    }
    assert!(refused_count > 5000);
}
