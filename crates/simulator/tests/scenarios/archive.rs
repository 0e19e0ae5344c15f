//! Point-in-time recoveries from an archive that ends at their cut.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{Key, KeySpace, RowUpdate, TimelineId, Timestamp};
use vatline_replication::fold_entries;
use vatline_simulator::{Simulation, checker::Violation, cluster::Crash};
use vatline_transaction::CutRows;

use crate::{
    backup::{Backup, decode_rows, read_catalog, restore_backup, take_disturbed_backup},
    stream_faults::{get_replicas, start_separated_cluster, wait_for_batch},
    streams::{HOT, get_parties, submit_purchase},
    support::*,
};

/// No warm-up uses the registers of this purchase.
const PURCHASE: u8 = 120;

struct Archive {
    backup: Backup,
    /// Those after the backup, by timeline and index.
    entries: BTreeMap<(TimelineId, u64), ArchivedEntry>,
}

struct ArchivedEntry {
    clock: Timestamp,
    updates: Vec<(Key, RowUpdate)>,
}

impl Archive {
    fn start(simulation: &mut Simulation) -> Result<Self, Violation> {
        let (nodes, catalog) = (Vec::from_iter(simulation.cluster.list_nodes()), read_catalog(simulation)?);
        Ok(Self { backup: take_disturbed_backup(simulation, &nodes, catalog, |_| {})?, entries: BTreeMap::new() })
    }

    /// Adds the applied entries of the running nodes. Returns their highest clock.
    fn capture_entries(&mut self, simulation: &Simulation) -> Timestamp {
        for node in simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_node(node)) {
            for (&timeline, page) in &self.backup.pages {
                let history = node.replicator().copy_recent_history(timeline, 0, Timestamp(0), usize::MAX);
                let runs = history.iter().flat_map(|history| history.sealed_runs.iter().chain([&history.open_run]));
                for entry in runs.flat_map(|run| run.entries()) {
                    let (index, updates) = (entry.end.entry_index, fold_entries([entry], 0));
                    if let Some(clock) =
                        entry.clock.filter(|_| index > page.position.entry_index && !updates.is_empty())
                    {
                        self.entries.insert((timeline, index), ArchivedEntry { clock, updates });
                    }
                }
            }
        }
        self.entries.values().map(|entry| entry.clock).max().unwrap_or(self.backup.cut)
    }

    fn build_recovery(&self, cut: Timestamp, has_abort_writes: bool) -> Backup {
        let (mut backup, mut cut_rows, mut rows) = (self.backup.clone(), CutRows::default(), BTreeMap::new());
        for (&timeline, page) in &backup.pages {
            cut_rows.add_backup_rows(timeline, &decode_rows(page));
            rows.extend(decode_rows(page).into_iter().map(|(key, row)| ((timeline, key), row)));
        }
        for (&(timeline, _), entry) in self.entries.iter().filter(|(_, entry)| entry.clock <= cut) {
            cut_rows.add_updates(timeline, &entry.updates);
            for (key, update) in entry.updates.iter().cloned() {
                let row = rows.entry((timeline, key)).or_default();
                *row = update.into_row(|| Ok::<_, ()>(row.clone())).unwrap();
            }
        }
        let abort_writes = cut_rows.list_abort_writes().into_iter().filter(|_| has_abort_writes);
        rows.extend(abort_writes.map(|(timeline, key, row)| ((timeline, key), row)));
        rows.retain(|(timeline, key), row| {
            let is_map_row = *timeline == TimelineId::DIRECTORY && *key >= Key::new(KeySpace::Object);
            !(row.is_empty() || key.is_in(KeySpace::Mirror) || is_map_row)
        });
        for (timeline, page) in &mut backup.pages {
            let own_rows = rows.iter().filter(|((other, _), _)| other == timeline).map(|((_, key), row)| (key, row));
            page.rows = postcard::to_stdvec(&Vec::from_iter(own_rows)).unwrap().into();
        }
        backup.cut = cut;
        backup
    }

    /// Recovers to each entry from `first_cut` on, and checks the length of register `index` in each of `timelines`.
    fn expect_length(&self, first_cut: Timestamp, timelines: [TimelineId; 2], index: u8, expected: u32) -> TestResult {
        let cuts = Vec::from_iter(self.entries.values().map(|entry| entry.clock).filter(|&clock| clock >= first_cut));
        assert!(cuts.len() > 1, "cuts={cuts:?}");
        for cut in cuts {
            assert_eq!(
                restore_lengths(self.build_recovery(cut, true), timelines, index)?,
                [expected; 2],
                "cut={cut:?}"
            );
        }
        Ok(())
    }

    /// Returns true if some cut commits the append to register `index` unless the recovery aborts it.
    fn needs_abort_writes(&self, timelines: [TimelineId; 2], index: u8) -> bool {
        let mut recoveries = self.entries.values().map(|entry| self.build_recovery(entry.clock, false));
        recoveries.any(|recovery| restore_lengths(recovery, timelines, index).unwrap() == [1; 2])
    }
}

fn restore_lengths(recovery: Backup, timelines: [TimelineId; 2], index: u8) -> Result<[u32; 2], Violation> {
    let mut restored = restore_backup(2, recovery)?;
    restored.run_for(Duration::from_secs(3))?;
    let lengths = timelines.map(|timeline| get_length(&mut restored, timeline, index).unwrap());
    assert_eq!(sum_reports(&restored, None, |report| report.prepared_count), 0);
    Ok(lengths)
}

/// One participant logs its acceptance and fails. The other loses its own, and aborts with the witness.
#[test]
fn no_cut_commits_an_attempt_that_the_cluster_aborts_later() -> TestResult {
    let (timelines, mut needs_abort_writes) = (get_parties(PURCHASE), false);
    for root in timelines {
        let mut simulation = start_separated_cluster()?;
        let mut archive = Archive::start(&mut simulation)?;
        let [accepting_nodes, aborting_nodes] = timelines.map(|timeline| get_replicas(&simulation, timeline));
        let failing_leader = simulation.find_leader(timelines[1])?;
        accepting_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, true));
        simulation.submit_call(root, timelines.map(|timeline| append(timeline, PURCHASE)).into());
        simulation.run_for(Duration::from_millis(15))?;
        aborting_nodes.iter().for_each(|&node| simulation.cluster.network.block_link(failing_leader, node));
        accepting_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, false));
        simulation.run_for(Duration::from_millis(15))?;
        archive.capture_entries(&simulation);
        assert!(
            archive.entries.values().flat_map(|entry| &entry.updates).any(|(key, _)| key.is_in(KeySpace::Acceptor))
        );
        accepting_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::Process));
        simulation.cluster.crash_node(failing_leader, Crash::Process);
        simulation.run_for(Duration::from_secs(3))?;
        assert_eq!(get_length(&mut simulation, timelines[1], PURCHASE)?, 0);
        archive.capture_entries(&simulation);
        needs_abort_writes |= archive.needs_abort_writes(timelines, PURCHASE);
        archive.expect_length(Timestamp(0), timelines, PURCHASE, 0)?;
    }
    assert!(needs_abort_writes);
    Ok(())
}

#[test]
fn no_cut_commits_a_batch_that_the_cluster_discards_later() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let (mut archive, hot_nodes) = (Archive::start(&mut simulation)?, get_replicas(&simulation, HOT));
    submit_purchase(&mut simulation, PURCHASE, Duration::ZERO, Vec::new());
    wait_for_batch(&mut simulation)?;
    for other in simulation.cluster.list_nodes().filter(|node| !hot_nodes.contains(node)) {
        hot_nodes.iter().for_each(|&replica| simulation.cluster.network.block_link(replica, other));
    }
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(sum_reports(&simulation, None, |report| report.refused_batches_total), 1);
    archive.capture_entries(&simulation);
    assert!(archive.needs_abort_writes(get_parties(PURCHASE), PURCHASE));
    archive.expect_length(Timestamp(0), get_parties(PURCHASE), PURCHASE, 0)
}

/// Cuts the power at the answer, so that a recovery with higher ballots applies the commit.
fn check_acknowledged_call(
    mut simulation: Simulation,
    mut archive: Archive,
    timelines: [TimelineId; 2],
    index: u8,
) -> TestResult {
    let answer_clock = archive.capture_entries(&simulation);
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
        simulation.cluster.start_node(node);
    }
    simulation.run_for(Duration::from_secs(5))?;
    archive.capture_entries(&simulation);
    archive.expect_length(answer_clock, timelines, index, 1)
}

#[test]
fn every_cut_after_its_answer_commits_an_attempt() -> TestResult {
    let mut simulation = start_cluster()?;
    let archive = Archive::start(&mut simulation)?;
    let (_, task) = submit_transfer(&mut simulation);
    expect_commit(&mut simulation, task)?;
    check_acknowledged_call(simulation, archive, [A, B], 0)
}

#[test]
fn every_cut_after_its_answer_commits_a_batch() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let archive = Archive::start(&mut simulation)?;
    let task = submit_purchase(&mut simulation, PURCHASE, Duration::ZERO, Vec::new());
    wait_for_batch(&mut simulation)?;
    expect_commit(&mut simulation, task)?;
    check_acknowledged_call(simulation, archive, get_parties(PURCHASE), PURCHASE)
}
