//! Stored values keep their shared objects and their missing prototypes.

use vatline_model::{ErrorCode, InvocationKind};

use crate::harness::*;

const APPLICATION: &str = "
const DEFAULTS = { sold: 0 };
export default class Root extends Persistent {
  static queries = ['read', 'describeStored'];
  list: any[] = []; index = new Map<any, any>(); latest: any; other = [0]; first: any; second: any;
  entries = new PersistentMap<number, any>();
  add() { this.latest = { sold: 0, tags: [] }; this.list.push(this.latest); this.index.set('a', this.latest); }
  sell() { this.index.get('a').sold++; }
  prepend() { this.list.unshift('a longer prefix'); }
  detach() { this.index = new Map([['a', { sold: 9 }]]); }
  tag() { this.latest.tags.push(1); }
  read() { return [this.list.at(-1), this.index.get('a').sold, this.latest === this.list.at(-1)]; }
  shareConstant() { this.first = this.second = DEFAULTS; }
  shareFrozen() { this.list.push(this.latest = Object.freeze({ sold: 1 })); }
  findLatest() { return [this.list.indexOf(this.latest), this.latest === DEFAULTS, { ...DEFAULTS } === DEFAULTS]; }
  compareField() { return this.first === DEFAULTS; }
  async compareResult() { return [DEFAULTS].includes(await getRef(this).echo(DEFAULTS)); }
  changeFirst() { this.first.sold++; return this.second.sold; }
  async storeEverywhere() {
    const shared = [new Date(0), new Uint8Array(1), new Set()];
    const value = { groups: Object.groupBy([1], String), shared, again: [...shared, , , undefined] };
    this.first = await getRef(this).echo(value);
    this.entries.set(1, value);
    send(getRef(this)).describe(value);
  }
  echo(value: any) { return value; }
  describe({ groups, shared, again }: any) {
    return 'constructor' in groups || `${Object.keys(again)}` !== '0,1,2,5' || shared.some((object: any, index: number) => object !== again[index]) ? 'changed' : 'kept';
  }
  async describeStored() { return [this.first, await this.entries.get(1)].map(this.describe); }
}";

#[test]
fn object_in_several_fields_stays_one_object() {
    let mut harness = Harness::new(APPLICATION);
    for method in ["add", "sell", "prepend", "sell"] {
        harness.expect_success(method);
    }
    assert_eq!(harness.list_touched_columns()[0], ["", "index", "latest", "list"]);
    expect_json(harness.query("read"), r#"[{"sold": 2, "tags": []}, 2, true]"#);
    harness.expect_success("detach");
    harness.expect_success("tag");
    assert_eq!(harness.list_touched_columns()[0], ["", "latest", "list"]);
    expect_json(harness.query("read"), r#"[{"sold": 2, "tags": [1]}, 9, true]"#);
    let inspected = decode_execution(harness.execute(InvocationKind::Inspect, harness.root, "", &[])).unwrap();
    expect_json(Ok(inspected["fields"]["latest"].clone()), r#"{"sold": 2, "tags": [1]}"#);
}

#[test]
fn copies_of_a_frozen_constant_are_independent() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_success("shareConstant");
    harness.expect_result("changeFirst", "0");
}

#[test]
fn frozen_object_keeps_its_identity_or_its_comparison_aborts() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_success("shareFrozen");
    harness.expect_result("findLatest", "[0, false, false]");
    harness.expect_success("shareConstant");
    for method in ["compareField", "compareResult"] {
        harness.expect_failure(method, ErrorCode::InvalidValue, "constant is compared by identity");
    }
}

#[test]
fn lookup_that_misses_a_copy_of_a_constant_aborts() {
    let run = |expression: &str| {
        let mut harness = Harness::new(&format!(
            "const BASIC = {{ name: 'basic' }}, GOLD = {{ name: 'gold' }};
             export default class Root extends Persistent {{
               tier = GOLD; tiers = new Set([GOLD]); prices = new Map([[GOLD, 5]]); licenses = [{{ tier: GOLD }}];
               clones = [structuredClone(GOLD), structuredClone(GOLD), {{ ...GOLD }}];
               add() {{ this.licenses.push({{ tier: GOLD }}); }}
               async run() {{ return {expression}; }}
             }}"
        ));
        harness.expect_success("add");
        harness.call("run", &[])
    };
    for expression in [
        "this.tiers.has(GOLD)",
        "this.tiers.add(GOLD).size",
        "this.tiers.delete(GOLD)",
        "this.tiers.isSubsetOf(new Set([BASIC, GOLD]))",
        "this.prices.get(GOLD)",
        "this.prices.get(this.tier)",
        "new Map([[BASIC, 1], [GOLD, 5]]).get(this.tier)",
        "Map.groupBy(this.licenses, (license) => license.tier).size",
        "this.licenses[0].tier === this.licenses[1].tier",
    ] {
        expect_failure(run(expression), ErrorCode::InvalidValue, "constant is compared by identity");
    }
    for (expression, expected) in [
        ("[this.tiers.has(BASIC), this.tiers.add(BASIC).has(BASIC)]", "[false, true]"),
        ("[...this.prices.keys()].map((tier) => this.prices.get(tier))", "[5]"),
        ("new Set([...this.clones, this.tier]).size", "4"),
        ("this.licenses && (await tryCall(getRef(this)).add()).ok", "true"),
    ] {
        expect_json(run(expression), expected);
    }
}

#[test]
fn calls_entries_and_messages_keep_the_shape_of_a_value() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_success("storeEverywhere");
    expect_json(harness.query("describeStored"), r#"["kept", "kept"]"#);
    let (message, _) = harness.store.messages.remove(0);
    let execution = harness.execute_encoded(InvocationKind::Call, message.target, &message.method, message.arguments);
    expect_json(decode_execution(execution), r#""kept""#);
}
