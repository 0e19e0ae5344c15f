//! Copies the rows at a cut from the nodes to a location. Memory is bounded by the pages and chunks in flight.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, OpenOptions, Permissions},
    io::Write,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    pin::pin,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use tokio::{sync::mpsc, task::spawn_blocking, time::sleep};
use vatline_client::Client;
use vatline_model::{
    Key, KeySpace, Row, TimelineId,
    admin::{backup::BackupRequest, server::RefusedToken},
};

use crate::{
    CLUSTER_KEY_FILE, ChunkRecord, Location, Manifest, TimelineRecord,
    cut::BackupMode,
    format::{CHUNK_DIRECTORY, MANIFEST_NAME, ManifestFile, Origin, Page, encode_chunk},
    location::convert_error,
    pins::Pins,
    salvage::{DescribeRun, SalvageReport, resolve_transactions},
    sources::{Cut, CutTimeline, Source},
};

const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const CHUNK_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_TIMELINES: usize = 64;
const MAX_CONCURRENT_CHUNKS: usize = 4;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// A salvage writes the rows of these key spaces only after [`resolve_transactions`] has changed them.
const RESOLVED_SPACES: &[KeySpace] = &[KeySpace::Prepared, KeySpace::Acceptor, KeySpace::StreamRecovery];
/// It also reads these.
const INSPECTED_SPACES: &[KeySpace] = &[KeySpace::TurnEpoch, KeySpace::Mirror, KeySpace::Stream, KeySpace::ClassCount];

pub struct BackupOptions {
    pub cluster_id: String,
    /// Authenticates the manifest.
    pub cluster_key: [u8; 32],
    /// The text of `cluster.key`, which a backup in a directory then holds, readable by its owner alone.
    pub stored_key_file: Option<String>,
    /// A restore refuses a key that accepts one of these.
    pub refused_tokens: Vec<RefusedToken>,
    pub mode: BackupMode,
    pub describe_run: DescribeRun,
}

pub struct TakenBackup {
    pub manifest: Manifest,
    /// `None` unless a timeline was salvaged.
    pub salvage_report: Option<SalvageReport>,
}

pub enum BackupProgress<'a> {
    Copied {
        timeline_count: usize,
        total_count: usize,
    },
    /// The rows of a salvage are copied, and the search of the record begins.
    Searching,
    /// An attempt failed, and another follows with a new cut.
    Retrying(&'a anyhow::Error),
}

/// Writes one consistent snapshot of the cluster. `client` needs the operator's credential. After an error, `location`
/// has no manifest, and can be used again.
pub async fn take_backup(
    client: &Client,
    location: &Location,
    options: &BackupOptions,
    report_progress: &dyn Fn(BackupProgress),
) -> Result<TakenBackup> {
    let store = &*location.open_store()?;
    check_unused(store).await.with_context(|| format!("cannot use {location}"))?;
    if let Location::Directory(path) = location {
        prepare_directory(path).with_context(|| format!("cannot write to {location}"))?;
    }
    let mut attempt_count = 0;
    let (TakenBackup { manifest, salvage_report }, pins) = loop {
        attempt_count += 1;
        let mut pins = Pins::new(client.clone());
        let result = attempt_backup(&mut pins, Some(store), options, report_progress).await;
        pins.release().await;
        match result {
            Ok(backup) => break (backup, pins),
            Err(error) if attempt_count == MAX_ATTEMPT_COUNT => return Err(error),
            Err(error) => report_progress(BackupProgress::Retrying(&error)),
        }
        sleep(RETRY_DELAY).await;
    };
    let (file, manifest_path) = (ManifestFile::new(manifest, &options.cluster_key), &MANIFEST_NAME.into());
    if let Location::Directory(path) = location {
        ensure!(store.head(manifest_path).await.is_err(), "another backup has finished in {location}");
        replace_key_file(path, options).with_context(|| format!("cannot write to {location}"))?;
    }
    let is_created = (location.create_object(store, manifest_path, file.encode().into()).await)
        .with_context(|| format!("cannot write {}", location.join(MANIFEST_NAME)))?;
    ensure!(is_created, "another backup has finished in {location}");
    // A node that misses this reports an earlier backup, and the alert uses the latest of all nodes.
    if salvage_report.is_none() {
        pins.broadcast::<()>(BackupRequest::RecordSuccess { start_time_ms: file.manifest.start_time_ms }).await;
    }
    Ok(TakenBackup { manifest: file.manifest, salvage_report })
}

/// Returns the report of a salvage without storing one, or `None` if each timeline has a majority.
pub async fn search_partial_transactions(client: &Client, describe_run: DescribeRun) -> Result<Option<SalvageReport>> {
    let options = BackupOptions {
        cluster_id: String::new(),
        cluster_key: Default::default(),
        stored_key_file: None,
        refused_tokens: Vec::new(),
        mode: BackupMode::RollbackPreview,
        describe_run,
    };
    let mut pins = Pins::new(client.clone());
    let result = attempt_backup(&mut pins, None, &options, &|_| {}).await;
    pins.release().await;
    Ok(result?.salvage_report)
}

/// Accepts an empty location, or what an interrupted backup has left.
async fn check_unused(store: &dyn ObjectStore) -> Result<()> {
    let listing = store.list_with_delimiter(None).await.map_err(convert_error)?;
    let paths = listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
    let mut names: BTreeSet<_> = paths.filter_map(Path::filename).collect();
    ensure!(!names.contains(MANIFEST_NAME), "it already holds a backup; choose a new location");
    names.remove(crate::LOST_AND_FOUND_DIRECTORY);
    if names.remove(CHUNK_DIRECTORY) {
        names.remove(CLUSTER_KEY_FILE);
    }
    ensure!(names.is_empty(), "it is not empty: it has {:?}", names.first().unwrap_or(&""));
    Ok(())
}

/// Writing the manifest later syncs the directory.
fn prepare_directory(path: &std::path::Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // The mode of an existing directory cannot be changed if another user owns it, or its file system has no modes.
    let _ = fs::set_permissions(path, Permissions::from_mode(0o700));
    DirBuilder::new().recursive(true).mode(0o700).create(path.join(CHUNK_DIRECTORY))?;
    Ok(path.canonicalize()?.ancestors().take(2).try_for_each(vatline_storage::sync_directory)?)
}

/// Also deletes the key that an interrupted backup has left.
fn replace_key_file(path: &std::path::Path, options: &BackupOptions) -> Result<()> {
    let key_path = path.join(CLUSTER_KEY_FILE);
    if key_path.try_exists()? {
        fs::remove_file(&key_path)?;
    }
    if let Some(text) = &options.stored_key_file {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(key_path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
    }
    Ok(vatline_storage::sync_directory(path)?)
}

async fn attempt_backup(
    pins: &mut Pins,
    store: Option<&dyn ObjectStore>,
    options: &BackupOptions,
    report_progress: &dyn Fn(BackupProgress),
) -> Result<TakenBackup> {
    let start_time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let cut = pins.choose_cut(options.mode).await?;
    let history = match (0..).map(TimelineId).zip(&cut.timelines).find(|(_, timeline)| timeline.source.has_rows()) {
        Some((id, timeline)) if cut.list_salvaged_timelines().is_empty() => {
            pins.read_page(id, timeline, &Key::new(KeySpace::Stream), false).await?.history
        }
        _ => Default::default(),
    };
    let renew_pins = async {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            pins.renew().await;
        }
    };
    let (sender, receiver) = mpsc::channel(1);
    let mut writer = ChunkWriter { store, name_prefix: format!("{:08x}", pins.id.0), chunks: Vec::new() };
    let copy_rows = async {
        let (timelines, ()) =
            tokio::try_join!(read_timelines(pins, &cut, sender, report_progress), writer.write_pages(receiver))?;
        let salvaged = cut.find_timelines(|_, timeline| matches!(timeline.source, Source::Salvaged { .. }));
        let read_history =
            async |id: TimelineId| anyhow::Ok((id, pins.read_history(id, &cut.timelines[id.0 as usize]).await?));
        let reads = stream::iter(salvaged).map(&read_history).buffered(MAX_CONCURRENT_CHUNKS);
        anyhow::Ok((timelines, reads.try_collect().await?))
    };
    let result = tokio::select! {
        result = copy_rows => result,
        never = renew_pins => never,
    };
    if result.is_err() {
        writer.delete_chunks().await;
    }
    let (((timelines, mut commit_rows), salvaged_runs), salvaged_timelines) = (result?, cut.list_salvaged_timelines());
    let unstarted = cut.find_timelines(|_, timeline| timeline.source == Source::Uncreated);
    let unstarted_timelines =
        unstarted.into_iter().map(|id| (id, cut.timelines[id.0 as usize].entry.clone())).collect();
    let abandoned_timelines = cut.find_timelines(|_, timeline| timeline.is_source_abandoned);
    let mut manifest = Manifest {
        refused_tokens: options.refused_tokens.clone(),
        start_time_ms,
        cut: cut.timestamp,
        salvaged_timelines,
        timelines,
        chunks: Vec::new(),
        code: cut.code,
        origin: Some(Origin { cluster_id: options.cluster_id.clone(), history, unstarted_timelines }),
    };
    let mut salvage_report = None;
    if !manifest.salvaged_timelines.is_empty() {
        pins.release().await;
        report_progress(BackupProgress::Searching);
        let search = resolve_transactions(
            &pins.client,
            &mut manifest,
            &salvaged_runs,
            abandoned_timelines,
            &mut commit_rows,
            options.describe_run,
        );
        salvage_report = Some(search.await);
        let (sender, receiver) = mpsc::channel(1);
        tokio::try_join!(
            send_resolved_rows(commit_rows, &manifest.salvaged_timelines, &mut manifest.timelines, sender),
            writer.write_pages(receiver)
        )?;
    }
    Ok(TakenBackup { manifest: Manifest { chunks: writer.chunks, ..manifest }, salvage_report })
}

/// Sends and counts the rows that [`RowReader::read_timeline`] has withheld, and the recovered batches.
async fn send_resolved_rows(
    commit_rows: Vec<Vec<(Key, Row)>>,
    salvaged_timelines: &[TimelineId],
    records: &mut [TimelineRecord],
    sender: mpsc::Sender<Page>,
) -> Result<()> {
    let mut batch_rows = vatline_transaction::recover_lost_batches(&commit_rows, salvaged_timelines);
    for (timeline, mut rows) in (0..).map(TimelineId).zip(commit_rows) {
        rows.retain(|(key, _)| is_in_any(key, RESOLVED_SPACES));
        rows.extend(batch_rows.remove(&timeline).unwrap_or_default());
        records[timeline.0 as usize].row_count += rows.len() as u64;
        if !rows.is_empty() {
            sender.send((timeline, postcard::to_stdvec(&rows)?.into())).await?;
        }
    }
    Ok(())
}

async fn read_timelines(
    pins: &Pins,
    cut: &Cut,
    sender: mpsc::Sender<Page>,
    report_progress: &dyn Fn(BackupProgress),
) -> Result<(Vec<TimelineRecord>, Vec<Vec<(Key, Row)>>)> {
    let reader = &RowReader { pins, sender, is_salvage: !cut.list_salvaged_timelines().is_empty() };
    let mut reads = stream::iter((0..).map(TimelineId).zip(&cut.timelines))
        .map(|(id, timeline)| async move { anyhow::Ok((id, reader.read_timeline(id, timeline).await?)) })
        .buffer_unordered(MAX_CONCURRENT_TIMELINES);
    let (mut records, mut timeline_count) = (vec![(TimelineRecord::default(), Vec::new()); cut.timelines.len()], 0);
    while let Some((id, record)) = reads.try_next().await? {
        records[id.0 as usize] = record;
        timeline_count += 1;
        report_progress(BackupProgress::Copied { timeline_count, total_count: records.len() });
    }
    Ok(records.into_iter().unzip())
}

fn is_in_any(key: &Key, spaces: &[KeySpace]) -> bool {
    spaces.iter().any(|&space| key.is_in(space))
}

struct RowReader<'a> {
    pins: &'a Pins,
    sender: mpsc::Sender<Page>,
    is_salvage: bool,
}

impl RowReader<'_> {
    /// For a salvage, it also returns the rows of the commit protocol, and withholds [`RESOLVED_SPACES`] and mirrors.
    async fn read_timeline(&self, id: TimelineId, timeline: &CutTimeline) -> Result<(TimelineRecord, Vec<(Key, Row)>)> {
        let requested_replica_count = timeline.entry.requested_replica_count;
        let mut record = TimelineRecord { requested_replica_count, ..TimelineRecord::default() };
        let mut next_start = timeline.source.has_rows().then(Key::default);
        let mut commit_rows = Vec::new();
        while let Some(start) = next_start {
            let mut page = self.pins.read_page(id, timeline, &start, self.is_salvage).await?;
            ensure!(
                start.is_empty() || page.position == record.position,
                "the cut of timeline={id} was at {:?}, and is now at {:?}",
                record.position,
                page.position
            );
            let mut rows: Vec<(Key, Row)> = postcard::from_bytes(&page.rows)?;
            record.position = page.position;
            next_start = rows.last().filter(|_| !page.is_last).map(|(key, _)| key.get_successor());
            if self.is_salvage {
                let is_commit_row =
                    |(key, _): &&(Key, Row)| is_in_any(key, RESOLVED_SPACES) || is_in_any(key, INSPECTED_SPACES);
                commit_rows.extend(rows.iter().filter(is_commit_row).cloned());
                rows.retain(|(key, _)| !is_in_any(key, RESOLVED_SPACES) && !key.is_in(KeySpace::Mirror));
                page.rows = postcard::to_stdvec(&rows)?.into();
            }
            record.row_count += rows.len() as u64;
            self.sender.send((id, page.rows)).await?;
        }
        Ok((record, commit_rows))
    }
}

struct ChunkWriter<'a> {
    /// `None` discards the pages.
    store: Option<&'a dyn ObjectStore>,
    /// Keeps apart the chunks of different attempts.
    name_prefix: String,
    chunks: Vec<ChunkRecord>,
}

impl ChunkWriter<'_> {
    async fn write_pages(&mut self, mut receiver: mpsc::Receiver<Page>) -> Result<()> {
        let Self { store: Some(store), ref name_prefix, ref mut chunks } = *self else {
            while receiver.recv().await.is_some() {}
            return Ok(());
        };
        let first_number = chunks.len();
        let write_chunk = |(index, pages): (usize, Vec<Page>)| async move {
            let name = format!("{CHUNK_DIRECTORY}/{name_prefix}-{:06}", first_number + index);
            let (record, encoded) = spawn_blocking(move || encode_chunk(name, &pages)).await?;
            let path = Path::from(record.name.as_str());
            (store.put(&path, encoded.into()).await.map_err(convert_error))
                .with_context(|| format!("cannot write {path}"))?;
            anyhow::Ok(record)
        };
        let writes = stream::unfold(receiver, receive_chunk).enumerate().map(write_chunk);
        let mut writes = pin!(writes.buffered(MAX_CONCURRENT_CHUNKS));
        while let Some(record) = writes.try_next().await? {
            chunks.push(record);
        }
        Ok(())
    }

    /// A chunk that remains only wastes space, since no manifest names it.
    async fn delete_chunks(&self) {
        let Some(store) = self.store else { return };
        for chunk in &self.chunks {
            if store.delete(&chunk.name.as_str().into()).await.is_err() {
                return;
            }
        }
    }
}

/// Returns `None` after the last page.
async fn receive_chunk(mut receiver: mpsc::Receiver<Page>) -> Option<(Vec<Page>, mpsc::Receiver<Page>)> {
    let (mut pages, mut byte_count) = (Vec::new(), 0);
    while byte_count < CHUNK_BYTES
        && let Some(page) = receiver.recv().await
    {
        byte_count += page.1.len();
        pages.push(page);
    }
    (!pages.is_empty()).then_some((pages, receiver))
}
