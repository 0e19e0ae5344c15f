//! Random deploys, hotfixes and reverts with mistakes: each is refused, or every object has run each function exactly once.

use std::collections::{BTreeMap, BTreeSet};

use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use vatline_bundle::DeployMode;
use vatline_model::Reference;

use crate::{backfills::build_application, harness::*};

/// Each with its parent. Only the last two have objects.
const CLASSES: [(&str, &str); 3] = [("Base", "Persistent"), ("Item", "Base"), ("Wallet", "Persistent")];
const BASE: usize = 0;
const ITEM: usize = 1;
const WALLET: usize = 2;

#[derive(Clone)]
struct Class {
    version: u32,
    /// The id of the step of each version. The last key is `version`, unless there is none.
    steps: BTreeMap<u32, i64>,
}

/// A step appends its id to the `log` of an object, and the step that undoes it appends the negated id.
#[derive(Clone)]
struct Program {
    classes: [Class; 3],
    /// The steps that the code expects to be in effect, each with the index of the class that has added it.
    effects: BTreeMap<i64, usize>,
    /// Those that the last migration has added, or undone if the id is negative.
    last_steps: Vec<(i64, usize)>,
}

impl Class {
    fn insert_step(&mut self, version: u32, id: i64) {
        // The id 0 is an empty function, which keeps the version.
        if version < self.version {
            self.steps.entry(self.version).or_insert(0);
        }
        self.steps.insert(version, id);
        self.version = self.version.max(version);
    }

    fn format_members(&self) -> String {
        let format_function = |(version, id): (&u32, &i64)| match id {
            0 => format!("{version}() {{}},"),
            _ => format!("async {version}() {{ await null; this.log.push({id}); }},"),
        };
        match String::from_iter(self.steps.iter().map(format_function)) {
            functions if functions.is_empty() => format!("static version = {};", self.version),
            functions => format!("static migrations = {{ {functions} }};"),
        }
    }
}

impl Program {
    fn list_effects(&self, index: usize) -> Vec<i64> {
        let effects = self.effects.iter().filter(|&(_, &owner)| (owner == WALLET) == (index == WALLET));
        effects.map(|(&id, _)| id).collect()
    }

    fn add_step(&mut self, index: usize, version: u32, id: i64) {
        self.classes[index].insert_step(version, id);
        if self.effects.remove(&-id).is_none() {
            self.effects.insert(id, index);
        }
        self.last_steps.push((id, index));
    }

    fn format_source(&self) -> String {
        let mut source = String::new();
        for (index, ((name, parent), class)) in CLASSES.iter().zip(&self.classes).enumerate() {
            source += &format!("export class {name} extends {parent} {{\n{}\n", class.format_members());
            if index != BASE {
                source += &format!("log: number[] = {:?}; read() {{ return this.log; }}\n", self.list_effects(index));
            }
            source += "}\n";
        }
        source
            + "export default class Root extends Persistent {
                 makeItem() { return create(Item, []); } makeWallet() { return create(Wallet, []); } }"
    }
}

struct Scenario {
    rng: SmallRng,
    harness: Harness,
    program: Program,
    objects: Vec<(Reference, usize)>,
    last_id: i64,
    /// The accepted deploys, for the message of a failure.
    history: String,
    refusals: BTreeSet<String>,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        let classes = [(); 3].map(|()| Class { version: 1, steps: BTreeMap::new() });
        let program = Program { classes, effects: BTreeMap::new(), last_steps: Vec::new() };
        let mut scenario = Self {
            rng: SmallRng::seed_from_u64(seed),
            harness: Harness::new(&program.format_source()),
            program,
            objects: Vec::new(),
            last_id: 0,
            history: format!("seed={seed}\n"),
            refusals: BTreeSet::new(),
        };
        [ITEM, WALLET].repeat(4).into_iter().for_each(|index| scenario.create_object(index));
        scenario
    }

    fn create_object(&mut self, index: usize) {
        self.objects.push((self.harness.call_for_reference(&format!("make{}", CLASSES[index].0), &[]), index));
    }

    fn verify_object(&mut self, (object, index): (Reference, usize)) {
        let log = self.harness.call_on(object, "read", &[]).unwrap().to_json();
        let mut effects = Vec::new();
        for id in log.as_array().unwrap().iter().map(|id| id.as_i64().unwrap()) {
            match effects.iter().position(|&effect| effect == -id) {
                Some(position) => drop(effects.remove(position)),
                None => effects.push(id),
            }
        }
        effects.sort_unstable();
        assert_eq!(effects, self.program.list_effects(index), "log={log} after\n{}", self.history);
    }

    fn finish_backfill(&mut self) {
        self.harness.finish_backfill().unwrap();
        self.objects.clone().into_iter().for_each(|object| self.verify_object(object));
    }

    fn deploy_program(&mut self, program: &Program, mode: DeployMode, names: &[String]) -> Result<(), String> {
        let plan = self.harness.plan_deploy(&build_application(&program.format_source()), mode, names);
        let plan = plan.inspect_err(|refusal| _ = self.refusals.insert(refusal.clone()))?;
        self.history += &format!("mode={mode:?}, accepted_changes={names:?}\n{}\n", program.format_source());
        self.harness.install_application(plan.application);
        self.program = program.clone();
        Ok(())
    }

    #[track_caller]
    fn require_deploy(&mut self, program: &Program, mode: DeployMode) {
        let mut result = self.deploy_program(program, mode, &[]);
        // No function of `program` has moved, so this confirmation is right.
        if result.as_ref().is_err_and(|refusal| refusal.lines().all(|line| line.contains("may repeat steps"))) {
            result = self.deploy_program(program, mode, &["Base".into(), "Item".into()]);
        }
        assert_eq!(result, Ok(()), "{}\nafter\n{}", program.format_source(), self.history);
    }

    /// First tries `steps` with some of them omitted or under a stored version, and then each under the next version.
    fn deploy_steps(&mut self, steps: &[(i64, usize)], mode: DeployMode) {
        let mut program = Program { last_steps: Vec::new(), ..self.program.clone() };
        let mut remedied = program.clone();
        for &(id, index) in steps {
            let Class { version, steps } = program.classes[index].clone();
            let free_version = (2..=version).filter(|version| !steps.contains_key(version)).choose(&mut self.rng);
            program.add_step(index, free_version.filter(|_| self.rng.random()).unwrap_or(version + 1), id);
            if mode == DeployMode::Revert && self.rng.random_ratio(1, 4) {
                program.classes[index] = self.program.classes[index].clone();
            }
            remedied.add_step(index, remedied.classes[index].version + 1, id);
        }
        if self.deploy_program(&program, mode, &[]).is_err() {
            self.require_deploy(&remedied, mode);
        }
    }

    /// A class can get two versions in one deploy.
    fn deploy_migration(&mut self) {
        self.finish_backfill();
        let mut steps = Vec::new();
        for _ in 0..self.rng.random_range(1..4) {
            self.last_id += 1;
            steps.push((self.last_id, self.rng.random_range(0..CLASSES.len())));
        }
        self.deploy_steps(&steps, DeployMode::Ordinary);
    }

    fn deploy_revert(&mut self) {
        let steps = Vec::from_iter(self.program.last_steps.iter().map(|&(id, index)| (-id, index)));
        // The omission of one of two steps of a class would be an error within its migrations, which no check sees.
        if BTreeSet::from_iter(steps.iter().map(|(_, index)| index)).len() == steps.len() {
            self.deploy_steps(&steps, DeployMode::Revert);
        }
    }

    /// Deletes the first function of a class, or moves it to the other class of the hierarchy.
    fn deploy_cleanup(&mut self, mode: DeployMode) {
        let (mut program, index) = (self.program.clone(), self.rng.random_range(0..CLASSES.len()));
        let Some((version, id)) = program.classes[index].steps.pop_first() else { return };
        if index != WALLET && !program.classes[BASE + ITEM - index].steps.contains_key(&version) && self.rng.random() {
            program.classes[BASE + ITEM - index].insert_step(version, id);
            self.deploy_program(&program, mode, &[]).ok();
        } else if mode == DeployMode::Ordinary {
            self.require_deploy(&program, mode);
        } else {
            self.deploy_program(&program, mode, &[]).ok();
        }
    }

    fn run_action(&mut self) {
        if self.harness.list_source_objects().is_empty() {
            self.finish_backfill();
            self.program.last_steps.clear();
        }
        let mode = if self.program.last_steps.is_empty() { DeployMode::Ordinary } else { DeployMode::Hotfix };
        match (self.rng.random_range(0..10), mode) {
            (0, _) => self.require_deploy(&self.program.clone(), mode),
            (1, _) => {
                let index = self.rng.random_range(ITEM..=WALLET);
                self.create_object(index);
            }
            (2..5, _) => self.deploy_cleanup(mode),
            (5, DeployMode::Hotfix) => {
                let objects = Vec::from_iter(self.objects.choose_multiple(&mut self.rng, 3).copied());
                objects.into_iter().for_each(|object| self.verify_object(object));
            }
            (6, DeployMode::Hotfix) => self.finish_backfill(),
            (7 | 8, DeployMode::Hotfix) => self.deploy_revert(),
            _ => self.deploy_migration(),
        }
    }
}

#[test]
fn every_object_runs_each_function_of_the_accepted_deploys_once() {
    let mut refusals = BTreeSet::new();
    for seed in 0..40 {
        let mut scenario = Scenario::new(seed);
        (0..30).for_each(|_| scenario.run_action());
        scenario.finish_backfill();
        refusals.extend(scenario.refusals);
    }
    for expected in ["has a new function", "lacks the function", "may repeat steps", "revert keeps"] {
        assert!(refusals.iter().any(|refusal| refusal.contains(expected)), "no refusal has {expected:?}");
    }
}
