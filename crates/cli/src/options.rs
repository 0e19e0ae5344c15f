//! Options that several subcommands share.
#![allow(dead_code)]

use std::path::PathBuf;

/// The options of every command that reaches a cluster.
#[derive(Clone, clap::Args)]
pub struct ClusterOptions {
    /// The directory that holds cluster.json and the operator's credentials.
    #[arg(long = "cluster", env = "VATLINE_CLUSTER", value_name = "DIRECTORY", default_value = ".vatline/cluster")]
    pub directory: PathBuf,
    /// Print one JSON document on standard output.
    #[arg(long = "json")]
    pub is_json: bool,
}
