//! `vatline record`.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use chrono::DateTime;
use vatline_client::{Client, RecordedTurn};
use vatline_model::{
    TimelineId, Timestamp,
    admin::record::{Change, ChangeAction, JsonText, TurnFilter, TurnKind},
};

use crate::{
    options::{ClusterOptions, explain_error},
    output::{escape_control_characters, format_list, print_line, print_stream_line},
};

const PAGE_TURN_COUNT: usize = 64;
/// A longer value is cut unless the output is JSON.
const MAX_VALUE_CHARACTERS: usize = 400;

#[derive(clap::Args)]
pub struct Arguments {
    /// The transactions that called or changed this object: a token, `root`, @FILE, or TIMELINE/OBJECT.
    #[arg(value_name = "OBJECT", required_unless_present = "id")]
    target: Option<String>,
    /// The call with this idempotency key or assigned id.
    #[arg(long)]
    id: Option<String>,
    /// The earliest time: RFC 3339, a date in UTC, or an age such as 90m.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// The latest time, in the same forms.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    let time = match DateTime::parse_from_rfc3339(text).or_else(|_| format!("{text}T00:00:00Z").parse()) {
        Ok(time) => time.into(),
        Err(_) => {
            let age = humantime::parse_duration(text).context("expected 2027-01-31T12:00:00Z, 2027-01-31 or 90m")?;
            SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH)
        }
    };
    Ok(Timestamp(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().try_into().unwrap_or(u64::MAX)))
}

pub async fn run(Arguments { target, id, since, until, cluster }: Arguments) -> anyhow::Result<()> {
    ensure!(until.is_none() || since <= until, "--since must not be after --until");
    let client = cluster.create_operator_client()?;
    let target = target.map(|text| cluster.resolve_object(&text)).transpose()?;
    let (timeline, object) = target.map(|target| (target.timeline, target.object)).unzip();
    let filter = TurnFilter { object, since, until, ..TurnFilter::default() };
    let mut printer = Printer { client: &client, is_json: cluster.is_json, count: 0, incomplete_count: 0 };
    let result = match (id, timeline) {
        (Some(id), _) => printer.print_calls(&id, timeline, filter).await,
        (None, timeline) => printer.print_history(timeline.expect("clap requires one of them"), filter).await,
    };
    if cluster.is_json {
        print_line(if printer.count == 0 { "[]" } else { "]" })?;
    }
    result?;
    ensure!(
        printer.incomplete_count == 0,
        "{} of the transactions lack a timeline's turn, or have one that no leader has verified",
        printer.incomplete_count
    );
    Ok(())
}

struct Printer<'a> {
    client: &'a Client,
    is_json: bool,
    count: usize,
    incomplete_count: usize,
}

impl Printer<'_> {
    async fn print_calls(&mut self, id: &str, timeline: Option<TimelineId>, filter: TurnFilter) -> anyhow::Result<()> {
        let matches = self.client.find_calls(id, timeline, filter).await.map_err(explain_error)?;
        if !matches.unreachable_nodes.is_empty() {
            let nodes: Vec<_> = vatline_model::NodeId::list_hosts(&matches.unreachable_nodes);
            eprintln!("warning: these nodes were not searched: {}", format_list(&nodes, 12));
        }
        if let Some(error) = matches.outage {
            self.print_transactions(matches.turns).await?;
            return Err(explain_error(error).context("the list may be incomplete"));
        }
        let scope = if timeline.is_some() {
            " in the object's vat; omit the object to find a call that changed it from another"
        } else {
            ""
        };
        ensure!(
            !matches.turns.is_empty(),
            "the record has no call with this id{scope}. `vatline status` shows how far back it reaches, and `vatline outcome` \
             knows whether an older call committed"
        );
        self.print_transactions(matches.turns).await
    }

    async fn print_history(&mut self, timeline: TimelineId, filter: TurnFilter) -> anyhow::Result<()> {
        let has_start = filter.since.is_some();
        let mut scan = self.client.scan_timeline(timeline, 1, filter);
        loop {
            match scan.read_turns(PAGE_TURN_COUNT).await.map_err(explain_error)? {
                turns if turns.is_empty() => break,
                turns => self.print_transactions(turns).await?,
            }
        }
        let gaps: Vec<_> = scan.gaps.iter().map(|gap| format!("{} to {}", gap.start(), gap.end())).collect();
        let message =
            format!("no reachable node or archive has the turns {} of timeline={timeline}", format_list(&gaps, 12));
        if let Some(error) = scan.outage {
            return Err(explain_error(error).context(format!("the list may be incomplete: {message}")));
        }
        match &scan.gaps[..] {
            [] if self.count == 0 => eprintln!("No transaction called or changed the object in this period."),
            [] => {}
            [gap] if *gap.start() == 1 && !has_start => eprintln!("note: {message}"),
            _ => bail!("the list may be incomplete: {message}"),
        }
        Ok(())
    }

    async fn print_transactions(&mut self, turns: Vec<RecordedTurn>) -> anyhow::Result<()> {
        for transaction in self.client.complete_transactions(turns).await {
            if self.is_json {
                print_stream_line(format!(
                    "{}{}",
                    if self.count == 0 { '[' } else { ',' },
                    serde_json::to_string(&transaction)?
                ))?;
            } else {
                print_stream_line(format_transaction(&transaction))?;
            }
            self.count += 1;
            self.incomplete_count +=
                usize::from(transaction.is_unverified || !transaction.missing_timelines.is_empty());
        }
        Ok(())
    }
}

fn format_transaction(transaction: &RecordedTurn) -> String {
    let RecordedTurn { time, root, object, method, participants, missing_timelines, .. } = transaction;
    let operation = match transaction.kind {
        Some(TurnKind::CreateRoot) => "(deploy)",
        Some(TurnKind::Upgrade) => "(upgrade)",
        Some(TurnKind::ReplaceReference) => "(replacement of the reference)",
        _ => method,
    };
    let outcome = match transaction.error {
        _ if transaction.is_unverified => "unverified".into(),
        Some(code) => format!("aborted: {code}"),
        None => "committed".into(),
    };
    let mut lines = vec![format!("{time}  {root}/{object}  {operation}  {outcome}")];
    let facts = [
        ("id", transaction.id.clone()),
        ("facet", transaction.facet.clone()),
        ("message from", transaction.source.map(|source| format!("timeline {source}"))),
        ("arguments", transaction.arguments.as_ref().map(format_value)),
        ("result", transaction.result.as_ref().map(format_value)),
        ("error", transaction.failure.as_ref().map(format_value)),
        ("participants", (!participants.is_empty()).then(|| format_list(participants, 100))),
        ("not readable", (!missing_timelines.is_empty()).then(|| format_list(missing_timelines, 100))),
        ("truncated", transaction.is_truncated.then(|| "the record does not have all values".into())),
    ];
    lines.extend(facts.into_iter().filter_map(|(name, text)| Some(format!("  {name:13} {}", text?))));
    for changes in transaction.changes.chunk_by(|first, second| first.object == second.object) {
        let Change { timeline, object, class, .. } = &changes[0];
        lines.push(format!("  {} {timeline}/{object}", class.as_deref().unwrap_or("Object")));
        lines.extend(changes.iter().map(|change| format!("    {}", format_change(change))));
    }
    // A name with a line break must not look like a further change.
    lines.iter().map(|line| escape_control_characters(line).replace('\n', "\\n") + "\n").collect()
}

fn format_change(Change { action, field, source_field, key, value, previous, .. }: &Change) -> String {
    let key = key.as_ref().map(|key| format!("[{}]", format_value(key)));
    let name = field.clone().unwrap_or_default() + &key.unwrap_or_default();
    let previous = previous.as_ref().map(|previous| format!("  (was {})", format_value(previous))).unwrap_or_default();
    match action {
        ChangeAction::Create => "created".into(),
        ChangeAction::Destroy => "destroyed".into(),
        ChangeAction::CreateFacet => "facet created".into(),
        ChangeAction::RevokeFacet => "facet revoked".into(),
        ChangeAction::ReplaceReference => "reference replaced".into(),
        ChangeAction::RevokeAllFacets => "all facets revoked".into(),
        ChangeAction::Move => format!("{name} = the collection of {}", source_field.as_deref().unwrap_or_default()),
        ChangeAction::NewMap => format!("{name} = new PersistentMap{previous}"),
        ChangeAction::NewList => format!("{name} = new PersistentList{previous}"),
        ChangeAction::Delete => format!("{name} deleted{previous}"),
        ChangeAction::Set => format!("{name} = {}{previous}", value.as_ref().map_or("...".into(), format_value)),
    }
}

fn format_value(value: &JsonText) -> String {
    let text = value.get();
    match text.char_indices().nth(MAX_VALUE_CHARACTERS) {
        Some((index, _)) => format!("{}... ({} bytes; see --json)", &text[..index], text.len()),
        None => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_deploy_is_not_labeled_as_a_creation() {
        let json = r#"{"time": "12:00", "root": 1, "object": "ab", "kind": "create_root"}"#;
        assert_eq!(format_transaction(&serde_json::from_str(json).unwrap()), "12:00  1/ab  (deploy)  committed\n");
    }
}
