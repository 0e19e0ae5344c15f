//! Tells the directory, for as long as it lasts, that this node has no room for further replicas.

use std::time::Duration;

use vatline_model::DiskPressure;
use vatline_replication::Replicator;

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Command, ExchangeId},
};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DiskSpaceReporter {
    pressure_start: Option<Duration>,
    next_report: Duration,
    call: Option<ExchangeId>,
}

impl DiskSpaceReporter {
    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges, replicator: &Replicator) {
        exchanges.poll_call(context, &mut self.call);
        if replicator.get_disk_space(context.node_id).pressure < DiskPressure::High {
            self.pressure_start = None;
        } else if self.call.is_none() && context.poll_timer(&mut self.next_report, REPORT_INTERVAL) {
            let duration = context.now - *self.pressure_start.get_or_insert(context.now);
            self.call = Some(exchanges.start_call(context, Command::ReportDiskPressure(duration), CALL_TIMEOUT));
        }
    }
}
