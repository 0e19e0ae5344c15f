//! The cases that one native client runs one after another.

use std::{
    fmt::Write,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use vatline_client::Value;

use super::Recorder;
use crate::{
    cluster::{Cluster, RETRY_TIMEOUT, compile_application, parse_integer, parse_integers, parse_list, parse_token},
    probes::{SOURCES, Shards, list_tokens},
};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub async fn time_queries(cluster: &Cluster, recorder: &mut Recorder) -> Result<()> {
    const WALLETS_PER_VAT: usize = 10;
    let Shards { shards, wallets } = Shards::create(cluster, 1000, WALLETS_PER_VAT).await?;
    for vat_wallets in wallets.chunks(100) {
        cluster.call(shards[0], "payConcurrently", &[list_tokens(vat_wallets)]).await?;
    }
    let read_wallet = async || check_equal([1, 0], parse_integers(&cluster.query(wallets[0], "getState", &[]).await?)?);
    recorder.time_case("query: 1 object".into(), 1, read_wallet).await?;
    for vat_count in [10, 1000] {
        let (arguments, object_count) = ([list_tokens(&shards[..vat_count])], vat_count * WALLETS_PER_VAT);
        let sum =
            async || check_equal(object_count.into(), cluster.query(cluster.root, "sumBalances", &arguments).await?);
        recorder.time_case(format!("query: {object_count} objects in {vat_count} vats"), object_count, sum).await?;
    }
    Ok(())
}

/// Measures from the sending call until a query sees the last message.
pub async fn time_messages(cluster: &Cluster, recorder: &mut Recorder) -> Result<()> {
    let Shards { shards, .. } = Shards::create(cluster, 2, 0).await?;
    let mut sent_count = 0;
    for count in [1, 1000, 20_000] {
        let send_messages = async || {
            cluster.call(shards[0], "sendMessages", &[shards[1].into(), sent_count.into(), count.into()]).await?;
            sent_count += count as i64;
            let deadline = Instant::now() + RETRY_TIMEOUT;
            loop {
                let counts = parse_integers(&cluster.query(shards[1], "getMessageCounts", &[]).await?)?;
                if counts[0] >= sent_count || Instant::now() > deadline {
                    return check_equal([sent_count, 0], counts);
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        recorder.time_case(format!("messages: {count} from one turn, delivered"), count, send_messages).await?;
    }
    Ok(())
}

pub async fn time_values(cluster: &Cluster, recorder: &mut Recorder) -> Result<()> {
    let shard = Shards::create(cluster, 1, 0).await?.shards[0];
    let mut random = SmallRng::seed_from_u64(1);
    for kibibytes in [1, 100, 4000] {
        let mut blob = vec![0; kibibytes << 10];
        random.fill_bytes(&mut blob);
        let write_blob = async || {
            // A write of an unchanged value could be skipped.
            random.fill_bytes(&mut blob[..8]);
            cluster.call(shard, "writeBlob", &[blob.as_slice().into()]).await.map(drop)
        };
        recorder.time_case(format!("value: write {kibibytes} KiB"), kibibytes, write_blob).await?;
        let read_blob = async || {
            ensure!(cluster.query(shard, "readBlob", &[]).await?.as_bytes() == Some(&blob), "the value has changed");
            Ok(())
        };
        recorder.time_case(format!("value: read {kibibytes} KiB"), kibibytes, read_blob).await?;
    }
    Ok(())
}

pub async fn time_transactions(cluster: &Cluster, recorder: &mut Recorder) -> Result<()> {
    let root = Shards::create(cluster, 1, 0).await?.shards[0];
    for (method, vat_count, wallets_per_vat, suffix) in [
        ("payConcurrently", 2, 1, ""),
        ("payConcurrently", 40, 1, ""),
        ("paySequentially", 40, 1, ", awaited in a loop"),
        ("payConcurrently", 256, 1, ""),
        ("payConcurrently", 64, 157, ""),
    ] {
        let shards = Shards::create(cluster, vat_count, wallets_per_vat).await?;
        let (arguments, cell_count) = ([list_tokens(&shards.wallets)], shards.wallets.len());
        let name = format!("transaction: {cell_count} cells in {vat_count} other vats{suffix}");
        let count = recorder
            .time_case(name, cell_count, async || cluster.call(root, method, &arguments).await.map(drop))
            .await?;
        shards.read_wallets(cluster).await?.into_iter().try_for_each(|state| check_equal([count as i64, 0], state))?;
    }
    Ok(())
}

pub async fn time_creation(cluster: &Cluster, recorder: &mut Recorder) -> Result<()> {
    let shard = Shards::create(cluster, 1, 0).await?.shards[0];
    for (target, method, unit, count) in [
        (shard, "createWallets", "objects", 1),
        (shard, "createWallets", "objects", 10_000),
        (cluster.root, "createShards", "vats", 1),
        (cluster.root, "createShards", "vats", 64),
    ] {
        let create = async || {
            let mut tokens = parse_list(&cluster.call(target, method, &[count.into()]).await?, parse_token)?;
            tokens.sort_unstable();
            tokens.dedup();
            check_equal(count, tokens.len())
        };
        recorder.time_case(format!("creation: {count} {unit} in one call"), count, create).await?;
    }
    Ok(())
}

/// Measures from compilation until a query runs the new code.
pub async fn time_deploys(cluster: &Cluster, recorder: &mut Recorder) -> Result<()> {
    let mut revision = 0;
    for function_count in [10, 10_000] {
        let deploy = async || {
            revision += 1;
            let module = generate_module(revision, function_count);
            let mut sources = SOURCES;
            sources[SOURCES.len() - 1].1 = &module;
            cluster.client.deploy(compile_application(&sources)?).await?;
            check_equal(revision, parse_integer(&cluster.query(cluster.root, "getRevision", &[]).await?)?)
        };
        recorder.time_case(format!("deploy: {function_count} functions"), function_count, deploy).await?;
    }
    cluster.client.deploy(compile_application(&SOURCES)?).await?;
    Ok(())
}

fn generate_module(revision: i64, function_count: usize) -> String {
    let mut module = format!("export function getRevision(): number {{ return {revision}; }}\n");
    for index in 0..function_count {
        let body = format!("return values.reduce((sum, value) => sum + value * {index}, 0);");
        writeln!(module, "export function computeSum{index}(values: number[]): number {{ {body} }}")
            .expect("writing to a string cannot fail");
    }
    module
}

pub fn check_equal<T: PartialEq + std::fmt::Debug>(expected: T, actual: T) -> Result<()> {
    ensure!(expected == actual, "expected={expected:?}, actual={actual:?}");
    Ok(())
}

/// Returns the sum of the balances of all wallets of `shards`.
pub async fn sum_balances(cluster: &Cluster, shards: &Shards) -> Result<Value> {
    cluster.query(cluster.root, "sumBalances", &[list_tokens(&shards.shards)]).await
}
