//! A random history of deploys with backfills, under calls and faults.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_model::{
    Failure,
    admin::deploy::{DeployMode, DeployOptions},
};

use super::{Statistics, settings::draw_options};
use crate::{
    checker::{Promise, Violation, ensure},
    draw_duration,
    faults::{FaultKind, MEMBERSHIP_KINDS, draw_fault_kinds},
    migration::{Code, MigrationSimulation},
};

/// A deploy can be refused because of a fault, but each of these ends.
const MAX_DEPLOY_ATTEMPT_COUNT: usize = 10;

struct Scenario {
    cluster: MigrationSimulation,
    rng: SmallRng,
    fault_kinds: Vec<FaultKind>,
}

pub fn run_migration_scenario(seed: u64) -> Result<Statistics, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let options = draw_options(&mut rng);
    let mut fault_kinds = if rng.random_bool(0.2) { MEMBERSHIP_KINDS.to_vec() } else { draw_fault_kinds(&mut rng) };
    fault_kinds.retain(|&kind| kind != FaultKind::Deploy);
    let item_counts: Vec<_> = (0..rng.random_range(1..=4)).map(|_| [2, 20, 20, 150][rng.random_range(0..4)]).collect();
    tracing::info!(?options, ?fault_kinds, ?item_counts, "scenario");
    let cluster = MigrationSimulation::start(rng.random(), options, &item_counts)?;
    let mut scenario = Scenario { cluster, rng, fault_kinds };
    for _ in 0..scenario.rng.random_range(2..=4) {
        // The first item of a vat is the peer of others, whose migrations would fail with it.
        let shard_index = scenario.rng.random_range(0..item_counts.len());
        let first_id: usize = item_counts[..shard_index].iter().sum();
        let failing_id = first_id + scenario.rng.random_range(1..item_counts[shard_index]);
        scenario.migrate_items(failing_id)?;
    }
    scenario.cluster.run_for(Duration::from_secs(1))?;
    let items = scenario.cluster.verify()?;
    if !scenario.fault_kinds.contains(&FaultKind::ClockJump) {
        scenario.cluster.check_generation_count(&items)?;
    }
    Ok(Statistics::collect(&scenario.cluster.simulation))
}

impl Scenario {
    /// Starts a backfill that can finish, and does not wait for that.
    fn migrate_items(&mut self, failing_id: usize) -> Result<(), Violation> {
        let code = Code::new(self.cluster.get_version() + 1);
        let failing_code = Code { revision: 1, failing_id: Some(failing_id), ..code };
        if self.rng.random_bool(0.4) {
            let failure = self.try_deploy(failing_code, DeployOptions::default())?;
            ensure!(failure.is_some(), Promise::Migration, "the dry run has accepted {failing_code:?}");
        }
        let repair = [None, None, Some(DeployMode::Hotfix), Some(DeployMode::Revert)][self.rng.random_range(0..4)];
        match repair {
            Some(_) => self.deploy_code(failing_code, DeployOptions { check_limit: Some(0), ..Default::default() })?,
            None => self.deploy_code(code, DeployOptions::default())?,
        }
        let is_paused = self.rng.random_bool(0.3);
        if is_paused {
            self.cluster.set_pause(true)?;
            self.run_burst()?;
        }
        if let Some(mode) = repair {
            let code = if mode == DeployMode::Revert { Code::new(code.version + 1) } else { code };
            self.deploy_code(code, DeployOptions { mode, ..Default::default() })?;
        }
        if is_paused {
            self.cluster.set_pause(false)?;
            self.run_burst()?;
        }
        Ok(())
    }

    fn deploy_code(&mut self, code: Code, options: DeployOptions) -> Result<(), Violation> {
        let failure = self.try_deploy(code, options)?;
        ensure!(failure.is_none(), Promise::Migration, "the dry run has refused {code:?}: {failure:?}");
        self.run_burst()
    }

    /// Returns the refusal if an item fails in the dry run.
    fn try_deploy(&mut self, code: Code, options: DeployOptions) -> Result<Option<Failure>, Violation> {
        self.schedule_burst();
        let mut failures = Vec::new();
        while failures.len() < MAX_DEPLOY_ATTEMPT_COUNT {
            match self.cluster.try_deploy(code, options.clone())? {
                Ok(_) => return Ok(None),
                Err(failure) if failure.message.contains("the dry run cannot upgrade") => return Ok(Some(failure)),
                Err(failure) => failures.push(failure),
            }
            self.cluster.run_for(Duration::from_secs(2))?;
        }
        Err(Violation::new(Promise::Progress, format!("{code:?} was refused: {:?}", failures.last())))
    }

    fn run_burst(&mut self) -> Result<(), Violation> {
        let length = self.schedule_burst();
        self.cluster.run_for(self.rng.random_range(Duration::ZERO..length * 2))
    }

    /// Schedules calls and faults from now on, and returns the length of their period.
    fn schedule_burst(&mut self) -> Duration {
        let Self { cluster, rng, fault_kinds } = self;
        let length = draw_duration(rng, Duration::from_millis(20), Duration::from_secs(1));
        for _ in 0..rng.random_range(0..=20) {
            let delay = rng.random_range(Duration::ZERO..length);
            if rng.random_bool(0.3) {
                cluster.submit_creation(delay, *cluster.shards.choose(rng).expect("there is a shard"));
            } else {
                cluster.submit_item_call(delay, rng.random_range(0..cluster.items.len()));
            }
        }
        for _ in 0..rng.random_range(0..=2) {
            if let Some(&kind) = fault_kinds.choose(rng) {
                cluster
                    .injector
                    .schedule_fault(cluster.simulation.time() + rng.random_range(Duration::ZERO..length), kind);
            }
        }
        length
    }
}
