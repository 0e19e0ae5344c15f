//! Asks the leaders where their timelines end.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tokio::time::{Instant, sleep};
use vatline_client::{
    Destination, Error,
    record_ends::{
        ACTIVATION_TIMEOUT, ClusterEnds, MAX_ACTIVATED_VAT_COUNT, POLL_INTERVAL, POLL_TIMEOUT, build_outage_error,
        describe_missing_leader,
    },
};
use vatline_model::{
    ErrorCode, Failure, TimelineId, TimelineSet,
    admin::{
        AdminRequest,
        record::{LeaderEnds, RecordRequest, TurnId},
    },
};

use crate::{
    Follower, assembler::Backlog, idle::compare_idle_vats, reads::build_rollback_error, unlisted::RESTORATION_TIMEOUT,
};

pub fn refuse_request(message: String) -> Error {
    Error::Refused(Failure::new(ErrorCode::InvalidRequest, message))
}

impl Follower {
    /// Replaces the backlogs. If `is_confirmed`, it also extends the watermark and compacts the cursor.
    pub(crate) async fn poll_all_vats(&mut self, is_confirmed: bool) -> Result<(), Error> {
        self.check_classes().await?;
        self.restore_positions(Some(Instant::now() + RESTORATION_TIMEOUT)).await?;
        self.failures.clear();
        self.available_vats = TimelineSet::default();
        let (mut needs_unconfirmed_poll, mut activated_vats) = (true, TimelineSet::default());
        if is_confirmed {
            let (found, read_vats) = self.poll_with_idle_vats(true, &mut activated_vats).await?;
            let is_covered = self.extend_watermark(&found, &read_vats).await;
            self.compact_cursor(&found, &read_vats).await;
            // One leader without a majority delays the confirmed reply of its node beyond the timeout.
            needs_unconfirmed_poll = !is_covered;
        }
        if needs_unconfirmed_poll {
            self.poll_with_idle_vats(false, &mut activated_vats).await?;
        }
        self.available_vats -= &self.positions.unknown_vats;
        self.assembler.remove_empty_queues();
        self.list_backlogs().await
    }

    /// Activates `activated_vats`, which become a page of the idle vats with unread turns if they are empty. Also returns the
    /// idle vats without unread turns.
    async fn poll_with_idle_vats(
        &mut self,
        is_confirmed: bool,
        activated_vats: &mut TimelineSet,
    ) -> Result<(ClusterEnds, TimelineSet), Error> {
        let (timelines, start_time) = (self.selection.list_timelines(), Instant::now());
        // They are activated when they are read.
        let mut excluded_vats: TimelineSet = self.backlogs.iter().map(|backlog| backlog.timeline).collect();
        excluded_vats |= &self.positions.unknown_vats;
        let mut map_node = None;
        loop {
            self.ends.start_poll();
            let found = self.client.poll_ends(timelines.as_deref(), is_confirmed, map_node).await?;
            self.check_cluster(&found).await?;
            self.record_ends(&found, is_confirmed);
            self.available_vats |= &found.idle_reports.list_idle_vats();
            let (read_vats, unread_vats) =
                compare_idle_vats(&found.idle_reports, &excluded_vats, |vat| self.get_read_turn(vat));
            // While a step waits for these, it activates no others, so that it uses a bounded number of active replicas.
            if activated_vats.is_empty() {
                activated_vats.extend(unread_vats.iter().take(MAX_ACTIVATED_VAT_COUNT));
            }
            self.client.activate_vats(&(&*activated_vats & &unread_vats), found.map_node).await?;
            // They would be idle again at the next step of a slow reader, so busy vats would hide their turns for ever.
            if activated_vats.iter().all(|vat| found.ends.contains_key(&vat))
                || start_time.elapsed() >= ACTIVATION_TIMEOUT
            {
                return Ok((found, read_vats));
            }
            map_node = Some(found.map_node);
            sleep(POLL_INTERVAL).await;
        }
    }

    fn record_ends(&mut self, found: &ClusterEnds, is_confirmed: bool) {
        for (&vat, &end) in found.ends.iter().filter(|(vat, _)| !self.positions.unknown_vats.contains(**vat)) {
            self.ends.record_end(end, is_confirmed);
            self.available_vats.insert(vat);
        }
    }

    /// Returns the last turn that has been read, if a leader has verified it.
    fn get_read_turn(&self, vat: TimelineId) -> Option<TurnId> {
        self.assembler.get_last_queued_turn(vat).or_else(|| self.positions.get_exact_turn(vat))
    }

    /// Returns true if the watermark covers all followed vats, and this poll has reached all nodes.
    async fn extend_watermark(&mut self, found: &ClusterEnds, read_vats: &TimelineSet) -> bool {
        let led_vats = found.ends.keys().copied().filter(|vat| !self.positions.unknown_vats.contains(*vat));
        let watermark = self.ends.extend_watermark(found.earliest_running_time, led_vats);
        let mut new_vats = read_vats.clone();
        new_vats -= &watermark.covered_vats;
        new_vats |= &(read_vats & &watermark.unsettled_vats);
        for vat in new_vats.iter() {
            watermark.required_indexes.extend(self.assembler.get_last_queued_turn(vat).map(|turn| (vat, turn.index)));
        }
        watermark.covered_vats |= read_vats;
        watermark.unsettled_vats -= read_vats;
        self.uncovered_vat = None;
        if !watermark.is_covered {
            let (timelines, is_covered) =
                (self.selection.list_timelines(), |vat: &_| watermark.covered_vats.contains(*vat));
            match self.client.find_uncovered_vat(found, timelines.as_deref(), is_covered).await {
                Ok(vat) => (watermark.is_covered, self.uncovered_vat) = (vat.is_none(), vat),
                Err(_) => self.uncovered_vat = Some(TimelineId::DIRECTORY),
            }
        }
        watermark.is_covered && found.active_node_failure.is_none()
    }

    /// Also verifies the cursor in the timelines that have no unread turn, since they may have diverged.
    async fn list_backlogs(&mut self) -> Result<(), Error> {
        let Self { ends, positions, selection, available_vats, .. } = self;
        ends.by_vat.retain(|vat, end| {
            let is_recent = end.poll_time.elapsed() < 5 * POLL_TIMEOUT && available_vats.contains(*vat);
            is_recent || (selection.follows(*vat) && positions.get_position(*vat) < end.report.last_turn.index)
        });
        self.backlogs.clear();
        let mut unverified_vats = Vec::new();
        for (&timeline, end) in self.ends.by_vat.iter().filter(|(vat, _)| self.selection.follows(**vat)) {
            let last_turn = end.report.last_turn;
            if self.positions.get_position(timeline) < last_turn.index {
                self.backlogs.push(Backlog { timeline, last_index: last_turn.index });
            }
            let known_index = self
                .assembler
                .get_read_index(&self.positions, timeline)
                .max(self.positions.get_last_returned_index(timeline));
            let is_current = self.get_read_turn(timeline) == Some(last_turn);
            if known_index >= last_turn.index && !is_current && self.available_vats.contains(timeline) {
                unverified_vats.push(timeline);
            }
        }
        let count_turns = |backlog: &Backlog| backlog.last_index - self.positions.get_position(backlog.timeline);
        // A follower can be new in each request, so an order by id would starve the last timelines.
        self.backlogs.sort_by_cached_key(|backlog| (Reverse(count_turns(backlog)), backlog.timeline));
        self.backlog_turn_count = self.backlogs.iter().map(count_turns).sum();
        let verified_turns = self.verify_positions(unverified_vats.iter().map(|vat| (*vat, 0))).await?;
        for vat in unverified_vats {
            match verified_turns.get(&vat) {
                Some(&turn) => self.positions.set_verified_turn(vat, turn),
                None => _ = self.failures.insert(vat, describe_missing_leader(vat)),
            }
        }
        Ok(())
    }

    /// Fails if the cursor is from another cluster, or has read a timeline that no longer exists.
    pub(crate) async fn check_cluster(&mut self, found: &ClusterEnds) -> Result<(), Error> {
        let (ClusterEnds { cluster_id, timeline_count, .. }, cursor) = (found, &mut self.positions.cursor);
        let expected = cursor.cluster_id.get_or_insert_with(|| cluster_id.clone());
        if expected != cluster_id {
            let message =
                format!("the cursor belongs to cluster_id={expected:.64}, and this is cluster_id={cluster_id}");
            return Err(refuse_request(message));
        }
        let highest_listed = cursor.epochs.keys().next_back().copied().filter(|_| self.selection.timelines.is_none());
        let unlisted = self.positions.unknown_vats.iter_from(TimelineId(*timeline_count)).next();
        for vat in highest_listed.into_iter().chain(unlisted) {
            match self.client.require_timeline(vat, *timeline_count).await {
                Err(error) if error.code() == ErrorCode::InvalidRequest => return Err(build_rollback_error(vat)),
                result => result?,
            }
        }
        Ok(())
    }

    /// Fails if no deploy has had one of the classes. A node can lag behind a deploy, so it asks the directory's leader.
    pub(crate) async fn check_classes(&mut self) -> Result<(), Error> {
        let Some(classes) =
            self.selection.classes.as_ref().filter(|classes| !self.are_classes_checked && !classes.is_empty())
        else {
            return Ok(());
        };
        let request = AdminRequest::Record(RecordRequest::ListClasses);
        let mut known: BTreeSet<String> = self.client.send_admin_request(Destination::AnyNode, &request).await?;
        if !classes.is_subset(&known) {
            let leader = self.client.find_confirmed_leader(TimelineId::DIRECTORY).await?;
            known.extend(self.client.send_admin_request::<Vec<_>>(Destination::Node(leader), &request).await?);
        }
        if let Some(class) = classes.difference(&known).next() {
            if known.is_empty() {
                return Err(build_outage_error(format!("no node has loaded a deploy with class={class:.200}")));
            }
            let names = Vec::from_iter(known.iter().map(String::as_str)).join(", ");
            return Err(refuse_request(format!("no deploy has had class={class:.200}; the classes are {names:.1000}")));
        }
        self.are_classes_checked = true;
        Ok(())
    }

    /// Has majorities confirm the ends of `vats`, and activates those that are idle.
    pub(crate) async fn poll_needed_ends(&mut self, vats: &BTreeSet<TimelineId>) -> Result<(), Error> {
        let mut missing_vats = self.poll_known_leaders(vats.iter().copied()).await;
        missing_vats.truncate(MAX_ACTIVATED_VAT_COUNT);
        if !missing_vats.is_empty() {
            self.client.find_current_leaders(&missing_vats).await?;
            self.ends.start_poll();
            let found = self.client.poll_ends(Some(&missing_vats), true, None).await?;
            self.record_ends(&found, true);
            missing_vats.retain(|vat| !found.ends.contains_key(vat));
            self.failures.extend(missing_vats.into_iter().map(|vat| (vat, describe_missing_leader(vat))));
        }
        Ok(())
    }

    /// Polls the vats that had attempts at the start of the watermark, and adds the turns of those to the backlogs.
    pub(crate) async fn settle_watermark(&mut self) {
        let Some(watermark) = self.ends.watermark.as_ref().filter(|watermark| watermark.is_covered) else { return };
        let vats = &watermark.unsettled_vats & &self.available_vats;
        self.poll_known_leaders(vats.iter()).await;
        let required_indexes = self.ends.watermark.iter().flat_map(|watermark| &watermark.required_indexes);
        let settled = required_indexes.filter(|(vat, _)| vats.contains(**vat));
        self.backlogs.extend(settled.map(|(&timeline, &last_index)| Backlog { timeline, last_index }));
    }

    /// Returns those of `vats` that their last leader does not confirm.
    async fn poll_known_leaders(&mut self, vats: impl Iterator<Item = TimelineId>) -> Vec<TimelineId> {
        let (mut missing_vats, mut vats_by_node) = (BTreeSet::from_iter(vats), BTreeMap::<_, Vec<_>>::new());
        for end in missing_vats.iter().filter_map(|vat| self.ends.by_vat.get(vat)) {
            vats_by_node.entry(end.report.leader).or_default().push(end.report.timeline);
        }
        let build_request =
            |vats| AdminRequest::Record(RecordRequest::FindEnds { timelines: Some(vats), is_confirmed: true });
        let requests = Vec::from_iter(vats_by_node.into_iter().map(|(node, vats)| (node, build_request(vats))));
        self.ends.start_poll();
        for (_, reply) in self.client.with_timeout(POLL_TIMEOUT).send_admin_requests::<LeaderEnds>(requests).await {
            for end in reply.map(|reply| reply.ends).unwrap_or_default() {
                missing_vats.remove(&end.timeline);
                self.ends.record_end(end, true);
            }
        }
        missing_vats.into_iter().collect()
    }
}
