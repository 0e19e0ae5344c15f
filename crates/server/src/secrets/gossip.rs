//! Passes the secrets to the nodes that the operator did not reach.
//!
//! A node announces its version on each new connection and after each change. A node that is behind asks one announcer at
//! a time, so it receives the document about once. A node that had left the cluster when a version was signed never gets it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use super::{InstalledSecrets, ProbeAnswer, SignedSecrets};

/// The first byte of these frames. That of the node's frames is its format version.
const FRAME_TAG: u8 = u8::MAX;
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// A request or its answer can be dropped under a backlog.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
/// Follows a [`Message::ProbeAnswer`] with [`ProbeAnswer::is_disk_empty`]. Release 0.4.0 ignores trailing bytes, and an empty
/// disk does not know the cluster version that another variant would need.
const EMPTY_DISK_SUFFIX: u8 = 1;

#[derive(Serialize, Deserialize)]
enum Message {
    Announcement {
        version: u64,
    },
    Request,
    Document(SignedSecrets),
    /// Asks for the receiver's version, on behalf of [`super::Confirmations`].
    Probe {
        round_id: u64,
    },
    ProbeAnswer {
        round_id: u64,
        version: u64,
    },
}

pub struct Gossip {
    connected_peers: BTreeSet<NodeId>,
    /// The announced versions of the peers that were ahead and have not been asked.
    newer_versions: BTreeMap<NodeId, u64>,
    /// Those of the peers that have been asked, and have not answered.
    requested_versions: BTreeMap<NodeId, u64>,
    /// `None` unless a request has brought no newer version yet.
    next_request_at: Option<Instant>,
    /// The peers that have told this process their version.
    reporting_peers: BTreeSet<NodeId>,
    /// See [`ProbeAnswer::is_disk_empty`].
    pub is_disk_empty: bool,
    outbox: Vec<(NodeId, Message)>,
}

impl Gossip {
    pub fn new() -> Self {
        Self {
            connected_peers: BTreeSet::new(),
            newer_versions: BTreeMap::new(),
            requested_versions: BTreeMap::new(),
            next_request_at: None,
            reporting_peers: BTreeSet::new(),
            is_disk_empty: true,
            outbox: Vec::new(),
        }
    }

    #[inline]
    pub fn owns_frame(frame: &[u8]) -> bool {
        frame.first() == Some(&FRAME_TAG)
    }

    pub fn handle_connect(&mut self, peer: NodeId, installed: &InstalledSecrets) {
        self.connected_peers.insert(peer);
        self.outbox.push((peer, Message::Announcement { version: installed.secrets().version }));
        // Release 0.4.0 does not announce version 0.
        self.outbox.extend(installed.is_version_uncertain().then_some((peer, Message::Probe { round_id: 0 })));
    }

    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.connected_peers.remove(&peer);
        self.requested_versions.remove(&peer);
    }

    pub fn announce_version(&mut self, version: u64) {
        self.newer_versions.retain(|_, newer_version| *newer_version > version);
        self.requested_versions.retain(|_, newer_version| *newer_version > version);
        self.next_request_at = None;
        self.outbox.extend(self.connected_peers.iter().map(|&peer| (peer, Message::Announcement { version })));
    }

    /// `handle_probe_answer` takes a round id and the answer.
    #[cold]
    pub fn handle_frame(
        &mut self,
        peer: NodeId,
        frame: &[u8],
        installed: &mut InstalledSecrets,
        handle_probe_answer: impl FnOnce(u64, ProbeAnswer),
    ) -> Result<(), String> {
        let (message, suffix) =
            postcard::take_from_bytes(&frame[1..]).map_err(|error| format!("malformed frame of secrets: {error}"))?;
        match message {
            Message::Announcement { version } => self.handle_version(peer, version, installed),
            Message::Probe { .. } if installed.is_lost() => {}
            Message::Probe { round_id } => {
                self.outbox.push((peer, Message::ProbeAnswer { round_id, version: installed.secrets().version }));
            }
            Message::ProbeAnswer { round_id, version } => {
                self.handle_version(peer, version, installed);
                handle_probe_answer(round_id, ProbeAnswer { version, is_disk_empty: suffix == [EMPTY_DISK_SUFFIX] });
            }
            Message::Request => {
                let signed = installed.get_signed_secrets(peer);
                self.outbox.extend(signed.map(|signed| (peer, Message::Document(signed.clone()))));
            }
            Message::Document(signed) => {
                self.requested_versions.remove(&peer);
                if let Err(error) = installed.install_secrets(signed, None) {
                    tracing::warn!(%peer, "cannot install the secrets of a peer: {error:#}");
                }
            }
        }
        Ok(())
    }

    fn handle_version(&mut self, peer: NodeId, version: u64, installed: &InstalledSecrets) {
        self.reporting_peers.insert(peer);
        if version > installed.secrets().version {
            self.newer_versions.insert(peer, version);
        }
    }

    pub fn send_probes(&mut self, peers: impl IntoIterator<Item = NodeId>, round_id: u64) {
        self.outbox.extend(peers.into_iter().map(|peer| (peer, Message::Probe { round_id })));
    }

    pub fn is_behind(&self) -> bool {
        self.next_request_at.is_some() || !self.newer_versions.is_empty() || !self.requested_versions.is_empty()
    }

    /// Returns true if this node has every rotation, even one that it has stored and forgotten. More than half of the
    /// members have stored each, so one of any half of them that excludes this node has it.
    pub fn has_every_rotation(&self, members: &BTreeSet<NodeId>) -> bool {
        let required_count = members.len().div_ceil(2).min(members.len().saturating_sub(1));
        !members.is_empty() && !self.is_behind() && self.reporting_peers.intersection(members).count() >= required_count
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        !self.outbox.is_empty() || !self.newer_versions.is_empty() || !self.requested_versions.is_empty()
    }

    pub fn flush_frames(&mut self, now: Instant, mut send_frame: impl FnMut(NodeId, &[u8])) {
        if self.newer_versions.is_empty() && self.next_request_at.is_none_or(|time| now >= time + REPEAT_DELAY) {
            self.newer_versions.append(&mut self.requested_versions);
        }
        if self.next_request_at.is_none_or(|time| now >= time)
            && let Some((peer, version)) = self.newer_versions.pop_first()
        {
            self.requested_versions.insert(peer, version);
            self.next_request_at = Some(now + REQUEST_INTERVAL);
            self.outbox.push((peer, Message::Request));
        }
        for (peer, message) in self.outbox.drain(..) {
            let mut frame = postcard::to_extend(&message, vec![FRAME_TAG]).expect("writing to a vector cannot fail");
            if self.is_disk_empty && matches!(message, Message::ProbeAnswer { .. }) {
                frame.push(EMPTY_DISK_SUFFIX);
            }
            send_frame(peer, &frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_repeated_until_the_node_has_the_announced_version() {
        let (mut gossip, start) = (Gossip::new(), Instant::now());
        gossip.newer_versions.insert(NodeId(2), 1);
        let count_frames = |gossip: &mut Gossip, seconds| {
            let mut frame_count = 0;
            gossip.flush_frames(start + Duration::from_secs(seconds), |_, _| frame_count += 1);
            frame_count
        };
        assert_eq!([0, 1, 2].map(|seconds| count_frames(&mut gossip, seconds)), [1, 0, 1]);
        gossip.announce_version(1);
        assert_eq!((count_frames(&mut gossip, 4), gossip.is_behind()), (0, false));
    }
}
