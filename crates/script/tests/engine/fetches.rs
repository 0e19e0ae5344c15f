use std::time::Duration;

use vatline_model::Lane;
use vatline_script::{Limits, ScriptEngine, memory::FetchMode};
use vatline_value::Value;

use crate::harness::*;

const REMOTE_MODES: [FetchMode; 2] = [FetchMode::Blocking, FetchMode::Repeating];

fn start_marketplace(fetch_mode: FetchMode) -> Harness {
    let (_imports, classes) = include_str!("../../examples/marketplace.ts").split_once("from \"vatline\";").unwrap();
    let mut harness = Harness::new(classes);
    harness.store.fetch_mode = fetch_mode;
    harness
}

#[test]
fn purchase_takes_one_round_and_fetches_nothing_else() {
    for fetch_mode in REMOTE_MODES {
        let mut harness = start_marketplace(fetch_mode);
        let right = harness.call_for_reference("createRight", &[3.into()]);
        let buyer = harness.call("openAccount", &[]).unwrap();
        for _ in 0..2 {
            harness.call_on(right, "purchase", std::slice::from_ref(&buyer)).unwrap();
            assert_eq!((harness.trace.fetch_round_count, harness.trace.fetched_row_count), (1, 5));
        }
    }
}

#[test]
fn loop_over_payees_takes_few_rounds() {
    for fetch_mode in REMOTE_MODES {
        for (payee_count, expected_round_count) in [(40, 1), (1000, 4)] {
            let mut harness = start_marketplace(fetch_mode);
            let right = harness.call_for_reference("createRight", &[payee_count.into()]);
            harness.call_on(right, "payInSequence", &[]).unwrap();
            assert_eq!(harness.trace.fetch_round_count, expected_round_count);
        }
    }
}

#[test]
fn audit_of_200_000_accounts_fetches_thousands_per_round() {
    let mut harness = start_marketplace(FetchMode::Blocking);
    for _ in 0..10 {
        harness.call("registerAccounts", &[20_000.into()]).unwrap();
    }
    for method in ["auditInSequence", "auditInParallel"] {
        expect_json(harness.query(method), "200000");
        assert!(
            harness.trace.fetch_round_count < 60,
            "method={method}, round_count={}",
            harness.trace.fetch_round_count
        );
    }
}

#[test]
fn order_of_execution_does_not_depend_on_fetches() {
    let run = |fetch_mode| -> Value {
        let mut harness = Harness::new(
            "class Worker extends Persistent {
               constructor(public next?: Ref<Worker>) { super(); }
               async work(root: Ref<Root>, name: string): Promise<void> { await root.log(name); await this.next?.work(root, name + '.'); }
             }
             export default class Root extends Persistent {
               workers: Ref<Worker>[] = []; lines: string[] = [];
               log(line: string) { this.lines.push(line); }
               async build() {
                 for (const [outer, inner] of [[true, false], [false, true], [false, false], [true, true]])
                   this.workers.push(await create(Worker, [await create(Worker, [], { newVat: inner })], { newVat: outer }));
               }
               async run() { await Promise.all(this.workers.map((worker, index) => worker.work(getRef(this), `${index}`))); return this.lines; }
             }",
        );
        harness.expect_success("build");
        harness.store.fetch_mode = fetch_mode;
        harness.call("run", &[]).unwrap()
    };
    let expected = parse_json(r#"["0", "0.", "1", "1.", "2", "2.", "3", "3."]"#);
    for fetch_mode in [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating] {
        assert_eq!(run(fetch_mode), expected);
    }
}

const PAYEES: &str = "
class Payee extends Persistent {
  entries = new PersistentMap<string | number, any>();
  constructor(public next?: Ref<Payee>) { super(); this.entries.set('next', next); }
  async credit() { this.entries.set('total', ((await this.entries.get('total')) ?? 0) + 1); }
  record() { this.entries.set('record', 1); }
  async recordAndScan() { this.record(); return (await this.entries.scan()).length; }
  async recordRandomly(): Promise<void> { this.entries.set(Math.random(), 1); await this.next?.recordRandomly(); }
  forward() { return this.next!.credit(); }
  async lookUpAndForward() { await (await this.entries.get('next')).credit(); }
  fanOut() { return Promise.all([this.lookUpAndForward(), this.next!.record(), getRef(this).credit()]); }
  async callBack(root: Ref<Root>) { return this.entries.has(await root.getPeriod()); }
  async useReceipt(_: Ref<Root>, receipt: Ref<Receipt>) { return this.entries.has(await receipt.getSerial()); }
  async notify() { send(await create(Payee, [], { newVat: true })).record(); console.log('sent'); await this.credit(); }
  count = 0;
  async open() { await this.credit(); this.count = 2; }
  async requireOpen() { if (this.count === 0) throw new Error('closed'); }
  countDown() { while (--this.count !== 0); }
}
class Receipt extends Persistent {
  serial = 7;
  getSerial() { return this.serial; }
}
export default class Root extends Persistent {
  payees: any[] = []; period = { name: 'old' };
  async build() {
    for (let index = 0; index < 40; index++)
      this.payees.push(await create(Payee, [await create(Payee, [], { newVat: true })], { newVat: true }));
  }
  getPeriod() { return this.period.name; }
  async pay(...methods: string[]) {
    this.period.name = 'new';
    const values = [getRef(this), await facet(await create(Receipt, []), ['getSerial'])];
    const call = (payee: any, method: string) => payee[method](...values.slice(0, (Payee.prototype as any)[method].length));
    return Promise.all(this.payees.flatMap((payee) => methods.map((method) => call(payee, method))));
  }
}";

/// Calls `methods` on each payee. Returns the number of fetch rounds, and everything else that can be observed.
fn pay_payees(methods: &[&str], fetch_mode: FetchMode, cpu_time: Duration) -> (usize, String) {
    let mut engine =
        ScriptEngine::with_limits(Lane::Background, Limits { cpu_time, ..Limits::for_lane(Lane::Background) });
    let (sender, console_lines) = std::sync::mpsc::channel();
    engine.set_console_sink(Box::new(move |line| sender.send(line.text).unwrap()));
    let mut harness = Harness::with_engine(engine, PAYEES);
    harness.expect_success("build");
    harness.store.fetch_mode = fetch_mode;
    let result = harness.call("pay", &Vec::from_iter(methods.iter().map(|&method| method.into()))).unwrap();
    let Harness { store, trace, .. } = harness;
    let reads = std::collections::BTreeSet::from_iter(trace.reads);
    let effects = (result, reads, trace.writes, store.rows, store.messages, Vec::from_iter(console_lines.try_iter()));
    (trace.fetch_round_count, format!("{effects:?}"))
}

#[test]
fn concurrent_calls_share_their_fetch_rounds() {
    // The bounds are the rounds of a scheduler that interleaves the 40 calls.
    for (method, max_round_count) in [
        ("credit", 2),
        ("record", 2),
        ("recordAndScan", 2),
        ("recordRandomly", 3),
        ("forward", 3),
        ("lookUpAndForward", 3),
        ("fanOut", 4),
        ("callBack", 2),
        ("useReceipt", 2),
        ("notify", 2),
    ] {
        let (_, expected_effects) = pay_payees(&[method], FetchMode::Local, Duration::from_secs(60));
        for fetch_mode in REMOTE_MODES {
            let (round_count, effects) = pay_payees(&[method], fetch_mode, Duration::from_secs(60));
            assert!(
                round_count <= max_round_count,
                "method={method}, fetch_mode={fetch_mode:?}, round_count={round_count}"
            );
            assert!(effects == expected_effects, "method={method}, fetch_mode={fetch_mode:?}");
        }
    }
}

#[test]
fn speculation_that_throws_or_never_ends_has_no_effect() {
    for method in ["requireOpen", "countDown"] {
        let pay = |fetch_mode| pay_payees(&["open", method], fetch_mode, Duration::from_millis(300)).1;
        assert!(pay(FetchMode::Blocking) == pay(FetchMode::Local), "method={method}");
    }
}
