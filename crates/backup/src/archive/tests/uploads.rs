//! What an uploader puts into an object, and when it starts another series.

use vatline_model::admin::rollback::HistoryId;
use vatline_replication::{ReplicaReport, ReplicaRole};

use super::*;

/// Returns an archiver that waits for its first capture, and for which no follower's run is ever overdue.
fn start_archiver(data_directory: &Path) -> (Archiver, JoinHandle<()>) {
    upload_once(data_directory, CLUSTER_ID);
    let (archiver, thread) = Archiver::start(data_directory, build_options(data_directory, CLUSTER_ID)).unwrap();
    wait_until(|| archiver.get_capture_interval() == Some(Duration::ZERO));
    (archiver, thread)
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    while !is_done() {
        assert!(std::time::Instant::now() < deadline, "the condition is false after the timeout");
        thread::sleep(Duration::from_millis(1));
    }
}

/// Returns when the object has been uploaded, or the upload has failed.
fn upload_capture(archiver: &Archiver, mut capture: ArchiveCapture) {
    let previous_bytes = archiver.get_report().uploaded_bytes_total;
    archiver.queue_capture(|is_full| {
        capture.header.is_full = is_full;
        capture
    });
    archiver.spool_captures().unwrap();
    wait_until(|| archiver.get_report().uploaded_bytes_total > previous_bytes || archiver.get_report().is_failing);
}

fn stop_archiver((archiver, thread): (Archiver, JoinHandle<()>)) {
    archiver.stop();
    thread.join().unwrap();
}

#[test]
fn an_idle_report_is_uploaded_with_the_runs_that_its_proof_needs() {
    let directory = TempDir::new().unwrap();
    let running = start_archiver(directory.path());
    let run = HistoryRun::decode(&encode_run(ChainPosition::default(), &["a"])).unwrap();
    let report = ReplicaReport { term: 1, role: ReplicaRole::Idle { entry_index: 1 }, voters: Default::default() };
    upload_capture(
        &running.0,
        ArchiveCapture { reports: vec![(TIMELINE, Some(report))], ..build_capture(TIMELINE, run) },
    );
    stop_archiver(running);
    assert!(is_archived(directory.path(), TIMELINE.0));
}

#[test]
fn an_emptied_archive_gets_a_new_series() {
    let directory = TempDir::new().unwrap();
    let (running, log_path) = (start_archiver(directory.path()), directory.path().join("archive/log"));
    upload_capture(&running.0, ArchiveCapture::default());
    std::fs::remove_dir_all(&log_path).unwrap();
    upload_capture(&running.0, ArchiveCapture::default());
    wait_until(|| running.0.get_report().spooled_bytes == 0);
    stop_archiver(running);
    assert!(log_path.join("1/0/0/0").exists());
}

#[test]
fn a_successful_retry_ends_the_stall_although_a_follower_run_waits() {
    let directory = TempDir::new().unwrap();
    let (running, log_path) = (start_archiver(directory.path()), directory.path().join("archive/log"));
    upload_capture(&running.0, ArchiveCapture::default());
    std::fs::remove_dir_all(&log_path).unwrap();
    let run = HistoryRun::decode(&encode_run(ChainPosition::default(), &["a"])).unwrap();
    upload_capture(&running.0, build_capture(TIMELINE, run));
    wait_until(|| running.0.get_upload_progress().stall_time.is_none());
    assert!(running.0.get_report().spooled_bytes > 0);
    stop_archiver(running);
}

#[test]
fn uploads_keep_failing_while_a_divergent_run_is_in_the_spool() {
    let directory = TempDir::new().unwrap();
    spool_run(directory.path(), 0, &[], &["a"]);
    let running = start_archiver(directory.path());
    let run = HistoryRun::decode(&encode_run(ChainPosition::default(), &["x"])).unwrap();
    let header = CaptureHeader { history: HistoryId(1), ..CaptureHeader::default() };
    upload_capture(&running.0, ArchiveCapture { header, ..build_capture(TIMELINE, run) });
    running.0.request_upload();
    wait_until(|| running.0.get_report().is_failing);
    // The next series starts with an object that has only reports, and then asks for a capture.
    wait_until(|| running.0.get_capture_interval().is_some());
    assert!(running.0.get_report().is_failing);
    running.0.request_upload();
    wait_until(|| running.0.get_capture_interval().is_none());
    wait_until(|| running.0.get_capture_interval().is_some());
    assert!(running.0.get_upload_progress().stall_time.is_some(), "a second failure outlasts the next report");
    stop_archiver(running);
}

/// Uploads the run "a" of `history` from the spool of a node that has since entered history 2.
fn upload_earlier_run(data_directory: &Path, history: u64) -> Archiver {
    let (spool, _) = Spool::open(data_directory.join(SPOOL_DIRECTORY), CLUSTER_ID).unwrap();
    let [header, later_header] =
        [history, 2].map(|id| CaptureHeader { history: HistoryId(id), ..CaptureHeader::default() });
    let run = HistoryRun::decode(&encode_run(ChainPosition::default(), &["a"])).unwrap();
    spool.write_file(&ArchiveCapture { header, ..build_capture(TIMELINE, run) }).unwrap().publish().unwrap();
    let running = Archiver::start(data_directory, build_options(data_directory, CLUSTER_ID)).unwrap();
    let archiver = running.0.clone();
    wait_until(|| archiver.get_report().uploaded_bytes_total > 0);
    upload_capture(&archiver, ArchiveCapture { header: later_header, ..ArchiveCapture::default() });
    archiver.request_upload();
    wait_until(|| archiver.get_report().spooled_bytes == 0 || archiver.get_report().is_failing);
    stop_archiver(running);
    archiver
}

#[test]
fn a_run_that_is_uploaded_after_its_history_has_ended_blocks_no_upload() {
    for (history, is_earlier_run_first) in [(0, true), (1, true), (0, false), (1, false)] {
        let directory = TempDir::new().unwrap();
        let path = directory.path();
        upload_once(path, CLUSTER_ID);
        let upload_current_run = || {
            spool_run(path, 2, &[], &["x"]);
            upload_once(path, CLUSTER_ID)
        };
        let archivers = match is_earlier_run_first {
            true => [upload_earlier_run(path, history), upload_current_run()],
            false => [upload_current_run(), upload_earlier_run(path, history)],
        };
        let results = archivers.map(|archiver| (archiver.get_report().is_failing, archiver.get_report().spooled_bytes));
        assert_eq!(results, [(false, 0); 2], "history={history}, is_earlier_run_first={is_earlier_run_first}");
    }
}

#[test]
fn a_flush_uploads_no_run_as_current_if_the_spool_has_a_later_history() {
    // With padding, the first object ends at its size limit, two files before the later history.
    for padding_bytes in [0, upload::OBJECT_BYTES as u64] {
        let directory = TempDir::new().unwrap();
        let path = directory.path();
        spool_run(path, 1, &[], &["a"]);
        let (spool, _) = Spool::open(path.join(SPOOL_DIRECTORY), CLUSTER_ID).unwrap();
        let file = std::fs::File::options().write(true).open(&spool.list_files().unwrap()[0].0).unwrap();
        file.set_len(file.metadata().unwrap().len() + padding_bytes).unwrap();
        spool_run(path, 1, &["a"], &["b"]);
        let header = CaptureHeader { history: HistoryId(2), ..CaptureHeader::default() };
        let (spool, _) = Spool::open(path.join(SPOOL_DIRECTORY), CLUSTER_ID).unwrap();
        spool.write_file(&ArchiveCapture { header, ..ArchiveCapture::default() }).unwrap().publish().unwrap();
        let id = generate_archive_id();
        run_id_step(path, ArchiveIdStep::Propose(id.clone()));
        run_id_step(path, ArchiveIdStep::Commit(id));

        // A spool at half of `max_spool_bytes` is flushed from the first object on.
        let running = Archiver::start(path, Options { max_spool_bytes: 1, ..build_options(path, CLUSTER_ID) }).unwrap();
        wait_until(|| running.0.get_report().spooled_bytes == 0);
        stop_archiver(running);
        let mut reader = TurnReader::new(&Location::Directory(path.join("archive")), TIMELINE, None).unwrap();
        block_on(reader.read_turns(None, |_, _| Ok(()))).unwrap();
        assert_eq!(reader.position(), Some(compute_position(&["a", "b"])), "padding_bytes={padding_bytes}");

        spool_run(path, 2, &[], &["x"]);
        let report = upload_once(path, CLUSTER_ID).get_report();
        assert_eq!((report.is_failing, report.spooled_bytes), (false, 0), "padding_bytes={padding_bytes}");
    }
}
