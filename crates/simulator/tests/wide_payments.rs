//! Payments over 10 to 40 vats, most of which credit one of four hot accounts. Their callers repeat refusals.

use std::time::Duration;

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_bench::schedule::{Request, ScheduleRunner, ScheduledRequest};
use vatline_client::{Token, Value};
use vatline_simulator::{
    application::ApplicationCluster,
    cluster::{ClusterOptions, ProcessorCosts},
    measure_seeds,
};

const SECOND: Duration = Duration::from_secs(1);
/// The payments in each second.
const RATES: [u32; 11] = [100, 500, 500, 500, 100, 100, 100, 100, 100, 100, 100];
const BURST_END: Duration = Duration::from_secs(4);
const HOT_ACCOUNT_COUNT: usize = 4;
const SOURCE: &str = r#"
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  static queries = ["getBalance", "sumBalances"];
  balance = 0;
  getBalance() { return this.balance; }
  async sumBalances(accounts: Ref<Account>[]) {
    return (await Promise.all(accounts.map((account) => account.getBalance()))).reduce((sum, balance) => sum + balance);
  }
  addAmount(amount: number) { return this.balance += amount; }
  createAccounts(count: number) { return Promise.all(Array.from({ length: count }, () => create(Account, []))); }
  async pay(payees: Ref<Account>[]) {
    this.balance -= payees.length;
    await Promise.all(payees.map((payee) => payee.addAmount(1)));
    return this.balance;
  }
}
export default class Bank extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
}
"#;

fn parse_tokens(values: &[Value]) -> Vec<Token> {
    values.iter().map(|value| value.as_token().unwrap()).collect()
}

/// The leader of the hottest account is killed in the burst, and restarts 3 s later. Every `query_interval`th payment is
/// accompanied by a query of its payer and the hot accounts.
///
/// Returns the number of payments that never commit, and the send time of the last one that takes over 1 s.
fn run_burst(seed: u64, node_count: u32, query_interval: Option<usize>) -> Result<(usize, Duration)> {
    let mut runner =
        ApplicationCluster::new(seed, ClusterOptions::new(node_count)).with_processors(ProcessorCosts::SMALL_MACHINE);
    let root = runner.deploy_sources(&[("app.ts", SOURCE)])?;
    let requests = (0..100).map(|_| Request::call(root, "createAccount", []));
    let first_accounts = parse_tokens(&runner.run_requests(requests.collect())?);
    let requests = first_accounts.iter().map(|&account| Request::call(account, "createAccounts", [100.into()]));
    let lists = runner.run_requests(requests.collect())?;
    let vats = Vec::from_iter(lists.iter().map(|list| parse_tokens(list.as_array().unwrap())));
    runner.run_for(SECOND);

    let (hot_accounts, rng) = (&first_accounts[..HOT_ACCOUNT_COUNT], &mut SmallRng::seed_from_u64(seed));
    let send_times = Vec::from_iter(
        (0..).zip(RATES).flat_map(|(second, rate)| (0..rate).map(move |index| SECOND * second + SECOND * index / rate)),
    );
    let mut expected_balances = [0; HOT_ACCOUNT_COUNT];
    let requests = send_times.iter().enumerate().flat_map(|(index, &send_time)| {
        let width = rng.random_range(10..=40);
        let mut payees = Vec::from_iter(vats.choose_multiple(rng, width).map(|vat| *vat.choose(rng).unwrap()));
        let payer = payees.pop().unwrap();
        for rank in (0..HOT_ACCOUNT_COUNT).filter(|rank| rng.random_ratio(1, 2 << rank)) {
            payees.push(hot_accounts[rank]);
            expected_balances[rank] += 1;
        }
        let audited = hot_accounts.iter().copied().chain([payer]);
        let query = query_interval.filter(|&interval| index.is_multiple_of(interval));
        let query = query.map(|_| Request::query(payer, "sumBalances", [Value::from_iter(audited)]));
        let requests = [Request::call(payer, "pay", [Value::from_iter(payees)])].into_iter().chain(query);
        requests.map(move |request| ScheduledRequest { send_time, retry_timeout: 10 * SECOND, request })
    });
    let requests = Vec::from_iter(requests);
    let send_times = Vec::from_iter(requests.iter().map(|request| request.send_time));
    let leader = runner.get_leader(hot_accounts[0].reference.timeline);
    runner.schedule_crashes(vec![leader], 2 * SECOND..5 * SECOND);
    let replies = runner.run_schedule(&mut requests.into_iter())?;

    let failure_count = replies.iter().filter(|reply| reply.result.is_err()).count();
    if failure_count == 0 {
        let requests = hot_accounts.iter().map(|&account| Request::call(account, "addAmount", [0.into()]));
        assert_eq!(runner.run_requests(requests.collect())?, expected_balances.map(Value::from));
    }
    let last_slow = replies.iter().zip(send_times).rfind(|(reply, send_time)| reply.time > *send_time + SECOND);
    Ok((failure_count, last_slow.map_or(Duration::ZERO, |(_, send_time)| send_time)))
}

fn check_recovery(node_count: u32, query_interval: Option<usize>, recovery_time: Duration) {
    let deadline = BURST_END + recovery_time;
    let results = measure_seeds(1..3, |seed| run_burst(seed, node_count, query_interval).unwrap());
    println!("results={results:?}");
    assert!(
        results.iter().all(|&(failure_count, last_slow_time)| failure_count == 0 && last_slow_time < deadline),
        "expected no failure, and no slow payment from deadline={deadline:?}: results={results:?}"
    );
}

#[test]
fn backlog_of_a_burst_with_a_killed_leader_ends_within_3_s_on_5_nodes() {
    check_recovery(5, None, 3 * SECOND);
}

#[test]
fn backlog_of_a_burst_with_a_killed_leader_ends_within_5_s_on_24_nodes() {
    check_recovery(24, None, 5 * SECOND);
}

#[test]
fn backlog_of_a_burst_with_queries_of_the_hot_accounts_ends_within_3_s_on_5_nodes() {
    check_recovery(5, Some(10), 3 * SECOND);
}

#[test]
fn backlog_of_a_burst_with_queries_of_the_hot_accounts_ends_within_5_s_on_24_nodes() {
    check_recovery(24, Some(10), 5 * SECOND);
}
