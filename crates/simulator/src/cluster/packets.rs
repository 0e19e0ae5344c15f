//! Carries frames, requests and responses in packets, through the production [`Channel`] of each pair of hosts. A lost
//! packet then costs time instead of a frame, and acknowledgements and probes cost processor time.

use std::{collections::VecDeque, time::Duration};

use bytes::{Buf, BytesMut};
use rand::Rng;
use rustc_hash::FxHashMap;
use vatline_link::{Channel, Header, MAX_DATAGRAM_BYTES, Paths, TrafficMonitor};
use vatline_model::NodeId;

use super::{Cluster, Event, random_streams::Component};

/// TCP's retransmission timeout on a quiet connection, with the timers that a link sets.
const STREAM_REPAIR_TIME: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Host {
    Node(NodeId),
    Client(u64),
}

impl Host {
    pub(super) fn from_request_id(request_id: u64) -> Self {
        Self::Client(request_id % u64::from(super::CLIENT_CONNECTION_COUNT))
    }
}

/// The local and the remote host.
type Route = (Host, Host);

#[derive(Default)]
pub struct PacketNetwork {
    pub loss_probability: f64,
    /// Added to each packet that the host sends.
    pub delays: FxHashMap<Host, Duration>,
    /// Packets that carry a frame, a request or a response for the first time.
    pub data_packet_count: u64,
    /// Bare acknowledgements, probes and their replies.
    pub transport_packet_count: u64,
    traffic: FxHashMap<Host, TrafficMonitor>,
    ends: FxHashMap<Route, LinkEnd>,
}

#[derive(Default)]
struct LinkEnd {
    channel: Channel,
    timer_at: Option<Duration>,
    last_stream_arrival: Duration,
    /// The channel carries zeros. Each event happens when its number of bytes has arrived.
    expected: VecDeque<(usize, Event)>,
    input: BytesMut,
}

pub(super) struct Packet {
    header: Header,
    payload_bytes: usize,
    is_on_stream: bool,
}

pub(super) enum PacketEvent {
    Send { byte_count: usize, event: Event },
    Arrival(Packet),
    Timer,
}

struct Outgoing(Vec<Packet>);

impl Paths for Outgoing {
    fn get_max_payload_bytes(&mut self) -> usize {
        MAX_DATAGRAM_BYTES
    }

    fn send_datagram(&mut self, header: Header, payload: &[u8]) -> bool {
        self.0.push(Packet { header, payload_bytes: payload.len(), is_on_stream: false });
        true
    }

    fn send_on_stream(&mut self, header: Header, parts: [&[u8]; 2]) {
        self.0.push(Packet { header, payload_bytes: parts[0].len() + parts[1].len(), is_on_stream: true });
    }
}

impl PacketNetwork {
    fn get_end(&mut self, route: Route) -> &mut LinkEnd {
        self.ends.entry(route).or_insert_with(|| {
            let channel = Channel::new(self.traffic.entry(route.0).or_default().clone());
            let mut end = LinkEnd { channel, ..LinkEnd::default() };
            end.channel.enable_datagrams();
            end
        })
    }
}

impl Cluster {
    pub(super) fn handle_packet_event(&mut self, (local, remote): Route, event: PacketEvent) {
        let Self { packets: Some(packets), network, machines, events, streams, time: now, .. } = self else { return };
        let rng = streams.get_rng(Component::Link(local, remote));
        let now = *now;
        let mut processor = match local {
            Host::Node(node) => machines.get_mut(node).and_then(|machine| machine.processor.as_mut()),
            Host::Client(_) => None,
        };
        let mut data = Vec::new();
        match event {
            PacketEvent::Send { byte_count, event } => {
                packets.get_end((remote, local)).expected.push_back((byte_count, event));
                data = vec![0; byte_count];
            }
            PacketEvent::Arrival(Packet { header, payload_bytes, is_on_stream }) => {
                let (end, payload) = (packets.get_end((local, remote)), vec![0; payload_bytes]);
                let result = match is_on_stream {
                    true => end.channel.handle_stream_segment(now, header, &payload, &mut end.input),
                    false => end.channel.handle_datagram(now, header, &payload, &mut end.input).map(drop),
                };
                result.expect("a channel accepts the segments of its other side");
                // A frame is charged when it is delivered.
                if end.expected.front().is_none_or(|(byte_count, _)| *byte_count > end.input.len()) {
                    processor.as_mut().map(|processor| processor.handle_transport_packet(now));
                }
                while let Some((byte_count, event)) = end.expected.pop_front_if(|(count, _)| *count <= end.input.len())
                {
                    end.input.advance(byte_count);
                    events.push(now, event);
                }
            }
            PacketEvent::Timer => {}
        }

        let (mut outgoing, delay) = (Outgoing(Vec::new()), packets.delays.get(&local).copied().unwrap_or_default());
        let (loss_probability, end) = (packets.loss_probability, packets.get_end((local, remote)));
        end.channel.transmit(now, &data, &mut outgoing);
        let deadline = end.channel.get_deadline();
        if std::mem::replace(&mut end.timer_at, deadline) != deadline
            && let Some(deadline) = deadline
        {
            events.push(deadline, Event::Packet((local, remote), Box::new(PacketEvent::Timer)));
        }
        let (packet_count, data_packet_count) = (outgoing.0.len(), usize::from(!data.is_empty()));
        for (index, packet) in outgoing.0.into_iter().enumerate() {
            let processor = processor.as_mut().filter(|_| index >= data_packet_count);
            let departure = processor.map_or(now, |processor| processor.handle_transport_packet(now));
            let (mut arrival, is_lost) =
                (departure + delay + network.draw_latency(rng), rng.random_bool(loss_probability));
            if packet.is_on_stream {
                arrival = end.last_stream_arrival.max(arrival + STREAM_REPAIR_TIME * is_lost.into());
                end.last_stream_arrival = arrival;
            }
            if packet.is_on_stream || !is_lost {
                events.push(arrival, Event::Packet((remote, local), Box::new(PacketEvent::Arrival(packet))));
            }
        }
        packets.data_packet_count += data_packet_count as u64;
        packets.transport_packet_count += (packet_count - data_packet_count) as u64;
    }
}

impl Event {
    /// Returns the event that sends this one along `route`.
    pub(super) fn into_packet(self, route: Route, byte_count: usize) -> Self {
        Self::Packet(route, Box::new(PacketEvent::Send { byte_count, event: self }))
    }
}
