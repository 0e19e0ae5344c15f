//! `vatline rotate`.

mod conversion;
mod coverage;
mod publisher;
mod status;
mod tokens;

use anyhow::ensure;
use serde_json::json;
use vatline_server::{Rotation, format_secrets_file_name};

use self::publisher::Publisher;
pub use self::publisher::{fetch_secrets_reports, readmit_members, reinstall_secrets};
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
        options: RotationOptions,
    },
    /// Copy standard input to standard output, with each token of an earlier cluster key made current.
    ConvertTokens(conversion::ConversionArguments),
    /// Replace the certificate authority, and the certificate and private key of every node.
    Certificates {
        #[command(flatten)]
        options: RotationOptions,
    },
    /// Replace operator.credential.
    OperatorCredential {
        #[command(flatten)]
        steps: Steps,
        #[command(flatten)]
        options: RotationOptions,
    },
    /// Show the unfinished rotations, and the state of each node.
    Status {
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

/// The options of every command that changes a secret.
#[derive(clap::Args)]
pub struct RotationOptions {
    /// Proceed without the nodes that do not answer, even if they can serve a timeline with the old secrets. After
    /// `rotate certificates`, the others refuse them until they have their new files.
    #[arg(long = "force")]
    is_forced: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// Splits a rotation into two commands.
#[derive(Clone, Copy, Debug, clap::Args)]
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
        Command::ClusterKey { is_finish, options } => rotate_cluster_key(is_finish, &options).await,
        Command::ConvertTokens(arguments) => conversion::convert_tokens(&arguments),
        Command::Certificates { options } => rotate_certificates(&options).await,
        Command::OperatorCredential { steps, options } => rotate_operator_credential(steps, &options).await,
        Command::Status { cluster } => status::print_status(&cluster).await,
    }
}

async fn rotate_cluster_key(is_finish: bool, options: &RotationOptions) -> anyhow::Result<()> {
    let cluster = &options.cluster;
    let mut publisher = Publisher::open(options, format!("cluster-key is_finish={is_finish}")).await?;
    if is_finish {
        if !publisher.is_resumed && !publisher.secrets().key_ring.accepts_several_secrets() {
            eprintln!("No rotation was unfinished, so the key is unchanged. `vatline rotate cluster-key` starts one.");
        }
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.retire_earlier_secrets()).await?;
        print_effect(&publisher, "Only the tokens of the current cluster key are accepted");
        return finish_command(cluster, publisher, json!({}));
    }
    if publisher.secrets().key_ring.accepts_several_secrets() {
        eprintln!(
            "Continuing the unfinished rotation of the cluster key. It creates no further key: if the new one has leaked \
             too, run --finish and then rotate again."
        );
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
    finish_command(cluster, publisher, json!({}))
}

async fn rotate_certificates(options: &RotationOptions) -> anyhow::Result<()> {
    let RotationOptions { is_forced, cluster } = options;
    let mut publisher = Publisher::open(options, "certificates".into()).await?;
    if publisher.is_resumed || publisher.secrets().authority_certificates.len() > 1 {
        eprintln!("Continuing the unfinished rotation of the certificates. It creates no further authority.");
    } else {
        publisher.try_change_secrets(Rotation::add_authority).await?;
    }
    let excluded_nodes = std::mem::take(&mut publisher.unreachable_nodes);
    ensure!(
        *is_forced || excluded_nodes.is_empty(),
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
    finish_command(cluster, publisher, json!({"excluded_nodes": excluded_nodes}))
}

async fn rotate_operator_credential(steps: Steps, options: &RotationOptions) -> anyhow::Result<()> {
    let cluster = &options.cluster;
    let mut publisher = Publisher::open(options, format!("operator-credential {steps:?}")).await?;
    if steps.is_finish && !publisher.is_resumed && publisher.secrets().operator_digests.len() == 1 {
        eprintln!(
            "No rotation was unfinished, so the credential is unchanged. The command without --finish replaces it."
        );
    }
    if steps.keeps_old && publisher.is_resumed {
        eprintln!("Continuing the interrupted rotation of the credential. It creates no further one.");
    } else if !steps.is_finish {
        publisher.change_secrets(Rotation::add_operator_credential).await?;
    }
    if steps.keeps_old {
        eprintln!(
            "operator.credential is updated. The old one works until `vatline rotate operator-credential --finish`."
        );
    } else {
        publisher.change_secrets(|rotation| rotation.secrets.operator_digests.truncate(1)).await?;
        print_effect(&publisher, "Only the credential that is now in operator.credential is accepted");
    }
    finish_command(cluster, publisher, json!({}))
}

/// Prints the sentence `effect`, with its exception after `--force`.
fn print_effect(publisher: &Publisher, effect: &str) {
    let exception = if publisher.coverage_error.is_some() { ", except on the nodes that do not answer" } else { "" };
    eprintln!("{effect}{exception}.");
}

/// Ends a command that has succeeded. With `--json`, prints `document` and the fields that all rotations have.
fn finish_command(
    cluster: &ClusterOptions,
    publisher: Publisher,
    mut document: serde_json::Value,
) -> anyhow::Result<()> {
    if !publisher.unreachable_nodes.is_empty() {
        let nodes = format_list(&publisher.unreachable_nodes, 20);
        eprintln!("warning: these nodes get the change from their peers when they return: {nodes}");
    }
    if let Some(error) = &publisher.coverage_error {
        eprintln!("warning: some timelines can still commit with the old secrets, because {error:#}");
    }
    document["version"] = json!(publisher.secrets().version);
    document["unreachable_nodes"] = json!(publisher.unreachable_nodes);
    if cluster.is_json {
        print_json(&document)?;
    }
    publisher.finish_command()
}
