//! A command that reports success has replaced the secret that was live.

use std::fs;

use super::{assert_refused, convert_tokens, restore_backup, start_market, take_backup};
use crate::harness::{TestCluster, wait_until};
use rustix::process::Signal;

#[test]
fn a_rotation_needs_a_majority_of_every_timeline() {
    let cluster = TestCluster::start(5);
    cluster.run(&["deploy", super::MARKET_PATH]);
    let account = cluster.run(&["call", "root", "openAccount"]);
    let timeline = cluster.run_json(&["locate", &account])["timeline"].to_string();
    cluster.run(&["timeline", "move", &timeline, "--to", "4,5,3"]);
    cluster.run(&["timeline", "move", "0", "--to", "1,2,3"]);
    [4, 5].into_iter().for_each(|node| cluster.pause_node(node));
    for command in [&["token", &account][..], &["cluster-key"], &["operator-credential"]] {
        cluster.assert_failure(&[&["rotate"], command].concat(), "needs a majority of every timeline");
    }
    assert!(!cluster.path.join("rotation.json").exists());

    let output = cluster.try_run(&["rotate", "token", &account, "--force"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && message.contains("except on the nodes that do not answer"), "{message}");
    [4, 5].into_iter().for_each(|node| cluster.signal_node(node, Signal::CONT));
    let new_account = String::from_utf8(output.stdout).unwrap();
    wait_until(|| cluster.call(4, new_account.trim(), "getBalance", serde_json::json!([])).0 == 200);
    cluster.run(&["rotate", "operator-credential"]);
    assert_refused(&cluster, &account);
}

#[test]
fn a_token_that_replace_ref_has_revoked_is_not_taken_for_the_live_one() {
    let (cluster, old_root) = start_market();
    let leaked_root = cluster.run(&["call", "root", "resetAccess"]);
    cluster.assert_failure(&["rotate", "token", &old_root], "has already revoked token 1");
    let root = cluster.run(&["rotate", "token", "root"]);
    assert_refused(&cluster, &leaked_root);
    cluster.run(&["query", &cluster.run(&["rotate", "token", &root]), "getSaleCount"]);
    cluster.run(&["query", "root", "getSaleCount"]);
}

#[test]
fn a_deeply_nested_field_does_not_block_the_replacement_of_a_token() {
    let (cluster, _) = start_market();
    let account = cluster.run(&["call", "root", "openAccount"]);
    cluster.run(&["call", &account, "setNote", &format!("{}1{}", "[".repeat(99), "]".repeat(99))]);
    cluster.run(&["rotate", "token", &account]);
    assert_refused(&cluster, &account);
}

#[test]
fn finish_fails_for_a_token_that_it_would_leave_working() {
    let (cluster, _) = start_market();
    let mut token = cluster.run(&["call", "root", "openAccount"]);
    for _ in 0..2 {
        cluster.assert_failure(&["rotate", "token", &token, "--finish"], "token 1 still works");
        let new_token = cluster.run(&["rotate", "token", &token]);
        cluster.run(&["rotate", "token", &token, "--finish"]);
        token = new_token;
    }
}

#[test]
fn a_restored_cluster_does_not_reissue_the_references_of_the_original() {
    let (cluster, _) = start_market();
    let account = cluster.run(&["call", "root", "openAccount"]);
    let backup = take_backup(&cluster, "backup");
    let revoked = cluster.run(&["call", &account, "resetAccess", "--id", "sale"]);
    let latest = cluster.run(&["call", &revoked, "resetAccess"]);

    let restored = restore_backup(&backup, &["--cluster-key", cluster.path.join("cluster.key").to_str().unwrap()]);
    let mut token = account;
    for _ in 0..2 {
        token = restored.run(&["call", &token, "resetAccess", "--id", "sale"]);
        for other_token in [&revoked, &latest] {
            restored.assert_failure(&["query", other_token, "getBalance"], "reference_revoked");
        }
    }
}

#[test]
fn a_revision_with_a_nonce_outlasts_rotations_and_restarts() {
    let (cluster, _) = start_market();
    let account = cluster.run(&["call", "root", "openAccount"]);
    let token = cluster.run(&["call", &account, "resetAccess"]);
    let reference = vatline_client::parse_token(&token).unwrap().reference;
    let revision = reference.get_revision().unwrap();
    assert_ne!(revision.nonce, 0);

    // Another history of the cluster issues this token if the 24 random bits of the number collide.
    let key_ring = vatline_server::read_key_ring(&cluster.path.join("cluster.key")).unwrap();
    let colliding = reference.with_revision(vatline_model::Revision { nonce: !revision.nonce, ..revision });
    let colliding = vatline_client::format_token(&key_ring.current().issue_token(colliding));
    cluster.run(&["call", &token, "setNote", &token, "--id", "note"]);
    cluster.assert_failure(&["call", &colliding, "setNote", &token, "--id", "note"], "reference_revoked");

    let replacement = cluster.run(&["rotate", "token", &token]);
    cluster.run(&["cluster", "stop"]);
    cluster.run(&["cluster", "start"]);
    assert_refused(&cluster, &token);
    cluster.run(&["rotate", "cluster-key"]);
    cluster.run(&["rotate", "cluster-key", "--finish"]);
    let converted = convert_tokens(&cluster, &replacement).unwrap();
    assert_eq!(cluster.run(&["outcome", &converted, "note"]), "committed");
    let (status, body) = cluster.call(1, &converted, "pay", serde_json::json!([{"$ref": converted}]));
    assert_eq!((status, body["result"]["$ref"].as_str()), (200, Some(&*converted)));
}

#[test]
fn a_token_is_converted_whatever_follows_it() {
    let (cluster, old_root) = start_market();
    cluster.run(&["rotate", "cluster-key"]);
    let root = convert_tokens(&cluster, &old_root).unwrap();
    let format_text = |token: &str| format!("cart-{token}-2027 {token}_a {token}{token}x vt1_name");
    assert_eq!(convert_tokens(&cluster, &format_text(&old_root)), Ok(format_text(&root)));
    let truncated = &old_root[..old_root.len() - 1];
    assert_eq!(convert_tokens(&cluster, truncated), Err(truncated.into()));
}

#[test]
fn a_restore_needs_an_explicit_key_so_that_it_revives_no_replaced_token() {
    let (cluster, leaked_root) = start_market();
    let backup = take_backup(&cluster, "backup");
    let root = cluster.run(&["rotate", "token", "root"]);
    let base_port = crate::harness::reserve_ports(2).to_string();
    TestCluster::new().assert_failure(&["restore", &backup, "--nodes=1", "--base-port", &base_port], "--cluster-key");
    let restored = restore_backup(&backup, &["--cluster-key", cluster.path.join("cluster.key").to_str().unwrap()]);
    assert_refused(&restored, &leaked_root);
    restored.run(&["query", &root, "getSaleCount"]);
}

#[test]
fn revived_tokens_are_refused_after_each_remedy() {
    let (cluster, _) = start_market();
    let [revoked, retained] = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
    let backup = take_backup(&cluster, "backup");
    cluster.run(&["call", &revoked, "resetAccess"]);
    assert_refused(&restore_backup(&backup, &["--new-cluster-key"]), &revoked);

    let restored = restore_backup(&backup, &[]);
    restored.run(&["call", &revoked, "resetAccess"]);
    restored.assert_failure(&["query", &revoked, "getBalance"], "reference_revoked");
    restored.run(&["rotate", "cluster-key"]);
    restored.run(&["rotate", "cluster-key", "--finish"]);
    assert_refused(&restored, &retained);
    restored.run(&["query", &convert_tokens(&restored, &retained).unwrap(), "getBalance"]);
}

#[test]
fn a_restore_warns_that_it_undoes_later_revocations() {
    let cluster = TestCluster::start(1);
    let (backup, hosts_path) = (take_backup(&cluster, "backup"), cluster.path.join("hosts"));
    fs::write(&hosts_path, "127.0.0.1\n").unwrap();
    let key_option = format!("--cluster-key={backup}/cluster.key");
    let output =
        TestCluster::new().try_run(&["restore", &backup, &key_option, "--hosts-file", hosts_path.to_str().unwrap()]);
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("`replaceRef`"), "{output:?}");
}

#[test]
fn an_unfinished_rotation_does_not_keep_the_next_from_replacing_the_credential() {
    let cluster = TestCluster::start(1);
    let (arguments, path) = (["rotate", "operator-credential", "--keep-old"], cluster.path.join("operator.credential"));
    cluster.run(&arguments);
    let leaked_credential = fs::read(&path).unwrap();
    cluster.run(&arguments);
    cluster.run(&["rotate", "operator-credential", "--finish"]);
    cluster.run(&["status"]);
    fs::write(path, leaked_credential).unwrap();
    assert!(!cluster.try_run(&["status"]).status.success());
}

#[test]
fn a_backup_refuses_an_outdated_key_and_that_of_another_cluster() {
    let cluster = TestCluster::start(1);
    cluster.run(&["deploy", super::MARKET_PATH]);
    let (key_path, rotation_path) = (cluster.path.join("cluster.key"), cluster.path.join("rotation.json"));
    let first_key = fs::read_to_string(&key_path).unwrap();
    cluster.run(&["rotate", "cluster-key"]);
    let second_key = fs::read_to_string(&key_path).unwrap();
    cluster.run(&["rotate", "token", "root"]);
    let latest_key = fs::read_to_string(&key_path).unwrap();

    // An interrupted rotation leaves cluster.key behind rotation.json.
    fs::write(&key_path, &second_key).unwrap();
    assert_eq!(fs::read_to_string(take_backup(&cluster, "interrupted") + "/cluster.key").unwrap(), latest_key);

    fs::remove_file(rotation_path).unwrap();
    let location = cluster.temporary_directory.path().join("outdated");
    let arguments = ["backup", location.to_str().unwrap(), "--include-cluster-key"];
    for key in [first_key, "07".repeat(32)] {
        fs::write(&key_path, key).unwrap();
        cluster.assert_failure(&arguments[..2], "is not the cluster's latest key");
    }
    fs::write(&key_path, second_key).unwrap();
    cluster.assert_failure(&arguments, "is not the cluster's latest key");
    cluster.run(&arguments[..2]);
    fs::write(&key_path, latest_key).unwrap();
    take_backup(&cluster, "latest");
}
