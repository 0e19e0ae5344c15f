//! The members of a cluster that has had nodes added or moved, recorded outside the data directory.
//!
//! A node with an empty disk otherwise knows only the founders. They may all have left, and a sole founder would even
//! found the cluster a second time.

use std::{
    collections::BTreeMap,
    mem,
    path::{Path, PathBuf},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, admin::directory::Member};
use vatline_storage::{DataDirectory, DataDirectoryOptions};

use crate::{
    config::Config,
    files::{check_replaceable, read_text_file, replace_json_file},
};

/// The default name of the file, beside `node.toml`.
pub const KNOWN_MEMBERS_FILE: &str = "known-members.json";

/// An element of the file's array.
#[derive(Serialize, Deserialize)]
struct StoredMember {
    /// `None` if a release up to 0.2.0 wrote the file.
    cluster_id: Option<String>,
    #[serde(flatten)]
    member: Member,
}

#[derive(Clone)]
pub struct KnownMembers {
    path: PathBuf,
    cluster_id: String,
    founders: Vec<Member>,
    /// Empty if there is no file.
    recorded: Vec<Member>,
    /// The members of the node's map.
    current: BTreeMap<NodeId, Member>,
    /// `recorded` is ahead of the file.
    is_write_due: bool,
}

impl KnownMembers {
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let path = std::path::absolute(&config.known_members_file)?;
        // The first write follows a `node add`, when it would be too late to stop every node.
        check_replaceable(&path).with_context(|| {
            format!("cannot write {}: set known_members_file to a writable path outside data_directory", path.display())
        })?;
        let stored: Vec<StoredMember> = if path.exists() {
            serde_json::from_str(&read_text_file(&path)?).with_context(|| format!("invalid {}", path.display()))?
        } else {
            Vec::new()
        };
        let (cluster_id, first) = (config.cluster_id.clone(), stored.first());
        let lacks_id = first.is_some_and(|first| first.cluster_id.is_none());
        // The id is added before the data directory is created or upgraded, so a file that still lacks it is not of that data.
        let is_foreign = first.is_some_and(|first| match &first.cluster_id {
            Some(stored_id) => *stored_id != cluster_id,
            None => DataDirectory::has_labeled_format(
                &config.data_directory,
                &DataDirectoryOptions::new(&cluster_id, config.node_id),
            ),
        });
        let mut recorded: Vec<_> = stored.into_iter().map(|stored| stored.member).collect();
        if is_foreign {
            tracing::warn!(?path, "ignoring known members that are not of cluster_id={cluster_id}");
            recorded.clear();
        } else if lacks_id {
            write_known_members(&path, &cluster_id, &recorded)?;
        }
        Ok(Self {
            path,
            cluster_id,
            founders: config.members.iter().map(Into::into).collect(),
            recorded,
            current: BTreeMap::new(),
            is_write_due: is_foreign,
        })
    }

    pub fn members(&self) -> &[Member] {
        &self.recorded
    }

    /// Returns false for a cluster so small that each timeline has one replica.
    pub fn is_replicated(&self) -> bool {
        self.get_latest_members().len() >= usize::from(vatline_directory::DEFAULT_REPLICA_COUNT)
    }

    pub fn has_other_member(&self, node: NodeId) -> bool {
        self.get_latest_members().iter().any(|member| member.id != node)
    }

    pub fn get_latest_members(&self) -> &[Member] {
        if self.recorded.is_empty() { &self.founders } else { &self.recorded }
    }

    /// Iterates over the addresses at which each member may be, the map's first. The others let nodes find each other
    /// when so many have moved that the directory cannot record it yet.
    pub fn list_peer_addresses(&self) -> Vec<(NodeId, String)> {
        let configured =
            self.recorded.iter().chain(&self.founders).filter(|member| self.current.contains_key(&member.id));
        self.current.values().chain(configured).map(|member| (member.id, member.peer_address.clone())).collect()
    }

    /// Takes the members of the map, and returns the client addresses that are new. While
    /// they are the founders at their configured addresses, there is no file.
    pub fn update(&mut self, mut members: Vec<Member>) -> Vec<(NodeId, String)> {
        let previous =
            mem::replace(&mut self.current, members.iter().map(|member| (member.id, member.clone())).collect());
        // The file can be ahead of the map, so an entry is replaced only when the map changes it.
        let recorded: BTreeMap<_, _> = self.recorded.iter().map(|member| (member.id, member)).collect();
        for member in members.iter_mut().filter(|member| previous.get(&member.id).is_none_or(|old| old == *member)) {
            member.clone_from(recorded.get(&member.id).copied().unwrap_or(&self.current[&member.id]));
        }
        let has_only_founders = self.recorded.is_empty()
            && members.len() == self.founders.len()
            && members.iter().all(|member| self.founders.contains(member));
        if !has_only_founders && members != self.recorded {
            (self.recorded, self.is_write_due) = (members, true);
        }
        let changed = self.current.values().filter(|member| previous.get(&member.id) != Some(member));
        changed.map(|member| (member.id, member.client_address.clone())).collect()
    }

    /// Call it only when the map is durable, because a file that is ahead of the map is the sign of an old disk.
    pub fn write_changes(&mut self) {
        if mem::take(&mut self.is_write_due)
            && let Err(error) = write_known_members(&self.path, &self.cluster_id, &self.recorded)
        {
            tracing::error!("{error:#}; the next change of the cluster or restart tries again");
        }
    }
}

pub fn write_known_members(path: &Path, cluster_id: &str, members: &[Member]) -> anyhow::Result<()> {
    let add_id = |member: &Member| StoredMember { cluster_id: Some(cluster_id.into()), member: member.clone() };
    replace_json_file(path, &members.iter().map(add_id).collect::<Vec<_>>())
}
