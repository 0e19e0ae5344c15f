//! The file that lets a node help to found its cluster, once.
//!
//! It is written with the cluster's configuration, and deleted when the node has stored its first replica. Permission is
//! the presence of a file, so no loss of files can grant it. It is kept under another name, so that a copy which is put back
//! permits nothing. A copy in an image or a read-only mount outlives that trace, so a permit also expires.
//! See `journal/decisions/replication/founding.md`.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use humantime_serde::re::humantime;
use vatline_model::{NodeId, admin::directory::LOST_TIMELINES_MESSAGE};
use vatline_storage::{DataDirectory, DiskCondition, sync_directory};

use crate::{
    config::Config,
    files::{check_replaceable, read_text_file},
    known_members::KnownMembers,
};

/// The default name of the file, beside `node.toml`.
pub const FOUNDING_PERMIT_FILE: &str = "founding.permit";

const PERMIT_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const EXPIRY_PREFIX: &str = "expires_at=";

pub struct FoundingPermit(PathBuf);

/// The text names the cluster and the node, so that it permits nothing to any other.
fn format_permit(cluster_id: &str, node_id: NodeId) -> String {
    format!(
        "node_id={node_id} of cluster_id={cluster_id} has never held data. The node deletes this file; never put it back.\n"
    )
}

pub fn format_new_permit(cluster_id: &str, node_id: NodeId) -> String {
    let expiry_time = humantime::format_rfc3339_seconds(SystemTime::now() + PERMIT_LIFETIME);
    format!("{}{EXPIRY_PREFIX}{expiry_time}\n", format_permit(cluster_id, node_id))
}

/// Returns the text after the line `permit`, if the file at `path` starts with that.
fn read_permit(path: &Path, permit: &str) -> anyhow::Result<Option<String>> {
    let text = path.exists().then(|| read_text_file(path)).transpose()?;
    Ok(text.and_then(|text| Some(text.trim().strip_prefix(permit.trim())?.trim().to_owned())))
}

/// The permits of releases up to 0.4.0 have an empty `expiry_line`, and do not expire.
fn has_expired(expiry_line: &str) -> anyhow::Result<bool> {
    if expiry_line.is_empty() {
        return Ok(false);
    }
    let time = expiry_line.strip_prefix(EXPIRY_PREFIX).and_then(|time| humantime::parse_rfc3339(time).ok());
    Ok(time
        .with_context(|| format!("expected a line like {EXPIRY_PREFIX}2030-01-31T12:00:00Z, got {expiry_line:?}"))?
        < SystemTime::now())
}

/// A file that is read-only in a writable directory is a mount point, which can be neither renamed nor emptied.
fn check_deletable(path: &Path) -> io::Result<()> {
    check_replaceable(path)?;
    match fs::File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => Err(error),
        _ => Ok(()),
    }
}

fn get_spent_path(path: &Path) -> PathBuf {
    path.with_added_extension("spent")
}

/// Durably deletes the permit at `path`, if there is one, by renaming it. A mount point is emptied instead.
pub fn delete_permit(path: &Path) -> anyhow::Result<()> {
    finish_deletion(path, fs::rename(path, get_spent_path(path)))
}

/// The spent copy alone would not do, because its directory can be a container's, which the mounted file outlives.
fn empty_permit(path: &Path) -> io::Result<()> {
    let (permit, file) = (fs::read(path)?, fs::File::options().write(true).open(path)?);
    if permit.is_empty() {
        return Ok(());
    }
    let mut spent_file = fs::File::create(get_spent_path(path))?;
    spent_file.write_all(&permit).and_then(|()| spent_file.sync_all())?;
    file.set_len(0).and_then(|()| file.sync_all())
}

fn finish_deletion(path: &Path, rename_result: io::Result<()>) -> anyhow::Result<()> {
    match rename_result {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => empty_permit(path).with_context(|| {
            format!("cannot empty the mount point {}: make it writable, or mount its directory", path.display())
        })?,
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
        let (mut state, mut is_expired) = ("is spent or missing".to_owned(), false);
        if let Some(expiry_line) = read_permit(path, &permit)?
            && read_permit(&spent_path, &permit)?.is_none()
        {
            check_deletable(path).with_context(|| {
                format!(
                    "cannot delete {}: move it to a writable directory, and set founding_permit_file",
                    path.display()
                )
            })?;
            if DataDirectory::has_damaged_data(data_directory)? {
                delete_permit(path)?;
            } else if has_expired(&expiry_line).with_context(|| format!("cannot read {}", path.display()))? {
                state = format!("has {expiry_line} (set a later time there only if the cluster has never started)");
                tracing::warn!("{} {state}, so this node founds no cluster", path.display());
                is_expired = true;
            } else {
                return Ok(Some(Self(path.clone())));
            }
        }
        if matches!(condition, DiskCondition::Fresh | DiskCondition::Damaged) {
            let cause =
                format!("data_directory={} has no data, and {} {state}", data_directory.display(), path.display());
            ensure!(known_members.has_other_member(*node_id), "{cause}: {LOST_TIMELINES_MESSAGE}");
            tracing::info!("{cause}, so this node waits for the data of other nodes; see `vatline status`");
        } else if !spent_path.exists()
            && !is_expired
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
    fn a_permit_that_is_a_mount_point_is_emptied_and_gets_a_spent_copy() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FOUNDING_PERMIT_FILE);
        for permit in ["permit of an earlier cluster", "permit"] {
            fs::write(&path, permit).unwrap();
            for _ in 0..2 {
                finish_deletion(&path, Err(io::ErrorKind::ResourceBusy.into())).unwrap();
                assert_eq!([&path, &get_spent_path(&path)].map(|path| fs::read_to_string(path).unwrap()), ["", permit]);
            }
        }
    }
}
