//! Bounds the elections that a node runs at one time. More would delay each other's votes until all of them time out.

use std::{cmp::Reverse, time::Duration};

use rustc_hash::FxHashMap;
use vatline_model::TimelineId;

use super::Replicator;

/// After this time an election no longer counts, so that stuck ones cannot block the rest.
const SLOW_CAMPAIGN_TIME: Duration = Duration::from_secs(2);

/// The start times of the campaigns that may be running.
#[derive(Default)]
pub(super) struct Campaigns(FxHashMap<TimelineId, Duration>);

impl Replicator {
    pub(super) fn start_campaigns(&mut self) {
        let Self { context, replicas, campaigns: Campaigns(running), .. } = self;
        if context.queues.campaigns.is_empty() {
            return;
        }
        running.retain(|timeline, start_time| {
            context.now < *start_time + SLOW_CAMPAIGN_TIME
                && replicas.get(timeline).is_some_and(|replica| replica.is_campaigning())
        });
        while running.len() < context.config.max_campaign_count
            && let Some((_, Reverse(timeline))) = context.queues.campaigns.pop()
        {
            let Some(replica) = replicas.get_mut(&timeline) else { continue };
            replica.start_queued_campaign(context);
            if replica.is_campaigning() {
                running.entry(timeline).or_insert(context.now);
            }
        }
    }
}
