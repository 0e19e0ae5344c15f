//! Passes the secrets to the nodes that the operator did not reach.
//!
//! A node announces its version on each new connection and after each change. A node that is behind asks one announcer at
//! a time, so it receives the document about once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use super::{InstalledSecrets, SignedSecrets};

/// The first byte of these frames. That of the node's frames is its format version.
const FRAME_TAG: u8 = u8::MAX;
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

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

#[derive(Default)]
pub struct Gossip {
    connected_peers: BTreeSet<NodeId>,
    /// The announced versions of the peers that were ahead and have not been asked.
    newer_versions: BTreeMap<NodeId, u64>,
    /// `None` unless a request is unanswered.
    next_request_at: Option<Instant>,
    outbox: Vec<(NodeId, Message)>,
}

impl Gossip {
    #[inline]
    pub fn owns_frame(frame: &[u8]) -> bool {
        frame.first() == Some(&FRAME_TAG)
    }

    pub fn handle_connect(&mut self, peer: NodeId, version: u64) {
        self.connected_peers.insert(peer);
        self.outbox.extend((version > 0).then_some((peer, Message::Announcement { version })));
    }

    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.connected_peers.remove(&peer);
    }

    pub fn announce_version(&mut self, version: u64) {
        self.newer_versions.retain(|_, newer_version| *newer_version > version);
        self.next_request_at = None;
        self.outbox.extend(self.connected_peers.iter().map(|&peer| (peer, Message::Announcement { version })));
    }

    /// `handle_probe_answer` takes a round id and a version.
    #[cold]
    pub fn handle_frame(
        &mut self,
        peer: NodeId,
        frame: &[u8],
        installed: &mut InstalledSecrets,
        handle_probe_answer: impl FnOnce(u64, u64),
    ) -> Result<(), String> {
        match postcard::from_bytes(&frame[1..]).map_err(|error| format!("malformed frame of secrets: {error}"))? {
            Message::Announcement { version } => self.handle_version(peer, version, installed),
            Message::Probe { .. } if installed.is_lost() => {}
            Message::Probe { round_id } => {
                self.outbox.push((peer, Message::ProbeAnswer { round_id, version: installed.secrets().version }));
            }
            Message::ProbeAnswer { round_id, version } => {
                self.handle_version(peer, version, installed);
                handle_probe_answer(round_id, version);
            }
            Message::Request => {
                self.outbox
                    .extend(installed.get_signed_secrets().map(|signed| (peer, Message::Document(signed.clone()))));
            }
            Message::Document(signed) => {
                if let Err(error) = installed.install_secrets(signed, None) {
                    tracing::warn!(%peer, "cannot install the secrets of a peer: {error:#}");
                }
            }
        }
        Ok(())
    }

    fn handle_version(&mut self, peer: NodeId, version: u64, installed: &InstalledSecrets) {
        if version > installed.secrets().version {
            self.newer_versions.insert(peer, version);
        }
    }

    pub fn send_probes(&mut self, peers: impl IntoIterator<Item = NodeId>, round_id: u64) {
        self.outbox.extend(peers.into_iter().map(|peer| (peer, Message::Probe { round_id })));
    }

    pub fn is_behind(&self) -> bool {
        self.next_request_at.is_some() || !self.newer_versions.is_empty()
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        !self.outbox.is_empty() || !self.newer_versions.is_empty()
    }

    pub fn flush_frames(&mut self, now: Instant, mut send_frame: impl FnMut(NodeId, &[u8])) {
        if self.next_request_at.is_none_or(|time| now >= time)
            && let Some((peer, _)) = self.newer_versions.pop_first()
        {
            self.next_request_at = Some(now + REQUEST_INTERVAL);
            self.outbox.push((peer, Message::Request));
        }
        for (peer, message) in self.outbox.drain(..) {
            send_frame(peer, &postcard::to_extend(&message, vec![FRAME_TAG]).expect("writing to a vector cannot fail"));
        }
    }
}
