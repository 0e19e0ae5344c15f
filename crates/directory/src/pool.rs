//! The spare vats that this node hands to transactions.
//!
//! A pool is refilled in proportion to what was recently taken from it, so it grows geometrically while an application
//! creates vats as fast as it can. If grants take longer than that period, as on slow disks, the waiting transactions
//! size them. A spare is offered only after its leader has confirmed that it is running and
//! unclaimed. Spares expire, and the directory then reclaims them. If it fails to answer, expired ones are confirmed again.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use vatline_model::{ErrorCode, Failure, NodeId, TimelineId};

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Body, CheckPurpose, Claims, Command, ExchangeId, Reply},
};

const MIN_GRANT_SIZE: usize = 4;
pub const MAX_GRANT_SIZE: usize = 1024;
/// A grant is twice the number of spares that were taken within this time.
const DEMAND_WINDOW: Duration = Duration::from_millis(200);
/// Below the interval at which a transaction that waits asks again, so that it counts once.
const MISS_WINDOW: Duration = Duration::from_millis(40);
/// A shortage ends after this long without a miss. It covers the execution of a call between two of its creations.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The first and the longest delay before a question to a new spare's replicas. It doubles in between.
const MIN_CHECK_DELAY: Duration = Duration::from_millis(10);
const MAX_CHECK_DELAY: Duration = Duration::from_millis(640);
/// This long after its grant, a pool has given up a spare that has not started.
pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(8);
/// Up to this delay, a spare is expected to start, and no other is requested in its place.
const NORMAL_CHECK_DELAY: Duration = Duration::from_millis(320);
/// Below this delay, only the preferred leader is asked.
const FAILOVER_CHECK_DELAY: Duration = Duration::from_millis(80);

/// A limit can be raised, so its refusal is repeated only for this long.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

struct Check {
    time: Duration,
    delay: Duration,
    /// When the pool gives the spare up.
    deadline: Duration,
}

/// A period in which transactions keep finding the pool empty.
#[derive(Default)]
struct Shortage {
    /// The times of the misses within [`MISS_WINDOW`] of the last.
    miss_times: VecDeque<Duration>,
    take_count: usize,
}

impl Shortage {
    fn record_miss(&mut self, now: Duration) {
        if self.miss_times.back().is_none_or(|&time| time + SHORTAGE_TIMEOUT < now) {
            self.take_count = 0;
        }
        while self.miss_times.pop_front_if(|time| *time + MISS_WINDOW < now).is_some() {}
        if self.miss_times.len() == MAX_GRANT_SIZE {
            self.miss_times.pop_front();
        }
        self.miss_times.push_back(now);
    }

    /// Returns one spare for each waiting transaction. One that creates vats in sequence asks for one at a time, so
    /// it is at least the number that were taken during the shortage.
    fn estimate_demand(&self, now: Duration) -> usize {
        let is_waiting = self.miss_times.back().is_some_and(|&time| now <= time + MISS_WINDOW);
        if is_waiting { self.miss_times.len().max(self.take_count).min(MAX_GRANT_SIZE) } else { 0 }
    }
}

pub struct Pool {
    requested_replica_count: u8,
    /// Granted timelines that are not confirmed yet.
    unconfirmed: BTreeMap<TimelineId, Check>,
    /// Each spare with its expiry time, oldest first.
    spares: VecDeque<(TimelineId, Duration)>,
    /// The spares that have expired since the last grant.
    expired: Vec<TimelineId>,
    /// When the latest spares were taken.
    take_times: VecDeque<Duration>,
    shortage: Shortage,
    /// Whether a spare was asked for since the last tick.
    is_in_demand: bool,
    call: Option<ExchangeId>,
    /// The start of the latest call, which precedes its grant.
    called_at: Duration,
    /// The limit that the latest grant has met, with the time of its expiry.
    refusal: Option<(Failure, Duration)>,
}

impl Pool {
    pub fn new(requested_replica_count: u8) -> Self {
        let (unconfirmed, spares, expired, take_times) = Default::default();
        Self {
            requested_replica_count,
            unconfirmed,
            spares,
            expired,
            take_times,
            shortage: Shortage::default(),
            is_in_demand: false,
            call: None,
            called_at: Duration::ZERO,
            refusal: None,
        }
    }

    pub fn get_spare_count(&self) -> usize {
        self.spares.len()
    }

    pub fn get_refusal(&self) -> Option<&Failure> {
        self.refusal.as_ref().filter(|_| self.spares.is_empty()).map(|(failure, _)| failure)
    }

    pub fn take_spare(&mut self, context: &mut Context) -> Option<TimelineId> {
        self.is_in_demand = true;
        if self.call.is_none() {
            context.wake_now();
        }
        let Some((timeline, _)) = self.spares.pop_front() else {
            self.shortage.record_miss(context.now);
            return None;
        };
        self.shortage.take_count += 1;
        if self.take_times.len() == MAX_GRANT_SIZE / 2 {
            self.take_times.pop_front();
        }
        self.take_times.push_back(context.now);
        Some(timeline)
    }

    /// The spare is confirmed again, because the transaction may have failed for the reason that it is down.
    pub fn add_spare(&mut self, context: &mut Context, timeline: TimelineId) {
        self.start_check(context, timeline, context.now + CONFIRMATION_TIMEOUT);
    }

    fn start_check(&mut self, context: &mut Context, timeline: TimelineId, deadline: Duration) {
        let check = Check { time: context.now + MIN_CHECK_DELAY, delay: MIN_CHECK_DELAY, deadline };
        self.unconfirmed.insert(timeline, check);
        context.wake_after(MIN_CHECK_DELAY);
    }

    pub fn handle_claims(&mut self, context: &Context, Claims { claimed, unclaimed, .. }: &Claims) {
        for timeline in claimed {
            self.unconfirmed.remove(timeline);
        }
        let confirmed = unclaimed
            .iter()
            .filter(|timeline| self.unconfirmed.remove(timeline).is_some_and(|check| context.now < check.deadline));
        self.spares.extend(confirmed.map(|&timeline| (timeline, context.now + context.settings.spare_lifetime)));
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        while let Some((timeline, _)) = self.spares.pop_front_if(|(_, expiry)| *expiry <= context.now) {
            self.expired.push(timeline);
        }
        while self.take_times.pop_front_if(|time| *time + DEMAND_WINDOW < context.now).is_some() {}
        self.refusal.take_if(|(_, expiry)| *expiry <= context.now);
        if let Some(result) = exchanges.poll_call(context, &mut self.call) {
            let limit = result.as_ref().err().filter(|failure| failure.code == ErrorCode::LimitExceeded);
            self.refusal = limit.map(|failure| (failure.clone(), context.now + REFUSAL_LIFETIME));
            let expired = std::mem::take(&mut self.expired);
            if let Ok(Reply::Spares(granted)) = result {
                let deadline = self.called_at + CONFIRMATION_TIMEOUT;
                granted.into_iter().for_each(|timeline| self.start_check(context, timeline, deadline));
            } else {
                expired.into_iter().for_each(|timeline| self.add_spare(context, timeline));
            }
        }
        self.send_checks(context);
        if self.call.is_none() && std::mem::take(&mut self.is_in_demand) {
            let grant_size = (2 * self.take_times.len()).max(MIN_GRANT_SIZE);
            let starting_count = self.unconfirmed.values().filter(|check| check.delay <= NORMAL_CHECK_DELAY).count();
            let refill_count = if self.spares.len() + starting_count < grant_size / 2 { grant_size } else { 0 };
            let supply = self.spares.len() + self.unconfirmed.len();
            let count = refill_count.max(self.shortage.estimate_demand(context.now).saturating_sub(supply));
            if count > 0 {
                let (requested_replica_count, count) = (self.requested_replica_count, count as u32);
                let command = Command::GrantSpares { requested_replica_count, count };
                self.call = Some(exchanges.start_call(context, command, CALL_TIMEOUT));
                self.called_at = context.now;
            }
        }
    }

    fn send_checks(&mut self, context: &mut Context) {
        let mut timelines_by_host = BTreeMap::<NodeId, Vec<TimelineId>>::new();
        self.unconfirmed.retain(|&timeline, check| {
            if check.deadline <= context.now {
                return false;
            }
            if check.time <= context.now {
                let host_count = if check.delay < FAILOVER_CHECK_DELAY { 1 } else { usize::MAX };
                for &host in context.map.get_hosts(timeline).iter().take(host_count) {
                    timelines_by_host.entry(host).or_default().push(timeline);
                }
                check.delay = (2 * check.delay).min(MAX_CHECK_DELAY);
                check.time = context.now + check.delay;
            }
            context.wake_at(check.time);
            true
        });
        for (host, timelines) in timelines_by_host {
            context.send(host, Body::CheckClaims(CheckPurpose::Confirm, timelines));
        }
    }
}
