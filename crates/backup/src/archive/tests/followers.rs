//! When the runs of followers leave the memory.

use vatline_model::admin::rollback::HistoryId;
use vatline_replication::{ReplicaReport, ReplicaRole};

use super::*;
use crate::archive::{
    format::{BlockRecord, Index},
    progress::Progress,
};

const TIMEOUT: Duration = Duration::from_secs(3);

fn build_run(methods: &[&str]) -> HistoryRun {
    HistoryRun::decode(&encode_run(ChainPosition::default(), methods)).unwrap()
}

fn build_follower_capture(timelines: &[u32]) -> ArchiveCapture {
    let follower_runs = timelines.iter().map(|&timeline| (TimelineId(timeline), build_run(&["a", "b"]))).collect();
    ArchiveCapture { follower_runs, ..ArchiveCapture::default() }
}

fn list_timelines(capture: &ArchiveCapture) -> Vec<u32> {
    capture.runs.iter().map(|(timeline, _)| timeline.0).collect()
}

#[test]
fn a_run_is_spooled_with_a_report_that_relies_on_it_or_after_the_timeout() {
    let (mut runs, start) = (FollowerRuns::default(), Instant::now());
    let mut capture = build_follower_capture(&[1, 2, 3]);
    assert!(!runs.exchange_runs(&mut capture, start, TIMEOUT) && capture.runs.is_empty());
    let roles = [
        ReplicaRole::Follower,
        ReplicaRole::Leader { entry_index: 2, pending_clock: None },
        ReplicaRole::Idle { entry_index: 2 },
    ];
    let reports = roles.map(|role| Some(ReplicaReport { term: 2, role, voters: Default::default() }));
    let mut capture =
        ArchiveCapture { reports: (1..).map(TimelineId).zip(reports).collect(), ..build_follower_capture(&[4]) };
    assert_eq!(
        (runs.exchange_runs(&mut capture, start + TIMEOUT / 2, TIMEOUT), list_timelines(&capture)),
        (false, vec![2, 3])
    );
    let mut capture = ArchiveCapture::default();
    assert_eq!((runs.exchange_runs(&mut capture, start + TIMEOUT, TIMEOUT), list_timelines(&capture)), (true, vec![1]));
}

#[test]
fn a_run_is_dropped_only_if_the_archive_has_all_its_entries() {
    let (mut runs, mut progress) = (FollowerRuns::default(), Progress::default());
    runs.exchange_runs(&mut build_follower_capture(&[1, 2, 3]), Instant::now(), TIMEOUT);
    let blocks = [(1, &["a"][..]), (2, &["a", "b"])].map(|(timeline, methods)| {
        BlockRecord::encode_run(&mut Vec::new(), TimelineId(timeline), &build_run(methods), HistoryId::default())
    });
    progress.add_index(NodeId(2), &Index { blocks: blocks.into(), ..Index::default() });
    runs.drop_archived_runs(&progress);
    assert_eq!(list_timelines(&runs.take_all_runs().unwrap()), [1, 3]);
}

#[test]
fn a_checkpoint_spools_each_run_with_its_own_history() {
    let directory = TempDir::new().unwrap();
    upload_once(directory.path(), CLUSTER_ID);
    let header = CaptureHeader { history: HistoryId(1), ..CaptureHeader::default() };
    let captures = [build_follower_capture(&[1]), ArchiveCapture { header, ..build_follower_capture(&[2]) }];
    upload_captures(directory.path(), CLUSTER_ID, captures);
    let objects = std::fs::read_dir(directory.path().join("archive/log/1/0/0")).unwrap();
    let indexes = objects.map(|object| Index::decode(&std::fs::read(object.unwrap().path()).unwrap()).unwrap());
    let mut blocks: Vec<_> =
        indexes.flat_map(|index| index.blocks).map(|block| (block.timeline.0, block.span.history)).collect();
    blocks.sort_by_key(|(timeline, _)| *timeline);
    assert_eq!(blocks, [(1, Some(HistoryId(0))), (2, Some(HistoryId(1)))]);
}
