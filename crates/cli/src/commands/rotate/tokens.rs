//! `vatline rotate token`.

use anyhow::{Context, ensure};
use serde_json::json;
use vatline_client::{CallKind, CallOptions, Destination, format_token};
use vatline_model::{
    ErrorCode, Reference, Revision, Token,
    admin::{AdminRequest, transaction::TransactionRequest},
};
use vatline_value::{KeyRing, Value};

use super::{Publisher, RotationOptions, Steps, finish_command, print_effect};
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
    options: RotationOptions,
}

pub async fn replace_tokens(arguments: ReplacementArguments) -> anyhow::Result<()> {
    let ReplacementArguments { targets, steps, revokes_stored, revokes_facets, options } = arguments;
    let cluster = &options.cluster;
    let mut tokens = targets.iter().map(|target| cluster.resolve_target(target)).collect::<Result<Vec<_>, _>>()?;
    let objects: Vec<_> = tokens.iter().map(|token| token.reference.object.to_string()).collect();
    let mut publisher = Publisher::open(&options, format!("token {steps:?} {targets:?} {objects:?}")).await?;
    for (position, token) in (1..).zip(&tokens) {
        let mut keys = publisher.secrets().key_ring.iter_all_keys();
        let is_known = keys.any(|key| key.verify_token(token).is_ok() || key.get_salt(&token.reference).is_some());
        ensure!(is_known, "this cluster has not issued token {position}; nothing was replaced");
        ensure!(
            !(revokes_stored && is_facet(&publisher, token.reference).await?),
            "--revoke-stored needs an object's own token, and token {position} is a facet"
        );
    }
    if steps.is_finish {
        check_replacements(&publisher, &tokens)?;
    } else if !revokes_stored {
        resolve_revisions(&publisher, &options, &targets, &mut tokens).await?;
    }
    let mut references: Vec<_> = tokens.iter().map(|token| token.reference).collect();
    if revokes_stored {
        crate::revocations::write_revocation_marker(&cluster.directory)?;
        for reference in &mut references {
            *reference = replace_reference(&publisher, cluster, *reference, revokes_facets).await?;
        }
    } else {
        change_salts(&mut publisher, &tokens, steps).await?;
    }

    if steps.keeps_old {
        eprintln!("The old tokens work until the same command with --finish.");
    } else {
        print_effect(&publisher, "The old tokens are refused");
    }
    let key = publisher.secrets().key_ring.current();
    let tokens: Vec<_> = references.iter().map(|&reference| format_token(&key.issue_token(reference))).collect();
    if !cluster.is_json && !steps.is_finish {
        tokens.iter().try_for_each(print_line)?;
    }
    finish_command(cluster, publisher, json!({"tokens": tokens}))
}

/// Fails if `--finish` has nothing to refuse for one of `tokens`, and that token works.
fn check_replacements(publisher: &Publisher, tokens: &[Token]) -> anyhow::Result<()> {
    let key_ring = &publisher.secrets().key_ring;
    let unfinished = key_ring.list_unfinished_replacements();
    for (position, token) in (1..).zip(tokens) {
        let is_accepted = key_ring.iter_accepted_keys().any(|key| key.verify_token(token).is_ok());
        ensure!(
            publisher.is_resumed || !is_accepted || unfinished.binary_search(&token.reference).is_ok(),
            "token {position} still works, and has no unfinished replacement; nothing was refused. To replace it, run \
             the command without --finish"
        );
    }
    Ok(())
}

/// Fails if `replaceRef` has revoked one of `tokens`, since replacing it would leave the object's live token working.
/// The target `root` names the live token, so it is updated instead, along with its file.
async fn resolve_revisions(
    publisher: &Publisher,
    options: &RotationOptions,
    targets: &[String],
    tokens: &mut [Token],
) -> anyhow::Result<()> {
    for ((position, target), token) in (1..).zip(targets).zip(tokens) {
        let result = fetch_live_reference(publisher, token.reference).await.map(|live| live.unwrap_or(token.reference));
        let reference =
            match result.with_context(|| format!("cannot tell whether replaceRef has revoked token {position}")) {
                Err(error) if options.is_forced => {
                    eprintln!("warning: {error:#}");
                    continue;
                }
                result => result?,
            };
        if reference != token.reference {
            ensure!(
                target == "root",
                "replaceRef has already revoked token {position}; nothing was replaced. Name the object's current \
                 token, or revoke that with --revoke-stored"
            );
            *token = publisher.secrets().key_ring.current().issue_token(reference);
            write_root_token(&options.cluster.directory, token)?;
        }
    }
    Ok(())
}

/// Only the object can tell a few facets of release 0.2.0 from its own references.
async fn is_facet(publisher: &Publisher, reference: Reference) -> anyhow::Result<bool> {
    if reference.facet.is_none_or(|facet| facet.has_nonce()) {
        return Ok(false);
    }
    Ok(fetch_live_reference(publisher, reference).await?.is_none())
}

/// Returns the current own reference of the object, or `None` for a facet. That of a destroyed object is returned as it is.
async fn fetch_live_reference(publisher: &Publisher, target: Reference) -> anyhow::Result<Option<Reference>> {
    if target.get_facet().is_some() {
        return Ok(None);
    }
    let request = AdminRequest::Transaction(TransactionRequest::GetRevision { target });
    match publisher.client.send_admin_request::<String>(Destination::Leader(target.timeline), &request).await {
        Err(error) if error.code() == ErrorCode::ObjectDestroyed => Ok(Some(target)),
        Ok(reply) if reply == Revision::FACET_TEXT => Ok(None),
        reply => Ok(Some(target.with_revision(Revision::from_bits(reply.map_err(explain_error)?.parse()?)))),
    }
}

async fn change_salts(publisher: &mut Publisher, tokens: &[Token], steps: Steps) -> anyhow::Result<()> {
    let references = &tokens.iter().map(|token| token.reference).collect::<Vec<_>>();
    let key_ring = &publisher.secrets().key_ring;
    let unfinished = key_ring.list_unfinished_replacements();
    // The interrupted command may have put its new token into root.token, and that one can have leaked since.
    let is_replaced = |token: &Token| {
        unfinished.binary_search(&token.reference).is_ok()
            && (steps.keeps_old || key_ring.current().verify_token(token).is_err())
    };
    if !steps.is_finish && publisher.is_resumed && tokens.iter().all(is_replaced) {
        eprintln!("Continuing the interrupted replacement.");
    } else if !steps.is_finish {
        let stage_tokens = |rotation: &mut vatline_server::Rotation| {
            rotation.stage_tokens(references);
            check_limits(&rotation.secrets.key_ring, steps)
        };
        publisher.try_change_secrets(stage_tokens).await?;
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.activate_staged_keys()).await?;
    }
    if !steps.keeps_old {
        publisher.change_secrets(|rotation| rotation.retire_tokens(references)).await?;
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
