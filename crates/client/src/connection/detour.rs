//! Reaches a node through another while the direct connection is not ready.
//!
//! A detour carries requests only while the node answers pings on it, so a node that is down or paused gets none.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::time::{Instant, sleep, timeout};
use vatline_model::{
    NodeId,
    client::{FORWARDING_FEATURE, RequestBody, ResponseBody},
};

use super::{Connection, ConnectionError, NodeClock, PendingResponse, State, Status};

const PING_INTERVAL: Duration = Duration::from_millis(100);
const PING_TIMEOUT: Duration = Duration::from_millis(500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Detour {
    relay: Weak<Connection>,
    /// False until the first ping is answered.
    is_open: bool,
    last_request_time: Instant,
}

impl State {
    pub(super) fn has_open_detour(&self) -> bool {
        self.detour.as_ref().is_some_and(|detour| detour.is_open)
    }
}

impl Connection {
    /// Starts to try the path through `relay`, unless the node is ready, has rejected this client or has a detour.
    pub fn start_detour(self: &Arc<Self>, relay: Arc<Self>) {
        let mut state = self.state.lock();
        let is_rejected = matches!(state.last_error, Some((_, ConnectionError::Rejected(_))));
        if state.status != Status::Ready && state.detour.is_none() && !is_rejected {
            state.detour =
                Some(Detour { relay: Arc::downgrade(&relay), is_open: false, last_request_time: Instant::now() });
            tokio::spawn(self.clone().monitor_detour(relay));
        }
    }

    /// Returns true if requests now take a detour.
    pub fn has_detour(&self) -> bool {
        let state = self.state.lock();
        state.status != Status::Ready && state.has_open_detour()
    }

    /// Returns the node to which requests are now written: this one or a relay. It is `None` unless this one is ready.
    pub fn get_first_hop(&self) -> Option<NodeId> {
        let relay = {
            let state = self.state.lock();
            if state.status == Status::Ready {
                return Some(self.node);
            }
            state.detour.as_ref().filter(|detour| detour.is_open)?.relay.clone()
        };
        Some(relay.upgrade()?.node)
    }

    pub(super) fn send_on_detour(&self, body: &RequestBody) -> Option<PendingResponse> {
        let relay = {
            let mut state = self.state.lock();
            let detour = state.detour.as_mut().filter(|detour| detour.is_open)?;
            detour.last_request_time = Instant::now();
            detour.relay.upgrade()?
        };
        relay.forward_request(self.node, body)
    }

    fn forward_request(&self, node: NodeId, body: &RequestBody) -> Option<PendingResponse> {
        let request = postcard::to_stdvec(body).expect("writing to a vector cannot fail").into();
        let mut state = self.state.lock();
        (state.status == Status::Ready && state.features & FORWARDING_FEATURE != 0)
            .then(|| self.queue_request(&mut state, &RequestBody::Forward { node, request }))
    }

    async fn monitor_detour(self: Arc<Self>, relay: Arc<Self>) {
        loop {
            let exchange_ping = async { relay.forward_request(self.node, &RequestBody::ReadClock)?.await.ok() };
            let send_time = Instant::now();
            let Ok(Some(ResponseBody::Clock(time_ms))) = timeout(PING_TIMEOUT, exchange_ping).await else {
                self.state.lock().detour = None;
                return;
            };
            {
                let state = &mut *self.state.lock();
                let now = Instant::now();
                state.clock.get_or_insert_with(|| NodeClock::new(time_ms, now)).record_reading(time_ms, send_time, now);
                let is_needed = state.status != Status::Ready && self.router.strong_count() > 0;
                state.detour.take_if(|detour| !is_needed || detour.last_request_time.elapsed() >= IDLE_TIMEOUT);
                let Some(detour) = &mut state.detour else { return };
                detour.is_open = true;
                self.start_connecting(state);
            }
            sleep(PING_INTERVAL).await;
        }
    }
}
