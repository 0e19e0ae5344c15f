//! The sending side of channels, and application timers.
//!
//! A message is a row ordered by destination and [`Position`]. Each shipment starts at the oldest unacknowledged
//! message, so the receiver sees no gap, and stops before the position of any undecided attempt that sends to the same
//! destination. A timer is a row ordered by due time that moves to the outbox of a separate channel when it is due.
//! There it waits for the earlier messages to the same destination, unless they are stalled.
//!
//! A closed cluster neither ships messages nor fires timers.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use vatline_model::{Key, KeyRange, KeySpace, Message, Row, Scan, ScanPage, TimelineId, Timestamp, Urgency};

use super::{Gated, Leader, locks::LockGrant, timer_rows::get_timer_prefix};
use crate::{
    Host,
    admission::{Backpressure, ByteShare, MAX_SMALL_SHIPMENT_BYTES, MessageOrigin},
    cells::{Footprint, Schedule, Sending},
    channel::ChannelId,
    codec::{decode_row, encode_row},
    router::Health,
    services::Services,
    store_reads::RowLoads,
    timers::LeaderTimer,
    wire::{Position, Request},
};

const MAX_DELIVERY_BYTES: usize = 1 << 20;
const MAX_FIRED_TIMERS: u32 = 1024;
/// The wall clock can step, so a distant timer is checked at this interval.
const MAX_TIMER_SLEEP: Duration = Duration::from_secs(10);
/// How often a timer is checked that is due only by a clock that no other has confirmed.
const MAX_UNCONFIRMED_SLEEP: Duration = Duration::from_millis(250);

/// The value of a row in [`KeySpace::Channel`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ChannelSize {
    destination: TimelineId,
    message_count: i64,
}

#[derive(Debug, Default)]
pub(super) struct Channel {
    message_count: i64,
    /// The highest position that this leader has seen acknowledged. Scans start after it, past the deleted rows.
    acknowledged: Position,
    /// The messages of the unacknowledged shipment.
    shipped: Vec<Position>,
    reship_at: Duration,
    reship_count: u32,
    flow_state: FlowState,
    /// The receiver has said so of the first message, or has no memory for it. The channel then has no part in the
    /// backpressure of its destination.
    needs_lost_timeline: bool,
}

impl Channel {
    /// Returns true if the receiver has a majority, and has dropped the last shipment or ignored two.
    fn is_stalled(&self) -> bool {
        self.needs_lost_timeline || self.reship_count >= 2
    }

    /// Returns the number of its messages that count toward the backpressure of its destination.
    fn get_backlog_length(&self) -> i64 {
        if self.needs_lost_timeline { 0 } else { self.message_count }
    }

    fn set_needs_lost_timeline(&mut self, services: &mut Services, host: &Host, destination: TimelineId, value: bool) {
        let previous_length = self.get_backlog_length();
        if std::mem::replace(&mut self.needs_lost_timeline, value) != value {
            services.backpressure.resize_backlog(
                host.now.monotonic,
                destination,
                self.get_backlog_length() - previous_length,
            );
        }
    }

    /// Returns a lower bound of the undelivered messages, unless they wait for an undecided attempt.
    fn get_active_position(&self) -> Option<Position> {
        let queued_position = matches!(self.flow_state, FlowState::Queued).then_some(self.acknowledged);
        self.shipped.first().copied().or(queued_position)
    }
}

/// A channel's part in [`crate::admission::ChannelMemory`].
#[derive(Debug, Default)]
enum FlowState {
    #[default]
    Idle,
    Queued,
    /// The shipment counts until its first acknowledgement or `expires_at`, so that a stalled receiver keeps no room.
    InTransit {
        _share: ByteShare,
        expires_at: Duration,
    },
}

pub(super) fn append_position(key: Key, position: Position) -> Key {
    key.with_suffix(&position.timestamp.0.to_be_bytes()).with_suffix(&position.index.to_be_bytes())
}

fn get_outbox_key(id: ChannelId, position: Position) -> Key {
    append_position(id.get_key(KeySpace::Outbox), position)
}

impl Leader {
    pub(super) fn restore_channel(&mut self, services: &mut Services, host: &mut Host, key: &Key, row: &Row) {
        let Some(size) = decode_row::<ChannelSize>(row) else { return };
        let is_for_timers = *key == ChannelId::for_timers(size.destination).get_key(KeySpace::Channel);
        let id = ChannelId { peer: size.destination, is_for_timers };
        self.channels.insert(id, Channel { message_count: size.message_count, ..Channel::default() });
        services.backpressure.resize_backlog(host.now.monotonic, size.destination, size.message_count);
        // Pending batches hold back messages too, and the sequencer restores their locks after the leader has started.
        self.schedule(services, host, Duration::ZERO, LeaderTimer::Reship(id));
    }

    pub fn get_undelivered_count(&self) -> u64 {
        self.channels.values().map(|channel| channel.message_count as u64).sum()
    }

    pub fn get_channel_length(&self, id: ChannelId) -> u32 {
        self.channels.get(&id).map_or(0, |channel| channel.message_count as u32)
    }

    /// Returns true if the call or upgrade of `sending` must not send to its destination now.
    pub(super) fn is_outbox_full(&self, services: &Services, host: &Host, sending: &Sending) -> bool {
        let destination = sending.message.target.timeline;
        let check = if sending.is_from_backfill { Backpressure::check_backfill } else { Backpressure::check_sender };
        let is_at_limit = |channel: &Channel| channel.message_count >= services.settings.max_outbox_messages;
        let channel = self.channels.get(&ChannelId::for_messages(destination));
        channel.is_some_and(is_at_limit)
            || (check(&services.backpressure, host.now.monotonic, destination).is_err()
                && !channel.is_some_and(|channel| channel.needs_lost_timeline)
                && services.router.get_health(destination) != Health::Unavailable)
    }

    pub(super) fn close_channels(&self, services: &mut Services) {
        for (id, channel) in &self.channels {
            services.backpressure.resize_backlog(Duration::ZERO, id.peer, -channel.get_backlog_length());
        }
    }

    pub(super) fn store_sends(&mut self, services: &mut Services, host: &mut Host, sends: &[Sending], first: Position) {
        for (index, Sending { message, schedule, is_from_call, is_from_backfill }) in sends.iter().enumerate() {
            let position = Position { index: first.index + index as u32, ..first };
            if *schedule != Schedule::Immediate {
                self.store_timer(host, schedule, position, message)
                    .inspect(|&due_ms| self.schedule_timer(services, host, due_ms));
            } else {
                let id = ChannelId::from_position(message.target.timeline, position);
                host.timelines.insert_row(
                    self.timeline,
                    get_outbox_key(id, position),
                    encode_row(&(position, message)),
                );
                self.resize_channel(services, host, id, 1);
                let origin = match is_from_call {
                    true if *is_from_backfill => MessageOrigin::Backfill,
                    true => MessageOrigin::Call,
                    false if position.is_timer() => MessageOrigin::Timer,
                    false => MessageOrigin::Handler,
                };
                if !self.channels[&id].needs_lost_timeline {
                    services.backpressure.charge_message(host.now.monotonic, id.peer, origin);
                }
            }
        }
    }

    /// Sends `messages` outside a transaction, from the [`Position::index`] `first_index` on.
    pub(super) fn enqueue_messages(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        messages: impl Iterator<Item = Message>,
        first_index: u32,
    ) {
        let sends = messages.map(|message| Sending::new(message, Schedule::Immediate)).collect();
        self.commit_from_index(services, host, &Footprint { sends, ..Footprint::default() }, first_index);
    }

    /// Ships on the channels that `footprint` sent on, or no longer holds back.
    pub(super) fn ship_released_messages(&mut self, services: &mut Services, host: &mut Host, footprint: &Footprint) {
        for destination in footprint.iter_destinations().collect::<BTreeSet<_>>() {
            self.ship_messages(services, host, destination);
        }
    }

    pub fn handle_delivered(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        id: ChannelId,
        position: Position,
        needs_lost_timeline: bool,
    ) {
        let is_bypassing_stall =
            id.is_for_timers && self.channels.get(&ChannelId::for_messages(id.peer)).is_some_and(Channel::is_stalled);
        let Some(channel) = self.channels.get_mut(&id) else { return };
        let delivered_count = channel.shipped.partition_point(|&shipped| shipped <= position);
        if delivered_count == 0 {
            if needs_lost_timeline && position >= channel.acknowledged {
                channel.set_needs_lost_timeline(services, host, id.peer, true);
                self.ship_messages(services, host, id.peer);
            }
            return;
        }
        channel.acknowledged = channel.shipped[delivered_count - 1];
        (channel.reship_count, channel.flow_state) = (0, FlowState::Idle);
        let age = Duration::from_nanos(services.clock.tick(host.now).0.saturating_sub(channel.shipped[0].timestamp.0));
        // Backpressure applies only to a backlog that makes progress.
        if !is_bypassing_stall {
            services.backpressure.record_delivery(host.now.monotonic, id.peer, delivered_count, age);
        }
        channel.set_needs_lost_timeline(services, host, id.peer, needs_lost_timeline);
        for position in channel.shipped.drain(..delivered_count) {
            host.timelines.write_row(self.timeline, get_outbox_key(id, position), Row::default());
        }
        if !channel.shipped.is_empty() {
            // The receiver has the rest of the shipment and is making progress.
            let timeout = get_reship_timeout(services, channel);
            channel.reship_at = host.now.monotonic + timeout;
            self.schedule(services, host, timeout, LeaderTimer::Reship(id));
        }
        self.resize_channel(services, host, id, -(delivered_count as i64));
        self.request_commit(services, host, Urgency::Deferred);
        self.ship_messages(services, host, id.peer);
    }

    pub(super) fn reship_messages(&mut self, services: &mut Services, host: &mut Host, id: ChannelId) {
        let Some(channel) = self.channels.get_mut(&id).filter(|channel| !channel.shipped.is_empty()) else {
            return self.ship_messages(services, host, id.peer);
        };
        if matches!(channel.flow_state, FlowState::InTransit { expires_at, .. } if host.now.monotonic >= expires_at) {
            channel.flow_state = FlowState::Idle;
        }
        if host.now.monotonic < channel.reship_at {
            return;
        }
        // A repeat would keep this vat active, and so hold the memory that is lacking.
        if (channel.needs_lost_timeline && services.settings.memory.is_exhausted())
            || services.router.probe_timeline(host, id.peer) != Health::Healthy
        {
            channel.reship_count = 0;
            return self.schedule(services, host, services.timeouts().delivery_interval, LeaderTimer::Reship(id));
        }
        channel.reship_count += 1;
        self.send_shipment(services, host, id, services.channel_memory.can_ship(&services.settings, false));
        self.ship_messages(services, host, id.peer);
    }

    fn resize_channel(&mut self, services: &mut Services, host: &mut Host, id: ChannelId, delta: i64) {
        let channel = self.channels.entry(id).or_default();
        if !channel.needs_lost_timeline {
            services.backpressure.resize_backlog(host.now.monotonic, id.peer, delta);
        }
        let is_new = channel.message_count == 0;
        channel.message_count += delta;
        let key = id.get_key(KeySpace::Channel);
        let size = ChannelSize { destination: id.peer, message_count: channel.message_count };
        if size.message_count == 0 {
            self.channels.remove(&id);
            host.timelines.write_row(self.timeline, key, Row::default());
        } else if is_new {
            host.timelines.insert_row(self.timeline, key, encode_row(&size));
        } else {
            host.timelines.write_row(self.timeline, key, encode_row(&size));
        }
    }

    /// Ships on a channel that has left the queue of the node.
    pub fn ship_queued_messages(&mut self, services: &mut Services, host: &mut Host, id: ChannelId) {
        let channel = self.channels.get_mut(&id);
        if let Some(channel) = channel.filter(|channel| matches!(channel.flow_state, FlowState::Queued)) {
            channel.flow_state = FlowState::Idle;
            self.send_shipment(services, host, id, true);
            self.ship_messages(services, host, id.peer);
        }
    }

    fn ship_messages(&mut self, services: &mut Services, host: &mut Host, destination: TimelineId) {
        let is_open = host.placement.is_cluster_closed() == Some(false);
        for id in [ChannelId::for_messages(destination), ChannelId::for_timers(destination)] {
            if !is_open {
                self.poll_channel_later(services, host, id);
            } else if self.channels.get(&id).is_some_and(|channel| channel.shipped.is_empty()) {
                self.send_shipment(services, host, id, services.channel_memory.can_ship(&services.settings, false));
            }
        }
        // No event marks the time at which an attempt that holds back timers becomes overdue.
        self.poll_channel_later(services, host, ChannelId::for_timers(destination));
    }

    /// Schedules another try for a channel that has messages and no shipment.
    fn poll_channel_later(&mut self, services: &mut Services, host: &mut Host, id: ChannelId) {
        if let Some(channel) = self.channels.get_mut(&id)
            && channel.shipped.is_empty()
            && host.now.monotonic >= channel.reship_at
        {
            let interval = services.timeouts().delivery_interval;
            channel.reship_at = host.now.monotonic + interval;
            self.schedule(services, host, interval, LeaderTimer::Reship(id));
        }
    }

    /// Unless the node `has_room`, the channel is queued instead, or sends only if its whole shipment is small.
    fn send_shipment(&mut self, services: &mut Services, host: &mut Host, id: ChannelId, has_room: bool) {
        let barrier = self.find_barrier(services, host, id);
        let is_ready = |channel: &&mut Channel| !matches!(channel.flow_state, FlowState::Queued);
        let Some(channel) = self.channels.get_mut(&id).filter(is_ready) else { return };
        let range = KeyRange {
            start: get_outbox_key(id, channel.acknowledged).get_successor(),
            end: get_outbox_key(id, barrier.unwrap_or(Position { timestamp: Timestamp(u64::MAX), index: 0 })),
        };
        if range.is_empty() {
            return channel.shipped.clear();
        }
        let limit = services.settings.max_delivery_messages.min(channel.message_count.try_into().unwrap_or(u32::MAX));
        // A stalled receiver needs only the first messages until it continues.
        let max_bytes = if has_room && !channel.is_stalled() { MAX_DELIVERY_BYTES } else { MAX_SMALL_SHIPMENT_BYTES };
        let page = host.timelines.scan_page(self.timeline, &Scan::forward(range, limit), max_bytes);
        if !(has_room
            || services.channel_memory.can_ship(&services.settings, page.byte_count < MAX_SMALL_SHIPMENT_BYTES))
        {
            channel.flow_state = FlowState::Queued;
            return services.channel_memory.queued_channels.push_back((self.timeline, id));
        }
        let messages: Vec<(Position, Message)> = page.rows.iter().filter_map(|(_, row)| decode_row(row)).collect();
        channel.shipped = messages.iter().map(|(position, _)| *position).collect();
        if messages.is_empty() {
            return;
        }
        let mut timeout = get_reship_timeout(services, channel);
        if channel.needs_lost_timeline {
            timeout = services.channel_memory.reserve_retry_time(host.now.monotonic, timeout) - host.now.monotonic;
        }
        channel.reship_at = host.now.monotonic + timeout;
        let (share, transit_time) =
            (services.channel_memory.shipments.create_share(page.byte_count), services.timeouts().delivery_interval);
        channel.flow_state = FlowState::InTransit { _share: share, expires_at: host.now.monotonic + transit_time };
        if transit_time < timeout {
            self.schedule(services, host, transit_time, LeaderTimer::Reship(id));
        }
        self.schedule(services, host, timeout, LeaderTimer::Reship(id));
        let request = Request::Deliver { source: ChannelId { peer: self.timeline, ..id }, messages };
        self.after_commit(
            services,
            host,
            Urgency::Immediate,
            Gated::Send { timeline: id.peer, request, is_deferrable: false },
        );
    }

    /// Returns the position before which a shipment of channel `id` must end.
    fn find_barrier(&self, services: &Services, host: &Host, id: ChannelId) -> Option<Position> {
        let undecided = self.locks.iter_prepared().map(|(_, grant)| grant);
        let senders = undecided.filter(|grant| grant.footprint.iter_destinations().any(|other| other == id.peer));
        let find_first_sender = || senders.min_by_key(|grant| grant.timestamp);
        let get_position = |grant: &LockGrant| Position { timestamp: grant.timestamp, index: 0 };
        if !id.is_for_timers {
            return find_first_sender().map(get_position);
        }
        let messages = self.channels.get(&ChannelId::for_messages(id.peer)).filter(|channel| !channel.is_stalled())?;
        // The messages behind an overdue attempt count as stalled.
        let is_recent = |grant: &&LockGrant| host.now.monotonic < grant.time + services.timeouts().streamed_attempt;
        messages.get_active_position().or_else(|| find_first_sender().filter(is_recent).map(get_position))
    }

    pub(super) fn schedule_first_timer(&mut self, services: &mut Services, host: &mut Host) {
        let rows = host.timelines.scan_rows(self.timeline, &Scan::forward(KeyRange::from_space(KeySpace::Timer), 1));
        if let Some((due_ms, _)) = rows.first().and_then(|(_, row)| decode_row::<(u64, Message)>(row)) {
            self.schedule_timer(services, host, due_ms);
        }
    }

    fn schedule_timer(&mut self, services: &mut Services, host: &Host, due_ms: u64) {
        if self.next_timer_ms.is_none_or(|next_ms| due_ms < next_ms) {
            self.next_timer_ms = Some(due_ms);
            // Deadlines are rounded up in proportion to their distance, so this approaches the due time in steps.
            let get_delay = |time: Duration| Duration::from_millis(due_ms).saturating_sub(time) * 3 / 4;
            let unconfirmed_delay = get_delay(host.timelines.get_reached_time(host.now)).min(MAX_UNCONFIRMED_SLEEP);
            let delay = get_delay(host.timelines.get_wall_time(host.now)).clamp(unconfirmed_delay, MAX_TIMER_SLEEP);
            self.schedule(services, host, delay, LeaderTimer::FireTimers(due_ms));
        }
    }

    pub(super) fn probe_timers(&self, host: &mut Host, loads: &mut RowLoads) {
        let scan = get_due_timer_scan(host);
        loads.scan_page(host.timelines, self.timeline, &scan, MAX_DELIVERY_BYTES);
    }

    pub(super) fn fire_timers(&mut self, services: &mut Services, host: &mut Host, scheduled_ms: u64) {
        if self.next_timer_ms != Some(scheduled_ms) {
            return;
        }
        if host.placement.is_cluster_closed() != Some(false) {
            let interval = services.timeouts().delivery_interval;
            return self.schedule(services, host, interval, LeaderTimer::FireTimers(scheduled_ms));
        }
        if host.timelines.is_backlogged(self.timeline) {
            return self.schedule(
                services,
                host,
                services.timeouts().probe_delay,
                LeaderTimer::FireTimers(scheduled_ms),
            );
        }
        if !services.channel_memory.can_fire_timers(&services.settings, host.now.monotonic) {
            return self.schedule(services, host, Duration::ZERO, LeaderTimer::FireTimers(scheduled_ms));
        }
        let scan = get_due_timer_scan(host);
        // The messages become one log entry, which must fit in a frame.
        let ScanPage { mut rows, byte_count, .. } = host.timelines.scan_page(self.timeline, &scan, MAX_DELIVERY_BYTES);
        let due_count = rows.len();
        self.take_due_timers(services, host, &mut rows);
        if rows.is_empty() && due_count > 0 {
            return self.schedule(
                services,
                host,
                services.timeouts().poll_interval,
                LeaderTimer::FireTimers(scheduled_ms),
            );
        }
        self.next_timer_ms = None;
        services.channel_memory.record_fired_timers(host.now.monotonic, byte_count);
        if !rows.is_empty() {
            let messages = rows.iter().filter_map(|(_, row)| decode_row::<(u64, Message)>(row));
            self.enqueue_messages(services, host, messages.map(|(_, message)| message), Position::FIRST_TIMER_INDEX);
        }
        self.schedule_first_timer(services, host);
    }
}

fn get_due_timer_scan(host: &Host) -> Scan {
    let end = get_timer_prefix(host.timelines.get_reached_time(host.now).as_millis() as u64 + 1);
    Scan::forward(KeyRange { start: Key::new(KeySpace::Timer), end }, MAX_FIRED_TIMERS)
}

fn get_reship_timeout(services: &Services, channel: &Channel) -> Duration {
    services.timeouts().delivery_interval * (1 + channel.reship_count.min(8))
}
