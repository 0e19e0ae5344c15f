//! Scripted scenarios, one per safety rule and per kind of bug that similar systems have shipped.
//!
//! Most are sweeps: they repeat one short exchange, and inject one fault after each of its frames in turn. A sweep
//! therefore reaches every protocol step without naming messages, and survives changes of the protocol. Every run ends
//! with all the checkers.

mod admission;
mod anonymous_requests;
mod archive;
mod backfill_messages;
mod backup;
mod cells;
mod channels;
mod clocks;
mod cold_reads;
mod commit;
mod contention;
mod dead_letters;
mod degradation;
mod deploys;
mod detection;
mod disks;
mod earlier_code;
mod expiry;
mod failures;
mod fetch_rounds;
mod founding;
mod group_commit;
mod idle_vats;
mod large_commits;
mod large_queries;
mod live_queries;
mod messages;
mod migrations;
mod object_size;
mod peak;
mod queries;
mod query_confirmations;
mod readiness;
mod record;
mod recovery;
mod retries;
mod scans;
mod shards;
mod slow_disks;
mod stream_faults;
mod stream_losses;
mod stream_partitions;
mod streams;
mod support;
mod windows;
