//! Random deploys, hotfixes and reverts with mistakes: each is refused, or every object has run each step exactly once.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_bundle::{DeployMode, DeployPlan};
use vatline_model::Reference;

use crate::{backfills::build_application, harness::*};

/// Each with its parent. Only the last two have objects.
const CLASSES: [(&str, &str); 3] = [("Base", "Persistent"), ("Item", "Base"), ("Wallet", "Persistent")];
const BASE: usize = 0;
const ITEM: usize = 1;
const WALLET: usize = 2;
const SUPER_CALLS: [&str; 3] = ["", "super.migrate?.(from);", "super.migrate?.apply(this, [from]);"];

#[derive(Clone, Default)]
struct Class {
    version: Option<u32>,
    /// Without any, it has no `migrate`.
    statements: Vec<String>,
}

/// A step appends its id to the `log` of an object, and the step that undoes it appends the negated id.
#[derive(Clone, Default)]
struct Program {
    classes: [Class; 3],
    super_call: &'static str,
    /// The steps that the code expects to be in effect, each with the index of the class that has added it.
    effects: BTreeMap<i64, usize>,
    /// Those that the last migration has added, or undone if the id is negative.
    last_steps: Vec<(i64, usize)>,
}

impl Program {
    fn get_version(&self, index: usize) -> u32 {
        self.classes[index].version.or(self.classes[BASE].version.filter(|_| index == ITEM)).unwrap_or(1)
    }

    fn list_effects(&self, index: usize) -> Vec<i64> {
        let effects = self.effects.iter().filter(|&(_, &owner)| (owner == WALLET) == (index == WALLET));
        effects.map(|(&id, _)| id).collect()
    }

    fn add_step(&mut self, index: usize, id: i64, condition: String) {
        self.classes[index].statements.push(format!("if ({condition}) (this as any).log.push({id});"));
        if self.effects.remove(&-id).is_none() {
            self.effects.insert(id, index);
        }
        self.last_steps.push((id, index));
    }

    fn format_source(&self) -> String {
        let mut source = String::new();
        for (index, ((name, parent), class)) in CLASSES.iter().zip(&self.classes).enumerate() {
            source += &format!("export class {name} extends {parent} {{\n");
            source.extend(class.version.map(|version| format!("static version = {version};\n")));
            if index != BASE {
                source += &format!("log: number[] = {:?}; read() {{ return this.log; }}\n", self.list_effects(index));
            }
            if !class.statements.is_empty() {
                let call = if index == ITEM { self.super_call } else { "" };
                source += &format!("migrate(from: number) {{ {call} {} }}\n", class.statements.join(" "));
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
    /// Whether an object of `Item` has the target generation of the last migration.
    has_current_item: bool,
    last_id: i64,
    /// The accepted deploys, for the message of a failure.
    history: String,
    refusals: BTreeSet<String>,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        // Without a version in `Base`, a call of `super.migrate` would be an ordinary one.
        let mut program = Program::default();
        program.classes[BASE].version = Some(1);
        let mut scenario = Self {
            rng: SmallRng::seed_from_u64(seed),
            harness: Harness::new(&program.format_source()),
            program,
            objects: Vec::new(),
            has_current_item: true,
            last_id: 0,
            history: format!("seed={seed}\n"),
            refusals: BTreeSet::new(),
        };
        [ITEM, WALLET].repeat(4).into_iter().for_each(|index| scenario.create_object(index));
        scenario
    }

    fn create_object(&mut self, index: usize) {
        self.objects.push((self.harness.call_for_reference(&format!("make{}", CLASSES[index].0), &[]), index));
        self.has_current_item |= index == ITEM;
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
        self.has_current_item |= index == ITEM;
    }

    fn finish_backfill(&mut self) {
        self.harness.finish_backfill().unwrap();
        self.objects.clone().into_iter().for_each(|object| self.verify_object(object));
    }

    fn plan_deploy(&self, program: &Program, mode: DeployMode, names: &[String]) -> Result<DeployPlan, String> {
        self.harness.plan_deploy(&build_application(&program.format_source()), mode, names)
    }

    /// Verifies that the confirmations in a refusal remove it. Each refusal is about one class with objects.
    fn verify_confirmations(&self, program: &Program, mode: DeployMode, mut refusal: String) {
        let mut names = Vec::new();
        while refusal.lines().all(|line| line.contains("--accept-change")) {
            let new_names = list_confirmations(&refusal);
            assert!(new_names.iter().all(|name| !names.contains(name)), "{names:?} did not remove {refusal}");
            names.extend(new_names);
            let Err(next_refusal) = self.plan_deploy(program, mode, &names) else { return };
            refusal = next_refusal;
        }
    }

    fn deploy_program(&mut self, program: &Program, mode: DeployMode, names: &[String]) -> Result<(), String> {
        let plan = self.plan_deploy(program, mode, names).inspect_err(|refusal| {
            self.refusals.insert(refusal.clone());
            self.verify_confirmations(program, mode, refusal.clone());
        })?;
        self.history += &format!("mode={mode:?}, accepted_changes={names:?}\n{}\n", program.format_source());
        self.has_current_item = mode == DeployMode::Revert || (self.has_current_item && mode == DeployMode::Hotfix);
        self.harness.install_application(plan.application);
        self.program = program.clone();
        Ok(())
    }

    #[track_caller]
    fn require_deploy(&mut self, program: &Program, mode: DeployMode, names: &[String]) {
        let result = self.deploy_program(program, mode, names);
        assert_eq!(result, Ok(()), "{}\nafter\n{}", program.format_source(), self.history);
    }

    /// Adds `steps`, and may omit their versions. After a refusal, it raises those and removes `super.migrate`.
    fn deploy_steps(&mut self, steps: &[(i64, usize)], mode: DeployMode) {
        let mut program = Program { last_steps: Vec::new(), ..self.program.clone() };
        let (mut versions, old) = (BTreeMap::new(), &self.program);
        for &(id, index) in steps {
            let inherits = index == ITEM && old.classes[ITEM].version.is_none() && versions.contains_key(&BASE);
            let version = old.get_version(index) + 1;
            versions.extend((!inherits).then_some((index, version)));
            program.add_step(index, id, format!("from < {version}"));
        }
        let mut remedied = Program { super_call: "", ..program.clone() };
        program.super_call = SUPER_CALLS.choose(&mut self.rng).unwrap();
        for (index, version) in versions {
            remedied.classes[index].version = Some(version);
            if self.rng.random_ratio(2, 3) {
                program.classes[index].version = Some(version);
            }
        }
        if self.deploy_program(&program, mode, &[]).is_ok() {
            return;
        }
        match self.deploy_program(&remedied, mode, &[]) {
            Ok(()) => {}
            // The confirmation is right for a class whose `migrate` has only the new step.
            Err(refusal) if refusal.contains("may repeat steps") => {
                let names = list_confirmations(&refusal);
                let mut classes = CLASSES.iter().zip(&self.program.classes);
                if classes.all(|((name, _), class)| class.statements.is_empty() || !names.contains(&name.to_string())) {
                    self.require_deploy(&remedied, mode, &names);
                }
            }
            // A revert cannot separate an inherited version from that of the base class.
            Err(_) if mode == DeployMode::Revert && self.program.classes[ITEM].version.is_none() => {}
            Err(refusal) => panic!("{refusal} after\n{}", self.history),
        }
    }

    fn allocate_id(&mut self) -> i64 {
        self.last_id += 1;
        self.last_id
    }

    fn deploy_migration(&mut self) {
        self.finish_backfill();
        let indexes = Vec::from_iter((0..CLASSES.len()).filter(|_| self.rng.random()));
        let steps = Vec::from_iter(indexes.into_iter().map(|index| (self.allocate_id(), index)));
        self.deploy_steps(&steps, DeployMode::Ordinary);
    }

    fn deploy_revert(&mut self) {
        let mut steps = Vec::from_iter(self.program.last_steps.iter().map(|&(id, index)| (-id, index)));
        steps.sort_by_key(|&(_, index)| index);
        self.deploy_steps(&steps, DeployMode::Revert);
    }

    /// Deletes statements, or moves them to the other class of the hierarchy.
    fn deploy_cleanup(&mut self, mode: DeployMode) {
        let (mut program, index) = (self.program.clone(), self.rng.random_range(0..CLASSES.len()));
        let statements = &mut program.classes[index].statements;
        let removed = statements.split_off(self.rng.random_range(0..=statements.len().saturating_sub(1)));
        if index != WALLET && self.rng.random() {
            program.classes[BASE + ITEM - index].statements.extend(removed);
            self.deploy_program(&program, mode, &[]).ok();
        } else if mode == DeployMode::Ordinary {
            self.require_deploy(&program, mode, &[]);
        } else {
            self.deploy_program(&program, mode, &[]).ok();
        }
    }

    /// Gives `Item` a first step for the version that it inherits. That needs a confirmation, which is right without upgraded objects.
    fn deploy_inherited_step(&mut self) {
        let mut program = self.program.clone();
        let Class { version: None, statements } = &program.classes[ITEM] else { return };
        if statements.is_empty() && program.last_steps.iter().any(|&(_, index)| index == BASE) {
            program.add_step(ITEM, self.allocate_id(), format!("from === {}", self.program.get_version(BASE) - 1));
            if self.deploy_program(&program, DeployMode::Hotfix, &[]).is_err() && !self.has_current_item {
                self.require_deploy(&program, DeployMode::Hotfix, &["Item".into()]);
            }
        }
    }

    fn run_action(&mut self) {
        if self.harness.list_source_objects().is_empty() {
            self.finish_backfill();
            self.program.last_steps.clear();
        }
        let mode = if self.program.last_steps.is_empty() { DeployMode::Ordinary } else { DeployMode::Hotfix };
        match (self.rng.random_range(0..10), mode) {
            (0, _) => self.require_deploy(&self.program.clone(), mode, &[]),
            (1, _) => {
                let index = self.rng.random_range(ITEM..=WALLET);
                self.create_object(index);
            }
            (2 | 3, _) => self.deploy_cleanup(mode),
            (4, DeployMode::Hotfix) => {
                let objects = Vec::from_iter(self.objects.choose_multiple(&mut self.rng, 3).copied());
                objects.into_iter().for_each(|object| self.verify_object(object));
            }
            (5, DeployMode::Hotfix) => self.finish_backfill(),
            (6, DeployMode::Hotfix) => self.deploy_inherited_step(),
            (7 | 8, DeployMode::Hotfix) => self.deploy_revert(),
            _ => self.deploy_migration(),
        }
    }
}

fn list_confirmations(refusal: &str) -> Vec<String> {
    let names = CLASSES.iter().map(|&(name, _)| name.to_owned());
    names.filter(|name| refusal.contains(&format!("`--accept-change {name}`"))).collect()
}

#[test]
fn every_object_runs_each_step_of_the_accepted_deploys_once() {
    let mut refusals = BTreeSet::new();
    for seed in 0..30 {
        let mut scenario = Scenario::new(seed);
        (0..25).for_each(|_| scenario.run_action());
        scenario.finish_backfill();
        refusals.extend(scenario.refusals);
    }
    for expected in
        ["a new statement", "removes a step", "adds the steps", "takes over", "revert keeps", "does nothing"]
    {
        assert!(refusals.iter().any(|refusal| refusal.contains(expected)), "no refusal has {expected:?}");
    }
}
