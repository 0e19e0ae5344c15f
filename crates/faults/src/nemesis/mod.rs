//! Injects one fault at a time, and waits for the cluster to repair itself.

mod disk;
mod idle_vats;
mod interrupted_deploy;
mod local_cluster;
mod process_faults;
mod proxy;
mod socket_owners;
mod upgrade;

use std::{collections::BTreeMap, time::Duration};

use anyhow::Context;
use clap::ValueEnum;
use futures_util::{StreamExt, stream};
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use tokio::time::{Instant, sleep};
use vatline_client::NodeId;
use vatline_model::admin::{
    AdminRequest,
    transaction::{PreparedAttempt, TransactionRequest},
};

pub use self::local_cluster::LocalCluster;
use crate::{
    history::{AccountIndex, Fault, HOT_ACCOUNT, Role, get_time},
    load::{Load, create_client, list_nodes_with_role},
    operator::{Location, retry_until, retry_until_timeout},
};

/// How long a fault lasts. It is well above every recovery target.
const FAULT_DURATION: Duration = Duration::from_secs(3);
/// A smaller cluster has no relays.
const MIN_RELAY_NODE_COUNT: u16 = 40;
const OVERLOAD_CALL_COUNT: usize = 5000;
/// About a millisecond of execution.
const SPIN_ITERATION_COUNT: i64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    KillLeader,
    PauseLeader,
    /// The leader still hears from clients.
    IsolateLeader,
    CutLeaderOutput,
    CutLeaderInput,
    /// The leader loses the link to one follower.
    CutOneLink,
    SplitCluster,
    KillAll,
    /// The load pauses until every vat is idle, and resumes once a node has been killed.
    KillNodeWhileIdle,
    /// The same, but all nodes are killed, and all but one restart.
    KillAllWhileIdle,
    /// Two replicas of one timeline are killed or paused.
    LoseMajority,
    /// A majority of the directory is killed or paused, and of no vat.
    LoseDirectory,
    /// A node stays down until its replicas have been rebuilt elsewhere.
    LoseNode,
    EmptyDisk,
    OldDisk,
    RolledBackDisk,
    DamagedDisk,
    /// All nodes run without their data directories for a while, as if no volume were mounted.
    MissingDisks,
    /// Two of three replicas run on old copies for a while, beside a third that has been down since they were taken.
    TwoOldCopies,
    RollingRestart,
    /// Half of the nodes restart as the test release, one at a time. It needs a binary with debug assertions.
    Upgrade,
    /// The upgraded nodes return to this release, one at a time.
    Downgrade,
    /// The remaining nodes are upgraded, and the cluster version is raised. No `downgrade` can follow.
    FinalizeUpgrade,
    /// A node is added, receives replicas and is drained.
    AddAndDrain,
    /// Overlapping kills, pauses and partitions, during a move and a backup.
    Mixed,
    Move,
    /// A new class version, until its backfill has finished.
    Deploy,
    /// Two of those, with a move and failed leaders during a dry run and a backfill.
    InterruptedDeploy,
    Backup,
    /// The first takes a backup. After each other one, the archive is recovered to a random time since the previous one.
    Recover,
    /// A token is replaced. The first time, the certificates and the cluster key are rotated too.
    Rotate,
    Overload,
    KillMirror,
    PauseMirror,
    /// The majority of the mirror's timeline is killed or paused.
    LoseMirrors,
    KillRelay,
    PauseRelay,
    /// Two replicas of the sequencer's timeline are killed or paused.
    LoseSequencer,
    /// The same for the other hot timeline.
    LoseHotBranch,
    /// The sequencer's leader and the directory's are killed together.
    KillSequencerAndWitness,
    /// The sequencer's leader and a quarter of the nodes, without its followers, are cut off from the others.
    IsolateHotGroup,
}

impl FaultKind {
    /// Returns the role at which the fault is aimed.
    fn get_role(self) -> Option<Role> {
        match self {
            Self::KillMirror | Self::PauseMirror | Self::LoseMirrors => Some(Role::Mirror),
            Self::KillRelay | Self::PauseRelay => Some(Role::Relay),
            Self::LoseSequencer | Self::KillSequencerAndWitness | Self::IsolateHotGroup => Some(Role::Sequencer),
            _ => None,
        }
    }

    /// Returns true if the fault needs a binary with debug assertions, and so runs only on request.
    pub fn needs_test_release(self) -> bool {
        matches!(self, Self::Upgrade | Self::Downgrade | Self::FinalizeUpgrade)
    }

    /// Returns true if the fault needs a load without workers and watchers, and so runs only on request.
    pub fn needs_idle_vats(self) -> bool {
        matches!(self, Self::KillNodeWhileIdle | Self::KillAllWhileIdle)
    }

    /// Returns false if such a run has no node at which the fault could be aimed.
    pub fn is_possible(self, node_count: u16, hot_rate: u32) -> bool {
        match self.get_role() {
            Some(Role::Relay) => hot_rate > 0 && node_count >= MIN_RELAY_NODE_COUNT,
            Some(_) => hot_rate > 0,
            None => hot_rate > 0 || self != Self::LoseHotBranch,
        }
    }
}

pub struct Nemesis<'a> {
    load: &'a Load,
    rng: SmallRng,
    fault: Fault,
}

impl<'a> Nemesis<'a> {
    pub fn new(load: &'a Load, seed: u64) -> Self {
        Self { load, rng: SmallRng::seed_from_u64(!seed), fault: Fault::default() }
    }

    /// Returns the record of the fault, and an error if it could not be injected or the cluster did not recover.
    /// Without a `cluster`, only moves, deploys, backups, rotations and overload are possible.
    pub async fn run_fault(
        &mut self,
        kind: FaultKind,
        mut cluster: Option<&mut LocalCluster>,
    ) -> (Fault, anyhow::Result<()>) {
        let name = kind.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default();
        let is_planned = matches!(
            kind,
            FaultKind::RollingRestart
                | FaultKind::Upgrade
                | FaultKind::Downgrade
                | FaultKind::FinalizeUpgrade
                | FaultKind::AddAndDrain
                | FaultKind::Move
                | FaultKind::Deploy
                | FaultKind::Backup
                | FaultKind::Rotate
        );
        self.fault = Fault { name, is_planned, role: kind.get_role(), start: get_time(), ..Fault::default() };
        let mut result = match (kind, &mut cluster) {
            (FaultKind::Move, _) => self.move_timeline().await,
            (FaultKind::Deploy, _) => self.deploy_and_backfill().await,
            (FaultKind::Backup, _) => self.load.take_backup().await,
            (FaultKind::Recover, Some(_)) => self.load.choose_recovery_time(self.rng.random()).await,
            (FaultKind::Rotate, _) => self.load.rotate_secrets().await,
            (FaultKind::Overload, _) => self.overload_timeline().await,
            (_, Some(cluster)) => self.inject_process_fault(kind, cluster).await,
            (_, None) => Err(anyhow::anyhow!("this fault needs a local cluster")),
        };
        self.fault.end = get_time();
        if let Some(cluster) = cluster {
            let recovery = cluster.wait_until_healthy().await;
            self.fault.repair = recovery.is_ok().then(get_time);
            result = result.and(recovery);
        }
        let fault = std::mem::take(&mut self.fault);
        let result = result.with_context(|| format!("fault={} ({})", fault.name, fault.detail));
        (fault, result)
    }

    /// Chooses the hot timeline half of the time.
    async fn choose_timeline(&mut self) -> anyhow::Result<Location> {
        let account = if self.rng.random() { HOT_ACCOUNT } else { self.rng.random_range(0..self.load.accounts.len()) };
        self.locate_account(account).await
    }

    /// Returns the hot timeline whose leader is the sequencer, or the other one.
    async fn choose_hot_timeline(&mut self, is_sequencer: bool) -> anyhow::Result<Location> {
        const MAX_SEARCH_COUNT: u32 = 30;
        let mut search_count = 0;
        loop {
            let sequencers = list_nodes_with_role(&self.load.http, Role::Sequencer).await?;
            let location = self.locate_account(HOT_ACCOUNT).await?;
            if sequencers.contains(&location.replicas[0]) == is_sequencer {
                return Ok(location);
            }
            let location = self.locate_account(self.load.accounts.len() - 1).await?;
            search_count += 1;
            // Soon after a fault, the sequencer can be neither located leader. The check of coverage reports a miss.
            if !is_sequencer || sequencers.contains(&location.replicas[0]) || search_count == MAX_SEARCH_COUNT {
                return Ok(location);
            }
        }
    }

    /// Returns the mirror of the busiest stream. Its leader is the first of the replicas.
    async fn locate_mirror(&self) -> anyhow::Result<Location> {
        let client = create_client(&self.load.operator)?;
        let request = AdminRequest::Transaction(TransactionRequest::ListPrepared { limit: u32::MAX });
        let mut location = retry_until_timeout(async || {
            let sequencer = list_nodes_with_role(&self.load.http, Role::Sequencer).await?[0];
            let find_mirror = async || {
                let shards =
                    client.list_node_ids().await?.into_iter().filter(|shard| shard.host() == NodeId(sequencer));
                let requests: Vec<_> = shards.map(|shard| (shard, request.clone())).collect();
                let replies = client.send_admin_requests::<Vec<PreparedAttempt>>(requests).await;
                let attempts: Vec<_> = replies.into_iter().flat_map(|(_, reply)| reply).flatten().collect();
                let batch = attempts.iter().find(|attempt| attempt.participants.len() == 1);
                let mirror = batch.and_then(|batch| batch.acceptors.last());
                mirror.copied().with_context(|| format!("node={sequencer} has no pending batch"))
            };
            let mirror = retry_until(Instant::now() + FAULT_DURATION, find_mirror).await?;
            self.load.operator.locate_timeline(mirror.0).await
        })
        .await?;
        location.replicas.sort_by_key(|&node| Some(node) != location.leader);
        Ok(location)
    }

    /// The leader is the first of the replicas.
    async fn locate_account(&mut self, account: AccountIndex) -> anyhow::Result<Location> {
        let timeline = self.load.accounts[account].reference.timeline.0;
        let mut location = retry_until_timeout(async || {
            let location = self.load.operator.locate_timeline(timeline).await?;
            location.leader.with_context(|| format!("timeline={timeline} has no leader")).map(|_| location)
        })
        .await?;
        location.replicas.shuffle(&mut self.rng);
        location.replicas.sort_by_key(|&node| Some(node) != location.leader);
        self.fault.detail = format!("timeline={timeline}, replicas={:?}", location.replicas);
        Ok(location)
    }

    async fn deploy_and_backfill(&self) -> anyhow::Result<()> {
        self.load.operator.deploy_next_revision().await?;
        self.load.operator.wait_for_backfill().await
    }

    async fn move_timeline(&mut self) -> anyhow::Result<()> {
        let timeline = self.choose_timeline().await?.timeline;
        let status = retry_until_timeout(async || self.load.operator.get_status().await).await?;
        let nodes: Vec<_> = status.nodes.choose_multiple(&mut self.rng, 3).map(|node| node.id).collect();
        self.fault.detail += &format!(", to={nodes:?}");
        self.fault.target_ms = Some(200);
        self.load.operator.move_timeline(timeline, &nodes).await
    }

    /// Keeps several seconds of execution queued on one timeline. These calls write nothing and are not recorded.
    async fn overload_timeline(&mut self) -> anyhow::Result<()> {
        let client = create_client(&self.load.operator)?;
        let account = *self.load.accounts.choose(&mut self.rng).context("no account")?;
        let deadline = Instant::now() + FAULT_DURATION;
        let spin = async |()| match client.call(account, "spin", &[SPIN_ITERATION_COUNT.into()]).await {
            Ok(_) => "committed".to_owned(),
            Err(error) => {
                sleep(Duration::from_millis(200)).await;
                error.code().to_string()
            }
        };
        let calls = stream::iter(std::iter::from_fn(|| (Instant::now() < deadline).then_some(()))).map(|()| spin(()));
        let mut counts = BTreeMap::new();
        for answer in calls.buffer_unordered(OVERLOAD_CALL_COUNT).collect::<Vec<_>>().await {
            *counts.entry(answer).or_insert(0) += 1;
        }
        self.fault.detail = format!("timeline={}, answers={counts:?}", account.reference.timeline);
        Ok(())
    }
}
