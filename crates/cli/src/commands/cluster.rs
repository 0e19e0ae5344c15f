//! `vatline cluster init`, `start`, `stop` and `open`.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use vatline_model::{
    NodeId,
    admin::directory::{ClusterStatus, DirectoryRequest},
};
use vatline_server::{ClusterDirectory, NodePlan, config::Address, read_text_file};

use crate::{
    local_cluster::{self, LocalCluster},
    options::{ClusterOptions, ask_directory},
    output::{format_list, print_json, print_table},
};

pub const DEFAULT_BASE_PORT: u16 = 7400;
const MAX_PRINTED_NODES: usize = 30;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the configuration and certificates of a cluster on other hosts.
    Init(InitArguments),
    /// Start a cluster on this machine, or restart its stopped nodes.
    Start(StartArguments),
    /// Stop the nodes that `cluster start` started. Their data stays.
    Stop(StopArguments),
    /// Let a restored cluster accept tokens and deliver messages and timers. First repeat the revocations since its backup.
    Open(ClusterOptions),
}

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("host_list").required(true))]
pub struct InitArguments {
    /// The hosts, each as HOST or HOST:PORT.
    #[arg(long, value_delimiter = ',', group = "host_list")]
    hosts: Vec<String>,
    /// A file with one host per line: `HOST[:PORT] [nodes=COUNT] [domain=FAILURE_DOMAIN]`.
    #[arg(long, value_name = "FILE", group = "host_list")]
    hosts_file: Option<PathBuf>,
    /// The nodes of one host divide its cores and memory. One node can use all of them.
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    nodes_per_host: u16,
    /// The first port on each host. Each node takes two.
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct StartArguments {
    /// The number of nodes of a new cluster [default: 3].
    #[arg(long = "nodes", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    node_count: Option<u16>,
    /// The first port of a new cluster. Each node takes two.
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// Start only this node, and return when it listens.
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct StopArguments {
    /// Stop only this node, after it has handed over its leaderships.
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => initialize_cluster(arguments),
        Command::Start(arguments) => start_cluster(arguments).await,
        Command::Open(cluster) => open_cluster(cluster).await,
        Command::Stop(StopArguments { node, cluster }) => {
            let directory = ClusterDirectory::open(&cluster.directory)?;
            let stopped_nodes = LocalCluster::new(directory).stop_nodes(node.map(NodeId)).await?;
            eprintln!("Stopped {} node(s).", stopped_nodes.len());
            if cluster.is_json { print_json(&serde_json::json!({"stopped_nodes": stopped_nodes})) } else { Ok(()) }
        }
    }
}

async fn open_cluster(cluster: ClusterOptions) -> anyhow::Result<()> {
    let status: ClusterStatus =
        ask_directory(&cluster.create_operator_client()?, DirectoryRequest::OpenCluster).await?;
    let unreachable = status.nodes.iter().filter(|node| !node.is_reachable);
    let unreachable_nodes: Vec<_> = unreachable.map(|node| node.member.id).collect();
    eprintln!("The cluster is open.");
    if !unreachable_nodes.is_empty() {
        eprintln!(
            "warning: these nodes refuse tokens until they reach a peer: {}",
            format_list(&unreachable_nodes, 12)
        );
    }
    if cluster.is_json { print_json(&serde_json::json!({"unreachable_nodes": unreachable_nodes})) } else { Ok(()) }
}

async fn start_cluster(StartArguments { node_count, base_port, node, cluster }: StartArguments) -> anyhow::Result<()> {
    let is_existing = ClusterDirectory::exists(&cluster.directory) || (node.is_some() && node_count.is_none());
    let directory = if is_existing {
        ClusterDirectory::open(&cluster.directory)?
    } else {
        local_cluster::create_directory(&cluster.directory, node_count.unwrap_or(3), base_port, None)?
    };
    let listed_count = directory.read_manifest()?.nodes.len();
    if let Some(node_count) = node_count.filter(|&node_count| usize::from(node_count) != listed_count) {
        eprintln!(
            "warning: ignoring --nodes {node_count}, since this cluster has {listed_count}; see `vatline node add`"
        );
    }
    let mut local_cluster = LocalCluster::new(directory.clone());
    local_cluster.start_nodes(node.map(NodeId)).await?;
    if !is_existing && node.is_none() {
        local_cluster.wait_for_shards().await?;
    }

    let manifest = directory.read_manifest()?;
    if cluster.is_json {
        return print_json(&manifest);
    }
    let listed_nodes = manifest.nodes.iter().filter(|listed| node.is_none_or(|id| listed.id.0 == id));
    let rows = listed_nodes.take(MAX_PRINTED_NODES).map(|node| {
        let pid = node.pid.map_or("-".into(), |pid| pid.to_string());
        vec![node.id.to_string(), pid, node.http_address.to_string(), node.data_directory.display().to_string()]
    });
    print_table(&["NODE", "PID", "HTTP", "DATA"], rows)?;
    if node.is_none() {
        eprintln!(
            "{listed_count} node(s) are serving; {} lists them.",
            cluster.directory.join("cluster.json").display()
        );
    }
    Ok(())
}

fn initialize_cluster(arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments { hosts, hosts_file, nodes_per_host, base_port, cluster } = arguments;
    let host_list = match hosts_file {
        Some(path) => read_text_file(&path)?,
        None => hosts.join("\n"),
    };
    let nodes = plan_nodes(&host_list, nodes_per_host, base_port)?;
    let directory = ClusterDirectory::create(&cluster.directory, &nodes, None)?;
    if cluster.is_json {
        return print_json(&directory.read_manifest()?);
    }
    let rows = nodes.iter().map(|NodePlan { member, http_address }| {
        let path = directory.get_node_directory(member.id).display().to_string();
        vec![
            member.id.to_string(),
            member.address.to_string(),
            http_address.to_string(),
            member.failure_domain.clone(),
            path,
        ]
    });
    print_table(&["NODE", "ADDRESS", "HTTP", "DOMAIN", "DIRECTORY"], rows)?;
    eprintln!(
        "Copy each node's directory to its host, and run `vatline node --config DIRECTORY` there.\n\
         Keep {} private, and back it up: a restore, `node add` and `rotate` need its keys.",
        directory.path().display()
    );
    Ok(())
}

struct HostEntry {
    host: String,
    port: Option<u16>,
    node_count: Option<u16>,
    failure_domain: Option<String>,
}

fn parse_host_entry(address: &str, options: &[&str]) -> anyhow::Result<HostEntry> {
    let has_port = address.parse::<std::net::Ipv6Addr>().is_err() && !address.ends_with(']') && address.contains(':');
    let parsed = if has_port { address.parse()? } else { Address::new(address, 1)? };
    let port = has_port.then_some(parsed.port());
    let mut entry = HostEntry { host: parsed.host().to_owned(), port, node_count: None, failure_domain: None };
    for option in options {
        match option.split_once('=') {
            Some(("nodes", count)) => {
                entry.node_count = Some(count.parse().with_context(|| format!("nodes={count} is not a count"))?);
            }
            Some(("domain", name)) => entry.failure_domain = Some(name.to_owned()),
            _ => bail!("unknown option {option:?}: expected nodes=COUNT or domain=FAILURE_DOMAIN"),
        }
    }
    Ok(entry)
}

/// A host is its own failure domain, unless `host_count` is too low for three replicas.
pub fn get_default_domain(host: &str, host_count: usize) -> &str {
    if host_count >= 3 { host } else { "" }
}

/// Numbers the nodes from 1 in the order of `host_list`.
pub fn plan_nodes(host_list: &str, nodes_per_host: u16, base_port: u16) -> anyhow::Result<Vec<NodePlan>> {
    let mut entries = Vec::new();
    for (line_number, line) in (1..).zip(host_list.lines()) {
        let words: Vec<_> = line.split('#').next().unwrap_or_default().split_whitespace().collect();
        if let Some((address, options)) = words.split_first() {
            entries.push(parse_host_entry(address, options).with_context(|| format!("host list line {line_number}"))?);
        }
    }
    let host_count = entries.iter().map(|entry| &entry.host).collect::<HashSet<_>>().len();
    let (mut nodes, mut next_ports) = (Vec::new(), HashMap::new());
    for HostEntry { host, port, node_count, failure_domain } in &entries {
        let next_port = next_ports.entry(host).or_insert(u32::from(base_port));
        *next_port = port.map_or(*next_port, u32::from);
        let failure_domain = failure_domain.as_deref().unwrap_or(get_default_domain(host, host_count));
        for _ in 0..node_count.unwrap_or(nodes_per_host) {
            nodes.push(NodePlan::new(NodeId(nodes.len() as u32 + 1), host, *next_port, failure_domain)?);
            *next_port += 2;
        }
    }
    ensure!(!nodes.is_empty(), "the host list has no node");
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_nodes(host_list: &str) -> Vec<String> {
        let nodes = plan_nodes(host_list, 1, 7400).unwrap().into_iter();
        nodes.map(|node| format!("{} {} {}", node.member.id, node.member.address, node.member.failure_domain)).collect()
    }

    #[test]
    fn plans_ports_and_failure_domains() {
        assert_eq!(
            describe_nodes("# hosts\r\ndb1 nodes=2\r\n\r\ndb2:9000 domain=east # moved\r\n[2001:db8::1]\r\ndb1"),
            [
                "1 db1:7400 db1",
                "2 db1:7402 db1",
                "3 db2:9000 east",
                "4 [2001:db8::1]:7400 2001:db8::1",
                "5 db1:7404 db1"
            ]
        );
        assert_eq!(describe_nodes("db1 nodes=2"), ["1 db1:7400 ", "2 db1:7402 "]);
    }

    #[test]
    fn errors_name_the_cause() {
        for (host_list, expected) in [
            ("db1\ndb2 rack=1", "line 2: unknown option \"rack=1\""),
            ("db1:65535", "the highest is 65535"),
            ("0.0.0.0", "cannot be reached"),
            ("db/1", "not a name or an IP address"),
            ("# none", "has no node"),
        ] {
            let message = format!("{:#}", plan_nodes(host_list, 1, 7400).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
