//! `vatline inspect`.

use serde_json::Value as Json;
use vatline_client::Destination;
use vatline_model::admin::{
    AdminRequest,
    transaction::{EntryPage, TransactionRequest},
};

use crate::{
    options::{ClusterOptions, explain_error},
    output::{escape_control_characters, print_json, print_line, print_table},
    syntax::parse_argument,
};

/// A longer value is cut in the table.
const MAX_VALUE_CHARACTERS: usize = 400;

#[derive(clap::Args)]
pub struct Arguments {
    /// A token, `root`, @FILE, or the id of an object: TIMELINE/OBJECT.
    #[arg(value_name = "TOKEN")]
    target: String,
    /// List up to 50 entries of the PersistentMap or PersistentList in this field.
    #[arg(value_name = "FIELD")]
    field: Option<String>,
    /// Start at this key or index, written like an argument of `call`.
    #[arg(long, value_name = "KEY", requires = "field", allow_hyphen_values = true)]
    start: Option<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(Arguments { target, field, start, cluster }: Arguments) -> anyhow::Result<()> {
    let client = cluster.create_operator_client()?;
    let target = cluster.resolve_object(&target)?;
    let start = start.as_deref().map(parse_argument).transpose()?.unwrap_or_default().encode()?;
    let entries = field.map(|field| EntryPage { field, start });
    let request = AdminRequest::Transaction(TransactionRequest::Inspect { target, entries });
    let object: Json =
        client.send_admin_request(Destination::Leader(target.timeline), &request).await.map_err(explain_error)?;
    if cluster.is_json {
        return print_json(&object);
    }
    if let Some(entries) = object["entries"].as_array() {
        print_table(
            &["KEY", "VALUE"],
            entries.iter().map(|entry| vec![entry[0].to_string(), format_value(&entry[1])]),
        )?;
        if object.get("next").is_some() {
            let key = escape_control_characters(&object["next"].to_string());
            eprintln!("More entries follow. Continue with --start and the key {key}.");
        }
        return Ok(());
    }
    let class_name = escape_control_characters(object["class"].as_str().unwrap_or("Object"));
    print_line(format_args!("{class_name} {}/{}\n", target.timeline, target.object))?;
    let fields = object["fields"].as_object().into_iter().flatten();
    print_table(&["FIELD", "VALUE"], fields.map(|(name, value)| vec![name.clone(), format_value(value)]))
}

pub fn format_value(value: &Json) -> String {
    let text = value["$ref"].as_str().map_or_else(|| value.to_string(), str::to_owned);
    match text.char_indices().nth(MAX_VALUE_CHARACTERS) {
        Some((index, _)) => format!("{}... ({} bytes; see --json)", &text[..index], text.len()),
        None => text,
    }
}
