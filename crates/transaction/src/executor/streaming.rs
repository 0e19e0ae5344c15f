//! The root's side of a [stream](crate::stream): recognize a transaction that uses hot rows, prepare its branches, submit it
//! to the sequencer, and answer its client.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatline_commit::{
    AttemptId,
    stream::{Commit, Envelope, Learner, LearnerMessage, Resolution, Stream, WitnessMessage},
};
use vatline_model::{Key, Lane, Row, RowAddress, TimelineId, admin::call_times::CallPhase};

use super::{Call, Executor, Kind, Phase, Transaction, answers::Durability, call::KeptLocks};
use crate::{
    Host,
    admission::Resource,
    cells::{Footprint, Footprints, RowFootprint, Workspace},
    context::Context,
    outcomes::Verdict,
    router::{Health, Route},
    services::Services,
    stream::{
        Amendment, BranchReply, BranchRequest, BranchSnapshot, MAX_STREAMED_BYTES, PreparedBranch, Submission,
        is_preferred,
    },
    wire::{Refusal, Request, SequencerRequest},
};

pub(super) struct Destination {
    stream: Arc<Stream>,
    /// Sorted.
    hot_rows: Vec<RowAddress>,
}

#[derive(Debug)]
pub(super) struct StreamedAttempt {
    learner: Learner,
    /// The votes complete it.
    submission: Arc<Submission>,
    /// The predicted footprint, also in the sequencer's timeline.
    footprints: Footprints,
    hot_rows: Vec<RowAddress>,
    /// `footprints` include [`KeptLocks`].
    has_kept_locks: bool,
    /// The route of each request that has been sent.
    routes: Vec<(TimelineId, Option<Route>)>,
    /// Set by a sequencer that is also the root.
    verdict: Option<Verdict>,
    started_at: Duration,
    sent_at: Duration,
}

impl Transaction {
    pub(super) fn can_join_stream(&self) -> bool {
        self.lane == Lane::Inline
            && self.as_call().is_none_or(|call| !call.stream_history.is_excluded())
            && self.forced_failure.is_none()
    }
}

impl PreparedBranch {
    fn add_vote(&mut self, vote: BranchSnapshot) {
        let own_rows = std::mem::replace(&mut self.snapshot, vote).rows;
        if self.snapshot.rows.is_empty() && self.iter_ranges().next().is_none() {
            self.snapshot.rows = own_rows;
            return;
        }
        let is_outside_ranges = |(key, _): &(Key, Row)| self.iter_ranges().all(|range| !range.contains(key));
        let mut rows: BTreeMap<Key, Row> = own_rows.into_iter().filter(is_outside_ranges).collect();
        rows.extend(self.snapshot.rows.drain(..));
        self.snapshot.rows.extend(rows);
    }
}

impl Executor {
    /// Returns the stream that the transaction should join, if it uses a hot row or has a retry stream.
    pub(super) fn find_stream(
        &self,
        context: &Context,
        transaction: &Transaction,
        footprints: &Footprints,
    ) -> Option<Destination> {
        transaction.can_join_stream().then_some(())?;
        let (mut chosen, mut hot_rows) = (None, Vec::new());
        for (&timeline, footprint) in footprints {
            for (key, row) in &footprint.rows {
                let address = RowAddress { timeline, key: key.clone() };
                let Some(stream) = self.find_row_stream(context, &address, row) else { continue };
                chosen = chosen.filter(|chosen: &&Arc<Stream>| !is_preferred(stream, chosen)).or(Some(stream));
                hot_rows.push(address);
            }
        }
        Some(Destination { stream: chosen.or_else(|| self.get_retry_stream(transaction))?.clone(), hot_rows })
    }

    pub(super) fn get_retry_stream<'a>(&'a self, transaction: &'a Transaction) -> Option<&'a Arc<Stream>> {
        let stream = transaction.as_call()?.stream_history.retry_stream.as_ref()?;
        Some(self.hot_hints.get_latest_stream(stream))
    }

    /// Lets a call with a conflict join the stream whose calls have conflicts in the same timelines, while locks have a queue there.
    ///
    /// Outside that stream, its reservations would refuse the stream's calls, and theirs would refuse the next call outside. With wide
    /// calls, each such conflict causes several more. Within it, they all share their locks.
    pub(super) fn choose_retry_stream(
        &mut self,
        context: &Context,
        transaction: &mut Transaction,
        footprints: &Footprints,
    ) {
        let Some(Call { stream_history: history, .. }) = transaction.as_call_mut() else { return };
        let (now, timelines) = (context.host.now, footprints.keys().copied());
        if let Some(last) = &history.last_submission {
            let lifetime = context.services.timeouts().streamed_attempt;
            self.hot_hints.record_conflict(now, timelines.clone(), &last.stream, lifetime);
        }
        let has_lock_queue = || timelines.clone().any(|timeline| self.limits.is_loaded(Resource::Locks(timeline)));
        if history.retry_stream.is_none() && has_lock_queue() {
            let streams = timelines.filter_map(|timeline| self.hot_hints.get_conflicting_stream(now, timeline));
            history.retry_stream = streams
                .filter(|stream| context.services.router.get_health(stream.sequencer) == Health::Healthy)
                .reduce(|chosen, stream| if is_preferred(stream, chosen) { stream } else { chosen })
                .cloned();
        }
    }

    /// Returns the stream of the row at `address`, if `row` uses hot columns of it.
    pub(super) fn find_row_stream<'a>(
        &'a self,
        context: &'a Context,
        address: &RowAddress,
        row: &RowFootprint,
    ) -> Option<&'a Arc<Stream>> {
        let hints = &self.hot_hints;
        let stream = match context.leaders.get(&address.timeline) {
            Some(leader) => leader.contention.find_stream(context.host.now, &address.key, row),
            None => hints.find_stream(context.host.now, address, row),
        };
        stream.map(|stream| hints.get_latest_stream(stream))
    }

    /// Makes the next execution read the same hot rows as the incomplete one in `workspace`. They change during every
    /// fetch, so a transaction that derives a key from them would otherwise need another fetch after each one.
    pub(super) fn pin_hot_rows(&self, context: &mut Context, transaction: &mut Transaction, workspace: &Workspace) {
        for (address, footprint) in workspace.iter_row_footprints() {
            if self.find_row_stream(context, address, footprint).is_none()
                || transaction.reads.pinned_rows.contains_key(address)
            {
                continue;
            }
            let row = if context.leaders.contains_key(&address.timeline) {
                Some(context.host.timelines.read_row(address.timeline, &address.key))
            } else {
                transaction
                    .reads
                    .cache
                    .rows
                    .get(address)
                    .cloned()
                    .or_else(|| self.hot_hints.get_copy(context.host.now, address))
            };
            transaction.reads.pinned_rows.extend(row.map(|row| (address.clone(), row)));
        }
    }

    /// `inputs` are the rows from which the execution has predicted `footprints`.
    pub(super) fn join_stream(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        Destination { stream, hot_rows }: Destination,
        mut footprints: Footprints,
        mut inputs: Vec<(RowAddress, Row)>,
    ) {
        let sequencer = stream.sequencer;
        if context.services.router.check_health(context.host, sequencer) != Health::Healthy {
            // The transaction does not use that timeline, and its hot rows will soon name another.
            hot_rows.iter().for_each(|address| self.hot_hints.remove_hint(address));
            transaction.expect_call().stream_history.retry_stream = None;
            return self.retry(context, transaction, &footprints, vec![(sequencer, Refusal::Unready)]);
        }
        self.hot_hints.record_method(context.host.now, &transaction.invocation.method);
        let timelines = footprints.keys().copied().chain([sequencer]);
        let Some(mut transaction) = self.acquire_leaders(context, transaction, timelines) else { return };
        let has_kept_locks = transaction.expect_call().stream_history.kept_locks.is_some();
        self.widen_locks(context, &mut transaction, &mut footprints);
        inputs.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        if inputs.is_empty() {
            // Without a version, the vote brings the row.
            footprints
                .values_mut()
                .flat_map(|footprint| &mut Arc::make_mut(footprint).rows)
                .for_each(|(_, row)| row.version = None);
        }
        let create_branch = |(&timeline, footprint): (&TimelineId, &Arc<Footprint>)| {
            let start = inputs.partition_point(|(address, _)| address.timeline < timeline);
            let copies = inputs[start..].iter().take_while(|(address, _)| address.timeline == timeline);
            let project = |(RowAddress { key, .. }, row): &(RowAddress, Row)| {
                Some((key.clone(), footprint.get_row(key)?.project(row)))
            };
            let snapshot = BranchSnapshot { rows: copies.filter_map(project).collect(), ..BranchSnapshot::default() };
            PreparedBranch { timeline, footprint: footprint.clone().into(), snapshot }
        };
        let branches: Vec<_> =
            footprints.iter().filter(|(timeline, _)| **timeline != sequencer).map(create_branch).collect();
        let rows = branches.iter().flat_map(|branch| &branch.snapshot.rows);
        let row_bytes: usize = rows.map(|(key, row)| key.len() + row.get_byte_count()).sum();
        if row_bytes + transaction.invocation.arguments.len() > MAX_STREAMED_BYTES {
            return self.retry(context, transaction, &footprints, vec![(sequencer, Refusal::TooLarge)]);
        }

        let (attempt, priority) = (context.services.create_attempt_id(context.host.now), transaction.priority);
        let is_joint = hot_rows.iter().any(|address| address.timeline != hot_rows[0].timeline);
        let mut routes = Vec::with_capacity(footprints.len());
        for &PreparedBranch { timeline, ref footprint, .. } in &branches {
            let (stream, footprint) = (stream.clone(), footprint.get_shared().clone());
            let request = Request::PrepareBranch(BranchRequest {
                attempt,
                stream,
                priority,
                footprint,
                range_row_count: transaction.expect_call().stream_history.range_row_count,
                is_joint,
            });
            routes.push((timeline, context.services.router.send_request(context.host, timeline, request, false)));
        }
        transaction.expect_call().stream_history.record_attempt();
        context.services.counters.attempts_total += 1;
        self.streamed_attempts.insert(attempt, transaction.id);
        let (invocation, vats) = (transaction.invocation.clone(), transaction.reads.cache.vats.clone());
        let call = transaction.expect_call();
        let mut streamed = Box::new(StreamedAttempt {
            learner: Learner::new(attempt, stream.clone(), branches.iter().map(|branch| branch.timeline)),
            submission: Arc::new(Submission {
                attempt,
                stream,
                priority,
                invocation,
                idempotency_key: call.idempotency_key.clone(),
                claim: call.claim,
                branches,
                vats,
            }),
            footprints,
            hot_rows,
            has_kept_locks,
            routes,
            verdict: None,
            started_at: context.host.now.monotonic,
            sent_at: context.host.now.monotonic,
        });
        streamed.submit_if_prepared(context.services, context.host);
        self.suspend(context, transaction, Phase::Streaming(streamed));
    }

    /// Adds the locks that earlier attempts have lacked.
    fn widen_locks(&mut self, context: &mut Context, transaction: &mut Transaction, footprints: &mut Footprints) {
        let Kind::Call(Call { stream_history: history, .. }) = &mut transaction.kind else { return };
        let (hints, method) = (&mut self.hot_hints, &transaction.invocation.method);
        let mut widening = hints.get_widening(context.host.now, method);
        if let Some(kept) = history.kept_locks.take() {
            widening.merge_locks(footprints, &kept.branches, kept.range_row_count);
            hints.set_widening(context.host.now, method, widening.clone());
        }
        if !widening.counter_columns.is_empty() || transaction.reservations.has_exact_rows() {
            for (&timeline, footprint) in footprints {
                for (key, row) in &mut Arc::make_mut(footprint).rows {
                    let is_exact = transaction.reservations.is_exact(&RowAddress { timeline, key: key.clone() });
                    row.lock_counters(|column| is_exact || widening.counter_columns.contains(column));
                }
            }
        }
        history.range_row_count = widening.range_row_count;
    }

    pub(crate) fn handle_branch_vote(
        &mut self,
        context: &mut Context,
        attempt: AttemptId,
        timeline: TimelineId,
        reply: BranchReply,
    ) {
        let Some(streamed) = self.get_streamed_attempt(attempt) else { return };
        if !streamed.learner.handle_vote(timeline) {
            return;
        }
        let branches = &mut Arc::make_mut(&mut streamed.submission).branches;
        let branch = branches.iter_mut().find(|branch| branch.timeline == timeline).expect("a voter has a branch");
        branch.add_vote(reply.snapshot);
        let footprint = branch.footprint.get_shared().clone();
        streamed.submit_if_prepared(context.services, context.host);
        if streamed.is_submitted() {
            let owner = self.waiting.get_mut(&self.streamed_attempts[&attempt]).expect("the attempt is running");
            owner.phase_timer.enter_phase(context.host.now.monotonic, CallPhase::Decision);
        }
        self.hot_hints.update_rows(
            context.host.now,
            timeline,
            footprint.rows.iter().map(|(key, _)| key),
            reply.hot_rows,
        );
    }

    pub(crate) fn handle_sequenced_verdict(&mut self, attempt: AttemptId, verdict: Verdict) {
        if let Some(streamed) = self.get_streamed_attempt(attempt) {
            streamed.verdict = Some(verdict);
        }
    }

    pub(crate) fn handle_stream_refusal(
        &mut self,
        context: &mut Context,
        attempt: AttemptId,
        timeline: TimelineId,
        refusal: Refusal,
    ) {
        let Some(streamed) = self.get_streamed_attempt(attempt) else { return };
        // A participant that has voted may still refuse a duplicate of the request.
        if timeline == streamed.submission.stream.sequencer
            || streamed.learner.iter_missing_votes().any(|other| other == timeline)
        {
            let (mut transaction, streamed) = self.end_streamed_attempt(context, attempt, &Resolution::Discarded);
            tracing::debug!(?attempt, %timeline, ?refusal, "a streamed attempt was refused");
            let history = &mut transaction.expect_call().stream_history;
            let is_conflict = matches!(refusal, Refusal::Conflict(_));
            if is_conflict || matches!(refusal, Refusal::Uncovered(_)) {
                if !is_conflict {
                    history.record_wrong_prediction();
                }
                history.kept_locks = (!is_conflict || streamed.has_kept_locks)
                    .then(|| Arc::new(KeptLocks::new(&streamed.submission, history.range_row_count)));
            }
            self.retry(context, transaction, &streamed.footprints, vec![(timeline, refusal)]);
        }
    }

    /// Executes the transaction on the `rows` on which `sequencer` has found that `footprints` lock too little.
    pub(super) fn predict_again(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        footprints: &Footprints,
        sequencer: TimelineId,
        rows: Vec<(RowAddress, Row)>,
    ) {
        let mut pinned_rows = BTreeMap::new();
        for (address, row) in rows {
            let locked = footprints.get(&address.timeline).and_then(|footprint| footprint.get_row(&address.key));
            let row = match locked.filter(|locked| address.timeline != sequencer && !locked.is_read_whole) {
                None => row,
                // The sequencer has only the locked columns.
                Some(locked) => {
                    let local = context
                        .leaders
                        .contains_key(&address.timeline)
                        .then(|| context.host.timelines.read_row(address.timeline, &address.key));
                    let copy = local.or_else(|| transaction.reads.cache.rows.get(&address).cloned());
                    let Some(copy) = copy.or_else(|| self.hot_hints.get_copy(context.host.now, &address)) else {
                        continue;
                    };
                    copy.with_changes(locked.cells.iter().map(|cell| (&cell.column[..], row.get_column(&cell.column))))
                }
            };
            self.hot_hints.update_copy(&address, &row);
            pinned_rows.insert(address, row);
        }
        transaction.invalidate_reads();
        (transaction.reads.pinned_rows, transaction.reads.is_uncovered) = (pinned_rows, true);
        self.resume(context, transaction);
    }

    pub(crate) fn handle_learner_message(
        &mut self,
        context: &mut Context,
        attempt: AttemptId,
        message: LearnerMessage,
    ) {
        if self.get_streamed_attempt(attempt).is_none() {
            return;
        }
        let resolution = Resolution::from(message);
        let (transaction, streamed) = self.end_streamed_attempt(context, attempt, &resolution);
        match resolution {
            Resolution::Committed(commit) => self.answer_streamed_commit(context, transaction, *streamed, &commit),
            Resolution::Discarded | Resolution::Excluded => self.restart_in_doubt(context, transaction),
        }
    }

    fn answer_streamed_commit(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        StreamedAttempt { submission, mut footprints, hot_rows, mut verdict, .. }: StreamedAttempt,
        commit: &Commit,
    ) {
        for address in hot_rows.iter().filter(|address| address.timeline == submission.stream.sequencer) {
            if commit.is_contended {
                self.hot_hints.renew_hint(context.host.now, address);
            } else {
                self.hot_hints.remove_hint(address);
            }
        }
        let root = transaction.get_root();
        if let Some((branch, footprint)) =
            commit.branches.iter().find(|branch| branch.timeline == root).zip(footprints.get_mut(&root))
        {
            branch.amendment.iter().for_each(|amendment| _ = Amendment::apply(amendment, footprint));
            verdict = Some(submission.claim.read_verdict(footprint));
        }
        transaction.reads.cache.remove_claimed_vats(&footprints);
        let Some(verdict) = verdict else { return self.restart_in_doubt(context, transaction) };
        let counters = &mut context.services.counters;
        let commit_count = if footprints.len() == 1 {
            &mut counters.single_timeline_commits_total
        } else {
            &mut counters.cross_timeline_commits_total
        };
        *commit_count += u64::from(verdict.is_ok());
        transaction
            .reservations
            .retain_timelines(|timeline| commit.branches.iter().all(|branch| branch.timeline != *timeline));
        // The sequencer's execution has committed, and the sequencer publishes its lines.
        transaction.console_lines.clear();
        self.answer_with_verdict(context, transaction, verdict, Durability::Durable);
    }

    /// Removes the attempt, and tells its participants.
    fn end_streamed_attempt(
        &mut self,
        context: &mut Context,
        attempt: AttemptId,
        resolution: &Resolution,
    ) -> (Box<Transaction>, Box<StreamedAttempt>) {
        let (transaction, streamed) = self.take_streamed_attempt(attempt);
        streamed
            .learner
            .create_decisions(resolution)
            .into_iter()
            .for_each(|decision| context.services.send_envelope(context.host, decision));
        (transaction, streamed)
    }

    /// Repeats or gives up what the attempt has waited too long for.
    pub(super) fn poll_streamed_attempt(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        mut streamed: Box<StreamedAttempt>,
    ) {
        let (attempt, services) = (streamed.submission.attempt, &mut *context.services);
        let is_submitted = streamed.is_submitted();
        let has_failed = context.host.now.monotonic >= streamed.sent_at + services.timeouts().poll_interval
            && if is_submitted {
                // A deposed leader that is cut off must not keep the client from its successor.
                let is_cut_off = !context.leaders.contains_key(&transaction.get_root())
                    && services.router.get_health(streamed.submission.stream.sequencer) != Health::Healthy;
                streamed.poll_sequencer(services, context.host) || is_cut_off
            } else {
                streamed.poll_branches(services, context.host)
            };
        self.suspend(context, transaction, Phase::Streaming(streamed));
        if has_failed && is_submitted {
            let (transaction, _) = self.take_streamed_attempt(attempt);
            self.restart_in_doubt(context, transaction);
        } else if has_failed {
            let (transaction, streamed) = self.end_streamed_attempt(context, attempt, &Resolution::Discarded);
            self.reserve(context, transaction, &streamed.footprints);
        }
    }
}

impl StreamedAttempt {
    pub fn is_submitted(&self) -> bool {
        self.learner.iter_missing_votes().next().is_none()
    }

    fn submit_if_prepared(&mut self, services: &mut Services, host: &mut Host) {
        if self.is_submitted() {
            let sequencer = self.submission.stream.sequencer;
            let request = if self.submission.invocation.target.timeline == sequencer {
                SequencerRequest::Submit(self.submission.clone())
            } else {
                SequencerRequest::SubmitEncoded(self.submission.encode())
            };
            self.routes.clear();
            self.routes
                .push((sequencer, services.router.send_request(host, sequencer, Request::Sequencer(request), false)));
            self.sent_at = host.now.monotonic;
        }
    }

    /// Returns true if a vote is unlikely to arrive.
    fn poll_branches(&self, services: &mut Services, host: &mut Host) -> bool {
        let age = host.now.monotonic - self.started_at;
        let mut has_failed = age > services.timeouts().branch;
        for &(timeline, route) in &self.routes {
            if self.learner.iter_missing_votes().any(|other| other == timeline) {
                has_failed |= route.is_some_and(|route| services.router.is_route_broken(host, route))
                    || (age >= services.timeouts().probe_delay
                        && services.router.probe_timeline(host, timeline) != Health::Healthy);
            }
        }
        has_failed
    }

    /// Returns true if the decision is unlikely to arrive. The branches then ask for it themselves.
    fn poll_sequencer(&mut self, services: &mut Services, host: &mut Host) -> bool {
        let (sequencer, route) = self.routes[0];
        let timeouts = *services.timeouts();
        let age = host.now.monotonic - self.started_at;
        if age < timeouts.sequencer_probe_delay || services.router.probe_timeline(host, sequencer) == Health::Healthy {
            // Every root repeats at once when the sequencer is slow, so the interval grows with the cluster and the age.
            let interval = timeouts.submission_interval + (self.sent_at - self.started_at);
            if route.is_some_and(|route| services.router.has_better_route(host, sequencer, route))
                || host.now.monotonic > self.sent_at + interval
            {
                // Only a probe would find a way around a cut link that loses the receipts.
                self.submission
                    .stream
                    .mirror
                    .inspect(|mirror| _ = services.router.probe_timeline(host, mirror.timeline));
                self.submit_if_prepared(services, host);
            }
        } else if age > timeouts.recovery && host.now.monotonic > self.sent_at + timeouts.witness_interval {
            self.sent_at = host.now.monotonic;
            services.router.probe_timeline(host, TimelineId::DIRECTORY);
            services.send_envelope(host, Envelope::Witness(WitnessMessage::Inquire(self.learner.create_inquiry())));
        }
        age > timeouts.streamed_attempt
    }
}

impl Executor {
    fn get_streamed_attempt(&mut self, attempt: AttemptId) -> Option<&mut StreamedAttempt> {
        let transaction = self.waiting.get_mut(self.streamed_attempts.get(&attempt)?)?;
        if let Phase::Streaming(streamed) = &mut transaction.phase { Some(streamed) } else { None }
    }

    fn take_streamed_attempt(&mut self, attempt: AttemptId) -> (Box<Transaction>, Box<StreamedAttempt>) {
        let owner = self.streamed_attempts.remove(&attempt).and_then(|task| self.waiting.remove(&task));
        let mut transaction = owner.expect("the attempt is running");
        match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Streaming(streamed) => {
                transaction.expect_call().stream_history.last_submission = Some(streamed.submission.clone());
                (transaction, streamed)
            }
            phase => unreachable!("the owner of a streamed attempt has phase={:?}", std::mem::discriminant(&phase)),
        }
    }
}
