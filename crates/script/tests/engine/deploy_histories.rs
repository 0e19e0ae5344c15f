//! An object gets the values of every deploy, whether a call, a query or the backfill upgrades it.

mod step_sequences;

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use serde_json::json;
use vatline_model::{ErrorCode, InvocationKind, Reference};

use crate::{cluster::*, harness::*, initializers::format_hierarchy};

#[test]
fn an_old_step_cannot_affect_a_later_one() {
    let early_return = "2() { if (!this.email) return; this.email = 'sent'; },";
    for (second_steps, third_steps) in [
        (early_return, &*format!("{early_return} 3() {{ this.price *= 100; }}")),
        ("2() { this.price *= RATE; }", "3() {}, 2() { this.price *= RATE; }"),
        ("async 2() { await (getRef(this) as any)['con' + 'vert'](); }", "3() {}"),
    ] {
        let (mut cluster, item) = store_item("price = 7; email = '';");
        for (rate, steps) in [(100, second_steps), (5, third_steps)] {
            let members = format!(
                "price = 7; email = ''; convert() {{ this.price *= RATE; }} static migrations = {{ {steps} }};"
            );
            cluster.deploy(&format!("const RATE = {rate}; {}", format_item(&members)));
        }
        cluster.expect_fields(item, r#"{"price": 700, "email": ""}"#);
    }
}

#[test]
fn one_deploy_runs_its_functions_in_the_order_of_their_versions() {
    let (mut cluster, item) = store_item("steps: number[] = [];");
    let functions = String::from_iter(
        (2..12).rev().map(|version| format!("async {version}() {{ await null; this.steps.push({version}); }},")),
    );
    cluster.deploy(&format_item(&format!("steps: number[] = []; static migrations = {{ {functions} }};")));
    cluster.expect_fields(item, r#"{"steps": [2, 3, 4, 5, 6, 7, 8, 9, 10, 11]}"#);
}

#[test]
fn a_removed_override_does_not_precede_an_initializer_of_the_base_class() {
    let mut cluster = Cluster::new(&format_hierarchy("", ""));
    let item = cluster.create_item();
    for members in ["override bonus: number = 20;", "static version = 2;"] {
        cluster.deploy(&format_hierarchy("bonus!: number; total: number = (this.bonus ?? 0) + 100;", members));
    }
    cluster.expect_fields(item, r#"{"bonus": 20, "total": 100}"#);
}

#[test]
fn a_failed_upgrade_holds_up_every_deploy_except_a_hotfix_or_a_revert() {
    let (mut cluster, item) = store_item("price = 5;");
    cluster.deploy(&format_version(2, "price = 5;", "throw new Error('faulty');"));
    let corrected = format_version(2, "price = 5;", "this.price++;");
    cluster.expect_refusal(&corrected, "faulty");
    assert!(cluster.plan_deploy(&corrected).is_err_and(|message| message.contains("--hotfix")));
    cluster.deploy_hotfix(&corrected);
    cluster.expect_fields(item, r#"{"price": 6}"#);
}

#[test]
fn a_revert_raises_the_version_of_an_object_that_it_does_not_write() {
    let (mut cluster, idle) = store_item("price = 5;");
    let migrated = cluster.create_item();
    cluster.deploy(&format_version(2, "price = 5;", "this.price *= 100;"));
    cluster.expect_fields(migrated, r#"{"price": 500}"#);
    cluster.deploy_revert(&format_version(3, "price = 5;", "this.price /= 100;"));
    for (item, expected_version) in [(idle, 3), (migrated, 2)] {
        let stored = decode_execution(cluster.harness.execute(InvocationKind::Inspect, item, "", &[])).unwrap();
        assert_eq!(stored.to_json()["version"], expected_version);
    }
    cluster.deploy(&format_version(4, "price = 5;", "this.price += 3;"));
    [idle, migrated].into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 8}"#));
}

const MODULUS: u32 = 1009;

type Fields = BTreeMap<String, u32>;

/// The code of one deploy. Its step computes each of `outputs` from `input` and the stored version, and deletes `removed`.
#[derive(Clone, Default)]
struct Release {
    version: u32,
    /// The fields with the values of their initializers.
    fields: Fields,
    has_step: bool,
    input: String,
    outputs: Vec<String>,
    removed: Vec<String>,
    factor: u32,
    /// Whether the step throws if its input is even.
    is_faulty: bool,
}

impl Release {
    fn generate_successor(&self, rng: &mut SmallRng, fields: Fields, has_step: bool) -> Self {
        Self {
            version: self.version + u32::from(has_step),
            input: self.fields.keys().choose(rng).unwrap().clone(),
            outputs: fields.keys().filter(|_| rng.random()).cloned().collect(),
            removed: self.fields.keys().filter(|name| !fields.contains_key(*name)).cloned().collect(),
            factor: rng.random_range(2..MODULUS),
            is_faulty: rng.random_ratio(1, 4),
            fields,
            has_step,
        }
    }

    fn format_source(&self) -> String {
        let Self { input, factor, is_faulty, .. } = self;
        let fields = String::from_iter(self.fields.iter().map(|(name, value)| format!("{name} = {value};")));
        let assignments =
            self.outputs.iter().map(|name| format!("this.{name} = (input * {factor} + Item.version - 1) % {MODULUS};"));
        let steps =
            String::from_iter(assignments.chain(self.removed.iter().map(|name| format!("delete this.{name};"))));
        format_version(
            self.version,
            &format!(
                "{fields} increment() {{ for (const name of Object.keys(this)) this[name]++; return this.read(); }}"
            ),
            &format!("const input = this.{input}; if ({is_faulty} && input % 2 === 0) throw new Error(); {steps}"),
        )
    }

    /// Returns `None` if the step throws.
    fn convert_fields(&self, stored: &Fields) -> Option<Fields> {
        let input = stored[&self.input];
        let convert_field = |(name, initial): (&String, &u32)| match self.has_step && self.outputs.contains(name) {
            true => (name.clone(), (input * self.factor + self.version - 1) % MODULUS),
            false => (name.clone(), *stored.get(name).unwrap_or(initial)),
        };
        let is_failing = self.has_step && self.is_faulty && input.is_multiple_of(2);
        (!is_failing).then(|| self.fields.iter().map(convert_field).collect())
    }
}

/// The model converts every object at each deploy.
struct ModelObject {
    reference: Reference,
    /// `None` if its conversion fails.
    fields: Option<Fields>,
    /// What a hotfix or a revert starts from, until the engine has converted the object too.
    source_fields: Option<Fields>,
}

struct History {
    rng: SmallRng,
    cluster: Cluster,
    objects: Vec<ModelObject>,
    release: Release,
    /// [`Release::fields`] of the source generation.
    source_fields: Fields,
}

impl History {
    /// Returns the name of the action.
    fn run_action(&mut self) -> &'static str {
        let has_backfill = self.objects.iter().any(|object| object.source_fields.is_some());
        match self.rng.random_range(0..10) {
            _ if self.objects.len() < 3 => self.create_object(),
            0 if self.objects.len() < 6 => self.create_object(),
            1 if has_backfill => self.deploy_hotfix(),
            2 if has_backfill => self.deploy_revert(),
            1..5 if !has_backfill => self.deploy_successor(),
            3 | 4 => {
                (0..self.objects.len()).for_each(|index| _ = self.access_object(index, InvocationKind::Upgrade));
                "backfill"
            }
            choice => {
                let index = self.rng.random_range(0..self.objects.len());
                self.access_object(
                    index,
                    [InvocationKind::Call, InvocationKind::Upgrade, InvocationKind::Query][choice % 3],
                )
            }
        }
    }

    fn create_object(&mut self) -> &'static str {
        let (reference, fields) = (self.cluster.create_item(), Some(self.release.fields.clone()));
        self.objects.push(ModelObject { reference, fields, source_fields: None });
        "creation"
    }

    fn access_object(&mut self, index: usize, kind: InvocationKind) -> &'static str {
        let (object, harness) = (&mut self.objects[index], &mut self.cluster.harness);
        if kind == InvocationKind::Upgrade {
            assert_eq!(harness.upgrade_object(object.reference).is_ok(), object.fields.is_some());
        } else if kind == InvocationKind::Call {
            object.fields.iter_mut().flat_map(Fields::values_mut).for_each(|value| *value += 1);
        }
        let result = match kind {
            InvocationKind::Call => harness.call_on(object.reference, "increment", &[]),
            _ => decode_execution(harness.execute(InvocationKind::Query, object.reference, "read", &[])),
        };
        let expected = object.fields.as_ref().map(|fields| json!(fields)).ok_or(ErrorCode::ApplicationError);
        assert_eq!(result.map(|value| value.to_json()).map_err(|failure| failure.code), expected);
        object.source_fields.take_if(|_| expected.is_ok());
        if expected.is_ok() { "access" } else { "failure" }
    }

    /// The model gives a returning field its initial value.
    fn confirm_returning_fields(&mut self) {
        self.cluster.accepted_changes.extend(self.release.fields.keys().map(|name| format!("Item.{name}")));
    }

    fn deploy_successor(&mut self) -> &'static str {
        let (rng, stored) = (&mut self.rng, &self.release.fields);
        let has_step = rng.random_ratio(3, 4);
        let mut fields = stored.clone();
        fields.retain(|_, _| !has_step || rng.random_ratio(2, 3));
        // The few names return often.
        fields.insert(format!("field{}", rng.random_range(0..5)), rng.random_range(0..MODULUS));
        let has_backfill = has_step || fields.len() > stored.len();
        self.source_fields = stored.clone();
        self.release = self.release.generate_successor(rng, fields, has_step);
        let converted =
            Vec::from_iter(self.objects.iter().map(|object| self.release.convert_fields(object.fields.as_ref()?)));
        let source = self.release.format_source();
        self.confirm_returning_fields();
        assert_eq!(self.cluster.check_deploy(&source).is_ok(), converted.iter().all(Option::is_some));
        self.cluster.deploy(&source);
        self.cluster.accepted_changes.clear();
        for (object, fields) in self.objects.iter_mut().zip(converted) {
            object.source_fields = std::mem::replace(&mut object.fields, fields).filter(|_| has_backfill);
        }
        "deploy"
    }

    fn deploy_hotfix(&mut self) -> &'static str {
        (self.release.factor, self.release.is_faulty) = (self.rng.random_range(2..MODULUS), false);
        self.release.fields.values_mut().for_each(|initial| *initial += 1);
        self.confirm_returning_fields();
        self.cluster.deploy_hotfix(&self.release.format_source());
        self.cluster.accepted_changes.clear();
        for object in &mut self.objects {
            if let Some(stored) = &object.source_fields {
                object.fields = self.release.convert_fields(stored);
            }
        }
        "hotfix"
    }

    fn deploy_revert(&mut self) -> &'static str {
        let fields = std::mem::replace(&mut self.source_fields, self.release.fields.clone());
        self.release = self.release.generate_successor(&mut self.rng, fields, true);
        self.confirm_returning_fields();
        self.cluster.deploy_revert(&self.release.format_source());
        self.cluster.accepted_changes.clear();
        for object in &mut self.objects {
            (object.fields, object.source_fields) = match (object.source_fields.take(), object.fields.take()) {
                (None, Some(migrated)) => (self.release.convert_fields(&migrated), Some(migrated)),
                (stored, _) => (stored, None),
            };
        }
        "revert"
    }
}

#[test]
fn random_deploy_histories_match_a_model_that_upgrades_all_objects_at_each_deploy() {
    let mut action_counts = BTreeMap::<&str, usize>::new();
    for seed in 0..24 {
        println!("seed={seed}");
        let (input, rng) = ("field0".to_owned(), SmallRng::seed_from_u64(seed));
        let release = Release { version: 1, fields: [(input.clone(), 1)].into(), input, ..Release::default() };
        let cluster = Cluster::new(&release.format_source());
        let mut history = History { rng, cluster, objects: Vec::new(), release, source_fields: Fields::new() };
        for _ in 0..80 {
            *action_counts.entry(history.run_action()).or_default() += 1;
            let source_count = history.objects.iter().filter(|object| object.source_fields.is_some()).count();
            assert_eq!(history.cluster.harness.list_source_objects().len(), source_count);
        }
    }
    println!("action_counts={action_counts:?}");
    assert!(action_counts.len() == 7 && action_counts.values().all(|&count| count >= 20), "{action_counts:?}");
}
