//! The syncs after which a power loss cannot harm a copied data directory, or make an original look like a copy.

use std::{collections::BTreeSet, fs, process::Command};

use crate::{
    harness::{TestCluster, wait_until},
    preload::compile_library,
};

/// Appends the path of each synced file to the file in `SYNC_LOG`.
const SYNC_LIBRARY: &str = r#"
    #include <stdio.h>
    #include <stdlib.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int fsync(int descriptor) {
        char link[64], path[4096] = {0};
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        FILE *log = fopen(getenv("SYNC_LOG"), "a");
        if (readlink(link, path, sizeof path - 1) > 0) fprintf(log, "%s\n", path);
        fclose(log);
        return syscall(SYS_fsync, descriptor);
    }
    int fdatasync(int descriptor) { return fsync(descriptor); }"#;

#[test]
fn a_node_syncs_every_file_of_a_copy_before_it_is_accepted() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let account = cluster.open_account(70);
    cluster.run(&["cluster", "stop"]);
    let node_path = cluster.path.join("nodes/1").canonicalize().unwrap();
    let [data_path, original_path, log_path] = ["data", "original", "syncs"].map(|name| node_path.join(name));
    fs::rename(&data_path, &original_path).unwrap();
    assert!(Command::new("cp").arg("-R").args([&original_path, &data_path]).status().unwrap().success());
    let copied_paths = String::from_utf8(Command::new("find").arg(&data_path).output().unwrap().stdout).unwrap();
    assert!(copied_paths.lines().count() > 10, "{copied_paths}");
    std::os::unix::fs::symlink(".", data_path.join("cycle")).unwrap();

    // The command starts the node, and then fails because of the copy.
    let mut start = cluster.build_command(&["cluster", "start"]);
    start.env("LD_PRELOAD", compile_library(&cluster, SYNC_LIBRARY)).env("SYNC_LOG", &log_path).output().unwrap();
    crate::disk_state::accept_and_open(&cluster, &[]);
    let log = fs::read_to_string(log_path).unwrap();
    let synced_paths = BTreeSet::from_iter(log.lines());
    let is_unsynced = |path: &&str| !synced_paths.contains(path) && fs::exists(path).unwrap();
    assert_eq!(Vec::from_iter(copied_paths.lines().chain(node_path.to_str()).filter(is_unsynced)), [""; 0]);
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "70");
}

#[test]
fn a_running_node_syncs_its_witness_after_a_change_of_its_files_mode() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    cluster.run(&["cluster", "stop"]);
    let log_path = cluster.path.join("syncs");
    let mut start = cluster.build_command(&["cluster", "start"]);
    start.env("LD_PRELOAD", compile_library(&cluster, SYNC_LIBRARY)).env("SYNC_LOG", &log_path);
    assert!(start.output().unwrap().status.success());
    let count_syncs = || {
        cluster.open_account(1);
        fs::read_to_string(&log_path).unwrap().matches("/log-witness/").count()
    };
    let initial_count = count_syncs();
    assert_eq!(count_syncs(), initial_count, "an ordinary commit does not sync the witness");
    // It exits with status 1 if the node removes a file meanwhile.
    Command::new("chmod").args(["-R", "g+w"]).arg(cluster.path.join("nodes/1/data")).status().unwrap();
    wait_until(|| count_syncs() > initial_count);
}
