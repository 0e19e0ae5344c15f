//! The members of a cluster that has had nodes added, recorded outside the data directory.
//!
//! A node with an empty disk otherwise knows only the founders. They may all have left, and a sole founder would even
//! found the cluster a second time.

use std::path::{Path, PathBuf};

use anyhow::Context;
use vatline_model::admin::directory::Member;

use crate::{
    cluster_directory::replace_json_file,
    config::{Config, read_text_file},
};

/// The default name of the file, beside `node.toml`.
pub const KNOWN_MEMBERS_FILE: &str = "known-members.json";

pub struct KnownMembers {
    path: PathBuf,
    founders: Vec<Member>,
    /// Empty if there is no file.
    recorded: Vec<Member>,
}

impl KnownMembers {
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let path = config.known_members_file.clone();
        let recorded = if path.exists() {
            serde_json::from_str(&read_text_file(&path)?).with_context(|| format!("invalid {}", path.display()))?
        } else {
            Vec::new()
        };
        Ok(Self { path, founders: config.members.iter().map(Into::into).collect(), recorded })
    }

    pub fn members(&self) -> &[Member] {
        &self.recorded
    }

    /// Rewrites the file if the members have changed. While all are founders, there is no file.
    pub fn update(&mut self, members: Vec<Member>) {
        let has_only_founders = self.recorded.is_empty() && members.iter().all(|member| self.founders.contains(member));
        if !has_only_founders && members != self.recorded {
            if let Err(error) = write_known_members(&self.path, &members) {
                tracing::warn!("{error:#}; set known_members_file to a writable path outside data_directory");
            }
            self.recorded = members;
        }
    }
}

pub fn write_known_members(path: &Path, members: &[Member]) -> anyhow::Result<()> {
    replace_json_file(path, &members)
}
