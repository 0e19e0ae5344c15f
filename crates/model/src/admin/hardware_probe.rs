//! Measurements of a node's network, disk and cores that bypass all of its queues. Benchmarks derive their limit from them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The longest time for which one probe can be open.
pub const MAX_PROBE_DURATION_MS: u64 = 3_600_000;

/// A node has at most one probe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeRequest {
    /// Replaces the node's probe with one that echoes the packets with `id`, and ends after `duration_ms`. Answered with its UDP port.
    Open { id: u64, duration_ms: u64 },
    /// Starts the measurements, against the open probes of these members. Answered with `null`.
    Start { id: u64, peer_ports: BTreeMap<NodeId, u16> },
    /// Ends the measurements, but not the echoes. Answered with a [`ProbeReport`].
    Finish { id: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProbeReport {
    /// Of one UDP packet to a peer and back.
    pub round_trips_us: Vec<u32>,
    pub lost_packet_count: u64,
    /// Of one write and sync of 4 KiB in the data directory.
    pub syncs_us: Vec<u32>,
    /// `None` if the operating system does not report them.
    pub core_times: Option<CoreTimes>,
}

/// The time of the cores on which the node may run, whichever process has used it, in clock ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreTimes {
    pub user: u64,
    /// With interrupts.
    pub kernel: u64,
    /// Idle with a disk request pending.
    pub disk_wait: u64,
    pub idle: u64,
    pub steal: u64,
}
