//! Backends that make payments until they are stopped, and allow no call to fail.

use std::{
    io,
    net::TcpStream,
    sync::{
        Arc, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::{self, JoinHandle},
};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde_json::json;
use tokio::runtime::Runtime;
use vatline_client::{Client, ClientConfig, parse_token};

use crate::harness::{TestCluster, exchange_http, wait_until};

pub fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

/// Uses HTTPS if the host of `address` is `localhost`.
pub fn post_request(address: &str, ca_certificate: &str, path: &str, body: &str) -> io::Result<(u16, String)> {
    let socket = TcpStream::connect(address.replace("localhost", "127.0.0.1"))?;
    if !address.starts_with("localhost") {
        return exchange_http(socket, "POST", path, body.as_bytes());
    }
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca_certificate.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider in this build")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let tls = rustls::ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    exchange_http(rustls::StreamOwned::new(tls, socket), "POST", path, body.as_bytes())
}

#[derive(Default)]
struct State {
    /// The tokens of the payer and the payee. A call holds the lock until it is answered.
    tokens: RwLock<[String; 2]>,
    is_stopped: AtomicBool,
    /// Of a lasting binary client, of one that connects for each call, and of an HTTP client.
    commit_counts: [AtomicU64; 3],
}

pub struct Load {
    state: Arc<State>,
    threads: Vec<JoinHandle<()>>,
}

impl Load {
    /// The backends keep the `client.json` of this moment.
    pub fn start(cluster: &TestCluster) -> Self {
        let tokens = [(); 2].map(|()| cluster.run(&["call", "root", "openAccount"]));
        let state = Arc::new(State { tokens: tokens.into(), ..State::default() });
        let config = ClientConfig { operator_credential: None, ..ClientConfig::load(&cluster.path).unwrap() };
        let http_address = cluster.read_node(1)["http_address"].as_str().unwrap().to_owned();
        let start_backend = |index| {
            let (state, config, http_address) = (state.clone(), config.clone(), http_address.clone());
            thread::spawn(move || run_backend(&state, index, &config, &http_address))
        };
        let load = Self { threads: (0..state.commit_counts.len()).map(start_backend).collect(), state };
        load.wait_for_commits();
        load
    }

    pub fn get_tokens(&self) -> [String; 2] {
        self.state.tokens.read().unwrap().clone()
    }

    /// Returns when no call uses the previous tokens. `lines` has the new ones.
    pub fn set_tokens(&self, lines: &str) {
        let tokens: Vec<_> = lines.lines().map(str::to_owned).collect();
        self.wait_for_commits();
        *self.state.tokens.write().unwrap() = tokens.try_into().unwrap();
    }

    /// Returns when each backend has started and committed another call.
    pub fn wait_for_commits(&self) {
        for (count, thread) in self.state.commit_counts.iter().zip(&self.threads) {
            let expected_count = count.load(Ordering::SeqCst) + 2;
            wait_until(|| {
                assert!(!thread.is_finished(), "a call has failed");
                count.load(Ordering::SeqCst) >= expected_count
            });
        }
    }

    /// Checks that each call has taken effect once, in all three vats.
    pub fn stop_and_verify(mut self, cluster: &TestCluster) {
        self.wait_for_commits();
        self.state.is_stopped.store(true, Ordering::SeqCst);
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
        let count: u64 = self.state.commit_counts.iter().map(|count| count.load(Ordering::SeqCst)).sum();
        let balances = self.get_tokens().map(|token| cluster.run(&["query", &token, "getBalance"]));
        assert_eq!(balances, [format!("-{count}"), count.to_string()]);
        assert_eq!(cluster.run(&["query", "root", "getSaleCount"]), count.to_string());
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, Ordering::SeqCst);
    }
}

fn run_backend(state: &State, index: usize, config: &ClientConfig, http_address: &str) {
    let (runtime, lasting_client) = (create_runtime(), Client::new(config.clone()).unwrap());
    while !state.is_stopped.load(Ordering::SeqCst) {
        let tokens = state.tokens.read().unwrap();
        if index == 2 {
            let body = json!({"ref": tokens[0], "method": "pay", "args": [{"$ref": tokens[1]}]}).to_string();
            let (status, body) = post_request(http_address, &config.ca_certificate, "/v1/call", &body).unwrap();
            assert_eq!(status, 200, "{body}");
        } else {
            let client = if index == 0 { lasting_client.clone() } else { Client::new(config.clone()).unwrap() };
            let [payer, payee] = tokens.each_ref().map(|token| parse_token(token).unwrap());
            runtime.block_on(client.call(payer, "pay", &[payee.into()])).unwrap();
        }
        state.commit_counts[index].fetch_add(1, Ordering::SeqCst);
    }
}
