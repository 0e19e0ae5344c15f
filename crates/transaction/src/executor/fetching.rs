//! Obtains the rows and spare vats that a transaction lacks.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{ErrorCode, Failure, Lane, Row, TimelineId};

use super::{
    Executor, JobId, Phase, Transaction, requests::describe_unavailable, round::Round, snapshot_reads::SnapshotStep,
    stages::Stage,
};
use crate::{
    Host, Output,
    cells::Needs,
    context::Context,
    router::Health,
    wire::{Fetch, FetchMode, FetchResult, TaskId},
};

/// A pool can offer expired spares without the directory, so a transaction waits this long even if that is unavailable.
const SPARE_VAT_TIMEOUT: Duration = Duration::from_secs(10);

impl Executor {
    pub(super) fn fetch(&mut self, context: &mut Context, mut transaction: Box<Transaction>, mut needs: Needs) {
        transaction.reads.listed_upgrades.append(&mut needs.upgrades);
        needs.drop_unlikely_prefetches(transaction.get_root());
        if transaction.reserves_fetches() {
            transaction.reservations.drop_unreserved_prefetches(&mut needs);
        }
        transaction.reads.round += 1;
        let create_fetch = || {
            (
                Fetch {
                    task: transaction.id,
                    round: transaction.reads.round,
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
            needs.rows.into_iter().filter(|(_, is_needed)| *is_needed || transaction.reads.is_prefetching)
        {
            let (fetch, is_fetch_needed) = fetches.entry(address.timeline).or_insert_with(create_fetch);
            fetch.keys.push(address.key);
            *is_fetch_needed |= is_needed;
        }
        for ((timeline, scan), is_needed) in
            needs.scans.into_iter().filter(|(_, is_needed)| *is_needed || transaction.reads.is_prefetching)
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
        let is_query = transaction.is_query();
        if let Some(read) = &mut transaction.reads.snapshot_read {
            self.plan_snapshot_reads(context, read, (transaction.lane, is_query), &mut fetches, create_fetch);
        }
        let mut round = Round::new(context.host, &self.fetch_window, fetches.len());
        round.blocking_timeline = needs.blocking_timeline;
        if transaction.lane == Lane::Inline && transaction.reads.snapshot_read.is_none() {
            round.next_stage = Stage::Execute;
        }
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

    pub(crate) fn handle_fetched(
        &mut self,
        context: &mut Context,
        task: TaskId,
        mut round_number: u32,
        timeline: TimelineId,
        result: FetchResult,
    ) {
        let Some(transaction) = self.waiting.get_mut(&task) else {
            return;
        };
        if let FetchResult::Confirmed { epoch, fence } = result {
            let Some(read) = &mut transaction.reads.snapshot_read else { return };
            read.confirmations.record_confirmation(timeline, epoch, fence);
            if !matches!(read.step, SnapshotStep::Confirming(_)) {
                return;
            }
            // It has the number of the round that has read the rows.
            if read.confirmations.is_confirmed(timeline) {
                round_number = transaction.reads.round;
            }
        }
        let Phase::Fetching(round) = &mut transaction.phase else { return };
        let Some(mut pending) = round.take_pending(timeline, round_number) else { return };
        let mut transaction = self.waiting.remove(&task).expect("the transaction was just found");
        let Phase::Fetching(mut round) = std::mem::replace(&mut transaction.phase, Phase::Ready) else {
            unreachable!()
        };
        match result {
            FetchResult::Rows { rows, scans, hot_rows, validity } => {
                let scanned_rows = scans.iter().flatten().map(|(_, row)| row);
                let byte_count = rows.iter().chain(scanned_rows).map(Row::get_byte_count).sum();
                let memory = &context.services.settings.memory;
                match transaction.reads.cache.account.add_bytes(memory, &transaction.invocation, byte_count) {
                    Ok(()) if !transaction.job.is_running() && transaction.reads.cache.account.needs_thread(memory) => {
                        transaction.invalidate_reads();
                        transaction.lane = Lane::Background;
                        if transaction.reservations.is_empty() || transaction.reads.get_active_snapshot().is_some() {
                            return self.resume(context, transaction);
                        }
                        return self.continue_round(context, transaction, round);
                    }
                    Ok(()) => {}
                    // The execution may never use the prefetched rows, so it is repeated without them.
                    Err(failure) if failure.code == ErrorCode::LimitExceeded && transaction.reads.is_prefetching => {
                        transaction.reads.is_prefetching = false;
                        let mut account = std::mem::take(&mut transaction.reads.cache.account);
                        transaction.invalidate_reads();
                        // It keeps its exemption from memory pressure.
                        account.remove_bytes(usize::MAX);
                        transaction.reads.cache.account = account;
                        return self.resume(context, transaction);
                    }
                    Err(failure) if failure.code == ErrorCode::LimitExceeded => {
                        return self.fail(context, transaction, failure);
                    }
                    Err(failure) => return self.refuse(context, transaction, failure),
                }
                // A reservation's rows are not those of the snapshot.
                if validity.is_some() || transaction.reads.get_active_snapshot().is_none() {
                    pending.store_reply(timeline, rows, scans, &mut transaction.reads.cache);
                }
                if let Some(validity) = validity {
                    transaction.record_snapshot_read(context, timeline, &pending.fetch, *validity);
                }
                if !transaction.is_query() {
                    self.hot_hints.update_rows(context.host.now, timeline, &pending.fetch.keys, hot_rows);
                }
            }
            FetchResult::Validated(validation) => {
                pending.follower_check.validation = Some(validation);
                transaction.review_validation(&mut round, timeline, pending);
            }
            FetchResult::FollowerChecked { is_following } => {
                pending.follower_check.is_following |= is_following;
                if !is_following {
                    pending.send_without_follower(context.services, context.host, timeline);
                }
                transaction.review_validation(&mut round, timeline, pending);
            }
            FetchResult::Reserved { process, clock } => context.services.known_clocks.record_reading(process, clock),
            // The locked row may lie between those that the query reads.
            FetchResult::InDoubt { .. }
                if transaction.reads.snapshot_read.as_ref().is_some_and(|read| read.is_reserving()) => {}
            FetchResult::InDoubt { acceptors } => {
                let is_snapshot = matches!(pending.fetch.mode, FetchMode::Snapshot { .. });
                if !(is_snapshot && transaction.reads.is_prefetching) {
                    return self.fail(context, transaction, describe_doubt(timeline, &acceptors));
                }
                // The locked row may be one that the query only prefetched.
                transaction.reads.is_prefetching = false;
            }
            FetchResult::Confirmed { .. } => {}
            FetchResult::Deferred { byte_count } => round.defer_fetch(timeline, pending, byte_count),
        }
        self.continue_round(context, transaction, round);
    }

    pub(super) fn poll_fetches(&mut self, context: &mut Context, mut transaction: Box<Transaction>, mut round: Round) {
        if round.is_reserving() && transaction.commits_alone() {
            self.record_lock_delay(context, &round);
        }
        if let Some(read) = transaction.reads.snapshot_read.as_ref().filter(|read| read.is_reserving())
            && context.host.now.monotonic > round.started_at + read.get_reservation_timeout(context.services.timeouts())
        {
            return self.resume(context, transaction);
        }
        if let Some(timeline) = round.poll(context.services, context.host) {
            return self.wait_for_timeline(context, transaction, timeline);
        }
        if transaction.is_starving(context, &round) {
            return self.renew_expired_round(context, transaction);
        }
        take_spare_vats(context.host, &mut transaction, &mut round);
        let is_late =
            transaction.reads.has_vat_timeout || context.host.now.monotonic > round.started_at + SPARE_VAT_TIMEOUT;
        if let Some(&replica_count) = round.missing_vats.first() {
            if let Some(failure) = context.host.placement.get_spare_refusal(replica_count).cloned() {
                return self.fail(context, transaction, failure);
            }
            let health = context.services.router.probe_timeline(context.host, TimelineId::DIRECTORY);
            // A handler is only deferred.
            if is_late && (health == Health::Unavailable || transaction.is_delivery()) {
                transaction.reads.has_vat_timeout = true;
                return self.fail(context, transaction, describe_unavailable(TimelineId::DIRECTORY));
            }
            if is_late && let Err(failure) = transaction.check_deadline(context.host) {
                return self.refuse(context, transaction, failure);
            }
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
        if transaction.job.is_running()
            && !round.is_complete()
            && let Some(timeline) = lacks_vats.then_some(TimelineId::DIRECTORY).or(round.blocking_timeline)
            && context.services.router.is_presumed_lost(context.host, timeline)
        {
            // The job ends as incomplete, and the transaction then repeats the round without a thread.
            self.release_reservations(context, &mut transaction);
            return self.suspend(context, transaction, Phase::InBackground);
        }
        self.fetch_window.rounds.extend(round.enlist_in_window().then_some((transaction.id, transaction.reads.round)));
        if !round.is_complete() {
            return self.suspend(context, transaction, Phase::Fetching(round));
        }
        if transaction.reads.is_inconsistent() {
            return self.resume(context, transaction);
        }
        if !transaction.job.end_wait() {
            transaction.as_call_mut().into_iter().for_each(|call| call.next_stage = round.next_stage);
            return self.resume(context, transaction);
        }
        let fetched = Some(transaction.reads.cache.take_contents());
        context.services.outputs.push(Output::ResumeJob { job: JobId(transaction.id), fetched });
        self.suspend(context, transaction, Phase::InBackground);
    }
}

fn take_spare_vats(host: &mut Host, transaction: &mut Transaction, round: &mut Round) {
    round.missing_vats.retain(|&replica_count| {
        let spare = host.placement.take_spare_vat(replica_count);
        transaction.reads.cache.vats.extend(spare.map(|timeline| (replica_count, timeline)));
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
