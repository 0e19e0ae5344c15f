//! `vatline node allow-salvage`.

use std::time::{Duration, SystemTime};

use anyhow::ensure;
use humantime::{format_duration, format_rfc3339_seconds};
use vatline_server::SalvagePermit;

use super::node::ConfigOption;
use crate::output::print_line;

const MAX_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// How long the permission lasts, up to 30 days. 0s withdraws it.
    #[arg(long, default_value = "12h", value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub fn run(Arguments { config, duration }: Arguments) -> anyhow::Result<()> {
    ensure!(
        duration <= MAX_DURATION,
        "duration={} exceeds max_duration={}",
        format_duration(duration),
        format_duration(MAX_DURATION)
    );
    let (config, expires_at) = (config.load_config()?, SystemTime::now() + duration);
    SalvagePermit::new(&config).grant_until(expires_at)?;
    let node = config.node_id;
    if duration.is_zero() {
        return print_line(format!("Node {node} serves no data while it reaches no majority."));
    }
    print_line(format!(
        "Until {}, node {node} serves its data to every operator credential that it knows, even without a majority.",
        format_rfc3339_seconds(expires_at)
    ))
}
