//! Reads a page from one node, and joins the parts of a turn that is too large for one reply.

use vatline_model::{
    NodeId,
    admin::record::{PageRequest, RecordPage, RecordRequest, RecordedTurn, TurnPart},
};

use super::build_outage_error;
use crate::{Client, Error};

impl Client {
    /// `source` is [`RecordRequest::Read`] or [`RecordRequest::ReadArchive`]. The result has no `turn_part`.
    pub async fn read_node_page(
        &self,
        node: NodeId,
        source: fn(PageRequest) -> RecordRequest,
        request: &PageRequest,
    ) -> Result<RecordPage, Error> {
        let mut page = self.read_page_parts(node, source, request).await?;
        page.turns.iter_mut().for_each(|turn| turn.is_unverified = request.epoch_ends.is_none());
        Ok(page)
    }

    async fn read_page_parts(
        &self,
        node: NodeId,
        source: fn(PageRequest) -> RecordRequest,
        request: &PageRequest,
    ) -> Result<RecordPage, Error> {
        let mut page: RecordPage = self.ask_node(node, source(request.clone())).await?;
        let Some(TurnPart { mut text, mut next }) = page.turn_part.take() else { return Ok(page) };
        let (timeline, from_index) = (request.timeline, page.next_index - 1);
        while let Some(part_start) = next {
            let request = PageRequest { from_index, part_start, ..request.clone() };
            let reply: RecordPage = self.ask_node(node, source(request)).await?;
            let part = reply.turn_part.filter(|_| reply.next_index == page.next_index).ok_or_else(|| {
                build_outage_error(format!("node={node} no longer has turn index={from_index} of timeline={timeline}"))
            })?;
            text.push_str(&part.text);
            next = part.next;
        }
        page.turns.push(parse_turn_lines(&text).map_err(Error::from_invalid_response)?);
        page.byte_count = text.len();
        Ok(page)
    }
}

fn parse_turn_lines(text: &str) -> serde_json::Result<RecordedTurn> {
    let mut lines = text.lines();
    let turn = serde_json::from_str(lines.next().unwrap_or_default())?;
    Ok(RecordedTurn { changes: lines.map(serde_json::from_str).collect::<Result<_, _>>()?, ..turn })
}
