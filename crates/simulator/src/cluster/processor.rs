//! The one core of a node, which its network uses too.
//!
//! Without it a simulated node handles any number of frames and turns at once, so no overload can sustain itself.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::draw_duration;

/// The host takes the core away about this often.
const MEAN_STALL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub struct ProcessorCosts {
    /// For each frame, request or response, at its sender and again at its receiver.
    pub frame_time: Duration,
    /// For a packet without a new frame, at each end.
    pub transport_packet_time: Duration,
    /// For each byte of a frame, at each end. It stands for encoding, encryption, validation and replication.
    pub byte_time: Duration,
    pub sync_time: Duration,
    /// For each execution on the protocol thread, also one that is discarded or refused afterwards.
    pub execution_time: Duration,
    /// The duration of a stall is log-uniform up to this.
    pub max_stall_time: Duration,
}

impl ProcessorCosts {
    /// Fitted to 600 one-core virtual machines, with executions as a part of `byte_time`;
    /// see `journal/decisions/performance/large-cluster.md`.
    pub const SMALL_MACHINE: Self = Self {
        frame_time: Duration::from_micros(240),
        transport_packet_time: Duration::from_micros(110),
        byte_time: Duration::from_nanos(60),
        sync_time: Duration::from_micros(60),
        execution_time: Duration::ZERO,
        max_stall_time: Duration::from_millis(32),
    };

    /// Returns the costs of a node with `1 / slowdown` of a core of a large machine;
    /// see `journal/decisions/testing/simulated-cpu-time.md`.
    pub fn for_large_machine(slowdown: u32) -> Self {
        Self {
            frame_time: Duration::from_micros(14) * slowdown,
            transport_packet_time: Duration::from_micros(7) * slowdown,
            byte_time: Duration::from_nanos(10) * slowdown,
            sync_time: Duration::from_micros(5) * slowdown,
            execution_time: Duration::from_micros(14) * slowdown,
            max_stall_time: Duration::from_millis(1),
        }
    }
}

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
    pub costs: ProcessorCosts,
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
            costs: ProcessorCosts::SMALL_MACHINE,
            rng,
            cost_percent,
            busy_until: now,
            next_stall_at: now + stall_delay,
        }
    }

    pub(super) fn add_steal_time(&mut self, steal_percent: u16) {
        self.cost_percent = self.cost_percent * (100 + u32::from(steal_percent)) / 100;
    }

    pub(super) fn busy_until(&self) -> Duration {
        self.busy_until
    }

    pub(super) fn receive_frame(&mut self, now: Duration, byte_count: usize) {
        self.usage.received_count += 1;
        self.add_work(now, self.costs.frame_time + self.costs.byte_time * byte_count as u32);
    }

    /// For bytes that are read together with an earlier frame.
    pub(super) fn receive_bytes(&mut self, now: Duration, byte_count: usize) {
        self.add_work(now, self.costs.byte_time * byte_count as u32);
    }

    /// Returns the time at which the frame leaves.
    pub(super) fn send_frame(&mut self, now: Duration, byte_count: usize) -> Duration {
        self.usage.sent_count += 1;
        self.add_work(now, self.costs.frame_time + self.costs.byte_time * byte_count as u32)
    }

    /// Returns the time at which the packet has been sent or received.
    pub(super) fn handle_transport_packet(&mut self, now: Duration) -> Duration {
        self.add_work(now, self.costs.transport_packet_time)
    }

    pub(super) fn sync_log(&mut self, now: Duration) {
        self.add_work(now, self.costs.sync_time);
    }

    /// Returns the time at which the work ends.
    pub(super) fn add_work(&mut self, now: Duration, time: Duration) -> Duration {
        while self.next_stall_at <= now {
            let stall_time = draw_duration(&mut self.rng, self.costs.max_stall_time / 32, self.costs.max_stall_time);
            self.busy_until = self.busy_until.max(self.next_stall_at) + stall_time;
            self.next_stall_at += self.rng.random_range(Duration::ZERO..MEAN_STALL_INTERVAL * 2);
        }
        let time = time * self.cost_percent / 100;
        self.usage.busy_time += time;
        self.busy_until = self.busy_until.max(now) + time;
        self.busy_until
    }
}
