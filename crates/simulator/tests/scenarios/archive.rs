//! Point-in-time recoveries from an archive that ends at their cut.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{Key, KeySpace, RowUpdate, TimelineId, Timestamp, client::ResponseBody};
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

    fn build_recovery(&self, cut: Timestamp) -> Backup {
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
        rows.extend(cut_rows.list_abort_writes().into_iter().map(|(timeline, key, row)| ((timeline, key), row)));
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
            let mut restored = restore_backup(2, self.build_recovery(cut))?;
            restored.run_for(Duration::from_secs(3))?;
            let lengths = timelines.map(|timeline| get_length(&mut restored, timeline, index).unwrap());
            assert_eq!(lengths, [expected; 2], "cut={cut:?}");
            assert_eq!(sum_reports(&restored, None, |report| report.prepared_count), 0);
        }
        Ok(())
    }
}

/// The root's acceptance is lost, while that of `A` is logged. The root's successor aborts with the witness.
#[test]
fn no_cut_commits_an_attempt_that_the_cluster_aborts_later() -> TestResult {
    let mut aborted_count = 0;
    for delay_us in (0..4000).step_by(100) {
        let mut simulation = start_cluster()?;
        let (root_leader, other_leader) = (simulation.find_leader(B)?, simulation.find_leader(A)?);
        let mut archive = Archive::start(&mut simulation)?;
        let (program, _) = simulation.submit_call(B, vec![append(A, 0), append(B, 0)]);
        simulation.run_for(Duration::from_micros(delay_us))?;
        let followers = get_replicas(&simulation, B);
        followers.iter().for_each(|&node| simulation.cluster.network.block_link(root_leader, node));
        simulation.run_for(Duration::from_millis(5))?;
        simulation.cluster.crash_node(root_leader, Crash::Process);
        for node in followers.into_iter().chain([get_replicas(&simulation, TimelineId::DIRECTORY)[0]]) {
            simulation.cluster.network.block_link(other_leader, node);
        }
        let task = simulation.clients.submit_outcome_request(simulation.time(), program);
        let is_aborted = simulation.wait_for_task(task, TIMEOUT)? == ResponseBody::Outcome { is_committed: false };
        archive.capture_entries(&simulation);
        let mut updates = archive.entries.range((A, 0)..=(A, u64::MAX)).flat_map(|(_, entry)| &entry.updates);
        let has_accepted = |(key, update): &(Key, RowUpdate)| key.is_in(KeySpace::Acceptor) && !update.is_deletion();
        if is_aborted && updates.any(has_accepted) {
            aborted_count += 1;
            archive.expect_length(Timestamp(0), [A, B], 0, 0)?;
        }
    }
    assert!(aborted_count > 0);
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
