//! Collects the reports of this node's branches that they have applied a commit. A sequencer would otherwise handle a message for
//! every branch of every call. They only let it delete batches, so nothing waits for them.

use std::{collections::BTreeMap, time::Duration};

use vatline_commit::stream::{Slot, StreamId};
use vatline_model::TimelineId;

use crate::{
    Host,
    services::Services,
    timers::Timer,
    wire::{Request, SequencerRequest},
};

const REPORT_DELAY: Duration = Duration::from_millis(20);

/// By sequencer and stream, each participant with its last applied slot. There is a [`Timer::SendAppliedReports`] unless it is empty.
pub(crate) type AppliedReports = BTreeMap<(TimelineId, StreamId), Vec<(TimelineId, Slot)>>;

impl Services {
    pub fn queue_applied_report(&mut self, host: &Host, recipient: (TimelineId, StreamId), report: (TimelineId, Slot)) {
        if self.applied_reports.is_empty() {
            self.schedule(host.now, REPORT_DELAY, Timer::SendAppliedReports);
        }
        self.applied_reports.entry(recipient).or_default().push(report);
    }

    pub fn send_applied_reports(&mut self, host: &mut Host) {
        for ((sequencer, stream), reports) in std::mem::take(&mut self.applied_reports) {
            let request = Request::Sequencer(SequencerRequest::Applied { stream, reports });
            self.router.send_request(host, sequencer, request, true);
        }
    }
}
