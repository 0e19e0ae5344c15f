//! `vatline rotate token` and `convert-tokens`.

use std::io::{self, BufRead, BufWriter, Write};

use anyhow::{Context, ensure};
use serde_json::json;
use vatline_client::{CallKind, CallOptions, format_token};
use vatline_model::Reference;
use vatline_server::ClusterDirectory;
use vatline_value::{KeyRing, TOKEN_PREFIX, Value, parse_token};

use super::{Publisher, Steps, print_result};
use crate::{
    commands::deploy::write_root_token,
    options::{ClusterOptions, explain_error},
    output::print_line,
};

/// Every node keeps the list in memory, and gets it whole with each rotation.
const MAX_REPLACED_TOKEN_COUNT: usize = 10_000;
/// A node tries each accepted key on an invalid token.
const MAX_ACCEPTED_KEY_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct ReplacementArguments {
    /// A token, `root`, or @FILE. A token that was replaced before names the same reference.
    #[arg(value_name = "TOKEN", required = true)]
    targets: Vec<String>,
    #[command(flatten)]
    steps: Steps,
    /// Also revoke the copies of the reference that objects have stored, as `replaceRef` does.
    #[arg(long = "revoke-stored", conflicts_with_all = ["keeps_old", "is_finish"])]
    revokes_stored: bool,
    /// Also revoke every facet of the object.
    #[arg(long = "revoke-facets", requires = "revokes_stored")]
    revokes_facets: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct ConversionArguments {
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn replace_tokens(arguments: ReplacementArguments) -> anyhow::Result<()> {
    let ReplacementArguments { targets, steps, revokes_stored, revokes_facets, cluster } = arguments;
    let tokens = targets.iter().map(|target| cluster.resolve_target(target)).collect::<Result<Vec<_>, _>>()?;
    let mut publisher = Publisher::open(&cluster).await?;
    for (position, token) in (1..).zip(&tokens) {
        let mut keys = publisher.secrets().key_ring.iter_all_keys();
        let is_known = keys.any(|key| key.verify_token(token).is_ok() || key.get_salt(&token.reference).is_some());
        ensure!(is_known, "this cluster has not issued token {position}; nothing was replaced");
        let is_facet = token.reference.get_facet().is_some();
        ensure!(
            !(revokes_stored && is_facet),
            "--revoke-stored needs an object's own token, and token {position} is a facet"
        );
    }
    let mut references: Vec<_> = tokens.iter().map(|token| token.reference).collect();
    if revokes_stored {
        for reference in &mut references {
            *reference = replace_reference(&publisher, &cluster, *reference, revokes_facets).await?;
        }
    } else {
        change_salts(&mut publisher, &references, steps).await?;
    }

    if steps.keeps_old {
        eprintln!("The old tokens work until the same command with --finish.");
    } else {
        eprintln!("The old tokens are refused.");
    }
    let key = publisher.secrets().key_ring.current();
    let tokens: Vec<_> = references.iter().map(|&reference| format_token(&key.issue_token(reference))).collect();
    if !cluster.is_json && !steps.is_finish {
        tokens.iter().try_for_each(print_line)?;
    }
    print_result(&cluster, &publisher, json!({"tokens": tokens}))
}

async fn change_salts(publisher: &mut Publisher, references: &[Reference], steps: Steps) -> anyhow::Result<()> {
    if !steps.is_finish {
        let stage_tokens = |rotation: &mut vatline_server::Rotation| {
            rotation.stage_tokens(references);
            check_limits(&rotation.secrets.key_ring, steps)
        };
        publisher.try_change_secrets(stage_tokens).await?;
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.activate_staged_keys()).await?;
    }
    if !steps.keeps_old {
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.retire_tokens(references)).await?;
    }
    Ok(())
}

fn check_limits(key_ring: &KeyRing, steps: Steps) -> anyhow::Result<()> {
    ensure!(
        key_ring.iter_accepted_keys().all(|key| key.count_salts() <= MAX_REPLACED_TOKEN_COUNT),
        "the cluster key would exceed max_replaced_token_count={MAX_REPLACED_TOKEN_COUNT}: use --revoke-stored, or \
         rotate the cluster key"
    );
    ensure!(
        !steps.keeps_old || key_ring.iter_accepted_keys().count() <= MAX_ACCEPTED_KEY_COUNT,
        "the unfinished rotations would exceed max_accepted_key_count={MAX_ACCEPTED_KEY_COUNT}: see `vatline rotate status`"
    );
    Ok(())
}

/// Runs `replaceRef` in the object, and returns its new own reference.
async fn replace_reference(
    publisher: &Publisher,
    cluster: &ClusterOptions,
    reference: Reference,
    revokes_facets: bool,
) -> anyhow::Result<Reference> {
    let target = publisher.secrets().key_ring.current().issue_token(reference);
    let options = CallOptions { kind: CallKind::ReplaceReference { revokes_facets }, ..CallOptions::default() };
    let result =
        publisher.client.prepare_call(target, "replaceRef", &[], options)?.send().await.map_err(explain_error)?;
    let Some(Value::Token(token)) = result else { anyhow::bail!("the cluster returned no token; repeat the command") };
    if cluster.resolve_target("root").is_ok_and(|root| root.reference.object == reference.object) {
        write_root_token(&cluster.directory, &token)?;
    }
    Ok(token.reference)
}

pub fn convert_tokens(ConversionArguments { cluster }: &ConversionArguments) -> anyhow::Result<()> {
    let key_ring = ClusterDirectory::open(&cluster.directory)?.read_key_ring()?;
    let (mut input, mut output) = (io::stdin().lock(), BufWriter::new(io::stdout().lock()));
    let (mut line, mut counts) = (Vec::new(), ConversionCounts::default());
    while input.read_until(b'\n', &mut line).context("cannot read standard input")? > 0 {
        convert_line(&key_ring, &mut line, &mut counts);
        output.write_all(&line)?;
        line.clear();
    }
    output.flush()?;
    let ConversionCounts { converted, current, invalid } = counts;
    eprintln!("Converted {converted} token(s); {current} were current.");
    ensure!(
        invalid == 0,
        "{invalid} token(s) were copied unchanged: they are replaced, or another cluster has issued them"
    );
    Ok(())
}

#[derive(Debug, Default, PartialEq, Eq)]
struct ConversionCounts {
    converted: u64,
    current: u64,
    invalid: u64,
}

/// A token keeps its length, so it is converted in place. `line` can have any ASCII-compatible encoding.
fn convert_line(key_ring: &KeyRing, line: &mut [u8], counts: &mut ConversionCounts) {
    for word in line.split_mut(|byte| !byte.is_ascii_alphanumeric() && !b"-_".contains(byte)) {
        let Some(start) = word.windows(TOKEN_PREFIX.len()).position(|bytes| bytes == TOKEN_PREFIX.as_bytes()) else {
            continue;
        };
        let Ok(token) = parse_token(&String::from_utf8_lossy(&word[start..])) else { continue };
        match key_ring.convert_token(&token) {
            Ok(converted) if converted == token => counts.current += 1,
            Ok(converted) => {
                word[start..].copy_from_slice(format_token(&converted).as_bytes());
                counts.converted += 1;
            }
            Err(_) => counts.invalid += 1,
        }
    }
}
