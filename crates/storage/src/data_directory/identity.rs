//! The file that names the format version and the node that the data belongs to.
//!
//! It is one line of JSON, then the CRC-32 of that line in hexadecimal. Every format version keeps this framing and the
//! field `format_version`, so that a release can tell a newer format from damage.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

use super::DataDirectoryOptions;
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
}

pub(super) fn write_identity(directory: &Path, options: &DataDirectoryOptions) -> Result<(), StorageError> {
    let identity =
        Identity { format_version: FORMAT_VERSION, cluster_id: options.cluster_id.clone(), node_id: options.node };
    let json = serde_json::to_string(&identity).expect("an identity is serializable");
    files::write_durably(&directory.join(FILE_NAME), format!("{json}\n{}\n", format_checksum(&json)).as_bytes())
}

pub(super) fn check_identity(directory: &Path, options: &DataDirectoryOptions) -> Result<(), StorageError> {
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
    Ok(())
}

fn format_checksum(json: &str) -> String {
    format!("{:08x}", crc32fast::hash(json.as_bytes()))
}
