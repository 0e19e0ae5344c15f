//! Rotates secrets under load. The load keeps its tokens, so the old cluster key is retired only after the run.

use std::time::Duration;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::Instant;
use vatline_client::{ErrorCode, Token, format_token, parse_token};

use super::{
    Load, create_client,
    final_state::{CONCURRENT_OUTCOME_REQUESTS, request_final_outcome},
    transport::Invocation,
};
use crate::{
    history::{Action, Answer, History, Operation, Request, TokenProbe},
    operator::{LIVENESS_TIMEOUT, retry_until_timeout},
};

/// The outcome of every so many calls is requested again with a token of the new key.
const OUTCOME_STRIDE: usize = 10;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

impl Load {
    /// Replaces the token of a new object. The first call also rotates the certificates, and adds a cluster key.
    pub async fn rotate_secrets(&self) -> anyhow::Result<()> {
        if self.replaced_tokens.lock().is_empty() {
            self.run_rotation(&["certificates"]).await?;
            self.run_rotation(&["cluster-key"]).await?;
        }
        let (client, arguments) = (&self.clients[0], [self.accounts[0].into()]);
        let account =
            retry_until_timeout(async || Ok(client.call(self.root, "createAccount", &arguments).await?)).await?;
        let old =
            self.operator.convert_tokens(&[account.as_token().context("createAccount returned no reference")?]).await?
                [0];
        let new = parse_token(self.run_rotation(&["token", &format_token(&old)]).await?.trim())?;
        self.replaced_tokens.lock().push((old, new));
        Ok(())
    }

    /// Repeats the command until it succeeds, as the manual says.
    async fn run_rotation(&self, arguments: &[&str]) -> anyhow::Result<String> {
        retry_until_timeout(async || self.operator.run_command(&[&["rotate"], arguments].concat()).await).await
    }

    /// Retires the old cluster key, offers old and new tokens to every node, and requests outcomes with new tokens.
    pub(super) async fn finish_rotation(&self, history: &mut History) -> anyhow::Result<()> {
        let replaced_tokens = self.replaced_tokens.lock().clone();
        if replaced_tokens.is_empty() {
            return Ok(());
        }
        // These come first, because the next command would update a node that has missed a rotation.
        for (old, new) in replaced_tokens {
            history.token_probes.extend(self.probe_tokens(old, new).await?);
        }
        self.run_rotation(&["cluster-key", "--finish"]).await?;
        let accounts = self.operator.convert_tokens(&self.accounts).await?;
        history.token_probes.extend(self.probe_tokens(self.accounts[0], accounts[0]).await?);

        let (client, deadline) = (create_client(&self.operator)?, Instant::now() + LIVENESS_TIMEOUT);
        let record_outcome = async |call: &mut Operation| {
            let exchange =
                request_final_outcome(&client, accounts[call.action.list_accounts()[0]], call, deadline).await?;
            call.exchanges.push(exchange);
            Ok(())
        };
        let is_transfer = |call: &&mut Operation| call.id.is_some() && matches!(call.action, Action::Transfer { .. });
        let calls = history.operations.iter_mut().filter(is_transfer).step_by(OUTCOME_STRIDE);
        stream::iter(calls).map(Ok).try_for_each_concurrent(CONCURRENT_OUTCOME_REQUESTS, &record_outcome).await
    }

    async fn probe_tokens(&self, old: Token, new: Token) -> anyhow::Result<Vec<TokenProbe>> {
        let probe_node = async |node_index, node, target, is_current| {
            let invocation = Invocation { target, method: "preview", arguments: Vec::new() };
            let send_query = async || match self
                .http
                .send_request(node_index, Request::Query, &invocation, None, PROBE_TIMEOUT)
                .await
                .answer
            {
                Answer::Committed(_) => Ok(true),
                answer if answer.has_code(ErrorCode::InvalidReference) => Ok(false),
                answer => anyhow::bail!("node={node} gave answer={answer:?} for a token"),
            };
            anyhow::Ok(TokenProbe { node, is_current, is_accepted: retry_until_timeout(send_query).await? })
        };
        let nodes = (0..).zip(self.http.list_nodes());
        try_join_all(
            nodes.flat_map(|(index, node)| [probe_node(index, node, old, false), probe_node(index, node, new, true)]),
        )
        .await
    }
}
