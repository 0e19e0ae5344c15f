//! A backfill and calls that send messages to the same vat.

use std::time::Duration;

use anyhow::{Context, Result};
use vatline_bench::schedule::{Request, ScheduleRunner, ScheduledRequest};
use vatline_simulator::{
    application::ApplicationCluster,
    cluster::{ClusterOptions, ProcessorCosts},
};

/// The handler commits in two vats, which limits it to about 100 messages a second.
const SOURCE: &str = r#"
import { create, Persistent, type Ref, send } from "vatline";
export class Index extends Persistent {
  termCount = 0;
  addTerm() { this.termCount += 1; }
}
export class Search extends Persistent {
  upgradeCount = 0;
  constructor(public index: Ref<Index>) { super(); }
  async addTerm(upgradeCount: number) { this.upgradeCount += upgradeCount; await this.index.addTerm(); }
  getUpgradeCount() { return this.upgradeCount; }
}
export class Document extends Persistent {
  $MIGRATION
  constructor(public search: Ref<Search>) { super(); }
}
export default class Root extends Persistent {
  async createDocuments(count: number) {
    const search = await create(Search, [await create(Index, [], { newVat: true })], { newVat: true });
    for (let index = 0; index < count; index++) await create(Document, [search]);
    return search;
  }
  addTerm(search: Ref<Search>) { send(search).addTerm(0); }
}
"#;

#[derive(Debug, Default)]
struct Measurement {
    refused_call_count: usize,
    max_undelivered_count: u64,
    /// The upgrades whose first message has been handled.
    upgrade_count: u64,
}

/// Offers `call_rate` calls a second for `seconds`, during a backfill of `document_count` objects, each of which sends `message_count` messages.
fn measure_backfill(document_count: u32, message_count: u32, call_rate: u32, seconds: u32) -> Result<Measurement> {
    let migration = format!(
        "static migrations = {{ 2() {{ for (let index = 0; index < {message_count}; index++) send(this.search).addTerm(index ? 0 : 1); }} }};"
    );
    measure_migration(SOURCE, &migration, document_count, call_rate, seconds)
}

/// Like [`measure_backfill`], for a variant of [`SOURCE`] and the members that its second deploy adds to `Document`.
fn measure_migration(
    source: &str,
    migration: &str,
    document_count: u32,
    call_rate: u32,
    seconds: u32,
) -> Result<Measurement> {
    let mut runner =
        ApplicationCluster::new(1, ClusterOptions::new(3)).with_processors(ProcessorCosts::for_large_machine(10));
    let root = runner.deploy_sources(&[("app.ts", &source.replace("$MIGRATION", ""))])?;
    let search = runner.run_requests(vec![Request::call(root, "createDocuments", [document_count.into()])])?.remove(0);
    runner.deploy_sources(&[("app.ts", &source.replace("$MIGRATION", migration))])?;
    let mut measurement = Measurement::default();
    for _ in 0..seconds {
        let mut calls = (1..=call_rate).map(|index| ScheduledRequest {
            send_time: Duration::from_secs(index.into()) / call_rate,
            retry_timeout: Duration::ZERO,
            request: Request::call(root, "addTerm", [search.clone()]),
        });
        measurement.refused_call_count +=
            runner.run_schedule(&mut calls)?.iter().filter(|reply| reply.result.is_err()).count();
        let reports = runner.cluster.list_nodes().filter_map(|node| runner.cluster.get_report(node));
        let undelivered_count = reports.map(|report| report.transactions.undelivered_message_count).sum();
        measurement.max_undelivered_count = measurement.max_undelivered_count.max(undelivered_count);
    }
    let request = Request::call(search.as_token().context("the result is no reference")?, "getUpgradeCount", []);
    measurement.upgrade_count = runner.run_requests(vec![request])?[0].as_u64().context("the result is no count")?;
    Ok(measurement)
}

#[test]
fn calls_that_send_commit_beside_the_messages_of_a_backfill() -> Result<()> {
    for (document_count, message_count) in [(100, 2000), (2000, 20)] {
        let measurement = measure_backfill(document_count, message_count, 20, 20)?;
        // The first large commits overload the leader's thread briefly.
        assert!(measurement.refused_call_count <= 5, "message_count={message_count}: {measurement:?}");
        let total_count = u64::from(document_count * message_count);
        assert!(measurement.max_undelivered_count < total_count / 4, "message_count={message_count}: {measurement:?}");
    }
    Ok(())
}

#[test]
fn backfill_ends_with_a_bounded_outbox_while_calls_overload_the_handlers() -> Result<()> {
    let measurement = measure_backfill(300, 1, 200, 60)?;
    assert!(measurement.refused_call_count > 3000, "the handlers were not overloaded: {measurement:?}");
    assert!(measurement.upgrade_count == 300 && measurement.max_undelivered_count <= 200, "{measurement:?}");
    Ok(())
}

/// The documents have vats of their own, and the root sends their messages.
#[test]
fn known_issue_messages_that_a_backfill_sends_from_another_node_refuse_calls() -> Result<()> {
    let source = SOURCE
        .replace("import { create,", "import { create, getRef,")
        .replace("public search: Ref<Search>", "public search: Ref<Search>, public root: Ref<Root>")
        .replace("create(Document, [search])", "create(Document, [search, getRef<Root>(this)], { newVat: true })")
        .replace(
            "  addTerm(search:",
            "  addTerms(search: Ref<Search>) { for (let index = 0; index < 2000; index++) send(search).addTerm(0); } addTerm(search:",
        );
    let migration = "static migrations = { async 2() { await this.root.addTerms(this.search); } };";
    let measurement = measure_migration(&source, migration, 18, 20, 6)?;
    assert!(measurement.refused_call_count > 5, "{measurement:?} has few refusals, so this is no known issue");
    Ok(())
}
