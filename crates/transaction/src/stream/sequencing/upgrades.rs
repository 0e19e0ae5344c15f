//! The upgrades that a sequencer commits for a submission. Each is a member of the batch without branches, before that submission.
//!
//! A hot row can select another outdated object for each call, such as the next seat. Only the sequencer knows which one.

use bytes::Bytes;
use vatline_model::{Invocation, InvocationKind, Now, Reference, SessionId, TimelineId};

use crate::{
    claim::{Claim, Retention},
    migration::find_upgraded_object,
    outcomes::OutcomeId,
    services::Services,
    stream::Submission,
};

/// The ids of the upgrades of one stream. They are consecutive, so that they share one outcome row.
#[derive(Debug, Default)]
pub(super) struct UpgradeIds {
    session: Option<SessionId>,
    pub committed_count: u64,
}

impl UpgradeIds {
    /// Returns the upgrade with `arguments` that `requester` requires, unless its object is outside `sequencer`.
    pub fn create_submission(
        &mut self,
        services: &mut Services,
        now: Now,
        sequencer: TimelineId,
        requester: &Submission,
        arguments: Bytes,
    ) -> Option<Submission> {
        let target = find_upgraded_object(&arguments)
            .unwrap_or(Reference { timeline: sequencer, ..requester.invocation.target });
        (target.timeline == sequencer).then_some(())?;
        // The requester can be submitted again, and each of its upgrades needs other object ids.
        let attempt = services.create_attempt_id(now);
        let mut hasher = blake3::Hasher::new();
        hasher.update(&requester.invocation.seed).update(&crate::codec::encode_cell(&attempt));
        let (mut output, mut seed, mut session) = (hasher.finalize_xof(), [0; 16], SessionId([0; 16]));
        output.fill(&mut seed);
        output.fill(&mut session.0);
        let id = OutcomeId::Numbered { session: *self.session.get_or_insert(session), number: self.committed_count };
        let (kind, wall_time_ms) = (InvocationKind::Upgrade, requester.invocation.wall_time_ms);
        Some(Submission {
            attempt,
            stream: requester.stream.clone(),
            priority: requester.priority,
            invocation: Invocation { kind, target, method: "migrate".into(), arguments, wall_time_ms, seed },
            idempotency_key: String::new(),
            claim: Claim::Outcome { id, retention: Retention::for_upgrade(Some(requester.claim)) },
            branches: Vec::new(),
            vats: Vec::new(),
            ranks: requester.ranks,
            is_contested: requester.is_contested,
            position_need: requester.position_need,
            copies: None,
        })
    }
}
