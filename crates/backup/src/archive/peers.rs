//! Reads the indexes that a node's peers upload. They show which of its runs it can drop, and its restorable point.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use object_store::ObjectStore;
use tokio::time::sleep;
use vatline_model::{NodeId, Timestamp};

use super::{
    Shared,
    clock_readings::convert_to_time,
    format::ObjectId,
    progress::Progress,
    series::{MAX_CONCURRENT_REQUESTS, Series, list_node_series, read_index},
};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

/// Reads the objects of `peer` from `next` on. If there is none, it looks for a later series.
async fn read_peer(
    store: &dyn ObjectStore,
    progress: &RefCell<Progress>,
    peer: NodeId,
    next: &mut Option<ObjectId>,
) -> Result<()> {
    loop {
        let start = *next;
        while let Some(id) = next
            && let Some(index) = read_index(store, *id).await?
        {
            id.sequence += 1;
            let index = index.inspect_err(|_| progress.borrow_mut().invalidate_reports(peer))?;
            progress.borrow_mut().add_index(peer, &index);
        }
        if *next == start
            && let Some(number) = list_node_series(store, peer).await?.pop()
            && let Some(series) = Series::find(store, peer, number).await?
            && Some(series.last.get_full_predecessor()) > start
        {
            *next = Some(series.last.get_full_predecessor());
        } else {
            return Ok(());
        }
    }
}

pub(super) async fn follow_peers(shared: &Shared, store: &dyn ObjectStore, progress: &RefCell<Progress>) -> ! {
    let (node, mut positions) = (shared.options.node, BTreeMap::new());
    let mut restorable_clock = Timestamp(0);
    loop {
        let peers = progress.borrow().list_peers(node);
        positions = peers.into_iter().map(|peer| (peer, positions.remove(&peer).flatten())).collect();
        let read = async |(&peer, next): (&NodeId, &mut Option<ObjectId>)| {
            if let Err(error) = read_peer(store, progress, peer, next).await {
                tracing::debug!(%peer, "cannot read the uploads of a peer: {error:#}");
            }
        };
        stream::iter(&mut positions).for_each_concurrent(MAX_CONCURRENT_REQUESTS, &read).await;
        restorable_clock = update_report(shared, &mut progress.borrow_mut(), restorable_clock);
        sleep((shared.options.upload_interval * 9 / 8).min(MAX_POLL_INTERVAL)).await;
    }
}

/// Returns the clock up to which the node's timelines are complete. One that is new here starts at `previous_clock`.
fn update_report(shared: &Shared, progress: &mut Progress, previous_clock: Timestamp) -> Timestamp {
    // A leader uploads what the archive lacks together with its report, and the node has not read the older objects.
    progress.update_clocks(|_| None);
    let clocks = progress.iter_hosted(shared.options.node).map(|(id, timeline)| {
        timeline.complete.clock = timeline.complete.clock.max(previous_clock);
        (timeline.complete.clock, id)
    });
    let oldest = clocks.min();
    let mut state = shared.lock_state();
    let (clock, timeline) = oldest.unwrap_or((state.uploaded_header.clock, Default::default()));
    if clock > Timestamp(0) {
        state.restorable_time = convert_to_time(&state.uploaded_header, clock);
    }
    tracing::trace!(%timeline, ?clock, "the least complete timeline of the archive");
    clock
}
