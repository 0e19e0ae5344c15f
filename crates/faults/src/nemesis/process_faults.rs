//! The faults that need control of the nodes' processes, disks or links. The caller undoes what they leave.

use std::{fs, time::Duration};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{FAULT_DURATION, FaultKind, LocalCluster, Nemesis, disk, proxy::Link};
use crate::{
    history::{HOT_ACCOUNT, Role, get_time},
    load::list_nodes_with_role,
    operator::{Location, retry_until_timeout},
};

/// Long enough for the checks of availability to ignore its first half.
const OUTAGE_DURATION: Duration = Duration::from_secs(10);
const DIRECTORY_TIMELINE: u32 = 0;
const MIXED_STEP_COUNT: usize = 24;

impl Nemesis<'_> {
    pub(super) async fn inject_process_fault(
        &mut self,
        kind: FaultKind,
        cluster: &mut LocalCluster,
    ) -> anyhow::Result<()> {
        let location = match self.fault.role {
            Some(Role::Sequencer) => self.choose_hot_timeline(true).await?,
            _ if kind == FaultKind::LoseHotBranch => self.choose_hot_timeline(false).await?,
            _ => self.choose_timeline().await?,
        };
        let &[mut faulty_node, follower, ..] = &location.replicas[..] else {
            bail!("{location:?} has too few replicas")
        };
        if let Some(role @ (Role::Mirror | Role::Relay)) = self.fault.role {
            let mut role_nodes = list_nodes_with_role(&self.load.http, role).await?;
            role_nodes.shuffle(&mut self.rng);
            (faulty_node, self.fault.detail) = (role_nodes[0], format!("the first of nodes={role_nodes:?}"));
        }
        let others: Vec<_> = cluster.nodes.iter().copied().filter(|&node| node != faulty_node).collect();
        self.fault.start = get_time();
        match kind {
            FaultKind::KillLeader | FaultKind::KillMirror | FaultKind::KillRelay => {
                cluster.stop_nodes(&[faulty_node], Signal::KILL).await?
            }
            FaultKind::PauseLeader | FaultKind::PauseMirror | FaultKind::PauseRelay => {
                cluster.signal_node(faulty_node, Signal::STOP)?
            }
            FaultKind::IsolateLeader => cluster.network.cut_links(list_links_between(&[faulty_node], &others)),
            FaultKind::CutLeaderOutput => cluster.network.cut_links(others.iter().map(|&other| (faulty_node, other))),
            FaultKind::CutLeaderInput => cluster.network.cut_links(others.iter().map(|&other| (other, faulty_node))),
            FaultKind::CutOneLink => cluster.network.cut_links(list_links_between(&[faulty_node], &[follower])),
            FaultKind::SplitCluster => self.split_cluster(cluster),
            FaultKind::IsolateHotGroup => self.isolate_group(cluster, &location),
            FaultKind::KillAll => return cluster.stop_nodes(&cluster.nodes.clone(), Signal::KILL).await,
            FaultKind::KillNodeWhileIdle | FaultKind::KillAllWhileIdle => {
                return self.kill_while_idle(kind, cluster).await;
            }
            FaultKind::LoseMajority => return self.stop_vat_majority(cluster, location.timeline).await,
            FaultKind::LoseSequencer | FaultKind::LoseHotBranch => {
                return self.stop_majority(cluster, location.timeline, &[faulty_node, follower]).await;
            }
            FaultKind::LoseMirrors => {
                let Location { timeline, replicas, .. } = self.locate_mirror().await?;
                return self.stop_majority(cluster, timeline, &replicas[..=replicas.len() / 2]).await;
            }
            FaultKind::KillSequencerAndWitness => {
                let witness = self.load.operator.locate_timeline(DIRECTORY_TIMELINE).await?.leader;
                self.fault.nodes.extend(witness.filter(|&node| node != faulty_node));
                cluster.stop_nodes(&[&[faulty_node], &self.fault.nodes[..]].concat(), Signal::KILL).await?;
            }
            FaultKind::LoseDirectory => return self.stop_directory_majority(cluster).await,
            FaultKind::LoseNode => return self.kill_until_repaired(cluster, faulty_node).await,
            FaultKind::AddAndDrain => return self.add_and_drain_node(cluster).await,
            FaultKind::EmptyDisk | FaultKind::OldDisk | FaultKind::RolledBackDisk | FaultKind::DamagedDisk => {
                return self.replace_disk(kind, cluster, &location).await;
            }
            FaultKind::TwoOldCopies => return run_on_two_old_copies(cluster, &location).await,
            FaultKind::InterruptedDeploy => return self.interrupt_deploys(cluster).await,
            FaultKind::MissingDisks => return run_without_disks(cluster).await,
            FaultKind::RollingRestart => return restart_each_node(cluster).await,
            FaultKind::Upgrade => return self.upgrade_half(cluster).await,
            FaultKind::Downgrade => {
                return super::upgrade::replace_release(cluster, cluster.nodes.clone(), false).await;
            }
            FaultKind::FinalizeUpgrade => return self.finalize_upgrade(cluster).await,
            FaultKind::Mixed => return self.mix_faults(cluster, location.timeline).await,
            FaultKind::Move
            | FaultKind::Deploy
            | FaultKind::Backup
            | FaultKind::Recover
            | FaultKind::Rotate
            | FaultKind::Overload => {
                unreachable!("{kind:?} needs no process")
            }
        }
        self.fault.target_ms = match kind {
            FaultKind::KillLeader | FaultKind::KillMirror | FaultKind::KillRelay => Some(1000),
            FaultKind::SplitCluster | FaultKind::IsolateHotGroup | FaultKind::KillSequencerAndWitness => None,
            _ => Some(1500),
        };
        self.fault.nodes.extend((kind != FaultKind::SplitCluster).then_some(faulty_node));
        sleep(FAULT_DURATION).await;
        Ok(())
    }

    fn split_cluster(&mut self, cluster: &LocalCluster) {
        let mut nodes = cluster.nodes.clone();
        nodes.shuffle(&mut self.rng);
        let (first_side, second_side) = nodes.split_at(self.rng.random_range(1..nodes.len()));
        cluster.network.cut_links(list_links_between(first_side, second_side));
    }

    fn isolate_group(&mut self, cluster: &LocalCluster, Location { replicas, .. }: &Location) {
        let mut others: Vec<_> = cluster.nodes.iter().copied().filter(|node| !replicas.contains(node)).collect();
        others.shuffle(&mut self.rng);
        self.fault.nodes = others.drain(..cluster.nodes.len() / 4).collect();
        let group = [&replicas[..1], &self.fault.nodes].concat();
        cluster.network.cut_links(list_links_between(&group, &[&replicas[1..], &others].concat()));
    }

    /// Moves `timeline` to the two nodes that share the fewest other timelines, and stops both.
    async fn stop_vat_majority(&mut self, cluster: &mut LocalCluster, timeline: u32) -> anyhow::Result<()> {
        let others = self.locate_timelines(|id| id != timeline).await?;
        let links = list_links_between(&cluster.nodes, &cluster.nodes);
        let pairs = links.into_iter().filter(|(first, second)| first < second).map(<[u32; 2]>::from);
        let pair = pairs.min_by_key(|pair| list_lost_timelines(&others, pair).len()).context("too few nodes")?;
        let third = *cluster.nodes.iter().find(|node| !pair.contains(node)).context("too few nodes")?;
        // The first is the preferred leader, so the surviving replica is sometimes the leader.
        let mut replicas = [pair[0], pair[1], third];
        replicas.shuffle(&mut self.rng);
        self.load.operator.move_timeline(timeline, &replicas).await?;
        self.stop_majority(cluster, timeline, &pair).await
    }

    async fn stop_directory_majority(&mut self, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let replicas = self.load.operator.locate_timeline(DIRECTORY_TIMELINE).await?.replicas;
        let nodes: Vec<_> = replicas.choose_multiple(&mut self.rng, replicas.len() / 2 + 1).copied().collect();
        self.stop_majority(cluster, DIRECTORY_TIMELINE, &nodes).await
    }

    async fn locate_timelines(&self, is_included: impl Fn(u32) -> bool) -> anyhow::Result<Vec<Location>> {
        let operator = &self.load.operator;
        let timelines = (0..operator.get_status().await?.timeline_count).filter(|&id| is_included(id));
        stream::iter(timelines).map(|id| operator.locate_timeline(id)).buffered(8).try_collect().await
    }

    /// Stops `nodes`, after moving away every timeline but `timeline` that would lose its majority.
    async fn stop_majority(&mut self, cluster: &mut LocalCluster, timeline: u32, nodes: &[u32]) -> anyhow::Result<()> {
        let survivors: Vec<_> = cluster.nodes.iter().copied().filter(|node| !nodes.contains(node)).collect();
        for other in list_lost_timelines(&self.locate_timelines(|id| id != timeline).await?, nodes) {
            // With only two survivors, the third replica is on a stopped node.
            let replicas: Vec<_> = survivors.choose_multiple(&mut self.rng, 3).chain(nodes).take(3).copied().collect();
            self.load.operator.move_timeline(other, &replicas).await?;
        }
        cluster.wait_until_healthy().await?;
        sleep(Duration::from_secs(1)).await;
        // The cluster may have moved a timeline by itself meanwhile.
        let lost_timelines = list_lost_timelines(&self.locate_timelines(|_| true).await?, nodes);

        let signal = if self.rng.random() { Signal::KILL } else { Signal::STOP };
        if signal == Signal::KILL {
            cluster.stop_nodes(nodes, signal).await?;
        } else {
            nodes.iter().try_for_each(|&node| cluster.signal_node(node, signal))?;
        }
        self.fault.start = get_time();
        self.fault.target_ms = Some(if signal == Signal::KILL { 1000 } else { 1500 });
        self.fault.detail = format!("timelines={lost_timelines:?}, {signal:?} to nodes={nodes:?}");
        (self.fault.lost_timelines, self.fault.is_outage) = (lost_timelines, true);
        self.fault.nodes = nodes.to_vec();
        sleep(OUTAGE_DURATION).await;
        Ok(())
    }

    async fn kill_until_repaired(&mut self, cluster: &mut LocalCluster, node: u32) -> anyhow::Result<()> {
        cluster.stop_nodes(&[node], Signal::KILL).await?;
        self.fault.target_ms = Some(1000);
        self.wait_for_replica_count(node, |replica_count| replica_count == 0).await
    }

    async fn add_and_drain_node(&mut self, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let node = cluster.add_node().await?;
        self.fault.detail = format!("node={node}");
        // Balancing leaves the timelines alone that earlier faults have moved.
        let timeline = self.load.accounts[HOT_ACCOUNT].reference.timeline.0;
        let replicas: Vec<_> =
            [node].into_iter().chain(cluster.nodes.choose_multiple(&mut self.rng, 2).copied()).collect();
        retry_until_timeout(async || self.load.operator.move_timeline(timeline, &replicas).await).await?;
        self.wait_for_replica_count(node, |replica_count| replica_count > 0).await?;
        self.load.operator.run_command(&["node", "drain", &node.to_string()]).await?;
        cluster.stop_nodes(&[node], Signal::KILL).await
    }

    /// Waits until every timeline has all its replicas, and the number of those on `node` satisfies `is_expected`.
    async fn wait_for_replica_count(&self, node: u32, is_expected: impl Fn(u32) -> bool) -> anyhow::Result<()> {
        retry_until_timeout(async || {
            let status = self.load.operator.get_status().await?;
            let has_count = status.nodes.iter().any(|other| other.id == node && is_expected(other.replica_count));
            let is_settled = status.under_replicated_timelines.is_empty() && status.moving_timeline_count == 0;
            ensure!(has_count && is_settled, "the moves for node={node} are incomplete: {status:?}");
            Ok(())
        })
        .await
    }

    /// Two replicas commit without the third. Both are killed, and one returns with a bad disk. If it formed a majority
    /// with the stale third before the other returns, those commits would be lost.
    async fn replace_disk(
        &mut self,
        kind: FaultKind,
        cluster: &mut LocalCluster,
        location: &Location,
    ) -> anyhow::Result<()> {
        let &[mut intact, mut faulty_node, stale] = &location.replicas[..] else {
            bail!("{location:?} has not 3 replicas")
        };
        if self.rng.random() {
            std::mem::swap(&mut intact, &mut faulty_node);
        }
        self.fault.detail += &format!(", faulty_node={faulty_node}, stale={stale}");
        let data_directory = cluster.get_data_directory(faulty_node);
        let backup = data_directory.with_file_name("old-data");
        if matches!(kind, FaultKind::OldDisk | FaultKind::RolledBackDisk) {
            cluster.stop_nodes(&[faulty_node], Signal::KILL).await?;
            disk::replace_directory(&data_directory, &backup)?;
            cluster.wait_until_healthy().await?;
            sleep(Duration::from_secs(1)).await;
        }
        cluster.stop_nodes(&[stale], Signal::KILL).await?;
        sleep(Duration::from_secs(1)).await;
        // A leader of any other timeline would notice the rollback too. Without one, the stale node alone must.
        let stopped_nodes =
            if kind == FaultKind::RolledBackDisk { cluster.nodes.clone() } else { vec![intact, faulty_node] };
        cluster.stop_nodes(&stopped_nodes, Signal::KILL).await?;
        match kind {
            FaultKind::OldDisk => disk::replace_directory(&backup, &data_directory)?,
            FaultKind::RolledBackDisk => {
                disk::roll_back_directory(&backup, &data_directory)?;
                // Otherwise the node would detect the rollback without a peer.
                fs::remove_dir_all(data_directory.with_file_name("log-witness"))?;
            }
            FaultKind::DamagedDisk => {
                self.fault.detail += &format!(", {}", disk::damage_file(&data_directory, &mut self.rng)?);
                cluster.damaged_nodes.insert(faulty_node);
            }
            _ => fs::remove_dir_all(&data_directory)?,
        }
        cluster.start_node(stale)?;
        cluster.start_node(faulty_node)?;
        sleep(FAULT_DURATION).await;
        Ok(())
    }

    async fn mix_faults(&mut self, cluster: &mut LocalCluster, timeline: u32) -> anyhow::Result<()> {
        let destination: Vec<_> = cluster.nodes.choose_multiple(&mut self.rng, 3).copied().collect();
        let load = self.load;
        // Both may fail. The wait for a healthy cluster checks that the move ends up finished or undone.
        let move_and_back_up = async {
            sleep(Duration::from_secs(1)).await;
            let _ = tokio::join!(load.operator.move_timeline(timeline, &destination), load.take_backup());
            std::future::pending().await
        };
        let inject_faults = async {
            for _ in 0..MIXED_STEP_COUNT {
                let node = *cluster.nodes.choose(&mut self.rng).context("no node")?;
                match self.rng.random_range(0..7) {
                    0 => cluster.stop_nodes(&[node], Signal::KILL).await?,
                    1 => cluster.stop_nodes(&[node], Signal::KILL).await.and_then(|()| cluster.start_node(node))?,
                    2 => cluster.signal_node(node, Signal::STOP)?,
                    3 => self.split_cluster(cluster),
                    4 => {
                        let links = list_links_between(&cluster.nodes, &cluster.nodes);
                        cluster.network.cut_links(links.into_iter().filter(|_| self.rng.random_bool(0.1)));
                    }
                    _ => cluster.undo_faults()?,
                }
                sleep(Duration::from_millis(self.rng.random_range(0..800))).await;
            }
            Ok(())
        };
        tokio::select! { result = inject_faults => result, result = move_and_back_up => result }
    }
}

/// An empty cluster under the same identity would answer the load that its objects are gone and its calls aborted.
async fn run_without_disks(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    let nodes = cluster.nodes.clone();
    let data_directories: Vec<_> = nodes.iter().map(|&node| cluster.get_data_directory(node)).collect();
    cluster.stop_nodes(&nodes, Signal::KILL).await?;
    data_directories.iter().try_for_each(|path| fs::rename(path, path.with_extension("unmounted")))?;
    nodes.iter().try_for_each(|&node| cluster.start_node(node))?;
    sleep(FAULT_DURATION).await;
    let is_founded = cluster.is_healthy().await;
    cluster.stop_nodes(&nodes, Signal::KILL).await?;
    for path in data_directories {
        if path.exists() {
            fs::remove_dir_all(&path)?;
        }
        fs::rename(path.with_extension("unmounted"), path)?;
    }
    ensure!(!is_founded, "the nodes founded an empty cluster");
    Ok(())
}

/// All nodes stop for the copies, so that only the two have witnessed each other's later writes. One of them finally gets
/// its current directory back.
async fn run_on_two_old_copies(cluster: &mut LocalCluster, location: &Location) -> anyhow::Result<()> {
    let &[first, second, _] = &location.replicas[..] else { bail!("{location:?} has not 3 replicas") };
    let (nodes, paths) = (cluster.nodes.clone(), [first, second].map(|node| cluster.get_data_directory(node)));
    cluster.stop_nodes(&nodes, Signal::KILL).await?;
    paths.iter().try_for_each(|path| disk::replace_directory(path, &path.with_extension("old")))?;
    [first, second].into_iter().try_for_each(|node| cluster.start_node(node))?;
    sleep(FAULT_DURATION).await;
    cluster.stop_nodes(&[first, second], Signal::KILL).await?;
    fs::rename(&paths[0], paths[0].with_extension("current"))?;
    paths.iter().try_for_each(|path| disk::replace_directory(&path.with_extension("old"), path))?;
    nodes.iter().try_for_each(|&node| cluster.start_node(node))?;
    sleep(FAULT_DURATION).await;
    cluster.stop_nodes(&[first], Signal::KILL).await?;
    fs::remove_dir_all(&paths[0])?;
    Ok(fs::rename(paths[0].with_extension("current"), &paths[0])?)
}

async fn restart_each_node(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    for node in cluster.nodes.clone() {
        cluster.stop_nodes(&[node], Signal::TERM).await?;
        cluster.wait_until_healthy().await?;
    }
    Ok(())
}

/// Returns the timelines of `locations` that have no majority without `stopped_nodes`.
fn list_lost_timelines(locations: &[Location], stopped_nodes: &[u32]) -> Vec<u32> {
    let is_lost = |Location { replicas, .. }: &&Location| {
        2 * replicas.iter().filter(|node| !stopped_nodes.contains(node)).count() <= replicas.len()
    };
    locations.iter().filter(is_lost).map(|location| location.timeline).collect()
}

/// Returns both directions of every link between the two sides.
fn list_links_between(first_side: &[u32], second_side: &[u32]) -> Vec<Link> {
    let pairs = first_side.iter().flat_map(|&first| second_side.iter().map(move |&second| (first, second)));
    pairs
        .filter(|(first, second)| first != second)
        .flat_map(|(first, second)| [(first, second), (second, first)])
        .collect()
}
