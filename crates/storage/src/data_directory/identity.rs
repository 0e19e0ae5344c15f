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

/// Covers the layout of the directory and the keys of the state store. Log segments carry their own version.
const FORMAT_VERSION: u32 = 1;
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
    match check_identity(directory, options)? {
        None => [&state_path, directory].into_iter().try_for_each(|path| write_identity(path, options, Some(log_id))),
        Some(expected_id) if expected_id != log_id => Err(StorageError::from_damage(&directory.join(LOG_NAME), reason)),
        Some(_) => match check_identity(&state_path, options) {
            Ok(Some(state_log_id)) if state_log_id == log_id => Ok(()),
            Ok(_) | Err(StorageError::WrongIdentity { .. }) => Err(StorageError::from_damage(&state_path, reason)),
            Err(error) => Err(error),
        },
    }
}

/// Returns the id of the log that belongs to `directory`, if it is recorded.
pub(super) fn check_identity(directory: &Path, options: &DataDirectoryOptions) -> Result<Option<u64>, StorageError> {
    let path = directory.join(FILE_NAME);
    let contents = files::read_required(&path)?;
    let contents = String::from_utf8_lossy(&contents);
    let mut lines = contents.lines();
    let Some(json) = lines.next().filter(|json| lines.next() == Some(&format_checksum(json))) else {
        return Err(StorageError::from_damage(&path, "the checksum is wrong"));
    };
    let convert_error = |error: serde_json::Error| StorageError::from_damage(&path, error.to_string());
    let Version { format_version } = serde_json::from_str(json).map_err(convert_error)?;
    if format_version != FORMAT_VERSION {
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
    Ok(identity.log_id)
}

fn format_checksum(json: &str) -> String {
    format!("{:08x}", crc32fast::hash(json.as_bytes()))
}
