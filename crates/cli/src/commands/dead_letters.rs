//! `vatline dead-letters`.

use anyhow::{anyhow, bail};
use serde_json::json;
use vatline_client::{Destination, Error};
use vatline_model::{
    TimelineId,
    admin::{
        AdminRequest,
        transaction::{DeadLetterSelection, TransactionRequest},
    },
};

use super::inspect::format_value;
use vatline_value::redact_tokens;

use crate::{
    options::{ClusterOptions, NODE_TIMEOUT, explain_error},
    output::{format_wall_time, print_json, print_line, print_table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List dead letters, in the order in which they were sent.
    List(ListArguments),
    /// Send a dead letter to its receiver again.
    Retry(ResolveArguments),
    /// Delete a dead letter.
    Discard(ResolveArguments),
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// List only those of this timeline.
    #[arg(long, value_name = "ID")]
    timeline: Option<u32>,
    /// List only those whose id, object, method, arguments or error contain this text.
    #[arg(long, value_name = "TEXT")]
    filter: Option<String>,
    /// Start after the dead letter with this id.
    #[arg(long = "after", value_name = "ID")]
    after_id: Option<String>,
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct ResolveArguments {
    /// The TIMELINE column of `list`.
    timeline: u32,
    /// The ID column of `list`.
    id: String,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::List(arguments) => list_dead_letters(arguments).await,
        Command::Retry(arguments) => resolve_dead_letter(arguments, false).await,
        Command::Discard(arguments) => resolve_dead_letter(arguments, true).await,
    }
}

async fn list_dead_letters(
    ListArguments { timeline, filter, after_id, limit, cluster }: ListArguments,
) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let mut selection =
        DeadLetterSelection { timeline: timeline.map(TimelineId), filter: filter.unwrap_or_default(), after_id, limit };
    let mut letters = Vec::new();
    loop {
        let page = client.with_timeout(NODE_TIMEOUT).list_dead_letters(&selection).await.map_err(explain_error)?;
        if let Some(timeline) = page.missing_timeline {
            bail!(
                "the list would be incomplete: no leader of timeline {timeline} answered; try again, or pass --timeline"
            );
        }
        selection.limit -= page.letters.len();
        selection.after_id = page.next_after_id;
        letters.extend(page.letters);
        if selection.limit == 0 || selection.after_id.is_none() {
            break;
        }
    }

    let documents = Vec::from_iter(letters.iter().map(vatline_value::describe_dead_letter).map(redact_strings));
    if cluster.is_json {
        print_json(&documents)?;
    } else if letters.is_empty() {
        print_line(if selection.filter.is_empty() { "There are no dead letters." } else { "No dead letter matches." })?;
    } else {
        let rows = letters.into_iter().zip(documents).map(|(letter, document)| {
            let arguments = Some(&document["arguments"]).filter(|arguments| !arguments.is_null());
            vec![
                letter.timeline.to_string(),
                letter.id,
                format_wall_time(letter.wall_time_ms),
                format!("{}/{}", letter.timeline, letter.object),
                redact_tokens(&letter.method),
                arguments.map_or("(too large)".into(), format_value),
                letter.failure.to_string(),
            ]
        });
        print_table(&["TIMELINE", "ID", "TIME", "OBJECT", "METHOD", "ARGUMENTS", "ERROR"], rows)?;
    }
    selection.after_id.iter().for_each(|id| eprintln!("More may follow. Continue with --after {id}"));
    Ok(())
}

/// Hides the tokens that an application has passed as text.
fn redact_strings(document: serde_json::Value) -> serde_json::Value {
    serde_json::from_str(&redact_tokens(&document.to_string())).expect("the redaction keeps JSON valid")
}

async fn resolve_dead_letter(arguments: ResolveArguments, is_discarded: bool) -> anyhow::Result<()> {
    let ResolveArguments { timeline, id, cluster } = arguments;
    let timeline = TimelineId(timeline);
    let request = TransactionRequest::ResolveDeadLetter { timeline, id: id.clone(), is_discarded };
    let _: serde_json::Value = (cluster.create_operator_client()?)
        .send_admin_request(Destination::Leader(timeline), &AdminRequest::Transaction(request))
        .await
        .map_err(|error| match error {
            Error::Timeout { .. } => anyhow!("{error}\nThe request may have taken effect. If it has, `vatline dead-letters list --timeline {timeline}` no longer has the letter."),
            error => explain_error(error),
        })?;
    if cluster.is_json {
        return print_json(&json!({"timeline": timeline, "id": id, "is_discarded": is_discarded}));
    }
    print_line(if is_discarded { "Discarded." } else { "Sent again. If it fails again, it is listed under a new id." })
}
