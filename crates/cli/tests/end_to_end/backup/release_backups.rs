//! Restores a backup of each release. `scripts/generate-backup-fixture.sh` describes the contents.

use std::{fs, process::Command};

use serde_json::json;

use crate::{
    backup::restore_without_opening,
    harness::{TestCluster, wait_until},
};

/// Returns the closed cluster, the root's token and that of a facet.
fn restore_fixture(release: &str) -> (TestCluster, [String; 2]) {
    let archive_path = format!("{}/tests/fixtures/backups/release-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let directory = tempfile::tempdir().unwrap();
    assert!(Command::new("tar").args(["-xzf", &archive_path, "-C"]).arg(directory.path()).status().unwrap().success());
    let read_token = |name| fs::read_to_string(directory.path().join(name)).unwrap().trim().to_owned();
    let cluster = restore_without_opening(directory.path().join("backup").to_str().unwrap(), 1, &[]);
    (cluster, ["root.token", "viewer.token"].map(read_token))
}

#[test]
fn the_tokens_and_call_ids_of_each_release_stay_valid() {
    for release in ["0.1.0", "0.2.0", "0.3.0"] {
        let (cluster, [root, viewer]) = restore_fixture(release);
        cluster.run(&["cluster", "open"]);
        assert_eq!(cluster.run(&["call", &root, "createViewer", "--id", "viewer"]), viewer, "release={release}");
        wait_until(|| cluster.run(&["query", &viewer, "getRenewalCount"]) == "1");

        let replacement = cluster.run(&["rotate", "token", &root, "--revoke-stored"]);
        cluster.assert_failure(&["query", &root, "getRenewalCount"], "reference_revoked");
        assert_eq!([replacement, viewer].map(|token| cluster.run(&["query", &token, "getRenewalCount"])), ["1"; 2]);
    }
}

#[test]
fn an_own_timer_outlasts_a_replacement_and_needs_a_retry_if_the_first_release_has_set_it() {
    for (release, needs_retry) in [("0.1.0", true), ("0.2.0", false), ("0.3.0", false)] {
        let (cluster, [root, viewer]) = restore_fixture(release);
        cluster.run(&["rotate", "token", &root, "--revoke-stored"]);
        cluster.run(&["cluster", "open"]);
        let list_letters = || cluster.run_json(&["dead-letters", "list"]);
        if needs_retry {
            wait_until(|| list_letters().to_string().contains("reference_revoked"));
            assert_eq!(cluster.run(&["query", &viewer, "getRenewalCount"]), "0");
            cluster.run(&["dead-letters", "retry", "1", list_letters()[0]["id"].as_str().unwrap()]);
        }
        wait_until(|| cluster.run(&["query", &viewer, "getRenewalCount"]) == "1");
        assert_eq!(list_letters(), json!([]), "release={release}");
    }
}
