//! The peer frame format, and the per-peer buffers in which frames are built.
//!
//! A frame is one byte, [`FORMAT_VERSION`], followed by postcard-encoded messages without separators. The transport
//! supplies the length and, through TLS, the integrity check.

use std::{collections::BTreeSet, time::Duration};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_model::{DeployNumber, NodeId, Timestamp};

use crate::{FrameError, FrameReport, backup_relay::RelayMessage};

const FORMAT_VERSION: u8 = 1;
/// A frame that has reached this size takes no further message. It is also the largest buffer that is kept for reuse.
const FULL_FRAME_BYTES: usize = 1 << 20;
/// How long a deferrable message waits for another message to the same peer.
const MAX_DEFERRAL: Duration = Duration::from_secs(3);

/// The order of the variants is part of the wire format: append only.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Replication(vatline_replication::Message),
    Transaction(vatline_transaction::PeerMessage),
    /// With the sender's hybrid clock, so that whatever depends on a version of the map has a higher clock than its entry.
    Directory(vatline_directory::Message, Timestamp),
    BackupRelay(Box<RelayMessage>),
    /// Passes through a third node, because the link from `source` to `destination` is cut.
    DetouredDirectory {
        source: NodeId,
        destination: NodeId,
        message: vatline_directory::Message,
        clock: Timestamp,
    },
    /// From cluster version 2 on. The sender requires this deploy, whose code may have caused the rest of the frame.
    Deploy(DeployNumber),
}

impl Message {
    /// Returns false for the messages by which a node stays a member and gets the map. No application code affects them.
    pub fn depends_on_deploy(&self) -> bool {
        match self {
            Self::Replication(message) => !message.is_periodic(),
            Self::Transaction(_) | Self::BackupRelay(_) => true,
            Self::Directory(..) | Self::DetouredDirectory { .. } | Self::Deploy(_) => false,
        }
    }
}

/// Iterates over the messages of a frame. It ends after an error.
pub(crate) fn decode_frame<'a, M: Deserialize<'a>>(frame: &'a [u8]) -> impl Iterator<Item = Result<M, FrameError>> {
    let mut remaining = match frame.split_first() {
        Some((&FORMAT_VERSION, messages)) => Ok(messages),
        _ => Err(FrameError::UnsupportedVersion { found: frame.first().copied(), supported: FORMAT_VERSION }),
    };
    std::iter::from_fn(move || match std::mem::replace(&mut remaining, Ok(&[])) {
        Ok([]) => None,
        Ok(bytes) => Some(match postcard::take_from_bytes(bytes) {
            Ok((message, rest)) => {
                remaining = Ok(rest);
                Ok(message)
            }
            Err(source) => Err(FrameError::Malformed { offset: frame.len() - bytes.len(), source }),
        }),
        Err(error) => Some(Err(error)),
    })
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Schedule {
    #[default]
    Empty,
    /// All messages are deferrable. The peer is in [`Outbox::deferred_peers`] with this deadline.
    Deferred(Duration),
    /// The peer is in [`Outbox::due_peers`].
    Due,
}

#[derive(Default)]
struct PeerBuffer {
    frame: Vec<u8>,
    schedule: Schedule,
    /// A request may be waiting for one of its messages.
    is_awaited: bool,
    /// That of the last [`Message::Deploy`] in `frame`, or 0.
    deploy: DeployNumber,
}

/// Concatenates the messages for each peer, in order, into one frame per flush.
pub(crate) struct Outbox {
    deferral: Duration,
    deploy: DeployNumber,
    buffers: FxHashMap<NodeId, PeerBuffer>,
    due_peers: Vec<NodeId>,
    deferred_peers: BTreeSet<(Duration, NodeId)>,
    full_frames: Vec<(NodeId, Vec<u8>)>,
    pub report: FrameReport,
}

impl Outbox {
    /// Each node defers for another time, down to half of [`MAX_DEFERRAL`]. Otherwise all nodes that began to defer at one event
    /// would keep sending to a shared peer at the same moments.
    pub fn new(node: NodeId) -> Self {
        Self {
            deferral: MAX_DEFERRAL - MAX_DEFERRAL / 2048 * (node.0.reverse_bits() >> 22),
            deploy: DeployNumber(0),
            buffers: FxHashMap::default(),
            due_peers: Vec::new(),
            deferred_peers: BTreeSet::new(),
            full_frames: Vec::new(),
            report: FrameReport::default(),
        }
    }

    /// Makes a [`Message::Deploy`] precede the later messages in each frame, unless `deploy` is 0.
    pub fn set_deploy(&mut self, deploy: DeployNumber) {
        self.deploy = deploy;
    }

    pub fn push(&mut self, peer: NodeId, message: &impl Serialize) {
        self.push_due(peer, message, true);
    }

    /// Frames with a message that `is_awaited` leave first, because each write can take 100 µs or more.
    pub fn push_due(&mut self, peer: NodeId, message: &impl Serialize, is_awaited: bool) {
        let buffer = self.encode_message(peer, message);
        buffer.is_awaited |= is_awaited;
        match std::mem::replace(&mut buffer.schedule, Schedule::Due) {
            Schedule::Due => return,
            Schedule::Deferred(deadline) => drop(self.deferred_peers.remove(&(deadline, peer))),
            Schedule::Empty => {}
        }
        self.due_peers.push(peer);
    }

    /// Adds a message that waits for the next [`Self::push`] to `peer`, or for up to [`MAX_DEFERRAL`].
    pub fn push_deferrable(&mut self, now: Duration, peer: NodeId, message: &impl Serialize) {
        let deadline = now + self.deferral;
        let buffer = self.encode_message(peer, message);
        if buffer.schedule == Schedule::Empty {
            buffer.schedule = Schedule::Deferred(deadline);
            self.deferred_peers.insert((deadline, peer));
        }
    }

    pub fn get_deadline(&self) -> Duration {
        if !self.due_peers.is_empty() || !self.full_frames.is_empty() {
            return Duration::ZERO;
        }
        self.deferred_peers.first().map_or(Duration::MAX, |&(deadline, _)| deadline)
    }

    pub fn drain_frames(&mut self, now: Duration, mut send: impl FnMut(NodeId, &[u8])) {
        while let Some(&(_, peer)) = self.deferred_peers.first().filter(|(deadline, _)| *deadline <= now) {
            self.deferred_peers.pop_first();
            self.due_peers.push(peer);
        }
        let mut send = |peer, frame: &[u8]| {
            self.report.frames_sent_total += 1;
            self.report.bytes_sent_total += frame.len() as u64;
            send(peer, frame);
        };
        self.full_frames.drain(..).for_each(|(peer, frame)| send(peer, &frame));
        self.due_peers.sort_by_key(|peer| !self.buffers[peer].is_awaited);
        for peer in self.due_peers.drain(..) {
            let buffer = self.buffers.get_mut(&peer).expect("a due peer has a buffer");
            send(peer, &buffer.frame);
            (buffer.schedule, buffer.is_awaited) = (Schedule::Empty, false);
            buffer.frame.clear();
            buffer.frame.shrink_to(FULL_FRAME_BYTES);
        }
    }

    fn encode_message(&mut self, peer: NodeId, message: &impl Serialize) -> &mut PeerBuffer {
        self.report.messages_sent_total += 1;
        let buffer = self.buffers.entry(peer).or_default();
        if buffer.frame.len() >= FULL_FRAME_BYTES {
            self.full_frames.push((peer, std::mem::take(&mut buffer.frame)));
        }
        if buffer.frame.is_empty() {
            buffer.frame.push(FORMAT_VERSION);
            buffer.deploy = DeployNumber(0);
        }
        if buffer.deploy < self.deploy {
            buffer.deploy = self.deploy;
            vatline_model::append_encoded(&mut buffer.frame, &Message::Deploy(self.deploy));
        }
        vatline_model::append_encoded(&mut buffer.frame, message);
        buffer
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    const PEER: NodeId = NodeId(2);

    fn drain_frames(outbox: &mut Outbox, now: Duration) -> Vec<(NodeId, Vec<u8>)> {
        let mut frames = Vec::new();
        outbox.drain_frames(now, |peer, frame| frames.push((peer, frame.to_vec())));
        frames
    }

    #[test]
    fn messages_to_one_peer_share_a_frame() {
        let mut outbox = Outbox::new(NodeId(0));
        outbox.push(PEER, &300_u32);
        outbox.push(NodeId(3), &5_u32);
        outbox.push(PEER, &7_u32);
        assert_eq!(outbox.get_deadline(), Duration::ZERO);
        let frames = drain_frames(&mut outbox, Duration::ZERO);
        assert_eq!(frames, [(PEER, vec![1, 0xac, 0x02, 7]), (NodeId(3), vec![1, 5])]);
        assert_eq!(decode_frame::<u32>(&frames[0].1).collect::<Vec<_>>(), [Ok(300), Ok(7)]);
        assert_eq!(outbox.get_deadline(), Duration::MAX);
    }

    #[test]
    fn each_frame_announces_the_deploy_before_the_messages_that_follow_it() {
        let mut outbox = Outbox::new(NodeId(0));
        outbox.push(PEER, &10_u8);
        outbox.set_deploy(DeployNumber(7));
        outbox.push(PEER, &11_u8);
        outbox.push(PEER, &12_u8);
        assert_eq!(drain_frames(&mut outbox, Duration::ZERO), [(PEER, vec![1, 10, 5, 7, 11, 12])]);
        outbox.push(PEER, &13_u8);
        assert_eq!(drain_frames(&mut outbox, Duration::ZERO), [(PEER, vec![1, 5, 7, 13])]);
    }

    #[test]
    fn awaited_frames_leave_first() {
        let mut outbox = Outbox::new(NodeId(0));
        for awaited_peer in [2, 3].map(NodeId) {
            (1..=3).for_each(|peer| outbox.push_due(NodeId(peer), &0_u8, false));
            outbox.push(awaited_peer, &1_u8);
            assert_eq!(drain_frames(&mut outbox, Duration::ZERO)[0].0, awaited_peer);
        }
    }

    #[test]
    fn deferrable_message_waits_for_another_message_or_its_deadline() {
        let mut outbox = Outbox::new(NodeId(0));
        outbox.push_deferrable(Duration::ZERO, PEER, &10_u8);
        assert_eq!(drain_frames(&mut outbox, Duration::from_secs(1)), []);
        outbox.push(PEER, &11_u8);
        assert_eq!(drain_frames(&mut outbox, Duration::from_secs(1)), [(PEER, vec![1, 10, 11])]);
        assert_eq!(outbox.get_deadline(), Duration::MAX);

        outbox.push_deferrable(Duration::from_secs(2), PEER, &12_u8);
        outbox.push_deferrable(Duration::from_secs(4), PEER, &13_u8);
        assert_eq!(outbox.get_deadline(), Duration::from_secs(5));
        assert_eq!(drain_frames(&mut outbox, Duration::from_secs(5)), [(PEER, vec![1, 12, 13])]);
    }

    #[test]
    fn full_frame_is_split_between_messages_in_order() {
        let mut outbox = Outbox::new(NodeId(0));
        let messages = ["a", "b", "c"].map(|letter| letter.repeat(FULL_FRAME_BYTES * 2 / 3));
        messages.iter().for_each(|message| outbox.push(PEER, message));
        let frames = drain_frames(&mut outbox, Duration::ZERO);
        let decoded: Result<Vec<String>, _> = frames.iter().flat_map(|(_, frame)| decode_frame(frame)).collect();
        assert_eq!(frames.len(), 2);
        assert!(decoded.unwrap() == messages);
    }

    /// Each layer has the fixtures of its own messages. Zeros encode the first kind of each.
    #[test]
    fn first_byte_of_a_message_selects_its_layer() {
        let decode = |tag| decode_frame::<Message>(&[&[1, tag][..], &[0; 64]].concat()).next().unwrap();
        assert!(matches!(decode(0), Ok(Message::Replication(_))));
        assert!(matches!(decode(1), Ok(Message::Transaction(_))));
        assert!(matches!(decode(2), Ok(Message::Directory(..))));
        assert!(matches!(decode(3), Ok(Message::BackupRelay(_))));
        assert!(matches!(decode(4), Ok(Message::DetouredDirectory { .. })));
        assert!(matches!(decode(5), Ok(Message::Deploy(_))));
        assert!(matches!(decode(6), Err(FrameError::Malformed { offset: 1, .. })));
    }

    #[test]
    fn bad_frames_name_their_cause() {
        let decode = |frame| decode_frame::<u32>(frame).collect::<Vec<_>>();
        assert_eq!(decode(&[]), [Err(FrameError::UnsupportedVersion { found: None, supported: 1 })]);
        assert_eq!(decode(&[2, 0]), [Err(FrameError::UnsupportedVersion { found: Some(2), supported: 1 })]);
        let source = postcard::Error::DeserializeUnexpectedEnd;
        assert_eq!(decode(&[1, 5, 0x80]), [Ok(5), Err(FrameError::Malformed { offset: 2, source })]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn arbitrary_bytes_give_messages_and_at_most_one_final_error(
            body in prop::collection::vec(prop_oneof![4 => 0..8_u8, 1 => any::<u8>()], 1..80),
        ) {
            let frame = [&[FORMAT_VERSION], &body[..]].concat();
            let results: Vec<_> = decode_frame::<Message>(&frame).collect();
            prop_assert!(results.split_last().is_some_and(|(_, earlier)| earlier.iter().all(Result::is_ok)));
        }
    }
}
