//! Joins the two answers to a validation that names a [`QuorumFollower`].
//!
//! Both requests leave after the last read has arrived, and together the answers prove the leadership at that instant. That
//! suffices for a validation. It would not for a read in the same round, whose contact is later.

use std::sync::Arc;

use vatline_model::QuorumFollower;

use crate::{
    read_order::Validation,
    wire::{Fetch, FetchMode},
};

#[derive(Debug, Default)]
pub(super) struct FollowerCheck {
    pub validation: Option<Box<Validation>>,
    pub is_following: bool,
}

impl FollowerCheck {
    /// Returns `None` until the leadership is proven.
    pub fn take_validation(&mut self) -> Option<Box<Validation>> {
        self.validation.take_if(|validation| self.is_following || !validation.needs_follower)
    }
}

pub(super) fn get_follower(fetch: &Fetch) -> Option<QuorumFollower> {
    let FetchMode::Validate(request) = &fetch.mode else { return None };
    request.follower
}

/// Leaves the confirmation to the leader. Returns true if `fetch` had a follower.
pub(super) fn remove_follower(fetch: &mut Arc<Fetch>) -> bool {
    let FetchMode::Validate(request) = &mut Arc::make_mut(fetch).mode else { return false };
    request.follower.take().is_some()
}
