//! Answers the requests for this node's part of the record. The protocol thread only copies a bounded part of what is in
//! memory, and other threads read and convert the turns.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::Context;
use bytes::Bytes;
use serde::Serialize;
use vatline_backup::archive::{ArchiveLookup, Archiver};
use vatline_model::{
    ConnectionId, ErrorCode, Failure, Now, TimelineId, Timestamp,
    admin::record::{
        CallSearch, PageRequest, PositionCheck, RecordPage, RecordReport, RecordRequest, TurnId, TurnPosition,
        Verification,
    },
    client::{Response, ResponseBody},
};
use vatline_node::{HistoryRun, Node, Replicator};
use vatline_record::{CallSelector, ClassNames, LineCache, PageReader, RecordStore, find_calls_in_history};

use crate::{
    archive::NodeArchive,
    inbox::{Inbox, Input},
    reply_thread::ReplyThread,
};

/// The entries that the protocol thread copies for one request.
const MAX_COPIED_BYTES: usize = 1 << 20;
/// What looking at a replica counts for.
const REPLICA_COST_BYTES: usize = 512;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct RecordService {
    cluster_id: String,
    inbox: Inbox,
    store: Arc<RecordStore>,
    class_names: Arc<ClassNames>,
    line_cache: Arc<LineCache>,
    archive_lookup: Arc<Mutex<Option<ArchiveLookup>>>,
    node_thread: ReplyThread,
    /// A slow archive must not delay the followers of the record.
    archive_thread: ReplyThread,
    next_report_time: Instant,
}

/// What a request needs from the rest of the node.
pub struct Sources<'a> {
    pub now: Now,
    pub node: &'a mut Node,
    pub archiver: Option<Archiver>,
    pub resolve_id: &'a dyn Fn(&str) -> Box<dyn CallSelector>,
}

impl RecordService {
    pub fn new(cluster_id: String, inbox: Inbox, store: Arc<RecordStore>) -> Self {
        let [node_thread, archive_thread] = ["record", "record-archive"].map(ReplyThread::new);
        let (class_names, line_cache, archive_lookup) = Default::default();
        Self {
            cluster_id,
            inbox,
            store,
            class_names,
            line_cache,
            archive_lookup,
            node_thread,
            archive_thread,
            next_report_time: Instant::now(),
        }
    }

    pub fn set_deploy(&mut self, bundle: Bytes) {
        self.class_names = Arc::new(ClassNames::new(bundle));
    }

    /// Returns the node's report for the cluster's status, at most once in each [`REPORT_INTERVAL`].
    pub fn poll_report(&mut self, now: Instant, archive: &NodeArchive) -> Option<RecordReport> {
        if now < self.next_report_time {
            return None;
        }
        self.next_report_time = now + REPORT_INTERVAL;
        self.line_cache.expire_line();
        Some(self.get_report(archive))
    }

    pub fn get_report(&self, archive: &NodeArchive) -> RecordReport {
        let is_archive_failing = archive.get_archiver().is_some_and(|archiver| archiver.get_report().is_failing);
        RecordReport { is_archive_failing, ..self.store.get_report() }
    }

    pub fn join(self) {
        self.node_thread.join();
    }

    /// The response arrives in the inbox.
    pub fn handle_request(
        &mut self,
        connection: ConnectionId,
        request_id: u64,
        request: RecordRequest,
        sources: Sources,
    ) {
        let Sources { now, node, archiver, resolve_id } = sources;
        let replicator = node.replicator();
        let (store, class_names, line_cache) = (self.store.clone(), self.class_names.clone(), self.line_cache.clone());
        let resolve_filter_id = |request: &PageRequest| request.filter.id.as_deref().map(resolve_id);
        match request {
            RecordRequest::ListTimelines => {
                let body = build_reply(Ok(Vec::from_iter(replicator.iter_turn_counts().map(|(timeline, _)| timeline))));
                self.inbox.send_input(Input::Respond(connection, Box::new(Response { request_id, body })));
            }
            RecordRequest::ListIdleTurns { vats } => {
                let turns = replicator.list_idle_turns(&vats);
                self.node_thread.start_job(&self.inbox, connection, request_id, move || build_reply(Ok(turns)));
            }
            RecordRequest::ListClasses => {
                self.node_thread
                    .start_job(&self.inbox, connection, request_id, move || build_reply(Ok(class_names.list_names())));
            }
            RecordRequest::FindEnds { timelines, is_confirmed } => {
                let reply = node.find_leader_ends(now, self.cluster_id.clone(), timelines);
                let timelines = reply.ends.iter().filter(|_| is_confirmed).map(|end| end.timeline);
                node.respond_after_confirmations(now, connection, request_id, timelines, &reply);
            }
            RecordRequest::VerifyPositions { checks } => {
                let reply: Vec<_> = checks.iter().map(|check| node.verify_position(*check)).collect();
                let timelines = checks.iter().map(|check| check.timeline);
                node.respond_after_confirmations(now, connection, request_id, timelines, &reply);
            }
            RecordRequest::ListEpochs { timeline, from_index } => {
                let reply = node.list_epoch_ends(timeline, from_index);
                let timelines = reply.iter().map(|_| timeline);
                node.respond_after_confirmations(now, connection, request_id, timelines, &reply);
            }
            RecordRequest::Read(request) => {
                let (since, calls) = (request.filter.get_since(), resolve_filter_id(&request));
                let recent =
                    replicator.copy_recent_history(request.timeline, request.from_index, since, MAX_COPIED_BYTES);
                let detached_runs =
                    replicator.iter_detached_runs().filter(|(timeline, _)| *timeline == request.timeline);
                let detached_runs: Vec<_> = detached_runs.map(|(_, run)| run).collect();
                let verified_turn = find_verified_turn(node, &request).unwrap_or_default();
                let read_page = move || {
                    let mut reader = PageReader::new(&request, calls.as_deref(), &class_names)
                        .with_line_cache(line_cache)
                        .with_verified_replica(verified_turn);
                    reader.read_node(&store, &detached_runs, recent.as_ref());
                    if let Some(archiver) =
                        archiver.as_ref().filter(|_| request.includes_archive && reader.lacks_first_turn())
                        && let Some(run) = archiver.find_spooled_run(&request)?
                    {
                        reader.read_history(&run);
                    }
                    Ok(RecordPage { has_archive: archiver.is_some(), ..reader.into_page()? })
                };
                self.node_thread
                    .start_sheddable_job(&self.inbox, connection, request_id, move || build_reply(read_page()));
            }
            RecordRequest::ReadArchive(request) => {
                let (lookup, calls) = (self.archive_lookup.clone(), resolve_filter_id(&request));
                self.archive_thread.start_sheddable_job(&self.inbox, connection, request_id, move || {
                    let (mut lookup, reader) = (
                        lookup.lock().expect("one thread uses it"),
                        PageReader::new(&request, calls.as_deref(), &class_names).with_line_cache(line_cache),
                    );
                    build_reply(read_archive(archiver, &mut lookup, &request, reader))
                });
            }
            RecordRequest::InitializeArchive(step) => {
                self.archive_thread.start_job(&self.inbox, connection, request_id, move || {
                    build_reply(archiver.map(|archiver| archiver.run_id_step(step)).transpose())
                });
            }
            RecordRequest::ListSegments => {
                self.node_thread
                    .start_job(&self.inbox, connection, request_id, move || build_reply(Ok(store.list_segments())));
            }
            RecordRequest::ReadSegment { name, offset } => {
                self.node_thread.start_job(&self.inbox, connection, request_id, move || {
                    build_reply(store.read_segment(name, offset))
                });
            }
            RecordRequest::AdoptSegment(part) => {
                self.node_thread
                    .start_job(&self.inbox, connection, request_id, move || build_reply(store.adopt_segment(part)));
            }
            RecordRequest::FindCall { id, start } => {
                let (calls, (runs, next)) =
                    (resolve_id(&id), copy_unstored_runs(replicator, start.unwrap_or_default()));
                self.node_thread.start_sheddable_job(&self.inbox, connection, request_id, move || {
                    let mut matches: Vec<_> = runs
                        .iter()
                        .flat_map(|(timeline, run)| find_calls_in_history(*timeline, run, &*calls))
                        .collect();
                    // The files come last, because a checkpoint between two requests moves turns to them.
                    if next.is_none() {
                        matches.extend(store.find_calls(&*calls));
                    }
                    build_reply(Ok(CallSearch { matches, next, has_archive: archiver.is_some() }))
                });
            }
        }
    }
}

/// Returns the last turn of the epochs of `request`, if `node` leads the timeline and has that turn.
fn find_verified_turn(node: &mut Node, request: &PageRequest) -> Option<TurnId> {
    let last_turn = request.epoch_ends.as_ref()?.get_last_turn();
    let check =
        PositionCheck { timeline: request.timeline, verified_turn: last_turn, last_turn, index: last_turn.index };
    (node.verify_position(check) == Verification::Valid(last_turn)).then_some(last_turn)
}

fn build_reply(result: anyhow::Result<impl Serialize>) -> ResponseBody {
    match result {
        Ok(document) => ResponseBody::Admin(serde_json::to_string(&document).expect("a reply is serializable")),
        Err(error) => ResponseBody::Refused(Failure::new(ErrorCode::TimelineUnavailable, format!("{error:#}"))),
    }
}

fn read_archive(
    archiver: Option<Archiver>,
    lookup: &mut Option<ArchiveLookup>,
    request: &PageRequest,
    mut reader: PageReader,
) -> anyhow::Result<RecordPage> {
    let archiver = archiver.context("this node has no archive")?;
    let lookup = match lookup {
        Some(lookup) if lookup.uses_archiver(&archiver) => lookup,
        _ => lookup.insert(ArchiveLookup::new(&archiver)?),
    };
    reader.read_archived_runs(&lookup.find_runs(request)?);
    Ok(RecordPage { has_archive: true, ..reader.into_page()? })
}

/// Copies some of the entries that no finished checkpoint covers, from `start` on. Also returns where to continue.
fn copy_unstored_runs(
    replicator: &Replicator,
    start: TurnPosition,
) -> (Vec<(TimelineId, HistoryRun)>, Option<TurnPosition>) {
    let timelines = replicator.iter_uncheckpointed_timelines();
    let mut timelines: Vec<_> = timelines.filter(|timeline| *timeline >= start.timeline).collect();
    timelines.sort_unstable();
    let (mut runs, mut byte_count) = (Vec::new(), 0);
    for timeline in timelines {
        let index = if timeline == start.timeline { start.index } else { 0 };
        let recent = replicator.copy_recent_history(timeline, index, Timestamp(0), MAX_COPIED_BYTES);
        let recent = recent.expect("the node hosts the timeline");
        let sealed =
            recent.sealed_runs.into_iter().filter(|run| run.get_last_entry_index() > recent.checkpointed_index);
        runs.extend(sealed.chain([recent.open_run.clone()]).map(|run| (timeline, run)));
        byte_count += REPLICA_COST_BYTES + recent.open_run.get_byte_count();
        if byte_count >= MAX_COPIED_BYTES {
            let index = recent.open_run.get_start().turn_count + recent.open_run.count_turns() + 1;
            return (runs, Some(TurnPosition { timeline, index }));
        }
    }
    // These come last, because a replica can be detached between two requests.
    runs.extend(replicator.iter_detached_runs());
    (runs, None)
}
