//! Point-in-time recovery from a backup and the archive.

use std::{fs, time::SystemTime};

use rustix::process::Signal;

use crate::{
    archive::{list_objects, read_metric},
    harness::{BANK_PATH, TestCluster, reserve_ports, wait_until},
};

struct Source {
    cluster: TestCluster,
    account: String,
    /// The backup, the archive and the key.
    restore_arguments: [String; 3],
}

impl Source {
    /// The backup has an account with a balance of 1. Unused vats become idle.
    fn start(node_count: u16) -> Self {
        Self::start_with_interval(node_count, "100ms")
    }

    fn start_with_interval(node_count: u16, upload_interval: &str) -> Self {
        let cluster = TestCluster::start(node_count);
        cluster
            .restart_with_setting(node_count, &format!("archive.location = '../../archive'\narchive.upload_interval = '{upload_interval}'\nreplication.max_active_replica_count = 0"));
        cluster.run(&["archive", "init"]);
        cluster.deploy_bank();
        let (account, path) = (cluster.open_account(1), cluster.path.display());
        let restore_arguments = [
            format!("{path}/backup"),
            format!("--archive={path}/archive"),
            format!("--cluster-key={path}/cluster.key"),
        ];
        cluster.run(&["backup", &restore_arguments[0]]);
        let source = Self { cluster, account, restore_arguments };
        // A time names a cut only after the first upload of each node.
        source.wait_until_restorable();
        source
    }

    fn deposit(&self, amount: &str) {
        self.cluster.run(&["call", &self.account, "deposit", amount, "--id", amount]);
    }

    /// Waits until node 1 reports that the present, and the following second, can be restored. Returns the present.
    fn wait_until_restorable(&self) -> SystemTime {
        let time = SystemTime::now();
        wait_until(|| {
            time.elapsed().unwrap().as_secs_f64() - 1.0
                > read_metric(&self.cluster, "vatline_archive_restorable_point_age_seconds")
        });
        time
    }

    fn build_arguments<'a>(&'a self, options: &[&'a str]) -> Vec<&'a str> {
        ["restore"]
            .into_iter()
            .chain(self.restore_arguments.iter().map(String::as_str))
            .chain(options.iter().copied())
            .collect()
    }

    fn recover(&self, target: &str) -> TestCluster {
        let cluster = TestCluster::new();
        cluster.run(&self.build_arguments(&[target, "--nodes=1", &format!("--base-port={}", reserve_ports(2))]));
        cluster.run(&["cluster", "open"]);
        cluster
    }
}

fn get_balance(cluster: &TestCluster, account: &str) -> String {
    cluster.run(&["query", account, "getBalance"])
}

#[test]
fn a_lost_cluster_is_recovered_to_a_time_to_a_deploy_and_to_its_end() {
    let source = Source::start(3);
    let Source { cluster, account, .. } = &source;
    source.deposit("2");
    let time = source.wait_until_restorable() + std::time::Duration::from_millis(600);
    // The restorable point must pass a node that uploads nothing more.
    cluster.signal_node(3, Signal::KILL);
    source.deposit("4");
    let changed_path = cluster.path.join("bank.ts");
    fs::write(&changed_path, fs::read_to_string(BANK_PATH).unwrap() + "\nexport const REVISION = 2;\n").unwrap();
    assert_eq!(cluster.run_json(&["deploy", changed_path.to_str().unwrap()])["version"], 2);
    source.deposit("8");
    let late_accounts: Vec<_> = (0..12).map(|_| cluster.open_account(16)).collect();
    source.wait_until_restorable();
    [1, 2].into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));

    let until_time = format!("--until={}", humantime::format_rfc3339(time));
    for (target, balance, deploy) in
        [(&*until_time, "3", 1), ("--before-deploy=2", "7", 1), ("--until=latest", "15", 2)]
    {
        let recovered = source.recover(target);
        assert_eq!(get_balance(&recovered, account), balance, "{target}");
        assert_eq!(recovered.run_json(&["status"])["deploy"], deploy, "{target}");
        recovered.run(&["call", account, "deposit", "2", "--id", "2"]);
        assert_eq!(get_balance(&recovered, account), balance, "{target} has lost an outcome");
        if deploy == 2 {
            late_accounts.iter().for_each(|account| assert_eq!(get_balance(&recovered, account), "16"));
        }
    }
    for (target, expected) in [
        ("--until=2100-01-01", "the last restorable cut is"),
        ("--until=2001-01-01", "use an earlier backup"),
        ("--before-deploy=1", "use an earlier backup"),
        ("--before-deploy=3", "does not have deploy=3"),
    ] {
        cluster.assert_failure(&source.build_arguments(&[target, "--verify-only"]), expected);
    }
}

#[test]
fn a_gap_in_the_archive_names_the_last_restorable_cut() {
    let source = Source::start(1);
    let archive_path = source.cluster.path.join("archive");
    source.deposit("2");
    source.wait_until_restorable();
    let earlier_objects = list_objects(&archive_path);
    source.deposit("4");
    source.wait_until_restorable();
    let lost_objects = &list_objects(&archive_path) - &earlier_objects;
    source.deposit("8");
    source.wait_until_restorable();
    source.cluster.run(&["cluster", "stop"]);
    source.cluster.run(&["archive", "prune", archive_path.to_str().unwrap(), "--before", &source.restore_arguments[0]]);
    assert_eq!(get_balance(&source.recover("--until=latest"), &source.account), "15");

    lost_objects.iter().for_each(|path| fs::remove_file(path).unwrap());
    let output = source.cluster.try_run(&source.build_arguments(&["--until=latest", "--verify-only"]));
    let message = String::from_utf8(output.stderr).unwrap();
    let (_, text) = message
        .split_once("is missing; if no earlier object is damaged, the last restorable cut is --at ")
        .expect(&message);
    let cut = text.split(' ').next().unwrap();
    assert_eq!(get_balance(&source.recover(&format!("--at={cut}")), &source.account), "3");
}

#[test]
fn a_time_in_an_outage_is_refused_and_a_cut_or_a_transaction_names_its_calls() {
    let source = Source::start_with_interval(3, "2s");
    let Source { cluster, account, restore_arguments } = &source;
    let receiver = cluster.open_account(0);
    source.deposit("2");
    let steady_time = humantime::format_rfc3339(SystemTime::now()).to_string();
    source.wait_until_restorable();
    cluster.run(&["call", account, "transfer", &receiver, "1", "--id=transfer"]);
    source.deposit("4");
    (1..=3).for_each(|node| cluster.signal_node(node, Signal::KILL));
    let until_outage = format!("--until={}", humantime::format_rfc3339(SystemTime::now()));
    wait_until(|| cluster.try_run(&["cluster", "start"]).status.success());
    source.deposit("8");
    source.wait_until_restorable();
    let find_transaction =
        |id| cluster.run_json(&["record", account, "--id", id])[0]["transaction"].as_str().unwrap().to_owned();
    let [transfer, deposit] = ["transfer", "4"].map(find_transaction);
    cluster.run(&["cluster", "stop"]);

    // The time names a cut only if an upload has fallen between the last call and the outage.
    let output = cluster.try_run(&source.build_arguments(&[&until_outage, "--verify-only"]));
    let message = String::from_utf8(output.stderr).unwrap();
    let outage_target = match message.split_once("  has every call") {
        Some((text, _)) => format!("--at={}", text.rsplit_once("--at ").unwrap().1),
        None => until_outage,
    };
    let balance = get_balance(&source.recover(&outage_target), account);
    assert!(balance == "6" || (balance == "14" && !output.status.success()), "balance={balance}: {message}");

    let archive = restore_arguments[1].strip_prefix("--archive=").unwrap();
    let cuts =
        cluster.run_json(&["archive", "cuts", archive, "--after", &restore_arguments[0], "--around", &steady_time]);
    let listed = cuts.as_array().unwrap().iter().rfind(|cut| cut["source"] == "between_uploads").unwrap();
    for (target, balance) in [
        (format!("--at={}", listed["cut"].as_str().unwrap()), "3"),
        (format!("--before={transfer}"), "3"),
        (format!("--before={deposit}"), "2"),
        (format!("--through={deposit}"), "6"),
    ] {
        assert_eq!(get_balance(&source.recover(&target), account), balance, "{target}");
    }
    assert_eq!(get_balance(&source.recover(&format!("--through={transfer}")), &receiver), "1");
}

#[test]
fn a_recovery_has_the_replica_count_of_its_time() {
    let source = Source::start(5);
    let timeline = source.cluster.run_json(&["locate", &source.account])["timeline"].to_string();
    source.cluster.run(&["timeline", "move", &timeline, "--to", "1,2,3,4,5"]);
    let (until_time, recovered) = (humantime::format_rfc3339(SystemTime::now()), TestCluster::new());
    let until_time = format!("--until={until_time}");
    wait_until(|| source.cluster.try_run(&source.build_arguments(&[&until_time, "--verify-only"])).status.success());
    source.cluster.run(&["cluster", "stop"]);
    recovered.run(&source.build_arguments(&[&until_time, "--nodes=5", &format!("--base-port={}", reserve_ports(10))]));
    assert_eq!(recovered.run_json(&["locate", &source.account])["replicas"].as_array().unwrap().len(), 5);
}

/// The fence that a capture logs is 500 ms ahead, so only one that is logged later covers the call.
#[test]
fn an_upload_makes_the_calls_of_its_own_interval_restorable() {
    let source = Source::start_with_interval(1, "2s");
    let archive_path = source.cluster.path.join("archive");
    let wait_for_upload = || {
        let object_count = list_objects(&archive_path).len();
        wait_until(|| list_objects(&archive_path).len() > object_count);
    };
    // A sync that takes longer than the lead of the fence delays the restorable point of one interval.
    wait_until(|| {
        wait_for_upload();
        std::thread::sleep(std::time::Duration::from_millis(700));
        source.cluster.run(&["call", &source.account, "deposit", "1"]);
        let (until_time, earlier_objects) = (humantime::format_rfc3339(SystemTime::now()), list_objects(&archive_path));
        wait_for_upload();
        let output =
            source.cluster.try_run(&source.build_arguments(&[&format!("--until={until_time}"), "--verify-only"]));
        output.status.success() && list_objects(&archive_path).len() == earlier_objects.len() + 1
    });
}

#[test]
fn one_node_that_cannot_upload_does_not_stop_the_restorable_point() {
    let source = Source::start(3);
    let cluster = &source.cluster;
    cluster.run(&["cluster", "stop"]);
    let config_path = cluster.path.join("nodes/3/node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, config.replace("../../archive", "unmounted")).unwrap();
    cluster.run(&["cluster", "start"]);
    let accounts: Vec<_> = (0..6).map(|_| cluster.open_account(16)).collect();
    // The calls keep the vats active, so that each needs the uploads of its leader.
    wait_until(|| {
        accounts.iter().for_each(|account| _ = cluster.run(&["call", account, "deposit", "0"]));
        let status = cluster.run_json(&["status"]);
        status["nodes"][2]["degradation"] == "stalled_uploads" && status["nodes"][2]["leader_count"] == 0
    });
    source.deposit("2");
    source.wait_until_restorable();
    (1..=3).for_each(|node| cluster.signal_node(node, Signal::KILL));
    assert_eq!(get_balance(&source.recover("--until=latest"), &source.account), "3");
}

#[test]
fn a_cluster_that_is_recovered_before_a_migration_creates_objects_of_its_class() {
    let source = Source::start(1);
    let changed_path = source.cluster.path.join("bank.ts");
    let members = "\n  static migrations = { 2() { this.notes = []; } };\n  isFrozen = false;";
    fs::write(&changed_path, fs::read_to_string(BANK_PATH).unwrap().replacen("isFrozen = false;", members, 1)).unwrap();
    source.cluster.run(&["deploy", changed_path.to_str().unwrap()]);
    wait_until(|| source.cluster.run_json(&["status"])["migration_state"] == "stable");
    source.wait_until_restorable();
    let recovered = source.recover("--before-deploy=2");
    assert_eq!(get_balance(&recovered, &recovered.open_account(5)), "5");
}
