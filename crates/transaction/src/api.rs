//! The types that cross the boundary between this layer and the node.

use std::time::Duration;

use bytes::Bytes;
use vatline_model::{
    ConnectionId, Engine, MemoryBudget, NodeId, Now, Placement, Reference, SessionId, TimelineId, Timelines,
    TransactionId,
    admin::transaction::TransactionRequest,
    client::{CallKind, ResponseBody},
};

use crate::{BackgroundJob, Fetched, JobId, PeerMessage, WatchRequest};

/// The time and the other layers of the node, borrowed for one call.
pub struct Host<'a> {
    pub now: Now,
    pub timelines: &'a mut dyn Timelines,
    pub placement: &'a mut dyn Placement,
    /// An engine of [`vatline_model::Lane::Inline`].
    pub engine: &'a mut dyn Engine,
    /// The code of this deploy may have written what the node can read, so earlier code must not execute.
    pub required_deploy: vatline_model::DeployNumber,
}

impl Host<'_> {
    pub(crate) fn has_required_deploy(&self) -> bool {
        self.engine.get_deploy() >= self.required_deploy
    }
}

/// Where a response goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Requester {
    pub connection: ConnectionId,
    pub request_id: u64,
    /// Names the key with which the node issues the tokens of the response.
    pub key_id: u32,
}

/// A client's request after the node has checked its tokens and credential. `arguments` hold references, not tokens.
#[derive(Clone, Debug)]
pub enum ClientRequest {
    Call {
        kind: CallKind,
        id: TransactionId,
        target: Reference,
        method: String,
        arguments: Bytes,
        acknowledged: Vec<u64>,
        timeout: Duration,
    },
    Query {
        target: Reference,
        method: String,
        arguments: Bytes,
        timeout: Duration,
    },
    Outcome {
        target: Reference,
        id: TransactionId,
    },
    Acknowledge {
        timeline: TimelineId,
        session: SessionId,
        numbers: Vec<u64>,
    },
    Admin(TransactionRequest),
    Watch(WatchRequest),
}

impl ClientRequest {
    pub fn get_target_vat(&self) -> Option<TimelineId> {
        match self {
            Self::Call { target, .. }
            | Self::Query { target, .. }
            | Self::Watch(WatchRequest { target, .. })
            | Self::Outcome { target, .. } => Some(target.timeline),
            Self::Acknowledge { .. } | Self::Admin(_) => None,
        }
    }

    /// Subtracts the `wait_time` that the request has spent before its handling. The timeout of a watch is that of each
    /// of its executions.
    pub(crate) fn reduce_timeout(&mut self, wait_time: Duration) {
        if let Self::Call { timeout, .. } | Self::Query { timeout, .. } = self {
            *timeout = timeout.saturating_sub(wait_time);
        }
    }
}

#[derive(Debug)]
pub enum Output {
    /// `node` is never this node. Messages to one node should keep their order, except that one with `is_deferrable`
    /// may wait up to 3 s for another frame to that node.
    Send { node: NodeId, message: PeerMessage, is_deferrable: bool },
    /// The values in `Committed` and `QueryResult` hold references, which the node converts to tokens.
    Respond { requester: Requester, body: ResponseBody },
    /// Call [`BackgroundJob::run`] on another thread, and pass its result to [`crate::Transactions::handle_job_result`].
    StartJob(Box<BackgroundJob>),
    /// The value to return from the `fetch` callback of [`BackgroundJob::run`].
    ResumeJob { job: JobId, fetched: Option<Fetched> },
    /// Ask the directory for a newer deploy, install it if there is one, and then call
    /// [`crate::Transactions::handle_deploy_check`] with `ticket`. Call it also if the directory does not answer.
    CheckDeploy { ticket: u64 },
}

/// Timeouts and limits. None affects safety, so the simulator sets them to extremes.
#[derive(Clone, Debug)]
pub struct Settings {
    pub memory: MemoryBudget,
    /// How long a request may go unanswered before the leader of its timeline is probed.
    pub probe_delay: Duration,
    /// How long probes may fail before attempts stop waiting for a timeline.
    pub suspicion_timeout: Duration,
    /// How long probes may fail before a timeline counts as unavailable.
    pub unavailability_timeout: Duration,
    /// How long a participant stays prepared before it recovers the attempt.
    pub recovery_timeout: Duration,
    /// How long a timeline keeps the record of a recovery before it asks the participants.
    pub inquiry_timeout: Duration,
    /// How far the horizon is behind the clock. A prepare that takes longer to arrive is refused.
    pub horizon_lag: Duration,
    /// How long an in-memory lock lasts.
    pub reservation_timeout: Duration,
    /// How long row history is kept while no long query runs.
    pub history_retention: Duration,
    /// How long a result is kept if it is not acknowledged.
    pub result_retention: Duration,
    /// The longest expected wait for a first execution under lasting overload. Other requests are refused.
    pub max_queue_delay: Duration,
    /// The longest expected wait of a conflicting call for a timeline whose lock queues are long. Others are refused.
    pub max_contention_delay: Duration,
    /// The number of started transactions at which further ones wait.
    pub max_running_transactions: usize,
    /// The number of [`BackgroundJob`]s that the driver can run at once.
    pub background_thread_count: usize,
    /// Schedules turns as if each took the same time, so that their order does not depend on the machine.
    pub is_time_virtual: bool,
    /// The number of conflicts on a row, each within 100 ms of the last, that makes it hot.
    pub hot_conflict_count: u32,
    /// The number of transactions in one batch of a stream.
    pub max_batch_length: usize,
    /// The number of peers in every 10 ms from which a node asks for relays. With fewer, relays would save no packets.
    pub min_hub_peer_count: u32,
    /// The number of hosts from which a cluster has relays. In a smaller one, a busy node's packets are few and full.
    pub min_relay_host_count: usize,
    /// The number of fetch rounds after which a transaction moves to the background lane.
    pub max_inline_rounds: u32,
    /// The number of undelivered messages to one timeline at which senders are refused.
    pub max_outbox_messages: i64,
    pub max_delivery_messages: u32,
    /// The messages that a node has in transit, over all its channels.
    pub max_shipped_bytes: usize,
    /// The messages that wait for their handlers on a node. It is lowered to a sixteenth of `memory`.
    pub max_inbox_bytes: usize,
    /// The number of runs in a session's outcome record above which the oldest move to an archive row.
    pub max_outcome_runs: usize,
    /// A footprint of a higher cost is sent, validated and applied in parts. The unit is about a microsecond.
    pub max_step_cost: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory: MemoryBudget::default(),
            probe_delay: Duration::from_millis(100),
            suspicion_timeout: Duration::from_millis(200),
            unavailability_timeout: Duration::from_millis(1600),
            recovery_timeout: Duration::from_millis(600),
            inquiry_timeout: Duration::from_secs(10),
            horizon_lag: Duration::from_secs(3),
            reservation_timeout: Duration::from_millis(500),
            history_retention: Duration::from_secs(2),
            result_retention: Duration::from_secs(24 * 3600),
            max_queue_delay: Duration::from_millis(60),
            max_contention_delay: Duration::from_millis(750),
            max_running_transactions: 20_000,
            background_thread_count: 4,
            is_time_virtual: false,
            hot_conflict_count: 4,
            max_batch_length: 256,
            min_hub_peer_count: 9,
            min_relay_host_count: 40,
            max_inline_rounds: 8,
            max_outbox_messages: 10_000_000,
            max_delivery_messages: 2048,
            max_shipped_bytes: 8 << 20,
            max_inbox_bytes: 256 << 20,
            max_outcome_runs: 48,
            max_step_cost: 4096,
        }
    }
}
