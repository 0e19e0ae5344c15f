use vatline_script::memory::FetchMode;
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
    let expected = parse_json(r#"["0", "1", "2", "3", "0.", "1.", "2.", "3."]"#);
    for fetch_mode in [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating] {
        assert_eq!(run(fetch_mode), expected);
    }
}
