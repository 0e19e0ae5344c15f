//! A program has the same results whether an access or the backfill upgrades its objects.

use proptest::{
    collection::vec,
    sample::select,
    strategy::{Strategy, ValueTree},
    test_runner::{Config, RngSeed, TestRunner},
};
use vatline_model::{ErrorCode, InvocationKind};
use vatline_script::memory::FetchMode;
use vatline_value::Value;

use crate::{cluster::*, harness::*};

const TILL_COUNT: usize = 4;
/// The last statement of the migration of `Till`. Each commutes with the others, and with each of [`STATEMENTS`].
const MIGRATIONS: [&str; 7] = [
    "",
    "await this.shop.addRevenue(this.cash); this.cash = 0;",
    "await this.shop.removeTill(getRef(this));",
    "destroy(this);",
    "replaceRef(this);",
    "throw Object.assign(new Error('broken'), { data: [this.cash] });",
    "await this.history.append(this.cart);",
];
const STATEMENTS: [&str; 10] = [
    "this.revenue += await till.sell();",
    "this.revenue += (await tryCall(till).sell()).value ?? 0;",
    "for (const other of this.openTills) results.push(await tryCall(other).sell());",
    "results.push(await getRefStatus(till));",
    "if (await getRefStatus(till) === 'active') results.push(await tryCall(till).edit());",
    "results.push(await Promise.all(this.tills.map((other) => tryCall(other).edit())));",
    "results.push(await getRefStatus(await facet(till, ['sell'])));",
    "results.push(await tryCall(till).sell('surplus'));",
    "results.push(await tryCall(getRef(this)).sellAndFail(till));",
    "send(till).sell();",
];

fn format_shop(till_members: &str) -> String {
    format!(
        "import {{ replaceRef }} from 'vatline';
         const DEFAULT_SETTINGS = {{ editCount: 0 }};
         export class Till extends Persistent {{
           cash = 100; saleCount = 0; cart: number[] = []; history = new PersistentList<number[]>();
           constructor(private shop: Ref<Root>, private kind: number) {{ super(); }}
           sell() {{ return ++this.saleCount; }}
           async dump() {{ return [this.cash, this.saleCount, this.cart, await this.history.slice()]; }}
           {till_members}
         }}
         export default class Root extends Persistent {{
           revenue = 0; tills: Ref<Till>[] = []; openTills: Ref<Till>[] = [];
           async open(kinds: number[]) {{
             for (const kind of kinds) this.tills.push(await create(Till, [getRef(this), kind], {{ newVat: kind % 2 > 0 }}));
             this.openTills = [...this.tills];
           }}
           addRevenue(cents: number) {{ this.revenue += cents; }}
           removeTill(till: Ref<Till>) {{ this.openTills.splice(this.openTills.indexOf(till), 1); }}
           async sellAndFail(till: Ref<Till>) {{ throw new Error(String(await till.sell())); }}
           async run(steps: [number, number][]) {{
             const results: unknown[] = [];
             for (const [statementIndex, tillIndex] of steps) {{
               const till = this.tills[tillIndex];
               switch (statementIndex) {{ {} }}
             }}
             return results;
           }}
           async dump() {{ return [this.revenue, this.openTills, await Promise.all(this.tills.map((till) => tryCall(till).dump()))]; }}
         }}",
        format_cases(&STATEMENTS)
    )
}

fn format_cases(statements: &[&str]) -> String {
    statements
        .iter()
        .enumerate()
        .map(|(index, statement)| format!("case {index}: {{ {statement} break; }}\n"))
        .collect()
}

fn upgrade_all_objects(harness: &mut Harness) {
    for object in harness.list_source_objects() {
        if let Err(failure) = harness.upgrade_object(object) {
            assert!(failure.message.contains("broken"), "failure={failure:?}");
        }
    }
}

/// Returns the result of each call and of each message that it sends, and then the state after the backfill.
fn run_calls(harness: &mut Harness, calls: &[Vec<(usize, usize)>]) -> Vec<Result<Value, (ErrorCode, String)>> {
    let mut results = Vec::new();
    for steps in calls {
        results.push(harness.call("run", &[parse_json(&serde_json::to_string(steps).unwrap())]));
        for (message, _) in std::mem::take(&mut harness.store.messages) {
            results.push(harness.call_on(message.target, &message.method, &[]));
        }
    }
    upgrade_all_objects(harness);
    results.push(harness.call("dump", &[]));
    results.into_iter().map(|result| result.map_err(|failure| (failure.code, failure.message))).collect()
}

#[test]
fn random_programs_have_the_same_results_before_and_after_the_backfill() {
    let mut runner = TestRunner::new(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() });
    let fetch_modes = select(vec![FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating]);
    let programs = (vec(vec((0..STATEMENTS.len(), 0..TILL_COUNT), 1..4), 1..4), fetch_modes);
    let till_members = format!(
        "settings = DEFAULT_SETTINGS;
         static migrations = {{ async 2() {{ switch (this.kind) {{ {} }} }} }};
         edit() {{ this.cart.push(1); return ++this.settings.editCount; }}",
        format_cases(&MIGRATIONS)
    );
    let (mut commit_count, mut abort_count) = (0, 0);
    for _ in 0..20 {
        let kinds = vec(0..MIGRATIONS.len(), TILL_COUNT).new_tree(&mut runner).unwrap().current();
        let mut harness = Harness::new(&format_shop(""));
        harness.call("open", &[parse_json(&format!("{kinds:?}"))]).unwrap();
        harness.deploy(&format_shop(&till_members));
        let outdated_store = harness.store.clone();
        upgrade_all_objects(&mut harness);
        let stores = [harness.store.clone(), outdated_store];
        for _ in 0..50 {
            let (calls, fetch_mode) = programs.new_tree(&mut runner).unwrap().current();
            let [expected, actual] = stores.clone().map(|store| {
                harness.store = store;
                harness.store.fetch_mode = fetch_mode;
                run_calls(&mut harness, &calls)
            });
            assert_eq!(actual, expected, "kinds={kinds:?}, calls={calls:?}");
            commit_count += usize::from(actual[0].is_ok());
            abort_count += usize::from(actual[0].is_err());
        }
    }
    assert!(commit_count > 500 && abort_count > 50, "commit_count={commit_count}, abort_count={abort_count}");
}

#[test]
fn an_upgrade_reads_committed_state_and_outlasts_an_aborted_call() {
    let format_source = |item_members: &str| {
        format!(
            "export class Item extends Persistent {{
               total = 0; constructor(private root: Ref<Root>) {{ super(); }} read() {{ return this.total; }} {item_members}
             }}
             export default class Root extends Persistent {{
               cash = 100; make() {{ return create(Item, [getRef(this)]); }}
               getCash() {{ if (this.cash < 0) throw new Error('overdrawn'); return this.cash; }}
               async borrow(item: Ref<Item>, cents: number) {{ this.cash -= cents; throw new Error(`total=${{await item.read()}}`); }}
             }}"
        )
    };
    for cents in ["60", "160"] {
        let mut harness = Harness::new(&format_source(""));
        let item = harness.call("make", &[]).unwrap();
        harness
            .deploy(&format_source("static migrations = { async 2() { this.total = await this.root.getCash(); } };"));
        expect_failure(harness.call("borrow", &[item, parse_json(cents)]), ErrorCode::ApplicationError, "total=100");
        assert_eq!(harness.list_source_objects(), []);
    }
}

#[test]
fn a_query_of_the_status_upgrades_its_object_and_a_revoked_facet_hides_a_failed_migration() {
    let members = "async probe(other: Ref<Item>) { return await getRefStatus(other); }
                   async createRevokedFacet() { const view = await facet(this, ['read']); await revoke(view); return view; }";
    let (mut cluster, item) = store_item(members);
    let view = cluster.harness.call_on(item, "createRevokedFacet", &[]).unwrap().as_reference().unwrap();
    cluster.deploy(&format_version(2, members, "throw new Error('broken');"));
    let observer = cluster.create_item();
    for kind in [InvocationKind::Query, InvocationKind::Call] {
        expect_json(decode_execution(cluster.harness.execute(kind, observer, "probe", &[item.into()])), r#""active""#);
        let result = decode_execution(cluster.harness.execute(kind, view, "read", &[]));
        expect_failure(result, ErrorCode::ReferenceRevoked, "has been revoked");
    }
    cluster.deploy_hotfix(&format_version(2, members, "destroy(this);"));
    let execution = cluster.harness.execute(InvocationKind::Query, observer, "probe", &[item.into()]);
    expect_json(decode_execution(execution), r#""destroyed""#);
}

/// Upgrades a `Branch` and its `Auditor`, which share a `Ledger`, beginning with each of them. Returns the results of `read`.
fn upgrade_in_both_orders(
    branch_migration: &str,
    auditor_migration: &str,
) -> [Result<Value, vatline_model::Failure>; 2] {
    let format_source = |branch_members: &str, auditor_members: &str| {
        format!(
            "const DEFAULT_SETTINGS = {{ editCount: 0 }};
             export class Ledger extends Persistent {{
               cash = 100; reserve = new Counter(); names = ['first', 'second', 'third'];
               addCash(cents: number) {{ this.cash += cents; }} addReserve(cents: number) {{ this.reserve.add(cents); }}
               getCash() {{ return this.cash; }} getReserve() {{ return this.reserve.get(); }} shift() {{ this.names.shift(); }}
               async countVisits(auditor: Ref<Auditor>) {{ let count = 0; for (const _ of this.names) count += await auditor.touch(); return count; }}
             }}
             export class Auditor extends Persistent {{
               result = 0; cart: number[] = []; history = new PersistentList<number[]>();
               constructor(private branch: Ref<Branch>, private ledger: Ref<Ledger>) {{ super(); }}
               touch() {{ return 1; }} read() {{ return this.result; }} {auditor_members}
             }}
             export class Branch extends Persistent {{
               result = 0; cash = 0; auditor?: Ref<Auditor>; constructor(private ledger: Ref<Ledger>) {{ super(); }}
               async open() {{ return this.auditor = await create(Auditor, [getRef(this), this.ledger]); }}
               async getTotal() {{ return this.cash + await this.ledger.getCash() + await this.ledger.getReserve(); }}
               read() {{ return this.result; }} {branch_members}
             }}
             export default class Root extends Persistent {{
               async make() {{ const branch = await create(Branch, [await create(Ledger, [])]); return [branch, await branch.open()]; }}
               async read(first: any, second: any, isReversed: boolean) {{
                 if (isReversed) await second.read();
                 return [await first.read(), await second.read()];
               }}
             }}"
        )
    };
    [false, true].map(|is_reversed| {
        let mut harness = Harness::new(&format_source("", ""));
        let objects = harness.call("make", &[]).unwrap();
        harness.deploy(&format_source(
            &format!(
                "static migrations = {{ async 2() {{ const {{ auditor, ledger }} = this; {branch_migration} }} }};"
            ),
            &format!(
                "settings = DEFAULT_SETTINGS;
                 edit() {{ this.cart.push(1); return ++this.settings.editCount; }}
                 static migrations = {{ async 2() {{ const {{ branch, ledger }} = this; {auditor_migration} }} }};"
            ),
        ));
        harness.call("read", &[objects[0].clone(), objects[1].clone(), Value::Bool(is_reversed)])
    })
}

#[test]
fn a_migration_that_another_one_causes_has_the_result_of_a_separate_upgrade() {
    let audit = "this.result = await branch.getTotal();";
    for (branch_migration, auditor_migration, expected) in [
        ("await ledger.addCash(-60); await auditor.touch(); await ledger.addReserve(60);", audit, "[0, 100]"),
        ("await ledger.addReserve(-60); await auditor.touch(); await ledger.addCash(60);", audit, "[0, 100]"),
        ("this.cash -= 60; await auditor.touch(); await ledger.addCash(60);", audit, "[0, 100]"),
        (
            "this.result = await ledger.getCash() + await auditor.touch() + await ledger.getReserve();",
            "await ledger.addCash(-60); await ledger.addReserve(60);",
            "[101, 0]",
        ),
        (
            "this.result = await ledger.getCash() + await auditor.read();",
            "await ledger.addCash(-60); this.result = 60;",
            "[100, 60]",
        ),
        (
            "this.result = await ledger.getReserve() + await auditor.read();",
            "await ledger.addReserve(-60); this.result = 60;",
            "[0, 60]",
        ),
        ("await ledger.addReserve(-60); await auditor.touch(); await ledger.addReserve(60);", audit, "[0, 100]"),
        ("this.result = await ledger.countVisits(auditor);", "await ledger.shift();", "[2, 0]"),
        ("this.result = await auditor.edit();", "await this.history.append(this.cart);", "[1, 0]"),
        (
            "this.result = (await getRefStatus(auditor)).length;",
            "if (await getRefStatus(branch)) this.result = 1;",
            "[6, 1]",
        ),
        ("await auditor.touch(); await ledger.addCash(1);", "await branch.read(); await ledger.addCash(1);", "[0, 0]"),
    ] {
        println!("branch_migration={branch_migration}");
        for result in upgrade_in_both_orders(branch_migration, auditor_migration) {
            expect_json(result, expected);
        }
    }
}

#[test]
fn a_migration_gets_the_result_of_another_one_that_has_read_its_earlier_change() {
    let branch_migration = "this.cash = 5; this.result = await auditor.read();";
    for result in upgrade_in_both_orders(branch_migration, "this.result = await branch.getTotal();") {
        expect_json(result, "[105, 105]");
    }
}

#[test]
fn migrations_that_only_add_to_a_counter_can_interleave() {
    let format_additions =
        |call: &str| format!("await ledger.addReserve(1); await {call}; await ledger.addReserve(2);");
    for result in upgrade_in_both_orders(&format_additions("auditor.touch()"), &format_additions("branch.read()")) {
        expect_json(result, "[0, 0]");
    }
}

#[test]
fn a_migration_is_not_repeated_for_each_of_thousands_that_interleave_with_it() {
    const TRACK_COUNT: usize = 5000;
    let format_source = |album_members: &str, track_members: &str| {
        format!(
            "export class Track extends Persistent {{
               constructor(private ledger: Ref<Root>, private index: number) {{ super(); }} touch() {{}} {track_members}
             }}
             export class Album extends Persistent {{
               constructor(private ledger: Ref<Root>, private tracks: Ref<Track>[]) {{ super(); }} touch() {{}} {album_members}
             }}
             export default class Root extends Persistent {{
               total = 0; album?: Ref<Album>; add(count: number) {{ this.total += count; }}
               async make() {{
                 const tracks = Array.from({{ length: {TRACK_COUNT} }}, (_, index) => create(Track, [getRef(this), index]));
                 this.album = await create(Album, [getRef(this), await Promise.all(tracks)]);
               }}
               async read() {{ await this.album!.touch(); return this.total; }}
             }}"
        )
    };
    let migrate = |album_steps: &str, track_steps: &str| {
        // A repetition for each track makes over 12 million calls, which exceed even this harness's CPU limit.
        let mut harness = Harness::new(&format_source("", ""));
        harness.expect_success("make");
        let format_migration = |steps: &str| format!("static migrations = {{ async 2() {{ {steps} }} }};");
        harness.deploy(&format_source(&format_migration(album_steps), &format_migration(track_steps)));
        harness.call("read", &[])
    };
    let add = "await this.ledger.add(1);";
    for (steps, outer_count) in [
        (format!("for (const track of this.tracks) {{ {add} await track.touch(); }}"), TRACK_COUNT),
        (format!("{add} for (const track of this.tracks) await track.touch(); {add}"), 2),
    ] {
        expect_json(migrate(&steps, add), &(TRACK_COUNT + outer_count).to_string());
        let failing_steps = format!("{add} if (this.index === 20) throw new Error('invalid track');");
        expect_failure(migrate(&steps, &failing_steps), ErrorCode::ApplicationError, "invalid track");
    }
}

#[test]
fn migrations_that_interleave_in_both_orders_abort_until_one_makes_its_call_first() {
    let format_transfer = |call: &str| format!("await ledger.addCash(-60); await {call}; await ledger.addReserve(60);");
    let auditor_migration = format_transfer("branch.getTotal()");
    for result in upgrade_in_both_orders(&format_transfer("auditor.touch()"), &auditor_migration) {
        expect_failure(result, ErrorCode::InvalidValue, "the reverse order fails too");
    }
    let branch_migration = format!("await auditor.touch(); {}", format_transfer("null"));
    for result in upgrade_in_both_orders(&branch_migration, &auditor_migration) {
        expect_json(result, "[0, 0]");
    }
}

#[test]
fn a_call_commits_if_only_its_discarded_execution_lacks_memory() {
    let format_source = |item_members: &str| {
        format!(
            "export class Item extends Persistent {{ {item_members} }}
             export default class Root extends Persistent {{
               make() {{ return create(Item, []); }}
               async allocate(item: Ref<Item>) {{
                 const length = await getRefStatus(item) === 'active' ? 48 : 0;
                 return Array.from({{ length }}, () => new Uint8Array(1 << 20)).length;
               }}
             }}"
        )
    };
    let mut harness = Harness::new(&format_source(""));
    harness.engine.set_memory_budget(&vatline_model::MemoryBudget::new(1 << 30, || 1 << 30));
    let arguments = [harness.call("make", &[]).unwrap()];
    expect_failure(harness.call("allocate", &arguments), ErrorCode::Overloaded, "memory");
    harness.deploy(&format_source("static migrations = { 2() { destroy(this); } };"));
    expect_json(harness.call("allocate", &arguments), "0");
}
