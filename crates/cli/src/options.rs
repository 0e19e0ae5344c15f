//! The options of the commands that reach a cluster, and the requests that they share.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use vatline_client::{CLIENT_CONFIG_FILE, Client, ClientConfig, Destination, Error, OPERATOR_CREDENTIAL_FILE};
use vatline_model::{
    ClassId, ErrorCode, NodeId, Reference, TimelineId, Token, TransactionId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location},
    },
};
use vatline_server::read_text_file;

use crate::{output::escape_control_characters, syntax::parse_reference};

/// The file in the cluster directory in which `deploy` keeps the root's token.
pub const ROOT_TOKEN_FILE: &str = "root.token";
/// How long a request to all nodes waits for one of them.
pub const NODE_TIMEOUT: Duration = Duration::from_secs(3);

/// The options of every command that reaches a cluster.
#[derive(Clone, clap::Args)]
pub struct ClusterOptions {
    /// The directory that holds cluster.json and the operator's credentials.
    #[arg(long = "cluster", env = "VATLINE_CLUSTER", value_name = "DIRECTORY", default_value = ".vatline/cluster")]
    pub directory: PathBuf,
    /// Print one JSON document on standard output.
    #[arg(long = "json")]
    pub is_json: bool,
}

impl ClusterOptions {
    pub fn load_client_config(&self) -> anyhow::Result<ClientConfig> {
        ensure!(
            self.directory.join(CLIENT_CONFIG_FILE).exists(),
            "{} has no {CLIENT_CONFIG_FILE}: name a cluster's directory with --cluster or VATLINE_CLUSTER, or create a \
             cluster with `vatline cluster start --nodes 3`",
            self.directory.display()
        );
        Ok(ClientConfig::load(&self.directory)?)
    }

    /// Creates a client for calls and queries. It connects when it is first used.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(ClientConfig { operator_credential: None, ..self.load_client_config()? })?)
    }

    pub fn create_operator_client(&self) -> anyhow::Result<Client> {
        let config = self.load_client_config()?;
        let path = self.directory.join(OPERATOR_CREDENTIAL_FILE);
        ensure!(config.operator_credential.is_some(), "this command needs the credential in {}", path.display());
        Ok(Client::new(config)?)
    }

    /// Like [`Self::resolve_target`], for an operator's request. It also takes the id of an object, as `TIMELINE/OBJECT` or
    /// as the `Class(TIMELINE/OBJECT)` of an error message, and then returns a reference without a class.
    pub fn resolve_object(&self, text: &str) -> anyhow::Result<Reference> {
        let Some((timeline, object)) = text.split_once('/').filter(|_| !text.starts_with('@')) else {
            return Ok(self.resolve_target(text)?.reference);
        };
        let timeline =
            timeline.rsplit(['(', ' ']).next().unwrap_or_default().parse().context("expected TIMELINE/OBJECT")?;
        let object = object.trim_end_matches([')', ':']).parse()?;
        Ok(Reference { timeline: TimelineId(timeline), object, class: ClassId::default(), facet: None })
    }

    /// Parses a command's `TOKEN`: a token, `{"$ref": ...}`, `@FILE`, or `root`.
    pub fn resolve_target(&self, text: &str) -> anyhow::Result<Token> {
        if text == "root" {
            let token = read_text_file(&self.directory.join(ROOT_TOKEN_FILE));
            return parse_reference(&token.context("`root` is known only after `vatline deploy` with this directory")?);
        }
        match text.strip_prefix('@') {
            Some(path) => parse_reference(&read_text_file(path.as_ref())?),
            None => parse_reference(text),
        }
    }
}

/// Converts a client's error into one that says what to do next.
pub fn explain_error(error: Error) -> anyhow::Error {
    let hint = match (&error, error.code()) {
        (Error::Unresolved(_), ErrorCode::InvalidReference) => {
            "\nCheck the token. If it was replaced, repeat the call with the new one and the same --id."
        }
        (Error::Timeout { id: Some(_), .. } | Error::Unresolved(_), _) => {
            "\nRepeat the call with that --id, or run `vatline outcome TOKEN ID`."
        }
        (Error::Timeout { .. }, _) | (_, ErrorCode::TimelineUnavailable) => {
            "\nRun `vatline status`. `vatline cluster start` restarts the stopped nodes of a local cluster."
        }
        (_, ErrorCode::Overloaded) => "\nTry again later.",
        (_, ErrorCode::InvalidArgument) => "\nArguments are read as JSON if possible: write '\"42\"' for the string.",
        (_, ErrorCode::InvalidReference) => "\nCheck that the token is complete, and that --cluster names its cluster.",
        _ => "",
    };
    let mut details = String::new();
    // The session ends with this process.
    if let Error::Timeout { id: Some(id @ TransactionId::Numbered { .. }), .. } = &error {
        details = format!(" with id={}", vatline_value::format_transaction_id(id));
    }
    if let Error::Aborted(failure) = &error {
        details.extend(failure.thrown.iter().map(|thrown| format!("\n    name: {}", thrown.name)));
        details.extend(vatline_value::decode_error_data(failure).map(|data| format!("\n    data: {}", data.to_json())));
        details.extend(failure.stack.iter().map(|stack| format!("\n{}", stack.trim_end())));
    }
    anyhow!(escape_control_characters(&format!("{error}{details}{hint}")))
}

pub async fn ask_directory<Reply: DeserializeOwned>(
    client: &Client,
    request: DirectoryRequest,
) -> anyhow::Result<Reply> {
    client.send_admin_request(Destination::AnyNode, &AdminRequest::Directory(request)).await.map_err(explain_error)
}

/// Returns the shards of the members that have not been removed. It warns if the directory does not confirm them.
pub async fn list_node_ids(client: &Client) -> anyhow::Result<Vec<NodeId>> {
    let members = client.list_members().await.map_err(explain_error)?;
    if !members.is_confirmed {
        eprintln!(
            "warning: the directory does not answer, so any node that node {} does not know is omitted",
            members.map_node
        );
    }
    Ok(members.list_node_ids())
}

/// Like [`list_node_ids`], with one id for each process.
pub async fn list_host_ids(client: &Client) -> anyhow::Result<Vec<NodeId>> {
    Ok(list_node_ids(client).await?.into_iter().filter(|node| node.shard_index() == 0).collect())
}

/// Returns hosts. It warns if neither the timeline nor the directory confirms the location.
pub async fn locate_timeline(client: &Client, timeline: TimelineId) -> anyhow::Result<Location> {
    let (location, is_confirmed) = client.locate_timeline(timeline).await.map_err(explain_error)?;
    if !is_confirmed {
        eprintln!("warning: neither timeline {timeline} nor the directory answers, so these replicas may be outdated");
    }
    Ok(location.without_shards())
}

/// Sends each request to its node, and waits at most `NODE_TIMEOUT` for each reply.
pub async fn ask_nodes<Reply: DeserializeOwned>(
    client: &Client,
    requests: impl IntoIterator<Item = (NodeId, AdminRequest)>,
) -> Vec<(NodeId, Result<Reply, Error>)> {
    client.with_timeout(NODE_TIMEOUT).send_admin_requests(requests).await
}
