//! Reads the dead letters of the whole cluster in pages, in order of id.

use futures_util::{StreamExt, stream};
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, MemberState, Membership},
        transaction::{DeadLetter, DeadLetterPage, DeadLetterSelection, TransactionRequest},
    },
};

use crate::{Client, Destination, Error};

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
            Some(timeline) => self.read_dead_letters(Destination::Leader(timeline), selection).await?,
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

    /// Returns the members that have not been removed.
    pub async fn list_node_ids(&self) -> Result<Vec<NodeId>, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::ListMembers);
        let memberships: Vec<Membership> = self.send_admin_request(Destination::AnyNode, &request).await?;
        let current = memberships.into_iter().filter(|membership| membership.state != MemberState::Removed);
        Ok(current.map(|membership| membership.member.id).collect())
    }

    async fn merge_dead_letters(&self, selection: &DeadLetterSelection) -> Result<DeadLetterPage, Error> {
        let read_part = |node| async move { (node, self.read_dead_letters(Destination::Node(node), selection).await) };
        let mut parts = stream::iter(self.list_node_ids().await?).map(read_part).buffer_unordered(MAX_CONCURRENT_NODES);
        let mut page = DeadLetterPage::default();
        while let Some((node, part)) = parts.next().await {
            match part {
                Ok(part) => {
                    page.letters.extend(part.letters);
                    page.next_after_id = page.next_after_id.into_iter().chain(part.next_after_id).min();
                }
                Err(error) if error.is_retryable() => page.unreachable_nodes.push(node),
                Err(error) => return Err(error),
            }
        }
        page.unreachable_nodes.sort_unstable();
        Ok(page)
    }

    async fn read_dead_letters(
        &self,
        source: Destination,
        selection: &DeadLetterSelection,
    ) -> Result<DeadLetterPage, Error> {
        let mut page = DeadLetterPage { next_after_id: selection.after_id.clone(), ..DeadLetterPage::default() };
        for _ in 0..MAX_REQUESTS_PER_NODE {
            let (timeline, after_id) = (selection.timeline, page.next_after_id.take());
            let request = TransactionRequest::ListDeadLetters { timeline, limit: REQUEST_LETTER_COUNT, after_id };
            let letters: Vec<DeadLetter> = self.send_admin_request(source, &AdminRequest::Transaction(request)).await?;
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
        Ok(page)
    }
}
