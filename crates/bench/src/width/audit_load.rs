//! Transfers between many accounts, first alone and then beside a query that reads all accounts.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rand::{Rng, rngs::SmallRng};
use tokio::runtime::Runtime;
use vatline_client::{ClientConfig, Value};

use super::{Options, Recorder};
use crate::{
    audit::Auditor,
    cluster::Cluster,
    driver::{LoadGenerator, Plan, Request, Span, Workload},
    probes::{Shards, list_tokens},
    statistics::Kind,
    violations::Violations,
};

const WALLETS_PER_VAT: usize = 17;
/// The measurement lasts this many times as long as other cases, so that it holds several audits.
const DURATION_FACTOR: u32 = 10;

#[derive(Clone, Copy)]
pub struct Transfer {
    sender: usize,
    receiver: usize,
    amount: i64,
}

impl Workload for Shards {
    type Operation = Transfer;
    type GeneratorState = ();
    type Ledger = Vec<Transfer>;

    const KINDS: &[Kind] = &[Kind::new("transfer", true)];

    fn get_requests_per_transaction(&self) -> f64 {
        1.0
    }

    fn generate_operation(&self, random: &mut SmallRng, _: &mut ()) -> Transfer {
        let [sender, receiver] = [(); 2].map(|()| random.random_range(0..self.wallets.len()));
        Transfer { sender, receiver, amount: random.random_range(1..1000) }
    }

    fn get_kind(&self, _: &Transfer) -> usize {
        0
    }

    fn create_request(&self, transfer: &Transfer) -> Request {
        Request::call(
            self.wallets[transfer.sender],
            "transfer",
            [self.wallets[transfer.receiver].into(), transfer.amount.into()],
        )
    }

    fn record_result(&self, ledger: &mut Vec<Transfer>, transfer: &Transfer, _: &Value, _: Span) -> Result<()> {
        ledger.push(*transfer);
        Ok(())
    }
}

pub fn time_audit(
    runtime: &Runtime,
    config: &ClientConfig,
    cluster: &Cluster,
    options: &Options,
    recorder: &mut Recorder,
) -> Result<()> {
    let vat_count = (options.audit_accounts as usize).div_ceil(WALLETS_PER_VAT);
    let shards = Arc::new(runtime.block_on(Shards::create(cluster, vat_count, WALLETS_PER_VAT))?);
    let mut generator = LoadGenerator::connect(config, shards.clone(), 1)?;
    let mut auditor = Auditor::new(cluster, list_tokens(&shards.shards), 0);
    let duration = recorder.duration * DURATION_FACTOR;
    for (is_audited, name) in [(false, "audit: transfers alone"), (true, "audit: transfers beside audits")] {
        let plan = Plan {
            rate: options.audit_rate,
            burst: None,
            seed: is_audited.into(),
            warmup: recorder.duration,
            duration,
            timeout: vatline_client::DEFAULT_TIMEOUT,
            tick: Duration::from_micros(500),
            interval: duration.max(Duration::from_secs(1)),
        };
        let (statistics, _) = generator
            .run(&plan, |observation| is_audited.then(|| runtime.block_on(auditor.audit_repeatedly(observation))));
        let total = &statistics.kinds[0].total;
        recorder.add_case(
            name.into(),
            total.latencies.compute_percentiles(),
            total.commit_count as f64 / duration.as_secs_f64(),
        );
    }
    let (ledgers, mut violations) = generator.finish();
    let (latency_ms, account_count) = (auditor.finish(&mut violations), shards.wallets.len());
    let rate = latency_ms.p50.map_or(0.0, |latency_ms| account_count as f64 * 1000.0 / latency_ms);
    recorder.add_case(format!("audit: {account_count} accounts in one query"), latency_ms, rate);

    let mut balances = vec![0; account_count];
    for transfer in ledgers.into_iter().flatten() {
        balances[transfer.sender] -= transfer.amount;
        balances[transfer.receiver] += transfer.amount;
    }
    let mut differences = Violations::default();
    for (index, [balance, _]) in runtime.block_on(shards.read_wallets(cluster))?.into_iter().enumerate() {
        differences.check_equal("balance", ("wallet", index), balances[index], balance);
    }
    violations.check_ledger(|| Ok(differences))?;
    recorder.report.violations.merge(violations);
    Ok(())
}
