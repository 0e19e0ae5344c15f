//! The file that names the format version and the node that the data belongs to.
//!
//! It is one line of JSON, then the CRC-32 of that line in hexadecimal. Every format version keeps this framing and the
//! field `format_version`, so that a release can tell a newer format from damage.
//!
//! It also names the log, and the state store has a copy of it, so that parts of different directories never combine.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use super::{DataDirectoryOptions, LOG_NAME, STATE_NAME};
use crate::{StorageError, files};

/// Covers everything that a node stores. Raise it whenever the previous release would misread or discard any of that.
/// Releases up to 0.2.0 have version 1, and 0.3.0 has version 2.
const FORMAT_VERSION: u32 = 3;
/// From this version on, the files beside `active` and beside the configuration name their cluster.
const FIRST_LABELED_VERSION: u32 = 2;
const FILE_NAME: &str = "identity";

#[derive(Deserialize)]
struct Version {
    format_version: u32,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    format_version: u32,
    cluster_id: String,
    node_id: NodeId,
    /// `None` until the directory has been opened once.
    log_id: Option<u64>,
}

pub(super) fn write_identity(
    directory: &Path,
    options: &DataDirectoryOptions,
    log_id: Option<u64>,
) -> Result<(), StorageError> {
    let identity = Identity {
        format_version: FORMAT_VERSION,
        cluster_id: options.cluster_id.clone(),
        node_id: options.node,
        log_id,
    };
    let json = serde_json::to_string(&identity).expect("an identity is serializable");
    files::write_durably(&directory.join(FILE_NAME), format!("{json}\n{}\n", format_checksum(&json)).as_bytes())
}

/// Checks that the log, whose id is `log_id`, and the state store belong to `directory`, or records that they do.
pub(super) fn bind_parts(directory: &Path, options: &DataDirectoryOptions, log_id: u64) -> Result<(), StorageError> {
    let state_path = directory.join(STATE_NAME);
    let reason = "it belongs to another data directory";
    match read_identity(directory, options)?.log_id {
        None => [&state_path, directory].into_iter().try_for_each(|path| write_identity(path, options, Some(log_id))),
        Some(expected_id) if expected_id != log_id => Err(StorageError::from_damage(&directory.join(LOG_NAME), reason)),
        Some(_) => match read_identity(&state_path, options) {
            Ok(identity) if identity.log_id == Some(log_id) => Ok(()),
            Ok(_) | Err(StorageError::WrongIdentity { .. }) => Err(StorageError::from_damage(&state_path, reason)),
            Err(error) => Err(error),
        },
    }
}

/// Checks that `directory` belongs to this node, and makes earlier releases refuse it. It precedes any other write.
pub(super) fn check_and_upgrade_identity(directory: &Path, options: &DataDirectoryOptions) -> Result<(), StorageError> {
    let Identity { format_version, log_id, .. } = read_identity(directory, options)?;
    if format_version < FORMAT_VERSION { write_identity(directory, options, log_id) } else { Ok(()) }
}

pub(super) fn has_labeled_version(directory: &Path, options: &DataDirectoryOptions) -> bool {
    read_identity(directory, options).is_ok_and(|identity| identity.format_version >= FIRST_LABELED_VERSION)
}

pub(super) fn has_unlabeled_version(directory: &Path, options: &DataDirectoryOptions) -> bool {
    read_identity(directory, options).is_ok_and(|identity| identity.format_version < FIRST_LABELED_VERSION)
}

fn read_identity(directory: &Path, options: &DataDirectoryOptions) -> Result<Identity, StorageError> {
    let path = directory.join(FILE_NAME);
    let contents = files::read_required(&path)?;
    let contents = String::from_utf8_lossy(&contents);
    let mut lines = contents.lines();
    let Some(json) = lines.next().filter(|json| lines.next() == Some(&format_checksum(json))) else {
        return Err(StorageError::from_damage(&path, "the checksum is wrong"));
    };
    let convert_error = |error: serde_json::Error| StorageError::from_damage(&path, error.to_string());
    let Version { format_version } = serde_json::from_str(json).map_err(convert_error)?;
    if !(1..=FORMAT_VERSION).contains(&format_version) {
        return Err(StorageError::UnsupportedFormat { path, found: format_version, supported: FORMAT_VERSION });
    }
    let identity: Identity = serde_json::from_str(json).map_err(convert_error)?;
    if identity.cluster_id != options.cluster_id || identity.node_id != options.node {
        return Err(StorageError::WrongIdentity {
            path: directory.parent().unwrap_or(directory).to_owned(),
            found_cluster: identity.cluster_id,
            found_node: identity.node_id,
            expected_cluster: options.cluster_id.clone(),
            expected_node: options.node,
        });
    }
    Ok(identity)
}

fn format_checksum(json: &str) -> String {
    format!("{:08x}", crc32fast::hash(json.as_bytes()))
}
