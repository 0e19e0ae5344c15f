//! The cut of a backup, under skewed clocks, a noisy network and a crash. Real processes on one machine share a clock,
//! so only these runs test that the clocks in entries and messages make the cut consistent.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use rand::Rng;
use serde::de::DeserializeOwned;
use vatline_directory::RestoredMap;
use vatline_model::{
    Key, KeySpace, NodeId, Row, TimelineId, TimelineSet, Timestamp,
    admin::{
        AdminRequest,
        backup::{BACKUP_PROTOCOL_VERSION, BackupId, BackupRequest, CutState, CutStatus, PinnedReplica, RowPage},
        directory::{Catalog, ClusterStatus, DirectoryRequest},
    },
    client::ResponseBody,
    decode_counter, encode_counter,
};
use vatline_replication::RestoredReplicas;
use vatline_simulator::{
    Simulation,
    application::create_script_engine,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::{ClusterOptions, Crash, DataDirectory, Noise, WALL_CLOCK_ORIGIN, get_member},
    migration::{Code, MigrationSimulation},
    workload::Step,
};
use vatline_storage::{Checkpoint, LogSequence};
use vatline_transaction::{
    CommittedTurns, PreparedTurn, decide_salvaged_attempts, decode_prepared_turns, recover_lost_batches,
    remove_branches_after_gaps,
};

use crate::{
    stream_faults::{get_replicas, start_separated_cluster, submit_calls, submit_purchases, wait_for_batch},
    streams::{HOT, get_buyer, get_first_leader, get_parties, submit_purchase},
    support::*,
};

const ID: BackupId = BackupId(1);
/// Pair `n` appends to object `n` of both timelines: in one transaction, or by a message if the flag is set.
const PAIRS: [(TimelineId, TimelineId, bool); 6] =
    [(A, B, false), (B, C, false), (C, A, false), (B, A, true), (C, B, true), (A, C, true)];

type Rows = Vec<(Key, Row)>;

#[derive(Clone)]
pub struct Backup {
    pub cut: Timestamp,
    catalog: Catalog,
    pub pages: BTreeMap<TimelineId, RowPage>,
    /// Whether the hold was complete, and no replica is late. The cut must be consistent in any case.
    is_ordered: bool,
}

/// Returns `None` if `node` is down or refuses.
fn ask_node<Reply: DeserializeOwned>(
    simulation: &mut Simulation,
    node: NodeId,
    request: BackupRequest,
) -> Result<Option<Reply>, Violation> {
    if simulation.cluster.get_report(node).is_none() {
        return Ok(None);
    }
    let task = simulation.submit_admin(Route::Node(node), &AdminRequest::Backup(request));
    Ok(match simulation.wait_for_task(task, TIMEOUT)? {
        ResponseBody::Admin(json) => Some(serde_json::from_str(&json).unwrap()),
        _ => None,
    })
}

/// Returns the calls of each pair.
fn submit_load(simulation: &mut Simulation) -> Vec<Vec<TaskId>> {
    let mut tasks = vec![Vec::new(); PAIRS.len()];
    for _ in 0..300 {
        let index = simulation.rng.random_range(0..PAIRS.len());
        let (root, other, is_message) = PAIRS[index];
        let mut step = append(other, index as u8);
        if is_message {
            let handler = simulation.generator.create_program(vec![step]);
            step = Step::Send { sender: get_field(root, index as u8).object, destination: other, delay_ms: 0, handler };
        }
        let program = simulation.generator.create_program(vec![append(root, index as u8), step]);
        let time = simulation.time() + simulation.rng.random_range(Duration::ZERO..Duration::from_millis(400));
        tasks[index].push(simulation.clients.submit_call(&simulation.cluster, time, root, &program));
    }
    tasks
}

/// After each of the first requests, a wall clock may step, and one node may crash.
pub fn take_backup(simulation: &mut Simulation, catalog: Catalog) -> Result<Backup, Violation> {
    let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
    let mut steps_until_crash = simulation.rng.random_range(0..4 * nodes.len());
    let disturb_cluster = |simulation: &mut Simulation| {
        let node = nodes[simulation.rng.random_range(0..nodes.len())];
        let skew = simulation.rng.random_range(Duration::ZERO..Duration::from_millis(300));
        simulation.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN + skew);
        steps_until_crash = steps_until_crash.wrapping_sub(1);
        if steps_until_crash == 0 {
            simulation.cluster.crash_node(node, Crash::Process);
        }
    };
    take_disturbed_backup(simulation, &nodes, catalog, disturb_cluster)
}

pub fn take_disturbed_backup(
    simulation: &mut Simulation,
    reachable_nodes: &[NodeId],
    catalog: Catalog,
    mut disturb_cluster: impl FnMut(&mut Simulation),
) -> Result<Backup, Violation> {
    let mut broadcast = |nodes: &[NodeId], request: BackupRequest| {
        let mut replies = BTreeMap::<_, serde_json::Value>::new();
        for &node in nodes {
            replies.extend(ask_node(simulation, node, request.clone())?.map(|reply| (node, reply)));
            disturb_cluster(simulation);
        }
        Ok::<_, Violation>(replies)
    };
    let request = BackupRequest::Begin { id: ID, protocol_version: BACKUP_PROTOCOL_VERSION };
    let nodes: Vec<_> = broadcast(reachable_nodes, request)?.into_keys().collect();
    let clocks = broadcast(&nodes, BackupRequest::Hold { id: ID, nodes: nodes.clone(), timeout_ms: 400 })?;
    let cut = Timestamp(clocks.values().filter_map(serde_json::Value::as_u64).max().unwrap());
    broadcast(&nodes, BackupRequest::SetCut { id: ID, cut })?;
    let mut is_ordered = broadcast(&nodes, BackupRequest::Release { id: ID })?.len() == nodes.len();
    let (mut pages, deadline) = (BTreeMap::new(), simulation.time() + TIMEOUT);
    let mut sealed_timelines = BTreeSet::new();
    while sealed_timelines.len() < catalog.timelines.len() {
        assert!(simulation.time() < deadline, "only sealed_count={} timelines", sealed_timelines.len());
        let mut is_late = BTreeMap::new();
        for &node in &nodes {
            let replicas: Option<Vec<_>> = ask_node(
                simulation,
                node,
                BackupRequest::Seal { id: ID, timelines: TimelineSet::from_range(0..4096), lost_timelines: Vec::new() },
            )?;
            for PinnedReplica { timeline, state, .. } in replicas.unwrap_or_default() {
                *is_late.entry(timeline).or_insert(true) &= state == CutState::Late;
                if matches!(state, CutState::Sealed | CutState::Empty | CutState::Late) {
                    let request = BackupRequest::ReadRows {
                        id: ID,
                        timeline,
                        start: Bytes::new(),
                        is_salvage: false,
                        includes_mirror: false,
                        idle_index: None,
                        offset: 0,
                    };
                    let page: RowPage = ask_node(simulation, node, request)?.expect("a sealed replica answers");
                    assert!(page.is_last && (state != CutState::Empty || *page.rows == [0]));
                    assert_eq!(*pages.entry(timeline).or_insert_with(|| page.clone()), page, "replicas differ");
                    sealed_timelines.extend((state != CutState::Late).then_some(timeline));
                }
            }
            disturb_cluster(simulation);
        }
        for (timeline, _) in is_late.into_iter().filter(|(_, is_late)| *is_late) {
            is_ordered &= !sealed_timelines.insert(timeline);
        }
        simulation.run_for(Duration::from_millis(20))?;
    }
    Ok(Backup { cut, catalog, pages, is_ordered })
}

pub fn read_catalog(simulation: &mut Simulation) -> Result<Catalog, Violation> {
    let request = DirectoryRequest::ReadCatalog { first_timeline: TimelineId::DIRECTORY, is_cached: false };
    simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(request))
}

pub fn decode_rows(page: &RowPage) -> Vec<(Key, Row)> {
    postcard::from_bytes(&page.rows).unwrap()
}

/// The new cluster's wall clocks are behind the cut.
pub fn restore_backup(seed: u64, backup: Backup) -> Result<Simulation, Violation> {
    restore_backup_into(create_empty_cluster(seed), seed, backup)
}

pub fn restore_backup_into(simulation: Simulation, seed: u64, backup: Backup) -> Result<Simulation, Violation> {
    let mut simulation = restore_closed_cluster(simulation, seed, backup)?;
    open_cluster(&mut simulation)?;
    Ok(simulation)
}

fn open_cluster(simulation: &mut Simulation) -> TestResult {
    let status: ClusterStatus =
        simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(DirectoryRequest::OpenCluster))?;
    assert!(!status.is_closed);
    Ok(())
}

fn create_empty_cluster(seed: u64) -> Simulation {
    Simulation::new(seed, ClusterOptions::new(1 + seed as u32 % 6))
}

fn restore_closed_cluster(mut simulation: Simulation, seed: u64, backup: Backup) -> Result<Simulation, Violation> {
    let Backup { cut, catalog, pages, .. } = backup;
    let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
    let members: Vec<_> = nodes.iter().copied().map(get_member).collect();
    let replica_counts: Vec<_> = catalog.timelines.iter().map(|timeline| timeline.requested_replica_count).collect();
    let mut map = RestoredMap::new(&members, &replica_counts, catalog.code);
    map.close_cluster();
    let replicas = RestoredReplicas::new(nodes.iter().copied(), cut, seed);
    nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    for &node in &nodes {
        let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
        let timelines = (0..map.get_timeline_count()).map(TimelineId);
        for timeline in timelines.filter(|&timeline| map.get_replicas(timeline).contains(&node)) {
            let page = pages.get(&timeline);
            let mut rows = page.map(decode_rows).unwrap_or_default();
            assert!(!rows.iter().any(|(key, _)| key.is_in(KeySpace::Mirror)), "the backup has the copy of a stream");
            if timeline == TimelineId::DIRECTORY {
                assert!(rows.iter().all(|(key, _)| *key < Key::new(KeySpace::Object)), "the backup has the old map");
                rows.extend(map.encode_rows(|_| false));
            }
            rows.into_iter().for_each(|(key, row)| checkpoint.write_row(timeline, key, row));
            let position = page.map(|page| page.position).unwrap_or_default();
            replicas.write_replica(&mut checkpoint, (node, timeline), map.get_replicas(timeline), position);
        }
        replicas.write_node(&mut checkpoint, node, &map.encode_node_values());
        simulation.cluster.get_machine(node).data_directory = DataDirectory::from_checkpoint(seed, checkpoint);
        simulation.cluster.start_node(node);
    }
    simulation.read_placement()?;
    Ok(simulation)
}

/// Returns the number of recovery ballots after the restore.
fn check_backup(seed: u64) -> Result<u64, Violation> {
    let mut options = ClusterOptions::new(3 + seed as u32 % 4);
    options.settings.replication.checkpoint_bytes = 1 << (12 + seed % 9);
    let mut simulation = Simulation::new(seed, options);
    simulation.deploy(3)?;
    simulation.run_for(Duration::from_secs(2))?;
    let catalog = read_catalog(&mut simulation)?;
    if seed.is_multiple_of(3) {
        simulation.cluster.network.noise = Noise { loss: 0.005, duplication: 0.02, lateness: 0.02 };
    }
    let tasks = submit_load(&mut simulation);
    let delay = simulation.rng.random_range(Duration::ZERO..Duration::from_millis(300));
    simulation.run_for(delay)?;
    let is_committed = |task: &&TaskId| {
        matches!(simulation.clients.get_task(**task).result, Some((_, ResponseBody::Committed { .. })))
    };
    let acknowledged_counts: Vec<_> = tasks.iter().map(|tasks| tasks.iter().filter(is_committed).count()).collect();

    let mut restored =
        restore_closed_cluster(create_empty_cluster(seed), seed, take_backup(&mut simulation, catalog)?)?;
    for node in restored.cluster.list_nodes().take(seed as usize / 6 % 4) {
        restored.run_for(Duration::from_secs(2))?;
        assert_eq!(sum_reports(&restored, None, |report| report.messages_delivered_total), 0, "seed={seed}");
        restored.cluster.crash_node(node, Crash::PowerLoss);
        restored.cluster.start_node(node);
    }
    open_cluster(&mut restored)?;
    restored.run_for(TIMEOUT)?;
    assert_eq!(sum_reports(&restored, None, |report| report.prepared_count + report.undelivered_message_count), 0);
    for (index, ((root, other, _), acknowledged_count)) in PAIRS.into_iter().zip(acknowledged_counts).enumerate() {
        let lengths = [get_length(&mut restored, root, index as u8)?, get_length(&mut restored, other, index as u8)?];
        assert!(
            lengths[0] == lengths[1] && lengths[0] as usize >= acknowledged_count,
            "seed={seed}, pair={index}, lengths={lengths:?}, acknowledged_count={acknowledged_count}"
        );
    }
    Ok(sum_reports(&restored, None, |report| report.recoveries_total))
}

/// `BACKUP_SEED_COUNT` raises the number of seeds.
#[test]
fn a_restored_cut_has_whole_transactions_and_every_acknowledged_one() {
    let seed_count = std::env::var("BACKUP_SEED_COUNT").map_or(60, |text| text.parse().unwrap());
    let check_seed = |seed| check_backup(seed).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
    assert!((0..seed_count).map(check_seed).sum::<u64>() > 0, "no cut had a prepared attempt");
}

/// Returns the answer of the leader of each timeline that has prepared rows in the cut.
fn read_statuses(
    simulation: &mut Simulation,
    backup: &Backup,
) -> Result<BTreeMap<TimelineId, Option<CutStatus>>, Violation> {
    let mut statuses = BTreeMap::new();
    for node in simulation.cluster.list_nodes() {
        let replicas: Option<Vec<PinnedReplica>> = ask_node(
            simulation,
            node,
            BackupRequest::Seal { id: ID, timelines: TimelineSet::from_range(0..4096), lost_timelines: Vec::new() },
        )?;
        statuses.extend(replicas.into_iter().flatten().filter_map(|replica| Some((replica.timeline, replica.status?))));
    }
    let is_prepared = |page: &RowPage| decode_rows(page).iter().any(|(key, _)| key.is_in(KeySpace::Prepared));
    let prepared = backup.pages.iter().filter(|(_, page)| is_prepared(page));
    Ok(prepared.map(|(timeline, _)| (*timeline, statuses.get(timeline).copied())).collect())
}

#[test]
fn no_leader_vouches_for_a_cut_whose_restore_commits_an_aborted_call() {
    let (reverted_count, silent_count) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
    for is_leader_killed in [false, true] {
        let submit = |simulation: &mut Simulation| simulation.submit_call(B, vec![append(A, 0), append(B, 0)]);
        sweep_frames(submit, |simulation, &Interruption { program, task: call, .. }| {
            // A second attempt must not precede the request for the outcome.
            simulation.clients.postpone_retry(call, simulation.time() + Duration::from_secs(5));
            let (root_leader, other_leader) = (simulation.find_leader(B)?, simulation.find_leader(A)?);
            // The root's last entry is lost, while its messages to `A` arrive. Its successor recovers without `A`.
            let (followers, witness) =
                (simulation.clients.placement[B.0 as usize].clone(), simulation.clients.placement[0][0]);
            followers.iter().for_each(|&node| simulation.cluster.network.block_link(root_leader, node));
            simulation.run_for(Duration::from_millis(5))?;
            simulation.cluster.crash_node(root_leader, Crash::Process);
            followers
                .iter()
                .chain([&witness])
                .for_each(|&node| simulation.cluster.network.block_link(other_leader, node));
            let task = simulation.clients.submit_outcome_request(simulation.time(), program);
            let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
            // The catalog is that of an equal cluster, because the directory may have no leader now.
            let backup = take_disturbed_backup(simulation, &nodes, read_catalog(&mut start_cluster()?)?, |_| {})?;
            let outcome = simulation.wait_for_task(task, TIMEOUT)?;
            simulation.cluster.network.heal();
            simulation.run_for(Duration::from_secs(2))?;
            if is_leader_killed {
                let leader = simulation.find_leader(A)?;
                simulation.cluster.start_node(root_leader);
                simulation.run_for(Duration::from_secs(1))?;
                simulation.cluster.crash_node(leader, Crash::Process);
                simulation.run_for(Duration::from_secs(3))?;
            }

            let statuses = read_statuses(simulation, &backup)?;
            assert!(statuses.values().all(|status| *status != Some(CutStatus::Undecided)));
            let mut restored = restore_backup(2, backup.clone())?;
            restored.run_for(Duration::from_secs(3))?;
            if get_length(&mut restored, A, 0)? == 1 && outcome == (ResponseBody::Outcome { is_committed: false }) {
                assert_ne!(statuses[&A], Some(CutStatus::Decided));
                let is_reverted = statuses[&A] == Some(CutStatus::Reverted);
                assert!(is_reverted || is_leader_killed, "statuses={statuses:?}");
                if is_reverted { &reverted_count } else { &silent_count }.update(|count| count + 1);
            }
            Ok(())
        });
    }
    assert!(reverted_count.get() > 0 && silent_count.get() > 0, "counts={:?}", [reverted_count, silent_count]);
}

#[test]
fn restore_commits_no_aborted_call_unreported_after_a_power_loss_at_any_frame() {
    sweep_frames(submit_transfer, |simulation, &Interruption { program, sender, .. }| {
        simulation.cluster.crash_node(sender, Crash::PowerLoss);
        let task = simulation.clients.submit_outcome_request(simulation.time(), program);
        let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
        let backup = take_disturbed_backup(simulation, &nodes, read_catalog(&mut start_cluster()?)?, |_| {})?;
        let outcome = simulation.wait_for_task(task, TIMEOUT)?;
        simulation.run_for(Duration::from_secs(2))?;

        let statuses = read_statuses(simulation, &backup)?;
        let has_status = |expected| statuses.values().any(|status| *status == Some(expected));
        assert!(!has_status(CutStatus::Undecided), "statuses={statuses:?}");
        let mut restored = restore_backup(2, backup)?;
        restored.run_for(Duration::from_secs(3))?;
        let length = get_length(&mut restored, B, 0)?;
        println!("outcome={outcome:?} length={length} statuses={statuses:?}");
        assert_eq!(get_length(&mut restored, A, 0)?, length);
        if length == 1 && outcome == (ResponseBody::Outcome { is_committed: false }) {
            assert!(has_status(CutStatus::Reverted), "statuses={statuses:?}");
        }
        Ok(())
    });
}

/// Cuts the replicas of `HOT` off from the other nodes while a purchase is in a pending batch.
fn take_backup_with_pending_batch(simulation: &mut Simulation) -> Result<Backup, Violation> {
    let (nodes, catalog): (Vec<_>, _) = (simulation.cluster.list_nodes().collect(), read_catalog(simulation)?);
    let hot_nodes = get_replicas(simulation, HOT);
    submit_purchase(simulation, 0, Duration::ZERO, Vec::new());
    wait_for_batch(simulation)?;
    for &other in nodes.iter().filter(|node| !hot_nodes.contains(node)) {
        hot_nodes.iter().for_each(|&replica| simulation.cluster.network.block_link(replica, other));
    }
    take_disturbed_backup(simulation, &nodes, catalog, |_| {})
}

/// The cut has a pending batch and no closure, so a restore would commit the batch.
#[test]
fn no_leader_vouches_for_a_cut_with_a_batch_that_is_discarded_later() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let hot_nodes = get_replicas(&simulation, HOT);
    let backup = take_backup_with_pending_batch(&mut simulation)?;
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(sum_reports(&simulation, None, |report| report.refused_batches_total), 1);
    assert_eq!(read_statuses(&mut simulation, &backup)?[&HOT], Some(CutStatus::Reverted));
    simulation.cluster.crash_node(hot_nodes[0], Crash::Process);
    simulation.cluster.start_node(hot_nodes[0]);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(read_statuses(&mut simulation, &backup)?[&HOT], None);
    Ok(())
}

#[test]
fn leaders_vouch_for_a_cut_under_conflicts_without_faults() -> TestResult {
    for delay_ms in 1..20 {
        let mut simulation = start_cluster()?;
        let (nodes, catalog): (Vec<_>, _) = (simulation.cluster.list_nodes().collect(), read_catalog(&mut simulation)?);
        for (index, root) in (0..90).zip([A, B].into_iter().cycle()) {
            let program = simulation.generator.create_program(vec![append(root, index), append(C, index / 2)]);
            let time = simulation.time() + Duration::from_micros(300) * index.into();
            simulation.clients.submit_call(&simulation.cluster, time, root, &program);
        }
        simulation.run_for(Duration::from_millis(delay_ms))?;
        let backup = take_disturbed_backup(&mut simulation, &nodes, catalog, |_| {})?;
        simulation.run_for(Duration::from_secs(1))?;
        let statuses = read_statuses(&mut simulation, &backup)?;
        let is_decided = statuses.values().all(|status| *status == Some(CutStatus::Decided));
        assert!(backup.is_ordered && is_decided && !statuses.is_empty(), "delay_ms={delay_ms}, statuses={statuses:?}");
    }
    Ok(())
}

/// One client alternates between `A`, whose leader's clock is ahead, and `B`. The command may not reach either leader.
#[test]
fn an_ordered_cut_has_no_call_without_one_that_was_acknowledged_before_it_began() -> TestResult {
    for (unreachable_timeline, delay_ms) in [None, Some(A), Some(B)].into_iter().flat_map(|id| [(id, 3), (id, 10)]) {
        let mut simulation = start_cluster()?;
        let (catalog, fast_node) = (read_catalog(&mut simulation)?, simulation.find_leader(A)?);
        let unreachable_node = unreachable_timeline.map(|timeline| simulation.find_leader(timeline)).transpose()?;
        let nodes: Vec<_> = simulation.cluster.list_nodes().filter(|node| Some(*node) != unreachable_node).collect();
        simulation.set_wall_clock_origin(fast_node, WALL_CLOCK_ORIGIN + Duration::from_millis(200));
        let (mut call_count, mut step_count, mut task) = (0, 0, None);
        let run_client = |simulation: &mut Simulation| {
            for _ in 0..delay_ms {
                if task.is_none_or(|task| simulation.clients.get_task(task).result.is_some()) {
                    let root = [A, B][call_count % 2];
                    (call_count, task) = (call_count + 1, Some(simulation.submit_call(root, vec![append(root, 0)]).1));
                }
                simulation.run_for(Duration::from_millis(1)).unwrap();
            }
            step_count += 1;
            // Its idle timelines are sealed only by their next leaders.
            if let Some(node) = unreachable_node.filter(|_| step_count == 5 * nodes.len()) {
                simulation.cluster.crash_node(node, Crash::Process);
            }
        };
        let backup = take_disturbed_backup(&mut simulation, &nodes, catalog, run_client)?;
        assert!(backup.is_ordered || unreachable_timeline == Some(B), "{unreachable_timeline:?}, delay_ms={delay_ms}");
        if backup.is_ordered {
            let mut restored = restore_backup(2, backup)?;
            let lengths = [get_length(&mut restored, A, 0)?, get_length(&mut restored, B, 0)?];
            assert!(
                lengths[1] > 0 && (lengths[1]..=lengths[1] + 1).contains(&lengths[0]),
                "unreachable_timeline={unreachable_timeline:?}, delay_ms={delay_ms}, lengths={lengths:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn the_backup_command_of_an_earlier_release_is_refused() -> TestResult {
    let mut simulation = start_cluster()?;
    let request = serde_json::from_str(r#"{"backup": {"begin": {"id": 1}}}"#).unwrap();
    let task = simulation.submit_admin(Route::AnyNode, &request);
    let body = simulation.wait_for_task(task, TIMEOUT)?;
    assert!(
        matches!(&body, ResponseBody::Refused(failure) if failure.message.contains("same binary")),
        "body={body:?}"
    );
    Ok(())
}

/// Returns the prepared turns of each timeline that has some.
fn list_prepared_turns(backup: &Backup) -> BTreeMap<TimelineId, Vec<PreparedTurn>> {
    let turns = backup.pages.iter().map(|(timeline, page)| (*timeline, decode_prepared_turns(&decode_rows(page))));
    turns.filter(|(_, turns)| !turns.is_empty()).collect()
}

/// Checks that the first transaction of `timeline` is prepared in exactly the timelines that its root names.
fn check_prepared_transaction(prepared: &BTreeMap<TimelineId, Vec<PreparedTurn>>, timeline: TimelineId) {
    let tag = prepared[&timeline][0].tag;
    let (timelines, turns): (Vec<_>, Vec<_>) =
        prepared.iter().filter_map(|(id, turns)| Some((*id, turns.iter().find(|turn| turn.tag == tag)?))).unzip();
    assert!(timelines.len() > 1 && turns.iter().any(|turn| turn.known_participants == timelines), "{prepared:?}");
}

#[test]
fn the_rows_of_a_cut_name_its_prepared_attempt() -> TestResult {
    let mut has_accepted = Vec::new();
    for call_step in 0..16 {
        let mut simulation = start_cluster()?;
        let (nodes, catalog): (Vec<_>, _) = (simulation.cluster.list_nodes().collect(), read_catalog(&mut simulation)?);
        let mut steps = 0..;
        let backup = take_disturbed_backup(&mut simulation, &nodes, catalog, |simulation| {
            if steps.next() == Some(call_step) {
                simulation.submit_call(A, vec![append(A, 0), append(B, 0)]);
            }
        })?;
        let has_prepared_row =
            |timeline| decode_rows(&backup.pages[&timeline]).iter().any(|(key, _)| key.is_in(KeySpace::Prepared));
        let prepared = list_prepared_turns(&backup);
        assert_eq!([A, B].map(|timeline| prepared.contains_key(&timeline)), [A, B].map(has_prepared_row));
        if prepared.len() == 2 {
            check_prepared_transaction(&prepared, A);
        }
        has_accepted.extend(prepared.values().flatten().map(|turn| turn.accepted_commit.is_some()));
    }
    assert!(has_accepted.contains(&true) && has_accepted.contains(&false), "has_accepted={has_accepted:?}");
    Ok(())
}

#[test]
fn the_rows_of_a_cut_name_its_pending_batch_and_branches() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let prepared = list_prepared_turns(&take_backup_with_pending_batch(&mut simulation)?);
    assert!(prepared.contains_key(&HOT), "{prepared:?}");
    check_prepared_transaction(&prepared, HOT);
    Ok(())
}

/// What one participant has of an attempt in a salvage.
#[derive(Clone, Copy, Debug, PartialEq)]
enum ParticipantState {
    /// Salvaged from before its vote.
    Unprepared,
    /// Salvaged from before its acceptance.
    Prepared,
    Accepted,
    /// Not salvaged. It has applied an abort, and has deleted its record.
    Aborted,
}

/// The states of `A`, `B` and `C`, of which none has committed the attempt.
struct SalvagedStates([ParticipantState; 3]);

impl CommittedTurns for SalvagedStates {
    fn has_commit(&self, _: [u8; 8], _: Timestamp) -> bool {
        false
    }

    fn is_complete(&self, timeline: TimelineId, _: Timestamp) -> bool {
        [A, B, C].into_iter().zip(self.0).any(|pair| pair == (timeline, ParticipantState::Aborted))
    }
}

/// Returns a cut in which `A`, `B` and `C` have accepted the commit of a call whose root is `A`.
fn take_backup_with_accepted_commit() -> Result<Backup, Violation> {
    for (call_step, delay_us) in (0..16).flat_map(|step| (0..2000).step_by(250).map(move |delay_us| (step, delay_us))) {
        let mut simulation = start_cluster()?;
        let (nodes, catalog): (Vec<_>, _) = (simulation.cluster.list_nodes().collect(), read_catalog(&mut simulation)?);
        let mut steps = 0..;
        let backup = take_disturbed_backup(&mut simulation, &nodes, catalog, |simulation| {
            if steps.next() == Some(call_step) {
                simulation.submit_call(A, vec![append(A, 0), append(B, 0), append(C, 0)]);
                simulation.run_for(Duration::from_micros(delay_us)).unwrap();
            }
        })?;
        if list_prepared_turns(&backup).values().flatten().filter(|turn| turn.accepted_commit.is_some()).count() == 3 {
            return Ok(backup);
        }
    }
    panic!("no cut had three accepted commits");
}

#[test]
fn all_participants_of_a_salvaged_attempt_apply_one_decision() -> TestResult {
    use ParticipantState::*;
    let complete_backup = take_backup_with_accepted_commit()?;
    for (states, expected_lengths) in [
        ([Prepared, Aborted, Accepted], [0, 0, 0]),
        ([Unprepared, Aborted, Accepted], [0, 0, 0]),
        ([Unprepared, Prepared, Accepted], [0, 1, 1]),
        ([Prepared, Prepared, Accepted], [1, 1, 1]),
        ([Prepared, Accepted, Accepted], [1, 1, 1]),
        ([Prepared, Prepared, Prepared], [0, 0, 0]),
    ] {
        let mut backup = complete_backup.clone();
        let mut rows: Vec<_> = backup.pages.values().map(decode_rows).collect();
        for (timeline, state) in [A, B, C].into_iter().zip(states) {
            rows[timeline.0 as usize].retain(|(key, _)| match state {
                Accepted => true,
                Prepared => !key.is_in(KeySpace::Acceptor),
                Unprepared | Aborted => !key.is_in(KeySpace::Acceptor) && !key.is_in(KeySpace::Prepared),
            });
        }
        decide_salvaged_attempts(&mut rows, &SalvagedStates(states));
        for (page, rows) in backup.pages.values_mut().zip(&rows) {
            page.rows = postcard::to_stdvec(rows).unwrap().into();
        }
        for seed in 0..3 {
            let mut restored = restore_backup(seed, backup.clone())?;
            restored.run_for(TIMEOUT)?;
            let lengths = [A, B, C].map(|timeline| get_length(&mut restored, timeline, 0).unwrap());
            assert_eq!(lengths, expected_lengths, "states={states:?}, seed={seed}");
        }
    }
    Ok(())
}

#[test]
fn a_salvaged_sequencer_recovers_its_lost_batches_from_the_mirror() -> TestResult {
    let delays = (50_000..54_000).step_by(250).map(Duration::from_micros);
    let is_halved = delays.map(check_lost_batches).collect::<Result<Vec<_>, _>>()?;
    assert!(is_halved.contains(&true), "the lost batches halve no payment");
    Ok(())
}

/// Checks a salvage after `delay`, and returns whether it would have a partial payment without the recovered batches.
fn check_lost_batches(delay: Duration) -> Result<bool, Violation> {
    const PURCHASE_COUNT: u8 = 240;
    let mut simulation = start_separated_cluster()?;
    let (nodes, catalog): (Vec<_>, _) = (simulation.cluster.list_nodes().collect(), read_catalog(&mut simulation)?);
    submit_purchases(&mut simulation, PURCHASE_COUNT.into(), Duration::from_millis(1));
    simulation.run_for(delay)?;
    let backup = take_disturbed_backup(&mut simulation, &nodes, catalog, |_| {})?;
    let mut rows = Vec::new();
    for (&timeline, entry) in backup.pages.keys().zip(&backup.catalog.timelines) {
        let (start, offset) = (Bytes::new(), 0);
        let request = BackupRequest::ReadRows {
            id: ID,
            timeline,
            start,
            is_salvage: true,
            includes_mirror: true,
            idle_index: None,
            offset,
        };
        rows.push(decode_rows(&ask_node(&mut simulation, entry.replicas[0], request)?.unwrap()));
    }
    rows[HOT.0 as usize].retain(|(key, _)| !key.is_in(KeySpace::Stream) && !key.is_in(KeySpace::Prepared));
    let read_payments = |seed, added_rows: &[(Key, Row)]| {
        let mut salvage = backup.clone();
        salvage.pages.get_mut(&HOT).unwrap().rows =
            postcard::to_stdvec(&[&rows[HOT.0 as usize], added_rows].concat()).unwrap().into();
        let mut restored = restore_backup(seed, salvage).unwrap();
        restored.run_for(TIMEOUT).unwrap();
        assert_eq!(sum_reports(&restored, None, |report| report.prepared_count), 0);
        let read_lengths = |index| get_parties(index).map(|party| get_length(&mut restored, party, index).unwrap());
        Vec::from_iter((0..PURCHASE_COUNT).map(read_lengths))
    };
    assert!(recover_lost_batches(&rows, &[]).is_empty());
    let (unrecovered, added_rows) = (read_payments(0, &[]), recover_lost_batches(&rows, &[HOT]).remove(&HOT).unwrap());
    for seed in [0, 2] {
        let payments = read_payments(seed, &added_rows);
        assert!(payments.iter().all(|[payer, payee]| payer == payee), "seed={seed}, payments={payments:?}");
    }
    Ok(unrecovered.iter().any(|[payer, payee]| payer != payee))
}

/// Returns a salvage through `nodes`, and its rows with those of mirrors.
fn take_salvage(
    simulation: &mut Simulation,
    nodes: &[NodeId],
    catalog: Catalog,
) -> Result<(Backup, Vec<Rows>), Violation> {
    let mut broadcast = |request: BackupRequest| {
        let replies = nodes.iter().map(|&node| ask_node::<serde_json::Value>(simulation, node, request.clone()));
        replies.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()
    };
    broadcast(BackupRequest::Begin { id: ID, protocol_version: BACKUP_PROTOCOL_VERSION })?;
    let clocks = broadcast(BackupRequest::Hold { id: ID, nodes: nodes.to_vec(), timeout_ms: 400 })?;
    let cut = Timestamp(clocks.iter().filter_map(serde_json::Value::as_u64).max().unwrap());
    broadcast(BackupRequest::SetCut { id: ID, cut })?;
    let (mut pages, mut rows) = (BTreeMap::new(), Vec::new());
    for (timeline, entry) in (0..).map(TimelineId).zip(&catalog.timelines) {
        let node = *entry.replicas.iter().find(|node| nodes.contains(node)).unwrap();
        let (start, offset) = (Bytes::new(), 0);
        let request = BackupRequest::ReadRows {
            id: ID,
            timeline,
            start,
            is_salvage: true,
            includes_mirror: true,
            idle_index: None,
            offset,
        };
        let page: RowPage = ask_node(simulation, node, request)?.unwrap();
        assert!(page.is_last);
        rows.push(decode_rows(&page));
        pages.insert(timeline, page);
    }
    Ok((Backup { cut, catalog, pages, is_ordered: false }, rows))
}

/// Restores `salvage` with `rows`. Returns the length of register 100 in `vat`, and the sum of the next `call_count`.
fn count_restored_appends(seed: u64, salvage: &Backup, rows: &[Rows], vat: TimelineId, call_count: u8) -> (u32, u32) {
    let mut salvage = salvage.clone();
    for (page, rows) in salvage.pages.values_mut().zip(rows) {
        let rows = Vec::from_iter(rows.iter().filter(|(key, _)| !key.is_in(KeySpace::Mirror)));
        page.rows = postcard::to_stdvec(&rows).unwrap().into();
    }
    let mut restored = restore_backup(seed, salvage).unwrap();
    restored.run_for(TIMEOUT).unwrap();
    assert_eq!(sum_reports(&restored, None, |report| report.prepared_count), 0);
    let mut lengths = (0..=call_count).map(|index| get_length(&mut restored, vat, 100 + index).unwrap());
    (lengths.next().unwrap(), lengths.sum())
}

/// Returns `rows` without what lets a participant detect a lost predecessor: a column of each branch, and the last commits.
fn convert_branches_to_0_3_0(rows: &[Rows]) -> Vec<Rows> {
    let convert_row = |(key, row): &(Key, Row)| match key.get(17) {
        Some(1) if key.is_in(KeySpace::Prepared) => Some((key.clone(), Row::from_value(row.get_value().unwrap()))),
        Some(3) if key.is_in(KeySpace::StreamRecovery) => None,
        _ => Some((key.clone(), row.clone())),
    };
    rows.iter().map(|rows| rows.iter().filter_map(convert_row).collect()).collect()
}

/// Calls 1 and 3 wait for a stalled vat, and then share a batch. Call 2 commits between their votes, and the salvaged
/// replica ends before it. So the sequencer knows from the vote of call 3 that the predecessor of call 1 is applied.
#[test]
fn a_salvaged_vat_applies_no_branch_whose_lost_predecessor_a_later_vote_has_reported() -> TestResult {
    let (vat, stalled_vat, mut simulation) = (get_buyer(1), get_buyer(0), start_separated_cluster()?);
    let (catalog, replicas) = (read_catalog(&mut simulation)?, get_replicas(&simulation, vat));
    let run_call = |simulation: &mut Simulation, index: u8| {
        let mut steps = vec![append(HOT, 0), append(vat, 100), append(vat, 100 + index)];
        steps.extend((index != 2).then(|| append(stalled_vat, 100 + index)));
        let task = submit_calls(simulation, 1, Duration::ZERO, |_| (vat, steps.clone()))[0];
        simulation.run_for(Duration::from_millis(15)).map(|()| task)
    };
    let stalled_nodes = get_replicas(&simulation, stalled_vat);
    stalled_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, true));
    run_call(&mut simulation, 1)?;
    // The leader may have sent the vote of call 1 to only one follower.
    let followers = simulation.describe_replicas(vat, &replicas[1..])?;
    let survivor = if followers[0].last_index > followers[1].last_index { replicas[1] } else { replicas[2] };
    let lost_nodes: Vec<_> = replicas.iter().copied().filter(|&node| node != survivor).collect();
    lost_nodes.iter().for_each(|&node| simulation.cluster.network.block_link(node, survivor));
    let task = run_call(&mut simulation, 2)?;
    expect_commit(&mut simulation, task)?;
    run_call(&mut simulation, 3)?;
    let sequencer = get_first_leader(&simulation, HOT);
    simulation.cluster.set_paused(sequencer, true);
    stalled_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, false));
    simulation.run_for(Duration::from_millis(30))?;
    simulation.cluster.set_paused(sequencer, false);
    wait_for_batch(&mut simulation)?;
    lost_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::Process));
    simulation.run_for(Duration::from_secs(3))?;
    let nodes: Vec<_> = simulation.cluster.list_nodes().filter(|node| !lost_nodes.contains(node)).collect();
    let (salvage, mut rows) = take_salvage(&mut simulation, &nodes, catalog)?;
    let old_rows = convert_branches_to_0_3_0(&rows);
    assert_eq!(count_restored_appends(0, &salvage, &old_rows, vat, 3), (2, 1), "call 1 does not follow a gap");
    // An accepted rollback removes no branch.
    assert_eq!(count_restored_appends(0, &salvage, &rows, vat, 3), (0, 0));
    remove_branches_after_gaps(&mut rows, &[(vat, Timestamp::default())].into());
    assert_eq!(count_restored_appends(0, &salvage, &rows, vat, 3), (0, 0));
    Ok(())
}

/// Each call appends to one shared register of the salvaged vat, and to one of its own there.
#[test]
fn a_salvaged_vat_applies_no_commit_of_a_stream_without_its_predecessors() -> TestResult {
    const CALL_COUNT: u8 = 120;
    let (vat, mut inconsistent_count, mut kept_count) = (get_buyer(1), 0, 0);
    for (delay_us, lag_us) in (4000..16_000).step_by(750).zip([1000, 3000, 6000, 10_000].into_iter().cycle()) {
        let mut simulation = start_separated_cluster()?;
        let (catalog, lost_nodes) = (read_catalog(&mut simulation)?, &get_replicas(&simulation, vat)[..2]);
        submit_calls(&mut simulation, CALL_COUNT.into(), Duration::from_micros(150), |index| {
            let root = [vat, get_buyer(0), get_buyer(2)][usize::from(index % 3)];
            (root, vec![append(HOT, 0), append(vat, 100), append(vat, 100 + index)])
        });
        simulation.run_for(Duration::from_micros(delay_us))?;
        let survivor = get_replicas(&simulation, vat)[2];
        lost_nodes.iter().for_each(|&node| simulation.cluster.network.block_link(node, survivor));
        simulation.run_for(Duration::from_micros(lag_us))?;
        lost_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::Process));
        simulation.run_for(Duration::from_secs(3))?;
        let nodes: Vec<_> = simulation.cluster.list_nodes().filter(|node| !lost_nodes.contains(node)).collect();
        let (salvage, mut rows) = take_salvage(&mut simulation, &nodes, catalog)?;
        let count_appends = |rows: &[Rows]| count_restored_appends(delay_us / 750, &salvage, rows, vat, CALL_COUNT);
        // An accepted rollback removes no branch.
        let (shared_count, own_count) = count_appends(&rows);
        assert_eq!(shared_count, own_count, "delay_us={delay_us}");
        let mut old_rows = convert_branches_to_0_3_0(&rows);
        let (shared_count, own_count) = count_appends(&old_rows);
        inconsistent_count += u32::from(shared_count != own_count);
        // The command refuses the rollback for these timelines.
        let unchecked_timelines = remove_branches_after_gaps(&mut old_rows, &[(vat, Timestamp::default())].into());
        assert!(shared_count == own_count || unchecked_timelines.contains(&vat), "delay_us={delay_us}");
        assert_eq!(remove_branches_after_gaps(&mut rows, &[(vat, Timestamp::default())].into()), [].into());
        let was_consistent = shared_count == own_count;
        let (expected_count, (shared_count, own_count)) = (own_count, count_appends(&rows));
        let has_branches = !decode_prepared_turns(&rows[vat.0 as usize]).is_empty();
        kept_count += u32::from(was_consistent && has_branches && own_count == expected_count);
        assert_eq!(shared_count, own_count, "delay_us={delay_us}");
    }
    assert!(
        inconsistent_count > 0 && kept_count > 0,
        "inconsistent_count={inconsistent_count}, kept_count={kept_count}"
    );
    Ok(())
}

/// The count is changed in the backup, since no known fault makes it wrong.
#[test]
#[should_panic(expected = "remaining_count: 1, current_count: 10")]
fn known_issue_a_backfill_ends_despite_an_excessive_class_count() {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(3), &[10]).unwrap();
    let catalog = read_catalog(&mut cluster.simulation).unwrap();
    let mut backup = take_backup(&mut cluster.simulation, catalog).unwrap();
    let page = backup.pages.get_mut(&cluster.shards[0].timeline).unwrap();
    let mut rows = decode_rows(page);
    let (_, counts) = rows.iter_mut().find(|(key, _)| key.is_in(KeySpace::ClassCount)).unwrap();
    assert_eq!(decode_counter(counts.get_column(b"Item")), 10);
    *counts = counts.with_changes([(&b"Item"[..], Some(&encode_counter(11)[..]))]);
    page.rows = postcard::to_stdvec(&rows).unwrap().into();
    let empty = Simulation::with_engine(1, ClusterOptions::new(1), create_script_engine);
    cluster.simulation = restore_backup_into(empty, 1, backup).unwrap();
    cluster.deploy_code(Code::new(2), Default::default()).unwrap();
    cluster.verify().unwrap();
}

#[test]
fn idle_vats_are_read_without_a_seal_and_without_later_transactions() -> TestResult {
    let mut simulation = crate::idle_vats::start_idle_cluster()?;
    let (node, nodes) = (NodeId(1), Vec::from_iter(simulation.cluster.list_nodes()));
    ask_node::<u64>(&mut simulation, node, BackupRequest::Begin { id: ID, protocol_version: BACKUP_PROTOCOL_VERSION })?;
    let cut = ask_node(&mut simulation, node, BackupRequest::Hold { id: ID, nodes, timeout_ms: 400 })?.unwrap();
    for request in [BackupRequest::SetCut { id: ID, cut }, BackupRequest::Release { id: ID }] {
        ask_node::<()>(&mut simulation, node, request)?.unwrap();
    }
    let request = BackupRequest::ListIdle { id: ID, first_timeline: A };
    let replicas: Vec<vatline_model::admin::backup::IdleReplica> = ask_node(&mut simulation, node, request)?.unwrap();
    let read_page = |simulation: &mut Simulation, index| {
        let request = BackupRequest::ReadRows {
            id: ID,
            timeline: A,
            start: Bytes::new(),
            is_salvage: false,
            includes_mirror: false,
            idle_index: Some(index),
            offset: 0,
        };
        ask_node::<RowPage>(simulation, node, request)
    };
    let index = replicas[0].entry_index;
    let page = read_page(&mut simulation, index)?.unwrap();
    assert!(decode_rows(&page).iter().any(|(key, _)| key.is_in(KeySpace::Object)));
    let (_, task) = submit_transfer(&mut simulation);
    expect_commit(&mut simulation, task)?;
    crate::idle_vats::wait_until_idle(&mut simulation)?;
    assert_eq!(read_page(&mut simulation, index)?, Some(page));
    assert_eq!(read_page(&mut simulation, index + 1)?, None);
    Ok(())
}
