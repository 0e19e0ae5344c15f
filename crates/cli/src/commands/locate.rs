//! `vatline locate`.

use vatline_model::TimelineId;

use crate::{
    options::{ClusterOptions, locate_timeline},
    output::{format_list, print_json, print_table},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A token, `root`, @FILE, or the id of a timeline or an object.
    #[arg(value_name = "TOKEN")]
    target: String,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(Arguments { target, cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let timeline = match target.parse() {
        Ok(id) => TimelineId(id),
        Err(_) => cluster.resolve_object(&target)?.timeline,
    };
    let location = locate_timeline(&client, timeline).await?;
    if cluster.is_json {
        return print_json(&location);
    }
    let row = vec![
        location.timeline.to_string(),
        format_list(&location.replicas, usize::MAX),
        location.leader.map_or("none".into(), |leader| leader.to_string()),
        location.moving_to.map_or("-".into(), |nodes| format_list(&nodes, usize::MAX)),
    ];
    print_table(&["TIMELINE", "REPLICAS", "LEADER", "MOVING TO"], [row])
}
