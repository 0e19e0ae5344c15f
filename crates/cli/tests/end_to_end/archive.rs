//! The turn archive of a running cluster.

mod recovery;

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use serde_json::Value as Json;
use vatline_backup::{
    Location,
    archive::{TurnReader, get_block_bytes},
};
use vatline_model::TimelineId;

use crate::{
    backup::LEDGER_PATH,
    disk_state::start_and_accept_rollback,
    harness::{TestCluster, reserve_ports, wait_until},
};

const OBJECT_MAGIC: &str = "VLARCH02";
/// Makes a restart drop the turns that a checkpoint covers.
const NO_RECORD: &str = "[record]\nmax_bytes = 0\n";
const FREQUENT_CHECKPOINTS: &str = "[storage]\ncheckpoint_interval = '100ms'\n";

/// Returns a cluster that checkpoints often, and the directory of its archive, whose parent is `archive`.
fn start_archiving_cluster(node_count: u16, settings: &str) -> (TestCluster, PathBuf) {
    let (cluster, archive_path) = configure_archive(TestCluster::start(node_count), node_count, settings);
    cluster.run(&["archive", "init"]);
    (cluster, archive_path)
}

/// Like [`start_archiving_cluster`] with one node, but the parent of the archive's directory is a regular file.
fn start_node_with_blocked_archive(settings: &str) -> (TestCluster, PathBuf) {
    let cluster = TestCluster::start(1);
    fs::write(cluster.path.join("archive"), "not a directory").unwrap();
    configure_archive(cluster, 1, settings)
}

/// Gives the first `node_count` nodes an `[archive]` section.
fn configure_archive(cluster: TestCluster, node_count: u16, settings: &str) -> (TestCluster, PathBuf) {
    cluster.run(&["cluster", "stop"]);
    for node in 1..=node_count {
        let path = cluster.path.join(format!("nodes/{node}/node.toml"));
        let lines = format!(
            "[storage]\ncheckpoint_interval = '100ms'\n{NO_RECORD}[archive]\nlocation = '../../archive'\n{settings}"
        );
        fs::OpenOptions::new().append(true).open(path).unwrap().write_all(lines.as_bytes()).unwrap();
    }
    cluster.run(&["cluster", "start"]);
    cluster.run(&["deploy", LEDGER_PATH]);
    let founding = fs::read_to_string(cluster.path.join("founding.toml")).unwrap();
    let archive_path = cluster.path.join("archive").join(founding.split('"').nth(1).unwrap());
    (cluster, archive_path)
}

fn open_account(cluster: &TestCluster) -> (String, String) {
    let account = cluster.run(&["call", "root", "openAccount"]);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    (account, timeline)
}

pub fn list_objects(archive_path: &Path) -> BTreeSet<PathBuf> {
    let files = walkdir::WalkDir::new(archive_path).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    let objects = files.filter(|entry| entry.file_name().to_string_lossy().parse::<u64>().is_ok());
    objects.map(walkdir::DirEntry::into_path).collect()
}

/// The command fails until the first turn of `timeline` is uploaded.
fn has_archived_credit(cluster: &TestCluster, archive_path: &Path, timeline: &str) -> bool {
    let output = cluster.try_run(&["timeline", "turns", timeline, "--archive", archive_path.to_str().unwrap()]);
    let error_text = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || error_text.contains("has no such turns"), "{error_text}");
    String::from_utf8_lossy(&output.stdout).contains("credit")
}

pub fn read_metric(cluster: &TestCluster, name: &str) -> f64 {
    let (_, text) = cluster.send_http(1, "GET", "/metrics", b"").unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

/// Restarts the cluster until it retains no turn of `timeline`.
fn drop_retained_turns(cluster: &TestCluster, timeline: &str) {
    cluster.restart_until(|| cluster.run(&["timeline", "turns", timeline]).is_empty());
}

#[test]
fn dropped_turns_are_read_from_the_archive_and_verified() {
    let (cluster, archive_path) = start_archiving_cluster(3, "");
    let (account, timeline) = open_account(&cluster);
    let mut expected = Vec::new();
    for _ in 0..3 {
        (0..10).for_each(|_| drop(cluster.run(&["call", &account, "credit", "1"])));
        let from_index = (expected.len() + 1).to_string();
        expected
            .extend(cluster.run(&["timeline", "turns", &timeline, "--from", &from_index]).lines().map(String::from));
        drop_retained_turns(&cluster, &timeline);
    }
    assert_eq!(expected.len(), 31);
    cluster.run(&["call", &account, "credit", "1"]);
    let turns = cluster.run(&["timeline", "turns", &timeline, "--from", "5"]);
    let (dropped, retained) = turns.rsplit_once('\n').unwrap();
    assert_eq!(dropped, expected[4..].join("\n"));
    assert_eq!(serde_json::from_str::<Json>(retained).unwrap()["index"], 32);

    cluster.run(&["cluster", "stop"]);
    let read_archive = ["timeline", "turns", &timeline, "--archive", archive_path.to_str().unwrap()];
    // Only a cluster knows the names of the classes, and the epochs.
    let expected =
        Vec::from_iter(expected.iter().map(|line| format!("{},\"is_unverified\":true}}", &line[..line.len() - 1])));
    assert!(cluster.run(&read_archive).starts_with(&expected.join("\n").replace("\"Account\"", "null")));
    for path in list_objects(&archive_path) {
        let mut bytes = fs::read(&path).unwrap();
        let get_block_end = |bytes: &[u8], start: usize| start + get_block_bytes(&bytes[start..]).unwrap();
        let mut end = get_block_end(&bytes, OBJECT_MAGIC.len());
        while end < bytes.len() {
            end = get_block_end(&bytes, end);
            bytes[end - 1] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
    cluster.assert_failure(&read_archive, "does not match its checksum");
}

/// An accepted copy continues the archive. The original then returns with its log's witness, as a snapshot of its machine would.
#[test]
fn an_undetected_rollback_uploads_no_divergent_turn() {
    let (cluster, archive_path) = start_archiving_cluster(1, "upload_interval = '100ms'\n");
    let (account, timeline) = open_account(&cluster);
    cluster.run(&["cluster", "stop"]);
    let [data_path, original_path, witness_path] =
        ["data", "original", "log-witness"].map(|name| cluster.path.join("nodes/1").join(name));
    let read_file =
        |entry: std::io::Result<fs::DirEntry>| entry.map(|entry| (entry.path(), fs::read(entry.path()).unwrap()));
    let witness: Vec<_> = fs::read_dir(witness_path).unwrap().flat_map(read_file).collect();
    fs::rename(&data_path, &original_path).unwrap();
    assert!(std::process::Command::new("cp").arg("-R").args([&original_path, &data_path]).status().unwrap().success());
    start_and_accept_rollback(&cluster);
    cluster.run(&["call", &account, "credit", "1"]);
    wait_until(|| has_archived_credit(&cluster, &archive_path, &timeline));
    // The original's ceiling can be half a second ahead of its stop.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.run(&["cluster", "stop"]);
    assert!(!cluster.read_node_log(1).contains("the archive has"));

    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(original_path, data_path).unwrap();
    witness.into_iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    cluster.run(&["cluster", "start"]);
    cluster.run(&["call", &account, "credit", "2"]);
    wait_until(|| cluster.read_node_log(1).contains("the archive has another history"));
    assert_eq!(read_metric(&cluster, "vatline_archive_is_failing"), 1.0);
}

/// A rename stands for the mount of a volume.
#[test]
fn a_single_node_keeps_its_turns_until_the_mounted_archive_is_initialized() {
    let (cluster, archive_path) = configure_archive(TestCluster::start(1), 1, "upload_interval = '100ms'");
    let (account, timeline) = open_account(&cluster);
    let read_archive = ["timeline", "turns", &timeline, "--archive", archive_path.to_str().unwrap()];
    let count_credits =
        || String::from_utf8_lossy(&cluster.try_run(&read_archive).stdout).matches("\"credit\"").count();
    let has_warning = || cluster.run(&["status"]).contains("vatline archive init");
    let spool_credit = || {
        wait_until(has_warning);
        cluster.run(&["call", &account, "credit", "1"]);
        wait_until(|| read_metric(&cluster, "vatline_archive_spooled_bytes") > 0.0);
        assert!(!archive_path.exists());
    };
    spool_credit();
    assert!(cluster.read_node_log(1).contains("is not initialized"));
    for expected in [true, false] {
        assert_eq!(cluster.run_json(&["archive", "init"])["is_created"], expected);
    }
    wait_until(|| count_credits() == 1 && !has_warning());
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&fs::metadata(&archive_path).unwrap()) & 0o007, 0);

    cluster.run(&["cluster", "stop"]);
    fs::rename(&archive_path, cluster.path.join("unmounted")).unwrap();
    cluster.run(&["cluster", "start"]);
    cluster.assert_failure(&["archive", "init"], "vatline archive init --replace");
    spool_credit();
    cluster.run(&["archive", "init", "--replace"]);
    wait_until(|| count_credits() >= 1);
}

#[test]
fn an_archive_is_initialized_only_if_all_nodes_share_its_directory() {
    let cluster = TestCluster::start(2);
    cluster.assert_failure(&["archive", "init"], "add an [archive] section");
    let (cluster, archive_path) = configure_archive(cluster, 2, "");
    let config_path = cluster.path.join("nodes/2/node.toml");
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("../../archive", "mount")).unwrap();
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
    cluster.assert_failure(&["archive", "init"], "nodes 2 do not see the file");
    assert!(!archive_path.join("id").exists());
    std::os::unix::fs::symlink("../../archive", cluster.path.join("nodes/2/mount")).unwrap();
    cluster.run(&["archive", "init"]);
    assert!(archive_path.join("id").exists());
}

/// Fills the spool of a node whose archive cannot be written, and returns an account and its timeline.
fn fill_spool(cluster: &TestCluster) -> (String, String) {
    let (account, timeline) = open_account(cluster);
    for seed in 1..=4u64 {
        let text: String = (0..4000u64)
            .map(|index| format!("{:x}", (seed << 20 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
            .collect();
        cluster.run(&["call", &account, "setDescription", &format!("text {text}")]);
    }
    wait_until(|| read_metric(cluster, "vatline_archive_spooled_bytes") >= 65536.0);
    (account, timeline)
}

#[test]
fn an_unreachable_archive_loses_no_turn() {
    let (cluster, archive_path) = start_node_with_blocked_archive("max_spool_bytes = 65536");
    let blocking_file = archive_path.parent().unwrap();
    let (account, timeline) = fill_spool(&cluster);
    wait_until(|| read_metric(&cluster, "vatline_archive_is_failing") == 1.0);
    cluster.run(&["call", &account, "credit", "1"]);
    wait_until(|| cluster.read_node_log(1).contains("checkpoints wait"));
    let expected = cluster.run(&["timeline", "turns", &timeline, "--from", "1"]);
    assert_eq!(expected.lines().count(), 6);

    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
    fs::remove_file(blocking_file).unwrap();
    cluster.run(&["archive", "init"]);
    drop_retained_turns(&cluster, &timeline);
    assert_eq!(cluster.run(&["timeline", "turns", &timeline, "--from", "1"]), expected);
}

#[test]
fn discarded_turns_are_counted_and_reported_as_a_gap() {
    let (cluster, archive_path) =
        start_node_with_blocked_archive("max_spool_bytes = 65536\nwhen_full = 'discard_turns'");
    let blocking_file = archive_path.parent().unwrap();
    let (account, timeline) = fill_spool(&cluster);
    cluster.run(&["call", &account, "credit", "1"]);
    wait_until(|| read_metric(&cluster, "vatline_archive_discarded_turns_total") > 0.0);
    drop_retained_turns(&cluster, &timeline);

    fs::remove_file(blocking_file).unwrap();
    cluster.run(&["archive", "init"]);
    wait_until(|| read_metric(&cluster, "vatline_archive_spooled_bytes") == 0.0);
    cluster.run(&["call", &account, "credit", "1"]);
    drop_retained_turns(&cluster, &timeline);
    assert_eq!(cluster.run(&["timeline", "turns", &timeline, "--from", "7"]).lines().count(), 1);
    let read_archive = ["timeline", "turns", &timeline, "--archive", archive_path.to_str().unwrap()];
    cluster.assert_failure(&read_archive, "has a gap before turn index=7");
}

/// Only a node with an archive exports every metric.
#[test]
fn alert_rules_and_the_dashboard_use_only_exported_metrics() {
    let (cluster, _) = start_archiving_cluster(1, "");
    open_account(&cluster);
    let (_, metrics) = cluster.send_http(1, "GET", "/metrics", b"").unwrap();
    let alert_rules = include_str!("../../../../deploy/alerts.yml");
    let dashboard: Json = include_str!("../../../../deploy/grafana-dashboard.json").parse().unwrap();
    for name in format!("{alert_rules} {dashboard}")
        .split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
    {
        let is_exported = metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name));
        assert!(is_exported || !name.starts_with("vatline_"), "metric={name} is not exported");
    }
}

#[test]
fn the_time_of_the_latest_backup_survives_a_restart() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let read_backup_time = || {
        let (_, metrics) = cluster.send_http(1, "GET", "/metrics", b"").unwrap();
        let value = metrics.lines().find_map(|line| line.strip_prefix("vatline_replication_last_backup_time_seconds "));
        value.unwrap().parse::<f64>().unwrap()
    };
    assert_eq!(read_backup_time(), 0.0);
    let start_time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as f64;
    cluster.run(&["backup", cluster.temporary_directory.path().join("backup").to_str().unwrap()]);
    let backup_time = read_backup_time();
    assert!(backup_time >= start_time, "backup_time={backup_time}");
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
    assert_eq!(read_backup_time(), backup_time);
}

#[test]
fn a_drain_returns_when_the_node_has_uploaded_its_turns() {
    let (cluster, archive_path) = start_archiving_cluster(4, "upload_interval = '24h'");
    let (account, timeline) = open_account(&cluster);
    cluster.run(&["call", &account, "credit", "1"]);
    let node = cluster.find_leader(&account);
    let spool_path = cluster.path.join(format!("nodes/{node}/data/archive-spool"));
    wait_until(|| !list_files_with_runs(&spool_path).is_empty());
    let mut earlier_files = Vec::from_iter(fs::read_dir(&spool_path).unwrap().map(|entry| entry.unwrap().path()));
    assert_eq!(cluster.run_json(&["node", "drain", &node.to_string()])["is_spool_empty"], true);
    // Each capture reuses the name of the temporary file.
    earlier_files.retain(|path| path.exists() && !path.ends_with("next.tmp"));
    assert_eq!(earlier_files, Vec::<PathBuf>::new());
    assert_eq!(list_files_with_runs(&spool_path), Vec::<PathBuf>::new());
    assert!(has_archived_credit(&cluster, &archive_path, &timeline));
}

/// Only the directory changes between the node's last checkpoint and its drain, and its entries have no turn.
#[test]
fn a_drain_returns_when_the_node_has_uploaded_its_entries_without_turns() {
    let cluster = TestCluster::start(1);
    cluster.restart_with_setting(
        1,
        "archive.location = '../../archive'\narchive.upload_interval = '24h'\nstorage.checkpoint_interval = '1h'",
    );
    cluster.run(&["archive", "init"]);
    cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
    let archive_path = fs::read_dir(cluster.path.join("archive")).unwrap().next().unwrap().unwrap().path();
    let read_archived_index = || {
        let mut reader =
            TurnReader::new(&Location::Directory(archive_path.clone()), TimelineId::DIRECTORY, None).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(reader.read_turns(None, |_, _| Ok(()))).unwrap();
        reader.position().map(|position| position.entry_index)
    };
    wait_until(|| read_archived_index().is_some());
    let previous_index = read_archived_index();
    cluster.run(&["node", "drain", "1"]);
    assert!(read_archived_index() > previous_index, "the archive still ends at entry_index={previous_index:?}");
}

/// A node spools a file before each checkpoint, also without a replica. Such a file has only its index.
fn list_files_with_runs(spool_path: &Path) -> Vec<PathBuf> {
    let has_runs = |path: &PathBuf| {
        let bytes = match fs::read(path) {
            // A running node renames and deletes its files.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return false,
            result => result.unwrap(),
        };
        let blocks = bytes.get(OBJECT_MAGIC.len()..).unwrap_or_default();
        get_block_bytes(blocks).is_ok_and(|index_bytes| index_bytes < blocks.len())
    };
    fs::read_dir(spool_path).unwrap().map(|entry| entry.unwrap().path()).filter(has_runs).collect()
}

#[test]
fn a_drained_node_stays_a_member_until_its_turns_are_elsewhere() {
    let (cluster, archive_path) = start_archiving_cluster(4, "upload_interval = '24h'");
    let (account, timeline) = open_account(&cluster);
    let [id_path, hidden_path] = ["id", "hidden-id"].map(|name| archive_path.join(name));
    fs::rename(&id_path, &hidden_path).unwrap();
    let node = cluster.find_leader(&account);
    cluster.run(&["call", &account, "credit", "1"]);
    let drain_node = ["node", "drain", &node.to_string()];
    let get_state = || {
        let nodes = cluster.run_json(&["status"])["nodes"].take();
        nodes.as_array().unwrap().iter().find(|listed| listed["id"] == node).map(|listed| listed["state"].clone())
    };
    cluster.assert_failure(&drain_node, "cannot upload");
    wait_until(|| get_state() == Some("draining".into()));
    fs::rename(hidden_path, id_path).unwrap();
    wait_until(|| cluster.try_run(&drain_node).status.success());
    wait_until(|| get_state().is_none());
    assert!(has_archived_credit(&cluster, &archive_path, &timeline));
}

#[test]
fn an_added_node_archives_after_the_configured_node_has_left() {
    let (cluster, archive_path) = start_archiving_cluster(1, "upload_interval = '100ms'");
    let (account, timeline) = open_account(&cluster);
    cluster.run(&["node", "add", "--port", &reserve_ports(2).to_string()]);
    cluster.run(&["node", "drain", "1"]);
    cluster.run(&["call", &account, "credit", "1"]);
    let read_archive = ["timeline", "turns", &timeline, "--archive", archive_path.to_str().unwrap()];
    wait_until(|| cluster.run(&read_archive).lines().count() == 2);
}

#[test]
fn a_node_without_the_section_archives_while_another_has_it() {
    let cluster = TestCluster::start(2);
    let [first_path, second_path] = [1, 2].map(|node| cluster.path.join(format!("nodes/{node}/node.toml")));
    let first_config = fs::read_to_string(&first_path).unwrap();
    fs::write(&second_path, fs::read_to_string(&second_path).unwrap() + "[storage]\ncheckpoint_interval = '100ms'")
        .unwrap();
    let (cluster, archive_path) = configure_archive(cluster, 1, "upload_interval = '100ms'");
    let (account, timeline) = open_account(&cluster);
    cluster.run(&["timeline", "move", &timeline, "--to", "2"]);
    let has_archive =
        || cluster.send_http(2, "GET", "/metrics", b"").unwrap().1.contains("vatline_archive_spooled_bytes");
    wait_until(has_archive);
    cluster.run(&["archive", "init"]);
    cluster.run(&["call", &account, "credit", "1"]);
    let read_archive = ["timeline", "turns", &timeline, "--from", "2", "--archive", archive_path.to_str().unwrap()];
    wait_until(|| String::from_utf8_lossy(&cluster.try_run(&read_archive).stdout).contains("credit"));

    fs::write(first_path, first_config).unwrap();
    cluster.run(&["cluster", "stop", "--node", "1"]);
    cluster.run(&["cluster", "start"]);
    wait_until(|| !has_archive());
}

#[test]
fn turns_are_uploaded_after_the_last_section_is_removed() {
    let cluster = TestCluster::start(2);
    let [first_path, second_path] = [1, 2].map(|node| cluster.path.join(format!("nodes/{node}/node.toml")));
    fs::write(&second_path, fs::read_to_string(&second_path).unwrap() + FREQUENT_CHECKPOINTS).unwrap();
    let plain_config = fs::read_to_string(&first_path).unwrap();
    let (cluster, archive_path) = configure_archive(cluster, 1, "upload_interval = '24h'");
    // Node 1 restarts without its section, and node 2 learns of that while it runs.
    let timelines = ["1", "2"].map(|node| {
        let (account, timeline) = open_account(&cluster);
        cluster.run(&["timeline", "move", &timeline, "--to", node]);
        (account, timeline)
    });
    wait_until(|| cluster.send_http(2, "GET", "/metrics", b"").unwrap().1.contains("vatline_archive_spooled_bytes"));
    cluster.run(&["archive", "init"]);
    timelines.iter().for_each(|(account, _)| drop(cluster.run(&["call", account, "credit", "1"])));
    cluster.run(&["cluster", "stop", "--node", "1"]);
    fs::write(first_path, plain_config + FREQUENT_CHECKPOINTS).unwrap();
    cluster.run(&["cluster", "start"]);
    for (_, timeline) in &timelines {
        let read_archive = ["timeline", "turns", timeline, "--from", "2", "--archive", archive_path.to_str().unwrap()];
        wait_until(|| String::from_utf8_lossy(&cluster.try_run(&read_archive).stdout).contains("credit"));
    }
}
