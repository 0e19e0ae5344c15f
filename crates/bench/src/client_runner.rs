//! Runs schedules on a real cluster. The calling thread paces the requests, and gives those that are due to one worker
//! in turn. A worker is a thread with its own client.

use std::{
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use tokio::{
    runtime::{Builder, Runtime},
    time::sleep_until,
};
use vatline_client::{CallOptions, Client, ClientConfig, Error, Failure, TimelineId, Token, Value};

use crate::{
    cluster::deploy_sources,
    metrics::fetch_traffic,
    schedule::{ANSWER_TIMEOUT, Fault, Reply, Request, ScheduleRunner, ScheduledRequest, Traffic},
};

/// Requests that are due are sent at most this often. The wait counts as latency.
const TICK: Duration = Duration::from_micros(500);

struct Worker {
    client: Client,
    runtime: Runtime,
}

pub struct ClientRunner {
    workers: Vec<Worker>,
}

impl ClientRunner {
    pub fn connect(config: &ClientConfig, thread_count: usize) -> Result<Self> {
        let create_worker = |_| {
            let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            let client = Client::new(config.clone())?;
            runtime.block_on(client.warm_connections()).context("cannot reach the cluster")?;
            Ok(Worker { client: client.with_timeout(ANSWER_TIMEOUT), runtime })
        };
        Ok(Self { workers: (0..thread_count).map(create_worker).collect::<Result<_>>()? })
    }

    pub fn close_clients(self) {
        self.workers.into_iter().for_each(|Worker { client, runtime }| runtime.block_on(client.close()));
    }
}

impl ScheduleRunner for ClientRunner {
    fn deploy_sources(&mut self, sources: &[(&str, &str)]) -> Result<Token> {
        let Worker { client, runtime } = &self.workers[0];
        runtime.block_on(deploy_sources(client, sources))
    }

    fn run_schedule(&mut self, requests: &mut dyn Iterator<Item = ScheduledRequest>) -> Result<Vec<Reply>> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let (start, mut requests) = (Instant::now(), requests.enumerate().peekable());
        for Worker { client, runtime } in self.workers.iter().cycle() {
            let now = start.elapsed();
            let batch: Vec<_> =
                std::iter::from_fn(|| requests.next_if(|(_, request)| request.send_time <= now)).collect();
            let (client, sender) = (client.clone(), sender.clone());
            // The worker starts the batch whole, so that its requests share socket writes.
            runtime.spawn(async move {
                for (index, request) in batch {
                    let (client, sender) = (client.clone(), sender.clone());
                    tokio::spawn(async move {
                        let result = send_request(&client, &request, start).await;
                        // The receiver is gone if another request has failed the run.
                        sender.send(result.map(|result| (index, Reply { time: start.elapsed(), result }))).ok();
                    });
                }
            });
            let Some((_, next_request)) = requests.peek() else { break };
            thread::sleep(next_request.send_time.max(now + TICK).saturating_sub(start.elapsed()));
        }
        drop(sender);
        let mut replies = receiver.into_iter().collect::<Result<Vec<_>>>()?;
        replies.sort_unstable_by_key(|(index, _)| *index);
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }

    fn count_traffic(&mut self) -> Result<Traffic> {
        let Worker { client, runtime } = &self.workers[0];
        runtime.block_on(fetch_traffic(client))
    }

    fn schedule_fault(&mut self, _: Fault, _: TimelineId, _: Range<Duration>) -> Result<()> {
        bail!("a shape with has_outage or leader_fault runs only in the simulator")
    }
}

/// The outer error means that the request's outcome is unknown.
async fn send_request(client: &Client, scheduled: &ScheduledRequest, start: Instant) -> Result<Result<Value, Failure>> {
    let &Request { target, method, ref arguments, is_query } = &scheduled.request;
    let prepare_call = || (!is_query).then(|| client.prepare_call(target, method, arguments, CallOptions::default()));
    let (mut call, mut retry_count) = (prepare_call().transpose()?, 0);
    loop {
        let answer = match &mut call {
            Some(call) => call.send().await.map(Option::unwrap_or_default),
            None => Box::pin(client.query(target, method, arguments)).await,
        };
        let (failure, is_id_used) = match answer {
            Ok(result) => return Ok(Ok(result)),
            Err(Error::Refused(failure)) => (failure, false),
            Err(Error::Aborted(failure)) => (failure, true),
            Err(error) => bail!("method={method} on timeline={} has no outcome: {error}", target.reference.timeline),
        };
        let Some(retry_time) = scheduled.get_retry_time(&failure, start.elapsed(), retry_count) else {
            return Ok(Err(failure));
        };
        sleep_until((start + retry_time).into()).await;
        retry_count += 1;
        if is_id_used {
            call = prepare_call().transpose()?;
        }
    }
}
