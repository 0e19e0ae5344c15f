//! Two links with real QUIC connections, on a simulated network in virtual time.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::BytesMut;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustls::pki_types::PrivatePkcs8KeyDer;

use super::*;
use crate::traffic::{AcknowledgementDelay, LOSS_WINDOW_PACKET_COUNT};

const STEP: Duration = Duration::from_micros(500);
const LATENCY: Duration = Duration::from_millis(1);
const SEGMENT_BYTES: usize = 1448;
const DIALER: usize = 0;
const ACCEPTOR: usize = 1;

enum Arrival {
    Packet(Vec<u8>),
    StreamBytes(Vec<u8>),
}

struct Pair {
    rng: SmallRng,
    now: Instant,
    links: [Link; 2],
    traffic: [TrafficMonitor; 2],
    sent: [Vec<u8>; 2],
    received: [BytesMut; 2],
    /// With the index of the recipient.
    arrivals: BTreeMap<Instant, Vec<(usize, Arrival)>>,
    latency: Duration,
    /// The probability of each of loss, duplication and a delay.
    fault_probability: f64,
    max_packet_bytes: usize,
    /// How many of the next packets of each side are lost.
    drop_counts: [usize; 2],
    packet_count: usize,
    stream_write_count: usize,
}

fn get_address(index: usize) -> SocketAddr {
    ([192, 0, 2, index as u8 + 1], 7400).into()
}

#[allow(deprecated, reason = "nodes use the ring provider")]
fn create_links(now: Instant, traffic: &[TrafficMonitor; 2]) -> [Link; 2] {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let certificate = rcgen::CertificateParams::new(["node".into()]).unwrap().self_signed(&key).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let client = rustls::ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let server = rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    let server = server.unwrap().with_no_client_auth().with_single_cert(vec![certificate.into()], key).unwrap();
    let dialer = Side::Dialer { tls: Arc::new(client), server_name: "node".into(), address: get_address(ACCEPTOR) };
    [(DIALER, dialer), (ACCEPTOR, Side::Acceptor { tls: Arc::new(server) })].map(|(index, side)| {
        Link::new(
            now,
            PathConfig { link_id: 100 + index as u64, side, max_segment_bytes: SEGMENT_BYTES },
            traffic[index].clone(),
        )
    })
}

impl Pair {
    fn new(seed: u64) -> Self {
        let now = Instant::now();
        let traffic = Default::default();
        let mut links = create_links(now, &traffic);
        links[ACCEPTOR].offer_datagrams();
        Self {
            rng: SmallRng::seed_from_u64(seed),
            now,
            links,
            traffic,
            sent: Default::default(),
            received: Default::default(),
            arrivals: BTreeMap::new(),
            latency: LATENCY,
            fault_probability: 0.0,
            max_packet_bytes: SEGMENT_BYTES,
            drop_counts: [0; 2],
            packet_count: 0,
            stream_write_count: 0,
        }
    }

    fn connect() -> Self {
        let mut pair = Self::new(0);
        pair.run_for(Duration::from_millis(100));
        pair.run_exchanges(30);
        assert!(pair.is_using_datagrams());
        (pair.packet_count, pair.stream_write_count) = (0, 0);
        pair
    }

    fn is_using_datagrams(&self) -> bool {
        self.links.iter().all(Link::is_using_datagrams)
    }

    fn get_acknowledgement_delays(&self) -> [AcknowledgementDelay; 2] {
        self.traffic.each_ref().map(TrafficMonitor::get_acknowledgement_delay)
    }

    fn send_bytes(&mut self, sender: usize, byte_count: usize) {
        let (mut data, mut stream_output, mut packets) = (vec![0; byte_count], Vec::new(), Vec::new());
        self.rng.fill(&mut data[..]);
        self.links[sender].transmit(self.now, &data, &mut stream_output, |_, destination, packet| {
            assert_eq!((destination, get_link_id(packet)), (get_address(1 - sender), Some(101 - sender as u64)));
            assert!(packet.len() <= SEGMENT_BYTES);
            packets.push(packet.to_vec());
        });
        assert!(self.links[sender].get_deadline().is_none_or(|deadline| deadline > self.now));
        self.sent[sender].extend(data);
        let mut schedule =
            |delay, arrival| self.arrivals.entry(self.now + delay).or_default().push((1 - sender, arrival));
        if !stream_output.is_empty() {
            self.stream_write_count += 1;
            schedule(self.latency + STEP, Arrival::StreamBytes(stream_output));
        }
        for packet in packets {
            self.packet_count += 1;
            let [is_lost, is_duplicated, is_late] = [(); 3].map(|()| self.rng.random_bool(self.fault_probability));
            if self.drop_counts[sender] > 0 {
                self.drop_counts[sender] -= 1;
            } else if !is_lost && packet.len() <= self.max_packet_bytes {
                if is_duplicated || is_late {
                    schedule(self.latency * self.rng.random_range(1..100), Arrival::Packet(packet.clone()));
                }
                if !is_late {
                    schedule(self.latency, Arrival::Packet(packet));
                }
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_micros() / STEP.as_micros() {
            self.now += STEP;
            for (index, arrival) in self.arrivals.remove(&self.now).unwrap_or_default() {
                let (link, input) = (&mut self.links[index], &mut self.received[index]);
                match arrival {
                    Arrival::Packet(packet) => {
                        link.handle_packet(self.now, get_address(1 - index), &packet, input).map(drop)
                    }
                    Arrival::StreamBytes(bytes) => link.handle_stream_bytes(self.now, &bytes, input),
                }
                .unwrap();
            }
            for index in [DIALER, ACCEPTOR] {
                if self.links[index].get_deadline().is_some_and(|deadline| deadline <= self.now) {
                    self.send_bytes(index, 0);
                }
            }
        }
    }

    /// Returns the time until each side has exactly what the other has sent.
    #[track_caller]
    fn wait_for_delivery(&mut self) -> Duration {
        let start = self.now;
        while (0..2).any(|index| self.received[index].len() < self.sent[1 - index].len()) {
            assert!(self.now - start < Duration::from_secs(10), "bytes were not delivered");
            self.run_for(STEP);
        }
        assert!((0..2).all(|index| self.received[index].split() == std::mem::take(&mut self.sent[1 - index])));
        self.now - start
    }

    /// Runs requests and replies that are 300 ms apart, and returns the longest time that one took.
    fn run_exchanges(&mut self, exchange_count: usize) -> Duration {
        let mut max_duration = Duration::ZERO;
        for _ in 0..exchange_count {
            let durations = [DIALER, ACCEPTOR].map(|sender| {
                self.send_bytes(sender, 1250);
                self.wait_for_delivery()
            });
            max_duration = max_duration.max(durations.iter().sum());
            self.run_for(Duration::from_millis(300));
        }
        max_duration
    }
}

/// QUIC changes its keys within the first 1,000 packets.
#[test]
fn request_and_reply_take_two_packets() {
    let mut pair = Pair::connect();
    assert_eq!(pair.run_exchanges(1500), 2 * LATENCY);
    assert_eq!((pair.packet_count, pair.stream_write_count), (3000, 0));
}

#[test]
fn data_without_a_reply_takes_one_acknowledgement() {
    let mut pair = Pair::connect();
    for index in 0..100 {
        pair.send_bytes(index % 2, 100);
        pair.run_for(Duration::from_millis(125));
    }
    assert_eq!((pair.wait_for_delivery(), pair.packet_count), (Duration::ZERO, 200));
}

#[test]
fn lost_request_or_reply_costs_one_timeout_and_one_round_trip() {
    for drop_counts in [[1, 0], [0, 1]] {
        let mut pair = Pair::connect();
        for max_duration in [50, 16].map(Duration::from_millis) {
            pair.drop_counts = drop_counts;
            let duration = pair.run_exchanges(1);
            assert!(duration <= max_duration && pair.stream_write_count == 0, "duration={duration:?}");
        }
    }
}

#[test]
fn slow_reply_takes_no_further_packet_and_a_stall_is_no_loss() {
    let mut pair = Pair::connect();
    for (sender, pause_ms) in [(DIALER, 35), (ACCEPTOR, 300)] {
        pair.send_bytes(sender, 100);
        pair.run_for(Duration::from_millis(pause_ms));
    }
    assert_eq!(pair.packet_count, 2);
    pair.latency = Duration::from_millis(500);
    pair.run_exchanges(1);
    assert_eq!(pair.get_acknowledgement_delays(), [AcknowledgementDelay::Long; 2]);
}

#[test]
fn loss_shortens_the_timers_of_both_sides_for_one_window() {
    let mut pair = Pair::connect();
    pair.drop_counts = [1, 0];
    pair.run_exchanges(1);
    assert_eq!(pair.get_acknowledgement_delays(), [AcknowledgementDelay::Short; 2]);
    (10..LOSS_WINDOW_PACKET_COUNT).for_each(|_| pair.traffic.iter().for_each(TrafficMonitor::record_packet));
    pair.run_exchanges(10);
    assert_eq!(pair.get_acknowledgement_delays(), [AcknowledgementDelay::Long; 2]);
}

#[test]
fn queueing_delay_excludes_the_latency_of_the_path() {
    let mut pair = Pair::connect();
    pair.latency = 5 * LATENCY;
    pair.run_exchanges(50);
    assert!(pair.links[DIALER].get_queueing_delay().abs_diff(8 * LATENCY) < STEP);
    pair.run_exchanges(400);
    assert!(pair.links[DIALER].get_queueing_delay() < STEP);
}

#[test]
fn loss_that_a_later_packet_reveals_costs_one_round_trip() {
    let mut pair = Pair::connect();
    pair.drop_counts = [1, 0];
    pair.send_bytes(DIALER, 3 * SEGMENT_BYTES);
    assert_eq!(pair.wait_for_delivery(), 3 * LATENCY);
}

#[test]
fn uses_tcp_while_udp_is_blocked_and_returns_to_it_later() {
    let connected_pair = Pair::connect();
    connected_pair.traffic.iter().for_each(TrafficMonitor::record_loss);
    for mut pair in [Pair::new(0), connected_pair] {
        pair.max_packet_bytes = 0;
        assert!(pair.run_exchanges(1) < Duration::from_millis(100));
        assert_eq!(pair.run_exchanges(100), 2 * (LATENCY + STEP));
        assert!(pair.packet_count < 60 && !pair.is_using_datagrams(), "packet_count={}", pair.packet_count);
        pair.max_packet_bytes = SEGMENT_BYTES;
        pair.run_exchanges(150);
        assert!(pair.is_using_datagrams());
    }
}

#[test]
fn first_link_that_loses_udp_shortens_the_timers_of_the_others() {
    let mut pair = Pair::connect();
    pair.max_packet_bytes = 0;
    assert!(pair.run_exchanges(1) < Duration::from_millis(160));
    assert_eq!(pair.get_acknowledgement_delays(), [AcknowledgementDelay::Short; 2]);
}

#[test]
fn uses_tcp_only_while_it_is_busy() {
    let mut pair = Pair::connect();
    for _ in 0..1000 {
        pair.send_bytes(DIALER, 1000);
        pair.wait_for_delivery();
    }
    assert!(pair.stream_write_count >= 800, "stream_write_count={}", pair.stream_write_count);
    pair.run_exchanges(2);
    pair.stream_write_count = 0;
    assert_eq!((pair.run_exchanges(10), pair.stream_write_count), (2 * LATENCY, 0));
}

#[test]
fn adapts_to_a_path_that_drops_large_packets() {
    let mut pair = Pair::connect();
    pair.max_packet_bytes = 1200;
    assert!(pair.run_exchanges(50) < Duration::from_millis(200));
    assert!(pair.run_exchanges(50) <= 2 * (LATENCY + STEP));
}

#[test]
fn stops_probing_once_it_has_measured_a_longer_round_trip() {
    let mut pair = Pair::connect();
    pair.latency = Duration::from_millis(100);
    pair.run_exchanges(10);
    (pair.packet_count, pair.stream_write_count) = (0, 0);
    pair.run_exchanges(50);
    assert_eq!((pair.packet_count, pair.stream_write_count), (100, 0));
}

#[test]
fn delivers_exactly_the_sent_bytes_under_random_faults() {
    for seed in 0..100 {
        let mut pair = Pair::new(seed);
        for _ in 0..100 {
            pair.fault_probability = [0.0, 0.01, 0.1, 0.4, 1.0][pair.rng.random_range(0..5)];
            for _ in 0..pair.rng.random_range(1..8) {
                let max_bytes = if pair.rng.random_bool(0.05) { 40_000 } else { 2000 };
                let (sender, byte_count) = (pair.rng.random_range(0..2), pair.rng.random_range(1..max_bytes));
                pair.send_bytes(sender, byte_count);
                let pause = STEP * pair.rng.random_range(0..30);
                pair.run_for(pause);
            }
            pair.wait_for_delivery();
        }
    }
}

#[test]
fn uses_no_datagram_of_a_quic_session_that_tls_has_not_confirmed() {
    let mut pair = Pair::new(0);
    for _ in 0..100 {
        pair.run_for(STEP);
        for arrival in pair.arrivals.values_mut().flatten() {
            if let (ACCEPTOR, Arrival::StreamBytes(binding_record)) = arrival {
                *binding_record.last_chunk_mut().unwrap() = [0; 16];
            }
        }
    }
    pair.send_bytes(DIALER, 100);
    pair.run_for(5 * LATENCY);
    assert_eq!(pair.links.each_ref().map(Link::is_using_datagrams), [true, false]);
    assert!(pair.received[ACCEPTOR].is_empty());
}

#[test]
fn ignores_altered_packets() {
    let mut pair = Pair::connect();
    for byte_index in 0..100 {
        pair.send_bytes(DIALER, 100);
        if let Some((_, Arrival::Packet(packet))) = pair.arrivals.values_mut().flatten().last() {
            packet[byte_index] ^= 1 << (byte_index % 8);
        }
        assert!(pair.wait_for_delivery() > LATENCY);
    }
}

#[test]
fn arbitrary_records_give_an_error_or_bounded_buffers() {
    let mut pair = Pair::connect();
    let (mut channel, mut error_count) = (Channel::default(), 0);
    for _ in 0..100_000 {
        let bytes: Vec<u8> =
            (0..60).map(|_| [0, 0, 0, 1, 2, 0xff, pair.rng.random()][pair.rng.random_range(0..7)]).collect();
        let Ok((header, payload)) = postcard::take_from_bytes(&bytes) else { continue };
        error_count += usize::from(channel.handle_datagram(STEP, header, payload, &mut BytesMut::new()).is_err());
        assert!(channel.get_buffered_bytes() <= 128 << 10);
    }
    assert!(error_count > 0);
    let result = pair.links[ACCEPTOR].handle_stream_bytes(pair.now, &[0xff; 4], &mut BytesMut::new());
    assert!(matches!(result, Err(LinkError::OversizedRecord { .. })));
}
