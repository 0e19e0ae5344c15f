//! Delivers one byte stream in each direction over two paths: datagrams, and a reliable stream.
//!
//! On a quiet connection, only a timer can find a lost packet. If every packet has a timer, every packet needs a prompt
//! acknowledgement, and half of all packets are bare ones. Here an exchange has one timer, on the side that began it:
//!
//! - A [`SegmentKind::Request`] starts its sender's timer, and is acknowledged within the [`AcknowledgementDelay`] that it names.
//! - Data that leaves within that delay carries the acknowledgement, and needs none itself. If it is lost, the other side's
//!   timer expires, or a later segment shows the gap.
//! - In both cases that side sends a [`SegmentKind::Probe`]. It and its reply each repeat the oldest unacknowledged bytes,
//!   so one round trip repairs a loss in either direction.
//! - After [`MAX_PROBE_COUNT`] probes without progress, both sides use the stream until a probe is answered again.
//!
//! A segment on the stream starts with all bytes that only datagrams have carried and that are not acknowledged, so it never
//! waits for a datagram.

use std::{mem, time::Duration};

use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use vatline_model::admin::stage_times::StageTime;

use crate::{
    LinkError,
    rate::RateMeter,
    reassembly::Reassembly,
    round_trip::{RoundTrip, get_timestamp_us},
    traffic::{AcknowledgementDelay, TrafficMonitor},
    transit::TransitMeter,
};

/// How late an event loop can fire a timer.
const TIMER_GRANULARITY: Duration = Duration::from_millis(2);
const MAX_PROBE_COUNT: u32 = 2;
/// A larger write is cheaper on the stream, where the kernel divides it.
const MAX_DATAGRAMS_PER_WRITE: usize = 8;
pub const MAX_RETAINED_BYTES: usize = 64 << 10;
/// While datagrams do not arrive, the interval between probes doubles within these bounds.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentKind {
    /// Needs no answer.
    Plain,
    Request,
    /// Is answered at once, on the same path.
    Probe,
    ProbeReply,
}

/// Offsets count the bytes of one direction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub kind: SegmentKind,
    payload_offset: u64,
    /// The end of all that the sender has sent.
    sent_end: u64,
    /// The sender can repeat this many bytes before `sent_end`. Earlier ones are acknowledged or on the stream.
    retained_bytes: u32,
    /// The end of all that the sender has received in order.
    received_end: u64,
    timestamp_us: u32,
    echo_us: Option<u32>,
    acknowledgement_delay: AcknowledgementDelay,
    /// A datagram of the recipient has been found lost since the sender's last segment.
    reports_loss: bool,
}

/// Carries segments to the other side's [`Channel`].
pub trait Paths {
    fn get_max_payload_bytes(&mut self) -> usize;
    /// Returns false if congestion control has held the datagram back.
    fn send_datagram(&mut self, header: Header, payload: &[u8]) -> bool;
    /// The payload is the concatenation of `parts`.
    fn send_on_stream(&mut self, header: Header, parts: [&[u8]; 2]);
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum DatagramState {
    #[default]
    Disabled,
    Working,
    Failed {
        retry_at: Duration,
        retry_interval: Duration,
    },
}

/// One side. Times are monotonic, from any origin.
#[derive(Default)]
pub struct Channel {
    datagram_state: DatagramState,
    round_trip: RoundTrip,
    transit: TransitMeter,
    traffic: TrafficMonitor,
    has_unreported_loss: bool,

    sent_end: u64,
    /// The bytes before `sent_end` that only datagrams have carried, and that are not acknowledged.
    retained: Vec<u8>,
    acknowledged_end: u64,
    /// The end of this side's last request.
    request_end: u64,
    rate: RateMeter,

    received: Reassembly,
    /// The highest `received_end` that this side has sent.
    reported_end: u64,
    remote_request_end: u64,
    remote_acknowledgement_delay: AcknowledgementDelay,
    remote_sent_end: u64,
    remote_retained_start: u64,
    /// The bytes before this offset were sent earlier than a segment that has arrived.
    overtaken_end: u64,
    /// The start of the last gap that caused a probe.
    probed_gap_start: Option<u64>,

    acknowledge_at: Option<Duration>,
    probe_at: Option<Duration>,
    /// The timeouts since the last progress.
    timeout_count: u32,
    owes_datagram_reply: bool,
    owes_stream_reply: bool,
}

impl Channel {
    pub fn new(traffic: TrafficMonitor) -> Self {
        Self { traffic, ..Self::default() }
    }

    /// Returns by how much recent round trips exceed those of the idle path.
    pub fn get_queueing_delay(&self) -> Duration {
        self.round_trip.get_queueing_delay()
    }

    /// Returns the time from write to read of the bytes that have arrived since the last call.
    pub fn take_transit_time(&mut self) -> StageTime {
        self.transit.take_total()
    }

    pub fn enable_datagrams(&mut self) {
        self.datagram_state = DatagramState::Working;
    }

    /// Makes the next [`Self::transmit`] put all outstanding bytes on the stream.
    pub fn disable_datagrams(&mut self) {
        self.datagram_state = DatagramState::Disabled;
        self.owes_stream_reply |= !self.retained.is_empty();
    }

    pub fn is_using_datagrams(&self) -> bool {
        self.datagram_state == DatagramState::Working
    }

    /// Returns true if the other side has reported that the next bytes are on the stream, so that no datagram can bring them.
    pub fn is_awaiting_stream(&self) -> bool {
        self.remote_retained_start > self.received.end
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.retained.len() + self.received.early_bytes
    }

    pub fn release_buffers(&mut self) {
        self.retained.shrink_to_fit();
    }

    /// Returns when [`Self::transmit`] is due without new data. It can be in the past.
    pub fn get_deadline(&self) -> Option<Duration> {
        if self.owes_datagram_reply || self.owes_stream_reply || self.has_new_gap() {
            return Some(Duration::ZERO);
        }
        self.acknowledge_at.into_iter().chain(self.probe_at).min()
    }

    /// Appends the bytes that are now in order to `input`. Returns true if either direction has advanced.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        header: Header,
        payload: &[u8],
        input: &mut BytesMut,
    ) -> Result<bool, LinkError> {
        self.traffic.record_packet();
        self.owes_datagram_reply |= header.kind == SegmentKind::Probe;
        if let (SegmentKind::ProbeReply, DatagramState::Failed { .. }) = (header.kind, self.datagram_state) {
            self.datagram_state = DatagramState::Working;
        }
        self.handle_segment(now, header, payload, input)
    }

    /// Appends the new bytes to `input`.
    pub fn handle_stream_segment(
        &mut self,
        now: Duration,
        header: Header,
        payload: &[u8],
        input: &mut BytesMut,
    ) -> Result<(), LinkError> {
        if header.payload_offset > self.received.end {
            return Err(LinkError::InvalidOffset { offset: header.payload_offset, max_offset: self.received.end });
        }
        if header.kind == SegmentKind::Probe {
            self.owes_stream_reply = true;
            self.record_datagram_failure(now);
        }
        self.handle_segment(now, header, payload, input).map(drop)
    }

    /// Sends `data`, which can be empty, and whatever else is due.
    pub fn transmit(&mut self, now: Duration, data: &[u8], paths: &mut impl Paths) {
        let is_busy = self.rate.record_write(now, data.len(), &self.traffic);
        let remaining = if is_busy { data } else { self.send_datagrams(now, data, paths) };
        if mem::take(&mut self.owes_stream_reply) || !remaining.is_empty() {
            self.send_on_stream(now, SegmentKind::Plain, remaining, paths);
        }

        let mut needs_probe = self.has_new_gap();
        if needs_probe {
            self.probed_gap_start = Some(self.received.end);
        }
        if self.probe_at.take_if(|probe_at| *probe_at <= now).is_some() {
            self.timeout_count += 1;
            needs_probe = self.timeout_count <= MAX_PROBE_COUNT;
            if !needs_probe {
                // The reply on the stream brings all that the timer was waiting for.
                self.send_on_stream(now, SegmentKind::Probe, &[], paths);
                (self.request_end, self.remote_sent_end) = (0, 0);
                self.record_datagram_failure(now);
            }
        }
        if let DatagramState::Failed { retry_at, retry_interval } = &mut self.datagram_state
            && *retry_at <= now
            && !data.is_empty()
        {
            (*retry_at, *retry_interval) = (now + *retry_interval, MAX_RETRY_INTERVAL.min(2 * *retry_interval));
            needs_probe = true;
        }

        if mem::take(&mut self.owes_datagram_reply) {
            self.repeat_oldest_bytes(now, SegmentKind::ProbeReply, paths);
        }
        if needs_probe {
            self.repeat_oldest_bytes(now, SegmentKind::Probe, paths);
        }
        if self.acknowledge_at.is_some_and(|acknowledge_at| acknowledge_at <= now) {
            let header = self.create_header(now, SegmentKind::Plain, self.sent_end);
            paths.send_datagram(header, &[]);
        }
        self.update_timers(now);
    }

    fn handle_segment(
        &mut self,
        now: Duration,
        header: Header,
        payload: &[u8],
        input: &mut BytesMut,
    ) -> Result<bool, LinkError> {
        if header.received_end > self.sent_end {
            return Err(LinkError::InvalidOffset { offset: header.received_end, max_offset: self.sent_end });
        }
        let round_trip = self.round_trip.record_timestamps(now, header.timestamp_us, header.echo_us);
        self.transit.record_segment(now, header.timestamp_us, round_trip, payload.len());
        let (had_open_request, had_gap) = (self.has_open_request(), self.has_gap());
        let has_acknowledged = header.received_end > self.acknowledged_end;
        self.acknowledged_end = self.acknowledged_end.max(header.received_end);
        self.retained.drain(..header.received_end.saturating_sub(self.get_retained_start()) as usize);

        let previous_end = self.received.end;
        self.received.insert_segment(header.payload_offset, payload, input);
        let has_delivered = self.received.end > previous_end;
        self.remote_sent_end = self.remote_sent_end.max(header.sent_end);
        let is_repeat = matches!(header.kind, SegmentKind::Probe | SegmentKind::ProbeReply);
        // A timeout alone can come from a slow receiver. A repetition that brings new bytes cannot.
        self.has_unreported_loss |= is_repeat && has_delivered;
        if header.reports_loss || (is_repeat && has_delivered) {
            self.traffic.record_loss();
        }
        self.overtaken_end = self.overtaken_end.max(if is_repeat { header.sent_end } else { header.payload_offset });
        let retained_start = header.sent_end.saturating_sub(header.retained_bytes.into());
        self.remote_retained_start = self.remote_retained_start.max(retained_start);
        if header.kind == SegmentKind::Request {
            self.remote_request_end = self.remote_request_end.max(header.sent_end);
            self.remote_acknowledgement_delay = header.acknowledgement_delay;
        }

        if (had_open_request && has_acknowledged) || (had_gap && has_delivered) {
            (self.probe_at, self.timeout_count) = (None, 0);
        }
        self.update_timers(now);
        Ok(has_acknowledged || has_delivered)
    }

    /// Returns the part of `data` that it has not sent.
    fn send_datagrams<'a>(&mut self, now: Duration, data: &'a [u8], paths: &mut impl Paths) -> &'a [u8] {
        if data.is_empty() || !self.is_using_datagrams() || self.retained.len() + data.len() > MAX_RETAINED_BYTES {
            return data;
        }
        let max_payload_bytes = paths.get_max_payload_bytes();
        if data.len() > MAX_DATAGRAMS_PER_WRITE * max_payload_bytes {
            return data;
        }
        let mut payload_offset = self.sent_end;
        self.retained.extend_from_slice(data);
        self.sent_end += data.len() as u64;
        let is_remote_timer_running = self.remote_request_end > self.reported_end;
        let mut kind = SegmentKind::Plain;
        if !is_remote_timer_running {
            (kind, self.request_end) = (SegmentKind::Request, self.sent_end);
        }
        for payload in data.chunks(max_payload_bytes) {
            let header = self.create_header(now, kind, payload_offset);
            if !paths.send_datagram(header, payload) {
                self.send_on_stream(now, SegmentKind::Plain, &[], paths);
                break;
            }
            payload_offset += payload.len() as u64;
        }
        &[]
    }

    fn send_on_stream(&mut self, now: Duration, mut kind: SegmentKind, data: &[u8], paths: &mut impl Paths) {
        let (payload_offset, retained) = (self.get_retained_start(), mem::take(&mut self.retained));
        self.sent_end += data.len() as u64;
        // The datagram that asked for an acknowledgement may not arrive.
        if kind == SegmentKind::Plain && self.request_end > payload_offset {
            (kind, self.request_end) = (SegmentKind::Request, self.sent_end);
        }
        paths.send_on_stream(self.create_header(now, kind, payload_offset), [&retained, data]);
    }

    fn repeat_oldest_bytes(&mut self, now: Duration, kind: SegmentKind, paths: &mut impl Paths) {
        let header = self.create_header(now, kind, self.get_retained_start());
        let payload_bytes = self.retained.len().min(paths.get_max_payload_bytes());
        if !paths.send_datagram(header, &self.retained[..payload_bytes]) && !self.retained.is_empty() {
            self.send_on_stream(now, SegmentKind::Plain, &[], paths);
        }
    }

    fn create_header(&mut self, now: Duration, kind: SegmentKind, payload_offset: u64) -> Header {
        (self.reported_end, self.acknowledge_at) = (self.received.end, None);
        Header {
            kind,
            payload_offset,
            sent_end: self.sent_end,
            retained_bytes: self.retained.len() as u32,
            received_end: self.received.end,
            timestamp_us: get_timestamp_us(now),
            echo_us: self.round_trip.take_echo_us(now),
            acknowledgement_delay: self.traffic.get_acknowledgement_delay(),
            reports_loss: mem::take(&mut self.has_unreported_loss),
        }
    }

    fn update_timers(&mut self, now: Duration) {
        if self.remote_request_end.min(self.received.end) > self.reported_end {
            self.acknowledge_at.get_or_insert(now + self.remote_acknowledgement_delay.get_duration());
        }
        if !self.has_open_request() && !self.has_gap() {
            (self.probe_at, self.timeout_count) = (None, 0);
        } else if self.probe_at.is_none() {
            let round_trip_time = self.round_trip.get_upper_estimate() + TIMER_GRANULARITY;
            let acknowledgement_delay = self.traffic.get_acknowledgement_delay().get_duration();
            self.probe_at = Some(now + acknowledgement_delay + round_trip_time * (1 << self.timeout_count));
        }
    }

    fn record_datagram_failure(&mut self, now: Duration) {
        if self.is_using_datagrams() {
            self.datagram_state = DatagramState::Failed { retry_at: now, retry_interval: MIN_RETRY_INTERVAL };
        }
    }

    fn get_retained_start(&self) -> u64 {
        self.sent_end - self.retained.len() as u64
    }

    fn has_open_request(&self) -> bool {
        self.request_end > self.acknowledged_end
    }

    /// Returns true if the next bytes were sent only in a datagram, which has not arrived.
    fn has_gap(&self) -> bool {
        (self.remote_retained_start..self.remote_sent_end).contains(&self.received.end)
    }

    /// The later datagrams of a write are not missing merely because its first has arrived.
    fn has_new_gap(&self) -> bool {
        self.has_gap() && self.overtaken_end > self.received.end && self.probed_gap_start != Some(self.received.end)
    }
}
