//! The keys of a cluster through their rotations.
//!
//! New keys are first *staged*, so that every node accepts them before any node issues a token with them. They are then
//! *activated*, and finally the keys that they replace are *retired*.

use serde::{Deserialize, Serialize};
use vatline_model::{
    ClassId, ObjectId, Reference, TimelineId, Token,
    admin::server::{KeyFingerprints, RefusedToken},
};

use crate::{ClusterKey, ValueError};

/// Its token stands for all tokens of a retired secret. No object has it.
const SAMPLE_REFERENCE: Reference =
    Reference { timeline: TimelineId::DIRECTORY, object: ObjectId([0; 12]), class: ClassId(0), facet: None };

fn identify_token(key: &ClusterKey, reference: Reference) -> RefusedToken {
    let digest = blake3::derive_key("vatline refused token 1", &key.issue_token(reference).mac);
    RefusedToken { reference, digest: hex::encode(&digest[..16]) }
}

/// Its JSON form is the content of `cluster.key` after the first rotation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRing {
    current: ClusterKey,
    /// Still accepted, newest secret first.
    earlier: Vec<ClusterKey>,
    /// Accepted, and not yet used, newest secret first.
    staged: Vec<ClusterKey>,
    /// Refused as keys of tokens. They still identify backups and call ids, and the tokens to convert.
    /// Release 0.2.0 expects later replacements in them, so it must fail to parse this name.
    #[serde(rename = "retired_keys", alias = "retired")]
    retired: Vec<ClusterKey>,
}

impl KeyRing {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { current: ClusterKey::new(secret), earlier: Vec::new(), staged: Vec::new(), retired: Vec::new() }
    }

    /// Parses the content of `cluster.key`.
    pub fn parse_text(text: &str) -> Option<Self> {
        hex::FromHex::from_hex(text.trim()).map(Self::new).ok().or_else(|| serde_json::from_str(text).ok())
    }

    /// Returns the content of `cluster.key`: 64 hexadecimal digits until the first rotation, and then JSON.
    pub fn format_text(&self) -> String {
        if *self == Self::new(self.current.secret) {
            return hex::encode(self.current.secret) + "\n";
        }
        serde_json::to_string(self).expect("a key ring has no map") + "\n"
    }

    pub fn current(&self) -> &ClusterKey {
        &self.current
    }

    /// Iterates in the order in which a token is tried.
    pub fn iter_accepted_keys(&self) -> impl Iterator<Item = &ClusterKey> {
        std::iter::once(&self.current).chain(&self.earlier).chain(&self.staged)
    }

    /// Returns the rank of each accepted key, with 0 for the newest. A staged key is tried last, and is not the oldest.
    pub fn list_key_ages(&self) -> Vec<usize> {
        let mut activated = self.clone();
        activated.activate_staged_keys();
        let find_age =
            |key| activated.iter_accepted_keys().position(|other| other == key).expect("activation keeps every key");
        self.iter_accepted_keys().map(find_age).collect()
    }

    pub fn iter_all_keys(&self) -> impl Iterator<Item = &ClusterKey> {
        self.iter_accepted_keys().chain(&self.retired)
    }

    pub fn compute_fingerprints(&self) -> KeyFingerprints {
        let hash_bytes = |bytes: &[u8]| hex::encode(blake3::derive_key("vatline cluster key fingerprint 1", bytes));
        let keys = serde_json::to_vec(&Vec::from_iter(self.iter_accepted_keys())).expect("a key has no map");
        KeyFingerprints { current_secret: hash_bytes(&self.current.secret), accepted_keys: hash_bytes(&keys) }
    }

    /// Returns false if no token that the cluster has issued can be invalid.
    pub fn may_refuse_issued_tokens(&self) -> bool {
        !self.retired.is_empty() || self.iter_accepted_keys().any(|key| !key.salts.is_empty())
    }

    pub fn accepts_token(&self, token: &RefusedToken) -> bool {
        self.iter_accepted_keys().any(|key| identify_token(key, token.reference) == *token)
    }

    /// Returns the refused first tokens of the replaced references, and one token of each retired secret. An earlier key ring
    /// accepts one of them, unless the two differ only in repeated replacements, of which a key ring keeps no trace.
    pub fn list_refused_tokens(&self) -> Vec<RefusedToken> {
        let first_tokens = self.iter_accepted_keys().flat_map(|key| {
            key.salts.iter().map(|&(reference, _)| identify_token(&ClusterKey::new(key.secret), reference))
        });
        let retired_tokens = self.retired.iter().map(|key| identify_token(key, SAMPLE_REFERENCE));
        first_tokens.chain(retired_tokens).filter(|token| !self.accepts_token(token)).collect()
    }

    /// Returns whether a rotation of the secret has begun and not finished.
    pub fn accepts_several_secrets(&self) -> bool {
        self.iter_accepted_keys().any(|key| key.secret != self.current.secret)
    }

    /// Returns the references whose replaced tokens are still accepted.
    pub fn list_unfinished_replacements(&self) -> Vec<Reference> {
        let keys: Vec<_> = std::iter::once(&self.current).chain(&self.earlier).collect();
        let mut references = Vec::new();
        for pair in keys.windows(2).filter(|pair| pair[0].secret == pair[1].secret) {
            let changed = pair[0].salts.iter().filter(|(reference, salt)| pair[1].get_salt(reference) != Some(*salt));
            references.extend(changed.map(|(reference, _)| *reference));
        }
        references.sort_unstable();
        references.dedup();
        references
    }

    /// Returns the current token in place of one that any key has issued, unless that has been replaced.
    pub fn convert_token(&self, token: &Token) -> Result<Token, ValueError> {
        let keys: Vec<_> = self.iter_all_keys().collect();
        let index = keys.iter().position(|key| key.verify_token(token).is_ok()).ok_or(ValueError::ForgedToken)?;
        // A retired key lacks the later replacements. One has finished if every key of a newer secret has its salt.
        let salt = keys[index].get_salt(&token.reference);
        let has_other_salt =
            |key: &&ClusterKey| key.get_salt(&token.reference).is_some_and(|other| Some(other) != salt);
        let mut newer_secrets = keys[..index].chunk_by(|first, second| first.secret == second.secret);
        if index >= keys.len() - self.retired.len() && newer_secrets.any(|keys| keys.iter().all(has_other_salt)) {
            return Err(ValueError::ForgedToken);
        }
        Ok(self.current.issue_token(token.reference))
    }

    /// Removes what only [`Self::convert_token`] needs.
    pub fn remove_retired_salts(&mut self) {
        self.retired.iter_mut().for_each(|key| key.salts = Vec::new());
    }

    pub fn stage_secret(&mut self, secret: [u8; 32]) {
        self.staged = vec![ClusterKey::new(secret)];
    }

    /// Stages other tokens for `references` under each accepted secret. `salt` must be random.
    pub fn stage_tokens(&mut self, references: &[Reference], salt: u32) {
        self.staged = std::iter::once(&self.current).chain(&self.earlier).cloned().collect();
        self.staged.dedup_by_key(|key| key.secret);
        for key in &mut self.staged {
            references.iter().for_each(|&reference| key.set_salt(reference, salt));
        }
    }

    /// Puts each staged key before the others with its secret, or before all if its secret is new.
    pub fn activate_staged_keys(&mut self) {
        self.edit_active_keys(|keys, ring| {
            for key in ring.staged.drain(..) {
                keys.insert(keys.iter().position(|other| other.secret == key.secret).unwrap_or(0), key);
            }
        });
    }

    pub fn retire_earlier_secrets(&mut self) {
        let mut keys: Vec<_> = self.earlier.extract_if(.., |key| key.secret != self.current.secret).collect();
        keys.dedup_by_key(|key| key.secret);
        self.retired.splice(..0, keys);
    }

    /// Leaves only the newest tokens of `references`, under every accepted secret. Returns the tokens that this refuses, and
    /// that [`Self::list_refused_tokens`] cannot list.
    pub fn retire_tokens(&mut self, references: &[Reference]) -> Vec<RefusedToken> {
        let mut salted_tokens = Vec::new();
        for key in self.iter_accepted_keys() {
            let salted_references = references.iter().filter(|reference| key.get_salt(reference).is_some());
            salted_tokens.extend(salted_references.map(|&reference| identify_token(key, reference)));
        }
        self.edit_active_keys(|keys, _| {
            for reference in references {
                let Some(salt) = keys.iter().find_map(|key| key.get_salt(reference)) else { continue };
                // A secret that is newer than the replacement has never issued the replaced token.
                let outdated = keys.iter_mut().skip_while(|key| key.get_salt(reference).is_none());
                outdated.for_each(|key| key.set_salt(*reference, salt));
            }
            keys.dedup();
        });
        salted_tokens.retain(|token| !self.accepts_token(token));
        salted_tokens
    }

    /// Passes the current key and the earlier ones to `edit` as one list, which must not become empty.
    fn edit_active_keys(&mut self, edit: impl FnOnce(&mut Vec<ClusterKey>, &mut Self)) {
        let mut keys = std::mem::take(&mut self.earlier);
        keys.insert(0, self.current.clone());
        edit(&mut keys, self);
        (self.current, self.earlier) = (keys.remove(0), keys);
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, TimelineId};

    use super::*;
    use crate::TokenVerifier;

    fn create_reference(byte: u8) -> Reference {
        Reference { timeline: TimelineId(1), object: ObjectId([byte; 12]), class: ClassId(3), facet: None }
    }

    fn issue_tokens(ring: &KeyRing) -> [Token; 2] {
        [1, 2].map(|byte| ring.current.issue_token(create_reference(byte)))
    }

    fn check_tokens(ring: &KeyRing, tokens: [Token; 2]) -> [bool; 2] {
        assert_eq!(KeyRing::parse_text(&ring.format_text()).as_ref(), Some(ring));
        let keys: Vec<_> = ring.iter_accepted_keys().cloned().collect();
        tokens.map(|token| TokenVerifier::new(&keys).verify_token(&token).is_ok())
    }

    fn replace_token(ring: &mut KeyRing, byte: u8) {
        ring.stage_tokens(&[create_reference(byte)], byte.into());
        ring.activate_staged_keys();
    }

    #[test]
    fn a_secret_is_accepted_before_it_is_used_and_converts_tokens_after_it_is_retired() {
        let mut ring = KeyRing::new([1; 32]);
        let (old_tokens, new_tokens) = (issue_tokens(&ring), issue_tokens(&KeyRing::new([2; 32])));
        ring.stage_secret([2; 32]);
        assert_eq!((issue_tokens(&ring), check_tokens(&ring, new_tokens)), (old_tokens, [true; 2]));
        ring.activate_staged_keys();
        assert_eq!((issue_tokens(&ring), check_tokens(&ring, old_tokens)), (new_tokens, [true; 2]));
        ring.retire_earlier_secrets();
        assert_eq!((check_tokens(&ring, old_tokens), check_tokens(&ring, new_tokens)), ([false; 2], [true; 2]));
        assert_eq!(ring.convert_token(&old_tokens[0]), Ok(new_tokens[0]));
        assert_eq!(ring.convert_token(&issue_tokens(&KeyRing::new([3; 32]))[0]), Err(ValueError::ForgedToken));
    }

    #[test]
    fn overlapping_replacements_finish_separately_in_any_order_with_a_new_secret() {
        for (secret_step, finished_byte) in (0..3).flat_map(|step| [(step, 1), (step, 2)]) {
            let mut ring = KeyRing::new([1; 32]);
            let old_tokens = issue_tokens(&ring);
            let mut bytes = [1, 2].into_iter();
            for step in 0..3 {
                if step == secret_step {
                    ring.stage_secret([2; 32]);
                    ring.activate_staged_keys();
                } else {
                    replace_token(&mut ring, bytes.next().unwrap());
                }
            }
            let new_tokens = issue_tokens(&ring);
            assert_eq!(check_tokens(&ring, old_tokens), [true; 2]);

            ring.retire_tokens(&[create_reference(finished_byte)]);
            assert_eq!(ring.list_unfinished_replacements(), [create_reference(3 - finished_byte)]);
            assert_eq!(check_tokens(&ring, old_tokens), [finished_byte != 1, finished_byte != 2]);
            ring.retire_earlier_secrets();
            ring.retire_tokens(&[create_reference(3 - finished_byte)]);
            assert_eq!((issue_tokens(&ring), ring.iter_accepted_keys().count()), (new_tokens, 1));
            assert!(old_tokens.iter().all(|token| ring.convert_token(token).is_err()));
        }
    }

    #[test]
    fn a_replaced_token_of_a_retired_secret_is_not_converted() {
        let mut ring = KeyRing::new([1; 32]);
        let old_tokens = issue_tokens(&ring);
        ring.stage_secret([2; 32]);
        ring.activate_staged_keys();
        ring.retire_earlier_secrets();
        replace_token(&mut ring, 1);
        assert_eq!(old_tokens.map(|token| ring.convert_token(&token).is_ok()), [true, true]);
        ring.retire_tokens(&[create_reference(1)]);
        let new_token = issue_tokens(&ring)[0];
        for byte in 3..6 {
            assert_eq!(old_tokens.map(|token| ring.convert_token(&token).is_ok()), [false, true]);
            assert_eq!(ring.convert_token(&new_token), Ok(issue_tokens(&ring)[0]));
            assert_eq!(ring.iter_all_keys().map(ClusterKey::count_salts).sum::<usize>(), 1);
            ring.stage_secret([byte; 32]);
            ring.activate_staged_keys();
            ring.retire_earlier_secrets();
        }
    }

    #[test]
    fn the_text_lacks_the_field_that_release_0_2_0_requires_and_that_field_is_still_read() {
        let mut ring = KeyRing::new([1; 32]);
        ring.stage_secret([2; 32]);
        ring.activate_staged_keys();
        ring.retire_earlier_secrets();
        let document: serde_json::Value = serde_json::from_str(&ring.format_text()).unwrap();
        assert!(document.get("retired").is_none());
        let old = serde_json::json!({"current": ring.current, "earlier": [], "staged": [], "retired": ring.retired});
        assert_eq!(KeyRing::parse_text(&old.to_string()), Some(ring));
    }
}
