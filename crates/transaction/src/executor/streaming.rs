//! The root's side of a [stream](crate::stream): recognize a transaction that uses hot rows, prepare its branches, submit it
//! to the sequencer, and answer its client.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatline_commit::{
    AttemptId,
    stream::{Commit, Envelope, Learner, LearnerMessage, Resolution, Stream, WitnessMessage},
};
use vatline_model::{Key, Lane, Row, RowAddress, TimelineId, admin::call_times::CallPhase};

use super::{Executor, Phase, Transaction, answers::Durability, predictions::HeldPosition};
use crate::{
    Host,
    cells::{Footprint, Footprints, RowFootprint, Workspace},
    context::Context,
    outcomes::Verdict,
    router::{Health, Route},
    services::Services,
    stream::{
        Amendment, BranchReply, BranchRequest, BranchSnapshot, CallRanks, MAX_STREAMED_BYTES, PositionNeed,
        PreparedBranch, RangeRequest, StreamChoice, Submission, UseRank,
    },
    wire::{Refusal, Request, SequencerRequest},
};

pub(super) struct Destination {
    stream: Arc<Stream>,
    ranks: CallRanks,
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
    /// The route of each request that has been sent.
    routes: Vec<(TimelineId, Option<Route>)>,
    range_requests: Vec<(TimelineId, RangeRequest)>,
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

    fn create_submission(
        &mut self,
        host: &Host,
        attempt: AttemptId,
        stream: Arc<Stream>,
        ranks: CallRanks,
    ) -> Submission {
        let (priority, invocation, vats) = (self.priority, self.invocation.clone(), self.reads.cache.vats.clone());
        let is_expired = host.now.monotonic > self.deadline;
        let call = self.expect_call();
        let position_need = match call.stream_history.has_mispredicted {
            _ if is_expired => PositionNeed::Never,
            true => PositionNeed::Always,
            false => PositionNeed::AfterOthers,
        };
        Submission {
            attempt,
            stream,
            priority,
            invocation,
            idempotency_key: call.idempotency_key.clone(),
            claim: call.claim,
            branches: Vec::new(),
            vats,
            ranks,
            is_contested: false,
            position_need,
            copies: None,
        }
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
    /// Returns the stream that the transaction should join, if it uses a hot row or would wait for a stream anyway.
    pub(super) fn find_stream(
        &self,
        context: &Context,
        transaction: &Transaction,
        footprints: &Footprints,
    ) -> Option<Destination> {
        transaction.can_join_stream().then_some(())?;
        let (mut choice, mut hot_rows) = (StreamChoice::default(), Vec::new());
        for (&timeline, footprint) in footprints {
            for (key, row) in &footprint.rows {
                let address = RowAddress { timeline, key: key.clone() };
                let Some(ranked_stream) = self.find_row_stream(context, &address, row) else { continue };
                choice.add_row(ranked_stream);
                hot_rows.push(address);
            }
        }
        let root = transaction.get_root();
        let find_own_stream = || context.leaders.get(&root)?.find_blocking_stream(footprints.get(&root)?);
        let position = transaction.get_position().map(|position| self.hot_hints.get_latest_stream(&position.stream));
        let stream =
            choice.stream.or(position).or_else(find_own_stream).or_else(|| self.get_blocking_stream(transaction))?;
        Some(Destination { stream: stream.clone(), ranks: choice.ranks, hot_rows })
    }

    pub(super) fn get_blocking_stream<'a>(&'a self, transaction: &'a Transaction) -> Option<&'a Arc<Stream>> {
        let stream = transaction.as_call()?.stream_history.blocking_stream.as_ref()?;
        Some(self.hot_hints.get_latest_stream(stream))
    }

    /// Returns the stream of the row at `address`, if `row` uses hot columns of it.
    pub(super) fn find_row_stream<'a>(
        &'a self,
        context: &'a Context,
        address: &RowAddress,
        row: &RowFootprint,
    ) -> Option<(&'a Arc<Stream>, UseRank)> {
        let hints = &self.hot_hints;
        let stream = match context.leaders.get(&address.timeline) {
            Some(leader) => leader.contention.find_stream(context.host.now, &address.key, row),
            None => hints.find_stream(context.host.now, address, row),
        };
        stream.map(|(stream, rank)| (hints.get_latest_stream(stream), rank))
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
        Destination { stream, ranks, hot_rows }: Destination,
        mut footprints: Footprints,
        mut inputs: Vec<(RowAddress, Row)>,
    ) {
        let sequencer = stream.sequencer;
        if transaction.get_position().is_some_and(|position| position.stream.sequencer != sequencer) {
            transaction.release_position(context);
        }
        if context.services.router.check_health(context.host, sequencer) != Health::Healthy {
            // The transaction does not use that timeline, and its hot rows will soon name another.
            hot_rows.iter().for_each(|address| self.hot_hints.remove_hint(address));
            transaction.expect_call().stream_history.blocking_stream = None;
            return self.retry(context, transaction, &footprints, vec![(sequencer, Refusal::Unready)]);
        }
        self.hot_hints.record_method(context.host.now, &transaction.invocation.method);
        let timelines = footprints.keys().copied().chain([sequencer]);
        let Some(mut transaction) = self.acquire_leaders(context, transaction, timelines) else { return };
        let widening = self.widen_locks(context, &mut transaction, &mut footprints, &inputs);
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
        let (mut routes, mut range_requests) = (Vec::with_capacity(footprints.len()), Vec::new());
        for &PreparedBranch { timeline, ref footprint, .. } in &branches {
            let (stream, footprint) = (stream.clone(), footprint.get_shared().clone());
            let range_request = widening.request_ranges(&inputs, timeline, &footprint);
            range_requests.extend(range_request.clone().map(|request| (timeline, request)));
            let request =
                BranchRequest { attempt, stream, priority, footprint, range_request, ranks, is_contested: false };
            let request = Request::PrepareBranch(request);
            routes.push((timeline, context.services.router.send_request(context.host, timeline, request, false)));
        }
        context.services.counters.attempts_total += 1;
        let submission = Submission { branches, ..transaction.create_submission(context.host, attempt, stream, ranks) };
        let streamed = StreamedAttempt {
            footprints,
            hot_rows,
            routes,
            range_requests,
            ..StreamedAttempt::new(context, submission)
        };
        self.start_streamed_attempt(context, transaction, streamed);
    }

    /// Requests a prediction on `copies`. That is an attempt without branches, which the sequencer always refuses.
    pub(super) fn submit_copies(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        (stream, ranks): (Arc<Stream>, CallRanks),
        copies: Vec<(RowAddress, Row)>,
        position_need: PositionNeed,
    ) {
        let attempt = context.services.create_attempt_id(context.host.now);
        let submission = transaction.create_submission(context.host, attempt, stream, ranks);
        let streamed = StreamedAttempt::new(context, Submission { copies: Some(copies), position_need, ..submission });
        self.start_streamed_attempt(context, transaction, streamed);
    }

    fn start_streamed_attempt(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        mut streamed: StreamedAttempt,
    ) {
        transaction.expect_call().stream_history.attempt_count += 1;
        self.streamed_attempts.insert(streamed.submission.attempt, transaction.id);
        streamed.submit_if_prepared(context.services, context.host);
        self.suspend(context, transaction, Phase::Streaming(Box::new(streamed)));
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

    /// Repeats the open requests of `attempt`, so that none waits for an older transaction. That could be a deadlock.
    pub(crate) fn handle_contest(&mut self, context: &mut Context, attempt: AttemptId) {
        let Some(streamed) = self.get_streamed_attempt(attempt).filter(|streamed| !streamed.submission.is_contested)
        else {
            return;
        };
        Arc::make_mut(&mut streamed.submission).is_contested = true;
        let Submission { ref stream, priority, ranks, .. } = *streamed.submission;
        for timeline in streamed.learner.iter_missing_votes() {
            let (stream, footprint) = (stream.clone(), streamed.footprints[&timeline].clone());
            let range_request = streamed.range_requests.iter().find(|(other, _)| *other == timeline);
            let range_request = range_request.map(|(_, request)| request.clone());
            let request =
                BranchRequest { attempt, stream, priority, footprint, range_request, ranks, is_contested: true };
            context.services.router.send_request(context.host, timeline, Request::PrepareBranch(request), false);
        }
        streamed.submit_if_prepared(context.services, context.host);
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
            history.has_mispredicted |= matches!(refusal, Refusal::Uncovered(_) | Refusal::Predicted(_));
            if timeline == streamed.submission.stream.sequencer {
                let has_position = matches!(&refusal, Refusal::Predicted(prediction) if prediction.has_position);
                history.position = has_position
                    .then(|| Box::new(HeldPosition { stream: streamed.submission.stream.clone(), attempt }));
            }
            self.retry(context, transaction, &streamed.footprints, vec![(timeline, refusal)]);
        }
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
        transaction.expect_call().stream_history.position = None;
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
    fn new(context: &Context, submission: Submission) -> Self {
        let participants = submission.branches.iter().map(|branch| branch.timeline);
        Self {
            learner: Learner::new(submission.attempt, submission.stream.clone(), participants),
            submission: Arc::new(submission),
            footprints: Footprints::new(),
            hot_rows: Vec::new(),
            routes: Vec::new(),
            range_requests: Vec::new(),
            verdict: None,
            started_at: context.host.now.monotonic,
            sent_at: context.host.now.monotonic,
        }
    }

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
