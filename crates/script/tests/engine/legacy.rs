//! Replays the upgrades in the engine tests of release 0.3.0, which `scripts/generate-recording-fixture.sh` has recorded.

mod first_deploys;

mod missed_deploys;

use std::{collections::BTreeMap, process::Command, thread};

use bytes::Bytes;
use serde::Deserialize;
use vatline_bundle::{Bundle, DeployMode, DeployPlan, format_field_name};
use vatline_model::{
    ClassId, DeployNumber, Engine, Execution, Invocation, InvocationKind, KeySpace, ObjectId, Reference, Row,
    RowAddress, TimelineId, admin::directory::Application,
};
use vatline_script::{
    layout::{HEADER_COLUMN, get_object_row},
    memory::{MemoryStore, MemoryTurn},
};
use vatline_value::Value;

use crate::{backfills::describe_bundle, cluster::Cluster, harness::*};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/legacy/release-0.3.0.xz");
const THREAD_COUNT: usize = 4;

/// Each has its timeline and its key.
type Rows = Vec<(u32, Vec<u8>, Vec<u8>)>;
/// An encoded value, or the code and the message of a failure.
type Outcome = Result<Bytes, (String, String)>;

#[derive(Deserialize)]
struct Recording {
    test_name: String,
    deploy: u32,
    bundle: Bytes,
    target: (u32, [u8; 12], u32),
    method: String,
    arguments: Bytes,
    seed: [u8; 16],
    rows_before: Rows,
    outcome: Outcome,
    rows_after: Rows,
    message_count: usize,
}

impl Recording {
    /// Also undoes the upgrades of a call that aborts, which were a part of that call in the release.
    fn replay_call(&self, harness: &mut Harness) -> Outcome {
        let (timeline, object, class) = self.target;
        let invocation = Invocation {
            kind: InvocationKind::Call,
            target: Reference {
                timeline: TimelineId(timeline),
                object: ObjectId(object),
                class: ClassId(class),
                facet: None,
            },
            method: self.method.clone(),
            arguments: self.arguments.clone(),
            wall_time_ms: WALL_TIME_MS,
            seed: self.seed,
        };
        let Harness { engine, store, .. } = harness;
        let mut upgraded_store = store.clone();
        // The upgrades get the seed of the call, from which the recorded ids derive.
        let execution =
            engine.execute(&invocation, &mut MemoryTurn::new(&mut store.clone(), invocation.target.timeline));
        if let Execution::UpgradesRequired(upgrades) = execution {
            for arguments in upgrades {
                let upgrade = Invocation { kind: InvocationKind::Upgrade, arguments, ..invocation.clone() };
                upgraded_store.run_transaction(engine, &upgrade);
            }
        }
        let result = decode_execution(upgraded_store.run_transaction(engine, &invocation).0);
        if result.is_ok() {
            *store = upgraded_store;
        }
        result.map(|value| value.encode().unwrap()).map_err(|failure| (failure.code.to_string(), failure.message))
    }
}

fn decode_rows(rows: &Rows) -> BTreeMap<RowAddress, Row> {
    let decode_row = |(timeline, key, row): &(u32, Vec<u8>, Vec<u8>)| {
        (RowAddress { timeline: TimelineId(*timeline), key: key[..].into() }, Row::decode(row).unwrap())
    };
    rows.iter().map(decode_row).collect()
}

fn remove_generations(mut rows: BTreeMap<RowAddress, Row>) -> BTreeMap<RowAddress, Row> {
    rows.retain(|address, _| !address.key.is_in(KeySpace::ClassCount));
    for (_, row) in rows.iter_mut().filter(|(address, _)| address.key.is_in(KeySpace::Object)) {
        *row = row.with_changes([(HEADER_COLUMN, None)]);
    }
    rows
}

fn install_stored_bundle(harness: &mut Harness, deploy: DeployNumber, bundle: Bytes) {
    harness.engine.install_deploy(deploy, &bundle).unwrap();
    let application = Bundle::decode(&bundle).unwrap().to_application();
    harness.application = Some(Application { bundle, classes: harness.engine.list_classes(), ..application });
}

/// Calls `check` for each recording, with its bundle installed and its earlier rows stored.
fn check_recordings(check: fn(&Recording, &mut Harness)) {
    let output = Command::new("xz").args(["--decompress", "--stdout", FIXTURE_PATH]).output().unwrap();
    let recordings: Vec<Recording> = vatline_model::decode_sequence(&output.stdout).collect();
    let abort_count = recordings.iter().filter(|recording| recording.outcome.is_err()).count();
    println!("recording_count={}, abort_count={abort_count}", recordings.len());
    assert!(output.status.success() && abort_count > 0 && abort_count < recordings.len());
    thread::scope(|scope| {
        for chunk in recordings.chunks(recordings.len().div_ceil(THREAD_COUNT)) {
            scope.spawn(move || check_chunk(chunk, check));
        }
    });
}

fn check_chunk(recordings: &[Recording], check: fn(&Recording, &mut Harness)) {
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    for recording in recordings {
        install_stored_bundle(&mut harness, DeployNumber(recording.deploy), recording.bundle.clone());
        harness.store = MemoryStore { rows: decode_rows(&recording.rows_before), ..MemoryStore::default() };
        check(recording, &mut harness);
    }
}

#[test]
fn an_access_has_the_outcome_and_stores_the_bytes_of_the_release() {
    check_recordings(|recording, harness| {
        let test_name = &recording.test_name;
        // The remedies of these failures name other commands now, and no `migrate`.
        let remove_remedy = |(code, message): (String, String)| match message.split_once(';') {
            Some((cause, _)) if code == "method_not_allowed" => (code, cause.to_owned()),
            _ => (
                code,
                message.replace("one `migrate`", "one of them").replace("entry in `migrate`", "entry in a migration"),
            ),
        };
        let expected = recording.outcome.clone().map_err(remove_remedy);
        assert_eq!(recording.replay_call(harness).map_err(remove_remedy), expected, "{test_name}");
        assert_eq!(harness.store.rows, decode_rows(&recording.rows_after), "{test_name}");
        assert_eq!(harness.store.messages.len(), recording.message_count, "{test_name}");
    });
}

#[test]
fn a_confirmed_backfill_has_the_outcome_and_stores_the_values_of_the_release() {
    check_recordings(|recording, harness| {
        let test_name = &recording.test_name;
        // These confirm each rollback and each initializer.
        let names = Vec::from_iter(Bundle::decode(&recording.bundle).unwrap().classes.into_iter().flat_map(|class| {
            let fields = class.fields.iter().map(|field| format!("{}.{}", class.name, format_field_name(&field.name)));
            Vec::from_iter(fields.chain([class.name.clone()]))
        }));
        let plan = harness.plan_deploy(harness.application.as_ref().unwrap(), DeployMode::Hotfix, &names);
        harness.install_application(plan.unwrap_or_else(|refusal| panic!("{test_name}: {refusal}")).application);
        let outcome = recording.replay_call(harness);
        let [actual, expected] =
            [&outcome, &recording.outcome].map(|outcome| outcome.as_ref().map_err(|(code, _)| code));
        assert_eq!(actual, expected, "{test_name}: {outcome:?}");
        let expected_rows = remove_generations(decode_rows(&recording.rows_after));
        assert_eq!(remove_generations(harness.store.rows.clone()), expected_rows, "{test_name}");
    });
}

const EARLIER_SOURCE: &str = include_str!("../earlier_formats/app.ts");
/// Releases 0.1.0 and 0.2.0 have compiled these from [`EARLIER_SOURCE`].
const EARLIER_BUNDLES: [&[u8]; 2] =
    [include_bytes!("../earlier_formats/format-1.bin"), include_bytes!("../earlier_formats/format-2.bin")];

/// Creates an object and a timer under `bundle`, and finishes the backfill that `vatline migration resume` starts.
fn store_earlier_item(bundle: &'static [u8]) -> (Harness, Reference) {
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    install_stored_bundle(&mut harness, DeployNumber(1), bundle.into());
    let item = harness.call_for_reference("make", &[]);
    harness.call_on(item, "start", &[]).unwrap();
    let plan = harness.plan_deploy(harness.application.as_ref().unwrap(), DeployMode::Hotfix, &[]).unwrap();
    harness.install_application(plan.application);
    harness.finish_backfill().unwrap();
    (harness, item)
}

fn plan_first_deploy(harness: &Harness, source: &str) -> Result<DeployPlan, String> {
    harness.plan_deploy(&compile_earlier_source(source), DeployMode::Ordinary, &["Action".into(), "Use".into()])
}

/// Adds the `static queries` without which `source` cannot replace the bundle that an earlier release compiled from it.
fn compile_earlier_source(source: &str) -> Application {
    let source =
        source.replace("class Root extends Persistent {", "class Root extends Persistent { static queries = [];");
    describe_bundle(&vatline_compiler::compile_sources(&[("app.ts", &source)]).unwrap())
}

#[test]
fn the_first_deploy_over_format_1_or_2_checks_all_values() {
    for bundle in EARLIER_BUNDLES {
        let (mut harness, _) = store_earlier_item(bundle);
        harness.store.messages.clear();
        let mut check_deploy = |source: &str| harness.perform_dry_run(&plan_first_deploy(&harness, source).unwrap());
        let samples = check_deploy(EARLIER_SOURCE).unwrap();
        assert!(samples.len() == 1 && samples[0].before == samples[0].after, "{samples:?}");
        for (old, new, expected) in [
            ("Registry<string>", "Registry<number>", "Item.keys[0]: expected number"),
            ("isSold", "isTaken", "Item.state"),
        ] {
            let failure = check_deploy(&EARLIER_SOURCE.replace(old, new)).unwrap_err();
            assert!(failure.message.contains(expected), "{failure:?}");
        }
    }
}

/// Release 0.1.0 kept the cell of a removed field, here `Item.notes`, and its next bundle had no record of the field.
fn store_item_with_stale_field() -> (Harness, Reference) {
    let (mut harness, item) = store_earlier_item(EARLIER_BUNDLES[0]);
    let row = harness.store.rows.get_mut(&get_object_row(&item)).unwrap();
    let cell = parse_json(r#"["stale"]"#).encode().unwrap();
    *row = row.with_changes([(&b"notes"[..], Some(&cell[..]))]);
    (harness, item)
}

fn plan_added_members(harness: &Harness, members: &str) -> DeployPlan {
    plan_first_deploy(harness, &EARLIER_SOURCE.replace("  start() {", &format!("{members} start() {{"))).unwrap()
}

#[test]
fn a_stale_value_of_format_1_does_not_replace_an_initializer() {
    let format_migration = |step: &str| format!("notes = ['initial']; static migrations = {{ 2() {{ {step} }} }};");
    for (step, expected) in [("this.notes = ['assigned'];", "assigned"), ("this.notes = this.notes;", "stale")] {
        for earlier_deploy_count in 0..2 {
            let (mut harness, item) = store_item_with_stale_field();
            for _ in 0..earlier_deploy_count {
                harness.install_application(plan_added_members(&harness, "").application);
                harness.finish_backfill().unwrap();
            }
            for members in ["notes = ['initial'];", &format_migration("this.last = this.notes.length;")] {
                let failure = harness.perform_dry_run(&plan_added_members(&harness, members)).unwrap_err();
                assert!(
                    failure.message.contains("Item.notes is new, but the object has a stored value"),
                    "{failure:?}"
                );
            }
            harness.install_application(plan_added_members(&harness, &format_migration(step)).application);
            assert_eq!(harness.call_on(item, "read", &[]).unwrap().to_json()["notes"][0], expected);
        }
    }
}

#[test]
fn a_stale_value_of_format_1_does_not_return_in_an_optional_field() {
    for earlier_deploy_count in 0..2 {
        let (mut harness, item) = store_item_with_stale_field();
        for _ in 0..earlier_deploy_count {
            harness.install_application(plan_added_members(&harness, "").application);
            harness.finish_backfill().unwrap();
        }
        harness.perform_dry_run(&plan_added_members(&harness, "tags?: string[];")).unwrap();
        let failure = harness.perform_dry_run(&plan_added_members(&harness, "notes?: string[];")).unwrap_err();
        assert!(failure.message.contains("Item.notes is new, but the object has a stored value"), "{failure:?}");
        let members = "notes?: string[]; static migrations = { 2() { delete this.notes; } };";
        harness.install_application(plan_added_members(&harness, members).application);
        assert_eq!(harness.call_on(item, "read", &[]).unwrap().get("notes"), Some(&Value::Undefined));
    }
}

#[test]
fn a_timer_of_format_1_or_2_keeps_its_meaning_through_deploys_of_its_source() {
    for bundle in EARLIER_BUNDLES {
        let (mut harness, item) = store_earlier_item(bundle);
        let expected = harness.call_on(item, "read", &[]).unwrap();
        let plan = plan_first_deploy(&harness, &EARLIER_SOURCE.replace("  Renew,", "  Refund, Renew,"));
        assert!(plan.is_err_and(|refusal| refusal.contains("messages or timers to it are pending")));
        for _ in 0..2 {
            harness.install_application(plan_first_deploy(&harness, EARLIER_SOURCE).unwrap().application);
            harness.finish_backfill().unwrap();
            assert_eq!(harness.call_on(item, "read", &[]).as_ref(), Ok(&expected));
        }
        let (message, _) = harness.store.messages.remove(0);
        let mut cluster = Cluster { harness, accepted_changes: Vec::new() };
        expect_json(cluster.deliver_message(message), r#"["Renew", "open", 1]"#);
    }
}
