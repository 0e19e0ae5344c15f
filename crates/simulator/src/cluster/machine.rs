//! One simulated host: its disk, its clock, and the node process that may be running on it.

use std::{collections::VecDeque, rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{Rng, rngs::SmallRng};
use vatline_model::{ConnectionId, Lane, NodeId, Now, client::Request};
use vatline_node::{CheckpointJob, Config, Node, Storage};
use vatline_storage::{
    Checkpoint, DiskCondition, LogBatch, LogOptions, LogSequence, LogWriter, MemoryStore, SimulatedDisk, StateReader,
    StateStore, StorageError, open_log,
};

use super::{
    EngineFactory, Processor,
    cold_store::{ColdReads, ColdStore},
    jobs::{JobProgress, Jobs},
    metered_engine::{ExecutionMeter, MeteredEngine},
};

/// The wall clock at the start of a simulation.
pub const WALL_CLOCK_ORIGIN: Duration = Duration::from_secs(1_800_000_000);

/// Everything that a node keeps on disk.
pub struct DataDirectory {
    pub log_disk: SimulatedDisk,
    pub(super) store: Arc<MemoryStore>,
    pub(super) condition: DiskCondition,
}

impl DataDirectory {
    pub fn new(seed: u64) -> Self {
        Self { log_disk: SimulatedDisk::new(seed), store: Arc::default(), condition: DiskCondition::Fresh }
    }

    /// Returns what a restore writes.
    pub fn from_checkpoint(seed: u64, checkpoint: Checkpoint) -> Self {
        let directory = Self { condition: DiskCondition::Intact, ..Self::new(seed) };
        directory.store.apply_checkpoint(checkpoint).expect("the memory store cannot fail");
        directory
    }

    /// Returns a copy of the files. The startup check recognizes it as a copy unless `is_block_level`.
    pub fn duplicate(&self, is_block_level: bool) -> Self {
        let condition = if is_block_level { self.condition } else { DiskCondition::Copied };
        Self { log_disk: self.log_disk.duplicate(), store: Arc::new(self.store.duplicate()), condition }
    }

    /// Does what [`vatline_storage::DataDirectory::open`] does for real files.
    fn open(&mut self, rng: &mut SmallRng, has_founding_permit: bool) -> Result<(LogWriter, Storage), StorageError> {
        let options = LogOptions::for_simulation(rng.random());
        let log = match open_log(self.log_disk.share(), options, self.store.get_log_start()?) {
            Err(StorageError::Damaged { .. }) => {
                *self = Self { condition: DiskCondition::Damaged, ..Self::new(rng.random()) };
                return self.open(rng, false);
            }
            result => result?,
        };
        let storage = Storage {
            condition: self.condition,
            has_founding_permit,
            log: log.get_handle(),
            store: self.store.clone(),
        };
        if self.condition != DiskCondition::Copied {
            self.condition = DiskCondition::Intact;
        }
        Ok((log, storage))
    }
}

pub struct Machine {
    pub data_directory: DataDirectory,
    /// The file beside the configuration, which a founder deletes when it has stored a replica.
    pub has_founding_permit: bool,
    /// The wall clock's reading at simulated time 0. Changing it steps the clock.
    pub wall_clock_origin: Duration,
    /// With `None`, frames and syncs take no CPU time.
    pub processor: Option<Processor>,
    /// While true, the requests of clients are lost.
    pub is_unreachable_by_clients: bool,
    /// Added to each log sync.
    pub sync_delay: Duration,
    /// While true, log syncs and checkpoints do not complete.
    pub(super) is_disk_stalled: bool,
    /// True once the disk may have been damaged on purpose. Otherwise a report of damage is a bug.
    pub may_be_damaged: bool,
    /// Whether the host refuses connections while no process runs. One without power does not.
    pub(super) is_powered: bool,
    /// Counts the starts, so that the events of an earlier process are ignored.
    pub(super) start_count: u32,
    pub(super) process: Option<Process>,
}

pub(super) enum Input {
    Frame { sender: NodeId, frame: Bytes },
    PeerDisconnect(NodeId),
    Request { is_operator: bool, request: Box<Request> },
    LogSync(LogSequence),
    CheckpointDone,
    StoreRead(vatline_node::ReadResult),
    Job(JobProgress),
    Shutdown,
}

pub(super) struct Process {
    pub node: Node,
    pub log: LogWriter,
    pub jobs: Jobs,
    pub meter: Rc<ExecutionMeter>,
    pub inputs: VecDeque<Input>,
    pub unwritten_batches: Vec<LogBatch>,
    pub is_syncing: bool,
    pub checkpoint: Option<CheckpointJob>,
    /// The time of the one `Run` event that counts.
    pub next_run_at: Duration,
    pub busy_run_count: u32,
    pub is_paused: bool,
    pub is_stopping: bool,
    /// The process crashes in the middle of a flush, after this many more effects.
    pub remaining_effect_count: Option<u32>,
    pub started_at: Duration,
}

impl Process {
    pub fn handle_inputs(&mut self, now: Now) {
        while let Some(input) = self.inputs.pop_front() {
            match input {
                Input::Frame { sender, frame } => {
                    self.node.handle_frame(now, sender, &frame).expect("the network does not corrupt frames");
                }
                Input::PeerDisconnect(peer) => self.node.handle_peer_disconnect(now, peer),
                Input::Request { is_operator, request } => {
                    self.node.handle_request(
                        now,
                        ConnectionId(request.request_id),
                        is_operator.then(Default::default),
                        *request,
                    );
                }
                Input::LogSync(sequence) => self.node.handle_log_sync(now, sequence),
                Input::CheckpointDone => self.node.handle_checkpoint_done(now),
                Input::StoreRead(result) => self.node.handle_read_result(now, result),
                Input::Job(JobProgress::Fetching(job, needs)) => self.node.handle_job_fetch(now, job, needs),
                Input::Job(JobProgress::Finished(result)) => self.node.handle_job_result(now, *result),
                Input::Shutdown => self.node.begin_shutdown(now),
            }
        }
        let Ok(()) = self.node.update_cluster_version(Ok::<_, std::convert::Infallible>);
    }
}

impl Machine {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            data_directory: DataDirectory::new(seed),
            has_founding_permit: true,
            wall_clock_origin: WALL_CLOCK_ORIGIN,
            processor: None,
            is_unreachable_by_clients: false,
            is_disk_stalled: false,
            may_be_damaged: false,
            sync_delay: Duration::ZERO,
            is_powered: true,
            start_count: 0,
            process: None,
        }
    }

    pub fn get_node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn is_responsive(&self) -> bool {
        !self.is_unreachable_by_clients && self.process.as_ref().is_some_and(|process| !process.is_paused)
    }

    /// Executes the outstanding checkpoint, if there is one.
    pub(super) fn apply_checkpoint(&mut self) {
        if let Some(process) = &mut self.process
            && let Some(job) = process.checkpoint.take()
        {
            job.execute(&*self.data_directory.store, &process.log.get_handle()).expect("the memory store cannot fail");
        }
    }

    pub fn read_clocks(&self, time: Duration) -> Now {
        let started_at = self.process.as_ref().map_or(time, |process| process.started_at);
        Now { monotonic: time - started_at, wall: self.wall_clock_origin + time }
    }

    /// Fails if the disk still has a fault.
    pub(super) fn start(
        &mut self,
        rng: &mut SmallRng,
        time: Duration,
        config: Config,
        create_engine: EngineFactory,
        cold_reads: Option<ColdReads>,
    ) -> Result<(), StorageError> {
        self.is_powered = true;
        let (log, mut storage) = self.data_directory.open(rng, self.has_founding_permit)?;
        if let Some(options) = cold_reads {
            storage.store = Arc::new(ColdStore::new(self.data_directory.store.clone(), options));
        }
        assert!(self.may_be_damaged || storage.condition != DiskCondition::Damaged, "an undamaged log failed to open");
        let meter = Rc::<ExecutionMeter>::default();
        let engine = Box::new(MeteredEngine { inner: create_engine(Lane::Inline), meter: meter.clone() });
        let node = Node::recover(self.read_clocks(time), config, storage, engine)
            .expect("a node recovers from a verified log");
        self.start_count += 1;
        self.process = Some(Process {
            node,
            log,
            jobs: Jobs::new(create_engine),
            meter,
            inputs: VecDeque::new(),
            unwritten_batches: Vec::new(),
            is_syncing: false,
            checkpoint: None,
            next_run_at: Duration::MAX,
            busy_run_count: 0,
            is_paused: false,
            is_stopping: false,
            remaining_effect_count: None,
            started_at: time,
        });
        Ok(())
    }
}
