//! Opens what the first release wrote. `scripts/generate-release-fixture.sh` describes the contents.

use std::{fs, path::PathBuf, process::Command};

use serde_json::{Value as Json, json};

use crate::{
    backup::{LEDGER_PATH, restore_cluster},
    harness::{TestCluster, wait_until},
    record::send_operator_request,
};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.1.0.tar.gz");

struct Fixture(PathBuf);

impl Fixture {
    fn unpack(cluster: &TestCluster) -> Self {
        let path = cluster.temporary_directory.path().to_owned();
        assert!(Command::new("tar").args(["-xzf", FIXTURE_PATH, "-C"]).arg(&path).status().unwrap().success());
        Self(path)
    }

    fn read_text(&self, name: &str) -> String {
        fs::read_to_string(self.0.join(name)).unwrap().trim().to_owned()
    }

    fn read_state(&self, cluster: &TestCluster, account: &str) -> Json {
        cluster.run_json(&["query", &self.read_text(&format!("{account}.token")), "getState"])["result"].clone()
    }

    /// Checks what both the data directory and the backup hold.
    fn check_objects(&self, cluster: &TestCluster) {
        let [owner, receiver, viewer] =
            ["owner.token", "receiver.token", "viewer.token"].map(|name| self.read_text(name));
        assert_eq!(self.read_state(cluster, "viewer"), json!([-125, 1]));
        cluster.assert_failure(&["call", &viewer, "credit", "1"], "method_not_allowed");
        assert_eq!(cluster.run(&["query", &owner, "countDocuments", "30"]), "20");
        assert_eq!(cluster.run_json(&["query", &owner, "getReceivers"])["result"], json!([{"$ref": receiver}]));

        assert_eq!(cluster.run(&["outcome", &owner, "committed"]), "committed");
        assert_eq!(cluster.run(&["outcome", &owner, &self.read_text("numbered.id")]), "committed");
        cluster.assert_failure(&["call", &owner, "credit", "1", "--id", "aborted"], "id_reused");
        assert!(cluster.run(&["dead-letters", "list", "--json"]).contains("the handler failed"));

        // One timer is overdue, and the other is not due in this century.
        wait_until(|| self.read_state(cluster, "receiver") == json!([25, 2]));
        let status = cluster.run_json(&["status"]);
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        assert!(nodes.any(|node| node["transactions"]["next_timer_due_ms"].as_u64() > Some(3_000_000_000_000)));

        // The ledger has gained methods since the fixture was made. The backfill of the release's objects is deploy 2.
        let deploy = cluster.run_json(&["deploy", LEDGER_PATH]);
        assert_eq!((&deploy["version"], &deploy["root"]), (&json!(3), &json!(self.read_text("root.token"))));
        let account = cluster.run(&["call", "root", "openAccount"]);
        cluster.run(&["call", &owner, "transfer", &account, "1"]);
    }
}

#[test]
fn a_data_directory_and_an_archive_of_the_first_release_open() {
    let cluster = TestCluster::new();
    let fixture = Fixture::unpack(&cluster);
    let archive_config = "[archive]\nlocation = '../../../archive'";
    cluster.adopt_data_directories(&fixture.0, &[fixture.0.join("data")], archive_config);
    crate::disk_state::start_and_accept_rollback(&cluster);

    assert_eq!(["payer", "payee"].map(|name| fixture.read_state(&cluster, name)), [json!([-7, 0]), json!([7, 1])]);
    wait_until(|| ["relay-a", "relay-b"].map(|name| fixture.read_state(&cluster, name)[1].clone()) == [501, 500]);
    let report = &cluster.run_json(&["status"])["nodes"][0]["transactions"];
    for counter in ["recoveries_total", "messages_delivered_total"] {
        assert!(report[counter].as_u64() > Some(1), "the fixture had no pending work: {report}");
    }
    let timeline = cluster.run_json(&["locate", &fixture.read_text("owner.token")])["timeline"].to_string();
    let turns = cluster.run(&["timeline", "turns", &timeline, "--from", "1"]);
    let turns: Vec<Json> = turns.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!((&turns[1]["method"], &turns[9]["method"]), (&json!("transfer"), &json!("scheduleAmount")));
    let cursor = json!({"positions": {&timeline: 1}, "witnesses": {"1": "AA=="}});
    let request =
        json!({"cursor": cursor, "timelines": [timeline.parse::<u32>().unwrap()], "limit": 1, "wait_ms": 60_000});
    let (_, page) = send_operator_request(&cluster, "POST /v1/record", &request.to_string());
    assert_eq!(
        (&page["turns"][0]["method"], &page["cursor"]["epochs"]),
        (&json!("transfer"), &json!({timeline: "2-0000000000000000"})),
        "{page}"
    );
    fixture.check_objects(&cluster);
}

#[test]
fn a_backup_of_the_first_release_restores() {
    let directory = TestCluster::new();
    let fixture = Fixture::unpack(&directory);
    fixture.check_objects(&restore_cluster(fixture.0.join("backup").to_str().unwrap(), 3, &[]));
}
