//! Set-up and verification requests, which are repeated until they have a final answer.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::{
    runtime::{Builder, Runtime},
    time::{Instant, sleep},
};
use vatline_client::{CallOptions, Client, ClientConfig, Destination, Error, NodeId, TimelineId, Token, Value};
use vatline_model::admin::{
    AdminRequest,
    directory::{Application, DirectoryRequest, Location},
};

use crate::{
    progress::{finish_phase, start_phase},
    schedule::is_transient,
};

/// Long enough for an operator to bring back a timeline's majority.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub fn create_runtime() -> Result<Runtime> {
    Builder::new_current_thread().enable_all().build().context("cannot create a Tokio runtime")
}

/// A cluster with a deployed application.
pub struct Cluster {
    pub client: Client,
    pub root: Token,
}

impl Cluster {
    /// Deploys `sources`, which are pairs of a path and TypeScript. The first is the entry module.
    pub async fn deploy(config: &ClientConfig, sources: &[(&str, &str)]) -> Result<Self> {
        let client = Client::new(config.clone())?.with_timeout(REQUEST_TIMEOUT);
        client.warm_connections().await.context("cannot reach the cluster")?;
        Ok(Self { root: deploy_sources(&client, sources).await?, client })
    }

    /// Commits a call exactly once. An abort that an outage caused is repeated under a new id.
    pub async fn call(&self, target: Token, method: &str, arguments: &[Value]) -> Result<Value> {
        let prepare_call = || self.client.prepare_call(target, method, arguments, CallOptions::default());
        let mut call = prepare_call()?;
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match call.send().await {
                Ok(result) => return Ok(result.unwrap_or_default()),
                Err(error) if Instant::now() < deadline && error.is_retryable() => {}
                Err(error) if Instant::now() < deadline && is_caused_by_outage(&error) => call = prepare_call()?,
                Err(error) => return Err(error).with_context(|| describe_request("call", target, method)),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    pub async fn find_leader(&self, timeline: TimelineId) -> Option<NodeId> {
        let request = AdminRequest::Directory(DirectoryRequest::Locate { timeline });
        self.client.send_admin_request::<Location>(Destination::AnyNode, &request).await.ok()?.leader.map(NodeId::host)
    }

    pub async fn query(&self, target: Token, method: &str, arguments: &[Value]) -> Result<Value> {
        let result = retry_request(|| self.client.query(target, method, arguments)).await;
        result.with_context(|| describe_request("query", target, method))
    }
}

/// Returns the root object.
pub async fn deploy_sources(client: &Client, sources: &[(&str, &str)]) -> Result<Token> {
    let reply = client.deploy(compile_application(sources)?).await;
    Ok(reply
        .context("cannot deploy the benchmark's application; a cluster that runs another application cannot be used")?
        .root)
}

pub fn compile_application(sources: &[(&str, &str)]) -> Result<Application> {
    Ok(vatline_compiler::compile_sources(sources)?.to_application())
}

pub fn is_caused_by_outage(error: &Error) -> bool {
    is_transient(error.code())
}

/// Repeats a query or an outcome request through outages, for at most [`RETRY_TIMEOUT`].
pub async fn retry_request<T, Attempt: Future<Output = Result<T, Error>>>(
    mut send_request: impl FnMut() -> Attempt,
) -> Result<T, Error> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match send_request().await {
            Err(error) if is_caused_by_outage(&error) && Instant::now() < deadline => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

/// Runs `task` for each index below `task_count`, `concurrency` at a time, and returns the results in order.
pub async fn run_phase<T>(
    name: &str,
    task_count: usize,
    concurrency: usize,
    task: impl AsyncFn(usize) -> Result<T>,
) -> Result<Vec<T>> {
    let (bar, task) = (&start_phase(name, task_count), &task);
    let tasks = stream::iter(0..task_count).map(|index| async move {
        let result = task(index).await.with_context(|| format!("{name} failed at index={index}"))?;
        bar.inc(1);
        anyhow::Ok((index, result))
    });
    let mut results: Vec<_> = tasks.buffer_unordered(concurrency).try_collect().await?;
    finish_phase(bar);
    results.sort_unstable_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

pub fn parse_integer(value: &Value) -> Result<i64> {
    value.as_i64().with_context(|| format!("expected an integer, got {value:?}"))
}

/// Parses the first elements of an array.
pub fn parse_integers<const COUNT: usize>(array: &Value) -> Result<[i64; COUNT]> {
    let mut integers = [0; COUNT];
    for (index, integer) in integers.iter_mut().enumerate() {
        *integer = parse_integer(&array[index])?;
    }
    Ok(integers)
}

pub fn parse_token(value: &Value) -> Result<Token> {
    value.as_token().with_context(|| format!("expected a reference, got {value:?}"))
}

pub fn parse_list<T>(value: &Value, parse_element: impl Fn(&Value) -> Result<T>) -> Result<Vec<T>> {
    value.as_array().with_context(|| format!("expected an array, got {value:?}"))?.iter().map(parse_element).collect()
}

fn describe_request(kind: &str, target: Token, method: &str) -> String {
    format!("{kind} of method={method} on timeline={} failed", target.reference.timeline)
}
