//! `vatline node add`, `drain`, `set-address` and `accept-rollback`.

mod accept_rollback;
mod record_transfer;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use serde_json::json;
use vatline_client::{Client, Destination};
use vatline_model::{
    ErrorCode, NodeId,
    admin::{
        AdminRequest,
        backup::ArchiveReport,
        directory::{ClusterStatus, DirectoryRequest, Location, Member, MemberState, Membership, Progress},
        server::ServerRequest,
    },
};
use vatline_server::{
    ClusterDirectory, NodePlan, check_listen_address,
    config::{Address, ArchiveConfig},
};

use super::cluster::get_default_domain;
use crate::{
    local_cluster::LocalCluster,
    options::{ClusterOptions, ask_directory, ask_nodes, explain_error, list_host_ids},
    output::{format_list, print_json, print_line},
    progress::{allocate_request_id, wait_for_moves},
};

/// Longer than a node waits for the directory, so that its refusal arrives first.
const DRAIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// How long the uploads of a drained node may fail.
const UPLOAD_FAILURE_TIMEOUT: Duration = Duration::from_secs(5);
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the transfer of a drained node's turns is repeated after its first failure, and how long a silent node is awaited.
const TRANSFER_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const TRANSFER_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_TRANSFERS: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a node to the cluster. On loopback, also start it and wait until it has its share of the replicas.
    Add(AddArguments),
    /// Move all replicas off a node or a failure domain, and remove it from the cluster.
    Drain(DrainArguments),
    /// Write another address into the files of a node. It takes effect when the node starts with them.
    SetAddress(SetAddressArguments),
    AcceptRollback(accept_rollback::Arguments),
}

#[derive(clap::Args)]
pub struct AddArguments {
    /// The name or address under which the other nodes and clients reach the node.
    #[arg(long, default_value = "127.0.0.1")]
    host: String,
    /// The port for nodes and clients; HTTP takes the next [default: after the host's other nodes, or as on other hosts].
    #[arg(long)]
    port: Option<u16>,
    /// [default: one more than the highest id ever used]
    #[arg(long)]
    id: Option<u32>,
    /// Nodes with the same label can fail together [default: that of the host's other nodes, or from the third host on, its name].
    #[arg(long, value_name = "LABEL")]
    failure_domain: Option<String>,
    /// Only write the node's files and announce it, even on loopback.
    #[arg(long = "no-start")]
    is_start_skipped: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    #[arg(value_name = "ID", required_unless_present = "domain")]
    node: Option<u32>,
    /// Drain every node with this failure domain, running or not.
    #[arg(long, value_name = "LABEL", conflicts_with = "node")]
    domain: Option<String>,
    /// Remove the node without copying its record or uploading its archive spool. Turns that only it has are lost.
    #[arg(long = "discard-record")]
    is_record_discarded: bool,
    /// End an unfinished drain instead. The node stays a member, and gets its share of the replicas again.
    #[arg(long = "cancel", conflicts_with = "is_record_discarded")]
    is_cancellation: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct SetAddressArguments {
    #[arg(value_name = "ID")]
    node: u32,
    /// The address for nodes and clients; HTTP takes the next port.
    #[arg(value_name = "HOST:PORT")]
    address: Address,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Add(arguments) => add_node(arguments).await,
        Command::Drain(arguments) => drain_node(arguments).await,
        Command::AcceptRollback(arguments) => accept_rollback::run(arguments).await,
        Command::SetAddress(arguments) => set_address(arguments),
    }
}

fn set_address(SetAddressArguments { node, address, cluster }: SetAddressArguments) -> anyhow::Result<()> {
    let (directory, node) = (ClusterDirectory::open(&cluster.directory)?, NodeId(node));
    let plan = NodePlan::new(node, address.host(), address.port().into(), "")?;
    directory.set_node_address(&plan)?;
    let node_directory = directory.get_node_directory(node);
    if cluster.is_json {
        return print_json(
            &json!({"id": node, "address": address, "http_address": plan.http_address, "directory": node_directory}),
        );
    }
    print_line(format!("Stop node {node}, and start it at {address} with the files in {}.", node_directory.display()))
}

async fn confirm_hosts(client: &Client) -> anyhow::Result<Vec<Membership>> {
    let members: Vec<Membership> = ask_directory(client, DirectoryRequest::ConfirmMembers).await?;
    Ok(members.into_iter().filter(|listed| listed.member.id.shard_index() == 0).collect())
}

async fn add_node(arguments: AddArguments) -> anyhow::Result<()> {
    let directory = ClusterDirectory::open(&arguments.cluster.directory)?;
    let client = arguments.cluster.create_operator_client()?;
    let members = confirm_hosts(&client).await?;
    let plan = match find_unfinished_plan(&arguments, &members, &directory)? {
        Some(plan) => plan,
        None => plan_node(&arguments, &members)?,
    };
    let node = plan.member.id;
    let is_started = !arguments.is_start_skipped && plan.member.address.get_default_listen_address().ip().is_loopback();
    if is_started {
        for address in [&plan.member.address, &plan.http_address] {
            check_listen_address(address.get_default_listen_address()).context("choose another --port")?;
        }
    }
    let member = Member::from(&plan.member);
    let existing = members.iter().find(|existing| existing.member.id == node);
    ensure!(
        existing.is_none_or(|existing| existing.state == MemberState::Joining && existing.member == member),
        "node={node} is or was a member: choose an unused --id"
    );
    // It precedes the listing, so a drain of the listed node gets a higher id.
    let id = allocate_request_id(&client).await?;
    directory.add_node(&plan, fetch_archive_config(&client, &members).await?.as_ref())?;
    let node_directory = directory.get_node_directory(node);
    let others = members.into_iter().filter(|other| other.state != MemberState::Removed && other.member.id != node);
    let known_members: Vec<_> = others.map(|other| other.member).chain([member.clone()]).collect();
    directory.write_known_members(node, &known_members)?;
    let request = AdminRequest::Directory(DirectoryRequest::AnnounceNode { id, member });
    if let Err(error) = client.send_admin_request::<Progress>(Destination::AnyNode, &request).await {
        directory.unlist_node(node)?;
        return Err(explain_announcement_error(&plan, error));
    }
    if is_started {
        LocalCluster::new(directory).start_nodes(Some(node)).await?;
        wait_for_balance(&client, node).await?;
    }

    if arguments.cluster.is_json {
        let (address, http_address) = (&plan.member.address, &plan.http_address);
        print_json(&json!({"id": node, "address": address, "http_address": http_address, "directory": node_directory}))
    } else if is_started {
        print_line(format!("Node {node} is running, with HTTP on {}.", plan.http_address))
    } else {
        print_line(format!(
            "Added node {node}. Copy {} to {}, and run `vatline node` in it. It receives replicas once it runs.",
            node_directory.display(),
            arguments.host
        ))
    }
}

fn explain_announcement_error(plan: &NodePlan, error: vatline_client::Error) -> anyhow::Error {
    let description = format!("node={} with address={}", plan.member.id, plan.member.address);
    // `error` describes only the last copy of the request, and a rotation can retire the credential of an earlier one.
    let effect = match error.is_retryable() || error.code() == ErrorCode::PermissionDenied {
        true => format!("{description} may still become a member; repeat this command to finish adding it"),
        false => format!("cannot add {description}"),
    };
    explain_error(error).context(effect)
}

/// Returns the plan of an earlier command with the same `arguments` that has failed, although its node became a member.
fn find_unfinished_plan(
    arguments: &AddArguments,
    members: &[Membership],
    directory: &ClusterDirectory,
) -> anyhow::Result<Option<NodePlan>> {
    let listed_nodes = directory.read_manifest()?.nodes;
    let mut unlisted = members.iter().filter(|Membership { member, state }| {
        *state == MemberState::Joining
            && listed_nodes.iter().all(|listed| listed.id != member.id)
            && directory.get_node_directory(member.id).exists()
    });
    Ok(unlisted.find_map(|Membership { member, .. }| {
        // A default id was the highest at that time.
        let is_earlier = |other: NodeId| other < member.id || other > member.id && arguments.id.is_some();
        let earlier_members: Vec<_> = members.iter().filter(|other| is_earlier(other.member.id)).cloned().collect();
        plan_node(arguments, &earlier_members).ok().filter(|plan| Member::from(&plan.member) == *member)
    }))
}

/// Returns the `[archive]` section of the running nodes, since the cluster directory's copies may not have it.
async fn fetch_archive_config(client: &Client, members: &[Membership]) -> anyhow::Result<Option<ArchiveConfig>> {
    let active = members.iter().filter(|membership| membership.state == MemberState::Active);
    let requests = active.map(|active| (active.member.id, AdminRequest::Server(ServerRequest::GetArchiveConfig)));
    let replies = ask_nodes(client, requests).await.into_iter().filter_map(|(_, reply)| reply.ok());
    replies.reduce(Option::or).context("no active node has answered whether the cluster has an archive")
}

fn plan_node(arguments: &AddArguments, members: &[Membership]) -> anyhow::Result<NodePlan> {
    let parse_member = |membership: &Membership| {
        let (host, port) = membership.member.peer_address.rsplit_once(':')?;
        Some((host.trim_matches(['[', ']']).to_owned(), port.parse::<u32>().ok()?))
    };
    let addresses = || members.iter().filter_map(|membership| Some((parse_member(membership)?, membership)));
    let last_on_host = addresses().filter(|((host, _), _)| *host == arguments.host).max_by_key(|((_, port), _)| *port);
    let default_port =
        last_on_host.as_ref().map(|((_, port), _)| port + 2).or(addresses().map(|((_, port), _)| port).min());
    let port = arguments.port.map(u32::from).or(default_port).context("--port is required")?;
    let current = addresses().filter(|(_, membership)| membership.state != MemberState::Removed);
    let hosts: BTreeSet<_> = current.map(|((host, _), _)| host).chain([arguments.host.clone()]).collect();
    let default_domain = last_on_host
        .map_or(get_default_domain(&arguments.host, hosts.len()), |(_, membership)| &membership.member.failure_domain);
    let highest_id = members.iter().map(|membership| membership.member.id.0).max().unwrap_or(0);
    let id = NodeId(arguments.id.unwrap_or(highest_id + 1));
    NodePlan::new(id, &arguments.host, port, arguments.failure_domain.as_deref().unwrap_or(default_domain))
}

async fn wait_for_balance(client: &Client, node: NodeId) -> anyhow::Result<()> {
    let request = AdminRequest::Directory(DirectoryRequest::GetStatus);
    let is_awaited = |location: &Location| location.moving_to.is_some();
    wait_for_moves(client, &format!("moving replicas to node {node}"), is_awaited, async || {
        let status: ClusterStatus = client.send_admin_request(Destination::AnyNode, &request).await?;
        let is_active = status.nodes.iter().any(|other| other.member.id == node && other.state == MemberState::Active);
        Ok(status.moving_timeline_count.max((!is_active).into()))
    })
    .await
}

async fn drain_node(
    DrainArguments { node, domain, is_record_discarded, is_cancellation, cluster }: DrainArguments,
) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    if is_cancellation {
        let nodes = match domain {
            Some(domain) => list_domain_nodes(&client, &cluster, &domain).await?,
            None => Vec::from_iter(node.map(NodeId)),
        };
        let request = DirectoryRequest::CancelDrain { id: allocate_request_id(&client).await?, nodes: nodes.clone() };
        ask_directory::<Progress>(&client, request).await?;
        return match cluster.is_json {
            true => print_json(&json!({"ids": nodes})),
            false => print_line(format!("Node {} is not draining, and stays a member.", format_list(&nodes, 12))),
        };
    }
    let Some(node) = node.map(NodeId) else {
        let nodes = list_domain_nodes(&client, &cluster, &domain.expect("the parser requires ID or --domain")).await?;
        let results = drain_members(client, &cluster, &nodes, is_record_discarded).await?;
        return if cluster.is_json { print_json(&results) } else { Ok(()) };
    };
    if !list_host_ids(&client).await?.contains(&node) && unlist_unannounced_node(&client, &cluster, node).await? {
        return if cluster.is_json {
            print_json(&json!({"id": node, "state": MemberState::Removed, "is_stopped": false, "is_spool_empty": true,
                "is_record_copied": true}))
        } else {
            print_line(format!("Node {node} never became a member, and is removed from cluster.json."))
        };
    }
    let results = drain_members(client, &cluster, &[node], is_record_discarded).await?;
    if cluster.is_json { print_json(&results[0]) } else { Ok(()) }
}

/// Includes the removed nodes that an interrupted drain has left in the cluster directory.
async fn list_domain_nodes(client: &Client, cluster: &ClusterOptions, domain: &str) -> anyhow::Result<Vec<NodeId>> {
    let listed_nodes = match ClusterDirectory::exists(&cluster.directory) {
        true => ClusterDirectory::open(&cluster.directory)?.read_manifest()?.nodes,
        false => Vec::new(),
    };
    let mut members = confirm_hosts(client).await?;
    members.retain(|Membership { member, state }| {
        let is_current = *state != MemberState::Removed || listed_nodes.iter().any(|listed| listed.id == member.id);
        is_current && !member.failure_domain.is_empty()
    });
    let domains: BTreeSet<_> = members.iter().map(|membership| &*membership.member.failure_domain).collect();
    ensure!(domains.contains(domain), "no member has failure_domain={domain:?}; the cluster has domains={domains:?}");
    Ok(members.iter().filter(|other| other.member.failure_domain == domain).map(|other| other.member.id).collect())
}

/// Returns the JSON result for each of `nodes`.
async fn drain_members(
    client: Client,
    cluster: &ClusterOptions,
    nodes: &[NodeId],
    is_record_discarded: bool,
) -> anyhow::Result<Vec<serde_json::Value>> {
    // A drained node cannot report its own removal, because nobody talks to it any more.
    let mut other_nodes = list_host_ids(&client).await?;
    other_nodes.retain(|other| !nodes.contains(other));
    ensure!(
        !other_nodes.is_empty(),
        "no member would remain without node={}: add a node first",
        format_list(nodes, 12)
    );
    let request = DirectoryRequest::StartDrain { id: allocate_request_id(&client).await?, nodes: nodes.into() };
    let mut livenesses = try_join_all(nodes.iter().map(|&node| check_liveness(&client, node))).await?;
    let client = client.with_timeout(DRAIN_REQUEST_TIMEOUT);
    let trackers = nodes.iter().zip(&mut livenesses).map(|(&node, liveness)| track_liveness(&client, node, liveness));
    tokio::select! {
        result = wait_for_drain(&client, nodes, &mut other_nodes, request) => result?,
        never = join_all(trackers) => match never[0] {},
    }

    let transfers = nodes.iter().zip(livenesses).map(async |(&node, liveness)| match is_record_discarded {
        true => Ok(TransferResult { is_spool_empty: false, copy_error: Some(anyhow!("--discard-record was passed")) }),
        false => transfer_host_turns(&client, node, &other_nodes, liveness).await,
    });
    let transfers: Vec<_> = stream::iter(transfers).buffered(MAX_CONCURRENT_TRANSFERS).try_collect().await?;
    let mut results = Vec::new();
    for (&node, transfer) in nodes.iter().zip(transfers) {
        // Readers ignore a removed node, so this follows the copy.
        wait_for_drain(&client, &[node], &mut other_nodes, DirectoryRequest::DrainNode { node }).await?;
        let is_stopped = unlist_removed_node(cluster, node).await?;
        results.push(json!({"id": node, "state": MemberState::Removed, "is_stopped": is_stopped,
            "is_spool_empty": transfer.is_spool_empty, "is_record_copied": transfer.copy_error.is_none()}));
        if !cluster.is_json {
            print_line(describe_removal(node, transfer, is_stopped))?;
        }
    }
    Ok(results)
}

/// Returns true if `node` was a local process, which it has stopped.
async fn unlist_removed_node(cluster: &ClusterOptions, node: NodeId) -> anyhow::Result<bool> {
    if !ClusterDirectory::exists(&cluster.directory) {
        return Ok(false);
    }
    let directory = ClusterDirectory::open(&cluster.directory)?;
    let is_local = directory.read_manifest()?.nodes.iter().any(|listed| listed.id == node && listed.pid.is_some());
    if is_local {
        LocalCluster::new(directory.clone()).stop_nodes(Some(node)).await?;
    }
    directory.unlist_node(node)?;
    Ok(is_local)
}

fn describe_removal(node: NodeId, transfer: TransferResult, is_stopped: bool) -> String {
    if !transfer.is_spool_empty {
        format!(
            "Node {node} is drained and removed. Its turns were not copied, so keep its data directory for its record and archive-spool."
        )
    } else if let Some(error) = transfer.copy_error {
        format!("Node {node} is drained and removed. Its record was not copied, so keep its data directory: {error:#}")
    } else if is_stopped {
        format!("Node {node} is drained, removed and stopped. Its data directory can be deleted.")
    } else {
        format!("Node {node} is drained and removed. Stop it; its data directory can be deleted.")
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Liveness {
    /// The node has answered this command.
    Running,
    /// It has not answered, which a pause or a restart can explain.
    Unknown { silent_since: Instant },
    /// It has not answered, and the directory lists it as dead, removed or never started.
    Down,
}

struct TransferResult {
    is_spool_empty: bool,
    copy_error: Option<anyhow::Error>,
}

async fn is_node_answering(client: &Client, node: NodeId) -> bool {
    ask_nodes::<serde_json::Value>(client, [(node, AdminRequest::GetNodeReport)]).await.remove(0).1.is_ok()
}

async fn check_liveness(client: &Client, node: NodeId) -> anyhow::Result<Liveness> {
    let silent_since = Instant::now();
    if is_node_answering(client, node).await {
        return Ok(Liveness::Running);
    }
    let members: Vec<Membership> = ask_directory(client, DirectoryRequest::ListMembers).await?;
    let may_be_running = |listed: &Membership| {
        listed.member.id == node && matches!(listed.state, MemberState::Active | MemberState::Draining)
    };
    Ok(if members.iter().any(may_be_running) { Liveness::Unknown { silent_since } } else { Liveness::Down })
}

/// Probes `node` until it answers. It never returns, so that it can run beside the moves.
async fn track_liveness(client: &Client, node: NodeId, liveness: &mut Liveness) -> Infallible {
    while *liveness != Liveness::Running && !is_node_answering(client, node).await {
        tokio::time::sleep(TRANSFER_RETRY_INTERVAL).await;
    }
    *liveness = Liveness::Running;
    std::future::pending().await
}

/// Transfers the turns of each shard of `host`, up to the first whose result is incomplete.
async fn transfer_host_turns(
    client: &Client,
    host: NodeId,
    other_nodes: &[NodeId],
    mut liveness: Liveness,
) -> anyhow::Result<TransferResult> {
    let shards =
        client.list_members().await.map_err(explain_error)?.memberships.into_iter().map(|listed| listed.member.id);
    for shard in shards.filter(|shard| shard.host() == host) {
        let result = transfer_turns(client, shard, other_nodes, liveness).await?;
        if !result.is_spool_empty || result.copy_error.is_some() {
            return Ok(result);
        }
        liveness = Liveness::Running;
    }
    Ok(TransferResult { is_spool_empty: true, copy_error: None })
}

/// Copies the record of the drained shard `node` and empties its spool. The result is incomplete only if `node` has never answered.
async fn transfer_turns(
    client: &Client,
    node: NodeId,
    other_nodes: &[NodeId],
    mut liveness: Liveness,
) -> anyhow::Result<TransferResult> {
    let mut first_failure_time = None;
    loop {
        if liveness != Liveness::Running && is_node_answering(client, node).await {
            liveness = Liveness::Running;
        }
        // A full spool stops checkpoints, and the last checkpoint fills it again.
        let is_reachable = empty_archive_spool(client, node, other_nodes[0]).await?;
        let copy_record = async {
            record_transfer::wait_for_checkpoint(client, node.host()).await?;
            liveness = Liveness::Running;
            record_transfer::copy_missing_segments(client, node, other_nodes).await
        };
        let copy_error = copy_record.await.err();
        let is_spool_empty = is_reachable && empty_archive_spool(client, node, other_nodes[0]).await?;
        if (is_spool_empty && copy_error.is_none()) || liveness == Liveness::Down {
            return Ok(TransferResult { is_spool_empty, copy_error });
        }
        let cause = copy_error.as_ref().map_or("it has not reported its spool".into(), |error| format!("{error:#}"));
        if first_failure_time.is_none() {
            eprintln!("cannot copy the turns of node={node} yet, retrying for {TRANSFER_RETRY_TIMEOUT:?}: {cause}");
        }
        while let Liveness::Unknown { silent_since } = liveness {
            if silent_since.elapsed() >= TRANSFER_RETRY_TIMEOUT {
                return Ok(TransferResult { is_spool_empty, copy_error });
            }
            tokio::time::sleep(TRANSFER_RETRY_INTERVAL).await;
            if is_node_answering(client, node).await {
                liveness = Liveness::Running;
            }
        }
        ensure!(
            first_failure_time.get_or_insert_with(Instant::now).elapsed() < TRANSFER_RETRY_TIMEOUT,
            "node={node} has no replicas left, but stays a member because its turns are not copied: {cause}. Repeat \
             this command when that is repaired, or pass --discard-record to lose the turns that no other node has"
        );
        tokio::time::sleep(TRANSFER_RETRY_INTERVAL).await;
    }
}

/// Returns true if an interrupted `node add` had left `node` in the cluster directory, without making it a member.
async fn unlist_unannounced_node(client: &Client, cluster: &ClusterOptions, node: NodeId) -> anyhow::Result<bool> {
    if !ClusterDirectory::exists(&cluster.directory) {
        return Ok(false);
    }
    let directory = ClusterDirectory::open(&cluster.directory)?;
    let is_member = async || {
        let members: Vec<Membership> = ask_directory(client, DirectoryRequest::ConfirmMembers).await?;
        anyhow::Ok(members.iter().any(|known| known.member.id == node))
    };
    if directory.read_manifest()?.nodes.iter().all(|listed| listed.id != node) || is_member().await? {
        return Ok(false);
    }
    // The directory stores its refusal, which cancels an announcement that is still in transit.
    let request = AdminRequest::Directory(DirectoryRequest::StartDrain {
        id: allocate_request_id(client).await?,
        nodes: vec![node],
    });
    if let Err(error) = client.send_admin_request::<Progress>(Destination::AnyNode, &request).await
        && error.code() != ErrorCode::InvalidRequest
    {
        return Err(explain_error(error).context(format!("node={node} may not be removed; repeat this command")));
    }
    if is_member().await? {
        return Ok(false);
    }
    directory.unlist_node(node)?;
    Ok(true)
}

/// Repeats `request` until `nodes` have no replicas. Afterwards the first of `other_nodes` is one that has answered.
async fn wait_for_drain(
    client: &Client,
    nodes: &[NodeId],
    other_nodes: &mut [NodeId],
    request: DirectoryRequest,
) -> anyhow::Result<()> {
    let request = AdminRequest::Directory(request);
    let is_awaited =
        |location: &Location| location.replicas.iter().any(|node| nodes.contains(node)) || location.moving_to.is_some();
    wait_for_moves(client, &format!("draining node {}", format_list(nodes, 12)), is_awaited, async || {
        let reply = client.send_admin_request::<Progress>(Destination::Node(other_nodes[0]), &request).await;
        Ok(reply.inspect_err(|_| other_nodes.rotate_left(1))?.remaining_timeline_count)
    })
    .await
}

/// Has the drained `node` upload its turns. Returns false if it does not answer, and `other_node` may have an archive.
async fn empty_archive_spool(client: &Client, node: NodeId, other_node: NodeId) -> anyhow::Result<bool> {
    let request_upload = async |node| {
        let requests = [(node, AdminRequest::Server(ServerRequest::UploadArchive))];
        ask_nodes::<Option<ArchiveReport>>(client, requests).await.pop().and_then(|(_, reply)| reply.ok())
    };
    let (mut previous_bytes, mut deadline) = (u64::MAX, Instant::now());
    loop {
        let Some(report) = request_upload(node).await else {
            return Ok(request_upload(other_node).await == Some(None));
        };
        let Some(ArchiveReport { spooled_bytes: spooled_bytes @ 1.., is_failing, location, .. }) = report else {
            return Ok(true);
        };
        if spooled_bytes < previous_bytes || !is_failing {
            (previous_bytes, deadline) = (spooled_bytes, Instant::now() + UPLOAD_FAILURE_TIMEOUT);
        }
        ensure!(
            Instant::now() < deadline,
            "node={node} has no replicas left, but cannot upload spooled_bytes={spooled_bytes} to {location}; keep \
             it running, and repeat this command when its vatline_archive_spooled_bytes is 0"
        );
        tokio::time::sleep(UPLOAD_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;

    /// Adds a node on each of `hosts` in order, and returns their failure domains.
    fn plan_domains(hosts: &[&str]) -> Vec<String> {
        let mut members = Vec::new();
        for (port, host) in (7400..).step_by(2).zip(hosts) {
            let command = AddArguments::augment_args(clap::Command::new("add"));
            let matches = command.get_matches_from(["add", "--host", host, "--port", &format!("{port}")]);
            let plan = plan_node(&AddArguments::from_arg_matches(&matches).unwrap(), &members).unwrap();
            members.push(Membership { member: Member::from(&plan.member), state: MemberState::Active });
        }
        members.into_iter().map(|membership| membership.member.failure_domain).collect()
    }

    #[test]
    fn retired_credential_does_not_deny_the_announcement() {
        let plan = NodePlan::new(NodeId(4), "a", 7400, "").unwrap();
        for (code, expected) in
            [(ErrorCode::PermissionDenied, "may still become a member"), (ErrorCode::InvalidRequest, "cannot add")]
        {
            let error = vatline_client::Error::Refused(vatline_model::Failure::new(code, "refused"));
            let message = explain_announcement_error(&plan, error).to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn added_nodes_share_the_domain_of_their_host_from_the_third_host_on() {
        assert_eq!(plan_domains(&["a", "a", "b", "b", "c", "d", "d", "c"]), ["", "", "", "", "c", "d", "d", "c"]);
    }
}
