//! The keys with which a node verifies and issues tokens.
//!
//! A result gets its tokens from the oldest key that its request needed, even if the keys have changed since. So whoever
//! holds a leaked key or token cannot exchange it for a token that outlasts the rotation.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use vatline_model::{ObjectId, Reference, Token, client::ResponseBody};
use vatline_transaction::TokenKeys;
use vatline_value::{ClusterKey, KeyRing, TokenVerifier};

/// A request that outlasts this many keys is repeated by its client if its result has references.
const MAX_REMOVED_KEY_COUNT: usize = 64;

pub(crate) struct KeyTable {
    /// The current key is the first.
    accepted: Vec<ClusterKey>,
    /// The id of each accepted key. Ids are never reused. A key gets another when a newer one is removed, because a request
    /// that has its id can have used that one too.
    ids: Vec<u32>,
    /// The age of each accepted key.
    ages: Vec<usize>,
    last_id: u32,
    /// For the requests that were running when their id ended: its key, and then the newer keys of that time.
    removed: BTreeMap<u32, Vec<Arc<ClusterKey>>>,
    /// A copy of the current key, for the directory.
    signing_key: Arc<Mutex<ClusterKey>>,
    pub earlier_key_request_count: u64,
}

impl KeyTable {
    pub fn new(key: ClusterKey) -> Self {
        Self {
            signing_key: Arc::new(Mutex::new(key.clone())),
            accepted: vec![key],
            ids: vec![0],
            ages: vec![0],
            last_id: 0,
            removed: BTreeMap::new(),
            earlier_key_request_count: 0,
        }
    }

    pub fn create_signer(&self) -> Box<dyn Fn(Reference) -> Token + Send> {
        let key = self.signing_key.clone();
        Box::new(move |reference| key.lock().expect("no holder of the lock panics").issue_token(reference))
    }

    pub fn set_keys(&mut self, key_ring: &KeyRing) {
        let keys: Vec<_> = key_ring.iter_accepted_keys().cloned().collect();
        let ages = std::mem::replace(&mut self.ages, key_ring.list_key_ages());
        let mut previous: Vec<_> = ages.into_iter().zip(self.ids.drain(..).zip(self.accepted.drain(..))).collect();
        previous.sort_by_key(|&(age, _)| age);
        let (previous_ids, previous_keys): (Vec<_>, Vec<_>) =
            previous.into_iter().map(|(_, (id, key))| (id, Arc::new(key))).unzip();
        let kept_count = previous_keys.iter().take_while(|key| keys.contains(key)).count();
        for key in &keys {
            self.last_id += 1;
            let index = previous_keys[..kept_count].iter().position(|other| **other == *key);
            self.ids.push(index.map_or(self.last_id, |index| previous_ids[index]));
        }
        while self.removed.len() > MAX_REMOVED_KEY_COUNT {
            self.removed.pop_first();
        }
        for (index, &id) in previous_ids.iter().enumerate().skip(kept_count) {
            self.removed.insert(id, previous_keys[..=index].iter().rev().cloned().collect());
        }
        self.signing_key.lock().expect("no holder of the lock panics").clone_from(&keys[0]);
        self.accepted = keys;
    }

    pub fn copy_keys(&self) -> TokenKeys {
        let accepted = self.ids.iter().copied().zip(self.accepted.iter().cloned().map(Arc::new)).collect();
        TokenKeys { accepted, removed: self.removed.clone() }
    }

    /// Returns the result of `authorize`, and the id of the key for the request's result.
    #[inline]
    pub fn verify_request<T>(
        &mut self,
        root: Option<ObjectId>,
        authorize: impl FnOnce(&TokenVerifier) -> T,
    ) -> (T, u32) {
        let verifier = TokenVerifier::with_ages(&self.accepted, &self.ages).with_root(root);
        let result = authorize(&verifier);
        let index = verifier.get_oldest_key_index();
        self.earlier_key_request_count += u64::from(self.ages[index] > self.ages[0]);
        (result, self.ids[index])
    }

    /// A watch can be held for long, so it gets no result once its key is removed.
    pub fn find_response_key(&self, id: u32, body: &ResponseBody) -> Option<&ClusterKey> {
        self.find_key(id).filter(|_| !matches!(body, ResponseBody::WatchResult { .. }) || self.ids.contains(&id))
    }

    fn find_key(&self, id: u32) -> Option<&ClusterKey> {
        let index = self.ids.iter().position(|&other| other == id);
        index.map(|index| &self.accepted[index]).or_else(|| Some(&*self.removed.get(&id)?[0]))
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, TimelineId};

    use super::*;

    #[test]
    fn a_result_gets_the_oldest_key_of_its_request_through_later_changes() {
        let reference =
            Reference { timeline: TimelineId(1), object: ObjectId([7; 12]), class: ClassId(3), facet: None };
        let [old_key, new_key] = [1, 2].map(|byte| ClusterKey::new([byte; 32]));
        let verify_tokens = |table: &mut KeyTable, keys: &[&ClusterKey]| {
            let (is_valid, id) = table.verify_request(None, |verifier| {
                keys.iter().all(|key| verifier.verify_token(&key.issue_token(reference)).is_ok())
            });
            is_valid.then_some(id)
        };
        let mut table = KeyTable::new(old_key.clone());
        let first_id = verify_tokens(&mut table, &[&old_key]).unwrap();
        let mut key_ring = KeyRing::new(*old_key.secret());
        key_ring.stage_secret(*new_key.secret());
        table.set_keys(&key_ring);
        for (keys, expected) in
            [([&new_key, &old_key], &old_key), ([&old_key, &new_key], &old_key), ([&new_key; 2], &new_key)]
        {
            let id = verify_tokens(&mut table, &keys).unwrap();
            assert_eq!(table.find_key(id), Some(expected));
        }
        key_ring.activate_staged_keys();
        table.set_keys(&key_ring);
        let mixed_id = verify_tokens(&mut table, &[&new_key, &old_key, &new_key]).unwrap();
        let new_id = verify_tokens(&mut table, &[&new_key]).unwrap();
        key_ring.retire_earlier_secrets();
        table.set_keys(&key_ring);
        assert_eq!(verify_tokens(&mut table, &[&old_key]), None);
        assert_eq!([first_id, mixed_id, new_id].map(|id| table.find_key(id).unwrap()), [&old_key, &old_key, &new_key]);
        assert_eq!(table.earlier_key_request_count, 1);
    }

    #[test]
    fn an_id_ends_with_a_newer_key_that_its_request_has_used() {
        let [first, second] = [1, 2].map(|byte| Reference {
            timeline: TimelineId(1),
            object: ObjectId([byte; 12]),
            class: ClassId(3),
            facet: None,
        });
        let mut key_ring = KeyRing::new([1; 32]);
        key_ring.stage_secret([2; 32]);
        key_ring.activate_staged_keys();
        let replaced_token = key_ring.current().issue_token(first);
        key_ring.stage_tokens(&[first], 7);
        key_ring.activate_staged_keys();
        let mut table = KeyTable::new(key_ring.current().clone());
        table.set_keys(&key_ring);
        let tokens = [replaced_token, ClusterKey::new([1; 32]).issue_token(second)];
        let (is_valid, id) =
            table.verify_request(None, |verifier| tokens.iter().all(|token| verifier.verify_token(token).is_ok()));
        key_ring.retire_tokens(&[first]);
        table.set_keys(&key_ring);
        let TokenKeys { accepted, removed } = table.copy_keys();
        assert!(is_valid && !accepted.contains_key(&id));
        assert!(removed[&id].iter().any(|key| key.verify_token(&replaced_token).is_ok()));
    }
}
