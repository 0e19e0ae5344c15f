//! The transport on real loopback sockets.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};
use vatline_model::{
    ErrorCode, Failure, SupportedVersions,
    client::{Hello, MAX_FRAME_BYTES, PROTOCOL_VERSION, RequestBody, Response, ResponseBody, Welcome},
};

use super::{peers::MAX_QUEUED_BYTES, *};
use crate::certificates::{CertificateAuthority, build_provider, get_server_name};

const OPERATOR_CREDENTIAL: &str = "operator secret";

#[derive(Default)]
struct Recorder {
    frames: Vec<(NodeId, Vec<u8>)>,
    peer_events: Vec<(NodeId, PeerEvent)>,
    requests: Vec<(ConnectionId, bool, Request)>,
}

impl Handler for Recorder {
    fn handle_peer_frame(&mut self, _now: Instant, peer: NodeId, frame: &[u8]) -> Result<(), String> {
        self.frames.push((peer, frame.to_vec()));
        Ok(())
    }

    fn handle_peer_event(&mut self, _now: Instant, peer: NodeId, event: PeerEvent) {
        self.peer_events.push((peer, event));
    }

    fn handle_request(
        &mut self,
        _now: Instant,
        connection: ConnectionId,
        operator: Option<CredentialDigest>,
        request: Request,
    ) {
        let is_operator = operator.is_some();
        self.requests.push((connection, is_operator, request));
    }
}

struct Endpoint {
    transport: Transport,
    recorder: Recorder,
    address: String,
    data_directory: tempfile::TempDir,
}

impl Endpoint {
    fn new(authority: &CertificateAuthority, node: u32, config: NetworkConfig) -> Self {
        let node = NodeId(node);
        let identity = authority.issue_certificate(node, &[]).unwrap();
        let digest = CredentialDigest::from_credential(OPERATOR_CREDENTIAL);
        // The system assigns a free TCP port, whose number another process can hold for UDP.
        for _ in 0..100 {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let tls = NodeTls::new(node, &authority.0.certificate, &identity).unwrap();
            let data_directory = tempfile::tempdir().unwrap();
            let version = StoredVersion::load(data_directory.path(), SupportedVersions::TEST_RELEASE).unwrap();
            let transport = Transport::new(node, listener, tls, vec![digest], config.clone(), version.into()).unwrap();
            if transport.datagrams.socket.is_some() {
                return Self { transport, recorder: Recorder::default(), address, data_directory };
            }
        }
        panic!("node={node} could not bind a UDP socket");
    }

    fn run_iteration(&mut self) {
        self.transport.wait(Duration::from_millis(1)).unwrap();
        self.transport.receive(&mut self.recorder);
        while let Some(connection) = self.transport.take_unknown_operator() {
            self.transport.reject_hello(connection, Failure::new(ErrorCode::PermissionDenied, "unknown credential"));
        }
        self.transport.flush_paced(Instant::now(), Duration::from_micros(500));
    }

    fn has_event(&self, node: u32, event: PeerEvent) -> bool {
        self.recorder.peer_events.contains(&(NodeId(node), event))
    }
}

fn build_on_demand_config() -> NetworkConfig {
    NetworkConfig { warm_connections_per_second: 0, ..NetworkConfig::default() }
}

fn create_mesh(node_count: u32, config: &NetworkConfig) -> Vec<Endpoint> {
    let authority = CertificateAuthority::generate().unwrap();
    let mut endpoints: Vec<_> = (1..=node_count).map(|node| Endpoint::new(&authority, node, config.clone())).collect();
    let addresses: Vec<_> = endpoints.iter().map(|endpoint| endpoint.address.clone()).collect();
    for endpoint in &mut endpoints {
        endpoint.transport.set_peers((1..).map(NodeId).zip(addresses.iter().map(String::as_str)));
    }
    endpoints
}

#[track_caller]
fn run_until(endpoints: &mut [Endpoint], mut is_done: impl FnMut(&mut [Endpoint]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done(endpoints) {
        assert!(Instant::now() < deadline, "the condition did not become true");
        endpoints.iter_mut().for_each(Endpoint::run_iteration);
    }
}

#[test]
fn delivers_small_and_large_frames_in_order_to_a_host_name() {
    let mut endpoints = create_mesh(2, &build_on_demand_config());
    let address = endpoints[1].address.replace("127.0.0.1", "localhost");
    endpoints[0].transport.set_peers([(NodeId(2), address.as_str())]);
    endpoints[0].transport.send_frame(NodeId(2), b"connect");
    run_until(&mut endpoints, |endpoints| {
        // `localhost` can resolve to `::1` first, and a refused dial drops its frames.
        endpoints[0].transport.send_frame(NodeId(2), &[]);
        endpoints[0].has_event(2, PeerEvent::Connected)
    });

    let frames = [vec![1], vec![2; 20 << 20], vec![3; 100]];
    frames.iter().for_each(|frame| endpoints[1].transport.send_frame(NodeId(1), frame));
    run_until(&mut endpoints, |endpoints| endpoints[0].recorder.frames.len() == 3);
    assert!(endpoints[0].recorder.frames == frames.map(|frame| (NodeId(2), frame)));
}

#[test]
fn busy_peer_connections_release_the_capacity_of_a_burst() {
    let mut endpoints = create_mesh(2, &NetworkConfig { max_client_buffer_bytes: 8 << 20, ..build_on_demand_config() });
    endpoints[0].transport.send_frame(NodeId(2), &vec![1; 4 << 20]);
    run_until(&mut endpoints, |endpoints| endpoints[1].recorder.frames.len() == 1);
    for Endpoint { transport, .. } in &mut endpoints {
        transport.connections.iter_mut().for_each(|(_, connection)| connection.last_received_at = transport.now);
        transport.sweep_connections();
        let spare_bytes: usize = transport.connections.iter().map(|(_, peer)| peer.stream.get_spare_bytes()).sum();
        assert!(spare_bytes <= 1 << 20, "spare_bytes={spare_bytes}");
    }
}

#[test]
fn simultaneous_dials_converge_on_one_connection_without_a_reset() {
    let mut endpoints = create_mesh(2, &build_on_demand_config());
    endpoints[0].transport.send_frame(NodeId(2), b"from 1");
    endpoints[1].transport.send_frame(NodeId(1), b"from 2");
    let have_connections = |endpoints: &[Endpoint], count| {
        endpoints.iter().all(|endpoint| endpoint.transport.report.peer_connection_count == count)
    };
    run_until(&mut endpoints, |endpoints| have_connections(endpoints, 2));
    run_until(&mut endpoints, |endpoints| have_connections(endpoints, 1));
    for endpoint in &endpoints {
        assert_eq!(endpoint.recorder.frames.len(), 1);
        assert!(endpoint.recorder.peer_events.iter().all(|(_, event)| *event == PeerEvent::Connected));
    }
}

#[test]
fn warms_the_full_mesh_with_one_connection_per_pair() {
    let mut endpoints = create_mesh(6, &NetworkConfig::default());
    run_until(&mut endpoints, |endpoints| {
        endpoints.iter().all(|endpoint| endpoint.transport.report.peer_connection_count == 5)
    });
    assert!(endpoints.iter().all(|endpoint| endpoint.transport.report.connections_established_total == 5));
}

#[test]
fn reports_a_closed_and_then_a_refused_connection() {
    let mut endpoints = create_mesh(2, &build_on_demand_config());
    endpoints[0].transport.send_frame(NodeId(2), b"frame");
    run_until(&mut endpoints, |endpoints| endpoints[1].recorder.frames.len() == 1);
    endpoints.pop();
    run_until(&mut endpoints, |endpoints| endpoints[0].has_event(2, PeerEvent::Reset));
    endpoints[0].recorder.peer_events.clear();
    endpoints[0].transport.send_frame(NodeId(2), b"frame");
    run_until(&mut endpoints, |endpoints| endpoints[0].has_event(2, PeerEvent::Reset));
}

#[test]
fn bounds_the_queue_of_a_paused_peer_and_replaces_its_connection() {
    let config = NetworkConfig { peer_timeout: Duration::from_millis(500), ..build_on_demand_config() };
    let mut endpoints = create_mesh(2, &config);
    endpoints[0].transport.send_frame(NodeId(2), b"frame");
    run_until(&mut endpoints, |endpoints| endpoints[1].recorder.frames.len() == 1);

    let frame = vec![7; 1 << 20];
    run_until(&mut endpoints[..1], |endpoints| {
        let transport = &mut endpoints[0].transport;
        transport.send_frame(NodeId(2), &frame);
        for (_, connection) in &transport.connections {
            assert!(connection.stream.output.len() < MAX_QUEUED_BYTES + 2 * frame.len());
        }
        endpoints[0].has_event(2, PeerEvent::Failed)
    });
    assert!(endpoints[0].transport.report.peer_frames_dropped_total > 0);

    run_until(&mut endpoints, |endpoints| {
        endpoints[0].transport.send_frame(NodeId(2), b"again");
        endpoints[1].recorder.frames.last().is_some_and(|(_, frame)| frame == b"again")
    });
}

#[test]
fn keeps_a_connection_whose_frames_flow_one_way_without_udp() {
    let mut endpoints = create_mesh(2, &build_on_demand_config());
    endpoints[0].transport.datagrams.socket = None;
    run_until(&mut endpoints, |endpoints| {
        endpoints[0].transport.send_frame(NodeId(2), b"frame");
        endpoints[1].transport.report.peer_frames_sent_total == 4
    });
    assert_eq!(endpoints[0].recorder.peer_events, [(NodeId(2), PeerEvent::Connected)]);
    assert!(endpoints[0].recorder.frames.is_empty());
}

/// Returns two endpoints whose link uses datagrams.
fn connect_with_datagrams(config: &NetworkConfig) -> Vec<Endpoint> {
    let mut endpoints = create_mesh(2, config);
    run_until(&mut endpoints, |endpoints| {
        endpoints.iter().all(|endpoint| {
            let mut links = endpoint.transport.connections.iter().flat_map(|(_, connection)| &connection.stream.link);
            links.any(|link| link.is_using_datagrams())
        })
    });
    endpoints
}

#[test]
fn keeps_a_connection_whose_datagrams_flow_one_way_until_the_peer_exits() {
    let config = NetworkConfig { peer_timeout: Duration::from_secs(1), ..NetworkConfig::default() };
    let (mut endpoints, start) = (connect_with_datagrams(&config), Instant::now());
    run_until(&mut endpoints, |endpoints| {
        endpoints[0].transport.send_frame(NodeId(2), b"frame");
        start.elapsed() > 3 * config.peer_timeout
    });
    assert_eq!(endpoints[0].recorder.peer_events, [(NodeId(2), PeerEvent::Connected)]);
    endpoints.pop();
    run_until(&mut endpoints, |endpoints| endpoints[0].has_event(2, PeerEvent::Reset));
}

#[test]
fn loses_no_frame_when_udp_stops_working() {
    let mut endpoints = connect_with_datagrams(&NetworkConfig::default());
    let frames: Vec<_> = (0..200).map(|index| (NodeId(1), vec![index; 1 << (index % 20)])).collect();
    for (index, (_, frame)) in frames.iter().enumerate() {
        endpoints[1].transport.datagrams.socket.take_if(|_| index == 102);
        endpoints[0].transport.send_frame(NodeId(2), frame);
        run_until(&mut endpoints, |endpoints| endpoints[1].recorder.frames.len() > index);
    }
    assert!(endpoints[1].recorder.frames == frames);
}

#[test]
fn replaces_a_connection_whose_tcp_stops_while_datagrams_arrive() {
    for sender_index in [0, 1] {
        let config = NetworkConfig { peer_timeout: Duration::from_secs(1), ..NetworkConfig::default() };
        let mut endpoints = connect_with_datagrams(&config);
        endpoints.swap(0, sender_index);
        let [sender, recipient] = [0, 1].map(|index| endpoints[index].transport.node);
        // The sender now writes to a socket that nobody reads, and the recipient's stays open.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let (_, connection) = endpoints[0].transport.connections.iter_mut().next().unwrap();
        let _original_socket = mem::replace(&mut connection.stream.socket, mio::net::TcpStream::from_std(socket));

        endpoints[0].transport.send_frame(recipient, &[7; 100_000]);
        // At this rate the recipient's frames stay on datagrams, and are acknowledged.
        let mut next_send_time = Instant::now();
        run_until(&mut endpoints, |endpoints| {
            if Instant::now() >= next_send_time {
                next_send_time = Instant::now() + Duration::from_millis(100);
                endpoints[1].transport.send_frame(sender, b"heartbeat");
            }
            endpoints[0].transport.report.connections_established_total > 1
        });
        run_until(&mut endpoints, |endpoints| {
            endpoints[0].transport.send_frame(recipient, b"again");
            endpoints[1].recorder.frames.first().is_some_and(|(_, frame)| frame == b"again")
        });
    }
}

#[test]
fn refuses_a_node_of_another_cluster() {
    let mut endpoints = create_mesh(1, &build_on_demand_config());
    endpoints.push(Endpoint::new(&CertificateAuthority::generate().unwrap(), 2, build_on_demand_config()));
    let address = endpoints[0].address.clone();
    endpoints[1].transport.set_peers([(NodeId(1), address.as_str())]);
    endpoints[1].transport.send_frame(NodeId(1), b"frame");
    run_until(&mut endpoints, |endpoints| endpoints[1].has_event(1, PeerEvent::Failed));
    assert!(endpoints[0].recorder.frames.is_empty() && endpoints[0].recorder.peer_events.is_empty());
}

#[test]
fn a_new_authority_replaces_the_connections_of_renewed_peers_and_ends_the_others() {
    let mut endpoints = create_mesh(4, &NetworkConfig::default());
    run_until(&mut endpoints, |endpoints| {
        endpoints.iter().all(|endpoint| endpoint.transport.report.peer_connection_count == 3)
    });
    let authority = CertificateAuthority::generate().unwrap();
    for Endpoint { transport, .. } in &mut endpoints[..3] {
        let identity = authority.issue_certificate(transport.node, &[]).unwrap();
        transport.set_secrets(NodeTls::new(transport.node, &authority.0.certificate, &identity).unwrap(), &[]);
    }
    let mut sent_count = 0;
    run_until(&mut endpoints, |endpoints| {
        endpoints[1..].iter_mut().for_each(|endpoint| endpoint.transport.send_frame(NodeId(1), b"frame"));
        sent_count += 1;
        endpoints.iter().all(|endpoint| endpoint.transport.count_outdated_connections() == 0)
    });
    assert!(endpoints[..3].iter().all(|endpoint| (1..=3).all(|node| !endpoint.has_event(node, PeerEvent::Reset))));
    let count_frames =
        |endpoints: &[Endpoint], node| endpoints[0].recorder.frames.iter().filter(|(peer, _)| peer.0 == node).count();
    let final_count = count_frames(&endpoints, 4);
    run_until(&mut endpoints, |endpoints| {
        endpoints[3].transport.send_frame(NodeId(1), b"frame");
        [2, 3].map(|node| count_frames(endpoints, node)) == [sent_count; 2]
            && endpoints[3].has_event(1, PeerEvent::Failed)
    });
    assert_eq!((count_frames(&endpoints, 4), endpoints[0].transport.report.peer_connection_count), (final_count, 2));
}

#[test]
fn refuses_a_node_id_that_the_certificate_does_not_name() {
    let mut endpoints = create_mesh(3, &build_on_demand_config());
    endpoints[1].transport.node = NodeId(3);
    endpoints[1].transport.send_frame(NodeId(1), b"frame");
    run_until(&mut endpoints, |endpoints| endpoints[0].transport.report.connection_errors_total == 1);
    assert!(endpoints[0].recorder.frames.is_empty() && endpoints[0].recorder.peer_events.is_empty());
}

struct BlockingClient(StreamOwned<ClientConnection, TcpStream>);

impl BlockingClient {
    fn write_message(&mut self, message: &impl serde::Serialize) {
        let body = postcard::to_stdvec(message).unwrap();
        self.0.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat()).unwrap();
    }

    fn read_frame(&mut self) -> Vec<u8> {
        let mut header = [0; 4];
        self.0.read_exact(&mut header).unwrap();
        let mut body = vec![0; u32::from_le_bytes(header) as usize];
        self.0.read_exact(&mut body).unwrap();
        body
    }

    /// Skips the acknowledgements of uploads.
    fn read_message<T: serde::de::DeserializeOwned>(&mut self) -> T {
        let mut frames = std::iter::repeat_with(|| self.read_frame());
        postcard::from_bytes(&frames.find(|frame| *frame != encode_upload_acknowledgement()).unwrap()).unwrap()
    }

    fn exchange_hello(&mut self, protocol_version: u32, credential: Option<&str>) -> Welcome {
        self.write_message(&Hello { protocol_version, operator_credential: credential.map(str::to_owned) });
        self.read_message()
    }

    fn read_refusal_code(&mut self) -> ErrorCode {
        let ResponseBody::Refused(failure) = self.read_message::<Response>().body else { panic!("expected a refusal") };
        assert_eq!(self.0.read(&mut [0]).unwrap(), 0, "a `close_notify` alert follows the refusal");
        failure.code
    }
}

fn encode_upload_acknowledgement() -> Vec<u8> {
    postcard::to_stdvec(&Response { request_id: 0, body: ResponseBody::Topology(Default::default()) }).unwrap()
}

/// Connects to node 1.
fn connect_client(authority: &CertificateAuthority, address: &str) -> BlockingClient {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.0.certificate.as_bytes()).unwrap()).unwrap();
    let config = Arc::new(
        ClientConfig::builder_with_provider(build_provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth(),
    );
    let tls = ClientConnection::new(config, get_server_name(NodeId(1))).unwrap();
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    BlockingClient(StreamOwned::new(tls, socket))
}

/// Runs `script` on a thread, with a function that opens connections, and answers each request with `response`.
fn run_clients(response: ResponseBody, script: impl FnOnce(&dyn Fn() -> BlockingClient) + Send) -> Endpoint {
    run_clients_with_config(build_on_demand_config(), response, script)
}

fn run_clients_with_config(
    config: NetworkConfig,
    response: ResponseBody,
    script: impl FnOnce(&dyn Fn() -> BlockingClient) + Send,
) -> Endpoint {
    let authority = CertificateAuthority::generate().unwrap();
    let mut endpoints = [Endpoint::new(&authority, 1, config)];
    let address = endpoints[0].address.clone();
    let connect = || connect_client(&authority, &address);
    thread::scope(|scope| {
        let client_thread = scope.spawn(|| script(&connect));
        let mut answered_count = 0;
        run_until(&mut endpoints, |endpoints| {
            let Endpoint { transport, recorder, .. } = &mut endpoints[0];
            for (id, _, request) in &recorder.requests[answered_count..] {
                transport.send_response(*id, &Response { request_id: request.request_id, body: response.clone() });
            }
            answered_count = recorder.requests.len();
            client_thread.is_finished()
        });
    });
    let [endpoint] = endpoints;
    endpoint
}

#[test]
fn checks_the_protocol_version_and_the_operator_credential() {
    let endpoint = run_clients(ResponseBody::Done, |connect| {
        for version in [1, 99] {
            assert_eq!(connect().exchange_hello(version, None).unwrap_err().code, ErrorCode::InvalidRequest);
        }
        let failure = connect().exchange_hello(PROTOCOL_VERSION, Some("wrong")).unwrap_err();
        assert_eq!(failure.code, ErrorCode::PermissionDenied);
        for credential in [None, Some(OPERATOR_CREDENTIAL)] {
            let mut client = connect();
            assert_eq!(client.exchange_hello(PROTOCOL_VERSION, credential), Ok(NodeId(1)));
            client.write_message(&Request { request_id: 5, body: RequestBody::Ping });
            assert_eq!(client.read_message::<Response>(), Response { request_id: 5, body: ResponseBody::Done });
        }
    });
    let operator_flags: Vec<_> = endpoint.recorder.requests.iter().map(|(_, is_operator, _)| *is_operator).collect();
    assert_eq!(operator_flags, [false, true]);
}

#[test]
fn a_bad_frame_closes_only_its_connection() {
    run_clients(ResponseBody::Done, |connect| {
        let [mut healthy, mut oversized, mut malformed] = [(); 3].map(|()| {
            let mut client = connect();
            client.exchange_hello(PROTOCOL_VERSION, None).unwrap();
            client
        });
        oversized.0.write_all(&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes()).unwrap();
        assert_eq!(oversized.read_refusal_code(), ErrorCode::LimitExceeded);
        malformed.write_message(&(7_u8, 99_u8));
        assert_eq!(malformed.read_refusal_code(), ErrorCode::InvalidRequest);
        let mut plaintext = connect().0.sock;
        plaintext.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        plaintext.read_to_end(&mut Vec::new()).unwrap();

        healthy.write_message(&Request { request_id: 1, body: RequestBody::Ping });
        assert_eq!(healthy.read_message::<Response>().request_id, 1);
    });
}

#[test]
fn a_client_that_reads_late_receives_every_response() {
    const REQUEST_COUNT: u64 = 2000;
    run_clients(ResponseBody::Admin("x".repeat(10_000)), |connect| {
        let mut client = connect();
        client.exchange_hello(PROTOCOL_VERSION, None).unwrap();
        (0..REQUEST_COUNT)
            .for_each(|request_id| client.write_message(&Request { request_id, body: RequestBody::Ping }));
        for request_id in 0..REQUEST_COUNT {
            assert_eq!(client.read_message::<Response>().request_id, request_id);
        }
    });
}

#[test]
fn acknowledges_the_progress_of_a_slow_upload() {
    run_clients(ResponseBody::Done, |connect| {
        let mut client = connect();
        client.exchange_hello(PROTOCOL_VERSION, None).unwrap();
        client.0.write_all(&1_000_000_u32.to_le_bytes()).unwrap();
        client.0.sock.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        let has_input = (0..1500).any(|_| {
            client.0.write_all(&[0]).unwrap();
            client.0.sock.peek(&mut [0]).is_ok()
        });
        assert!(has_input);
        client.0.sock.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        assert_eq!(client.read_frame(), encode_upload_acknowledgement());
    });
}

#[test]
fn refuses_a_request_with_trailing_bytes() {
    let endpoint = run_clients(ResponseBody::Done, |connect| {
        let mut client = connect();
        client.exchange_hello(PROTOCOL_VERSION, None).unwrap();
        client.write_message(&[1, 2].map(|request_id| Request { request_id, body: RequestBody::Ping }));
        assert_eq!(client.read_refusal_code(), ErrorCode::InvalidRequest);
    });
    assert!(endpoint.recorder.requests.is_empty());
}

/// A client can wait for the answering alert before it closes its socket.
#[test]
fn answers_a_close_notify_alert_and_closes_the_connection() {
    let endpoint = run_clients(ResponseBody::Done, |connect| {
        let mut client = connect();
        client.exchange_hello(PROTOCOL_VERSION, None).unwrap();
        client.0.conn.send_close_notify();
        client.0.flush().unwrap();
        assert_eq!(client.0.read(&mut [0]).unwrap(), 0);
    });
    assert_eq!(endpoint.transport.report.client_connection_count, 0);
}

#[test]
fn silent_connections_count_toward_the_client_buffer_limit() {
    let authority = CertificateAuthority::generate().unwrap();
    let config = NetworkConfig { max_client_buffer_bytes: 32 << 10, ..build_on_demand_config() };
    let mut endpoints = [Endpoint::new(&authority, 1, config)];
    let sockets = [(); 10].map(|()| std::net::TcpStream::connect(&endpoints[0].address).unwrap());
    // The handshake timeout would close all of them.
    run_until(&mut endpoints, |endpoints| {
        endpoints[0].transport.connection_sequence == 10 && endpoints[0].transport.connections.len() <= 4
    });
    let connections = &endpoints[0].transport.connections;
    for socket in &sockets[6..] {
        assert!(connections.iter().any(|(_, connection)| connection.remote_address == socket.local_addr().unwrap()));
    }
}

#[test]
fn connections_that_send_one_byte_count_with_their_tls_state() {
    let config = NetworkConfig { max_client_buffer_bytes: 320 << 10, ..build_on_demand_config() };
    let mut endpoints = [Endpoint::new(&CertificateAuthority::generate().unwrap(), 1, config)];
    let sockets = [(); 10].map(|()| TcpStream::connect(&endpoints[0].address).unwrap());
    sockets.iter().for_each(|mut socket| socket.write_all(&[22]).unwrap());
    run_until(&mut endpoints, |endpoints| {
        endpoints[0].transport.connection_sequence == 10 && endpoints[0].transport.connections.len() <= 4
    });
    // The handshake timeout would close all of them.
    assert_eq!(endpoints[0].transport.connections.len(), 4);
}

/// Returns an endpoint, and `client_count` clients that it has welcomed.
fn connect_idle_clients(client_count: usize) -> (Endpoint, Vec<BlockingClient>) {
    let mut clients = Vec::new();
    let endpoint = run_clients(ResponseBody::Done, |connect| {
        clients.resize_with(client_count, connect);
        clients.iter_mut().for_each(|client| _ = client.exchange_hello(PROTOCOL_VERSION, None).unwrap());
    });
    (endpoint, clients)
}

#[test]
fn spare_capacity_counts_toward_the_client_buffer_limit() {
    let (Endpoint { mut transport, .. }, _clients) = connect_idle_clients(4);
    for (_, connection) in &mut transport.connections {
        // The second frame doubles the capacity.
        connection.stream.output.push_frame(&[], &[0; 100_000]);
        connection.stream.output.push_frame(&[], &[0; 10_000]);
    }
    for (max_bytes, expected_count) in [(450_000, 2), (120_000, 1)] {
        transport.config.max_client_buffer_bytes = max_bytes;
        transport.enforce_client_memory_limit();
        assert_eq!(transport.connections.len(), expected_count);
    }
}

#[test]
fn results_beyond_the_client_buffer_limit_are_interrupted() {
    let result = bytes::Bytes::from(vec![0; 3 << 20]);
    for body in
        [ResponseBody::QueryResult(result.clone()), ResponseBody::Committed { result: Some(result), is_retained: true }]
    {
        let (mut endpoint, mut clients) = connect_idle_clients(1);
        let transport = &mut endpoint.transport;
        transport.config.max_client_buffer_bytes = 17 << 20;
        for request_id in 1..=7 {
            transport.send_response(transport.connections[0].id, &Response { request_id, body: body.clone() });
        }
        transport.enforce_client_memory_limit();
        assert_eq!(transport.connections.len(), 1);
        thread::scope(|scope| {
            let client_thread = scope.spawn(|| {
                for request_id in 1..=7 {
                    let body = if request_id <= 4 { body.clone() } else { ResponseBody::Interrupted { leader: None } };
                    assert!(
                        clients[0].read_message::<Response>() == Response { request_id, body },
                        "request_id={request_id}"
                    );
                }
            });
            run_until(&mut [endpoint], |_| client_thread.is_finished());
        });
    }
}

#[test]
fn watch_results_wait_for_room_and_all_arrive() {
    let (mut endpoint, mut clients) = connect_idle_clients(12);
    let (max_bytes, digest) = (16 << 20, vatline_model::client::ResultDigest([1; 16]));
    let body = ResponseBody::WatchResult { digest, result: vec![7; 3 << 20].into() };
    let (transport, response) = (&mut endpoint.transport, Response { request_id: 1, body });
    transport.config.max_client_buffer_bytes = max_bytes;
    for id in Vec::from_iter(transport.connections.iter().map(|(_, connection)| connection.id)) {
        transport.send_response(id, &response);
    }
    thread::scope(|scope| {
        let mut readers = Vec::new();
        for client in &mut clients {
            readers.push(scope.spawn(|| assert!(client.read_message::<Response>() == response)));
        }
        run_until(&mut [endpoint], |endpoints| {
            let connections = endpoints[0].transport.connections.iter();
            let buffered_bytes: usize = connections.map(|(_, connection)| connection.stream.get_buffered_bytes()).sum();
            assert!(buffered_bytes <= max_bytes, "buffered_bytes={buffered_bytes}");
            readers.iter().all(|reader| reader.is_finished())
        });
    });
}

#[test]
fn clients_that_do_not_read_do_not_block_the_watch_results_of_another() {
    let create_response = |request_id: u64, digest_byte: u8, result: &bytes::Bytes| {
        let digest = vatline_model::client::ResultDigest([digest_byte; 16]);
        Response { request_id, body: ResponseBody::WatchResult { digest, result: result.clone() } }
    };
    // The last case fills the buffers with one result for each connection.
    for (paused_count, answer_count, digest_count, byte_count) in
        [(1, 3000, 1, 1 << 20), (1, 200, 200, 1 << 20), (8, 1, 1, 12 << 20)]
    {
        let (mut endpoint, mut clients) = connect_idle_clients(paused_count + 1);
        let (transport, result) = (&mut endpoint.transport, bytes::Bytes::from(vec![7; byte_count]));
        transport.config.max_client_buffer_bytes = 32 << 20;
        let mut reader = clients.pop().unwrap();
        let reader_address = reader.0.sock.local_addr().unwrap();
        let connections = transport.connections.iter().map(|(_, client)| (client.remote_address, client.id));
        let (reader_ids, paused_ids): (Vec<_>, Vec<_>) =
            connections.partition(|(address, _)| *address == reader_address);
        for (_, id) in paused_ids {
            for request_id in 0..answer_count {
                transport.send_response(id, &create_response(request_id, (request_id % digest_count) as u8, &result));
            }
        }
        let response = create_response(1, u8::MAX, &result);
        transport.send_response(reader_ids[0].1, &response);
        thread::scope(|scope| {
            let thread = scope.spawn(|| assert!(reader.read_message::<Response>() == response));
            run_until(&mut [endpoint], |_| thread.is_finished());
        });
    }
}

#[test]
fn ciphertext_for_a_full_socket_counts_as_buffered() {
    let (Endpoint { mut transport, .. }, _clients) = connect_idle_clients(1);
    let stream = &mut transport.connections[0].stream;
    while !stream.tls.wants_write() {
        stream.output.push_frame(&[], &[0; 100_000]);
        stream.write_socket(Instant::now(), |_, _, _| {}).unwrap();
    }
    assert!(stream.output.is_empty());
    assert_ne!(stream.get_buffered_bytes(), 0);
}

#[test]
fn unfinished_handshakes_count_toward_the_client_buffer_limit() {
    let config = NetworkConfig { max_client_buffer_bytes: 10_000, ..build_on_demand_config() };
    let endpoint = run_clients_with_config(config, ResponseBody::Done, |connect| {
        let mut socket = connect().0.sock;
        // A handshake record of 16,000 bytes without its end.
        socket.write_all(&[&[22, 3, 1, 0x3e, 0x80][..], &[0; 15_000]].concat()).unwrap();
        socket.read_to_end(&mut Vec::new()).unwrap();
    });
    // A handshake timeout is not counted as an error.
    assert_eq!(endpoint.transport.report.connection_errors_total, 1);
}

#[test]
fn forwards_requests_within_a_limit_and_leaves_the_credential_to_the_destination() {
    let authority = CertificateAuthority::generate().unwrap();
    let config = NetworkConfig {
        max_client_buffer_bytes: 16 << 20,
        peer_timeout: Duration::from_secs(60),
        ..build_on_demand_config()
    };
    let mut endpoints = Vec::from([1, 2].map(|node| Endpoint::new(&authority, node, config.clone())));
    let [relay_address, address] = [0, 1].map(|index| endpoints[index].address.clone());
    endpoints[0].transport.set_peers([(NodeId(2), address.as_str())]);
    endpoints[1].transport.set_peers([(NodeId(1), relay_address.as_str())]);
    endpoints[0].transport.send_frame(NodeId(2), b"connect");
    run_until(&mut endpoints, |endpoints| endpoints[1].recorder.frames.len() == 1);

    let mut client = connect_client(&authority, &relay_address);
    // Sends `requests` for `node`, and returns the first response. `serve` runs in each iteration.
    let mut is_greeted = false;
    let mut exchange = |endpoints: &mut [Endpoint], node, requests: &[RequestBody], serve: &dyn Fn(&mut [Endpoint])| {
        thread::scope(|scope| {
            let client_thread = scope.spawn(|| {
                if !mem::replace(&mut is_greeted, true) {
                    client.exchange_hello(PROTOCOL_VERSION, Some(OPERATOR_CREDENTIAL)).unwrap();
                }
                for (request_id, body) in (1..).zip(requests) {
                    let body =
                        RequestBody::Forward { node: NodeId(node), request: postcard::to_stdvec(body).unwrap().into() };
                    client.write_message(&Request { request_id, body });
                }
                match client.read_message::<Response>() {
                    Response { request_id, body: ResponseBody::Refused(failure) } => (request_id, Err(failure.code)),
                    Response { request_id, body } => (request_id, Ok(body)),
                }
            });
            run_until(endpoints, |endpoints| {
                serve(endpoints);
                client_thread.is_finished()
            });
            client_thread.join().unwrap()
        })
    };
    let ping = [RequestBody::Ping];
    let answer_ping = |endpoints: &mut [Endpoint]| {
        if let Some((id, is_operator, Request { request_id, body })) = endpoints[1].recorder.requests.pop() {
            assert_eq!((is_operator, body), (true, RequestBody::Ping));
            endpoints[1].transport.send_response(id, &Response { request_id, body: ResponseBody::Done });
        }
    };
    assert_eq!(exchange(&mut endpoints, 2, &ping, &answer_ping), (1, Ok(ResponseBody::Done)));
    assert_eq!(exchange(&mut endpoints, 9, &ping, &answer_ping), (1, Ok(ResponseBody::NotLeader { leader: None })));

    let retired_digests = mem::take(&mut endpoints[1].transport.operator_digests);
    assert_eq!(exchange(&mut endpoints, 2, &ping, &answer_ping), (1, Err(ErrorCode::TimelineUnavailable)));

    endpoints[1].transport.operator_digests = retired_digests;
    // The destination loses its response with a connection that the relay still holds, and replaces that connection.
    let replace_connection = |endpoints: &mut [Endpoint]| {
        if endpoints[1].recorder.requests.pop().is_some() {
            let transport = &mut endpoints[1].transport;
            let (_, connection) = transport.connections.iter().next().unwrap();
            transport.replace_peer_connection(NodeId(1), connection.id);
        }
    };
    let interruption = ResponseBody::Interrupted { leader: None };
    assert_eq!(exchange(&mut endpoints, 2, &ping, &replace_connection), (1, Ok(interruption)));

    let requests = [RequestBody::Admin(" ".repeat(4 << 20)), RequestBody::Ping];
    assert_eq!(exchange(&mut endpoints, 2, &requests, &|_| {}), (2, Err(ErrorCode::Overloaded)));
    run_until(&mut endpoints, |endpoints| !endpoints[1].recorder.requests.is_empty());
    assert_eq!(exchange(&mut endpoints, 2, &ping, &|_| {}), (1, Err(ErrorCode::Overloaded)));
    endpoints.pop();
    assert_eq!(exchange(&mut endpoints, 2, &[], &|_| {}), (1, Ok(ResponseBody::Interrupted { leader: None })));
}

#[test]
fn peer_stores_a_cluster_version_before_it_handles_a_later_frame() {
    let [old_release, new_release] = [SupportedVersions::THIS_RELEASE, SupportedVersions::TEST_RELEASE];
    for is_connected in [false, true] {
        let mut endpoints = create_mesh(3, &build_on_demand_config());
        let load_version = |endpoint: &Endpoint, release| StoredVersion::load(endpoint.data_directory.path(), release);
        endpoints[2].transport.stored_version = load_version(&endpoints[2], old_release).unwrap().into();
        let peers = [2, 3].map(NodeId);
        if is_connected {
            peers.iter().for_each(|&peer| endpoints[0].transport.send_frame(peer, &[]));
            run_until(&mut endpoints, |endpoints| endpoints[0].transport.report.peer_connection_count == 2);
        }
        assert!(load_version(&endpoints[1], old_release).is_ok());

        endpoints[0].transport.stored_version.raise_version(new_release.newest).unwrap();
        peers.iter().for_each(|&peer| endpoints[0].transport.send_frame(peer, b"new format"));
        run_until(&mut endpoints, |endpoints| {
            let is_refused =
                [PeerEvent::Reset, PeerEvent::Failed].iter().any(|&event| endpoints[0].has_event(3, event));
            is_refused && !endpoints[1].recorder.frames.is_empty()
        });
        assert_eq!(load_version(&endpoints[1], new_release).unwrap().get_version(), new_release.newest);
        assert!(load_version(&endpoints[1], old_release).is_err());
        assert!(endpoints[2].recorder.frames.is_empty());
    }
}
