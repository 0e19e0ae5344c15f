//! Lists the vats for jobs over a class.
//!
//! This node's map can lack a vat that another node has already used. So a job's first request waits for a call to the
//! directory that starts after it. The timelines of that moment are the ones that the job visits.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{ObjectId, TimelineId};

use crate::{
    context::Context,
    exchanges::Exchanges,
    message::{Command, ExchangeId},
};

/// A job that is evicted asks the directory again.
const MAX_JOB_COUNT: usize = 4096;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct VatListings {
    timeline_counts: BTreeMap<ObjectId, u32>,
    /// The job for which `call` is made. Others poll until it is free.
    waiting_job: Option<ObjectId>,
    call: Option<ExchangeId>,
}

impl VatListings {
    /// See [`vatline_model::Placement::poll_vats`].
    pub fn poll_vats(
        &mut self,
        context: &mut Context,
        job: ObjectId,
        first_vat: TimelineId,
        limit: usize,
    ) -> Option<Vec<TimelineId>> {
        let Some(&timeline_count) = self.timeline_counts.get(&job) else {
            self.waiting_job.get_or_insert(job);
            context.wake_now();
            return None;
        };
        let is_live = |vat: &TimelineId| context.map.get_assignment(*vat).is_some_and(|vat| !vat.is_abandoned);
        Some((first_vat.0..timeline_count).map(TimelineId).filter(is_live).take(limit).collect())
    }

    pub fn tick(&mut self, context: &mut Context, exchanges: &mut Exchanges) {
        if let Some(result) = exchanges.poll_call(context, &mut self.call)
            && let Some(job) = self.waiting_job.take().filter(|_| result.is_ok())
        {
            if self.timeline_counts.len() == MAX_JOB_COUNT {
                self.timeline_counts.clear();
            }
            self.timeline_counts.insert(job, context.map.timeline_count());
        }
        if self.call.is_none() && self.waiting_job.is_some() {
            self.call = Some(exchanges.start_call(context, Command::Synchronize, CALL_TIMEOUT));
        }
    }
}
