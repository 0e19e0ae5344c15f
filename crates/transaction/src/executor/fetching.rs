//! Obtains the rows and spare vats that a transaction lacks.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatline_model::{ErrorCode, Failure, Lane, Row, RowAddress, TimelineId};

use super::{
    Executor, JobId, Phase, Transaction,
    requests::describe_unavailable,
    round::{Round, fetch_lock_set},
};
use crate::{
    Host, Output,
    cells::{Footprint, Footprints, MAX_FETCH_COST, Needs, get_channel_lock_key},
    context::Context,
    router::Health,
    wire::{Fetch, FetchMode, FetchResult, TaskId},
};

const SPARE_VAT_TIMEOUT: Duration = Duration::from_secs(10);

impl Executor {
    pub(super) fn fetch(&mut self, context: &mut Context, mut transaction: Box<Transaction>, mut needs: Needs) {
        needs.drop_unlikely_prefetches(transaction.get_root());
        if transaction.reserves_fetches() {
            transaction.drop_unreserved_prefetches(&mut needs);
        }
        transaction.round += 1;
        let create_fetch = || {
            (
                Fetch {
                    task: transaction.id,
                    round: transaction.round,
                    keys: Vec::new(),
                    scans: Vec::new(),
                    mode: FetchMode::Latest,
                    credit_kib: None,
                },
                false,
            )
        };
        let mut fetches: BTreeMap<TimelineId, (Fetch, bool)> = BTreeMap::new();
        for (address, is_needed) in
            needs.rows.into_iter().filter(|(_, is_needed)| *is_needed || transaction.is_prefetching)
        {
            let (fetch, is_fetch_needed) = fetches.entry(address.timeline).or_insert_with(create_fetch);
            fetch.keys.push(address.key);
            *is_fetch_needed |= is_needed;
        }
        for ((timeline, scan), is_needed) in
            needs.scans.into_iter().filter(|(_, is_needed)| *is_needed || transaction.is_prefetching)
        {
            let (fetch, is_fetch_needed) = fetches.entry(timeline).or_insert_with(create_fetch);
            fetch.scans.push(scan);
            *is_fetch_needed |= is_needed;
        }
        let mut is_lost = |timeline| {
            context.services.router.get_health(timeline) == Health::Unavailable
                || transaction.must_defer_for(context, timeline)
        };
        if let Some(timeline) =
            needs.blocking_timeline.filter(|&timeline| fetches.contains_key(&timeline) && is_lost(timeline))
        {
            return self.wait_for_timeline(context, transaction, timeline);
        }
        if fetches.is_empty() && needs.vats.is_empty() && !needs.is_partial {
            return self.suspend(context, transaction, Phase::Sleeping);
        }
        // If the execution does use a timeline that is left out here, that becomes its blocking one.
        fetches.retain(|&timeline, (_, is_needed)| match is_needed {
            true => !transaction.must_defer_for(context, timeline),
            false => !context.services.router.is_presumed_lost(context.host, timeline),
        });
        if let Some(query) = &mut transaction.query {
            self.plan_snapshot_reads(context, query, transaction.lane, &mut fetches, create_fetch);
        }
        let mut round = Round::new(context.host, &self.fetch_window, fetches.len());
        round.blocking_timeline = needs.blocking_timeline;
        for (timeline, (mut fetch, is_needed)) in fetches {
            if transaction.reserves_fetches() {
                transaction.reserve_fetch(context, timeline, &mut fetch);
            }
            let is_needed = is_needed && context.services.router.get_health(timeline) != Health::Unavailable;
            round.send(context.services, context.host, timeline, fetch, is_needed);
        }
        round.missing_vats = needs.vats;
        take_spare_vats(context.host, &mut transaction, &mut round);
        self.continue_round(context, transaction, round);
    }

    /// Fetches the rows of `footprints` again, and holds their locks until the next attempt.
    pub(super) fn reserve(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        footprints: &Footprints,
    ) {
        if let Err(failure) = self.enter_backlog(context, &mut transaction) {
            return self.refuse(context, transaction, failure);
        }
        transaction.round += 1;
        transaction.reservation_count =
            if transaction.reserved.is_empty() { 1 } else { transaction.reservation_count + 1 };
        let pending_commit = transaction.pending_commit.take();
        transaction.invalidate_cache();
        transaction.pending_commit = pending_commit;
        transaction.exact_rows.sort();
        transaction.exact_rows.dedup();
        let is_background = transaction.lane == Lane::Background;
        let is_long = transaction.get_active_query().map_or(is_background, |query| query.is_holding_reservations());
        // Unrelated objects share a channel, and must not wait for a long execution. See `retry_commit`.
        let omits_channels = is_background && transaction.pending_commit.is_none();
        let extension = if is_long { transaction.extend_reservations(context) } else { Duration::ZERO };
        let mut round = Round::new(context.host, &self.fetch_window, footprints.len());
        let mut lock_sets = Footprints::new();
        for (&timeline, footprint) in footprints {
            let is_exact = |key: &vatline_model::Key| {
                transaction.exact_rows.binary_search(&RowAddress { timeline, key: key.clone() }).is_ok()
            };
            // The whole lock set of a large footprint is built in one step, so its first retry locks only the refused rows.
            let is_partial = transaction.reserved.is_empty() && footprint.rows.len() > MAX_FETCH_COST;
            let mut lock_set = if is_partial {
                let refused = transaction.exact_rows.iter().filter(|address| address.timeline == timeline);
                let lock_row = |RowAddress { key, .. }: &RowAddress| {
                    Some((key.clone(), footprint.get_row(key)?.to_lock_set(true)))
                };
                Footprint { rows: refused.filter_map(lock_row).collect(), ..Footprint::default() }
            } else {
                footprint.to_lock_set(is_exact)
            };
            if omits_channels {
                lock_set.rows.retain(|(key, _)| *key != get_channel_lock_key());
            }
            let lock_set = Arc::new(lock_set);
            lock_sets.insert(timeline, lock_set.clone());
            let mode = FetchMode::Reserve {
                priority: transaction.priority,
                lock_set: lock_set.clone(),
                duration_ms: extension.as_millis() as u32,
                is_alone: !transaction.can_join_stream(),
                is_holding_thread: false,
                stream: transaction
                    .last_submission
                    .as_ref()
                    .filter(|_| transaction.can_join_stream())
                    .map(|last| last.stream.clone()),
            };
            round.send(
                context.services,
                context.host,
                timeline,
                fetch_lock_set(transaction.id, transaction.round, &lock_set, mode),
                false,
            );
        }
        transaction.record_lock_sets(lock_sets);
        transaction.reserved.extend(footprints.keys());
        transaction.reserved.sort_unstable();
        transaction.reserved.dedup();
        self.continue_round(context, transaction, round);
    }

    pub(crate) fn handle_fetched(
        &mut self,
        context: &mut Context,
        task: TaskId,
        round_number: u32,
        timeline: TimelineId,
        result: FetchResult,
    ) {
        let Some(transaction) = self.waiting.get_mut(&task) else {
            return;
        };
        let Phase::Fetching(round) = &mut transaction.phase else { return };
        let Some(pending) = round.take_pending(timeline, round_number) else { return };
        let mut transaction = self.waiting.remove(&task).expect("the transaction was just found");
        let Phase::Fetching(mut round) = std::mem::replace(&mut transaction.phase, Phase::Ready) else {
            unreachable!()
        };
        match result {
            FetchResult::Rows { rows, scans, hot_rows, validity } => {
                let scanned_rows = scans.iter().flatten().map(|(_, row)| row);
                let byte_count = rows.iter().chain(scanned_rows).map(Row::get_byte_count).sum();
                let memory = &context.services.settings.memory;
                match transaction.cache.account.add_bytes(memory, &transaction.invocation, byte_count) {
                    Ok(()) if transaction.job.is_none() && transaction.cache.account.needs_thread(memory) => {
                        transaction.invalidate_cache();
                        transaction.lane = Lane::Background;
                        if transaction.reserved.is_empty() || transaction.get_active_query().is_some() {
                            return self.resume(context, transaction);
                        }
                        return self.continue_round(context, transaction, round);
                    }
                    Ok(()) => {}
                    // The execution may never use the prefetched rows, so it is repeated without them.
                    Err(failure) if failure.code == ErrorCode::LimitExceeded && transaction.is_prefetching => {
                        transaction.is_prefetching = false;
                        let mut account = std::mem::take(&mut transaction.cache.account);
                        transaction.invalidate_cache();
                        // It keeps its exemption from memory pressure.
                        account.remove_bytes(usize::MAX);
                        transaction.cache.account = account;
                        return self.resume(context, transaction);
                    }
                    Err(failure) if failure.code == ErrorCode::LimitExceeded => {
                        return self.fail(context, transaction, failure);
                    }
                    Err(failure) => return self.refuse(context, transaction, failure),
                }
                // A reservation's rows are not those of the snapshot.
                if validity.is_some() || transaction.get_active_query().is_none() {
                    pending.store_reply(timeline, rows, scans, &mut transaction.cache);
                }
                if let Some(validity) = validity {
                    if round_number == 1 {
                        let now = context.host.now.monotonic;
                        self.attempt_windows.base_latencies.record_reply(now, timeline, now - round.started_at);
                    }
                    transaction.record_snapshot_read(context, timeline, &pending.fetch, *validity);
                }
                if transaction.get_claim().is_some() {
                    self.hot_hints.update_rows(context.host.now, timeline, &pending.fetch.keys, hot_rows);
                }
            }
            FetchResult::Validated(validation) => {
                if let Some(query) = &mut transaction.query {
                    query.order.record_validation(timeline, *validation);
                }
            }
            FetchResult::Reserved { process, clock } => context.services.known_clocks.record_reading(process, clock),
            // The locked row may lie between those that the query reads.
            FetchResult::InDoubt { .. } if transaction.query.as_ref().is_some_and(|query| query.is_reserving()) => {}
            FetchResult::InDoubt { acceptors } => {
                let is_snapshot = matches!(pending.fetch.mode, FetchMode::Snapshot { .. });
                if !(is_snapshot && transaction.is_prefetching) {
                    return self.fail(context, transaction, describe_doubt(timeline, &acceptors));
                }
                // The locked row may be one that the query only prefetched.
                transaction.is_prefetching = false;
            }
            FetchResult::Deferred { byte_count } => round.defer_fetch(timeline, pending, byte_count),
        }
        self.continue_round(context, transaction, round);
    }

    pub(super) fn poll_fetches(&mut self, context: &mut Context, mut transaction: Box<Transaction>, mut round: Round) {
        if !transaction.reserved.is_empty()
            && transaction.job.is_none()
            && let Err(failure) = self.enter_backlog(context, &mut transaction)
        {
            return self.refuse(context, transaction, failure);
        }
        if let Some(query) = transaction.query.as_ref().filter(|query| query.is_reserving())
            && context.host.now.monotonic
                > round.started_at + query.get_reservation_timeout(context.services.timeouts())
        {
            return self.resume(context, transaction);
        }
        if let Some(timeline) = round.poll(context.services, context.host) {
            return self.wait_for_timeline(context, transaction, timeline);
        }
        self.check_round_latency(context, &mut transaction, &round);
        take_spare_vats(context.host, &mut transaction, &mut round);
        let is_late = transaction.has_vat_timeout || context.host.now.monotonic > round.started_at + SPARE_VAT_TIMEOUT;
        if !round.missing_vats.is_empty() {
            if is_late {
                transaction.has_vat_timeout = true;
                return self.fail(context, transaction, describe_unavailable(TimelineId::DIRECTORY));
            }
            context.services.router.probe_timeline(context.host, TimelineId::DIRECTORY);
        }
        self.continue_round(context, transaction, round);
    }

    pub(super) fn continue_round(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        mut round: Round,
    ) {
        let lacks_vats = !round.missing_vats.is_empty();
        if lacks_vats && transaction.must_defer_for(context, TimelineId::DIRECTORY) {
            return self.fail(context, transaction, describe_unavailable(TimelineId::DIRECTORY));
        }
        if transaction.job.is_some()
            && !round.is_complete()
            && let Some(timeline) = lacks_vats.then_some(TimelineId::DIRECTORY).or(round.blocking_timeline)
            && context.services.router.is_presumed_lost(context.host, timeline)
        {
            // The job ends as incomplete, and the transaction then repeats the round without a thread.
            self.release_reservations(context, &mut transaction);
            return self.suspend(context, transaction, Phase::InBackground);
        }
        self.fetch_window.rounds.extend(round.enlist_in_window().then_some((transaction.id, transaction.round)));
        if !round.is_complete() {
            return self.suspend(context, transaction, Phase::Fetching(round));
        }
        transaction.record_round_latency(context.host.now.monotonic - round.started_at);
        if transaction.is_restarting {
            return self.resume(context, transaction);
        }
        match &mut transaction.job {
            Some(job) if job.is_waiting => {
                job.is_waiting = false;
                let fetched = Some(transaction.cache.take_contents());
                context.services.outputs.push(Output::ResumeJob { job: JobId(transaction.id), fetched });
                self.suspend(context, transaction, Phase::InBackground);
            }
            _ => self.resume(context, transaction),
        }
    }
}

fn take_spare_vats(host: &mut Host, transaction: &mut Transaction, round: &mut Round) {
    round.missing_vats.retain(|&replica_count| {
        let spare = host.placement.take_spare_vat(replica_count);
        transaction.cache.vats.extend(spare.map(|timeline| (replica_count, timeline)));
        spare.is_none()
    });
}

fn describe_doubt(timeline: TimelineId, acceptors: &[TimelineId]) -> Failure {
    let names: Vec<String> = acceptors.iter().map(TimelineId::to_string).collect();
    let message = format!(
        "an object in timeline {timeline} is locked by a transaction that cannot be resolved while timelines {} have no majority",
        names.join(" and ")
    );
    Failure::new(ErrorCode::TimelineUnavailable, message)
}
