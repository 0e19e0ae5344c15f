//! Measures the CPU time per log entry, summed over 3 replicas, on one thread and without sockets or files.
//!
//! `cargo run --release -p vatline-replication --example replicate_entries -- [TIMELINES] [ENTRIES] [ENTRIES_PER_FLUSH]`
//!
//! Each entry reads and rewrites one of 20 rows of 120 bytes, rewrites a small row and records a turn, on a uniformly
//! drawn timeline. Messages are encoded and decoded. Writing the log and the state store is not timed.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::*;
use vatline_replication::{Config, Replicator};
use vatline_storage::{LogOptions, LogSequence, LogWriter, MemoryStore, SimulatedDisk, open_log};

/// The allocator of the `vatline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The simulated rate, which sets the number of ticks and checkpoints per entry.
const ENTRIES_PER_SECOND: u32 = 130_000;

struct Node {
    replicator: Replicator,
    store: Arc<MemoryStore>,
    writer: LogWriter,
    /// The encoded messages from each node.
    frames: [Vec<u8>; 3],
}

#[derive(Default)]
struct Measurements {
    durations: BTreeMap<&'static str, (Duration, Duration)>,
    leadership_count: u32,
    commit_count: u32,
}

impl Measurements {
    fn time<T>(&mut self, phase: &'static str, action: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = action();
        let (duration, (total, longest)) = (start.elapsed(), self.durations.entry(phase).or_default());
        (*total, *longest) = (*total + duration, duration.max(*longest));
        result
    }
}

fn run_round(nodes: &mut [Node], now: Now, measurements: &mut Measurements) {
    for index in 0..nodes.len() {
        let mut outgoing: [_; 3] = std::array::from_fn(|other| std::mem::take(&mut nodes[other].frames[index]));
        let Node { replicator, store, writer, frames } = &mut nodes[index];
        measurements.time("decode and handle messages", || {
            for (sender, frame) in (1..).zip(frames) {
                let mut remaining = &frame[..];
                while let Ok((message, rest)) = postcard::take_from_bytes(remaining) {
                    replicator.handle_message(now, NodeId(sender), message);
                    remaining = rest;
                }
                frame.clear();
            }
            replicator.handle_queued_messages(now);
        });
        measurements.time("flush", || replicator.flush(now));
        if let Some(batch) = measurements.time("flush", || replicator.poll_log_batch()) {
            let durable = writer.commit_batches(&[batch]).unwrap();
            measurements.time("handle log sync", || replicator.handle_log_sync(now, durable));
        }
        measurements.time("encode messages", || {
            while let Some((recipient, message)) = replicator.poll_message() {
                postcard::to_io(&message, &mut outgoing[recipient.0 as usize - 1]).unwrap();
            }
        });
        if let Some(job) = replicator.poll_checkpoint_job() {
            job.execute(&**store, &writer.get_handle()).unwrap();
            measurements.time("handle checkpoint", || replicator.handle_checkpoint_done(now));
        }
        while let Some(event) = replicator.poll_event() {
            measurements.leadership_count += u32::from(matches!(event, TimelineEvent::LeadershipGained { .. }));
            measurements.commit_count += u32::from(matches!(event, TimelineEvent::Committed { .. }));
        }
        nodes.iter_mut().zip(outgoing).for_each(|(node, frame)| node.frames[index] = frame);
    }
}

fn run_turn(leader: &mut Replicator, timeline: TimelineId, object: ObjectId, timestamp: Timestamp, rows: &[Row; 2]) {
    for (key, row) in
        [Key::from_object(object), Key::new(KeySpace::Outcome).with_suffix(&[3; 16])].into_iter().zip(rows)
    {
        std::hint::black_box(leader.read_row(timeline, &key));
        leader.write_row(timeline, key, row.clone());
    }
    leader.record_turn(
        timeline,
        TurnRecord {
            timestamp,
            root: timeline,
            object,
            method: b"recordPlay"[..].into(),
            error: None,
            details: Default::default(),
        },
    );
    leader.request_commit(timeline, timestamp, Urgency::Immediate);
}

fn main() {
    let get_argument =
        |index, default| std::env::args().nth(index).map_or(default, |text| text.parse().expect("a count"));
    let (timeline_count, entry_count, flush_entry_count) =
        (get_argument(1, 12_000), get_argument(2, 2_000_000), get_argument(3, 30));
    let mut now = Now::default();
    let mut nodes = [1, 2, 3].map(|id| {
        let options = LogOptions { has_maintenance_thread: false, ..LogOptions::new(id) };
        let (store, writer) = (
            Arc::new(MemoryStore::new()),
            open_log(SimulatedDisk::new(id).share(), options, LogSequence::FIRST).unwrap(),
        );
        let mut replicator =
            Replicator::open(now, Config::new(NodeId(id as u32), id), store.clone(), &writer.get_handle()).unwrap();
        replicator.cover_directory();
        replicator.set_covered_vats(Some(TimelineId(1)..TimelineId(u32::MAX)));
        Node { replicator, store, writer, frames: Default::default() }
    });

    let (start, mut measurements) = (Instant::now(), Measurements::default());
    for timeline in 0..timeline_count {
        let members = [0, 1, 2].map(|offset| NodeId((timeline + offset) % 3 + 1));
        nodes.iter_mut().for_each(|node| node.replicator.create_replica(TimelineId(timeline), &members));
    }
    while measurements.leadership_count < timeline_count {
        now.monotonic += Duration::from_millis(1);
        run_round(&mut nodes, now, &mut measurements);
    }
    println!("created {timeline_count} timelines and elected their leaders in {:.0?}", start.elapsed());

    let (mut rng, mut measurements) = (SmallRng::seed_from_u64(1), Measurements::default());
    let rows = [Row::from_value(&[1; 118]), Row::from_value(&[2; 10])];
    for round in 0..entry_count / (3 * flush_entry_count) {
        now.monotonic += Duration::from_secs(3) * flush_entry_count / ENTRIES_PER_SECOND;
        measurements.time("read and write rows", || {
            for _ in 0..3 * flush_entry_count {
                let (timeline, object) = (rng.random_range(0..timeline_count), ObjectId([rng.random_range(0..20); 12]));
                run_turn(
                    &mut nodes[timeline as usize % 3].replicator,
                    TimelineId(timeline),
                    object,
                    Timestamp(round.into()),
                    &rows,
                );
            }
        });
        run_round(&mut nodes, now, &mut measurements);
    }

    let proposed_count: u64 = nodes.iter().map(|node| node.replicator.get_report().entries_proposed_total).sum();
    let get_microseconds = |duration: Duration| duration.as_secs_f64() * 1e6 / proposed_count as f64;
    println!("{proposed_count} entries, {} commit events", measurements.commit_count);
    for (phase, (total, longest)) in &measurements.durations {
        println!("{phase:28} {:6.2} µs per entry, longest call {longest:.1?}", get_microseconds(*total));
    }
    println!(
        "{:28} {:6.2} µs per entry",
        "total",
        get_microseconds(measurements.durations.values().map(|phase| phase.0).sum())
    );
}
