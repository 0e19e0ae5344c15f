//! The operator's drain of a node. As `vatline node drain` does, it repeats its requests until the node is removed.

use std::time::Duration;

use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Progress},
    },
};

use crate::{
    Simulation,
    clients::{Route, TaskId},
    simulation::decode_admin_reply,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Drain {
    node: NodeId,
    /// The id of the latest `StartDrain`. A refused id stays refused.
    id: u64,
    is_started: bool,
    /// `None` once the node is removed.
    task: Option<TaskId>,
}

impl Simulation {
    /// Starts to drain `node`, unless a drain has started before. One of its requests is pending until the node is removed.
    pub fn start_drain(&mut self, node: NodeId) {
        if self.drain.is_none() {
            self.submit_drain_request(self.time(), Drain { node, id: 1, is_started: false, task: None });
        }
    }

    pub fn has_removed_node(&self) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.task.is_none())
    }

    /// Submits the next request of the drain if the previous one has its answer.
    pub(crate) fn advance_drain(&mut self) {
        let Some(task) = self.drain.as_ref().and_then(|drain| drain.task) else { return };
        let Some((_, response)) = &self.clients.get_task(task).result else { return };
        let mut drain = self.drain.take().expect("the drain has a task");
        tracing::info!(time = ?self.time(), node = %drain.node, ?response, "drain");
        match decode_admin_reply::<Progress>(response) {
            Some(progress) if drain.is_started && progress.is_complete => {
                self.drain = Some(Drain { task: None, ..drain });
                return;
            }
            Some(_) => drain.is_started = true,
            None if drain.is_started => {}
            None => drain.id += 1,
        }
        self.submit_drain_request(self.time() + POLL_INTERVAL, drain);
    }

    fn submit_drain_request(&mut self, time: Duration, drain: Drain) {
        let request = match drain.is_started {
            true => DirectoryRequest::DrainNode { node: drain.node },
            false => DirectoryRequest::StartDrain { id: drain.id, nodes: vec![drain.node] },
        };
        let task = self.submit_admin_at(time, Route::AnyNode, &AdminRequest::Directory(request));
        self.drain = Some(Drain { task: Some(task), ..drain });
    }
}
