//! `vatline rotate status`.

use serde_json::json;
use vatline_model::admin::{
    AdminRequest,
    server::{SecretsReport, ServerRequest},
};
use vatline_server::{ClusterDirectory, Rotation};

use crate::{
    options::{ClusterOptions, ask_nodes, list_host_ids},
    output::{print_json, print_line, print_table},
};

pub async fn print_status(cluster: &ClusterOptions) -> anyhow::Result<()> {
    let secrets = Rotation::load(&ClusterDirectory::open(&cluster.directory)?)?.secrets;
    let rotations = [
        ("cluster-key", secrets.key_ring.accepts_several_secrets()),
        ("certificates", secrets.authority_certificates.len() > 1),
        ("operator-credential", secrets.operator_digests.len() > 1),
    ];
    let references = secrets.key_ring.list_unfinished_replacements();
    let unfinished: Vec<_> = (rotations.iter().filter(|(_, is_unfinished)| *is_unfinished))
        .map(|(name, _)| name.to_string())
        .chain(references.iter().map(|reference| format!("token of {}/{}", reference.timeline, reference.object)))
        .collect();

    let client = cluster.create_operator_client()?;
    let build_request = |node| (node, AdminRequest::Server(ServerRequest::GetSecretsReport));
    let replies =
        ask_nodes::<SecretsReport>(&client, list_host_ids(&client).await?.into_iter().map(build_request)).await;
    let describe_node = |(node, reply): (_, Result<SecretsReport, _>)| {
        let report = reply.as_ref().ok();
        json!({
            "id": node,
            "version": report.map(|report| report.version),
            "has_current_certificate": report.map(|report| report.has_current_certificate),
            "earlier_token_requests_total": report.map(|report| report.earlier_token_requests_total),
        })
    };
    let nodes: Vec<_> = replies.into_iter().map(describe_node).collect();
    if cluster.is_json {
        return print_json(&json!({"version": secrets.version, "unfinished": unfinished, "nodes": nodes}));
    }
    let summary = if unfinished.is_empty() { "none".into() } else { unfinished.join(", ") };
    print_line(format_args!("Version {}. Unfinished rotations: {summary}\n", secrets.version))?;
    let format_cell = |cell: &serde_json::Value| if cell.is_null() { "-".into() } else { cell.to_string() };
    let rows = nodes.iter().filter_map(|node| Some(node.as_object()?.values().map(format_cell).collect()));
    print_table(&["NODE", "VERSION", "CURRENT CERTIFICATE", "REQUESTS WITH OLD TOKENS"], rows)
}
