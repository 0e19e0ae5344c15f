//! Snapshot transfer. A snapshot is a view of the sender's state store, streamed with one chunk in flight per session.
//!
//! The recipient first logs the snapshot's index with `has_rows` unset, then replaces its rows, many chunks to a
//! checkpoint job, and then logs `has_rows`. After a crash in between it still has its term, its vote and a log
//! position, so it can vote, and it asks for another snapshot. Discarding its log is safe, because it does so only if
//! the log lacks the snapshot's committed entry; such a replica cannot be elected anyway.

use std::{collections::BTreeMap, mem, time::Duration};

use raft::ProgressState;
use rand::Rng;
use vatline_model::{Key, KeyRange, MAX_KEY_BYTES, NodeId, Row, Scan, TimelineId};
use vatline_storage::{Checkpoint, StateReader};

use super::Replicator;
use crate::{
    ReplicaId,
    context::Context,
    entry_log::EntryRun,
    message::{LogPosition, NodeMessage, Route, SnapshotChunk, SnapshotHeader, SnapshotReply},
    record::{HardState, ReplicaImage},
    row_cache::expect_readable,
};

const MAX_OUTGOING_SESSION_COUNT: usize = 64;
const MAX_INCOMING_SESSION_COUNT: usize = 256;
const RETRANSMISSION_TICK_COUNT: u32 = 4;
const INCOMING_TIMEOUT_TICK_COUNT: u32 = 40;

/// Returns the range of all keys.
pub(crate) fn get_full_range() -> KeyRange {
    KeyRange { start: Key::default(), end: Key::from(&[0xff; MAX_KEY_BYTES + 1][..]) }
}

struct Outgoing {
    route: Route,
    recipient: ReplicaId,
    term: u64,
    view: Box<dyn StateReader>,
    /// The rows that have not been read.
    scan: Scan,
    /// The latest chunk. It has no rows yet if `is_chunk_due`.
    chunk: SnapshotChunk,
    is_chunk_due: bool,
    silent_tick_count: u32,
}

impl Outgoing {
    /// Fills the chunk with about `max_bytes` of rows, and returns their size.
    fn read_chunk(&mut self, max_bytes: usize) -> usize {
        let page = expect_readable(self.view.scan_page(self.route.timeline, &self.scan, max_bytes));
        if let Some(last_key) = page.get_continuation() {
            self.scan.range.start = last_key.get_successor();
        }
        (self.chunk.rows, self.chunk.is_last) = (page.rows, !page.is_full);
        page.byte_count
    }

    fn send_chunk(&mut self, context: &mut Context) {
        (self.is_chunk_due, self.silent_tick_count) = (false, 0);
        context
            .outbox
            .send_message(self.recipient.node, NodeMessage::SnapshotChunk(self.route, Box::new(self.chunk.clone())));
    }
}

enum ChunkState {
    /// The buffered rows wait for the next job.
    Queued,
    Writing,
    Acknowledged,
}

/// The rows that no job has taken. A crash loses them together with the session.
#[derive(Default)]
struct ChunkBuffer {
    rows: Vec<(Key, Row)>,
    chunk_count: usize,
}

struct Incoming {
    sender: NodeId,
    session_id: u64,
    /// The number of the latest chunk.
    number: u64,
    is_last: bool,
    state: ChunkState,
    buffer: ChunkBuffer,
    silent_tick_count: u32,
}

#[derive(Default)]
pub(super) struct Snapshots {
    /// By session id.
    outgoing: BTreeMap<u64, Outgoing>,
    incoming: BTreeMap<TimelineId, Incoming>,
    /// The throttle allows no chunk before this time.
    next_send_time: Duration,
}

impl Snapshots {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.outgoing.values().any(|session| session.is_chunk_due).then_some(self.next_send_time)
    }

    pub fn cancel_incoming(&mut self, timeline: TimelineId) {
        self.incoming.remove(&timeline);
    }

    pub fn has_queued_chunks(&self) -> bool {
        self.incoming.values().any(|session| matches!(session.state, ChunkState::Queued))
    }

    pub fn take_queued_chunks(&mut self, checkpoint: &mut Checkpoint) {
        for (&timeline, session) in &mut self.incoming {
            let ChunkState::Queued = session.state else { continue };
            let ChunkBuffer { rows, chunk_count } = mem::take(&mut session.buffer);
            let has_first_chunk = chunk_count as u64 > session.number;
            if has_first_chunk {
                checkpoint.wipe_rows(timeline);
            }
            rows.into_iter().for_each(|(key, row)| checkpoint.write_row(timeline, key, row));
            session.state = ChunkState::Writing;
        }
    }
}

/// The sender's side.
impl Replicator {
    pub(super) fn flush_snapshots(&mut self) {
        // A view matches the replicas' sealed entries only between checkpoint jobs.
        while !self.checkpoints.is_busy() && self.snapshots.outgoing.len() < MAX_OUTGOING_SESSION_COUNT {
            let Some((timeline, recipient)) = self.context.queues.snapshot_requests.pop() else { break };
            self.start_outgoing_session(timeline, recipient);
        }
        let (context, snapshots) = (&mut self.context, &mut self.snapshots);
        while snapshots.next_send_time <= context.now {
            // The session with the fewest chunks goes first, so that a large timeline does not delay small ones.
            let due = snapshots.outgoing.values_mut().filter(|session| session.is_chunk_due);
            let Some(session) = due.min_by_key(|session| session.chunk.number) else { break };
            let byte_count = session.read_chunk(context.config.snapshot_chunk_bytes);
            session.send_chunk(context);
            let duration = Duration::from_secs_f64(byte_count as f64 / context.config.snapshot_bytes_per_second as f64);
            let earliest_time = context.now.saturating_sub(Duration::from_millis(10));
            snapshots.next_send_time = snapshots.next_send_time.max(earliest_time) + duration;
        }
    }

    fn start_outgoing_session(&mut self, timeline: TimelineId, recipient: ReplicaId) {
        let context = &mut self.context;
        let Some(replica) = self.replicas.get_mut(&timeline).filter(|replica| replica.leader.is_some()) else { return };
        let member = replica.membership().find_member(recipient.node).copied();
        let Some(member) = member.filter(|member| member.id == recipient && context.is_available(member)) else {
            return;
        };
        let (term, state) = (replica.raft.term, replica.log().open_run().base.clone());
        let progress = replica.get_progress_mut(recipient).expect("a member has a progress");
        if progress.state == ProgressState::Snapshot {
            return;
        }
        progress.become_snapshot(state.index);
        let session_id = context.rng.random();
        let header = Some(SnapshotHeader { leader_term: term, recipient: member, state });
        let session = Outgoing {
            route: replica.get_route(recipient),
            recipient,
            term,
            view: context.store.open_view(),
            scan: Scan::forward(get_full_range(), u32::MAX),
            chunk: SnapshotChunk { session_id, number: 0, header, rows: Vec::new(), is_last: false },
            is_chunk_due: true,
            silent_tick_count: 0,
        };
        self.snapshots.outgoing.insert(session_id, session);
    }

    pub(super) fn handle_snapshot_reply(&mut self, session_id: u64, reply: SnapshotReply) {
        let Some(session) = self.snapshots.outgoing.get_mut(&session_id) else { return };
        match reply {
            SnapshotReply::Accepted { number } => {
                if number == session.chunk.number && !session.is_chunk_due {
                    session.chunk = SnapshotChunk {
                        session_id,
                        number: number + 1,
                        header: None,
                        rows: Vec::new(),
                        is_last: false,
                    };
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
        let Some(Outgoing { route, recipient, term, .. }) = self.snapshots.outgoing.remove(&session_id) else { return };
        self.context.counters.snapshots_sent_total += u64::from(is_complete);
        self.with_replica(route.timeline, |replica, context| {
            let is_current = replica.leader.is_some() && replica.raft.term == term;
            let progress = replica.get_progress_mut(recipient);
            if let Some(progress) = progress.filter(|progress| is_current && progress.state == ProgressState::Snapshot)
            {
                progress.become_probe();
                replica.activate_leader(context);
                if is_complete {
                    replica.probe_follower(context, recipient);
                }
            }
        });
    }

    pub(super) fn tick_snapshots(&mut self) {
        self.snapshots.incoming.retain(|_, session| {
            session.silent_tick_count += u32::from(matches!(session.state, ChunkState::Acknowledged));
            session.silent_tick_count < INCOMING_TIMEOUT_TICK_COUNT
        });
        let mut obsolete = Vec::new();
        for (&session_id, session) in &mut self.snapshots.outgoing {
            let is_needed = self.replicas.get(&session.route.timeline).is_some_and(|replica| {
                let progress = replica.get_progress(session.recipient);
                replica.leader.is_some()
                    && replica.raft.term == session.term
                    && progress.is_some_and(|progress| progress.state == ProgressState::Snapshot)
            });
            session.silent_tick_count += u32::from(!session.is_chunk_due);
            if !is_needed || self.context.peers.is_suspected(session.recipient.node) {
                obsolete.push(session_id);
            } else if session.silent_tick_count >= RETRANSMISSION_TICK_COUNT {
                session.send_chunk(&mut self.context);
            }
        }
        obsolete.into_iter().for_each(|session_id| self.end_outgoing_session(session_id, false));
    }
}

/// The recipient's side.
impl Replicator {
    pub(super) fn handle_snapshot_chunk(&mut self, sender: NodeId, route: Route, chunk: SnapshotChunk) {
        let SnapshotChunk { session_id, number, header, rows, is_last } = chunk;
        let timeline = route.timeline;
        let session = self.snapshots.incoming.get(&timeline).filter(|session| session.session_id == session_id);
        let verdict = match (session, header) {
            (Some(Incoming { state: ChunkState::Acknowledged, number: stored, .. }), _) if number == stored + 1 => {
                Ok(())
            }
            (Some(Incoming { state: ChunkState::Acknowledged, number, .. }), _) => {
                Err(SnapshotReply::Accepted { number: *number })
            }
            (Some(_), _) => return,
            // The sender retransmits.
            (None, Some(_)) if self.snapshots.incoming.len() >= MAX_INCOMING_SESSION_COUNT => return,
            (None, Some(header)) => {
                self.begin_installation(timeline, ReplicaId { node: sender, serial: route.sender_serial }, header)
            }
            (None, None) => Err(SnapshotReply::Refused),
        };
        if let Err(reply) = verdict {
            return self.context.outbox.send_message(sender, NodeMessage::SnapshotReply { session_id, reply });
        }
        let incoming = &mut self.snapshots.incoming;
        let previous = incoming.remove(&timeline).filter(|session| session.session_id == session_id);
        let mut buffer = previous.map(|session| session.buffer).unwrap_or_default();
        buffer.rows.extend(rows);
        buffer.chunk_count += 1;
        let other_count: usize = incoming.values().map(|session| session.buffer.chunk_count).sum();
        let state = if is_last || buffer.chunk_count + other_count >= self.context.config.max_buffered_chunk_count {
            ChunkState::Queued
        } else {
            let reply = SnapshotReply::Accepted { number };
            self.context.outbox.send_message(sender, NodeMessage::SnapshotReply { session_id, reply });
            ChunkState::Acknowledged
        };
        incoming
            .insert(timeline, Incoming { sender, session_id, number, is_last, state, buffer, silent_tick_count: 0 });
    }

    fn begin_installation(
        &mut self,
        timeline: TimelineId,
        sender: ReplicaId,
        header: SnapshotHeader,
    ) -> Result<(), SnapshotReply> {
        let SnapshotHeader { leader_term, recipient: member, state } = header;
        if !self.can_host(timeline, &member, &state.membership) {
            return Err(SnapshotReply::Refused);
        }
        let mut hard_state = HardState { term: leader_term, vote: raft::INVALID_ID, commit_index: state.index };
        if let Some(replica) = self.replicas.get(&timeline).filter(|replica| replica.member.id == member.id) {
            let (old, applied) = (replica.get_hard_state(), &replica.log().applied);
            let has_entry = state.index <= applied.index || replica.log().get_term(state.index) == Some(state.term);
            if replica.has_rows && has_entry {
                return Err(SnapshotReply::Complete);
            } else if leader_term < old.term {
                return Err(SnapshotReply::Refused);
            } else if state.index < applied.index {
                return Err(SnapshotReply::Outdated(LogPosition { term: applied.term, index: applied.index }));
            } else if leader_term == old.term {
                hard_state.vote = old.vote;
            }
        }
        self.install_replica(timeline, ReplicaImage { member, hard_state, has_rows: false, run: EntryRun::new(state) });
        self.with_replica(timeline, |replica, context| {
            replica.drive_raft(context, |raft| raft.become_follower(leader_term, sender.to_raft_id()));
        });
        Ok(())
    }

    /// Follows a checkpoint job, which has stored every chunk that was being written.
    pub(super) fn acknowledge_stored_chunks(&mut self) {
        let context = &mut self.context;
        self.snapshots.incoming.retain(|timeline, session| {
            if !matches!(session.state, ChunkState::Writing) {
                return true;
            }
            session.state = ChunkState::Acknowledged;
            let replica = self.replicas.get_mut(timeline).expect("a session ends with its replica");
            let mut reply = SnapshotReply::Accepted { number: session.number };
            if session.is_last {
                replica.has_rows = true;
                replica.log_image(context);
                context.counters.snapshots_installed_total += 1;
                reply = SnapshotReply::Complete;
            }
            let message = NodeMessage::SnapshotReply { session_id: session.session_id, reply };
            context.outbox.send_message_after(replica.last_sequence, session.sender, message);
            !session.is_last
        });
    }
}
