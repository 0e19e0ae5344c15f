//! Limits the requests for a method, a vat or a node while they are refused, because a refusal also costs the node time.
//!
//! After a refusal with a retry hint, a request in its [`OverloadScope`] needs a token or must come after the hinted
//! delay. Other requests are refused without being sent. An answer earns a little more than its token and a refusal
//! nothing, so the tokens are a congestion window, which settles where the node refuses one request in nine.

use std::{
    hash::BuildHasher,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use vatline_model::{Failure, NodeId, OverloadScope, TimelineId};

use crate::Error;

const INITIAL_TOKEN_COUNT: f64 = 8.0;
const MAX_TOKEN_COUNT: f64 = 1024.0;
const TOKENS_PER_ANSWER: f64 = 1.125;
/// Each request without a token doubles the delay before the next, up to this, until one is answered.
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// The limit ends this long after the hinted delay of the last refusal.
const RECOVERY_TIME: Duration = Duration::from_millis(500);
/// [`Demand`] halves its counts when the node has answered this many requests per vat.
const MAX_ANSWERS_PER_VAT: usize = 64;
/// Before this many requests per vat, a busy vat too can have had none. Each multiple exempts one more request of a vat.
const MIN_REQUESTS_PER_VAT: usize = 4;
/// Arrivals are random, so a vat may exceed the requests of a quiet one by this many.
const MAX_EXCESS_REQUEST_COUNT: usize = 3;
/// A vat whose requests are this many times below the mean is quiet, however few answers have arrived.
const QUIET_REQUEST_DIVISOR: usize = 8;
/// A new [`Demand`] cannot tell quiet vats from busy ones. So the first requests of each vat need no token, up to this many in all.
const MAX_WARMUP_REQUEST_COUNT: usize = 8192;

/// The recent requests for each vat of one node.
#[derive(Default)]
struct Demand {
    request_counts: FxHashMap<TimelineId, usize>,
    total_request_count: usize,
    answer_count: usize,
}

impl Demand {
    /// Returns the number of the vat's requests, with this one, above those of a quiet vat: half of an equal share of the
    /// answers, or an eighth of an equal share of the requests.
    fn record_request(&mut self, timeline: TimelineId) -> usize {
        if self.answer_count > MAX_ANSWERS_PER_VAT * self.request_counts.len() {
            self.answer_count /= 2;
            self.total_request_count /= 2;
            self.request_counts.values_mut().for_each(|count| *count /= 2);
            self.request_counts.retain(|_, count| *count > 0);
        }
        self.total_request_count += 1;
        let request_count = *self.request_counts.entry(timeline).and_modify(|count| *count += 1).or_insert(1);
        let quiet_total = (self.answer_count / 2).max(self.total_request_count / QUIET_REQUEST_DIVISOR);
        request_count.saturating_sub(quiet_total / self.request_counts.len())
    }

    /// Returns the highest result of [`Self::record_request`] for a vat that does not cause the overload.
    fn get_max_excess_count(&self) -> usize {
        MAX_EXCESS_REQUEST_COUNT.min(self.total_request_count / (MIN_REQUESTS_PER_VAT * self.request_counts.len()))
    }
}

struct Throttle {
    refusal: Failure,
    hinted_delay: Duration,
    retry_delay: Duration,
    retry_time: Instant,
    expiry_time: Instant,
    warmup_request_count: usize,
    /// Negative if requests that needed no token have taken one.
    token_count: f64,
    /// Only for [`OverloadScope::Node`].
    demand: Option<Demand>,
}

impl Throttle {
    fn new(now: Instant, refusal: &Failure) -> Self {
        Self {
            refusal: refusal.clone(),
            hinted_delay: Duration::ZERO,
            retry_delay: Duration::ZERO,
            retry_time: now,
            expiry_time: now,
            warmup_request_count: 0,
            token_count: INITIAL_TOKEN_COUNT,
            demand: (refusal.get_scope() == OverloadScope::Node).then(Demand::default),
        }
    }

    fn take_token(&mut self, now: Instant, timeline: TimelineId) -> Result<(), Error> {
        let (excess_count, max_excess_count) = match &mut self.demand {
            Some(demand) => (demand.record_request(timeline), demand.get_max_excess_count()),
            None => (usize::MAX, 0),
        };
        if excess_count <= max_excess_count || self.token_count >= 1.0 {
            self.add_tokens(-1.0);
        } else if excess_count <= MAX_EXCESS_REQUEST_COUNT && self.warmup_request_count < MAX_WARMUP_REQUEST_COUNT {
            // It takes no token, because the node refuses many of these, and no answer would repay that debt.
            self.warmup_request_count += 1;
        } else if now >= self.retry_time {
            self.retry_delay = (self.retry_delay * 2).min(MAX_BACKOFF);
            self.retry_time = now + self.retry_delay;
        } else {
            return Err(Error::Refused(self.refusal.clone()));
        }
        Ok(())
    }

    fn add_tokens(&mut self, count: f64) {
        self.token_count = (self.token_count + count).clamp(-MAX_TOKEN_COUNT, MAX_TOKEN_COUNT);
    }

    fn record_answer(&mut self) {
        self.add_tokens(TOKENS_PER_ANSWER);
        self.retry_delay = self.hinted_delay;
        self.demand.iter_mut().for_each(|demand| demand.answer_count += 1);
    }

    fn record_refusal(&mut self, now: Instant, refusal: &Failure, hinted_delay: Duration) {
        self.refusal.clone_from(refusal);
        self.hinted_delay = hinted_delay;
        self.retry_delay = self.retry_delay.max(hinted_delay);
        self.retry_time = now + self.retry_delay;
        self.expiry_time = self.retry_time + RECOVERY_TIME;
    }
}

/// Identifies the throttles of a request.
pub struct BudgetKey<'a> {
    pub timeline: TimelineId,
    pub method: &'a str,
    /// Another client may have sent its id. It is then limited only in the scopes whose refusals are costly.
    pub may_be_repeat: bool,
    /// Called only under overload.
    pub find_leader: &'a (dyn Fn(TimelineId) -> Option<NodeId> + Sync),
}

impl BudgetKey<'_> {
    /// Returns one key for each of [`OverloadScope::ALL`].
    fn compute_hashes(&self) -> [(OverloadScope, u64); 3] {
        OverloadScope::ALL.map(|scope| match scope {
            OverloadScope::Method => (scope, FxBuildHasher.hash_one((self.timeline, self.method))),
            OverloadScope::Vat => (scope, FxBuildHasher.hash_one(self.timeline)),
            OverloadScope::Node => (scope, FxBuildHasher.hash_one((self.find_leader)(self.timeline))),
        })
    }
}

#[derive(Default)]
struct Throttles {
    by_key: FxHashMap<(OverloadScope, u64), Throttle>,
    sweep_time: Option<Instant>,
}

impl Throttles {
    fn find_throttle(&mut self, now: Instant, key: (OverloadScope, u64)) -> Option<&mut Throttle> {
        if self.sweep_time.is_none_or(|time| now >= time) {
            self.sweep_time = Some(now + RECOVERY_TIME);
            self.by_key.retain(|_, throttle| now < throttle.expiry_time);
        }
        self.by_key.get_mut(&key).filter(|throttle| now < throttle.expiry_time)
    }

    fn return_tokens(&mut self, now: Instant, keys: impl Iterator<Item = (OverloadScope, u64)>) {
        for key in keys {
            self.find_throttle(now, key).into_iter().for_each(|throttle| throttle.add_tokens(1.0));
        }
    }
}

#[derive(Default)]
pub struct RetryBudget {
    throttles: Mutex<Throttles>,
}

impl RetryBudget {
    /// Fails with the node's last refusal if the request must not be sent.
    pub fn acquire_token(&self, now: Instant, request: &BudgetKey) -> Result<(), Error> {
        let mut throttles = self.throttles.lock();
        if throttles.by_key.is_empty() {
            return Ok(());
        }
        let is_limited = |(scope, _): &_| !request.may_be_repeat || *scope != OverloadScope::Method;
        let keys = request.compute_hashes().into_iter().filter(is_limited);
        for (index, key) in keys.clone().enumerate() {
            let Some(throttle) = throttles.find_throttle(now, key) else { continue };
            throttle
                .take_token(now, request.timeline)
                .inspect_err(|_| throttles.return_tokens(now, keys.clone().take(index)))?;
        }
        Ok(())
    }

    /// `error` is `None` if the leader has answered, also with an abort.
    pub fn record_result(&self, now: Instant, request: &BudgetKey, error: Option<&Error>) {
        let mut throttles = self.throttles.lock();
        if let Some(Error::Refused(refusal)) = error
            && let Some(hinted_delay) = refusal.get_retry_delay()
        {
            let keys = request.compute_hashes();
            let refused_key = keys[refusal.get_scope() as usize];
            throttles.return_tokens(now, keys.into_iter().filter(|key| *key != refused_key));
            if throttles.find_throttle(now, refused_key).is_none() {
                throttles.by_key.remove(&refused_key);
            }
            let throttle = throttles.by_key.entry(refused_key).or_insert_with(|| Throttle::new(now, refusal));
            throttle.record_refusal(now, refusal, hinted_delay);
        } else if error.is_none() && !throttles.by_key.is_empty() {
            for key in request.compute_hashes() {
                throttles.find_throttle(now, key).into_iter().for_each(Throttle::record_answer);
            }
        }
    }
}

#[cfg(test)]
mod tests;
