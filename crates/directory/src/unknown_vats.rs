//! Requests with a valid token for a vat that this node's map does not have.
//!
//! A vat is in the directory before any token for it exists. So either the map is behind, or the vat was created after
//! the backup from which the cluster was restored. The directory decides, through a call that starts after the request
//! arrived. Its answer is final: a later vat with the same id never has the token's object, whose id is random.
//!
//! A transaction or a message needs more than an answer: rows to validate, or an inbox. So the directory adds empty spares up
//! to the id of the vat that it names.

use std::time::Duration;

use vatline_model::{
    ConnectionId, TimelineId,
    client::{Response, ResponseBody},
};

use crate::{
    Event,
    context::Context,
    exchanges::Exchanges,
    message::{Command, ExchangeId},
};

const MAX_WAITING_REQUEST_COUNT: usize = 16_384;
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Each check is a log entry of the directory, so the requests of this interval share one.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Usually the map is only behind, and catches up within this time.
const CREATION_DELAY: Duration = Duration::from_millis(60);
const RETRY_ELSEWHERE: ResponseBody = ResponseBody::NotLeader { leader: None };

pub struct UnknownVatRequest {
    pub connection: ConnectionId,
    pub request_id: u64,
    pub vat: TimelineId,
    /// The response if the vat does not exist.
    pub absence_response: ResponseBody,
}

impl UnknownVatRequest {
    fn send_response(&self, context: &mut Context, body: ResponseBody) {
        let response = Response { request_id: self.request_id, body };
        context.events.push_back(Event::Respond { connection: self.connection, response });
    }
}

#[derive(Default)]
pub struct UnknownVats {
    /// The requests that arrived before `call` started.
    checked: Vec<UnknownVatRequest>,
    waiting: Vec<UnknownVatRequest>,
    call: Option<ExchangeId>,
    next_check: Duration,
}

impl UnknownVats {
    pub fn add_request(&mut self, context: &mut Context, request: UnknownVatRequest) {
        if self.waiting.len() < MAX_WAITING_REQUEST_COUNT {
            self.waiting.push(request);
        } else {
            request.send_response(context, RETRY_ELSEWHERE);
        }
        context.wake_now();
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        let timeline_count = context.map.timeline_count();
        for requests in [&mut self.checked, &mut self.waiting] {
            let known = requests.extract_if(.., |request| request.vat.0 < timeline_count);
            known.for_each(|request| request.send_response(context, RETRY_ELSEWHERE));
        }
        if let Some(result) = exchanges.poll_call(context, &mut self.call) {
            for request in self.checked.drain(..) {
                let body = match result.clone() {
                    Err(failure) => ResponseBody::Refused(failure),
                    // No token precedes the first deploy, so this cluster was founded a second time.
                    Ok(_) if context.map.deploy().is_none() => RETRY_ELSEWHERE,
                    Ok(_) => request.absence_response.clone(),
                };
                request.send_response(context, body);
            }
        }
        if self.call.is_none() && !self.waiting.is_empty() {
            if context.poll_timer(&mut self.next_check, CHECK_INTERVAL) {
                self.checked = std::mem::take(&mut self.waiting);
                self.call = Some(exchanges.start_call(context, Command::Synchronize, CHECK_TIMEOUT));
            } else {
                context.wake_at(self.next_check);
            }
        }
    }
}

/// Has the directory add the vats that transactions and outboxes are waiting for.
#[derive(Default)]
pub struct RequiredVats {
    last_vat: Option<TimelineId>,
    next_call: Duration,
    call: Option<ExchangeId>,
}

impl RequiredVats {
    pub fn add_vat(&mut self, context: &mut Context, vat: TimelineId) {
        if self.last_vat.is_none() {
            self.next_call = context.now + CREATION_DELAY;
            context.wake_at(self.next_call);
        }
        self.last_vat = self.last_vat.max(Some(vat));
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        exchanges.poll_call(context, &mut self.call);
        self.last_vat.take_if(|vat| vat.0 < context.map.timeline_count());
        let Some(vat) = self.last_vat.filter(|_| self.call.is_none()) else { return };
        if context.poll_timer(&mut self.next_call, CREATION_DELAY) {
            self.call = Some(exchanges.start_call(context, Command::AddSparesThrough(vat), CHECK_TIMEOUT));
        } else {
            context.wake_at(self.next_call);
        }
    }
}
