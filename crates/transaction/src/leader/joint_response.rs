//! A response that waits for the commits of several leaders.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use vatline_model::client::ResponseBody;

use crate::{Requester, services::Services};

#[derive(Debug)]
pub(crate) struct JointResponse {
    requester: Requester,
    body: ResponseBody,
    is_interrupted: AtomicBool,
}

impl JointResponse {
    pub fn new(requester: Requester, body: ResponseBody) -> Arc<Self> {
        Arc::new(Self { requester, body, is_interrupted: AtomicBool::new(false) })
    }

    /// Sends the response if this is the last reference to it.
    pub fn release(self: Arc<Self>, services: &mut Services) {
        let Some(Self { requester, body, is_interrupted }) = Arc::into_inner(self) else { return };
        services.respond(
            requester,
            if is_interrupted.into_inner() { ResponseBody::Interrupted { leader: None } } else { body },
        );
    }

    /// Like [`Self::release`], for a leadership that has ended before its commit.
    pub fn interrupt(self: Arc<Self>, services: &mut Services) {
        self.is_interrupted.store(true, Ordering::Relaxed);
        self.release(services);
    }
}
