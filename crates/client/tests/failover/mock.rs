//! Three nodes that speak the client protocol over TLS, and whose behavior a test sets.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustls::pki_types::PrivatePkcs8KeyDer;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
};
use tokio_rustls::TlsAcceptor;
use vatline_client::{Client, ClientConfig, ErrorCode, Failure, NodeId, Seed};
use vatline_model::{
    admin::AdminRequest,
    client::{Call, FORWARDING_FEATURE, Hello, Request, RequestBody, Response, ResponseBody, Topology, Welcome},
};

pub const CREDENTIAL: &str = "credential";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Commits a call, and returns its arguments.
    Leader,
    Follower(Option<u32>),
    /// Answers nothing.
    Paused,
    /// A leader that is cut off from its followers: it answers everything but calls.
    Isolated,
    /// Answers a call or an operator request with `Interrupted`, and becomes a follower without a leader.
    Deposed,
    /// Cut off since before the timelines were created, so it has no placement.
    Outdated,
    /// Answers a call as committed, without a result.
    Expired,
    Refusing(ErrorCode),
    /// Refuses calls with a retry hint of a minute.
    Overloaded(vatline_model::OverloadScope),
}

/// Answers the operator request that a node has received.
pub type AdminHandler = Box<dyn FnMut(u32, AdminRequest) -> Result<serde_json::Value, Failure> + Send>;

#[derive(Default)]
pub struct State {
    pub admin_handler: Option<AdminHandler>,
    pub roles: Vec<Role>,
    /// Each copy that arrived, with its node.
    pub calls: Vec<(u32, Call)>,
    pub acknowledged: Vec<u64>,
    /// This node closes the connection of its next request, once.
    pub disconnecting_node: Option<u32>,
    /// This node accepts TCP connections, and starts no handshake on them.
    pub silent_node: Option<u32>,
    /// How long a node waits before the TLS handshake, and before its welcome.
    pub handshake_delays: [Duration; 2],
    /// A node reads nothing for this long after an operator request.
    pub admin_delay: Duration,
    pub admin_request_count: usize,
    pub leader_probe_count: usize,
    /// Sent before the next response.
    pub notifications: Vec<Topology>,
    /// The default is all nodes.
    pub replica_count: Option<u32>,
    /// Added to the clock of every node.
    pub clock_offset_ms: u64,
    pub expired_call_count: usize,
    /// The result of every watch. A request that is held is never answered.
    pub watched_value: u8,
    /// Changes the digest of that result.
    pub digest_salt: u8,
    /// Each result of a watch takes this long, while other responses pass it.
    pub watch_result_delay: Duration,
    pub held_request_count: usize,
    /// The addresses that the nodes advertise.
    pub seeds: Vec<Seed>,
}

impl State {
    fn read_clock(&self) -> u64 {
        static ORIGIN: std::sync::LazyLock<std::time::Instant> = std::sync::LazyLock::new(std::time::Instant::now);
        ORIGIN.elapsed().as_millis() as u64 + self.clock_offset_ms
    }
}

pub struct MockCluster {
    pub state: Arc<Mutex<State>>,
    pub config: ClientConfig,
    tasks: Vec<AbortHandle>,
}

impl MockCluster {
    /// Node 1 is the preferred leader of timelines 0 to 7.
    #[allow(deprecated, reason = "nodes use the ring provider")]
    pub async fn start(roles: [Role; 3]) -> Self {
        let names: Vec<_> = (1..=3).map(|node| format!("node-{node}.vatline")).collect();
        let identity = rcgen::generate_simple_self_signed(names).unwrap();
        let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
        let tls = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], key.into())
            .unwrap();
        let acceptor = TlsAcceptor::from(Arc::new(tls));
        let state = Arc::new(Mutex::new(State { roles: roles.into(), ..State::default() }));
        let mut tasks = Vec::new();
        for node in 1..=3 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            state.lock().seeds.push(Seed { id: NodeId(node), address: listener.local_addr().unwrap().to_string() });
            let (acceptor, state) = (acceptor.clone(), state.clone());
            let accept_connections = async move {
                let mut connections = JoinSet::new();
                while let Ok((socket, _)) = listener.accept().await {
                    connections.spawn(serve_connection(node, socket, acceptor.clone(), state.clone()));
                }
            };
            tasks.push(tokio::spawn(accept_connections).abort_handle());
        }
        let seeds = state.lock().seeds[1..].to_vec();
        Self {
            state,
            config: ClientConfig { seeds, ca_certificate: identity.cert.pem(), operator_credential: None },
            tasks,
        }
    }

    pub fn create_client(&self) -> Client {
        Client::new(self.config.clone()).unwrap()
    }

    /// Returns the answer to `ListMembers`.
    pub fn describe_members(&self) -> serde_json::Value {
        let describe_seed = |Seed { id, address }: &Seed| {
            let member = json!({"id": id, "peer_address": address, "client_address": address, "failure_domain": ""});
            json!({"member": member, "state": "active"})
        };
        self.state.lock().seeds.iter().map(describe_seed).collect()
    }

    pub fn set_roles(&self, roles: [Role; 3]) {
        self.state.lock().roles = roles.into();
    }

    pub fn kill_node(&self, node: usize) {
        self.tasks[node - 1].abort();
    }

    pub fn list_receivers(&self) -> Vec<u32> {
        self.state.lock().calls.iter().map(|(node, _)| *node).collect()
    }
}

async fn serve_connection(node: u32, socket: TcpStream, acceptor: TlsAcceptor, state: Arc<Mutex<State>>) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    if state.lock().silent_node == Some(node) {
        return std::future::pending().await;
    }
    let [tls_delay, welcome_delay] = state.lock().handshake_delays;
    tokio::time::sleep(tls_delay).await;
    let mut stream = acceptor.accept(socket).await.ok()?;
    let hello: Hello = read_frame(&mut stream).await?;
    tokio::time::sleep(welcome_delay).await;
    let welcome: Welcome = match hello.operator_credential.as_deref() {
        None | Some(CREDENTIAL) => Ok(NodeId(node)),
        Some(_) => Err(Failure::new(ErrorCode::PermissionDenied, "wrong credential")),
    };
    let time_ms = state.lock().read_clock();
    write_frame(&mut stream, &(welcome, FORWARDING_FEATURE, time_ms)).await?;
    let (mut reader, writer) = tokio::io::split(stream);
    let (writer, mut delayed_writes) = (Arc::new(tokio::sync::Mutex::new(writer)), JoinSet::new());
    loop {
        let Request { request_id, body } = read_frame(&mut reader).await?;
        if state.lock().disconnecting_node.take_if(|other| *other == node).is_some() {
            return None;
        }
        if let RequestBody::Admin(_) = body {
            state.lock().admin_request_count += 1;
            let delay = state.lock().admin_delay;
            tokio::time::sleep(delay).await;
        }
        let notifications = std::mem::take(&mut state.lock().notifications);
        for body in notifications.into_iter().map(ResponseBody::Topology) {
            write_frame(&mut *writer.lock().await, &Response { request_id: 0, body }).await?;
        }
        let answer = answer_request(node, body, &mut state.lock());
        if let Some(body @ ResponseBody::WatchResult { .. }) = answer {
            let (writer, delay) = (writer.clone(), state.lock().watch_result_delay);
            delayed_writes.spawn(async move {
                tokio::time::sleep(delay).await;
                write_frame(&mut *writer.lock().await, &Response { request_id, body }).await
            });
        } else if let Some(body) = answer {
            write_frame(&mut *writer.lock().await, &Response { request_id, body }).await?;
        }
    }
}

fn answer_request(node: u32, request: RequestBody, state: &mut State) -> Option<ResponseBody> {
    if let RequestBody::Forward { node, request } = request {
        // `kill_node` only cuts a node off from clients, so it answers according to its role.
        return answer_request(node.0, postcard::from_bytes(&request).unwrap(), state);
    }
    let time_ms = state.read_clock();
    if let RequestBody::DeadlineCall { call, deadline_ms } = request {
        let Some(timeout_ms) = deadline_ms.checked_sub(time_ms) else {
            state.expired_call_count += 1;
            return Some(ResponseBody::Refused(Failure::new(ErrorCode::Timeout, "expired at the mock")));
        };
        return answer_request(node, RequestBody::TimedCall { call, timeout_ms: timeout_ms as u32 }, state);
    }
    if let RequestBody::TimedCall { call, .. } = &request {
        state.calls.push((node, call.clone()));
    }
    if let (Some(handle_request), RequestBody::Admin(json)) = (&mut state.admin_handler, &request) {
        let reply = handle_request(node, serde_json::from_str(json).unwrap());
        return Some(reply.map_or_else(ResponseBody::Refused, |document| ResponseBody::Admin(document.to_string())));
    }
    let role = &mut state.roles[node as usize - 1];
    Some(match (*role, request) {
        (Role::Paused, _) | (Role::Isolated, RequestBody::TimedCall { .. }) => return None,
        (_, RequestBody::Ping) => ResponseBody::Done,
        (_, RequestBody::ReadClock) => ResponseBody::Clock(time_ms),
        (_, RequestBody::Topology { first_timeline, .. }) => ResponseBody::Topology(Topology {
            nodes: state.seeds.iter().map(|seed| (seed.id, seed.address.clone())).collect(),
            first_timeline,
            replicas: vec![
                (1..=state.replica_count.unwrap_or(3)).map(NodeId).collect();
                if first_timeline.0 == 0 && *role != Role::Outdated { 8 } else { 0 }
            ],
        }),
        (Role::Follower(leader), _) => ResponseBody::NotLeader { leader: leader.map(NodeId) },
        (Role::Outdated, _) => ResponseBody::Refused(Failure::new(ErrorCode::TimelineUnavailable, "no directory")),
        (Role::Expired, RequestBody::TimedCall { .. }) => ResponseBody::Committed { result: None, is_retained: false },
        (Role::Refusing(code), _) => ResponseBody::Refused(Failure::new(code, "refused by the mock")),
        (Role::Overloaded(scope), RequestBody::TimedCall { .. }) => ResponseBody::Refused(
            Failure::new(ErrorCode::Overloaded, "refused by the mock")
                .with_retry_delay(Duration::from_secs(60))
                .with_scope(scope),
        ),
        (Role::Deposed, RequestBody::TimedCall { .. } | RequestBody::Admin(_)) => {
            *role = Role::Follower(None);
            ResponseBody::Interrupted { leader: None }
        }
        (_, RequestBody::TimedCall { call, .. }) => {
            state.acknowledged.extend(call.acknowledged);
            ResponseBody::Committed { result: Some(call.arguments), is_retained: true }
        }
        (_, RequestBody::Acknowledge { numbers, .. }) => {
            state.acknowledged.extend(numbers);
            state.leader_probe_count += 1;
            ResponseBody::Done
        }
        (_, RequestBody::Watch { known_digest, .. }) => {
            let digest = vatline_model::client::ResultDigest([state.watched_value ^ state.digest_salt; 16]);
            if known_digest == Some(digest) {
                state.held_request_count += 1;
                return None;
            }
            let result = vatline_client::Value::from(i32::from(state.watched_value)).encode().unwrap();
            ResponseBody::WatchResult { digest, result }
        }
        (_, RequestBody::Admin(_)) => ResponseBody::Admin(node.to_string()),
        (_, request) => panic!("the mock does not support {request:?}"),
    })
}

async fn read_frame<Body: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> Option<Body> {
    let mut frame = vec![0; stream.read_u32_le().await.ok()? as usize];
    stream.read_exact(&mut frame).await.ok()?;
    Some(postcard::from_bytes(&frame).unwrap())
}

async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), body: &impl Serialize) -> Option<()> {
    let body = postcard::to_stdvec(body).unwrap();
    stream.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat()).await.ok()?;
    stream.flush().await.ok()
}
