//! Lets the messages of other layers take the router's detours around cut links.

use vatline_model::{NodeId, Now, TimelineId};

use crate::{Host, Transactions};

impl Transactions {
    /// Opens a detour to `node` if that answers through a third node before it answers directly.
    pub fn check_link(&mut self, host: &Host, node: NodeId) {
        let (now, detector) = (host.now.monotonic, host.timelines.get_failure_detector());
        let mut relays = host.placement.get_replicas(TimelineId::DIRECTORY).to_vec();
        let link_hosts = [self.services.node, node].map(NodeId::host);
        relays.retain(|&relay| !link_hosts.contains(&relay.host()) && !detector.is_suspected(relay));
        // Consecutive trials, which are a second apart, take different relays.
        let Some(index) = (now.as_secs() as usize).checked_rem(relays.len()) else { return };
        let router = &mut self.services.router;
        router.relays.send_check(node);
        router.detours.start_trial(now, node, relays[index]);
    }

    /// Returns the node through which messages for `node` must go, if the direct link seems cut.
    pub fn get_detour_relay(&self, node: NodeId) -> Option<NodeId> {
        self.services.router.detours.get_relay(node)
    }

    /// Reports that a message of `source` came through `relay`, so that the answer goes the same way.
    pub fn accept_detour(&mut self, now: Now, source: NodeId, relay: NodeId) {
        self.services.router.detours.open_detour(now.monotonic, source, relay);
    }
}
