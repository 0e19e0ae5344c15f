//! The file that lets a node help to found its cluster, once.
//!
//! It is written with the cluster's configuration, and deleted when the node has stored its first replica. Permission is
//! the presence of a file, so no loss of files can grant it. It is kept under another name, so that a copy which is put back
//! permits nothing. See `journal/decisions/replication/founding.md`.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use vatline_model::{NodeId, admin::directory::LOST_TIMELINES_MESSAGE};
use vatline_storage::{DataDirectory, DiskCondition, sync_directory};

use crate::{
    config::Config,
    files::{check_replaceable, read_text_file},
    known_members::KnownMembers,
};

/// The default name of the file, beside `node.toml`.
pub const FOUNDING_PERMIT_FILE: &str = "founding.permit";

pub struct FoundingPermit(PathBuf);

/// The text names the cluster and the node, so that it permits nothing to any other.
pub fn format_permit(cluster_id: &str, node_id: NodeId) -> String {
    format!(
        "node_id={node_id} of cluster_id={cluster_id} has never held data. The node deletes this file; never put it back.\n"
    )
}

fn get_spent_path(path: &Path) -> PathBuf {
    path.with_added_extension("spent")
}

/// Durably deletes the permit at `path`, if there is one, by renaming it. A mount point is only marked as spent.
pub fn delete_permit(path: &Path) -> anyhow::Result<()> {
    finish_deletion(path, fs::rename(path, get_spent_path(path)))
}

fn write_spent_copy(path: &Path) -> io::Result<()> {
    let permit = fs::read(path)?;
    // A crash after the truncation of an existing copy would make the permit valid again.
    let mut file = fs::File::options().write(true).create(true).truncate(false).open(get_spent_path(path))?;
    file.write_all(&permit)?;
    file.set_len(permit.len() as u64)?;
    file.sync_all()
}

fn finish_deletion(path: &Path, rename_result: io::Result<()>) -> anyhow::Result<()> {
    match rename_result {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
            write_spent_copy(path).with_context(|| format!("cannot mark {} as spent", path.display()))?;
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display()))?,
    }
    Ok(std::path::absolute(path)?.parent().map_or(Ok(()), sync_directory)?)
}

impl FoundingPermit {
    /// Returns the node's permit, if it has a valid one. It fails for a sole node that has neither a permit nor data.
    pub fn load(
        config: &Config,
        known_members: &KnownMembers,
        condition: DiskCondition,
    ) -> anyhow::Result<Option<Self>> {
        let Config { founding_permit_file: path, data_directory, node_id, .. } = config;
        let (permit, spent_path) = (format_permit(&config.cluster_id, *node_id), get_spent_path(path));
        let has_permit = |path: &Path| anyhow::Ok(path.exists() && read_text_file(path)?.trim() == permit.trim());
        if has_permit(path)? && !has_permit(&spent_path)? {
            check_replaceable(path).with_context(|| {
                format!(
                    "cannot delete {}: move it to a writable directory, and set founding_permit_file",
                    path.display()
                )
            })?;
            if !DataDirectory::has_damaged_data(data_directory)? {
                return Ok(Some(Self(path.clone())));
            }
            delete_permit(path)?;
        }
        if matches!(condition, DiskCondition::Fresh | DiskCondition::Damaged) {
            let cause = format!(
                "data_directory={} has no data, and {} is spent or missing",
                data_directory.display(),
                path.display()
            );
            ensure!(known_members.has_other_member(*node_id), "{cause}: {LOST_TIMELINES_MESSAGE}");
            tracing::info!("{cause}, so this node waits for the data of other nodes; see `vatline status`");
        } else if !spent_path.exists()
            && let Err(error) = fs::write(&spent_path, &permit)
        {
            // Release 0.2.0 kept no spent permit, and needed no writable directory after the founding.
            tracing::debug!(%error, ?spent_path, "cannot record that the founding permit is spent");
        }
        Ok(None)
    }

    pub fn delete_file(self) -> anyhow::Result<()> {
        delete_permit(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_that_is_a_mount_point_gets_a_spent_copy() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FOUNDING_PERMIT_FILE);
        for permit in ["permit of an earlier cluster", "permit"] {
            fs::write(&path, permit).unwrap();
            finish_deletion(&path, Err(io::ErrorKind::ResourceBusy.into())).unwrap();
            assert_eq!(fs::read_to_string(get_spent_path(&path)).unwrap(), permit);
        }
    }
}
