//! One-timeline calls over HTTP, beside the same call over the binary protocol.

use std::{
    net::SocketAddr,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vatline_client::{Token, format_token};

use super::{
    Recorder,
    operations::{check_equal, sum_balances},
};
use crate::{cluster::Cluster, probes::Shards, statistics::Latencies};

const CONNECTION_COUNTS: [usize; 2] = [1, 64];

pub async fn time_calls(cluster: &Cluster, addresses: &[String], recorder: &mut Recorder) -> Result<()> {
    let shards = Shards::create(cluster, CONNECTION_COUNTS[1], 1).await?;
    let deposit = async || cluster.call(shards.wallets[0], "deposit", &[1.into()]).await.map(drop);
    let mut call_count = recorder.time_case("call: binary protocol, 1 at a time".into(), 1, deposit).await? as u64;
    let is_loopback = |address: &&String| address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
    let addresses: Vec<_> = addresses.iter().filter(is_loopback).collect();
    if addresses.is_empty() {
        eprintln!("Skipping HTTP calls: they are measured without TLS, and no node has a loopback address");
        return Ok(());
    }
    let duration = recorder.duration;
    for connection_count in CONNECTION_COUNTS {
        let (mut latencies, start_time) = (Latencies::default(), Instant::now());
        thread::scope(|scope| {
            let connections = shards.wallets[..connection_count].iter().zip(addresses.iter().cycle());
            let threads: Vec<_> = connections
                .map(|(wallet, address)| scope.spawn(move || repeat_deposit(address, wallet, duration)))
                .collect();
            for thread in threads {
                latencies.merge(&thread.join().expect("an HTTP thread does not panic")?);
            }
            anyhow::Ok(())
        })?;
        let latency_ms = latencies.compute_percentiles();
        let rate = latency_ms.count as f64 / start_time.elapsed().as_secs_f64();
        recorder.add_case(format!("call: HTTP, {connection_count} at a time"), latency_ms, rate);
        call_count += latency_ms.count;
    }
    check_equal(call_count.into(), sum_balances(cluster, &shards).await?)
}

fn repeat_deposit(address: &str, wallet: &Token, duration: Duration) -> Result<Latencies> {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let url = format!("http://{address}/v1/call");
    let body = json!({"ref": format_token(wallet), "method": "deposit", "args": [1]}).to_string();
    let (mut latencies, start_time) = (Latencies::default(), Instant::now());
    while start_time.elapsed() < duration {
        let call_start = Instant::now();
        let mut response = agent.post(&url).content_type("application/json").send(&body).context(url.clone())?;
        let text = response.body_mut().read_to_string()?;
        ensure!(response.status() == 200, "status={}: {text}", response.status());
        latencies.record(Some(call_start.elapsed()));
    }
    Ok(latencies)
}
