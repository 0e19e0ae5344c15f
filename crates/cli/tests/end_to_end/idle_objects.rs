//! Opens objects that each release has left up to three deploys behind; see `scripts/generate-idle-objects-fixture.sh`.

use std::{fs, process::Command};

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::{
    backup::restore_cluster,
    harness::{TestCluster, wait_until},
    migrations::wait_until_stable,
};

const RELEASES: [&str; 3] = ["0.1.0", "0.2.0", "0.3.0"];
const INITIALIZER_OPTIONS: [&str; 3] =
    ["--accept-change=Item.#tags", "--accept-change=Item.fee", "--accept-change=Item.isSold"];

/// Replaces the `version` and the `migrate` of deploy 4 or 5 of `app.ts.in` with `static migrations`.
fn rewrite_migration(source: &str) -> String {
    let lines = source.lines().map(|line| match line.split(" // ").next().unwrap_or_default() {
        "  static version = 3;" | "  static version = 4;" => "",
        "  protected async migrate(fromVersion: number) {" if source.contains("version = 4") => {
            "static migrations = { 4() {"
        }
        "  protected async migrate(fromVersion: number) {" => "static migrations = {",
        "    if (fromVersion < 2) {" => "2() {",
        "    if (fromVersion < 3) {" => ", async 3() {",
        "    this.steps.push(fromVersion + 1);" => "this.steps.push(4); }",
        _ => line,
    });
    Vec::from_iter(lines).join("\n")
}

struct Fixture {
    directory: TempDir,
    /// Whether the active deploy has them, so that the next one needs no `--accept-change`.
    has_recorded_enums: bool,
    /// The options that confirm the initializers that the release has not recorded.
    initializer_options: &'static [&'static str],
}

impl Fixture {
    fn unpack(release: &'static str) -> Self {
        println!("release={release}");
        let path = format!("{}/tests/fixtures/idle_objects/release-{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let directory = TempDir::new().unwrap();
        assert!(Command::new("tar").args(["-xJf", &path]).current_dir(&directory).status().unwrap().success());
        // The archive has the sources as its release compiled them.
        for path in ["deploy-4.ts", "deploy-5.ts"].map(|name| directory.path().join(name)) {
            let source = rewrite_migration(&fs::read_to_string(&path).unwrap());
            fs::write(&path, source.replace("extends Persistent {", "extends Persistent { static queries = ['read'];"))
                .unwrap();
        }
        let initializer_options = if release == "0.3.0" { &[][..] } else { &INITIALIZER_OPTIONS };
        Self { directory, has_recorded_enums: release != "0.1.0", initializer_options }
    }

    fn get_path(&self, name: &str) -> String {
        self.directory.path().join(name).to_str().unwrap().to_owned()
    }

    fn start_cluster(&self) -> TestCluster {
        let cluster = TestCluster::new();
        cluster.adopt_data_directories(self.directory.path(), &[self.get_path("data").into()], "");
        fs::copy(self.get_path("root.token"), cluster.path.join("root.token")).unwrap();
        crate::disk_state::start_and_accept_rollback(&cluster);
        cluster
    }

    /// Returns what release 0.3.0 reads from the items, without the deleted credits that it restores in idle items of 0.1.0.
    fn read_expected_items(&self) -> Vec<Json> {
        let mut items: Vec<Json> = serde_json::from_slice(&fs::read(self.get_path("expected.json")).unwrap()).unwrap();
        items[1..].iter_mut().for_each(|item| drop(item.as_object_mut().unwrap().remove("credit")));
        items
    }

    fn check_items(&self, cluster: &TestCluster, expected: &[Json]) {
        let payee = format!("@{}", self.get_path("payee.token"));
        wait_until(|| cluster.run_json(&["query", &payee, "read"])["result"]["sales"] == 1002);
        assert_eq!(cluster.run_json(&["query", "root", "read"])["result"], json!(expected));
        wait_until(|| {
            let status = cluster.run_json(&["status"]);
            let mut nodes = status["nodes"].as_array().unwrap().iter();
            nodes.any(|node| node["transactions"]["next_timer_due_ms"].as_u64() > Some(3_000_000_000_000))
        });
    }

    /// Deploys a version that has none of the earlier steps.
    fn check_first_deploy(&self, cluster: &TestCluster) {
        let path = self.get_path("deploy-5.ts");
        if self.has_recorded_enums {
            cluster.run(&["deploy", &path]);
        } else {
            cluster.run(&["deploy", "--accept-change", "State", &path]);
        }
        wait_until_stable(cluster);
        assert_eq!(list_stored_versions(cluster), [4; 12]);
        let mut expected = self.read_expected_items();
        for item in &mut expected {
            let fee = item.as_object_mut().unwrap().remove("fee").unwrap();
            item["price"] = json!(item["price"].as_u64().unwrap() + fee.as_u64().unwrap());
            item["steps"].as_array_mut().unwrap().push(json!(4));
        }
        self.check_items(cluster, &expected);
    }
}

/// Upgrades no item.
fn list_stored_versions(cluster: &TestCluster) -> Vec<u64> {
    let root = cluster.run_json(&["inspect", "root"]);
    let tokens = root["fields"]["items"].as_array().unwrap().iter().map(|item| item["$ref"].as_str().unwrap());
    tokens.map(|token| cluster.run_json(&["inspect", token])["version"].as_u64().unwrap()).collect()
}

#[test]
fn an_access_gives_an_idle_object_the_values_of_the_last_release() {
    for fixture in RELEASES.into_iter().map(Fixture::unpack) {
        let cluster = fixture.start_cluster();
        fixture.check_items(&cluster, &fixture.read_expected_items());
        // No object is behind any more, so the backfill needs no confirmation.
        fixture.check_first_deploy(&cluster);
    }
}

fn check_backfill(fixture: &Fixture, cluster: &TestCluster) {
    cluster.assert_failure(
        &["deploy", "--accept-change", "State", &fixture.get_path("deploy-5.ts")],
        "vatline migration resume",
    );
    if !fixture.initializer_options.is_empty() {
        cluster.assert_failure(&["migration", "resume", "--yes"], "did not record the initializers");
        // The options of an ordinary deploy confirm nothing about the backfill that precedes it.
        let path = fixture.get_path("deploy-5.ts");
        cluster.assert_failure(&[&["deploy", &path], fixture.initializer_options].concat(), "did not record");
    }
    cluster.assert_failure(&[&["migration", "resume"], fixture.initializer_options].concat(), "not confirmed");
    assert_eq!(list_stored_versions(cluster)[2..], [1, 2, 2, 2, 2, 2, 2, 3, 3, 3]);
    cluster.run(&[&["migration", "resume", "--yes"], fixture.initializer_options].concat());
    wait_until_stable(cluster);
    assert_eq!(list_stored_versions(cluster), [3; 12]);
    fixture.check_items(cluster, &fixture.read_expected_items());
    fixture.check_first_deploy(cluster);
}

#[test]
fn a_confirmed_backfill_converts_the_idle_objects_of_a_data_directory() {
    for fixture in RELEASES.into_iter().map(Fixture::unpack) {
        check_backfill(&fixture, &fixture.start_cluster());
    }
}

#[test]
fn a_confirmed_backfill_converts_the_idle_objects_of_a_backup() {
    for fixture in RELEASES.into_iter().map(Fixture::unpack) {
        check_backfill(&fixture, &restore_cluster(&fixture.get_path("backup"), 3, &[]));
    }
}

#[test]
fn a_hotfix_with_the_same_source_gives_idle_objects_the_same_values() {
    for mut fixture in RELEASES.into_iter().map(Fixture::unpack) {
        let cluster = fixture.start_cluster();
        let acceptance: &[&str] = if fixture.has_recorded_enums { &[] } else { &["--accept-change", "State"] };
        cluster.run(
            &[&["deploy", "--hotfix", &fixture.get_path("deploy-4.ts")], acceptance, fixture.initializer_options]
                .concat(),
        );
        fixture.has_recorded_enums = true;
        cluster.run(&["migration", "resume", "--yes"]);
        wait_until_stable(&cluster);
        fixture.check_items(&cluster, &fixture.read_expected_items());
        fixture.check_first_deploy(&cluster);
    }
}
