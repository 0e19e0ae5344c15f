//! Live queries of reads and audits, which run through all faults.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Load, transport::Reply};
use crate::{
    history::{Action, Exchange, HOT_ACCOUNT, History, Operation, Request, get_time},
    operator::LIVENESS_TIMEOUT,
};

/// A reader takes up to this long for each value, so some skip values.
const MAX_READ_DELAY_MS: u64 = 200;

pub struct Watchers {
    /// Each has an exchange for each answer.
    watches: Arc<Mutex<Vec<Operation>>>,
    _tasks: JoinSet<()>,
}

impl Load {
    /// Two watchers in a row have the same query.
    pub fn start_watchers(&self) -> anyhow::Result<Watchers> {
        let (watches, mut tasks) = (Arc::new(Mutex::new(Vec::new())), JoinSet::new());
        for index in 0..usize::from(self.options.watcher_count) {
            let (number, mut rng) = (index as i64 / 2, SmallRng::seed_from_u64(self.options.seed ^ (index as u64 / 2)));
            let mut accounts =
                Vec::from_iter(sample(&mut rng, self.accounts.len() - 1, 3).iter().map(|index| index + 1));
            accounts.extend((number % 4 < 2).then_some(HOT_ACCOUNT));
            let action = if number % 3 == 2 { Action::Audit { accounts } } else { Action::Read { accounts } };
            let (invocation, start) = (self.build_invocation(number, &action), get_time());
            let client = &self.clients[index / 3 % self.clients.len()];
            let mut watch = client.watch(invocation.target, invocation.method, &invocation.arguments)?;
            let watches = watches.clone();
            watches.lock().push(Operation { number, action, id: None, exchanges: Vec::new() });
            tasks.spawn(async move {
                loop {
                    let answer = Reply::from_native_result(watch.next_result().await.map(Some)).answer;
                    let exchange = Exchange {
                        request: Request::Query,
                        is_http: false,
                        node: None,
                        start,
                        end: get_time(),
                        answer,
                    };
                    watches.lock()[index].exchanges.push(exchange);
                    sleep(Duration::from_millis(rng.random_range(1..=MAX_READ_DELAY_MS))).await;
                }
            });
        }
        Ok(Watchers { watches, _tasks: tasks })
    }
}

impl Watchers {
    /// Gives each watcher time to get the final state of `history`.
    pub async fn finish(self, history: &mut History) {
        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        while !self.watches.lock().iter().all(|watch| history.has_final_value(watch)) && Instant::now() < deadline {
            sleep(Duration::from_millis(MAX_READ_DELAY_MS)).await;
        }
        history.watches = self.watches.lock().clone();
    }
}
