//! Backups of running clusters, and their restores.

mod closed_cluster;
mod release_backups;

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use futures_util::{StreamExt, future::join_all, stream};
use rustix::process::Signal;
use serde_json::json;
use vatline_client::{CallOptions, Client, ClientConfig, Outcome, Token, TransactionId, parse_token};

use crate::harness::{TestCluster, reserve_ports, wait_until};

pub const LEDGER_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/ledger.ts");
const ACCOUNT_COUNT: usize = 24;
const CONCURRENCY: usize = 48;

#[derive(Clone)]
struct Payment {
    id: TransactionId,
    sender: usize,
    receiver: usize,
    amount: i64,
    is_acknowledged: bool,
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

fn create_client(cluster: &TestCluster) -> Client {
    Client::new(ClientConfig::load(&cluster.path).unwrap()).unwrap().with_timeout(std::time::Duration::from_secs(60))
}

fn get_backup_path(cluster: &TestCluster, name: &str) -> String {
    cluster.temporary_directory.path().join(name).to_str().unwrap().to_owned()
}

pub fn restore_cluster(backup_path: &str, node_count: u16, extra_arguments: &[&str]) -> TestCluster {
    let cluster = restore_without_opening(backup_path, node_count, extra_arguments);
    if !extra_arguments.contains(&"--new-cluster-key") {
        cluster.run(&["cluster", "open"]);
    }
    cluster
}

/// Uses the key that `--include-cluster-key` has stored in the backup, unless `extra_arguments` choose one.
pub fn restore_without_opening(backup_path: &str, node_count: u16, extra_arguments: &[&str]) -> TestCluster {
    let (cluster, base_port) = (TestCluster::new(), reserve_ports(2 * node_count).to_string());
    let arguments = ["restore", backup_path, "--nodes", &node_count.to_string(), "--base-port", &base_port];
    let key_argument = format!("--cluster-key={backup_path}/cluster.key");
    let has_key = extra_arguments.iter().any(|argument| argument.ends_with("cluster-key"));
    cluster.run(&[&arguments, extra_arguments, (!has_key).then_some(key_argument.as_str()).as_slice()].concat());
    cluster
}

/// Each payment is listed before it is sent. New vats are created meanwhile.
async fn send_payments(
    client: Client,
    root: Token,
    accounts: &[Token],
    payments: &Mutex<Vec<Payment>>,
    is_stopped: &AtomicBool,
) {
    let client = &client;
    let send_serially = |task: usize| async move {
        for step in (task..).step_by(CONCURRENCY + 1).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            if task == 0 && step < 200 * CONCURRENCY {
                let _ = client.call(root, "openAccount", &[]).await;
            }
            let (sender, receiver, amount) = (step % ACCOUNT_COUNT, step / 7 % ACCOUNT_COUNT, 1 + step as i64 % 97);
            let method = ["transfer", "transfer", "transfer", "sendAmount", "scheduleAmount"][step % 5];
            let arguments = [accounts[receiver].into(), (amount as i32).into()];
            let mut call = client.prepare_call(accounts[sender], method, &arguments, CallOptions::default()).unwrap();
            let index = {
                let mut payments = payments.lock().unwrap();
                payments.push(Payment { id: call.id().clone(), sender, receiver, amount, is_acknowledged: false });
                payments.len() - 1
            };
            let is_acknowledged = call.send().await.is_ok();
            payments.lock().unwrap()[index].is_acknowledged = is_acknowledged;
        }
    };
    join_all((0..CONCURRENCY).map(send_serially)).await;
}

/// Every account must reach exactly the state that the payments with the outcome `committed` give it. `earlier` is
/// the start of `payments`, as it was when the backup began.
fn check_payments(cluster: &TestCluster, accounts: &[Token], earlier: &[Payment], payments: &[Payment]) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = create_client(cluster);
    let outcomes = stream::iter(payments).map(|payment| client.get_outcome(accounts[payment.sender], &payment.id));
    let outcomes: Vec<_> = runtime.block_on(outcomes.buffered(256).map(Result::unwrap).collect());
    let mut expected = [[0; 2]; ACCOUNT_COUNT];
    for (index, (payment, outcome)) in payments.iter().zip(outcomes).enumerate() {
        if outcome == Outcome::Committed {
            expected[payment.sender][0] -= payment.amount;
            expected[payment.receiver][0] += payment.amount;
            expected[payment.receiver][1] += 1;
        } else {
            assert!(!earlier.get(index).is_some_and(|payment| payment.is_acknowledged), "payment {index} was lost");
        }
    }
    let read_states = || {
        let read_state = |&account| runtime.block_on(client.query(account, "getState", &[])).unwrap();
        accounts
            .iter()
            .map(read_state)
            .map(|state| [0, 1].map(|index| state[index].as_i64().unwrap()))
            .collect::<Vec<_>>()
    };
    wait_until(|| {
        let status = cluster.run_json(&["status"]);
        let mut reports = status["nodes"].as_array().unwrap().iter().map(|node| &node["transactions"]);
        let count_credits = |states: &[[i64; 2]]| states.iter().map(|state| state[1]).sum::<i64>();
        let is_idle =
            reports.all(|report| report["undelivered_message_count"] == 0 && report["next_timer_due_ms"].is_null());
        is_idle && status["prepared_count"] == 0 && count_credits(&read_states()) >= count_credits(&expected)
    });
    assert_eq!(read_states(), expected);
}

#[test]
fn a_backup_under_load_restores_exactly_on_another_size() {
    let cluster = TestCluster::start(4);
    let root = parse_token(cluster.run_json(&["deploy", LEDGER_PATH])["root"].as_str().unwrap()).unwrap();
    let tokens: Vec<_> = (0..ACCOUNT_COUNT).map(|_| cluster.run(&["call", "root", "openAccount"])).collect();
    let accounts: Vec<_> = tokens.iter().map(|token| parse_token(token).unwrap()).collect();
    // Several pages of one timeline.
    cluster.run(&["call", &tokens[0], "storeDocuments", "0", "300", "10000"]);

    let (payments, is_stopped) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let take_backup = |name| {
        let start_count = payments.lock().unwrap().len();
        wait_until(|| payments.lock().unwrap().len() > start_count + 1000);
        let (path, earlier) = (get_backup_path(&cluster, name), payments.lock().unwrap().clone());
        cluster.run(&["backup", &path, "--include-cluster-key"]);
        (path, earlier, payments.lock().unwrap().clone())
    };
    let backups = thread::scope(|scope| {
        scope.spawn(|| block_on(send_payments(create_client(&cluster), root, &accounts, &payments, &is_stopped)));
        let backups = scope.spawn(|| {
            let first = take_backup("first");
            cluster.signal_node(cluster.find_leader(&tokens[0]), Signal::KILL);
            [first, take_backup("with a dead node")]
        });
        let backups = backups.join();
        is_stopped.store(true, Ordering::Relaxed);
        backups.unwrap()
    });
    cluster.run(&["cluster", "stop"]);

    for ((path, earlier, payments), node_count) in backups.iter().zip([6, 1]) {
        let restored = restore_cluster(path, node_count, &[]);
        check_payments(&restored, &accounts, earlier, payments);
        assert_eq!(restored.run_json(&["query", &tokens[0], "countDocuments", "10000"])["result"], 300);
        let account = restored.run(&["call", "root", "openAccount"]);
        restored.run(&["call", &account, "transfer", &tokens[1], "5"]);
        assert_eq!(restored.run_json(&["deploy", LEDGER_PATH])["version"], 2);
    }
}

#[test]
fn a_restored_node_that_loses_its_disk_is_rebuilt() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let (account, path) = (cluster.open_account(70), get_backup_path(&cluster, "backup"));
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    let restored = restore_cluster(&path, 3, &[]);
    restored.run(&["cluster", "stop", "--node", "1"]);
    fs::remove_dir_all(restored.read_node(1)["data_directory"].as_str().unwrap()).unwrap();
    restored.run(&["cluster", "start"]);
    wait_until(|| restored.run_json(&["status"])["under_replicated_timelines"] == json!([]));
    restored.signal_node(2, Signal::KILL);
    wait_until(|| restored.try_run(&["query", &account, "getBalance"]).stdout == b"70\n");
}

#[test]
fn a_lost_majority_is_salvaged_only_on_request() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let (account, path) = (cluster.open_account(70), get_backup_path(&cluster, "backup"));
    let survivor = cluster.find_leader(&account);
    (1..=3).filter(|node| *node != survivor).for_each(|node| cluster.signal_node(node, Signal::KILL));
    wait_until(|| cluster.run_json(&["status"])["unavailable_timelines"][0] == 0);
    cluster.assert_failure(&["backup", &path], "no backup was made");
    TestCluster::new().assert_failure(&["restore", &path], "the backup did not finish");

    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.allow_salvage();
    let summary = cluster.run_json(&["backup", &path, "--salvage", "--include-cluster-key"]);
    assert!(summary["salvaged_timelines"].as_array().unwrap().contains(&json!(timeline)), "{summary}");
    assert_eq!(restore_cluster(&path, 3, &["--accept-salvage"]).run(&["query", &account, "getBalance"]), "70");
}

#[test]
fn a_salvage_omits_a_vat_without_a_replica_only_on_request() {
    let cluster = TestCluster::start(4);
    cluster.deploy_bank();
    let (accounts, path) = ([70, 5].map(|balance| cluster.open_account(balance)), get_backup_path(&cluster, "backup"));
    let timelines = accounts.each_ref().map(|account| parse_token(account).unwrap().reference.timeline);
    for (timeline, nodes) in [(1, "1,2,3"), (timelines[0].0, "1,2,3"), (timelines[1].0, "2,3,4")] {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", nodes]);
    }
    (2..=4).for_each(|node| cluster.signal_node(node, Signal::KILL));
    wait_until(|| cluster.run_json(&["status"])["unavailable_timelines"][0] == 0);

    cluster.allow_salvage();
    cluster.assert_failure(&["backup", &path, "--salvage"], "--omit-missing-timelines");
    let summary =
        cluster.run_json(&["backup", &path, "--salvage", "--omit-missing-timelines", "--include-cluster-key"]);
    assert!(summary["salvaged_timelines"].as_array().unwrap().contains(&json!(timelines[1])), "{summary}");
    let restored = restore_cluster(&path, 1, &["--accept-salvage"]);
    assert_eq!(restored.run(&["query", &accounts[0], "getBalance"]), "70");
    restored.assert_failure(&["query", &accounts[1], "getBalance"], "object_destroyed");
}

#[test]
fn a_salvage_names_its_partial_transaction_and_is_restored_only_on_request() {
    let cluster = TestCluster::start(5);
    cluster.run(&["deploy", LEDGER_PATH]);
    let [payer, payee] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    let timelines = [&payer, &payee].map(|account| parse_token(account).unwrap().reference.timeline.0);
    for (timeline, nodes) in timelines.iter().zip(["1,2,3", "4,5,3"]) {
        cluster.run(&["timeline", "move", &timeline.to_string(), "--to", nodes]);
    }
    let wait_for_turns = |timeline: u32, node, expected_count| {
        let arguments = ["timeline", "turns", &timeline.to_string(), "--node", node];
        wait_until(|| {
            cluster.run(&arguments).lines().filter(|line| line.contains("\"transfer\"")).count() == expected_count
        });
    };
    cluster.run(&["call", &payer, "transfer", &payee, "5"]);
    wait_for_turns(timelines[0], "3", 1);
    cluster.run(&["cluster", "stop", "--node", "3"]);
    cluster.run(&["call", &payer, "transfer", &payee, "30"]);
    wait_for_turns(timelines[1], "4", 2);
    ["1", "2"].into_iter().for_each(|node| _ = cluster.run(&["cluster", "stop", "--node", node]));
    cluster.run(&["cluster", "start", "--node", "3"]);
    wait_until(|| {
        cluster.run_json(&["status"])["unavailable_timelines"].as_array().unwrap().contains(&json!(timelines[0]))
    });

    let path = get_backup_path(&cluster, "backup");
    cluster.allow_salvage();
    let report = &cluster.run_json(&["backup", &path, "--salvage", "--include-cluster-key"])["salvage"];
    let partial = report["partial_transactions"].as_array().unwrap().last().unwrap();
    assert_eq!(partial["missing_timelines"], json!([timelines[0]]), "{report}");
    assert_eq!(partial["turns"][0]["changes"][0]["value"], 35, "{report}");
    // Node 3 can have the first transfer in its log without knowing that it is committed.
    assert!(report["partial_transactions"][1].is_null() || report["unsearched_timelines"] != json!([]), "{report}");
    TestCluster::new().assert_failure(&["restore", &path, "--new-cluster-key"], "--accept-salvage");
    let restored = restore_cluster(&path, 1, &["--accept-salvage"]);
    let balances =
        [&payer, &payee].map(|account| restored.run_json(&["query", account, "getState"])["result"][0].clone());
    assert_eq!(balances, [-5, 35]);
}

#[test]
fn a_salvage_has_the_commits_that_only_a_copy_of_the_files_holds() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let (account, path) = (cluster.open_account(70), get_backup_path(&cluster, "backup"));
    cluster.run(&["cluster", "stop", "--node", "3"]);
    cluster.run(&["call", &account, "deposit", "7"]);
    [1, 2].into_iter().for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.run(&["cluster", "stop"]);

    // Node 1 is gone, node 2 has only a copy of its files, and node 3 lacks the last deposit.
    let data_directory = cluster.read_node(2)["data_directory"].as_str().unwrap().to_owned();
    let original_directory = get_backup_path(&cluster, "original");
    fs::rename(&data_directory, &original_directory).unwrap();
    assert!(Command::new("cp").args(["-R", &original_directory, &data_directory]).status().unwrap().success());
    ["2", "3"].into_iter().for_each(|node| _ = cluster.run(&["cluster", "start", "--node", node]));
    let timeline = json!(parse_token(&account).unwrap().reference.timeline);
    wait_until(|| cluster.run_json(&["status"])["unavailable_timelines"].as_array().unwrap().contains(&timeline));

    cluster.allow_salvage();
    let summary = cluster.run_json(&["backup", &path, "--salvage", "--include-cluster-key"]);
    assert!(summary["salvaged_timelines"].as_array().unwrap().contains(&timeline), "{summary}");
    assert_eq!(restore_cluster(&path, 3, &["--accept-salvage"]).run(&["query", &account, "getBalance"]), "77");
}

#[test]
fn damaged_backups_and_wrong_keys_are_refused() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let (account, path) = (cluster.open_account(70), get_backup_path(&cluster, "bäck up"));
    let directory = Path::new(&path);
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    assert_eq!(directory.join("cluster.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    cluster.assert_failure(&["backup", &path], "already holds a backup");
    cluster.assert_failure(&["backup", cluster.path.to_str().unwrap()], "is not empty");
    cluster.assert_failure(&["restore", &path, "--new-cluster-key"], "needs an empty --cluster directory");

    let (restored, base_port) = (TestCluster::new(), reserve_ports(2).to_string());
    let key_argument = format!("--cluster-key={path}/cluster.key");
    let restore = ["restore", &path, "--nodes", "1", "--base-port", &base_port, &key_argument];
    let assert_edit_is_refused = |file: &Path, edit: &dyn Fn(&mut Vec<u8>), expected| {
        let original = fs::read(file).unwrap();
        let mut edited = original.clone();
        edit(&mut edited);
        fs::write(file, edited).unwrap();
        restored.assert_failure(&restore, expected);
        restored.assert_failure(&["restore", &path, "--verify-only"], expected);
        assert!(fs::read_dir(&restored.path).into_iter().flatten().next().is_none());
        fs::write(file, original).unwrap();
    };
    let replace_text = |old: &'static str, new: &'static str| {
        move |bytes: &mut Vec<u8>| *bytes = String::from_utf8_lossy(bytes).replacen(old, new, 1).into_bytes()
    };
    let chunk = fs::read_dir(directory.join("chunks")).unwrap().next().unwrap().unwrap().path();
    let manifest = directory.join("manifest.json");
    assert_edit_is_refused(&chunk, &|bytes| bytes[50] ^= 1, "does not match its checksum");
    assert_edit_is_refused(&chunk, &|bytes| bytes.truncate(50), "byte_count=50");
    assert_edit_is_refused(&manifest, &replace_text("\"row_count\": 0", "\"row_count\": 1"), "their checksum");
    // Release 0.3.0 would restore version 2, and misread its rows.
    assert!(fs::read_to_string(&manifest).unwrap().contains("\"format_version\": 3"));
    assert_edit_is_refused(&manifest, &replace_text("format_version\": 3", "format_version\": 4"), "format_version=4");
    assert_edit_is_refused(&directory.join("cluster.key"), &|bytes| *bytes = vec![b'0'; 64], "is not the key");
    restored.run(&["restore", &path, "--verify-only"]);
    fs::write(&manifest, fs::read_to_string(&manifest).unwrap().replace("format_version\": 3", "format_version\": 1"))
        .unwrap();
    restored.run(&["restore", &path, "--verify-only"]);

    let keyless_path = get_backup_path(&cluster, "keyless");
    // This is what an interrupted backup with the key leaves.
    fs::create_dir_all(Path::new(&keyless_path).join("chunks")).unwrap();
    fs::copy(directory.join("cluster.key"), Path::new(&keyless_path).join("cluster.key")).unwrap();
    cluster.run(&["backup", &keyless_path, "--omit-cluster-key"]);
    assert!(!Path::new(&keyless_path).join("cluster.key").exists());
    assert_eq!(fs::metadata(&keyless_path).unwrap().permissions().mode() & 0o777, 0o700);
    restored.assert_failure(&["restore", &keyless_path], "pass that of the backed-up cluster with --cluster-key");
    let key_path = cluster.path.join("cluster.key");
    let with_old_key = restore_cluster(&keyless_path, 1, &["--cluster-key", key_path.to_str().unwrap()]);
    assert_eq!(with_old_key.run(&["query", &account, "getBalance"]), "70");
    let with_new_key = restore_cluster(&keyless_path, 1, &["--new-cluster-key"]);
    with_new_key.assert_failure(&["query", &account, "getBalance"], "invalid_reference");
    assert_eq!(with_new_key.run(&["query", "root", "echo", "1"]), "1");
}

#[test]
fn a_default_backup_yields_no_token_and_names_the_key_to_keep() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    for (name, options) in [("backup", &[][..]), ("salvage", &["--salvage"])] {
        let path = get_backup_path(&cluster, name);
        let output = cluster.try_run(&[&["backup", &path], options].concat());
        assert!(output.status.success(), "{output:?}");
        assert!(!Path::new(&path).join("cluster.key").exists());
        assert!(String::from_utf8_lossy(&output.stderr).contains(cluster.path.join("cluster.key").to_str().unwrap()));
        TestCluster::new().assert_failure(&["restore", &path], "has no cluster.key");
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = cluster.build_command(&["backup", "s3://bucket/backup", "--include-cluster-key"]);
    command.env("AWS_ENDPOINT", format!("http://{}", listener.local_addr().unwrap())).env("AWS_ALLOW_HTTP", "true");
    let output = command.env("AWS_ACCESS_KEY_ID", "mock").env("AWS_SECRET_ACCESS_KEY", "mock").output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("never uploaded"),
        "{output:?}"
    );
}

#[test]
fn a_vat_that_is_newer_than_the_backup_gets_final_answers() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let location = cluster.temporary_directory.path().join("backup");
    cluster.run(&["backup", location.to_str().unwrap(), "--include-cluster-key"]);
    let accounts: Vec<_> = (0..16).map(|_| cluster.open_account(1)).collect();
    let restored = restore_cluster(location.to_str().unwrap(), 3, &[]);
    let last_timeline = cluster.run_json(&["locate", &accounts[15]])["timeline"].as_u64();
    assert!(last_timeline >= restored.run_json(&["status"])["timeline_count"].as_u64());

    // The first account's vat is a spare of the restored cluster. In the second round, new vats have taken both ids.
    for round in 0..2 {
        for account in [&accounts[0], &accounts[15]] {
            let (status, body) = restored.post(1, "/v1/outcome", json!({"ref": account, "id": format!("id-{round}")}));
            assert_eq!((status, &body["outcome"]), (200, &json!("aborted")));
            restored.assert_failure(&["call", account, "deposit", "1"], "object_destroyed");
            restored.assert_failure(&["query", account, "getBalance"], "object_destroyed");
        }
        while restored.run_json(&["status"])["timeline_count"].as_u64() <= last_timeline {
            restored.open_account(1);
        }
    }
}

#[test]
fn a_reference_into_a_vat_that_is_newer_than_the_backup_is_destroyed_for_every_use() {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", LEDGER_PATH]);
    let open_account = || cluster.run(&["call", "root", "openAccount"]);
    let (sender, receiver, path) = (open_account(), open_account(), get_backup_path(&cluster, "backup"));
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    let get_timeline = |account: &String| cluster.run_json(&["locate", account])["timeline"].as_u64();
    let mut newer: Vec<_> = (0..16).map(|_| open_account()).collect();
    newer.sort_by_cached_key(get_timeline);
    let (newer, restored) = (&newer[10..], restore_cluster(&path, 3, &[]));
    assert!(get_timeline(&newer[0]) >= restored.run_json(&["status"])["timeline_count"].as_u64());

    // Each use is the first to name its vat.
    restored.assert_failure(&["call", &sender, "transfer", &newer[0], "1"], "object_destroyed");
    assert!(restored.run(&["query", &sender, "getStatusOf", &newer[1]]).contains("destroyed"));
    assert!(restored.run(&["call", &sender, "tryCredit", &newer[2]]).contains("object_destroyed"));
    restored.assert_failure(&["call", &sender, "openAccountNear", &newer[3]], "object_destroyed");
    restored.run(&["call", &sender, "sendAmount", &newer[4], "1"]);
    wait_until(|| restored.run(&["dead-letters", "list"]).contains("object_destroyed"));
    restored.run(&["call", &sender, "sendTransfer", &receiver, &newer[5]]);
    restored.run(&["call", &sender, "sendAmount", &receiver, "7"]);
    wait_until(|| restored.run(&["query", &receiver, "getState"]).contains('7'));

    restored.assert_failure(&["call", &sender, "openAccountNear", &newer[0]], "object_destroyed");
    restored.run(&["call", &sender, "openAccountNear", &receiver]);
}

#[test]
fn a_restored_node_ignores_the_known_members_of_the_old_cluster() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let (account, path) = (cluster.open_account(70), get_backup_path(&cluster, "backup"));
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    cluster.run(&["node", "add", "--no-start", "--port", &reserve_ports(2).to_string()]);
    let old_members = fs::read_to_string(cluster.path.join("nodes/2/known-members.json")).unwrap();
    let members_of_earlier_release = old_members.replace("cluster_id", "unknown_field");

    let restored = restore_cluster(&path, 1, &[]);
    let members_path = restored.path.join("nodes/1/known-members.json");
    for members in [old_members, members_of_earlier_release] {
        restored.run(&["cluster", "stop"]);
        fs::write(&members_path, members).unwrap();
        restored.run(&["cluster", "start"]);
        assert_eq!(restored.run(&["query", &account, "getBalance"]), "70");
        wait_until(|| fs::read_to_string(&members_path).unwrap().trim() == "[]");
    }
}

#[test]
fn a_backup_needs_no_link_to_a_node_that_its_peers_reach() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let (account, path) = (cluster.open_account(70), get_backup_path(&cluster, "backup"));
    let timeline = parse_token(&account).unwrap().reference.timeline;
    cluster.run(&["timeline", "move", &timeline.to_string(), "--to", "1,2,3"]);
    // Node 1 still connects to its peers, but nobody finds it at its address.
    cluster.run(&["cluster", "stop", "--node", "1"]);
    let config_path = cluster.path.join("nodes/1/node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, format!("listen_address = \"127.0.0.1:{}\"\n{config}", reserve_ports(1))).unwrap();
    let mut start_command = cluster.build_command(&["cluster", "start", "--node", "1"]).spawn().unwrap();
    wait_until(|| cluster.find_leader(&account) == 1);
    start_command.kill().unwrap();
    start_command.wait().unwrap();

    cluster.run(&["backup", &path, "--include-cluster-key"]);
    assert_eq!(restore_cluster(&path, 1, &[]).run(&["query", &account, "getBalance"]), "70");
}

#[test]
fn a_row_that_is_read_in_several_parts_is_restored_whole() {
    let cluster = TestCluster::start(1);
    let source_path = get_backup_path(&cluster, "notes.ts");
    let source = r#"import { Persistent } from "vatline";
        export default class Notes extends Persistent {
          static queries = ["check"];
          [name: `note${number}`]: string;
          fill() { for (let index = 0; index < 6; index++) this[`note${index}`] = `${index}`.repeat(1_000_000); }
          check() { return [0, 1, 2, 3, 4, 5].every((index) => this[`note${index}`] === `${index}`.repeat(1_000_000)); }
        }"#;
    fs::write(&source_path, source).unwrap();
    cluster.run(&["deploy", &source_path]);
    cluster.run(&["call", "root", "fill"]);
    let path = get_backup_path(&cluster, "backup");
    cluster.run(&["backup", &path, "--include-cluster-key"]);
    assert_eq!(restore_cluster(&path, 1, &[]).run(&["query", "root", "check"]), "true");
}
