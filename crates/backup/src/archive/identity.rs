//! Tells an archive's directory from the empty mount point of its volume. See `journal/decisions/record/archive-id.md`.
//!
//! `vatline archive init` writes a random id to the directory. A node stores the first id that it reads there on its own disk,
//! and uses the location only while that has the same id. A bucket needs none, since it fails by itself.

use std::{
    fs::{self, DirBuilder, File},
    io::{ErrorKind, Write},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use tokio::sync::Mutex;
use vatline_model::admin::record::{ArchiveIdState, ArchiveIdStep};
use vatline_storage::sync_directory;

use super::{format::LOG_DIRECTORY, legacy};
use crate::{Location, location::convert_error};

const ID_FILE: &str = "id";
/// Shows that all nodes share the directory, before any of them uploads to it.
const PROPOSED_ID_FILE: &str = "proposed-id";
/// Release 0.3.0 created a file directly in it for each node that had accepted the directory.
const LEGACY_MARKER_DIRECTORY: &str = "markers";

pub(super) struct ArchiveIdentity {
    location: Location,
    /// The file with the id that this node expects. Each location has its own. The lock covers each use of the file.
    local_path: Mutex<PathBuf>,
}

pub fn generate_archive_id() -> String {
    format!("{:016x}", crate::generate_random_number())
}

impl ArchiveIdentity {
    pub fn new(data_directory: &std::path::Path, location: &Location) -> Self {
        let location_hash = blake3::hash(location.to_string().as_bytes()).to_hex();
        let local_path = data_directory.join(format!("archive-id-{}", &location_hash[..16]));
        Self { location: location.clone(), local_path: local_path.into() }
    }

    /// Fails unless `store` has the archive's id.
    pub async fn verify_id(&self, store: &dyn ObjectStore) -> Result<()> {
        let location @ Location::Directory(_) = &self.location else { return Ok(()) };
        let local_path = self.local_path.lock().await;
        let mut id = read_id(store, ID_FILE).await?;
        if local_path.try_exists()? {
            let expected = fs::read_to_string(&*local_path)?;
            ensure!(
                id.as_ref() == Some(&expected),
                "{location} lacks archive_id={expected:.16}; mount the archive's volume, or if that is lost for good, run \
                 `vatline archive init --replace`"
            );
            return Ok(());
        }
        if id.is_none() && has_archive_files(store).await? {
            location.create_object(store, &ID_FILE.into(), generate_archive_id().into()).await?;
            id = read_id(store, ID_FILE).await?;
        }
        let id = id.with_context(|| {
            format!("{location} is not initialized; mount the archive's volume on every node, and run `vatline archive init`")
        })?;
        let temporary_path = local_path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(id.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, &*local_path)?;
        Ok(local_path.parent().map_or(Ok(()), sync_directory)?)
    }

    pub async fn run_step(&self, step: ArchiveIdStep) -> Result<ArchiveIdState> {
        let store = &*self.location.open_store()?;
        match step {
            ArchiveIdStep::Verify => {}
            ArchiveIdStep::Forget => match fs::remove_file(&*self.local_path.lock().await) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            },
            ArchiveIdStep::Propose(id) => {
                if let Location::Directory(path) = &self.location {
                    create_archive_directory(path).with_context(|| format!("cannot create {}", path.display()))?;
                }
                _ = store.put(&PROPOSED_ID_FILE.into(), id.into()).await.map_err(convert_error)?
            }
            ArchiveIdStep::Commit(id) => {
                self.location.create_object(store, &ID_FILE.into(), id.into()).await?;
                store.delete(&PROPOSED_ID_FILE.into()).await.map_err(convert_error)?;
            }
        }
        let error = self.verify_id(store).await.err().map(|error| format!("{error:#}"));
        let has_expected_id = self.local_path.lock().await.try_exists()?;
        let proposed_id = if error.is_some() { read_id(store, PROPOSED_ID_FILE).await? } else { None };
        Ok(ArchiveIdState { location: self.location.to_string(), error, has_expected_id, proposed_id })
    }
}

/// The archive has all rows and arguments, so only its owner and its group get access. Nodes may share just the group.
fn create_archive_directory(path: &std::path::Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o770).create(path)?;
    Ok(path.canonicalize()?.ancestors().take(2).try_for_each(sync_directory)?)
}

async fn read_id(store: &dyn ObjectStore, file_name: &str) -> Result<Option<String>> {
    match async { store.get(&file_name.into()).await?.bytes().await }.await {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into())),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(convert_error(error)),
    }
}

/// Returns true if the cluster has used `store` before, as under a release that wrote no id.
async fn has_archive_files(store: &dyn ObjectStore) -> Result<bool> {
    let is_archive_file = |path: Path| {
        path.prefix_matches(&LOG_DIRECTORY.into())
            || legacy::parse_name(&path).is_some()
            || path.as_ref().rsplit_once('/').is_some_and(|(directory, _)| directory == LEGACY_MARKER_DIRECTORY)
    };
    store.list(None).try_any(async |object| is_archive_file(object.location)).await.map_err(convert_error)
}
