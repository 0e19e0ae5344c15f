//! The sender's side of a snapshot transfer. That is the leader, or any replica with rows while there is none.
//!
//! Only rows are throttled, and sessions take turns with them. Writes go first and at once, as they would to a
//! follower, so that their entries can be freed however many sessions share the throttle.

use std::{collections::BTreeMap, time::Duration};

use raft::ProgressState;
use rand::Rng;
use rustc_hash::FxHashMap;
use vatline_model::TimelineId;

use super::source::SnapshotSource;
use crate::{
    ReplicaId, Replicator,
    context::Context,
    message::{Delivery, NodeMessage, Route, SnapshotChunk, SnapshotHeader, SnapshotReply},
    replica::Replica,
};

const MAX_SESSION_COUNT: usize = 64;
/// After this many ticks without a chunk, the last is repeated. If that was accepted, an empty one keeps the recipient's
/// session alive.
const RETRANSMISSION_TICK_COUNT: u32 = 4;
/// The time for which an unused throttle accumulates.
const MAX_BURST_TIME: Duration = Duration::from_millis(10);

type Replicas = FxHashMap<TimelineId, Box<Replica>>;

struct Session {
    route: Route,
    recipient: ReplicaId,
    term: u64,
    is_leaderless: bool,
    source: SnapshotSource,
    /// The latest chunk. It has no content yet if `is_chunk_due`.
    chunk: SnapshotChunk,
    is_chunk_due: bool,
    rows_sent_at: Option<Duration>,
    silent_tick_count: u32,
}

impl Session {
    /// Returns the replica, unless the session is obsolete.
    fn find_replica<'a>(&self, replicas: &'a mut Replicas) -> Option<&'a mut Replica> {
        let replica = replicas.get_mut(&self.route.timeline)?;
        if self.is_leaderless {
            let is_same_replica = replica.member.id.serial == self.route.sender_serial && replica.has_rows();
            return (is_same_replica && replica.leader.is_none()).then_some(replica);
        }
        let progress = replica.leader.as_ref().and(replica.get_progress(self.recipient))?;
        (replica.raft.term == self.term && progress.state == ProgressState::Snapshot).then_some(replica)
    }

    /// Like [`Self::find_replica`], but also requires the entries that the next chunk needs.
    fn find_source<'a>(&self, replicas: &'a mut Replicas) -> Option<&'a mut Replica> {
        self.find_replica(replicas).filter(|replica| self.source.is_continued_by(replica.log()))
    }

    /// Adds the due writes to `writes`, and sends them as the next chunk.
    fn send_next_chunk(&mut self, replica: &mut Replica, context: &mut Context, mut writes: Vec<u8>) {
        self.source.read_writes(replica.log(), context.config.snapshot_chunk_bytes, &mut writes);
        (self.chunk.writes, self.chunk.final_state) = (writes.into(), self.source.get_final_state().cloned());
        if !self.is_leaderless {
            // This releases the entries up to the index, and is where replication resumes.
            replica.get_progress_mut(self.recipient).expect("a member has a progress").pending_snapshot =
                self.source.index;
        }
        self.send_chunk(context);
    }

    fn send_chunk(&mut self, context: &mut Context) {
        (self.is_chunk_due, self.silent_tick_count) = (false, 0);
        let message = NodeMessage::SnapshotChunk(self.route, Box::new(self.chunk.clone()));
        context.outbox.send_message(self.recipient.node, message);
    }
}

#[derive(Default)]
pub(in crate::replicator) struct OutgoingSessions {
    /// By session id.
    sessions: BTreeMap<u64, Session>,
    /// The throttle allows no rows before this time.
    next_send_time: Duration,
}

impl OutgoingSessions {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.sessions.values().any(|session| session.is_chunk_due).then_some(self.next_send_time)
    }

    pub fn has_session(&self, timeline: TimelineId) -> bool {
        self.sessions.values().any(|session| session.route.timeline == timeline)
    }
}

impl Replicator {
    pub(in crate::replicator) fn flush_snapshots(&mut self) {
        while self.snapshots.outgoing.sessions.len() < MAX_SESSION_COUNT {
            let Some((timeline, recipient)) = self.context.queues.snapshot_requests.pop() else { break };
            self.start_outgoing_session(timeline, recipient);
        }
        self.send_due_writes();
        self.send_due_rows();
    }

    fn start_outgoing_session(&mut self, timeline: TimelineId, recipient: ReplicaId) {
        let context = &mut self.context;
        let Some(replica) = self.replicas.get_mut(&timeline) else { return };
        let member = replica.membership().find_member(recipient.node).copied();
        let Some(member) = member.filter(|member| member.id == recipient && context.is_available(member)) else {
            return;
        };
        let (term, source) = (replica.raft.term, SnapshotSource::new(replica.log()));
        let (sessions, is_leaderless) = (&mut self.snapshots.outgoing.sessions, replica.leader.is_none());
        let has_recipient = |session: &Session| (session.route.timeline, session.recipient) == (timeline, recipient);
        if !is_leaderless {
            let progress = replica.get_progress_mut(recipient).expect("a member has a progress");
            if progress.state == ProgressState::Snapshot {
                return;
            }
            progress.become_snapshot(source.index);
        } else if !replica.can_send_leaderless_snapshot(context) || sessions.values().any(has_recipient) {
            return;
        }
        let state = replica.log().open_run().base.clone();
        let header = Some(SnapshotHeader { leader_term: term, recipient: member, state });
        let session_id = context.rng.random();
        let session = Session {
            route: replica.get_route(recipient, Delivery::Immediate),
            recipient,
            term,
            is_leaderless,
            source,
            chunk: SnapshotChunk { session_id, header, ..SnapshotChunk::default() },
            is_chunk_due: true,
            rows_sent_at: None,
            silent_tick_count: 0,
        };
        // A late acknowledgement can have ended the state of an earlier snapshot, which the new state would revive.
        sessions.retain(|_, earlier| !has_recipient(earlier));
        sessions.insert(session_id, session);
    }

    /// Afterwards, each session that is still due has a source and waits only for the throttle.
    fn send_due_writes(&mut self) {
        let mut obsolete = Vec::new();
        for (&session_id, session) in self.snapshots.outgoing.sessions.iter_mut().filter(|item| item.1.is_chunk_due) {
            let is_silent = session.chunk.number > 0 && session.silent_tick_count >= RETRANSMISSION_TICK_COUNT;
            match session.find_source(&mut self.replicas) {
                Some(replica) if is_silent || session.source.has_due_writes(replica.log()) => {
                    session.send_next_chunk(replica, &mut self.context, Vec::new());
                }
                Some(_) => {}
                None => obsolete.push(session_id),
            }
        }
        obsolete.into_iter().for_each(|session_id| self.end_outgoing_session(session_id, false));
    }

    fn send_due_rows(&mut self) {
        let (context, outgoing) = (&mut self.context, &mut self.snapshots.outgoing);
        while outgoing.next_send_time <= context.now {
            let due = outgoing.sessions.values_mut().filter(|session| session.is_chunk_due);
            let Some(session) = due.min_by_key(|session| session.rows_sent_at) else { break };
            let replica = session.find_source(&mut self.replicas).expect("obsolete sessions have ended");
            let (store, max_bytes) =
                ((&*context.store as _, replica.get_store_id()), context.config.snapshot_chunk_bytes);
            let mut writes = Vec::new();
            let byte_count = session.source.read_rows(store, replica.log(), max_bytes, &mut writes);
            session.rows_sent_at = Some(context.now);
            session.send_next_chunk(replica, context, writes);
            let duration = Duration::from_secs_f64(byte_count as f64 / context.config.snapshot_bytes_per_second as f64);
            outgoing.next_send_time =
                outgoing.next_send_time.max(context.now.saturating_sub(MAX_BURST_TIME)) + duration;
        }
    }

    pub(in crate::replicator) fn handle_snapshot_reply(&mut self, session_id: u64, reply: SnapshotReply) {
        let Some(session) = self.snapshots.outgoing.sessions.get_mut(&session_id) else { return };
        match reply {
            SnapshotReply::Accepted { number } => {
                if number == session.chunk.number && !session.is_chunk_due {
                    session.chunk = SnapshotChunk { session_id, number: number + 1, ..SnapshotChunk::default() };
                    session.is_chunk_due = true;
                }
            }
            SnapshotReply::Complete => self.end_outgoing_session(session_id, true),
            SnapshotReply::Refused => self.end_outgoing_session(session_id, false),
            SnapshotReply::Outdated(committed) => {
                // A new leader may not know of that commit, and may need the recipient to commit anything itself.
                let timeline = session.route.timeline;
                self.end_outgoing_session(session_id, false);
                self.with_replica(timeline, |replica, context| replica.learn_commit(context, committed));
                self.checkpoints.is_requested = true;
            }
        }
    }

    /// Resumes replication after the snapshot's index. After a failure the next tick probes, which paces retries.
    fn end_outgoing_session(&mut self, session_id: u64, is_complete: bool) {
        let Some(session) = self.snapshots.outgoing.sessions.remove(&session_id) else { return };
        self.context.counters.snapshots_sent_total += u64::from(is_complete);
        let Some(replica) = session.find_replica(&mut self.replicas).filter(|_| !session.is_leaderless) else { return };
        if !session.source.is_continued_by(replica.log()) {
            let (timeline, peer) = (replica.timeline, session.recipient.node);
            tracing::warn!(%timeline, %peer, "a snapshot starts again, because the peer stores less than the timeline writes");
        }
        replica.get_progress_mut(session.recipient).expect("a member has a progress").become_probe();
        replica.activate_leader(&mut self.context);
        if is_complete {
            replica.probe_follower(&mut self.context, session.recipient);
        }
    }

    pub(super) fn tick_outgoing_sessions(&mut self) {
        let mut obsolete = Vec::new();
        for (&session_id, session) in &mut self.snapshots.outgoing.sessions {
            session.silent_tick_count += 1;
            let has_new_leader =
                |replica: &mut Replica| session.is_leaderless && !replica.can_send_leaderless_snapshot(&self.context);
            if session.find_replica(&mut self.replicas).is_none_or(has_new_leader)
                || self.context.peers.is_suspected(session.recipient.node)
            {
                obsolete.push(session_id);
            } else if !session.is_chunk_due && session.silent_tick_count >= RETRANSMISSION_TICK_COUNT {
                session.send_chunk(&mut self.context);
            }
        }
        obsolete.into_iter().for_each(|session_id| self.end_outgoing_session(session_id, false));
    }
}
