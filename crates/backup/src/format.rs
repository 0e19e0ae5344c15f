//! The files of a backup.
//!
//! ```text
//! chunks/<attempt>-<number>   the uncompressed size as a u32le, and an LZ4 block of a sequence of
//!                             `(timeline, bytes)` in postcard, where the bytes are a `Vec<(Key, Row)>`
//! cluster.key                 optional
//! manifest.json               written last, so a backup without it is incomplete
//! ```
//!
//! The manifest has the hash of every chunk. Its own hash covers its postcard encoding, so the order of the fields is
//! part of the format, and white space in the JSON is not.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{
    TimelineId, Timestamp,
    admin::{
        directory::{CatalogTimeline, DeployedCode},
        replication::ChainPosition,
        rollback::HistoryId,
        server::RefusedToken,
    },
};

pub(crate) const MANIFEST_NAME: &str = "manifest.json";
pub(crate) const CHUNK_DIRECTORY: &str = "chunks";
/// All versions have the same layout. Version 1 has only the rows, values and bundles that release 0.2.0 can read, and version
/// 2 those of 0.3.0.
const FORMAT_VERSION: u32 = 3;
const KEY_CONTEXT: &str = "vatline backup manifest 1";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Milliseconds since the Unix epoch. The backup has every transaction that was acknowledged before.
    pub start_time_ms: u64,
    pub cut: Timestamp,
    /// Timelines that had no majority, and whose rows are those of one replica. They may not match the others.
    pub salvaged_timelines: Vec<TimelineId>,
    /// Indexed by timeline id. The rows of the directory are its closures of streams. A restore builds the others anew.
    pub timelines: Vec<TimelineRecord>,
    pub chunks: Vec<ChunkRecord>,
    pub code: Option<DeployedCode>,
    /// `None` in the backups of releases up to 0.3.0, whose checksums do not cover it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// See [`crate::BackupOptions::refused_tokens`]. The checksum omits it, so that release 0.4.0 can ignore it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refused_tokens: Vec<RefusedToken>,
}

/// What a recovery needs in order to continue a backup from the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster_id: String,
    pub history: HistoryId,
    /// Those of which no replica existed.
    pub unstarted_timelines: Vec<(TimelineId, CatalogTimeline)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimelineRecord {
    pub requested_replica_count: u8,
    pub row_count: u64,
    pub position: ChainPosition,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkRecord {
    pub name: String,
    pub byte_count: u64,
    pub blake3: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ManifestFile {
    format_version: u32,
    blake3: String,
    /// Identifies the cluster key, and proves that the manifest was written by one of its holders.
    authentication_code: String,
    pub manifest: Manifest,
}

impl Manifest {
    pub fn get_position(&self, timeline: TimelineId) -> ChainPosition {
        self.timelines.get(timeline.0 as usize).map(|record| record.position).unwrap_or_default()
    }

    pub fn count_rows(&self) -> u64 {
        self.timelines.iter().map(|timeline| timeline.row_count).sum()
    }

    pub fn count_chunk_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.byte_count).sum()
    }

    fn compute_hash(&self) -> String {
        let covered = Self { refused_tokens: Vec::new(), ..self.clone() };
        compute_hash(&postcard::to_stdvec(&covered).expect("a manifest is serializable"))
    }
}

impl ManifestFile {
    pub fn new(manifest: Manifest, cluster_key: &[u8; 32]) -> Self {
        let blake3 = manifest.compute_hash();
        let authentication_code = compute_authentication_code(&blake3, cluster_key);
        Self { format_version: FORMAT_VERSION, blake3, authentication_code, manifest }
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("a manifest is serializable")
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        let Header { format_version } = serde_json::from_slice(encoded)?;
        ensure!(
            (1..=FORMAT_VERSION).contains(&format_version),
            "the backup has format_version={format_version}, but this release supports versions 1 to {FORMAT_VERSION}"
        );
        let file: Self = serde_json::from_slice(encoded)?;
        ensure!(file.manifest.compute_hash() == file.blake3, "the contents do not match their checksum");
        Ok(file)
    }

    pub fn is_authenticated_by(&self, cluster_key: &[u8; 32]) -> bool {
        compute_authentication_code(&self.blake3, cluster_key) == self.authentication_code
    }
}

fn compute_hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

fn compute_authentication_code(hash: &str, cluster_key: &[u8; 32]) -> String {
    blake3::keyed_hash(&blake3::derive_key(KEY_CONTEXT, cluster_key), hash.as_bytes()).to_string()
}

/// The encoded rows of one [`vatline_model::admin::backup::RowPage`].
pub(crate) type Page = (TimelineId, Bytes);

pub(crate) fn encode_chunk(name: String, pages: &[Page]) -> (ChunkRecord, Vec<u8>) {
    let encoded = lz4_flex::compress_prepend_size(&postcard::to_stdvec(pages).expect("pages are serializable"));
    (ChunkRecord { name, byte_count: encoded.len() as u64, blake3: compute_hash(&encoded) }, encoded)
}

pub(crate) fn decode_chunk(record: &ChunkRecord, encoded: &[u8]) -> Result<Vec<Page>> {
    let (expected, actual) = (record.byte_count, encoded.len() as u64);
    ensure!(actual == expected, "it has byte_count={actual}, and the manifest has byte_count={expected}");
    ensure!(compute_hash(encoded) == record.blake3, "it does not match its checksum");
    postcard::from_bytes(&lz4_flex::decompress_size_prepended(encoded)?).context("it is malformed")
}
