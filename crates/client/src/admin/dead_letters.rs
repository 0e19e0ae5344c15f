//! Reads the dead letters of the whole cluster in pages, in order of id, and resolves them.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use tokio::time::Instant;
use vatline_model::{
    IdleVats, NodeId, TimelineId,
    admin::{
        AdminRequest,
        transaction::{DeadLetter, DeadLetterPage, DeadLetterSelection, NodeDeadLetters, TransactionRequest},
    },
    client::{RequestBody, ResponseBody},
};

use crate::{
    Client, Destination, Error,
    client::check_request_size,
    delivery::{Delivery, send_to_node},
    progress::CallProgress,
};

const MAX_CONCURRENT_NODES: usize = 64;
const REQUEST_LETTER_COUNT: u32 = 200;
/// Bounds the work for one page if few letters match.
const MAX_REQUESTS_PER_NODE: usize = 25;

fn matches_filter(letter: &DeadLetter, filter: &str) -> bool {
    let DeadLetter { id, timeline, object, method, failure, .. } = letter;
    let arguments = &vatline_value::describe_dead_letter(letter)["arguments"];
    let error_name = failure.thrown.as_ref().map_or("", |thrown| &thrown.name);
    let text = format!("{id} {timeline}/{object} {method} {arguments} {error_name} {failure}");
    text.to_lowercase().contains(&filter.to_lowercase())
}

impl Client {
    /// Returns one page of the messages whose handlers failed, in the order in which they were sent.
    pub async fn list_dead_letters(&self, selection: &DeadLetterSelection) -> Result<DeadLetterPage, Error> {
        let mut page = match selection.timeline {
            Some(timeline) => self.read_dead_letters(Destination::Leader(timeline), selection).await?.0,
            None => self.merge_dead_letters(selection).await?,
        };
        // Two nodes can list one timeline while its leader changes.
        page.letters.sort_by(|first, second| first.id.cmp(&second.id));
        page.letters.dedup();
        page.letters.retain(|letter| page.next_after_id.as_ref().is_none_or(|last_id| letter.id <= *last_id));
        if page.letters.len() > selection.limit {
            page.letters.truncate(selection.limit);
            page.next_after_id = page.letters.last().map(|letter| letter.id.clone());
        }
        Ok(page)
    }

    /// Sends the `ResolveDeadLetter` request in `json`. A refusal says nothing of a copy that was interrupted before it.
    pub(super) async fn resolve_dead_letter(&self, timeline: TimelineId, json: String) -> Result<String, Error> {
        check_request_size(json.len())?;
        let (request, progress, start_time) = (RequestBody::Admin(json), CallProgress::default(), Instant::now());
        let response = Delivery::new(&self.shared.router, timeline, &request, &progress).run(self.timeout).await;
        match response {
            Ok(ResponseBody::Admin(json)) => Ok(json),
            Ok(response) => Err(Error::from_response(response)),
            Err(Error::Refused(_)) if progress.may_have_effect() => {
                Err(Error::Timeout { id: None, timeout: start_time.elapsed() })
            }
            Err(error) => Err(error),
        }
    }

    /// Asks every node, and then the leader of each vat that no answer has covered.
    async fn merge_dead_letters(&self, selection: &DeadLetterSelection) -> Result<DeadLetterPage, Error> {
        let add_part = |page: &mut DeadLetterPage, part: DeadLetterPage| {
            page.letters.extend(part.letters);
            page.next_after_id = page.next_after_id.take().into_iter().chain(part.next_after_id).min();
        };
        let members = self.list_members().await?;
        let (mut page, mut uncovered_vats) = (DeadLetterPage::default(), self.list_replicas(members.map_node).await?);
        uncovered_vats.remove(&TimelineId::DIRECTORY);
        let read_part = |node| async move { (node, self.read_dead_letters(Destination::Node(node), selection).await) };
        let mut parts = stream::iter(members.list_node_ids()).map(read_part).buffer_unordered(MAX_CONCURRENT_NODES);
        let mut idle_reports = Vec::new();
        while let Some((node, part)) = parts.next().await {
            match part {
                Ok((part, timelines, idle_vats)) => {
                    idle_reports.push(idle_vats);
                    add_part(&mut page, part);
                    timelines.iter().for_each(|timeline| drop(uncovered_vats.remove(timeline)));
                }
                Err(error) if error.is_retryable() => page.unreachable_nodes.push(node),
                Err(error) => return Err(error),
            }
        }
        let idle_vats = IdleVats::find_confirmed(&idle_reports);
        uncovered_vats.retain(|&vat, _| !idle_vats.contains(vat));
        let read_vat = |(timeline, _)| async move {
            (timeline, self.read_dead_letters(Destination::Leader(timeline), selection).await)
        };
        let mut parts = stream::iter(uncovered_vats).map(read_vat).buffer_unordered(MAX_CONCURRENT_NODES);
        while let Some((timeline, part)) = parts.next().await {
            match part {
                Ok((part, ..)) => add_part(&mut page, part),
                Err(error) if error.is_retryable() => {
                    page.missing_timeline = Some(timeline);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        if !members.is_confirmed && page.missing_timeline.is_none() {
            page.missing_timeline = Some(TimelineId::DIRECTORY);
        }
        page.unreachable_nodes = NodeId::list_hosts(&page.unreachable_nodes);
        page.unreachable_nodes.sort_unstable();
        Ok(page)
    }

    async fn list_replicas(&self, map_node: NodeId) -> Result<BTreeMap<TimelineId, Vec<NodeId>>, Error> {
        let (mut replicas, connection) = (Vec::new(), self.shared.router.get_connection(map_node));
        loop {
            let request =
                RequestBody::Topology { first_timeline: TimelineId(replicas.len() as u32), timeline_count: u32::MAX };
            match send_to_node(&self.shared.router, connection.as_ref(), &request, self.timeout).await?.1 {
                ResponseBody::Topology(topology) if topology.replicas.is_empty() => break,
                ResponseBody::Topology(topology) => replicas.extend(topology.replicas),
                response => return Err(Error::from_response(response)),
            }
        }
        let timelines = (0..).map(TimelineId).zip(replicas);
        Ok(timelines.filter(|(_, nodes)| !nodes.is_empty()).collect())
    }

    /// Also returns the timelines that every answer of `source` has covered, and its idle vats, which have no letters.
    async fn read_dead_letters(
        &self,
        source: Destination,
        selection: &DeadLetterSelection,
    ) -> Result<(DeadLetterPage, BTreeSet<TimelineId>, IdleVats), Error> {
        let mut page = DeadLetterPage { next_after_id: selection.after_id.clone(), ..DeadLetterPage::default() };
        let (mut covered_timelines, mut latest_idle_vats) = (BTreeSet::new(), IdleVats::default());
        for index in 0..MAX_REQUESTS_PER_NODE {
            let (limit, after_id) = (REQUEST_LETTER_COUNT, page.next_after_id.take());
            let NodeDeadLetters { letters, timelines, idle_vats } = if let Destination::Leader(timeline) = source {
                let request = TransactionRequest::ListDeadLetters { timeline: Some(timeline), limit, after_id };
                let letters = self.send_admin_request(source, &AdminRequest::Transaction(request)).await?;
                NodeDeadLetters { letters, timelines: [timeline].into(), idle_vats: IdleVats::default() }
            } else {
                let request = TransactionRequest::ListNodeDeadLetters { limit, after_id };
                self.send_admin_request(source, &AdminRequest::Transaction(request)).await?
            };
            latest_idle_vats = idle_vats;
            covered_timelines = if index == 0 { timelines } else { &covered_timelines & &timelines };
            page.next_after_id = letters.last().map(|letter| letter.id.clone());
            page.letters.extend(
                letters
                    .into_iter()
                    .filter(|letter| selection.filter.is_empty() || matches_filter(letter, &selection.filter)),
            );
            if page.next_after_id.is_none() || page.letters.len() > selection.limit {
                break;
            }
        }
        Ok((page, covered_timelines, latest_idle_vats))
    }
}
