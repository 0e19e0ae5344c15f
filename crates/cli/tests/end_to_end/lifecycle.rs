//! Starting, stopping and losing node processes.

use std::{
    fs,
    io::Read,
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use rustix::process::Signal;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde_json::json;

use crate::harness::{BINARY, TestCluster, exchange_http, reserve_ports, send_signal, wait_until};

/// A process that is killed when it is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn killed_nodes_restart_with_their_data() {
    let cluster = TestCluster::start(3);
    let node = cluster.read_node(1);
    assert_eq!(Vec::from_iter(node.as_object().unwrap().keys()), ["id", "pid", "http_address", "data_directory"]);
    cluster.deploy_bank();
    let account = cluster.open_account(1);

    let leader = cluster.find_leader(&account);
    let survivor = cluster.read_node(leader % 3 + 1);
    cluster.signal_node(leader, Signal::KILL);
    cluster.run(&["call", &account, "deposit", "2"]);
    fs::remove_dir_all(cluster.read_node(leader)["data_directory"].as_str().unwrap()).unwrap();
    cluster.run(&["cluster", "start", "--node", &leader.to_string()]);
    assert_eq!(cluster.read_node(leader % 3 + 1), survivor);
    assert_eq!(cluster.call(leader, &account, "deposit", json!([4])).0, 200);

    (1..=3).for_each(|node| cluster.signal_node(node, Signal::KILL));
    cluster.run(&["cluster", "start"]);
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), "7");

    cluster.signal_node(1, Signal::STOP);
    assert_eq!(cluster.run_json(&["cluster", "stop"]), json!({"stopped_nodes": [1, 2, 3]}));
    assert_eq!(cluster.run_json(&["cluster", "stop"]), json!({"stopped_nodes": []}));
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let (payer, payee) = (cluster.open_account(1_000_000), cluster.open_account(0));
    let is_finished = AtomicBool::new(false);
    let transfer_count = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let transfers = (1..).map(|_| cluster.run(&["call", &payer, "transfer", &payee, "1"]));
            transfers.take_while(|_| !is_finished.load(Ordering::Relaxed)).count() + 1
        });
        let restarts = scope.spawn(|| {
            for node in ["1", "2", "3"] {
                cluster.run(&["cluster", "stop", "--node", node]);
                cluster.run(&["cluster", "start"]);
                wait_until(|| cluster.run_json(&["status"])["under_replicated_timelines"] == json!([]));
            }
        });
        let result = restarts.join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
        load.join().unwrap()
    });
    assert_eq!(cluster.run(&["query", &payee, "getBalance"]), transfer_count.to_string());
    for log in (1..=3).map(|node| cluster.read_node_log(node)) {
        assert!(log.contains("handing over leaderships") && !log.contains("the graceful stop timed out"), "{log}");
    }
}

#[test]
fn a_port_in_use_is_named_and_nothing_is_created() {
    let cluster = TestCluster::new();
    let base_port = reserve_ports(4);
    let start = ["cluster", "start", "--nodes", "2", "--base-port", &base_port.to_string()];
    let expected = format!("port {} is already in use", base_port + 3);
    let listener = TcpListener::bind(("127.0.0.1", base_port + 3)).unwrap();
    cluster.assert_failure(&start, &expected);
    assert!(!cluster.path.exists());

    cluster.run(&["cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", "2", "--base-port", start[5]]);
    cluster.assert_failure(&start, &expected);
    cluster.assert_failure(&["node", "--config", cluster.path.join("nodes/2").to_str().unwrap()], &expected);
    drop(listener);
    cluster.run(&start);
}

#[test]
fn copied_node_directories_form_a_cluster_with_host_names_and_https() {
    let cluster = TestCluster::new();
    let (base_port, scratch) = (reserve_ports(6), cluster.temporary_directory.path());
    fs::write(scratch.join("hosts"), format!("\u{feff}localhost:{base_port} nodes=3\r\n")).unwrap();
    cluster.run(&["cluster", "init", "--hosts-file", scratch.join("hosts").to_str().unwrap()]);

    let mut processes = ["1", "2", "3"].map(|node| {
        let directory = scratch.join(node);
        fs::rename(cluster.path.join("nodes").join(node), &directory).unwrap();
        let config = fs::read_to_string(directory.join("node.toml")).unwrap();
        fs::write(directory.join("node.toml"), config + "tls = true\n[logging]\nformat = 'json'\n").unwrap();
        let mut command = Command::new(BINARY);
        command.arg("node").arg("--config").arg(directory.join("node.toml"));
        command.arg("--data-directory").arg(scratch.join(format!("data {node}")));
        Process(command.stderr(fs::File::create(directory.join("log")).unwrap()).spawn().unwrap())
    });
    let root = cluster.deploy_bank();
    assert!(scratch.join("data 1").is_dir() && !scratch.join("1/data").exists());

    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.path.join("ca.pem")).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider in this build")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let tls = rustls::ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    let stream = rustls::StreamOwned::new(tls, TcpStream::connect(("127.0.0.1", base_port + 1)).unwrap());
    let body = json!({"ref": root, "method": "echo", "args": [1]}).to_string();
    assert_eq!(exchange_http(stream, "POST", "/v1/query", body.as_bytes()).unwrap(), (200, r#"{"result":1}"#.into()));

    send_signal(processes[0].0.id(), Signal::TERM);
    assert!(processes[0].0.wait().unwrap().success());
    let log = fs::read_to_string(scratch.join("1/log")).unwrap();
    assert_eq!(serde_json::from_str::<serde_json::Value>(log.lines().last().unwrap()).unwrap()["message"], "stopped");
}

#[test]
fn connections_cannot_use_up_the_file_descriptors() {
    let cluster = TestCluster::new();
    let base_port = reserve_ports(2);
    cluster.run(&["cluster", "init", "--hosts", &format!("127.0.0.1:{base_port}")]);
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 200; exec "$0" node --config "$1""#, BINARY]).arg(cluster.path.join("nodes/1"));
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let root = cluster.deploy_bank();

    let connect = |port| TcpStream::connect(("127.0.0.1", port)).unwrap();
    let early_connection = connect(base_port + 1);
    let idle_connections: Vec<_> = (0..400).map(|index| connect(base_port + index % 2)).collect();
    assert_eq!(exchange_http(early_connection, "GET", "/health", b"").unwrap().0, 200);
    drop(idle_connections);
    assert_eq!(cluster.call(1, &root, "echo", json!([1])).0, 200);

    send_signal(process.0.id(), Signal::TERM);
    let mut log = String::new();
    process.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    assert!(process.0.wait().unwrap().success() && !log.contains("Too many open files"), "{log}");
}

/// The file size limit makes every later write fail, as a full disk does.
#[cfg(target_os = "linux")]
#[test]
fn a_failed_write_stops_only_that_node_and_loses_nothing() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let cluster = TestCluster::start(3);
    cluster.deploy_bank();
    let account = cluster.open_account(0);
    cluster.run(&["cluster", "stop", "--node", "1"]);
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap "" XFSZ; exec "$0" node --config "$1""#, BINARY]).arg(cluster.path.join("nodes/1"));
    let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    wait_until(|| cluster.send_http(1, "GET", "/ready", b"").is_ok_and(|(status, _)| status == 200));
    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&process.0)), Resource::Fsize, limit).unwrap();

    let mut deposit_count = 0;
    wait_until(|| {
        cluster.run(&["call", &account, "deposit", "1"]);
        deposit_count += 1;
        process.0.try_wait().unwrap().is_some()
    });
    let mut log = String::new();
    process.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    assert!(process.0.wait().unwrap().code() == Some(1) && log.contains("File too large"), "{log}");

    cluster.run(&["cluster", "start"]);
    assert_eq!(cluster.run(&["query", &account, "getBalance"]), deposit_count.to_string());
}

#[test]
fn a_node_survives_sighup() {
    let cluster = TestCluster::start(1);
    wait_until(|| cluster.send_http(1, "GET", "/ready", b"").unwrap().0 == 200);
    cluster.signal_node(1, Signal::HUP);
    wait_until(|| cluster.read_node_log(1).contains("ignoring SIGHUP"));
    assert_eq!(cluster.send_http(1, "GET", "/ready", b"").unwrap().0, 200);
}
