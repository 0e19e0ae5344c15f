//! `vatline timeline move`.

use vatline_client::Destination;
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location, Progress},
    },
};

use crate::{
    options::{ClusterOptions, locate_timeline},
    output::{format_list, print_json, print_line},
    progress::{allocate_request_id, wait_for_moves},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_name = "ID")]
    timeline: u32,
    /// The nodes that will have the replicas: 3 or 5, or as many as now. The first is the preferred leader.
    #[arg(long = "to", value_name = "NODE,NODE,NODE", value_delimiter = ',', required = true)]
    nodes: Vec<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(Arguments { timeline, nodes, cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let timeline = TimelineId(timeline);
    let replicas: Vec<_> = nodes.iter().copied().map(NodeId).collect();
    let id = allocate_request_id(&client).await?;
    let mut request = AdminRequest::Directory(DirectoryRequest::StartMove { id, timeline, replicas: replicas.clone() });
    let is_awaited = |location: &Location| location.timeline == timeline;
    wait_for_moves(&client, &format!("moving timeline {timeline}"), is_awaited, async || {
        let progress: Progress = client.send_admin_request(Destination::AnyNode, &request).await?;
        request = AdminRequest::Directory(DirectoryRequest::CheckMove { timeline, replicas: replicas.clone() });
        Ok(progress.remaining_timeline_count)
    })
    .await?;
    if cluster.is_json {
        print_json(&locate_timeline(&client, timeline).await?)
    } else {
        print_line(format!("Timeline {timeline} is on nodes {}.", format_list(&nodes, usize::MAX)))
    }
}
