//! Starts clusters through the command line, and reaches them as users do.

use std::{
    fs,
    io::{self, Read, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Command, Output},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};
use tempfile::TempDir;
pub use vatline_faults::reserve_ports;

pub const BINARY: &str = env!("CARGO_BIN_EXE_vatline");
pub const BANK_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/bank.ts");

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition did not become true");
        thread::sleep(Duration::from_millis(25));
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Sends one HTTP/1.1 request, and returns the status and the body.
pub fn exchange_http(
    mut stream: impl Read + Write,
    method: &str,
    path: &str,
    body: &[u8],
) -> io::Result<(u16, String)> {
    let head = format!("{method} {path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\nContent-Length: {}", body.len());
    stream.write_all(&[head.as_bytes(), b"\r\n\r\n", body].concat())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    let (head, body) = response.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((head[9..12].parse().unwrap(), body.to_owned()))
}

/// A cluster directory whose nodes are stopped when it is dropped.
pub struct TestCluster {
    pub path: PathBuf,
    pub temporary_directory: TempDir,
}

impl TestCluster {
    /// Returns a path that holds no cluster yet.
    pub fn new() -> Self {
        let temporary_directory = TempDir::new().unwrap();
        Self { path: temporary_directory.path().join("my clüster"), temporary_directory }
    }

    pub fn start(node_count: u16) -> Self {
        let cluster = Self::new();
        let base_port = reserve_ports(2 * node_count).to_string();
        cluster.run(&["cluster", "start", "--nodes", &node_count.to_string(), "--base-port", &base_port]);
        cluster
    }

    /// Restarts all nodes until `is_done` holds. Each node finishes a checkpoint between two restarts, which can
    /// otherwise follow each other within `checkpoint_interval`.
    pub fn restart_until(&self, mut is_done: impl FnMut() -> bool) {
        let node_count = fs::read_dir(self.path.join("nodes")).unwrap().count() as u64;
        let get_checkpoint_count = |node| -> u64 {
            let (_, metrics) = self.send_http(node, "GET", "/metrics", b"").unwrap();
            let count = metrics.lines().find_map(|line| line.strip_prefix("vatline_server_checkpoints_total "));
            count.unwrap().parse().unwrap()
        };
        wait_until(|| {
            self.run(&["cluster", "stop"]);
            self.run(&["cluster", "start"]);
            if is_done() {
                return true;
            }
            // After a quick restart, the first checkpoint precedes the elections, which commit the end of each log. A later one
            // follows only if something has changed since.
            let (counts, start_time) = (Vec::from_iter((1..=node_count).map(get_checkpoint_count)), Instant::now());
            wait_until(|| {
                let has_waited = start_time.elapsed() > Duration::from_secs(1);
                (1..).zip(&counts).all(|(node, &count)| get_checkpoint_count(node) > if has_waited { 0 } else { count })
            });
            false
        });
    }

    /// Writes the configuration of a node for each of `data_paths`, which belong to the cluster whose `cluster.key` and
    /// `founding.toml` are in `fixture`.
    pub fn adopt_data_directories(&self, fixture: &Path, data_paths: &[PathBuf], extra_config: &str) {
        let node_count = data_paths.len() as u16;
        let options =
            [format!("--nodes-per-host={node_count}"), format!("--base-port={}", reserve_ports(2 * node_count))];
        self.run(&["cluster", "init", "--hosts", "127.0.0.1", &options[0], &options[1]]);
        let founding = fs::read_to_string(fixture.join("founding.toml")).unwrap();
        let old_id_line = founding.lines().next().unwrap();
        for (node, data_path) in (1..).zip(data_paths) {
            let node_path = self.path.join(format!("nodes/{node}"));
            fs::rename(data_path, node_path.join("data")).unwrap();
            fs::copy(fixture.join("cluster.key"), node_path.join("cluster.key")).unwrap();
            let config = fs::read_to_string(node_path.join("node.toml")).unwrap();
            let lines = config.lines().map(|line| if line.starts_with("cluster_id") { old_id_line } else { line });
            fs::write(node_path.join("node.toml"), lines.chain([extra_config]).collect::<Vec<_>>().join("\n")).unwrap();
        }
    }

    /// Restarts the cluster with the top-level `setting` in the configuration of each node.
    pub fn restart_with_setting(&self, node_count: u16, setting: &str) {
        self.run(&["cluster", "stop"]);
        for node in 1..=node_count {
            let config_path = self.path.join(format!("nodes/{node}/node.toml"));
            fs::write(&config_path, format!("{setting}\n{}", fs::read_to_string(&config_path).unwrap())).unwrap();
        }
        self.run(&["cluster", "start"]);
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments).env("VATLINE_CLUSTER", &self.path);
        command
    }

    pub fn try_run(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> String {
        let output = self.try_run(arguments);
        assert!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim_end().to_owned()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Json {
        serde_json::from_str(&self.run(&[arguments, &["--json"]].concat())).unwrap()
    }

    /// Checks that a command fails with `expected` in its standard error.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &[&str], expected: &str) {
        let output = self.try_run(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && message.contains(expected), "{arguments:?} printed: {message}");
    }

    /// Deploys `bank.ts`, and returns the root's token.
    pub fn deploy_bank(&self) -> String {
        self.run_json(&["deploy", BANK_PATH])["root"].as_str().unwrap().to_owned()
    }

    pub fn open_account(&self, balance: u64) -> String {
        let account = self.run(&["call", "root", "openAccount", "Ada"]);
        self.run(&["call", &account, "deposit", &balance.to_string()]);
        account
    }

    /// Runs `node allow-salvage` for one node.
    pub fn allow_node_salvage(&self, node: u64, options: &[&str]) {
        let config_path = self.path.join(format!("nodes/{node}"));
        self.run(&[&["node", "allow-salvage", "--config", config_path.to_str().unwrap()], options].concat());
    }

    /// Lets every node serve its data without a majority.
    pub fn allow_salvage(&self) {
        for entry in fs::read_dir(self.path.join("nodes")).unwrap() {
            self.allow_node_salvage(entry.unwrap().file_name().to_str().unwrap().parse().unwrap(), &[]);
        }
    }

    pub fn read_node(&self, node: u64) -> Json {
        let manifest: Json = serde_json::from_slice(&std::fs::read(self.path.join("cluster.json")).unwrap()).unwrap();
        manifest["nodes"].as_array().unwrap().iter().find(|listed| listed["id"] == node).unwrap().clone()
    }

    pub fn signal_node(&self, node: u64, signal: Signal) {
        send_signal(self.read_node(node)["pid"].as_u64().unwrap() as u32, signal);
    }

    /// Returns when the process has stopped. After `kill` returns, its threads run until one of them takes the signal.
    pub fn pause_node(&self, node: u64) {
        self.signal_node(node, Signal::STOP);
        let pid = self.read_node(node)["pid"].to_string();
        wait_until(|| Command::new("ps").args(["-o", "stat=", "-p", &pid]).output().unwrap().stdout.contains(&b'T'));
    }

    pub fn find_leader(&self, token: &str) -> u64 {
        let mut leader = None;
        wait_until(|| {
            leader = self.run_json(&["locate", token])["leader"].as_u64();
            leader.is_some()
        });
        leader.unwrap()
    }

    pub fn send_http(&self, node: u64, method: &str, path: &str, body: &[u8]) -> io::Result<(u16, String)> {
        exchange_http(TcpStream::connect(self.read_node(node)["http_address"].as_str().unwrap())?, method, path, body)
    }

    pub fn post(&self, node: u64, path: &str, body: Json) -> (u16, Json) {
        let (status, body) = self.send_http(node, "POST", path, body.to_string().as_bytes()).unwrap();
        (status, serde_json::from_str(&body).unwrap())
    }

    pub fn call(&self, node: u64, token: &str, method: &str, arguments: Json) -> (u16, Json) {
        self.post(node, "/v1/call", json!({"ref": token, "method": method, "args": arguments}))
    }

    pub fn read_node_log(&self, node: u64) -> String {
        std::fs::read_to_string(self.path.join(format!("nodes/{node}/node.log"))).unwrap_or_default()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.try_run(&["cluster", "stop"]);
        if thread::panicking() {
            (1..=3).for_each(|node| eprintln!("node {node}:\n{}", self.read_node_log(node)));
        }
    }
}
