//! `vatline call`, `query`, `watch` and `outcome`. With `--json` they print the documents of the HTTP API.

use std::time::Duration;

use anyhow::Context;
use serde_json::{Value as Json, json};
use vatline_client::{
    CallKind, CallOptions, Client, Error, Outcome, Value, format_token, format_transaction_id, parse_transaction_id,
};
use vatline_model::{ErrorCode, Failure, Token};
use vatline_server::{ApiError, ResultDocument};
use vatline_value::ValueError;

use crate::{
    options::{ClusterOptions, explain_error},
    output::{print_json, print_line, print_stream_line},
    syntax::parse_argument,
};

#[derive(clap::Args)]
pub struct Target {
    /// A token, `root` for the root object, or @FILE for a file that holds a token.
    #[arg(value_name = "TOKEN")]
    token: String,
    /// How long to wait for an answer.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    timeout_ms: u64,
    /// Also present the operator's credential, which a restored cluster requires until `vatline cluster open`.
    #[arg(long = "operator")]
    is_operator: bool,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct QueryArguments {
    #[command(flatten)]
    target: Target,
    method: String,
    /// JSON, JSON5 such as "{title: 'Amen'}", a token, 12n or undefined. Any other text is a string.
    #[arg(allow_negative_numbers = true)]
    arguments: Vec<String>,
}

#[derive(clap::Args)]
pub struct CallArguments {
    #[command(flatten)]
    invocation: QueryArguments,
    /// An idempotency key: a repeat with the same key returns the first answer and has no effect.
    #[arg(long)]
    id: Option<String>,
}

#[derive(clap::Args)]
pub struct WatchArguments {
    #[command(flatten)]
    invocation: QueryArguments,
    /// Exit after this many results.
    #[arg(long = "count", value_name = "COUNT")]
    result_count: Option<u64>,
}

#[derive(clap::Args)]
pub struct OutcomeArguments {
    #[command(flatten)]
    target: Target,
    /// The call's idempotency key, or the id that it was assigned.
    id: String,
}

impl Target {
    pub fn resolve(&self) -> anyhow::Result<(Client, Token)> {
        let client =
            if self.is_operator { self.cluster.create_operator_client() } else { self.cluster.create_client() };
        Ok((client?.with_timeout(Duration::from_millis(self.timeout_ms)), self.cluster.resolve_target(&self.token)?))
    }

    /// Runs the steps before a request is sent. With `--json`, their error has a document too, as in the HTTP API.
    fn prepare_request<T>(&self, prepare: impl FnOnce(Client, Token) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let error = match self.resolve().and_then(|(client, token)| prepare(client, token)) {
            Err(error) if self.cluster.is_json => error,
            result => return result,
        };
        let code = error.downcast_ref().map(ValueError::code).or(error.downcast_ref().map(Error::code));
        let failure = Failure::new(code.unwrap_or(ErrorCode::InvalidRequest), format!("{error:#}"));
        print_line(ApiError::from(failure).into_document())?;
        Err(error)
    }

    fn report_error(&self, error: Error, id: Option<String>) -> anyhow::Result<()> {
        if self.cluster.is_json {
            print_json(&ApiError::from_client_error(error.clone(), || id).into_document())?;
        }
        Err(explain_error(error))
    }
}

pub fn parse_arguments(texts: &[String]) -> anyhow::Result<Vec<Value>> {
    (1..).zip(texts).map(|(number, text)| parse_argument(text).with_context(|| format!("argument {number}"))).collect()
}

/// A reference is printed as its bare token, so that a shell can capture it.
fn format_result(encoded: &[u8], format_document: fn(&Json) -> serde_json::Result<String>) -> anyhow::Result<String> {
    let result = Value::decode(encoded)?;
    Ok(match result.as_token() {
        Some(token) => format_token(&token),
        None if result == Value::Undefined => format_document(&json!(null))?,
        None => format_document(&result.to_json())?,
    })
}

pub async fn run_call(CallArguments { invocation, id }: CallArguments) -> anyhow::Result<()> {
    let QueryArguments { target, method, arguments } = invocation;
    let mut call = target.prepare_request(|client, token| {
        let id = id.as_deref().map(parse_transaction_id).transpose()?;
        let options = CallOptions { id, kind: CallKind::Retained, timeout: None };
        Ok(client.prepare_call(token, &method, &parse_arguments(&arguments)?, options)?)
    })?;
    let id = format_transaction_id(call.id());
    match call.send_encoded().await {
        Ok(result) if target.cluster.is_json => {
            print_json(&ResultDocument { id: Some(id), result, is_undefined_tagged: false })
        }
        Ok(Some(result)) => print_line(format_result(&result, serde_json::to_string_pretty)?),
        Ok(None) => {
            eprintln!("The call committed earlier, and its result has expired.");
            Ok(())
        }
        Err(error) => target.report_error(error, Some(id)),
    }
}

pub async fn run_query(QueryArguments { target, method, arguments }: QueryArguments) -> anyhow::Result<()> {
    let (client, token, arguments) =
        target.prepare_request(|client, token| Ok((client, token, parse_arguments(&arguments)?)))?;
    match client.query_encoded(token, &method, &arguments).await {
        Ok(result) if target.cluster.is_json => {
            print_json(&ResultDocument { id: None, result: Some(result), is_undefined_tagged: false })
        }
        Ok(result) => print_line(format_result(&result, serde_json::to_string_pretty)?),
        Err(error) => target.report_error(error, None),
    }
}

pub async fn run_watch(WatchArguments { invocation, result_count }: WatchArguments) -> anyhow::Result<()> {
    let QueryArguments { target, method, arguments } = invocation;
    let mut watch =
        target.prepare_request(|client, token| Ok(client.watch(token, &method, &parse_arguments(&arguments)?)?))?;
    for _ in 0..result_count.unwrap_or(u64::MAX) {
        match watch.next_encoded_result().await {
            Ok(result) if target.cluster.is_json => print_stream_line(serde_json::to_string(&ResultDocument {
                id: None,
                result: Some(result),
                is_undefined_tagged: false,
            })?)?,
            Ok(result) => print_stream_line(format_result(&result, serde_json::to_string)?)?,
            Err(error) => {
                if target.cluster.is_json {
                    print_line(ApiError::from_client_error(error.clone(), || None).into_document())?;
                }
                return Err(explain_error(error));
            }
        }
    }
    Ok(())
}

pub async fn run_outcome(OutcomeArguments { target, id }: OutcomeArguments) -> anyhow::Result<()> {
    let (client, token, parsed_id) =
        target.prepare_request(|client, token| Ok((client, token, parse_transaction_id(&id)?)))?;
    let outcome = match client.get_outcome(token, &parsed_id).await {
        Ok(Outcome::Committed) => "committed",
        Ok(Outcome::Aborted) => "aborted",
        Err(Error::Aborted(failure)) => return target.report_error(Error::Refused(failure), None),
        Err(error) => return target.report_error(error, Some(id)),
    };
    if target.cluster.is_json { print_json(&json!({"outcome": outcome, "id": id})) } else { print_line(outcome) }
}
