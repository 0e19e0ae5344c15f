//! Keeps the protocol thread from waiting for the disk.
//!
//! While the store is cold, a step first looks for its rows in memory. If it misses some, it has no effect, and is repeated when
//! other threads have loaded them. To everything else that is a late message or timer, so no result depends on this module.
//!
//! # Invariants
//! - A step waits once for each read. If the rows have left the cache again, it reads the file itself, so it always ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use rustc_hash::FxHashMap;
use vatline_model::{Key, Now, ReadTicket, Row, Scan, ScanPage, StoreRead, TimelineId, Timelines};

use crate::{
    Host, Transactions,
    timers::Timer,
    wire::{Routed, TaskId},
};

/// Beyond this many waiting steps, requests and timers read the files themselves. That holds back their senders.
const MAX_WAITER_COUNT: usize = 16_384;
/// The reads of one step share this many threads, so that a large one does not delay all others.
const MAX_JOBS_PER_WAITER: usize = 8;

/// The reads of one step.
#[derive(Debug, Default)]
pub(crate) struct RowLoads {
    /// Each read that has missed, with its part that is not in memory.
    missing: BTreeMap<(TimelineId, StoreRead), StoreRead>,
    loaded: BTreeSet<(TimelineId, StoreRead)>,
    /// The step uses its rows in the order of their keys, and none after this size.
    pub max_row_bytes: Option<usize>,
}

impl RowLoads {
    pub fn has_missed(&self) -> bool {
        !self.missing.is_empty()
    }

    /// Returns false if `read` has been loaded before.
    fn record_miss(&mut self, read: (TimelineId, StoreRead), part: StoreRead) -> bool {
        let is_first = !self.loaded.contains(&read);
        self.missing.extend(is_first.then_some((read, part)));
        is_first
    }

    #[inline]
    pub fn read_row(&mut self, timelines: &mut dyn Timelines, timeline: TimelineId, key: &Key) -> Option<Row> {
        match timelines.try_read_row(timeline, key) {
            Ok(row) => Some(row),
            Err(read) => {
                (!self.record_miss((timeline, (*read).clone()), *read)).then(|| timelines.read_row(timeline, key))
            }
        }
    }

    pub fn scan_page(
        &mut self,
        timelines: &mut dyn Timelines,
        timeline: TimelineId,
        scan: &Scan,
        max_bytes: usize,
    ) -> Option<ScanPage> {
        match timelines.try_scan_page(timeline, scan, max_bytes) {
            Ok(page) => Some(page),
            Err(part) => (!self.record_miss((timeline, StoreRead::Page { scan: scan.clone(), max_bytes }), *part))
                .then(|| timelines.scan_page(timeline, scan, max_bytes)),
        }
    }
}

pub(crate) enum ReadWaiter {
    Transaction(TaskId),
    Step(LeaderStep),
    UnusedVat(TimelineId, std::time::Duration),
}

pub(crate) enum LeaderStep {
    Request(Routed),
    Timer(Timer),
}

#[derive(Default)]
pub(crate) struct ReadWaiters {
    last_ticket: ReadTicket,
    /// Each with the number of its unfinished jobs.
    waiters: FxHashMap<ReadTicket, (usize, ReadWaiter)>,
}

impl ReadWaiters {
    /// Loads what `loads` has missed.
    pub fn start_loads(&mut self, timelines: &mut dyn Timelines, loads: &mut RowLoads, waiter: ReadWaiter) {
        self.last_ticket.0 += 1;
        let missing = Vec::from_iter(mem::take(&mut loads.missing));
        let timeline_reads = missing.chunk_by(|(left, _), (right, _)| left.0 == right.0);
        let mut job_count = 0;
        for reads in timeline_reads.flat_map(|reads| reads.chunks(missing.len().div_ceil(MAX_JOBS_PER_WAITER))) {
            let ((timeline, _), _) = reads[0];
            timelines.start_store_read(
                timeline,
                reads.iter().map(|(_, part)| part.clone()).collect(),
                loads.max_row_bytes.unwrap_or(usize::MAX),
                self.last_ticket,
            );
            job_count += 1;
        }
        loads.loaded.extend(missing.into_iter().map(|(read, _)| read));
        self.waiters.insert(self.last_ticket, (job_count, waiter));
    }
}

impl Transactions {
    /// Reports that a job of [`Timelines::start_store_read`] has finished.
    pub fn handle_store_read(&mut self, now: Now, ticket: ReadTicket) {
        let waiters = &mut self.services.read_waiters.waiters;
        match waiters.remove(&ticket) {
            Some((job_count @ 2.., waiter)) => _ = waiters.insert(ticket, (job_count - 1, waiter)),
            Some((_, ReadWaiter::Transaction(task))) => self.executor.handle_loaded_rows(now, task),
            Some((_, ReadWaiter::Step(step))) => self.inputs.loaded_steps.push(step),
            Some((_, ReadWaiter::UnusedVat(vat, polled_at))) => self.inputs.loaded_vats.push((vat, polled_at)),
            None => {}
        }
    }

    /// Runs `step`, now or when its rows are loaded. The store is cold.
    pub(crate) fn run_step_after_loads(&mut self, host: &mut Host, step: LeaderStep) {
        let mut loads = RowLoads::default();
        let timeline = match &step {
            LeaderStep::Request(Routed { timeline, .. }) | LeaderStep::Timer(Timer::Leader { timeline, .. }) => {
                Some(timeline)
            }
            LeaderStep::Timer(_) => None,
        };
        if let Some(leader) = timeline.and_then(|timeline| self.leaders.get_mut(timeline))
            && self.services.read_waiters.waiters.len() < MAX_WAITER_COUNT
        {
            leader.probe_step(host, &step, &mut loads);
            if loads.has_missed() {
                leader.record_request(host.now.monotonic);
                return self.services.read_waiters.start_loads(host.timelines, &mut loads, ReadWaiter::Step(step));
            }
        }
        self.run_loaded_step(host, step);
    }

    pub(crate) fn run_loaded_step(&mut self, host: &mut Host, step: LeaderStep) {
        match step {
            LeaderStep::Request(routed) => self.serve_request(host, routed),
            LeaderStep::Timer(timer) => self.handle_timer(host, timer),
        }
    }
}
