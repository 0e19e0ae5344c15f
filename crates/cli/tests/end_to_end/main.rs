//! Tests of the `vatline` binary on real processes, sockets and disks.

mod access;
mod archive;
mod backup;
mod backup_locations;
mod bench;
#[cfg(target_os = "linux")]
mod clock;
mod command_results;
mod commands;
mod compatibility;
mod console_lines;
mod containers;
#[cfg(target_os = "linux")]
mod copy_syncs;
mod deadlines;
mod disk_errors;
mod disk_state;
mod founding;
mod harness;
mod http_api;
mod idle_dead_letters;
mod idle_objects;
mod idle_vats;
mod import;
mod jobs;
mod killed_cluster;
mod lifecycle;
mod live_queries;
mod membership;
#[cfg(target_os = "linux")]
mod memory;
mod migrations;
mod preload;
mod record;
mod record_rollback;
mod record_search;
mod record_transactions;
mod rotation;
mod salvage;
mod salvaged_generations;
mod shards;
mod stored_features;
mod undecided;
mod upgrades;
