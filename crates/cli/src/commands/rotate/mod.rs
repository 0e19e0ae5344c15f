//! `vatline rotate`.

mod publisher;
mod status;
mod tokens;

use anyhow::ensure;
use serde_json::json;
use vatline_server::{Rotation, format_secrets_file_name};

use self::publisher::Publisher;
use crate::{
    options::ClusterOptions,
    output::{format_list, print_json},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Replace leaked tokens, and print the new ones. References that objects have stored keep working.
    Token(tokens::ReplacementArguments),
    /// Replace the key of all tokens. The old tokens work until --finish.
    ClusterKey {
        /// Refuse the tokens of the old key.
        #[arg(long = "finish")]
        is_finish: bool,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Copy standard input to standard output, with each token of an earlier cluster key made current.
    ConvertTokens(tokens::ConversionArguments),
    /// Replace the certificate authority, and the certificate and private key of every node.
    Certificates {
        /// Finish although some nodes do not answer. The others then refuse them until they have their new files.
        #[arg(long = "force")]
        is_forced: bool,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Replace operator.credential.
    OperatorCredential {
        #[command(flatten)]
        steps: Steps,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
    /// Show the unfinished rotations, and the state of each node.
    Status {
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

/// Splits a rotation into two commands.
#[derive(Clone, Copy, clap::Args)]
pub struct Steps {
    /// Accept the old one too, until --finish.
    #[arg(long = "keep-old")]
    keeps_old: bool,
    /// Only refuse the old one, after --keep-old.
    #[arg(long = "finish", conflicts_with = "keeps_old")]
    is_finish: bool,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Token(arguments) => tokens::replace_tokens(arguments).await,
        Command::ClusterKey { is_finish, cluster } => rotate_cluster_key(is_finish, &cluster).await,
        Command::ConvertTokens(arguments) => tokens::convert_tokens(&arguments),
        Command::Certificates { is_forced, cluster } => rotate_certificates(is_forced, &cluster).await,
        Command::OperatorCredential { steps, cluster } => rotate_operator_credential(steps, &cluster).await,
        Command::Status { cluster } => status::print_status(&cluster).await,
    }
}

async fn rotate_cluster_key(is_finish: bool, cluster: &ClusterOptions) -> anyhow::Result<()> {
    let mut publisher = Publisher::open(cluster).await?;
    if is_finish {
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.retire_earlier_secrets()).await?;
        eprintln!("Only the tokens of the current cluster key are accepted.");
        return print_result(cluster, &publisher, json!({}));
    }
    if publisher.secrets().key_ring.accepts_several_secrets() {
        eprintln!("Continuing the unfinished rotation of the cluster key.");
    } else {
        ensure!(
            publisher.secrets().authority_certificates.len() == 1,
            "the holder of an old certificate could fetch the new key: complete `vatline rotate certificates` first"
        );
        publisher.change_secrets(Rotation::stage_cluster_key).await?;
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.activate_staged_keys()).await?;
    }
    eprintln!(
        "The cluster accepts both keys, and cluster.key and root.token are updated.\n\
         Pass the stored tokens through `vatline rotate convert-tokens`, and then run `vatline rotate cluster-key --finish`."
    );
    print_result(cluster, &publisher, json!({}))
}

async fn rotate_certificates(is_forced: bool, cluster: &ClusterOptions) -> anyhow::Result<()> {
    let mut publisher = Publisher::open(cluster).await?;
    if publisher.secrets().authority_certificates.len() == 1 {
        publisher.try_change_secrets(Rotation::add_authority).await?;
    }
    let excluded_nodes = std::mem::take(&mut publisher.unreachable_nodes);
    ensure!(
        is_forced || excluded_nodes.is_empty(),
        "the old certificates are still accepted, because these nodes do not answer: {}. Repeat the command when they \
         are back or drained, or with --force",
        format_list(&excluded_nodes, 20)
    );
    publisher.change_secrets(Rotation::retire_earlier_authorities).await?;
    for &node in &excluded_nodes {
        let path = publisher.directory.get_node_directory(node).join(format_secrets_file_name(node));
        eprintln!("warning: node {node} is refused until it starts with {}", path.display());
    }
    eprintln!(
        "The nodes refuse the old certificates. Give clients the new client.json or ca.pem: they keep working \
         meanwhile, and trust the old authority."
    );
    print_result(cluster, &publisher, json!({"excluded_nodes": excluded_nodes}))
}

async fn rotate_operator_credential(steps: Steps, cluster: &ClusterOptions) -> anyhow::Result<()> {
    let mut publisher = Publisher::open(cluster).await?;
    let is_repeat = steps.keeps_old && publisher.secrets().operator_digests.len() > 1;
    if !steps.is_finish && !is_repeat {
        publisher.change_secrets(Rotation::add_operator_credential).await?;
    }
    if steps.keeps_old {
        eprintln!(
            "operator.credential is updated. The old one works until `vatline rotate operator-credential --finish`."
        );
    } else {
        publisher.change_secrets(|rotation| rotation.secrets.operator_digests.truncate(1)).await?;
        eprintln!("Only the credential that is now in operator.credential is accepted.");
    }
    print_result(cluster, &publisher, json!({}))
}

/// With `--json`, prints `document` and the fields that all rotations have.
fn print_result(
    cluster: &ClusterOptions,
    publisher: &Publisher,
    mut document: serde_json::Value,
) -> anyhow::Result<()> {
    if !publisher.unreachable_nodes.is_empty() {
        let nodes = format_list(&publisher.unreachable_nodes, 20);
        eprintln!("warning: these nodes get the change from their peers when they return: {nodes}");
    }
    document["version"] = json!(publisher.secrets().version);
    document["unreachable_nodes"] = json!(publisher.unreachable_nodes);
    if cluster.is_json { print_json(&document) } else { Ok(()) }
}
