//! Tells an archive's directory from the empty mount point of its volume.
//!
//! Before its first upload, a node creates a marker with a random name in the archive, and stores that name on its own
//! disk. From then on, a location without the marker is unreachable. A bucket needs none, since it fails by itself.
//!
//! A node without a marker cannot tell the two apart by itself. It leaves a file under `members/`, and creates its marker
//! only where it sees those of a majority of the members, on a majority of their hosts.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use tokio::sync::OnceCell;
use vatline_model::NodeId;
use vatline_storage::sync_directory;

use super::{NOT_POISONED, Options};
use crate::{Location, location::convert_error};

const MARKER_DIRECTORY: &str = "markers";
const MEMBER_DIRECTORY: &str = "markers/members";

pub(super) struct Marker {
    location: Location,
    /// The file with `name`. Each location has its own.
    local_path: PathBuf,
    name: OnceCell<String>,
    node: NodeId,
    members: Arc<Mutex<Vec<(NodeId, String)>>>,
}

impl Marker {
    pub fn load(data_directory: &std::path::Path, Options { location, node, members, .. }: &Options) -> Result<Self> {
        let location_hash = blake3::hash(location.to_string().as_bytes()).to_hex();
        let local_path = data_directory.join(format!("archive-marker-{}", &location_hash[..16]));
        let name = OnceCell::new_with(local_path.try_exists()?.then(|| fs::read_to_string(&local_path)).transpose()?);
        Ok(Self { location: location.clone(), local_path, name, node: *node, members: members.clone() })
    }

    pub fn is_created(&self) -> bool {
        self.name.initialized()
    }

    async fn require_majority(&self, store: &dyn ObjectStore) -> Result<()> {
        let get_path = |node: NodeId| Path::from(format!("{MEMBER_DIRECTORY}/{node}"));
        self.location.create_object(store, &get_path(self.node), Bytes::new()).await?;
        let listing = store.list_with_delimiter(Some(&MEMBER_DIRECTORY.into())).await.map_err(convert_error)?;
        let paths: BTreeSet<_> = listing.objects.into_iter().map(|object| object.location).collect();
        let members = self.members.lock().expect(NOT_POISONED);
        let present: Vec<_> = members.iter().filter(|(node, _)| paths.contains(&get_path(*node))).cloned().collect();
        let count_hosts = |nodes: &[(NodeId, String)]| BTreeSet::from_iter(nodes.iter().map(|(_, host)| host)).len();
        let (node_count, member_count) = (present.len(), members.len());
        let (host_count, total_host_count) = (count_hosts(&present), count_hosts(&members));
        ensure!(
            2 * node_count > member_count && 2 * host_count > total_host_count,
            "only node_count={node_count} of {member_count} on host_count={host_count} of {total_host_count} have used {}; \
             mount the archive's volume, which all nodes must share",
            self.location
        );
        Ok(())
    }

    /// Returns the name of the new marker.
    async fn create_marker(&self, store: &dyn ObjectStore) -> Result<String> {
        self.require_majority(store).await?;
        let name = format!("{MARKER_DIRECTORY}/{:016x}", crate::generate_random_number());
        self.location.create_object(store, &Path::from(&*name), Bytes::new()).await?;
        let temporary_path = self.local_path.with_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(name.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, &self.local_path)?;
        self.local_path.parent().map_or(Ok(()), sync_directory)?;
        Ok(name)
    }

    /// Creates the marker unless the node has one. Fails if `store` lacks it, or is not known to be the archive.
    pub async fn check_presence(&self, store: &dyn ObjectStore) -> Result<()> {
        let Location::Directory(_) = self.location else { return Ok(()) };
        let name = self.name.get_or_try_init(|| self.create_marker(store)).await?;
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
