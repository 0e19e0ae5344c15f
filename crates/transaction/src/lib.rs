//! Transactions over replicated timelines, without I/O.
#![allow(unused)]

mod api;

use std::time::Duration;

pub use api::*;
use vatline_model::{admin::transaction::TransactionReport, *};

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct PeerMessage;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(u64);
#[derive(Debug)]
pub struct Fetched;
#[derive(Debug)]
pub struct Needs;
#[derive(Debug)]
pub struct JobResult;
#[derive(Debug)]
pub struct BackgroundJob;

impl JobResult {
    /// The result of a job whose thread the watchdog gave up on.
    pub fn from_failure(job: JobId, failure: Failure) -> Self {
        todo!()
    }
}

impl BackgroundJob {
    pub fn id(&self) -> JobId {
        todo!()
    }
    /// Runs the job on an engine of the background lane. `fetch` passes its argument to
    /// [`Transactions::handle_job_fetch`] and blocks until the matching [`Output::ResumeJob`]. A driver that cannot
    /// block may instead return `None` at once; the job then ends, and is started again when the rows are there.
    pub fn run(self, engine: &mut dyn Engine, fetch: &mut dyn FnMut(Needs) -> Option<Fetched>) -> JobResult {
        todo!()
    }
}

pub struct Transactions;

impl Transactions {
    /// `seed` must be secret and differ for each process.
    pub fn new(node: NodeId, settings: Settings, seed: [u8; 32]) -> Self {
        todo!()
    }
    pub fn handle_request(&mut self, host: &mut Host, requester: Requester, request: ClientRequest) {
        todo!()
    }
    pub fn handle_message(&mut self, host: &mut Host, sender: NodeId, message: PeerMessage) {
        todo!()
    }
    /// Never touches a timeline other than the event's, so several pending events can be delivered in order.
    pub fn handle_timeline_event(&mut self, host: &mut Host, event: TimelineEvent) {
        todo!()
    }
    pub fn handle_peer_disconnect(&mut self, host: &mut Host, node: NodeId) {
        todo!()
    }
    pub fn handle_job_fetch(&mut self, host: &mut Host, job: JobId, needs: Needs) {
        todo!()
    }
    pub fn handle_job_result(&mut self, host: &mut Host, result: JobResult) {
        todo!()
    }
    pub fn handle_deploy_check(&mut self, ticket: u64) {
        todo!()
    }
    /// Fires timeouts and executes queued turns, for a bounded time. Call it before each flush of replication, and
    /// again after events were delivered.
    pub fn run(&mut self, host: &mut Host) {
        todo!()
    }
    /// Returns the monotonic time at which `run` is next needed. It is zero while there is queued work.
    pub fn get_deadline(&self) -> Duration {
        todo!()
    }
    pub fn drain_outputs(&mut self) -> std::vec::Drain<'_, Output> {
        todo!()
    }
    pub fn get_report(&self, now: Now) -> TransactionReport {
        todo!()
    }
}
