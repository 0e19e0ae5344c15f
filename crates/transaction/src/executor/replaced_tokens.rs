//! Ends the requests whose tokens a rotation has replaced since their arrival.
//!
//! Such a request starts no further execution and no further commit. Its client sends it again, and the node then verifies its
//! tokens anew. A commit that has started runs to its end, and the rotation waits for it.

use std::{collections::BTreeMap, sync::Arc};

use vatline_model::{Invocation, InvocationKind};
use vatline_value::ClusterKey;

use super::{Call, Kind, Origin, Phase, Query, Transaction};
use crate::Transactions;

/// Both maps are by [`crate::Requester::key_id`].
#[derive(Default)]
pub struct TokenKeys {
    /// Every key that a request with such an id can have used is still accepted.
    pub accepted: BTreeMap<u32, Arc<ClusterKey>>,
    /// For an earlier id, the keys that its requests can have used.
    pub removed: BTreeMap<u32, Vec<Arc<ClusterKey>>>,
}

impl TokenKeys {
    /// Returns true if one accepted key issues the same tokens for `invocation` as each key that it can have used.
    #[cold]
    fn are_tokens_unchanged(&self, key_id: u32, invocation: &Invocation) -> bool {
        let (_, arguments) = vatline_value::split_annotation(&invocation.arguments);
        let arguments = invocation.arguments.slice_ref(arguments);
        let issue_tokens =
            |key: &Arc<ClusterKey>| (key.issue_token(invocation.target), key.export_value(arguments.clone()));
        let is_accepted = |tokens| self.accepted.values().any(|key| issue_tokens(key) == tokens);
        self.accepted.is_empty()
            || self.removed.get(&key_id).is_some_and(|keys| keys.iter().map(issue_tokens).all(is_accepted))
    }
}

impl Transaction {
    /// It can also return true for the holder of a new token, whose repeat is then accepted.
    #[inline]
    pub(super) fn has_replaced_token(&self, keys: &TokenKeys) -> bool {
        let (Kind::Call(Call { origin: Origin::Client(requester) | Origin::Outcome(requester), .. })
        | Kind::Query(Query::Client(requester))) = &self.kind
        else {
            return false;
        };
        !keys.accepted.contains_key(&requester.key_id)
            && self.invocation.kind != InvocationKind::Inspect
            && !keys.are_tokens_unchanged(requester.key_id, &self.invocation)
    }
}

impl Transactions {
    /// The results of live queries get their tokens in this layer.
    pub fn set_token_keys(&mut self, keys: TokenKeys) {
        self.live_queries.set_token_keys(keys.accepted.clone());
        self.services.token_keys = keys;
    }

    /// Returns the number of calls that can still commit although one of their tokens is refused.
    pub fn count_replaced_token_commits(&self) -> usize {
        let is_counted = |transaction: &Transaction| {
            matches!(transaction.phase, Phase::Committing { .. } | Phase::Streaming(_))
                && transaction.has_replaced_token(&self.services.token_keys)
        };
        self.executor.waiting.values().filter(|transaction| is_counted(transaction)).count()
    }
}
