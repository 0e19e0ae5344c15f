//! Tells an archive's directory from the empty mount point of its volume.
//!
//! Before its first upload, a node creates a marker with a random name in the archive, and stores that name on its own
//! disk. From then on, a location without the marker is unreachable. A bucket needs none, since it fails by itself.

use std::{
    fs::{self, File},
    io::Write,
    path::PathBuf,
    sync::OnceLock,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use vatline_storage::sync_directory;

use crate::{Location, location::convert_error};

const MARKER_DIRECTORY: &str = "markers";

pub(super) struct Marker {
    location: Location,
    /// The file with `name`. Each location has its own.
    local_path: PathBuf,
    name: OnceLock<String>,
}

impl Marker {
    pub fn load(data_directory: &std::path::Path, location: &Location) -> Result<Self> {
        let location_hash = blake3::hash(location.to_string().as_bytes()).to_hex();
        let local_path = data_directory.join(format!("archive-marker-{}", &location_hash[..16]));
        let name = if local_path.try_exists()? { fs::read_to_string(&local_path)?.into() } else { OnceLock::new() };
        Ok(Self { location: location.clone(), local_path, name })
    }

    /// Creates the marker unless the node has one. Without `creates_archive`, it does so only in an existing archive.
    pub async fn create_once(&self, store: &dyn ObjectStore, creates_archive: bool) -> Result<()> {
        let Location::Directory(directory) = self.location.clone() else { return Ok(()) };
        if self.name.get().is_some()
            || !(creates_archive || tokio::task::spawn_blocking(move || directory.is_dir()).await?)
        {
            return Ok(());
        }
        let name = format!("{MARKER_DIRECTORY}/{:016x}", crate::generate_random_number());
        self.location.create_object(store, &Path::from(&*name), Bytes::new()).await?;
        let temporary_path = self.local_path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(name.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, &self.local_path)?;
        self.local_path.parent().map_or(Ok(()), sync_directory)?;
        self.name.get_or_init(|| name);
        Ok(())
    }

    /// Fails if the node has created a marker that `store` lacks.
    pub async fn check_presence(&self, store: &dyn ObjectStore) -> Result<()> {
        let Some(name) = self.name.get() else { return Ok(()) };
        store.head(&Path::from(&**name)).await.map(drop).map_err(convert_error).with_context(|| {
            format!(
                "{} lacks this node's marker={name}; mount the archive's volume, or if that is lost for good, delete {} \
                 and restart the node",
                self.location,
                self.local_path.display()
            )
        })
    }
}
