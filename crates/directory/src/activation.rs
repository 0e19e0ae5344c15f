//! Gets idle vats a leader for the work that visits each of them, a page at a time.

use std::collections::BTreeMap;

use vatline_model::{NodeId, TimelineId, TimelineSet, Timelines};

use crate::{context::Context, message::Body};

const PAGE_VAT_COUNT: usize = 4096;

/// Keeps the first of `vats` that can have a leader active for a few seconds.
pub fn activate_page(context: &mut Context, timelines: &impl Timelines, vats: impl Iterator<Item = TimelineId>) {
    let (map, detector) = (&context.map, timelines.get_failure_detector());
    let has_majority = |vat: &TimelineId| {
        let hosts = map.get_hosts(*vat);
        2 * hosts.iter().filter(|&&node| !detector.is_suspected(node)).count() >= hosts.len()
    };
    let mut vats_by_host = BTreeMap::<NodeId, TimelineSet>::new();
    for vat in vats.filter(has_majority).take(PAGE_VAT_COUNT) {
        map.get_hosts(vat).iter().for_each(|&host| _ = vats_by_host.entry(host).or_default().insert(vat));
    }
    vats_by_host.into_iter().for_each(|(host, vats)| context.send(host, Body::KeepActive(vats)));
}
