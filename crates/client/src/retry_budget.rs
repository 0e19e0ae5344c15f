//! Limits the requests for a vat or a method while its node refuses them, because a refusal also costs the node time.
//!
//! After a refusal with a retry hint, a request needs a token or must come after the hinted delay. Each answer earns two
//! tokens, so a client offers at most twice what the node accepts. Other requests are refused without being sent.

use std::{
    collections::HashMap,
    hash::BuildHasher,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use vatline_model::{Failure, TimelineId, client::ResponseBody};

use crate::Error;

const INITIAL_TOKEN_COUNT: u32 = 8;
const MAX_TOKEN_COUNT: u32 = 1024;
const TOKENS_PER_ANSWER: u32 = 2;
/// Each request without a token doubles the delay before the next, up to this, until one is answered.
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// The limit ends this long after the hinted delay of the last refusal.
const RECOVERY_TIME: Duration = Duration::from_millis(500);

struct Throttle {
    refusal: Failure,
    retry_delay: Duration,
    retry_time: Instant,
    expiry_time: Instant,
    token_count: u32,
}

/// The key is a hash of the timeline and, unless the refusal concerned the whole vat, of the method.
#[derive(Default)]
pub struct RetryBudget(Mutex<HashMap<u64, Throttle>>);

impl RetryBudget {
    /// Fails with the node's last refusal if the request must not be sent.
    pub fn acquire_token(&self, now: Instant, timeline: TimelineId, method: &str) -> Result<(), Error> {
        let mut throttles = self.0.lock();
        if throttles.is_empty() {
            return Ok(());
        }
        for scope in [Some(method), None] {
            let key = throttles.hasher().hash_one((timeline, scope));
            match throttles.get_mut(&key) {
                None => {}
                Some(throttle) if now >= throttle.expiry_time => drop(throttles.remove(&key)),
                Some(throttle) if throttle.token_count > 0 => throttle.token_count -= 1,
                Some(throttle) if now >= throttle.retry_time => {
                    throttle.retry_delay = (throttle.retry_delay * 2).min(MAX_BACKOFF);
                    throttle.retry_time = now + throttle.retry_delay;
                }
                Some(throttle) => return Err(Error::Refused(throttle.refusal.clone())),
            }
        }
        Ok(())
    }

    pub fn record_answer(
        &self,
        now: Instant,
        timeline: TimelineId,
        method: &str,
        answer: &Result<ResponseBody, Error>,
    ) {
        let mut throttles = self.0.lock();
        if throttles.is_empty() && answer.is_ok() {
            return;
        }
        let keys = [Some(method), None].map(|scope| throttles.hasher().hash_one((timeline, scope)));
        if let Err(Error::Refused(refusal)) = answer
            && let Some(retry_delay) = refusal.get_retry_delay()
        {
            let key = keys[usize::from(refusal.has_vat_scope())];
            if throttles.len() == throttles.capacity() {
                throttles.retain(|_, throttle| now < throttle.expiry_time);
            }
            let throttle = throttles.get(&key).filter(|throttle| now < throttle.expiry_time);
            let (token_count, retry_delay) = match throttle {
                Some(throttle) => (throttle.token_count, retry_delay.max(throttle.retry_delay)),
                None => (INITIAL_TOKEN_COUNT, retry_delay),
            };
            let (retry_time, expiry_time) = (now + retry_delay, now + retry_delay + RECOVERY_TIME);
            throttles
                .insert(key, Throttle { refusal: refusal.clone(), retry_delay, retry_time, expiry_time, token_count });
        } else if answer.is_ok() {
            for key in keys {
                let Some(throttle) = throttles.get_mut(&key) else { continue };
                throttle.token_count = MAX_TOKEN_COUNT.min(throttle.token_count + TOKENS_PER_ANSWER);
                throttle.retry_delay = throttle.refusal.get_retry_delay().unwrap_or_default();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::ErrorCode;

    use super::*;

    #[test]
    fn all_methods_share_the_budget_of_a_refusal_for_the_whole_vat() {
        let (budget, now, timeline) = (RetryBudget::default(), Instant::now(), TimelineId(1));
        let refusal = Failure::new(ErrorCode::Overloaded, "busy").with_retry_delay(Duration::from_millis(50));
        budget.record_answer(now, timeline, "buy", &Err(Error::Refused(refusal.with_vat_scope())));
        let count_tokens = |delay_ms| {
            let time = now + Duration::from_millis(delay_ms);
            (0..100).filter(|_| budget.acquire_token(time, timeline, "play").is_ok()).count()
        };
        assert_eq!([0, 49, 50, 149, 150].map(count_tokens), [8, 0, 1, 0, 1]);
        budget.record_answer(now, timeline, "rate", &Ok(ResponseBody::Done));
        assert_eq!([151, 550].map(count_tokens), [2, 100]);
    }
}
