//! Simulated watchers. Each value enters the history as a query that began when the previous value had arrived, so the checker of
//! snapshots also proves that no value is older than the last.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use vatline_model::{
    TimelineId,
    client::{RequestBody, ResponseBody},
};

use super::{Clients, QUERY_TIMEOUT_MS, Route, TaskId};
use crate::{
    Simulation,
    checker::{Answer, Operation, OperationKind, Promise, Violation, ensure},
    simulation::PROGRESS_TIMEOUT,
    workload::{METHOD, Program, ProgramId, Step, decode_payload, encode_payload, get_target},
};

/// How long the latest value may take in a healthy cluster. It is below the interval at which every live query is repeated.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WatcherId(usize);

#[derive(Debug)]
pub struct Watcher {
    pub values: Vec<Bytes>,
    root: TimelineId,
    program: Program,
    request: RequestBody,
    /// Its outstanding request, with the operation that its answer completes.
    task: Option<(TaskId, Operation)>,
}

impl Clients {
    pub fn get_watcher(&self, id: WatcherId) -> &Watcher {
        &self.watchers[id.0]
    }

    /// Its outstanding request is no longer repeated, and its answer is ignored.
    pub fn stop_watcher(&mut self, time: Duration, id: WatcherId) {
        if let Some((task, _)) = self.watchers[id.0].task.take() {
            self.tasks[task.0].result = Some((time, ResponseBody::Done));
        }
    }

    pub(super) fn handle_watch_response(
        &mut self,
        time: Duration,
        id: WatcherId,
        task: TaskId,
        body: ResponseBody,
    ) -> Result<(), Violation> {
        let received_at = self.take_event_index();
        let watcher = &mut self.watchers[id.0];
        let Some((_, mut operation)) = watcher.task.take_if(|(outstanding, _)| *outstanding == task) else {
            return Ok(());
        };
        match (&body, &mut watcher.request) {
            (ResponseBody::WatchResult { digest, result }, RequestBody::Watch { known_digest, .. }) => {
                ensure!(watcher.values.last() != Some(result), Promise::Protocol, "{id:?} got the same value twice");
                *known_digest = Some(*digest);
                watcher.values.push(result.clone());
                operation.answers.push(Answer {
                    received_at,
                    is_committed: true,
                    observations: decode_payload(result),
                });
                // No program has such an id.
                self.history.operations.insert(ProgramId(u32::MAX - task.0 as u32), operation);
            }
            _ => ensure!(body == ResponseBody::Done, Promise::Protocol, "{id:?} got response={body:?}"),
        }
        self.tasks[task.0].result = Some((time, body));
        self.submit_watch_request(time, id);
        Ok(())
    }

    fn submit_watch_request(&mut self, time: Duration, id: WatcherId) {
        let Watcher { root, program, request, .. } = &self.watchers[id.0];
        let task = self.add_task(time, Route::Leader(*root), request.clone(), Some(program.id));
        self.tasks[task.0].watcher = Some(id);
        self.pending_task_count -= 1;
        let operation =
            Operation { kind: OperationKind::Query, invoked_at: self.take_event_index(), answers: Vec::new() };
        self.watchers[id.0].task = Some((task, operation));
    }
}

impl Simulation {
    /// Starts `watcher_count` equal watchers.
    pub fn start_watchers(&mut self, root: TimelineId, steps: Vec<Step>, watcher_count: usize) -> Vec<WatcherId> {
        let (program, time) = (self.generator.create_program(steps), self.time());
        let request = RequestBody::Watch {
            target: self.cluster.key.issue_token(get_target(root)),
            method: METHOD.into(),
            arguments: encode_payload(&program),
            timeout_ms: QUERY_TIMEOUT_MS,
            known_digest: None,
        };
        let start_watcher = |_| {
            let (id, program, request) = (WatcherId(self.clients.watchers.len()), program.clone(), request.clone());
            self.clients.watchers.push(Watcher { values: Vec::new(), root, program, request, task: None });
            self.clients.submit_watch_request(time, id);
            id
        };
        (0..watcher_count).map(start_watcher).collect()
    }

    pub(crate) fn start_random_watchers(&mut self) {
        for _ in 0..self.rng.random_range(1..=6) {
            let root = self.generator.draw_timeline();
            let (steps, watcher_count) = (self.generator.draw_query(root).steps, self.rng.random_range(1..=3));
            self.start_watchers(root, steps, watcher_count);
        }
    }

    /// Checks that the watcher gets the result of an equal query within `timeout`. Requires that nothing writes meanwhile.
    pub fn expect_latest_value(&mut self, id: WatcherId, timeout: Duration) -> Result<(), Violation> {
        let Watcher { root, program, .. } = self.clients.get_watcher(id);
        let query = self.submit_query(*root, program.steps.clone());
        let ResponseBody::QueryResult(expected) = self.wait_for_task(query, PROGRESS_TIMEOUT)? else {
            unreachable!("the clients accept no other answer to a query");
        };
        let has_arrived = |simulation: &Self| simulation.clients.get_watcher(id).values.last() == Some(&expected);
        ensure!(
            self.run_until(timeout, has_arrived)?,
            Promise::Progress,
            "{id:?} lacks the latest value after {timeout:?}"
        );
        Ok(())
    }

    pub(crate) fn finish_watchers(&mut self) -> Result<(), Violation> {
        for id in (0..self.clients.watchers.len()).map(WatcherId) {
            if self.clients.get_watcher(id).task.is_some() {
                self.expect_latest_value(id, UPDATE_TIMEOUT)?;
                self.clients.stop_watcher(self.time(), id);
            }
        }
        Ok(())
    }
}
