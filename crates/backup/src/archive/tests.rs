//! The spool, the upload and the readers, on runs that the tests encode.

mod completeness;
mod followers;

use object_store::ObjectStoreExt;
use tempfile::TempDir;
use vatline_model::{
    Key, ObjectId, TimelineId, Timestamp, TurnRecord, TurnView,
    admin::{record::PageRequest, replication::ChainPosition},
};

use vatline_replication::HistoryRun;

use super::*;

const TIMELINE: TimelineId = TimelineId(7);
const CLUSTER_ID: &str = "own";

/// Encodes a run with one entry for each of `methods`, which has one turn and no write.
fn encode_run(start: ChainPosition, methods: &[&str]) -> Vec<u8> {
    let create_turn = |method: &&str| {
        let (object, method) = (ObjectId([0; 12]), Key::from(method.as_bytes()));
        TurnRecord { timestamp: Timestamp(1), root: TIMELINE, object, method, error: None, details: Default::default() }
    };
    HistoryRun::from_turns(start, Timestamp(0), None, methods.iter().map(create_turn)).encode().into()
}

fn compute_position(methods: &[&str]) -> ChainPosition {
    HistoryRun::decode(&encode_run(ChainPosition::default(), methods)).unwrap().compute_position(methods.len() as u64)
}

/// Each object has the format of release 0.1.0, and is one run: the methods before it, and its own. Returns the methods read, and the turn after a gap.
async fn read_objects(
    objects: &[(&[&str], &[&str])],
    from_turn_index: Option<u64>,
    end: Option<ChainPosition>,
) -> Result<(String, Option<u64>)> {
    let directory = TempDir::new()?;
    let location = Location::Directory(directory.path().into());
    for (earlier, methods) in objects {
        let mut object = legacy::OBJECT_MAGIC.to_vec();
        append_block(&mut object, &encode_run(compute_position(earlier), methods));
        let (first, last) = (earlier.len() as u64 + 1, (earlier.len() + methods.len()) as u64);
        location
            .open_store()?
            .put(&format!("{TIMELINE}/{last:020}-{first:020}-{last:020}").into(), object.into())
            .await?;
    }
    let mut methods = String::new();
    let mut reader = TurnReader::new(&location, TIMELINE, from_turn_index)?;
    let append_method = |run: &HistoryRun, indexes: std::ops::RangeInclusive<u64>| {
        let batches = run.turn_batches().filter(|batch| indexes.contains(&batch.end.turn_count));
        let turns = batches.flat_map(|batch| TurnView::decode_all(batch.turns));
        methods.extend(turns.map(|turn| String::from_utf8_lossy(turn.method)));
        Ok(())
    };
    let gap = reader.read_turns(end, append_method).await?;
    Ok((methods, gap))
}

#[tokio::test]
async fn overlapping_objects_yield_each_turn_once() {
    let objects: &[(&[_], &[_])] = &[(&[], &["a", "b"]), (&["a"], &["b", "c", "d"]), (&["a", "b"], &["c"])];
    assert_eq!(read_objects(objects, None, None).await.unwrap(), ("abcd".into(), None));
    assert_eq!(read_objects(objects, Some(3), None).await.unwrap(), ("cd".into(), None));
    let end = Some(compute_position(&["a", "b", "c"]));
    assert_eq!(read_objects(objects, Some(2), end).await.unwrap(), ("bc".into(), None));
}

#[tokio::test]
async fn reading_stops_at_a_gap() {
    let objects: &[(&[_], &[_])] = &[(&[], &["a"]), (&["a", "b"], &["c"])];
    assert_eq!(read_objects(objects, None, None).await.unwrap(), ("a".into(), Some(3)));
    assert_eq!(read_objects(objects, Some(2), None).await.unwrap(), (String::new(), Some(3)));
    assert_eq!(read_objects(objects, Some(3), None).await.unwrap(), ("c".into(), None));
}

#[tokio::test]
async fn an_altered_turn_with_a_valid_checksum_breaks_the_chain() {
    let error = read_objects(&[(&[], &["a", "x"]), (&["a", "b"], &["c"])], None, None).await.unwrap_err();
    assert!(format!("{error:#}").contains("broken at entry_index=2: the previous run"), "{error:#}");
    let error = read_objects(&[(&[], &["a", "x"])], None, Some(compute_position(&["a", "b"]))).await.unwrap_err();
    assert!(format!("{error:#}").contains("broken at entry_index=2: the live replica"), "{error:#}");
}

fn build_capture(timeline: TimelineId, run: HistoryRun) -> ArchiveCapture {
    ArchiveCapture { runs: vec![(timeline, run)], ..ArchiveCapture::default() }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

fn is_archived(data_directory: &Path, timeline: u32) -> bool {
    let mut reader =
        TurnReader::new(&Location::Directory(data_directory.join("archive")), TimelineId(timeline), None).unwrap();
    block_on(reader.read_turns(None, |_, _| Ok(()))).unwrap();
    reader.position().is_some()
}

#[test]
fn a_spool_file_of_an_earlier_release_is_uploaded() {
    let directory = TempDir::new().unwrap();
    let (mut file, mut block) = (legacy::SPOOL_MAGIC.to_vec(), Vec::new());
    let byte_count = append_block(&mut block, &encode_run(ChainPosition::default(), &["a"]));
    // One record: the timeline, the first and the last entry, the last turn, the turn count and the size.
    append_block(&mut file, &postcard::to_extend(&byte_count, vec![1, 9, 1, 1, 1, 1]).unwrap());
    std::fs::write(spool_turn(directory.path(), CLUSTER_ID, 1), [file, block].concat()).unwrap();
    upload_once(directory.path(), CLUSTER_ID);
    assert!(is_archived(directory.path(), 9));
}

#[test]
fn a_damaged_spool_file_does_not_hold_back_the_others() {
    let directory = TempDir::new().unwrap();
    let (spool, _) = Spool::open(directory.path().join(SPOOL_DIRECTORY), CLUSTER_ID).unwrap();
    let run = HistoryRun::decode(&encode_run(ChainPosition::default(), &["a"])).unwrap();
    for timeline in 1..=3 {
        spool.write_file(&build_capture(TimelineId(timeline), run.clone())).unwrap().publish().unwrap();
    }
    // The index of the first file, and the block of the second.
    for ((path, byte_count), is_index) in spool.list_files().unwrap().into_iter().zip([true, false]) {
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[if is_index { 20 } else { byte_count as usize - 1 }] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    let report = upload_once(directory.path(), CLUSTER_ID).get_report();
    assert_eq!([1, 2, 3].map(|timeline| is_archived(directory.path(), timeline)), [false, false, true]);
    assert_eq!((report.discarded_turns_total, report.spooled_bytes), (1, 0));
}

/// The path and the offset of each byte whose read fails.
static UNREADABLE_BYTES: parking_lot::Mutex<Vec<(std::path::PathBuf, u64)>> = parking_lot::Mutex::new(Vec::new());

pub(super) fn inject_read_error(path: &Path, range: std::ops::Range<u64>) -> std::io::Result<()> {
    const EIO: i32 = 5;
    let is_unreadable = UNREADABLE_BYTES.lock().iter().any(|(other, offset)| other == path && range.contains(offset));
    if is_unreadable { Err(std::io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
}

fn check_transient_read_error(is_in_index: bool) {
    let directory = TempDir::new().unwrap();
    let path = spool_turn(directory.path(), CLUSTER_ID, 1);
    let offset = if is_in_index { 0 } else { path.metadata().unwrap().len() - 1 };
    UNREADABLE_BYTES.lock().push((path.clone(), offset));
    let archiver = upload_once(directory.path(), CLUSTER_ID);
    let lookup =
        archiver.find_spooled_run(&PageRequest { timeline: TimelineId(1), from_index: 1, ..PageRequest::default() });
    UNREADABLE_BYTES.lock().retain(|(other, _)| *other != path);
    upload_once(directory.path(), CLUSTER_ID);
    assert!(is_archived(directory.path(), 1), "the turn is not in the archive");
    let report = archiver.get_report();
    assert_eq!((report.is_failing, report.discarded_turns_total), (true, 0));
    assert_eq!(lookup.err().map(|error| error.to_string()), Some(format!("cannot read {}", path.display())));
}

#[test]
fn a_run_is_uploaded_after_a_transient_read_error_in_its_block() {
    check_transient_read_error(false);
}

#[test]
fn a_run_is_uploaded_after_a_transient_read_error_in_the_index() {
    check_transient_read_error(true);
}

fn run_id_step(data_directory: &Path, step: ArchiveIdStep) -> ArchiveIdState {
    let identity = ArchiveIdentity::new(data_directory, &Location::Directory(data_directory.join("archive")));
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(identity.run_step(step)).unwrap()
}

/// Like [`run_archiver`], after it has initialized the archive, unless the node has an id.
fn upload_once(data_directory: &Path, cluster_id: &str) -> Archiver {
    if !run_id_step(data_directory, ArchiveIdStep::Verify).has_expected_id {
        let id = generate_archive_id();
        run_id_step(data_directory, ArchiveIdStep::Propose(id.clone()));
        run_id_step(data_directory, ArchiveIdStep::Commit(id));
    }
    run_archiver(data_directory, cluster_id)
}

/// Runs an archiver for `data_directory/archive` until its spool is empty or an upload fails.
fn run_archiver(data_directory: &Path, cluster_id: &str) -> Archiver {
    upload_captures(data_directory, cluster_id, [])
}

/// Like [`run_archiver`], with `captures` and a checkpoint after its start.
fn upload_captures<const COUNT: usize>(
    data_directory: &Path,
    cluster_id: &str,
    captures: [ArchiveCapture; COUNT],
) -> Archiver {
    let options = Options {
        cluster_id: cluster_id.into(),
        node: NodeId(1),
        location: Location::Directory(data_directory.join("archive")),
        upload_interval: Duration::from_secs(60),
        max_spool_bytes: 1 << 20,
        overflow_policy: OverflowPolicy::RefuseWrites,
    };
    let (archiver, thread) = Archiver::start(data_directory, options).unwrap();
    while COUNT > 0 && archiver.get_capture_interval() != Some(Duration::ZERO) {
        thread::sleep(Duration::from_millis(1));
    }
    captures.into_iter().for_each(|capture| archiver.queue_capture(|_| capture));
    archiver.spool_captures().unwrap();
    while matches!(archiver.get_report(), ArchiveReport { spooled_bytes: 1.., is_failing: false, .. }) {
        archiver.request_upload();
        thread::sleep(Duration::from_millis(1));
    }
    archiver.stop();
    thread.join().unwrap();
    archiver
}

fn spool_turn(data_directory: &Path, cluster_id: &str, timeline: u32) -> std::path::PathBuf {
    let (spool, _) = Spool::open(data_directory.join(SPOOL_DIRECTORY), cluster_id).unwrap();
    let run = HistoryRun::decode(&encode_run(ChainPosition::default(), &["a"])).unwrap();
    spool.write_file(&build_capture(TimelineId(timeline), run)).unwrap().publish().unwrap();
    spool.list_files().unwrap().pop().unwrap().0
}

#[test]
fn only_the_spool_files_of_the_own_cluster_are_uploaded() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let unlabeled_path = path.join(SPOOL_DIRECTORY).join(format!("{:020}.spool", 9));
    std::fs::rename(spool_turn(path, CLUSTER_ID, 1), unlabeled_path).unwrap();
    let foreign_path = spool_turn(path, "other", 2);
    spool_turn(path, CLUSTER_ID, 3);
    let list_uploads = || [1, 2, 3].map(|timeline| is_archived(path, timeline));
    assert!(
        upload_once(path, CLUSTER_ID)
            .find_spooled_run(&PageRequest { timeline: TimelineId(2), from_index: 1, ..PageRequest::default() })
            .unwrap()
            .is_none()
    );
    assert_eq!(list_uploads(), [false, false, true]);

    claim_unlabeled_files(path, CLUSTER_ID).unwrap();
    upload_once(path, CLUSTER_ID);
    assert_eq!((list_uploads(), foreign_path.exists()), ([true, false, true], true));
}

#[test]
fn an_empty_mount_point_is_neither_written_nor_read() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let (archive_path, volume_path) = (path.join("archive"), path.join("volume"));
    spool_turn(path, CLUSTER_ID, 1);
    upload_once(path, CLUSTER_ID);
    std::fs::rename(&archive_path, &volume_path).unwrap();
    let spool_path = spool_turn(path, CLUSTER_ID, 2);
    let mut lookup = ArchiveLookup::new(&upload_once(path, CLUSTER_ID)).unwrap();
    assert_eq!((spool_path.exists(), archive_path.exists()), (true, false));
    let request = PageRequest { timeline: TimelineId(2), from_index: 1, ..PageRequest::default() };
    let error = lookup.find_runs(&request).err().unwrap();
    assert!(format!("{error:#}").contains("mount the archive's volume"), "{error:#}");

    std::fs::rename(&volume_path, &archive_path).unwrap();
    upload_once(path, CLUSTER_ID);
    assert_eq!(lookup.find_runs(&request).unwrap().runs.len(), 1);

    // The remedy for a volume that is lost for good.
    std::fs::remove_dir_all(&archive_path).unwrap();
    run_id_step(path, ArchiveIdStep::Forget);
    spool_turn(path, CLUSTER_ID, 3);
    assert_eq!(upload_once(path, CLUSTER_ID).get_report().spooled_bytes, 0);
}

#[test]
fn a_directory_without_an_id_is_used_only_if_it_has_the_files_of_an_archive() {
    // Release 0.3.0 also wrote `markers/members` to a mount point.
    for (file_name, is_adopted) in [
        ("proposed-id", false),
        ("markers/members/1", false),
        ("markers/5f0c", true),
        ("7/1-1-1", true),
        ("log/1/0/0/0", true),
    ] {
        let directory = TempDir::new().unwrap();
        let file_path = directory.path().join("archive").join(file_name);
        std::fs::create_dir_all(file_path.parent().unwrap()).unwrap();
        std::fs::write(file_path, "").unwrap();
        let spool_path = spool_turn(directory.path(), CLUSTER_ID, 1);
        let mut lookup = ArchiveLookup::new(&run_archiver(directory.path(), CLUSTER_ID)).unwrap();
        let is_readable = lookup.find_runs(&PageRequest { timeline: TimelineId(1), ..PageRequest::default() }).is_ok();
        let has_id = directory.path().join("archive/id").exists();
        assert_eq!([!spool_path.exists(), is_readable, has_id], [is_adopted; 3], "file_name={file_name}");
    }
}

/// An upload during which the volume is unmounted leaves objects in the mount point.
#[test]
fn a_node_that_has_read_an_id_adopts_no_other_directory() {
    for other_id in [None, Some("other")] {
        let directory = TempDir::new().unwrap();
        let (path, id_path) = (directory.path(), directory.path().join("archive/id"));
        spool_turn(path, CLUSTER_ID, 1);
        upload_once(path, CLUSTER_ID);
        other_id.map_or_else(|| std::fs::remove_file(&id_path), |id| std::fs::write(&id_path, id)).unwrap();
        let spool_path = spool_turn(path, CLUSTER_ID, 2);
        assert!(run_archiver(path, CLUSTER_ID).get_report().is_failing && spool_path.exists(), "other_id={other_id:?}");
    }
}

/// Spools one run of [`TIMELINE`] with `methods`, which follows `earlier_methods`.
fn spool_run(data_directory: &Path, history: u64, earlier_methods: &[&str], methods: &[&str]) {
    let (spool, _) = Spool::open(data_directory.join(SPOOL_DIRECTORY), CLUSTER_ID).unwrap();
    let run = HistoryRun::decode(&encode_run(compute_position(earlier_methods), methods)).unwrap();
    let header =
        CaptureHeader { history: vatline_model::admin::rollback::HistoryId(history), ..CaptureHeader::default() };
    spool.write_file(&ArchiveCapture { header, ..build_capture(TIMELINE, run) }).unwrap().publish().unwrap();
}

#[test]
fn a_run_stays_in_the_spool_if_the_archive_has_another_history() {
    check_divergent_runs(|path, earlier_methods, methods| {
        spool_run(path, 1, earlier_methods, methods);
        upload_once(path, CLUSTER_ID)
    });
}

#[test]
fn a_divergent_run_stays_in_the_spool_without_an_accepted_rollback() {
    for has_second_restart in [false, true] {
        check_divergent_runs(|path, earlier_methods, methods| {
            upload_captures(path, CLUSTER_ID, [build_first_capture(None, 20)]);
            let returned = build_first_capture(Some(19), 30);
            let run = HistoryRun::decode(&encode_run(compute_position(earlier_methods), methods)).unwrap();
            if !has_second_restart {
                return upload_captures(path, CLUSTER_ID, [returned, build_capture(TIMELINE, run)]);
            }
            upload_captures(path, CLUSTER_ID, [returned]);
            upload_captures(path, CLUSTER_ID, [build_first_capture(Some(30), 40), build_capture(TIMELINE, run)])
        });
    }
}

#[test]
fn only_the_incarnation_that_has_lost_a_fence_compares_its_runs() {
    let directory = TempDir::new().unwrap();
    upload_once(directory.path(), CLUSTER_ID);
    let is_rolled_back = |capture| {
        upload_captures(directory.path(), CLUSTER_ID, [capture]).shared.rollback_detector.is_disk_rolled_back()
    };
    assert!(!is_rolled_back(build_first_capture(None, 20)));
    assert!(!is_rolled_back(build_first_capture(Some(20), 30)));
    assert!(is_rolled_back(build_first_capture(Some(29), 40)));
    assert!(!is_rolled_back(ArchiveCapture { incarnation: 1, ..build_first_capture(None, 50) }));
}

fn build_first_capture(inherited_ceiling: Option<u64>, fence: u64) -> ArchiveCapture {
    let header = CaptureHeader { fence: Timestamp(fence), is_full: true, ..CaptureHeader::default() };
    ArchiveCapture { header, inherited_ceiling: inherited_ceiling.map(Timestamp), ..ArchiveCapture::default() }
}

/// The archive has runs of history 0. `upload_run` takes the data directory, the methods before a further run, and its own.
fn check_divergent_runs(upload_run: impl Fn(&Path, &[&str], &[&str]) -> Archiver) {
    for (earlier_methods, methods, is_divergent) in [
        (&["a"][..], &["b"][..], false),
        (&["a", "b"], &["c", "d"], false),
        (&["a", "b", "c"], &["d"], false),
        (&["a", "b", "c", "d"], &["e"], false),
        (&["a"], &["x"], true),
        (&["a", "b"], &["x", "d"], true),
        (&["a", "x", "c"], &["d"], true),
    ] {
        let directory = TempDir::new().unwrap();
        spool_run(directory.path(), 0, &[], &["a"]);
        spool_run(directory.path(), 0, &["a"], &["b", "c"]);
        upload_once(directory.path(), CLUSTER_ID);
        let report = upload_run(directory.path(), earlier_methods, methods).get_report();
        assert_eq!([report.is_failing, report.spooled_bytes > 0], [is_divergent; 2], "{earlier_methods:?} {methods:?}");
    }
}

#[test]
fn a_lookup_skips_the_objects_that_were_deleted_after_its_listing() {
    let directory = TempDir::new().unwrap();
    spool_run(directory.path(), 0, &[], &["a"]);
    upload_once(directory.path(), CLUSTER_ID);
    spool_run(directory.path(), 0, &["a"], &["b"]);
    let mut lookup = ArchiveLookup::new(&upload_once(directory.path(), CLUSTER_ID)).unwrap();
    let mut find_start = |from_index| {
        let request = PageRequest { timeline: TIMELINE, from_index, ..PageRequest::default() };
        lookup.find_runs(&request).unwrap().runs[0].get_start().turn_count
    };
    assert_eq!(find_start(2), 1);
    std::fs::remove_file(directory.path().join("archive/log/1/0/0/0")).unwrap();
    assert_eq!(find_start(1), 1);
}

/// Two nodes take turns in leading the timeline, and every third object has no run of it.
#[tokio::test]
async fn summaries_lead_to_every_run_of_a_long_series_and_pruning_keeps_its_end() {
    let directory = TempDir::new().unwrap();
    let (mut position, mut builders) = (ChainPosition::default(), <[search::SummaryBuilder; 2]>::default());
    let archive_path = directory.path().join(CLUSTER_ID);
    for (sequence, node) in (0..531).flat_map(|sequence| [(sequence, 0), (sequence, 1)]) {
        let (mut index, mut blocks) = (format::Index::default(), Vec::new());
        if sequence / 7 % 2 == node && sequence % 3 > 0 {
            let run = HistoryRun::decode(&encode_run(position, &["a"])).unwrap();
            position = run.compute_position(run.get_last_entry_index());
            index.blocks.push(format::BlockRecord::encode_run(&mut blocks, TIMELINE, &run, Default::default()));
        }
        index.header.clock = Timestamp(sequence);
        index.summaries = builders[node as usize].add_object(sequence, &index.blocks);
        let path =
            archive_path.join(format::ObjectId { node: NodeId(node as u32), series: 0, sequence }.to_path().as_ref());
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, [index.encode(), blocks].concat()).unwrap();
    }
    let location = Location::Directory(archive_path);
    let count_turns = async || {
        let (mut reader, mut turn_count) = (TurnReader::new(&location, TIMELINE, None).unwrap(), 0);
        let add_turns = |_: &HistoryRun, indexes: std::ops::RangeInclusive<u64>| {
            turn_count += indexes.count();
            Ok(())
        };
        assert_eq!((reader.read_turns(None, add_turns).await.unwrap(), reader.position()), (None, Some(position)));
        turn_count
    };
    assert_eq!(count_turns().await, 354);
    let origin = serde_json::json!({"cluster_id": CLUSTER_ID, "history": 0, "unstarted_timelines": []});
    let manifest = serde_json::json!({
        "start_time_ms": 0, "cut": 300, "salvaged_timelines": [], "timelines": [], "chunks": [], "origin": origin,
    });
    assert_eq!(prune_archive(&location, &serde_json::from_value(manifest).unwrap()).await.unwrap(), 2 * 256);
    assert_eq!(count_turns().await, 354 - 170);
}
