//! One module per subcommand, each with a clap `Arguments` type and a `run` function.

pub mod archive;
pub mod backup;
pub mod bench;
pub mod cluster;
pub mod completions;
pub mod dead_letters;
pub mod deploy;
pub mod dev;
pub mod import;
pub mod init;
pub mod inspect;
pub mod locate;
pub mod logs;
pub mod migration;
pub mod node;
pub mod node_membership;
mod node_salvage;
pub mod record;
pub mod request;
pub mod restore;
pub mod rotate;
pub mod status;
pub mod test;
pub mod timeline;
pub mod timeline_archive;
pub mod timeline_move;
pub mod upgrade;
