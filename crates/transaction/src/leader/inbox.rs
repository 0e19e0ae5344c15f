//! The receiving side of channels. The messages of one channel run one after another, each in a transaction that also
//! advances the channel's position.

use std::{collections::VecDeque, time::Duration};

use vatline_model::{KeySpace, Message, Urgency};

use super::{Gated, Leader};
use crate::{
    Host,
    admission::{ByteShare, MAX_SMALL_SHIPMENT_BYTES, PROGRESS_INTERVAL},
    channel::ChannelId,
    claim::Claim,
    codec::decode_row,
    services::Services,
    wire::{Position, Request},
};

/// It exists while one of its messages is running.
#[derive(Debug)]
pub(super) struct Inbox {
    running: Position,
    running_share: Option<ByteShare>,
    waiting: VecDeque<(Position, Message, ByteShare)>,
    acknowledged_at: Duration,
}

impl Leader {
    /// Returns the message to start, if the channel was idle. Those for which the node has no room are shipped again.
    pub fn handle_deliver(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        source: ChannelId,
        messages: Vec<(Position, Message)>,
    ) -> Option<(Claim, Message)> {
        let is_idle = !self.inboxes.contains_key(&source);
        let running = self.read_inbox_position(host, source);
        let inbox = self.inboxes.entry(source).or_insert(Inbox {
            running,
            running_share: None,
            waiting: VecDeque::new(),
            acknowledged_at: host.now.monotonic,
        });
        let last = inbox.waiting.back().map_or(inbox.running, |(position, ..)| *position);
        let (mut added_bytes, was_empty) = (0, inbox.waiting.is_empty());
        for (position, message) in messages.into_iter().filter(|(position, _)| *position > last) {
            let byte_count = size_of::<Message>() + message.method.len() + message.arguments.len();
            added_bytes += byte_count;
            let is_small = was_empty && added_bytes <= MAX_SMALL_SHIPMENT_BYTES;
            if !services.channel_memory.can_receive(&services.settings, is_small) {
                break;
            }
            inbox.waiting.push_back((position, message, services.channel_memory.inboxes.create_share(byte_count)));
        }
        if is_idle { self.take_next_message(services, host, source) } else { None }
    }

    /// Returns the next message after the running one has finished, and acknowledges if there is none or it is time to.
    pub fn take_next_message(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        source: ChannelId,
    ) -> Option<(Claim, Message)> {
        let inbox = self.inboxes.get_mut(&source)?;
        let next = inbox.waiting.pop_front().map(|(position, message, share)| {
            inbox.running_share = Some(share);
            let previous = std::mem::replace(&mut inbox.running, position);
            (Claim::Inbox { source: source.peer, previous, position, deploy: message.deploy }, message)
        });
        if next.is_none() {
            self.inboxes.remove(&source);
        } else if host.now.monotonic >= inbox.acknowledged_at + PROGRESS_INTERVAL {
            inbox.acknowledged_at = host.now.monotonic;
        } else {
            return next;
        }
        self.acknowledge_messages(services, host, source, false);
        next
    }

    fn acknowledge_messages(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        source: ChannelId,
        needs_lost_timeline: bool,
    ) {
        let request = Request::Delivered {
            destination: ChannelId { peer: self.timeline, ..source },
            position: self.read_inbox_position(host, source),
            needs_lost_timeline,
        };
        self.after_commit(
            services,
            host,
            Urgency::Immediate,
            Gated::Send { timeline: source.peer, request, is_deferrable: false },
        );
    }

    /// Drops the messages of `source`, which ships them again. The caller ends the running one.
    pub fn evict_inbox(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        source: ChannelId,
        needs_lost_timeline: bool,
    ) {
        self.inboxes.remove(&source);
        self.acknowledge_messages(services, host, source, needs_lost_timeline);
    }

    pub fn has_inbox(&self, source: ChannelId) -> bool {
        self.inboxes.contains_key(&source)
    }

    pub fn read_inbox_position(&self, host: &mut Host, source: ChannelId) -> Position {
        decode_row(&host.timelines.read_row(self.timeline, &source.get_key(KeySpace::Inbox))).unwrap_or_default()
    }
}
