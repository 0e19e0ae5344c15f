//! The threads that wait for the disk: one commits the log, one applies checkpoints, and a pool reads the state store.
//!
//! After a failed write or sync, what reached the disk is unknown. So a thread never retries: it stops the node, and
//! the next start recovers.

use std::{
    convert::Infallible,
    io,
    path::Path,
    sync::{Arc, LazyLock, mpsc},
    thread::{self, JoinHandle},
    time::Instant,
};

use anyhow::Context;
use tokio::runtime::{Builder, Runtime};
use vatline_model::admin::stage_times::StageTime;
use vatline_node::{CheckpointJob, ReadJob};
use vatline_record::RecordWriter;
use vatline_storage::{DataDirectory, LogBatch, LogHandle, LogWriter, StateStore};

use crate::{
    archive::NodeArchive,
    config::{ArchiveConfig, Config},
    inbox::{Inbox, Input},
};

/// On a saturated core, this leaves the checkpoint thread a quarter of the time, which is more than it needs.
const CHECKPOINT_NICENESS: i32 = 5;
/// With reads of 1 ms, this allows 60,000 a second. A thread ends after 10 s without a read.
const MAX_READ_THREAD_COUNT: usize = 64;

/// All shards share it, as they share the disk. Only its pool of blocking threads is used.
static READ_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(MAX_READ_THREAD_COUNT).thread_name("store-read");
    builder.build().expect("a runtime without drivers opens no descriptor")
});

enum StoreTask {
    ApplyCheckpoint(Box<CheckpointJob>),
    ClearCopyFlag,
    AdoptArchive(Option<ArchiveConfig>),
}

pub struct DiskThreads {
    log_sender: mpsc::Sender<(Instant, LogBatch)>,
    store_sender: mpsc::Sender<StoreTask>,
    pub archive: Arc<NodeArchive>,
    threads: Vec<JoinHandle<()>>,
    /// Each running read holds a clone of the sender, so the channel closes after the last.
    running_reads: (mpsc::Sender<Infallible>, mpsc::Receiver<Infallible>),
}

impl DiskThreads {
    pub fn start(
        config: &Config,
        log: LogWriter,
        store: Arc<dyn StateStore>,
        record: RecordWriter,
        inbox: &Inbox,
    ) -> anyhow::Result<Self> {
        let path = config.data_directory.clone();
        let archive = Arc::new(NodeArchive::start(config)?);
        let store_archive = archive.clone();
        let (log_sender, batches) = mpsc::channel();
        let (store_sender, tasks) = mpsc::channel();
        let log_handle = log.get_handle();
        let threads = vec![
            spawn_thread("log-sync", inbox, move |inbox| commit_log(log, &batches, inbox))?,
            spawn_thread("checkpoint", inbox, move |inbox| {
                update_store(&path, &*store, &log_handle, record, &store_archive, tasks, inbox)
            })?,
        ];
        Ok(Self { log_sender, store_sender, archive, threads, running_reads: mpsc::channel() })
    }

    pub fn read_store(&self, job: ReadJob, inbox: Inbox) {
        let guard = self.running_reads.0.clone();
        READ_POOL.spawn_blocking(move || {
            inbox.send_input(Input::StoreRead(job.execute()));
            drop(guard);
        });
    }

    // A send fails only after the thread has failed, and then the node is about to stop.

    /// The queue is bounded by replication, which refuses new work while too many bytes wait for the disk.
    pub fn append_log(&self, batch: LogBatch) {
        let _ = self.log_sender.send((Instant::now(), batch));
    }

    pub fn apply_checkpoint(&self, checkpoint: CheckpointJob) {
        let _ = self.store_sender.send(StoreTask::ApplyCheckpoint(Box::new(checkpoint)));
    }

    pub fn clear_copy_flag(&self) {
        let _ = self.store_sender.send(StoreTask::ClearCopyFlag);
    }

    /// `encoded_config` is that of another member's profile.
    pub fn adopt_archive(&self, encoded_config: Option<&str>) -> anyhow::Result<()> {
        let config = encoded_config.map(serde_json::from_str).transpose().context("invalid archive of another node")?;
        let _ = self.store_sender.send(StoreTask::AdoptArchive(config));
        Ok(())
    }

    /// Returns when the threads have finished their queues and closed their files.
    pub fn join(self) {
        self.archive.stop_uploads();
        drop((self.log_sender, self.store_sender, self.running_reads.0));
        let Err(mpsc::RecvError) = self.running_reads.1.recv();
        for thread in self.threads {
            thread.join().expect("a disk thread panicked");
        }
        self.archive.join_archiver();
    }
}

fn spawn_thread(
    name: &str,
    inbox: &Inbox,
    run: impl FnOnce(&Inbox) -> anyhow::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let inbox = inbox.clone();
    thread::Builder::new().name(name.into()).spawn(move || {
        if let Err(error) = run(&inbox) {
            let context = "stopped after a disk error, with no acknowledged commit lost; free space or replace the \
                           disk, and start the node again";
            inbox.send_input(Input::Fail(error.context(context)));
        }
    })
}

/// Group commit: all batches that arrived during one sync share the next.
fn commit_log(mut log: LogWriter, receiver: &mpsc::Receiver<(Instant, LogBatch)>, inbox: &Inbox) -> anyhow::Result<()> {
    let mut batches = Vec::new();
    while let Ok(first) = receiver.recv() {
        let (started_at, mut queue_time) = (Instant::now(), StageTime::default());
        for (queued_at, batch) in [first].into_iter().chain(receiver.try_iter()) {
            queue_time.record_items(batch.record_count() as usize, started_at - queued_at);
            batches.push(batch);
        }
        let durable_sequence = log.commit_batches(&batches).context("cannot commit the log")?;
        let byte_count = batches.iter().map(LogBatch::byte_count).sum();
        let synced_at = Instant::now();
        let duration = synced_at - started_at;
        inbox.send_input(Input::LogSynced { durable_sequence, duration, byte_count, queue_time, synced_at });
        batches.clear();
        if let Some(gap) = crate::experiment::Switch::SyncGapUs.get_duration() {
            thread::sleep(gap.saturating_sub(duration));
        }
    }
    Ok(())
}

fn update_store(
    path: &Path,
    store: &dyn StateStore,
    log: &LogHandle,
    mut record: RecordWriter,
    archive: &NodeArchive,
    tasks: mpsc::Receiver<StoreTask>,
    inbox: &Inbox,
) -> anyhow::Result<()> {
    vatline_storage::lower_thread_priority(CHECKPOINT_NICENESS);
    for task in tasks {
        match task {
            StoreTask::ApplyCheckpoint(checkpoint) => {
                let started_at = Instant::now();
                if let Some(runs) = checkpoint.abandoned_runs() {
                    let directory = record.abandon_history(runs).context("cannot set the record aside")?;
                    tracing::warn!(
                        ?directory,
                        "the node has missed a rollback, and no longer serves its earlier turns"
                    );
                }
                record.append_history(checkpoint.history_runs()).context("cannot write the record")?;
                if !archive.prepare_checkpoint(checkpoint.history_runs().next().is_some())? {
                    return Ok(());
                }
                checkpoint.execute(store, log).context("cannot apply a checkpoint")?;
                inbox.send_input(Input::CheckpointApplied { duration: started_at.elapsed() });
            }
            StoreTask::AdoptArchive(config) => archive.adopt_config(config)?,
            StoreTask::ClearCopyFlag => DataDirectory::clear_copy_flag(path)?,
        }
    }
    Ok(())
}
