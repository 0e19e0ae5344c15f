//! The stored rows that each step of a leader reads, for [`crate::store_reads`]. A read that is missing here is still
//! answered, but waits for the disk on the protocol thread.

use vatline_model::{Key, KeyRange, KeySpace, ObjectId, Scan};

use super::{Leader, MAX_SCAN_BYTES, fetch::TARGET_REPLY_BYTES};
use crate::{
    Host,
    cells::{Footprint, MAX_FETCH_COST, RowBase, RowFootprint, SCAN_COST},
    claim::Claim,
    store_reads::{LeaderStep, RowLoads},
    timers::{LeaderTimer, Timer},
    wire::{FetchMode, Request, SequencerRequest},
};

impl Leader {
    pub fn probe_step(&self, host: &mut Host, step: &LeaderStep, loads: &mut RowLoads) {
        match step {
            LeaderStep::Request(routed) => self.probe_request(host, &routed.request, loads),
            LeaderStep::Timer(Timer::Leader { timer: LeaderTimer::Purge, .. }) => self.probe_purge(host, loads),
            LeaderStep::Timer(Timer::Leader { timer: LeaderTimer::FireTimers(_), .. }) => {
                self.probe_timers(host, loads)
            }
            LeaderStep::Timer(_) => {}
        }
    }

    fn probe_request(&self, host: &mut Host, request: &Request, loads: &mut RowLoads) {
        match request {
            Request::Fetch(fetch) if !matches!(fetch.mode, FetchMode::Validate(_)) => {
                loads.max_row_bytes = Some(TARGET_REPLY_BYTES);
                let mut row_bytes = 0;
                for key in fetch.keys.iter().take(MAX_FETCH_COST) {
                    let row = loads.read_row(host.timelines, self.timeline, key);
                    row_bytes += row.map_or(0, |row| row.get_byte_count());
                    if row_bytes > TARGET_REPLY_BYTES {
                        break;
                    }
                }
                let mut byte_count = 0;
                for scan in fetch.scans.iter().take(MAX_FETCH_COST / SCAN_COST) {
                    let page = loads.scan_page(host.timelines, self.timeline, scan, MAX_SCAN_BYTES);
                    byte_count += page.map_or(0, |page| page.byte_count);
                    if byte_count > TARGET_REPLY_BYTES {
                        break;
                    }
                }
            }
            Request::Prepare(prepare) => self.probe_footprint(host, &prepare.footprint, loads),
            Request::PreparePart { part, .. } => self.probe_footprint(host, part, loads),
            Request::PrepareBranch(branch) => self.probe_footprint(host, &branch.footprint, loads),
            Request::Sequencer(SequencerRequest::Submit(submission))
                if submission.invocation.target.timeline == self.timeline =>
            {
                self.probe_claim(host, &submission.claim, loads)
            }
            Request::Deliver { source, .. } => self.probe_key(host, &source.get_key(KeySpace::Inbox), loads),
            _ => {}
        }
    }

    fn probe_footprint(&self, host: &mut Host, footprint: &Footprint, loads: &mut RowLoads) {
        footprint.rows.iter().for_each(|(key, row)| self.probe_row(host, key, row, loads));
        footprint.outcomes.iter().for_each(|write| self.open_outcomes(host).probe_outcome(&write.id, loads));
        for read in &footprint.scans {
            let scan = Scan::forward(read.range.clone(), read.row_count + 1);
            loads.scan_page(host.timelines, self.timeline, &scan, 2 * MAX_SCAN_BYTES);
        }
    }

    /// Covers the validation of `row`, its application and its record.
    pub fn probe_row(&self, host: &mut Host, key: &Key, row: &RowFootprint, loads: &mut RowLoads) {
        if row.base != RowBase::New && !row.is_empty() {
            self.probe_key(host, key, loads);
        }
        if let Some(&owner) = key[1..].first_chunk()
            && (key.is_in(KeySpace::Entry) || key.is_in(KeySpace::Facet))
            && row.is_changed()
        {
            self.probe_key(host, &Key::from_object(ObjectId(owner)), loads);
        }
    }

    pub fn probe_claim(&self, host: &mut Host, claim: &Claim, loads: &mut RowLoads) {
        match claim {
            Claim::Outcome { id, .. } => self.open_outcomes(host).probe_outcome(id, loads),
            Claim::Inbox { .. } => self.probe_key(host, &claim.get_key(), loads),
        }
    }

    pub fn probe_key(&self, host: &mut Host, key: &Key, loads: &mut RowLoads) {
        loads.read_row(host.timelines, self.timeline, key);
    }

    /// Covers the decision whether the vat can become idle.
    pub fn probe_idleness(&self, host: &mut Host, loads: &mut RowLoads) {
        let scan = Scan::forward(KeyRange::from_space(KeySpace::DeadLetter), 1);
        loads.scan_page(host.timelines, self.timeline, &scan, MAX_SCAN_BYTES);
        self.probe_results(host, Key::default(), loads);
    }
}
