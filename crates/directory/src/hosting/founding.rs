//! Lets a founding permit count only while no founder knows that the cluster exists.
//!
//! The directory's nodes confirm to each other that none has a replica. In a larger cluster all of them can have new disks and
//! copies of their permits, while another founder still has its data. Its map then has a later version.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{NodeId, TimelineId};
use vatline_replication::Replicator;

use crate::{context::Context, map::Version, message::Body};

/// A founder with an empty disk derives this version of the map from its configuration.
pub const FOUNDING_MAP_VERSION: Version = Version(1);
const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(50);
const FETCH_INTERVAL_PER_FOUNDER: Duration = Duration::from_millis(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub struct FounderSurvey {
    /// The founders that have not yet sent a map of [`FOUNDING_MAP_VERSION`].
    silent_founders: BTreeSet<NodeId>,
    next_fetch: Duration,
    next_warning: Duration,
}

impl FounderSurvey {
    /// Suspends the node's permit. Returns `None` if it has none, or does not found the directory.
    pub fn start(context: &Context, replicator: &mut Replicator) -> Option<Self> {
        if !context.map.get_hosts(TimelineId::DIRECTORY).contains(&context.node_id) {
            replicator.restrict_founding_permit(Some(false));
        }
        replicator.restrict_founding_permit(None).then(|| Self {
            silent_founders: context.map.get_nodes().into_iter().filter(|&node| node != context.node_id).collect(),
            next_fetch: context.now,
            next_warning: context.now + WARNING_INTERVAL,
        })
    }

    pub fn handle_peer_version(&mut self, sender: NodeId, version: Version) {
        if version == FOUNDING_MAP_VERSION {
            self.silent_founders.remove(&sender);
        }
    }

    /// Returns false once the permit no longer counts.
    pub fn tick(&mut self, context: &mut Context, replicator: &mut Replicator) -> bool {
        if context.map.version() != FOUNDING_MAP_VERSION {
            replicator.restrict_founding_permit(Some(false));
            return false;
        }
        let Some(&first_founder) = self.silent_founders.first() else {
            return replicator.restrict_founding_permit(Some(true));
        };
        let silent_count = self.silent_founders.len() as u32;
        if context.poll_timer(&mut self.next_fetch, MIN_FETCH_INTERVAL + FETCH_INTERVAL_PER_FOUNDER * silent_count) {
            self.silent_founders.iter().for_each(|&node| context.send(node, Body::Fetch(FOUNDING_MAP_VERSION)));
        }
        context.wake_at(self.next_fetch);
        if context.poll_timer(&mut self.next_warning, WARNING_INTERVAL) {
            tracing::warn!(
                silent_count,
                "the cluster is founded when all founders have answered; start node={first_founder}"
            );
        }
        true
    }
}
