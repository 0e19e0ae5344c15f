use vatline_model::{DeployNumber, Execution, InvocationKind, Lane};
use vatline_script::ScriptEngine;

use crate::harness::*;

const FIRST: &str = "export default class Root extends Persistent {
  price = 5; balance = 7; read() { return this.price; } make() { return create(Root, []); }
}";

const SECOND: &str = "export default class Root extends Persistent {
  static queries = ['read'];
  price = 0; doubled = this.price * 2; history = new PersistentMap<number, number>(); migrations: number[] = []; balance: any;
  static migrations = { async 2() {
    this.history.set(1, this.doubled);
    this.balance = new Counter(this.balance);
    this.balance.add(await this.history.getSize());
    await getRef(this).record(1);
  } };
  record(version: number) { this.migrations.push(version); }
  async read() { return [this.price, this.doubled, await this.history.get(1), await this.balance.get(), this.migrations]; }
  readTwice(other: Ref<Root>) { return Promise.all([other.read(), other.read()]); }
}";
const MIGRATED: &str = "[5, 10, 10, 8, [1]]";

#[test]
fn migration_runs_once_after_initializers_also_for_a_query() {
    let mut harness = Harness::new(FIRST);
    let other = harness.call("make", &[]).unwrap();
    harness.deploy(SECOND);
    expect_json(harness.query("read"), MIGRATED);
    harness.expect_result("read", MIGRATED);
    harness.expect_result("read", MIGRATED);
    assert!(harness.trace.writes.is_empty());
    // The second call waits for the migration that the first one started.
    expect_json(harness.call("readTwice", &[other]), &format!("[{MIGRATED}, {MIGRATED}]"));
}

#[test]
fn new_field_is_initialized_without_a_version_change() {
    let mut harness = Harness::new(&FIRST.replacen(
        '{',
        "{ static migrations = { 2() { throw new Error('version is unchanged'); } };",
        1,
    ));
    harness.deploy(
        "export default class Root extends Persistent {
           price = 0; balance = 0; #tags = ['new']; note?: string;
           static migrations = { 2() { throw new Error('version is unchanged'); } };
           read() { return [this.price, this.#tags, this.note === undefined]; }
         }",
    );
    harness.expect_result("read", r#"[5, ["new"], true]"#);
}

#[test]
fn deploy_that_changes_only_methods_leaves_the_header_alone() {
    let mut harness = Harness::new(FIRST);
    harness.deploy(&FIRST.replace("return this.price", "return this.price + 1"));
    harness.expect_result("read", "6");
    assert_eq!(harness.list_touched_columns(), [vec!["", "price"], vec![]]);
}

#[test]
fn older_engine_waits_for_the_deploy_that_wrote_the_object() {
    let mut harness = Harness::new(FIRST);
    harness.deploy(SECOND);
    harness.expect_result("read", MIGRATED);
    harness.engine = ScriptEngine::new(Lane::Background);
    assert_eq!(
        harness.execute(InvocationKind::Call, harness.root, "read", &[]),
        Execution::DeployMissing(DeployNumber(1))
    );
    install_source(&mut harness.engine, FIRST);
    assert_eq!(
        harness.execute(InvocationKind::Call, harness.root, "read", &[]),
        Execution::DeployMissing(DeployNumber(2))
    );
}

#[test]
fn query_commits_an_upgrade_that_an_undone_call_has_shown() {
    let mut harness = Harness::new(FIRST);
    let other = [harness.call("make", &[]).unwrap()];
    harness.deploy(
        "export default class Root extends Persistent {
           static queries = ['read'];
           price = 5; balance = 7; id = Math.random(); touch() {} fail() { throw new Error(String(this.id)); }
           async read(other: Ref<Root>) { return (await tryCall(other).fail()).error.message; }
         }",
    );
    harness.expect_success("touch");
    let shown = decode_execution(harness.execute(InvocationKind::Query, harness.root, "read", &other)).unwrap();
    assert_eq!(harness.call("read", &other), Ok(shown));
}
