//! Loads deploys, and keeps earlier code from following later code.
//!
//! Each node has a **required deploy**: the latest that it has installed, or that a peer has announced and that is on its own
//! disk. Every frame announces the sender's. Earlier code executes nothing, so a node waits if a peer has loaded faster.
//!
//! # Invariants
//! - A message that can carry rows, votes or acknowledgements is handled only when the disk has the deploy of its frame. So
//!   a node requires the deploy of all that it has stored or read, also after a restart.
//! - The required deploy is on the disk, so it never makes a node depend on a peer or on the directory.
//! - A node confirms an installation only when each peer requires that deploy or has lost its lease from this node (see
//!   [`Timelines::has_deploy_lease`](vatline_model::Timelines::has_deploy_lease)). An entry of earlier code could otherwise be
//!   proposed after the deploy's reply, and be committed by this node's acknowledgement, even in a later term.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use vatline_model::{DeployNumber, NodeId, Now};
use vatline_storage::LogSequence;

use super::Node;
use crate::{Effect, frame::Message};

const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(2);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The delay after a failed load doubles from the first to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
/// A node that lacks the required code for longer is degraded and unready.
const MISSING_CODE_TIMEOUT: Duration = Duration::from_secs(1);
/// A held message is lost after this time, or if the held frames exceed this size. Its sender repeats it.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HELD_BYTES: usize = 16 << 20;
/// Each answer carries the bundle, so the interval between two requests for the map doubles from the first to the second.
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_FETCH_INTERVAL: Duration = Duration::from_secs(1);

/// A deploy of the map that the engine has not installed.
struct PendingDeploy {
    deploy: DeployNumber,
    bundle: Bytes,
    /// The log record that stores it.
    sequence: LogSequence,
    next_poll_at: Duration,
    retry_delay: Duration,
    /// The deploy checks that have found it.
    tickets: Vec<u64>,
}

/// The peers that have a lease, and may not require the installed deploy yet.
struct LeaseWait {
    holders: Vec<NodeId>,
    /// Their leases have ended by then.
    deadline: Duration,
    next_poll_at: Duration,
}

/// A deploy that peers announce, and that is not on the disk.
struct UnknownDeploy {
    deploy: DeployNumber,
    /// It is forgotten then, unless it is announced again.
    expires_at: Duration,
    next_fetch_at: Duration,
    fetch_interval: Duration,
}

struct HeldFrame {
    sender: NodeId,
    deploy: DeployNumber,
    messages: Vec<Message>,
    byte_count: usize,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct Deploys {
    /// The latest deploy that is durable in the map.
    stored: DeployNumber,
    required: DeployNumber,
    /// The latest announcement of each peer.
    announcements: FxHashMap<NodeId, DeployNumber>,
    pending: Option<PendingDeploy>,
    lease_wait: Option<LeaseWait>,
    unknown: Option<UnknownDeploy>,
    held_frames: VecDeque<HeldFrame>,
    held_bytes: usize,
    code_missing_since: Option<Duration>,
    is_code_overdue: bool,
    /// The node has been ready with the required code since its start.
    has_served: bool,
}

impl Deploys {
    /// A node cannot tell whether it has handled data of the `stored` deploy before its start, so it requires that one.
    pub fn new(stored: DeployNumber) -> Self {
        Self { stored, required: stored, ..Self::default() }
    }

    pub fn get_required_deploy(&self) -> DeployNumber {
        self.required
    }

    pub fn is_stored(&self, deploy: DeployNumber) -> bool {
        deploy <= self.stored
    }

    pub fn get_deadline(&self) -> Duration {
        let load_deadline = self.pending.as_ref().map_or(Duration::MAX, |pending| pending.next_poll_at);
        load_deadline.min(self.lease_wait.as_ref().map_or(Duration::MAX, |wait| wait.next_poll_at))
    }

    /// Keeps `messages`, from a frame of `byte_count` bytes, until `deploy` is stored.
    pub fn hold_messages(
        &mut self,
        now: Now,
        sender: NodeId,
        deploy: DeployNumber,
        messages: Vec<Message>,
        byte_count: usize,
    ) {
        if self.held_bytes < MAX_HELD_BYTES {
            self.held_bytes += byte_count;
            let expires_at = now.monotonic + HOLD_TIMEOUT;
            self.held_frames.push_back(HeldFrame { sender, deploy, messages, byte_count, expires_at });
        }
    }

    fn remove_expired(&mut self, now: Now) {
        self.unknown.take_if(|unknown| now.monotonic >= unknown.expires_at);
        while let Some(frame) = self.held_frames.pop_front_if(|frame| now.monotonic >= frame.expires_at) {
            self.held_bytes -= frame.byte_count;
        }
    }
}

impl Node {
    /// Returns true if the node is known to lack the cluster's code, other than for the moment of an ordinary deploy.
    pub fn is_unready_for_code(&self) -> bool {
        self.is_code_missing() && (self.deploys.is_code_overdue || !self.deploys.has_served)
    }

    fn is_code_missing(&self) -> bool {
        self.engine.get_deploy() < self.deploys.required || self.deploys.unknown.is_some()
    }

    fn require_deploy(&mut self, deploy: DeployNumber) {
        if deploy > self.deploys.required {
            self.deploys.required = deploy;
            self.outbox.set_deploy(self.deploys.required);
        }
    }

    pub(super) fn handle_announcement(&mut self, now: Now, sender: NodeId, deploy: DeployNumber) {
        self.deploys.announcements.insert(sender, deploy);
        self.replicator.set_peer_deploy_stored(sender, self.deploys.is_stored(deploy));
        if self.deploys.is_stored(deploy) {
            return self.require_deploy(deploy);
        }
        let (now, fetch_interval) = (now.monotonic, MIN_FETCH_INTERVAL);
        let unknown = UnknownDeploy { deploy, expires_at: now, next_fetch_at: now, fetch_interval };
        let unknown = self.deploys.unknown.get_or_insert(unknown);
        (unknown.deploy, unknown.expires_at) = (unknown.deploy.max(deploy), now + HOLD_TIMEOUT);
        let is_in_map = self.deploys.pending.as_ref().is_some_and(|pending| pending.deploy >= deploy);
        if now >= unknown.next_fetch_at && !is_in_map {
            unknown.next_fetch_at = now + unknown.fetch_interval;
            unknown.fetch_interval = MAX_FETCH_INTERVAL.min(2 * unknown.fetch_interval);
            self.directory.fetch_map(sender);
        }
    }

    /// Takes a deploy that the directory has just written to the log, or has read at the start.
    pub(super) fn start_installation(&mut self, now: Now, deploy: DeployNumber, bundle: Bytes) {
        let deploys = &mut self.deploys;
        // The map of a node that has missed an accepted rollback is replaced by one with earlier deploys.
        (deploys.stored, deploys.required) = (deploys.stored.min(deploy), deploys.required.min(deploy));
        deploys.lease_wait = None;
        deploys.pending = Some(PendingDeploy {
            deploy,
            bundle,
            sequence: self.replicator.get_node_value_sequence(),
            next_poll_at: now.monotonic,
            retry_delay: MIN_RETRY_DELAY,
            tickets: deploys.pending.take().map(|pending| pending.tickets).unwrap_or_default(),
        });
        self.outbox.set_deploy(self.deploys.required);
        self.directory.set_installing(true);
        self.update_stored_deploy(now);
    }

    /// Handles the messages that have waited for the pending deploy, if that has become durable.
    pub(super) fn update_stored_deploy(&mut self, now: Now) {
        let deploys = &mut self.deploys;
        let is_newly_stored = |pending: &&mut PendingDeploy| {
            pending.deploy > deploys.stored && self.replicator.is_record_durable(pending.sequence)
        };
        let Some(pending) = deploys.pending.as_mut().filter(is_newly_stored) else { return };
        let stored = pending.deploy;
        (deploys.stored, pending.next_poll_at) = (stored, now.monotonic);
        deploys.remove_expired(now);
        let announced = deploys.unknown.as_ref().map_or(DeployNumber(0), |unknown| unknown.deploy);
        deploys.unknown.take_if(|unknown| unknown.deploy <= stored);
        self.require_deploy(announced.min(stored));
        for frame in std::mem::take(&mut self.deploys.held_frames) {
            if frame.deploy > stored {
                self.deploys.held_frames.push_back(frame);
                continue;
            }
            self.deploys.held_bytes -= frame.byte_count;
            self.require_deploy(frame.deploy);
            frame.messages.into_iter().for_each(|message| self.handle_peer_message(now, frame.sender, message));
        }
    }

    /// Continues the transactions of a [`vatline_directory::Event::DeployChecked`] when the deploy's first load has ended.
    pub(super) fn finish_deploy_check(&mut self) {
        match self.deploys.pending.as_mut().filter(|pending| pending.retry_delay == MIN_RETRY_DELAY) {
            Some(pending) => pending.tickets.append(&mut self.deploy_check_tickets),
            None => {
                self.deploy_check_tickets.drain(..).for_each(|ticket| self.transactions.handle_deploy_check(ticket))
            }
        }
    }

    pub(super) fn poll_deploys(&mut self, now: Now, perform: &mut impl FnMut(Effect<'_>)) {
        self.deploys.remove_expired(now);
        self.forget_abandoned_deploys();
        self.poll_pending_deploy(now, perform);
        self.poll_lease_wait(now);

        let (is_code_missing, is_ready) = (self.is_code_missing(), self.deploys.has_served || self.is_ready());
        let deploys = &mut self.deploys;
        deploys.has_served |= is_ready && !is_code_missing;
        deploys.code_missing_since = is_code_missing.then(|| deploys.code_missing_since.unwrap_or(now.monotonic));
        deploys.is_code_overdue =
            deploys.code_missing_since.is_some_and(|time| now.monotonic >= time + MISSING_CODE_TIMEOUT);
        self.replicator.set_code_missing(self.deploys.is_code_overdue);
    }

    /// A node that has missed an accepted rollback discards its map, and the next one may have no deploy.
    fn forget_abandoned_deploys(&mut self) {
        let deploys = &mut self.deploys;
        if (deploys.stored == DeployNumber(0) && deploys.pending.is_none()) || self.directory.get_root().is_some() {
            return;
        }
        (deploys.stored, deploys.required, deploys.lease_wait) = (DeployNumber(0), DeployNumber(0), None);
        let tickets = deploys.pending.take().into_iter().flat_map(|pending| pending.tickets);
        tickets.for_each(|ticket| self.transactions.handle_deploy_check(ticket));
        self.directory.set_installing(false);
        self.outbox.set_deploy(self.deploys.required);
    }

    fn poll_pending_deploy(&mut self, now: Now, perform: &mut impl FnMut(Effect<'_>)) {
        let Deploys { pending, stored, .. } = &mut self.deploys;
        let Some(pending) = pending.as_mut().filter(|pending| now.monotonic >= pending.next_poll_at) else { return };
        pending.next_poll_at = now.monotonic + LOAD_POLL_INTERVAL;
        let is_loaded = self.is_time_virtual || self.engine.prepare_deploy(pending.deploy, &pending.bundle);
        if !is_loaded || pending.deploy > *stored {
            return;
        }
        let (deploy, bundle) = (pending.deploy, pending.bundle.clone());
        pending.tickets.drain(..).for_each(|ticket| self.transactions.handle_deploy_check(ticket));
        if let Err(failure) = self.engine.install_deploy(deploy, &bundle) {
            tracing::error!(%deploy, %failure, retry_delay = ?pending.retry_delay, "cannot install the deploy");
            pending.next_poll_at = now.monotonic + pending.retry_delay;
            pending.retry_delay = MAX_RETRY_DELAY.min(2 * pending.retry_delay);
            self.directory.handle_install_failure(deploy, failure);
            return self.directory.set_installing(false);
        }
        perform(Effect::InstallDeploy { deploy, bundle });
        self.require_deploy(deploy);
        self.directory.set_installing(true);
        // No code precedes the first deploy.
        let has_earlier_code = deploy > DeployNumber(1);
        let (holders, duration) =
            if has_earlier_code { self.replicator.list_deploy_lease_holders() } else { Default::default() };
        let (deadline, next_poll_at) = (now.monotonic + duration, now.monotonic);
        self.deploys.pending = None;
        self.deploys.lease_wait = Some(LeaseWait { holders, deadline, next_poll_at });
    }

    fn poll_lease_wait(&mut self, now: Now) {
        let Deploys { lease_wait, announcements, required, .. } = &mut self.deploys;
        let Some(wait) = lease_wait.as_mut().filter(|wait| now.monotonic >= wait.next_poll_at) else { return };
        wait.next_poll_at = now.monotonic + LEASE_POLL_INTERVAL;
        wait.holders.retain(|holder| announcements.get(holder).is_none_or(|announced| announced < required));
        if wait.holders.is_empty() || now.monotonic >= wait.deadline {
            *lease_wait = None;
            self.directory.set_installing(false);
        }
    }
}
