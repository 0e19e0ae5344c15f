//! A dry run has the outcome of the upgrade, and stores nothing.

use vatline_model::{
    Candidate, DeployNumber, DryRunRequest, Engine, ErrorCode, Execution, InvocationKind, UpgradeSample,
};
use vatline_script::memory::FetchMode;
use vatline_value::Value;

use crate::{cluster::*, harness::*};

#[test]
fn a_dry_run_shows_the_result_while_the_active_code_serves() {
    for fetch_mode in [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating] {
        let members = "bank?: Ref<Root>; async open() { this.bank = await create(Root, [], { newVat: true }); }";
        let (mut cluster, item) = store_item(&format!("{members} dollars = 5; get() {{ return this.dollars; }}"));
        cluster.harness.call_on(item, "open", &[]).unwrap();
        cluster.harness.store.fetch_mode = fetch_mode;
        let store = cluster.harness.store.clone();
        let steps = "this.cents.add(100 * this.dollars); await this.bank.make(); send(this.bank).make();
                     await create(Root, [], { newVat: true }); delete this.dollars; delete this.bank;";
        let samples = cluster.check_deploy(&format_version(2, "cents = new Counter(0);", steps)).unwrap();
        let [UpgradeSample { before, after }] = &samples[..] else { panic!("samples={samples:?}") };
        assert!(before.contains(r#""dollars":5"#), "{before}");
        assert_eq!(after, r#"{"cents":"Counter(500)"}"#);
        assert_eq!((&cluster.harness.store.rows, &cluster.harness.store.messages), (&store.rows, &store.messages));
        expect_json(cluster.harness.call_on(item, "get", &[]), "5");
    }
}

#[test]
fn a_dry_run_uses_only_the_candidate_that_it_names() {
    let (mut cluster, item) = store_item("");
    let bundle = cluster.plan_deploy(&format_item("fee = 1;")).unwrap().application.bundle;
    let (candidate, harness) = (Candidate { id: 7, deploy: DeployNumber(2), bundle }, &mut cluster.harness);
    let is_loaded = |harness: &mut Harness, candidate| {
        let request = DryRunRequest { candidate, has_sample: false, cursor: None };
        harness.execute_encoded(InvocationKind::DryRun, item, "", request.encode())
            != Execution::DeployMissing(DeployNumber(2))
    };
    assert_eq!(harness.engine.prepare_candidate(&candidate), Ok(true));
    assert!(is_loaded(harness, 7) && !is_loaded(harness, 8));
    harness.engine.unload_candidate();
    assert!(!is_loaded(harness, 7));
    harness.engine.prepare_candidate(&Candidate { id: 8, bundle: "text".into(), ..candidate }).unwrap_err();
    assert!(!is_loaded(harness, 8));
}

#[test]
fn a_collection_that_exceeds_one_transaction_is_converted_in_batches() {
    let format_source = |version, value_type: &str, steps: &str| {
        let members = format!(
            "notes = new PersistentMap<number, {value_type}>();
             fill(start: number) {{ for (let key = start; key < start + 100; key++) this.notes.set(key, 'x'.repeat(25_000)); }}
             async convert(start: number, limit: number) {{
               for (const [key, text] of await this.notes.scan({{ start, limit }})) this.notes.set(key, {{ text }});
             }}"
        );
        format_version(version, &members, steps)
    };
    let mut cluster = Cluster::new(&format_source(1, "string", ""));
    let item = cluster.create_item();
    let starts = (0..12).map(|index| f64::from(100 * index));
    starts.clone().for_each(|start| drop(cluster.harness.call_on(item, "fill", &[start.into()]).unwrap()));
    let result = cluster.check_deploy(&format_source(2, "{ text: string }", "await this.convert(0, 1e9);"));
    expect_failure(result.map(|_| Value::Undefined), ErrorCode::LimitExceeded, "max_written_bytes");

    cluster.deploy(&format_source(1, "string | { text: string }", ""));
    for start in starts {
        let limit = if start == 900.0 { 99.0 } else { 100.0 };
        cluster.harness.call_on(item, "convert", &[start.into(), limit.into()]).unwrap();
    }
    let narrowed = format_source(2, "{ text: string }", "");
    let result = cluster.check_deploy(&narrowed).map(|_| Value::Undefined);
    expect_failure(result, ErrorCode::InvalidValue, "Item.notes[999] is no entry");
    cluster.harness.call_on(item, "convert", &[999.0.into(), 1.0.into()]).unwrap();
    assert_eq!(cluster.check_deploy(&narrowed).unwrap()[0].after, r#"{"notes":"PersistentMap(1200)"}"#);
}

#[test]
fn the_pages_of_a_dry_run_cover_every_entry_of_every_retyped_collection() {
    let format_fields = |value_type| {
        ["first", "second"].map(|name| format!("{name} = new PersistentMap<number, {value_type}>();")).concat()
    };
    let (mut cluster, item) = store_item(&format!(
        "{} fill(invalidName: string, invalidKey: number) {{
           for (const name of ['first', 'second']) for (let key = 0; key < 16; key++)
             this[name].set(key, name === invalidName && key === invalidKey ? 0 : 'x'.repeat(40_000));
         }}",
        format_fields("string | number")
    ));
    let plan = cluster.plan_deploy(&format_version(2, &format_fields("string"), "")).unwrap();
    for (name, key) in ["first", "second"].into_iter().flat_map(|name| (0..16).map(move |key| (name, key))) {
        cluster.harness.call_on(item, "fill", &[name.into(), f64::from(key).into()]).unwrap();
        let result = cluster.harness.perform_dry_run(&plan).map(|_| Value::Undefined);
        expect_failure(result, ErrorCode::InvalidValue, &format!("Item.{name}[{key}] is no entry"));
    }
}
