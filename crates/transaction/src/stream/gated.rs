//! The messages of a mirror or of the witness that wait for a commit. The directory has no `Leader` that could hold them.

use std::collections::VecDeque;

use vatline_model::{LogEntryNumber, TimelineId, Urgency};

use crate::{Host, leader::Gated, services::Services};

#[derive(Default)]
pub(super) struct GatedQueue(VecDeque<(LogEntryNumber, Gated)>);

impl GatedQueue {
    /// Releases `gated` when everything written to `timeline` so far, and an entry proposed after this call, is committed.
    pub fn send_after_commit(&mut self, services: &mut Services, host: &mut Host, timeline: TimelineId, gated: Gated) {
        let entry = host.timelines.request_commit(timeline, services.clock.tick(host.now), Urgency::Immediate);
        gated.attach_copy(services, host, timeline);
        self.0.push_back((entry, gated));
    }

    pub fn handle_commit(&mut self, services: &mut Services, host: &mut Host, entry: LogEntryNumber) {
        while let Some((_, gated)) = self.0.pop_front_if(|(required, _)| *required <= entry) {
            gated.release(services, host);
        }
    }
}
