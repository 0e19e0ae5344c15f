//! The single core of a small virtual machine, whose network uses that core.
//!
//! Without it a simulated node handles any number of frames at once, so no overload can sustain itself. The costs were
//! fitted to measurements on 600 such machines; see `journal/large-cluster.md`.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::draw_duration;

/// For each frame, request or response, at its sender and again at its receiver.
const FRAME_TIME: Duration = Duration::from_micros(240);
/// For a packet without a new frame, at each end.
const TRANSPORT_PACKET_TIME: Duration = Duration::from_micros(110);
/// Stands for everything that grows with the content: encoding, encryption and execution.
const BYTE_TIME: Duration = Duration::from_nanos(60);
const SYNC_TIME: Duration = Duration::from_micros(60);
/// The host takes the core away about this often, for a log-uniform time of up to `MAX_STALL_TIME`.
const MEAN_STALL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_STALL_TIME: Duration = Duration::from_millis(32);

/// What a processor has done since it was created.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub busy_time: Duration,
    pub received_count: u64,
    pub sent_count: u64,
}

/// Serves its work in order of arrival.
pub struct Processor {
    pub usage: Usage,
    /// The cost of each byte that it sends or receives.
    pub byte_time: Duration,
    rng: SmallRng,
    /// Scales every cost.
    cost_percent: u32,
    busy_until: Duration,
    next_stall_at: Duration,
}

impl Processor {
    pub fn new(seed: u64, now: Duration) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (cost_percent, stall_delay) =
            (rng.random_range(80..=120), rng.random_range(Duration::ZERO..MEAN_STALL_INTERVAL));
        Self {
            usage: Usage::default(),
            byte_time: BYTE_TIME,
            rng,
            cost_percent,
            busy_until: now,
            next_stall_at: now + stall_delay,
        }
    }

    pub(super) fn busy_until(&self) -> Duration {
        self.busy_until
    }

    pub(super) fn receive_frame(&mut self, now: Duration, byte_count: usize) {
        self.usage.received_count += 1;
        self.add_work(now, FRAME_TIME + self.byte_time * byte_count as u32);
    }

    /// For bytes that are read together with an earlier frame.
    pub(super) fn receive_bytes(&mut self, now: Duration, byte_count: usize) {
        self.add_work(now, self.byte_time * byte_count as u32);
    }

    /// Returns the time at which the frame leaves.
    pub(super) fn send_frame(&mut self, now: Duration, byte_count: usize) -> Duration {
        self.usage.sent_count += 1;
        self.add_work(now, FRAME_TIME + self.byte_time * byte_count as u32)
    }

    /// Returns the time at which the packet has been sent or received.
    pub(super) fn handle_transport_packet(&mut self, now: Duration) -> Duration {
        self.add_work(now, TRANSPORT_PACKET_TIME)
    }

    pub(super) fn sync_log(&mut self, now: Duration) {
        self.add_work(now, SYNC_TIME);
    }

    fn add_work(&mut self, now: Duration, time: Duration) -> Duration {
        while self.next_stall_at <= now {
            let stall_time = draw_duration(&mut self.rng, MAX_STALL_TIME / 32, MAX_STALL_TIME);
            self.busy_until = self.busy_until.max(self.next_stall_at) + stall_time;
            self.next_stall_at += self.rng.random_range(Duration::ZERO..MEAN_STALL_INTERVAL * 2);
        }
        let time = time * self.cost_percent / 100;
        self.usage.busy_time += time;
        self.busy_until = self.busy_until.max(now) + time;
        self.busy_until
    }
}
