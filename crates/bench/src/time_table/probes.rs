//! Runs the nodes' hardware probes during a measurement.

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use tokio::time::sleep_until;
use vatline_client::{Client, NodeId};
use vatline_model::admin::{
    AdminRequest,
    hardware_probe::{MAX_PROBE_DURATION_MS, ProbeReport, ProbeRequest},
    server::ServerRequest,
};

use crate::{driver::Observation, metrics::REPORT_TIMEOUT};

const MAX_PROBED_NODE_COUNT: usize = 48;
const MAX_PEER_COUNT: usize = 8;
/// How long the echoes outlast the measurement.
const CLOSE_DELAY: Duration = Duration::from_secs(3);

fn wrap_request(request: ProbeRequest) -> AdminRequest {
    AdminRequest::Server(ServerRequest::ProbeHardware(request))
}

/// Returns the reports of the nodes that answer every request.
pub async fn probe_hardware(client: &Client, observation: &Observation) -> Vec<ProbeReport> {
    let client = client.with_timeout(REPORT_TIMEOUT);
    let id = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
    let mut random = SmallRng::seed_from_u64(id);
    let nodes = client.list_nodes().await.unwrap_or_default();
    let nodes = nodes.iter().map(|node| node.id).choose_multiple(&mut random, MAX_PROBED_NODE_COUNT);
    let duration = (observation.measurement_end + CLOSE_DELAY).saturating_duration_since(std::time::Instant::now());
    let open = ProbeRequest::Open { id, duration_ms: MAX_PROBE_DURATION_MS.min(duration.as_millis() as u64) };
    let ports = client.send_admin_requests(nodes.iter().map(|&node| (node, wrap_request(open.clone())))).await;
    let ports: BTreeMap<NodeId, u16> = ports.into_iter().filter_map(|(node, port)| Some((node, port.ok()?))).collect();

    sleep_until(observation.measurement_start.into()).await;
    let starts = Vec::from_iter(ports.keys().map(|&node| {
        let peers = ports.iter().map(|(&peer, &port)| (peer, port)).filter(|(peer, _)| *peer != node);
        let peer_ports = peers.choose_multiple(&mut random, MAX_PEER_COUNT).into_iter().collect();
        (node, wrap_request(ProbeRequest::Start { id, peer_ports }))
    }));
    client.send_admin_requests::<()>(starts).await;

    sleep_until(observation.measurement_end.into()).await;
    let finishes = ports.keys().map(|&node| (node, wrap_request(ProbeRequest::Finish { id })));
    client.send_admin_requests(finishes).await.into_iter().filter_map(|(_, report)| report.ok()).collect()
}
