//! Starts, stops and disturbs nodes. Each method does nothing if the node is not in a state to which it applies.
//! It applies to every shard of the node's host.

use std::time::Duration;

use rand::Rng;
use vatline_model::NodeId;
use vatline_node::{Config, NodeProfile};

use super::{Cluster, DataDirectory, Input, get_member, random_streams::Component};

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
        let node = self.machines.add_host();
        self.set_shard_count(node, self.options.shard_count);
        node
    }

    /// `node` must be down.
    pub fn set_shard_count(&mut self, node: NodeId, shard_count: u8) {
        self.machines.set_shard_count(node, shard_count, self.streams.get_rng(Component::Machine(node)));
    }

    /// See [`DataDirectory::duplicate`].
    pub fn duplicate_disk(&mut self, node: NodeId, is_undetectable: bool) -> Vec<DataDirectory> {
        self.list_shards(node).map(|shard| self.get_machine(shard).data_directory.duplicate(is_undetectable)).collect()
    }

    /// `node` must be down. The shards that `disk` lacks are empty. Returns the previous disk.
    pub fn replace_disk(&mut self, node: NodeId, mut disk: Vec<DataDirectory>) -> Vec<DataDirectory> {
        disk.resize_with(self.list_shards(node).count(), || {
            DataDirectory::new(self.streams.get_rng(Component::Machine(node)).random())
        });
        let shards = self.list_shards(node).zip(disk);
        shards
            .map(|(shard, directory)| std::mem::replace(&mut self.get_machine(shard).data_directory, directory))
            .collect()
    }

    pub fn get_start_count(&self, node: NodeId) -> u32 {
        self.machines[node].start_count
    }

    /// The node stays down if its disk has a fault that prevents recovery.
    pub fn start_node(&mut self, node: NodeId) {
        self.list_shards(node).for_each(|shard| self.start_shard(shard));
        if self.list_shards(node).any(|shard| !self.machines[shard].is_running()) {
            self.list_shards(node).for_each(|shard| self.machines[shard].process = None);
        }
    }

    fn start_shard(&mut self, node: NodeId) {
        let shard_counts = self.machines.get_shard_counts(node);
        let machine = &mut self.machines[node];
        if machine.is_running() {
            return;
        }
        let rng = self.streams.get_rng(Component::Machine(node));
        let config = Config {
            node_id: node,
            initial_members: self.initial_members.clone(),
            last_known_members: Vec::new(),
            cluster_key: self.key.clone(),
            seed: rng.random(),
            settings: vatline_node::Settings { are_objects_tagged: false, ..self.options.settings.clone() },
        };
        let _span = tracing::info_span!("node", id = node.0, time = ?self.time).entered();
        match machine.start(rng, self.time, config, self.create_engine, self.options.cold_reads) {
            Ok(()) => {
                if shard_counts.running > 1 {
                    let profile =
                        NodeProfile { address: get_member(node.host()).peer_address, archive: None, shard_counts };
                    self.get_process(node).node.announce_profile(profile);
                }
                self.request_run(node, self.time);
            }
            Err(error) => tracing::info!(%error, "the node failed to start"),
        }
    }

    pub fn crash_node(&mut self, node: NodeId, crash: Crash) {
        tracing::info!(time = ?self.time, %node, ?crash, "crash");
        for shard in self.list_shards(node) {
            let machine = &mut self.machines[shard];
            if self.streams.get_rng(Component::Machine(node)).random() {
                machine.apply_checkpoint();
            }
            machine.process = None;
            if crash == Crash::PowerLoss {
                machine.is_powered = false;
                machine.data_directory.log_disk.lose_power();
            }
        }
        if crash == Crash::Process {
            self.report_disconnect_to_peers(node);
        }
    }

    /// Crashes the node in the middle of a flush, after the shard `node` has performed `effect_count` more effects.
    pub fn crash_node_after(&mut self, node: NodeId, effect_count: u32) {
        if let Some(process) = &mut self.get_machine(node).process {
            process.remaining_effect_count = Some(effect_count);
        }
    }

    /// Has the node hand over its leaderships and then exit.
    pub fn stop_node(&mut self, node: NodeId) {
        for shard in self.list_shards(node) {
            if let Some(process) = &mut self.get_machine(shard).process {
                process.is_stopping = true;
                self.queue_input(shard, Input::Shutdown);
            }
        }
    }

    /// A paused node keeps its inputs, and its monotonic clock keeps advancing.
    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        for shard in self.list_shards(node) {
            if let Some(process) = &mut self.get_machine(shard).process {
                process.is_paused = is_paused;
                process.next_run_at = Duration::MAX;
                self.request_run(shard, self.time);
            }
        }
    }

    /// Slows down the processor of `node`, and tells the node.
    pub fn set_steal_time(&mut self, node: NodeId, steal_percent: u16) {
        let machine = self.get_machine(node);
        machine.processor.as_mut().expect("the node has a processor").add_steal_time(steal_percent);
        if let Some(process) = &mut machine.process {
            process.node.set_processor_score(vatline_model::ProcessorScore { steal_percent, ..Default::default() });
        }
    }

    /// Drops the frames and requests that wait for a paused node.
    pub fn discard_network_inputs(&mut self, node: NodeId) {
        for shard in self.list_shards(node) {
            if let Some(process) = &mut self.get_machine(shard).process {
                process.inputs.retain(|input| !matches!(input, Input::Frame { .. } | Input::Request { .. }));
            }
        }
    }

    pub fn set_disk_stalled(&mut self, node: NodeId, is_stalled: bool) {
        for shard in self.list_shards(node) {
            self.get_machine(shard).is_disk_stalled = is_stalled;
        }
    }

    /// Reports a connection reset to both ends, which stay up.
    pub fn reset_connection(&mut self, first: NodeId, second: NodeId) {
        self.list_shards(first).for_each(|shard| self.report_disconnect(shard, second));
        self.list_shards(second).for_each(|shard| self.report_disconnect(shard, first));
    }

    pub fn report_disconnect_to_peers(&mut self, node: NodeId) {
        for host in self.list_nodes() {
            self.list_shards(host).for_each(|shard| self.report_disconnect(shard, node));
        }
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
        for shard in self.list_shards(node) {
            let machine = self.get_machine(shard);
            machine.is_disk_stalled = false;
            machine.is_unreachable_by_clients = false;
            machine.data_directory.log_disk.heal();
            if let Some(process) = &mut machine.process {
                process.remaining_effect_count = None;
                if process.is_stopping {
                    self.crash_node(node, Crash::Process);
                }
            }
        }
        self.set_paused(node, false);
        self.start_node(node);
    }
}
