//! The commands that use and observe a running cluster.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::harness::{BANK_PATH, TestCluster, wait_until};

#[test]
fn deploys_calls_and_observes() {
    let cluster = TestCluster::start(3);
    let root = cluster.deploy_bank();
    let upgrade_path = cluster.temporary_directory.path().join("upgrade.ts");
    fs::write(&upgrade_path, fs::read_to_string(BANK_PATH).unwrap().replace("\"note:", "\"new note:")).unwrap();
    assert_eq!(
        cluster.run_json(&["deploy", upgrade_path.to_str().unwrap()]),
        json!({"root": root, "version": 2, "migration_state": "stable"})
    );

    let (payer, payee) = (cluster.open_account(100), cluster.open_account(0));
    assert_eq!(cluster.run(&["call", &payer, "transfer", &payee, "40", "--id", "key"]), "40");
    assert_eq!(cluster.run_json(&["outcome", &payer, "key"]), json!({"outcome": "committed", "id": "key"}));
    assert_eq!(cluster.run_json(&["query", "root", "echo", "{a: [-1, 'b']}"]), json!({"result": {"a": [-1, "b"]}}));
    let aborted = cluster.try_run(&["call", &payer, "deposit", "-61", "--json"]);
    assert_eq!(aborted.status.code(), Some(1));
    assert_eq!(serde_json::from_slice::<Json>(&aborted.stdout).unwrap()["error"]["code"], "counter_out_of_bounds");

    let status = cluster.run_json(&["status"]);
    assert_eq!((status["nodes"].as_array().unwrap().len(), &status["unavailable_timelines"]), (3, &json!([])));
    assert_eq!(status["nodes"][2]["version"], env!("CARGO_PKG_VERSION"));
    assert!(cluster.run(&["status"]).contains("3 of 3 reachable"));
    assert_eq!(cluster.run_json(&["inspect", &payer])["fields"]["name"], "Ada");
    let table = cluster.run(&["inspect", &payer]);
    assert!(table.starts_with("Account ") && table.contains("\"Ada\""), "{table}");
    let object_id = table.split_whitespace().nth(1).unwrap();
    assert_eq!(cluster.run(&["inspect", object_id]), table);
    assert_eq!(
        cluster.run_json(&["locate", &format!("Account({object_id})")])["timeline"],
        cluster.run_json(&["locate", &payer])["timeline"]
    );
    cluster.run(&["call", "root", "appendSquares", "52"]);
    assert_eq!(cluster.run_json(&["inspect", "root", "squares"])["next"], 50);
    let last_page = cluster.run_json(&["inspect", "root", "squares", "--start", "50"]);
    assert_eq!(last_page, json!({"entries": [[50, 2500], [51, 2601]]}));
    assert!(!cluster.try_run(&["inspect", &payer, "name"]).status.success());

    cluster.run(&["call", &payer, "addNote", "\u{1b}[2Jhello"]);
    let logs = cluster.run(&["logs"]);
    assert!(logs.contains("new note: ") && logs.contains("hello") && !logs.contains('\u{1b}'), "{logs}");
    assert!(logs.contains(object_id), "{logs}");
    assert_eq!(cluster.run_json(&["logs"])[0]["class_name"], "Account");
    assert!(cluster.run(&["completions", "bash"]).contains("dead-letters"));
}

#[test]
fn every_replica_shows_the_same_turns() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(1);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    let turns = cluster.run(&["timeline", "turns", &timeline]);
    let turn_count = turns.lines().count();
    assert_eq!(serde_json::from_str::<Json>(turns.lines().last().unwrap()).unwrap()["index"], turn_count);
    for node in ["1", "2", "3"] {
        wait_until(|| cluster.run(&["timeline", "turns", &timeline, "--node", node]) == turns);
    }

    let next_index = (turn_count + 1).to_string();
    assert_eq!(cluster.run(&["timeline", "turns", &timeline, "--from", &next_index]), "");
    let mut command = cluster.build_command(&["timeline", "turns", &timeline, "--from", &next_index, "--follow"]);
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    cluster.try_run(&["call", &account, "addNote", "followed"]);
    let line = BufReader::new(follower.stdout.take().unwrap()).lines().next();
    follower.kill().unwrap();
    follower.wait().unwrap();
    let turn: Json = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    assert_eq!((&turn["index"], &turn["method"]), (&json!(turn_count + 1), &json!("addNote")));
}

#[test]
fn dead_letters_are_listed_retried_and_discarded() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let (sender, receiver) = (cluster.open_account(0), cluster.open_account(0));
    cluster.run(&["call", &receiver, "setFrozen", "true"]);
    cluster.assert_failure(&["call", &receiver, "addNote", "direct", "--operator"], "bank.ts:");
    for note in ["retried", "discarded"] {
        cluster.run(&["call", &sender, "sendNote", &receiver, note]);
    }
    wait_until(|| cluster.run_json(&["dead-letters", "list"]).as_array().unwrap().len() == 2);
    assert!(cluster.run(&["dead-letters", "list"]).contains("the account is frozen"));

    cluster.run(&["call", &receiver, "setFrozen", "false"]);
    let letters = cluster.run_json(&["dead-letters", "list"]);
    for (verb, letter) in ["retry", "discard"].into_iter().zip(letters.as_array().unwrap()) {
        assert_eq!(letter["failure"]["name"], "FrozenError");
        assert_eq!(letter["failure"]["data"], json!([{"$bigint": "1"}]));
        cluster.run(&["dead-letters", verb, &letter["timeline"].to_string(), letter["id"].as_str().unwrap()]);
    }
    wait_until(|| cluster.run_json(&["query", &receiver, "getNotes"])["result"] == json!(["retried"]));
    assert_eq!(cluster.run_json(&["dead-letters", "list"]), json!([]));
}

#[test]
fn list_of_dead_letters_is_complete_or_fails_during_a_failover() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    cluster.run(&["call", &account, "setFrozen", "true"]);
    cluster.run(&["call", &account, "sendNote", &account, "note"]);
    wait_until(|| cluster.run(&["dead-letters", "list"]).contains("addNote"));
    let leader = cluster.find_leader(&account);
    cluster.pause_node(leader);
    let output = cluster.try_run(&["dead-letters", "list"]);
    cluster.signal_node(leader, Signal::CONT);
    assert!(!output.status.success() || String::from_utf8_lossy(&output.stdout).contains("addNote"), "{output:?}");
}

#[test]
fn dead_letters_are_paged_and_filtered_across_timelines() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let accounts = [(); 5].map(|()| cluster.open_account(0));
    accounts.iter().for_each(|account| drop(cluster.run(&["call", account, "setFrozen", "true"])));
    let expected = Vec::from_iter((0..20).map(|index| json!([format!("note {index}")])));
    for (arguments, account) in expected.iter().zip(accounts.iter().cycle()) {
        assert_eq!(cluster.call(1, &accounts[0], "sendNote", json!([{"$ref": account}, arguments[0]])).0, 200);
    }
    let list_letters =
        |options: &[&str]| cluster.run_json(&[&["dead-letters", "list"], options].concat()).as_array().unwrap().clone();
    wait_until(|| list_letters(&[]).len() == expected.len());

    let mut letters = list_letters(&["--limit", "7"]);
    for _ in 0..3 {
        letters.extend(list_letters(&["--limit", "7", "--after", letters.last().unwrap()["id"].as_str().unwrap()]));
    }
    assert_eq!(Vec::from_iter(letters.iter().map(|letter| letter["arguments"].clone())), expected);
    assert_eq!(list_letters(&["--filter", "Note 1", "--limit", "3"]), [1, 10, 11].map(|index| letters[index].clone()));
    cluster.assert_failure(&["dead-letters", "list", "--after", "last"], "32 hexadecimal digits");
}

#[test]
fn slow_call_is_logged() {
    let cluster = TestCluster::start(1);
    cluster.deploy_bank();
    let token = cluster.open_account(0);
    let id = format!("order\n7 {token}");
    cluster.assert_failure(&["call", "root", "spin", "1e15", "--timeout-ms", "120000", "--id", &id], "limit_exceeded");
    let expected = ["slow call", "spin", r#""order\n7 vt1_"#];
    wait_until(|| cluster.read_node_log(1).lines().any(|line| expected.iter().all(|text| line.contains(text))));
    assert!(!cluster.read_node_log(1).contains(&token));
    assert!(!cluster.read_node_log(1).contains('\x1b'), "the log has an ANSI escape sequence");
}

#[test]
fn dead_letters_are_not_listed_in_part() {
    let cluster = TestCluster::start(3);
    cluster.run(&["cluster", "stop", "--node", "3"]);
    wait_until(|| cluster.try_run(&["dead-letters", "list"]).status.success());
    cluster.run(&["cluster", "stop", "--node", "2"]);
    wait_until(|| cluster.run_json(&["status"])["leaderless_timeline_count"] != 0);
    cluster.assert_failure(&["dead-letters", "list"], "the list would be incomplete");
}

#[test]
fn console_marks_its_count_of_dead_letters_as_partial_while_a_vat_has_no_leader() {
    let cluster = TestCluster::start(5);
    cluster.deploy_bank();
    cluster.run(&["timeline", "move", "1", "--to", "5,4,3"]);
    let fetch_overview = || crate::record::send_operator_request(&cluster, "GET /console/api/overview", "").1;
    wait_until(|| fetch_overview()["dead_letters"]["is_partial"] == false);
    (4..=5).for_each(|node| cluster.signal_node(node, Signal::KILL));
    wait_until(|| fetch_overview()["dead_letters"]["is_partial"] == true);
}

#[test]
fn bad_input_gets_an_error_that_names_the_cause() {
    let cluster = TestCluster::new();
    cluster.assert_failure(&["status"], "vatline cluster start");
    cluster.assert_failure(&["cluster", "stop"], "has no cluster.json");
    cluster.assert_failure(&["node", "--config", "missing.toml"], "cannot read missing.toml");

    let cluster = TestCluster::start(1);
    cluster.assert_failure(&["call", "root", "echo"], "only after `vatline deploy`");
    let broken_path = cluster.temporary_directory.path().join("broken.ts");
    fs::write(&broken_path, "export default class {{").unwrap();
    cluster.assert_failure(&["deploy", broken_path.to_str().unwrap()], "broken.ts");
    cluster.deploy_bank();
    cluster.assert_failure(&["call", "vt1_short", "echo"], "malformed token");
    cluster.assert_failure(&["call", "root", "echo", "{unclosed"], "argument 1: invalid JSON5");
    cluster.assert_failure(&["locate", "4000000"], "4000000");
    cluster.assert_failure(&["cluster", "start", "--node", "9"], "no node_id=9");
    cluster.assert_failure(&["cluster", "init", "--hosts", "localhost"], "already has cluster.json");

    fs::write(cluster.path.join("operator.credential"), "wrong").unwrap();
    cluster.assert_failure(&["status"], "operator_credential");
    cluster.assert_failure(&["cluster", "start"], "refuses the credential");
    fs::remove_file(cluster.path.join("operator.credential")).unwrap();
    cluster.assert_failure(&["deploy", BANK_PATH], "operator.credential");
    assert_eq!(cluster.run(&["query", "root", "echo", "1"]), "1");
    cluster.run(&["cluster", "stop"]);
    cluster.assert_failure(&["call", "root", "echo", "1"], "vatline cluster start");
}
