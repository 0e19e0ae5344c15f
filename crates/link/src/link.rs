//! Joins a [`Channel`] to its two paths, and opens the QUIC path.
//!
//! The acceptor sends an invitation over TLS, and the dialer connects to the UDP port with the number of the TCP port. Each
//! side then sends its QUIC session's channel binding over TLS, so the datagrams have the identity and the rights of
//! that connection.

use std::{
    cell::RefCell,
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::{Buf, BytesMut};
use serde::{Deserialize, Serialize};
use vatline_model::{
    admin::stage_times::StageTime,
    append_encoded,
    client::{FRAME_HEADER_BYTES, append_frame, get_frame_length},
};

use crate::{
    Channel, Header, PathConfig, Paths, SegmentKind, TrafficMonitor,
    channel::MAX_RETAINED_BYTES,
    quic::{Binding, Invitation, QuicPath},
};

/// If both sides name this protocol in the TLS handshake, the connection carries a link instead of bare frames.
pub const ALPN_PROTOCOL: &[u8] = b"vatline-link/1";
/// The most data for one call of [`Link::transmit`].
pub const MAX_WRITE_BYTES: usize = 256 << 10;
/// For a [`Header`], and for the QUIC acknowledgement that shares its packet.
const RESERVED_BYTES: usize = 96;
const MAX_RECORD_BYTES: usize = RESERVED_BYTES + MAX_RETAINED_BYTES + MAX_WRITE_BYTES;

thread_local! {
    /// Where QUIC builds a packet. A buffer for each link would take most of the memory of an idle one.
    static PACKET_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// The other side has violated the protocol, and the connection must be closed.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("malformed link record: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("link record of record_bytes={record_bytes} exceeds max_record_bytes={MAX_RECORD_BYTES}")]
    OversizedRecord { record_bytes: usize },
    #[error("link segment has offset={offset}, above max_offset={max_offset}")]
    InvalidOffset { offset: u64, max_offset: u64 },
}

/// Why a UDP packet is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    Data,
    /// A bare acknowledgement, or a part of the handshake.
    Control,
    /// A probe or its reply.
    Repair,
}

/// A frame on the TLS connection. The order of the variants is part of the format.
#[derive(Serialize, Deserialize)]
enum Record {
    /// The rest of the frame is the payload.
    Segment(Header),
    Invitation(Invitation),
    Binding(Binding),
}

/// One side of a link. After any other call, [`Self::get_deadline`] can have changed.
pub struct Link {
    created_at: Instant,
    channel: Channel,
    quic: QuicPath,
    /// Decrypted bytes of the TLS connection that are not yet a whole record.
    partial_record: BytesMut,
    unsent_records: Vec<u8>,
    own_binding: Option<Binding>,
    remote_binding: Option<Binding>,
    is_bound: bool,
    /// QUIC has received a packet without a datagram, which it may need to answer.
    needs_flush: bool,
}

impl Link {
    pub fn new(now: Instant, config: PathConfig, traffic: TrafficMonitor) -> Self {
        Self {
            created_at: now,
            channel: Channel::new(traffic),
            quic: QuicPath::new(now, config),
            partial_record: BytesMut::new(),
            unsent_records: Vec::new(),
            own_binding: None,
            remote_binding: None,
            is_bound: false,
            needs_flush: false,
        }
    }

    /// Invites the dialer to open the QUIC path. The acceptor calls it once, after it has admitted the dialer.
    pub fn offer_datagrams(&mut self) {
        if let Some(invitation) = self.quic.create_invitation() {
            append_frame(&mut self.unsent_records, &Record::Invitation(invitation));
        }
    }

    /// Makes the next [`Self::transmit`] put all outstanding bytes on the TLS connection, before that is closed.
    pub fn disable_datagrams(&mut self) {
        self.channel.disable_datagrams();
    }

    pub fn is_using_datagrams(&self) -> bool {
        self.channel.is_using_datagrams()
    }

    /// See [`Channel::get_queueing_delay`].
    pub fn get_queueing_delay(&self) -> Duration {
        self.channel.get_queueing_delay()
    }

    /// See [`Channel::take_transit_time`].
    pub fn take_transit_time(&mut self) -> StageTime {
        self.channel.take_transit_time()
    }

    /// See [`Channel::is_awaiting_stream`].
    pub fn is_awaiting_stream(&self) -> bool {
        self.channel.is_awaiting_stream()
    }

    pub fn has_partial_record(&self) -> bool {
        !self.partial_record.is_empty()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.partial_record.len() + self.channel.get_buffered_bytes()
    }

    /// Frees the unused capacity of the buffers.
    pub fn release_buffers(&mut self) {
        self.channel.release_buffers();
        self.partial_record = self.partial_record[..].into();
    }

    /// Returns when [`Self::transmit`] is due without new data. It can be in the past.
    pub fn get_deadline(&mut self) -> Option<Instant> {
        if self.needs_flush || !self.unsent_records.is_empty() {
            return Some(self.created_at);
        }
        let channel_deadline = self.channel.get_deadline().map(|deadline| self.created_at + deadline);
        channel_deadline.into_iter().chain(self.quic.get_deadline()).min()
    }

    /// Takes decrypted `bytes` of the TLS connection, and appends the link's next bytes to `input`.
    pub fn handle_stream_bytes(&mut self, now: Instant, bytes: &[u8], input: &mut BytesMut) -> Result<(), LinkError> {
        if self.partial_record.is_empty() {
            let consumed_bytes = self.handle_records(now, bytes, input)?;
            self.partial_record.extend_from_slice(&bytes[consumed_bytes..]);
        } else {
            let mut records = std::mem::take(&mut self.partial_record);
            records.extend_from_slice(bytes);
            let consumed_bytes = self.handle_records(now, &records, input)?;
            records.advance(consumed_bytes);
            self.partial_record = records;
        }
        Ok(())
    }

    /// Handles the whole records at the start of `bytes`, and returns their size.
    fn handle_records(&mut self, now: Instant, bytes: &[u8], input: &mut BytesMut) -> Result<usize, LinkError> {
        let mut offset = 0;
        while let Some(record_bytes) = get_frame_length(&bytes[offset..]) {
            if record_bytes > MAX_RECORD_BYTES {
                return Err(LinkError::OversizedRecord { record_bytes });
            }
            let Some(record) = bytes[offset + FRAME_HEADER_BYTES..].get(..record_bytes) else { break };
            match postcard::take_from_bytes(record)? {
                (Record::Segment(header), payload) => {
                    self.channel.handle_stream_segment(now - self.created_at, header, payload, input)?
                }
                (Record::Invitation(invitation), _) => {
                    self.quic.accept_invitation(now, invitation);
                    self.needs_flush = true;
                }
                (Record::Binding(binding), _) => {
                    self.remote_binding = Some(binding);
                    self.receive_datagrams(now, input)?;
                }
            }
            offset += FRAME_HEADER_BYTES + record_bytes;
        }
        Ok(offset)
    }

    /// Takes a UDP packet from anyone, and appends the link's next bytes to `input`. Returns true if it has delivered or
    /// acknowledged bytes, which shows that the other side is alive.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &[u8],
        input: &mut BytesMut,
    ) -> Result<bool, LinkError> {
        self.quic.handle_packet(now, source, packet);
        self.needs_flush = true;
        self.receive_datagrams(now, input)
    }

    /// Like [`Channel::transmit`]. It appends to `stream_output` what must be written to the TLS connection.
    pub fn transmit(
        &mut self,
        now: Instant,
        data: &[u8],
        stream_output: &mut Vec<u8>,
        send_packet: impl FnMut(PacketKind, SocketAddr, &[u8]),
    ) {
        assert!(data.len() <= MAX_WRITE_BYTES, "data_bytes={} exceeds max_write_bytes={MAX_WRITE_BYTES}", data.len());
        stream_output.append(&mut self.unsent_records);
        let mut paths = Outputs { now, quic: &mut self.quic, stream_output, send_packet, has_flushed: false };
        self.channel.transmit(now - self.created_at, data, &mut paths);
        if !paths.has_flushed && (self.needs_flush || data.is_empty() || !self.channel.is_using_datagrams()) {
            paths.flush_packets(PacketKind::Control);
        }
        self.needs_flush = false;
    }

    /// Until the bindings match, datagrams wait in QUIC's bounded queue.
    fn receive_datagrams(&mut self, now: Instant, input: &mut BytesMut) -> Result<bool, LinkError> {
        if !self.is_bound {
            self.compare_bindings();
        }
        let mut has_advanced = false;
        while self.is_bound
            && let Some(datagram) = self.quic.poll_datagram()
        {
            let (header, payload) = postcard::take_from_bytes(&datagram)?;
            self.needs_flush = false;
            has_advanced |= self.channel.handle_datagram(now - self.created_at, header, payload, input)?;
        }
        Ok(has_advanced)
    }

    fn compare_bindings(&mut self) {
        self.own_binding = self.own_binding.or_else(|| {
            let exported = self.quic.export_binding();
            exported.inspect(|binding| append_frame(&mut self.unsent_records, &Record::Binding(*binding)))
        });
        if self.own_binding.is_some() && self.own_binding == self.remote_binding {
            self.is_bound = true;
            self.channel.enable_datagrams();
        }
    }
}

struct Outputs<'a, SendPacket> {
    now: Instant,
    quic: &'a mut QuicPath,
    stream_output: &'a mut Vec<u8>,
    send_packet: SendPacket,
    has_flushed: bool,
}

impl<SendPacket: FnMut(PacketKind, SocketAddr, &[u8])> Outputs<'_, SendPacket> {
    fn flush_packets(&mut self, kind: PacketKind) {
        self.has_flushed = true;
        let send_packet = |destination, packet: &[u8]| (self.send_packet)(kind, destination, packet);
        PACKET_BUFFER.with_borrow_mut(|buffer| self.quic.flush_packets(self.now, buffer, send_packet));
    }
}

impl<SendPacket: FnMut(PacketKind, SocketAddr, &[u8])> Paths for Outputs<'_, SendPacket> {
    fn get_max_payload_bytes(&mut self) -> usize {
        self.quic.get_max_datagram_bytes().saturating_sub(RESERVED_BYTES)
    }

    fn send_datagram(&mut self, header: Header, payload: &[u8]) -> bool {
        if self.quic.is_blocked() {
            self.flush_packets(PacketKind::Repair);
        }
        let mut datagram = Vec::with_capacity(RESERVED_BYTES + payload.len());
        append_encoded(&mut datagram, &header);
        datagram.extend_from_slice(payload);
        let is_queued = self.quic.queue_datagram(datagram);
        self.flush_packets(match header.kind {
            SegmentKind::Probe | SegmentKind::ProbeReply => PacketKind::Repair,
            _ if payload.is_empty() => PacketKind::Control,
            _ => PacketKind::Data,
        });
        is_queued && !self.quic.is_blocked()
    }

    fn send_on_stream(&mut self, header: Header, parts: [&[u8]; 2]) {
        let output = &mut *self.stream_output;
        let start = output.len();
        append_frame(output, &Record::Segment(header));
        parts.iter().for_each(|part| output.extend_from_slice(part));
        let record_bytes = (output.len() - start - FRAME_HEADER_BYTES) as u32;
        output[start..][..FRAME_HEADER_BYTES].copy_from_slice(&record_bytes.to_le_bytes());
    }
}
