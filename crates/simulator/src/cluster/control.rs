//! Starts, stops and disturbs nodes. Each method does nothing if the node is not in a state to which it applies.

use std::time::Duration;

use rand::Rng;
use vatline_model::NodeId;
use vatline_node::Config;

use super::{Cluster, Input, Machine};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// Peers see their connections reset, and unsynced writes stay in the page cache.
    Process,
    /// Peers see nothing, and unsynced writes are kept, lost or torn.
    PowerLoss,
}

impl Cluster {
    /// Adds a host that is not a founding member, and does not start it.
    pub fn add_machine(&mut self) -> NodeId {
        self.machines.push(Machine::new(self.rng.random()));
        NodeId(self.machines.len() as u32)
    }

    /// The node stays down if its disk has a fault that prevents recovery.
    pub fn start_node(&mut self, node: NodeId) {
        let machine = &mut self.machines[node.0 as usize - 1];
        if machine.is_running() {
            return;
        }
        let config = Config {
            node_id: node,
            initial_members: self.initial_members.clone(),
            last_known_members: Vec::new(),
            cluster_key: self.key.clone(),
            seed: self.rng.random(),
            settings: vatline_node::Settings { are_objects_tagged: false, ..self.options.settings.clone() },
        };
        let _span = tracing::info_span!("node", id = node.0, time = ?self.time).entered();
        match machine.start(&mut self.rng, self.time, config, self.create_engine) {
            Ok(()) => self.request_run(node, self.time),
            Err(error) => tracing::info!(%error, "the node failed to start"),
        }
    }

    pub fn crash_node(&mut self, node: NodeId, crash: Crash) {
        tracing::info!(time = ?self.time, %node, ?crash, "crash");
        let machine = &mut self.machines[node.0 as usize - 1];
        if self.rng.random() {
            machine.apply_checkpoint();
        }
        machine.process = None;
        match crash {
            Crash::Process => self.report_disconnect_to_peers(node),
            Crash::PowerLoss => {
                machine.is_powered = false;
                machine.data_directory.log_disk.lose_power();
            }
        }
    }

    /// Crashes the node in the middle of a flush, after it has performed `effect_count` more effects.
    pub fn crash_node_after(&mut self, node: NodeId, effect_count: u32) {
        if let Some(process) = &mut self.get_machine(node).process {
            process.remaining_effect_count = Some(effect_count);
        }
    }

    /// Has the node hand over its leaderships and then exit.
    pub fn stop_node(&mut self, node: NodeId) {
        if let Some(process) = &mut self.get_machine(node).process {
            process.is_stopping = true;
            self.queue_input(node, Input::Shutdown);
        }
    }

    /// A paused node keeps its inputs, and its monotonic clock keeps advancing.
    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        if let Some(process) = &mut self.get_machine(node).process {
            process.is_paused = is_paused;
            process.next_run_at = Duration::MAX;
            self.request_run(node, self.time);
        }
    }

    /// Drops the frames and requests that wait for a paused node.
    pub fn discard_network_inputs(&mut self, node: NodeId) {
        if let Some(process) = &mut self.get_machine(node).process {
            process.inputs.retain(|input| !matches!(input, Input::Frame { .. } | Input::Request { .. }));
        }
    }

    pub fn set_disk_stalled(&mut self, node: NodeId, is_stalled: bool) {
        self.get_machine(node).is_disk_stalled = is_stalled;
    }

    /// Reports a connection reset to both ends, which stay up.
    pub fn reset_connection(&mut self, first: NodeId, second: NodeId) {
        self.report_disconnect(first, second);
        self.report_disconnect(second, first);
    }

    pub fn report_disconnect_to_peers(&mut self, node: NodeId) {
        self.list_nodes().filter(|&peer| peer != node).for_each(|peer| self.report_disconnect(peer, node));
    }

    /// Cuts the links between `node` and all other nodes. Clients still reach it.
    pub fn isolate_node(&mut self, node: NodeId) {
        for peer in self.list_nodes() {
            self.network.block_link(node, peer);
            self.network.block_link(peer, node);
        }
    }

    /// Ends the pause, the disk faults and the pending crash or stop of `node`, and starts it if it is down.
    pub fn heal_node(&mut self, node: NodeId) {
        let machine = self.get_machine(node);
        machine.is_disk_stalled = false;
        machine.is_unreachable_by_clients = false;
        machine.data_directory.log_disk.heal();
        if let Some(process) = &mut machine.process {
            process.remaining_effect_count = None;
            if process.is_stopping {
                self.crash_node(node, Crash::Process);
            }
        }
        self.set_paused(node, false);
        self.start_node(node);
    }
}
