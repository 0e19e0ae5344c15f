//! Assigns the phase times of Furlong's methods to its kinds of requests.

use std::collections::BTreeMap;

use vatline_model::admin::call_times::{CallPath, MethodTimes};

use super::workload::Furlong;
use crate::{driver::Workload, phase_times::PhaseFigures, statistics::Statistics};

/// The leaders know only how a purchase has committed, so one of the hot catalog outside its stream does not count as hot.
fn is_of_kind(times: &MethodTimes, kind: &str) -> bool {
    matches!(
        (kind, times.method.as_str(), times.path),
        ("single", "recordPlay" | "setPrice", _)
            | ("purchase", "purchase", _)
            | ("hot_purchase", "purchase", CallPath::HotObject)
            | ("query", "auditSale", _)
    )
}

pub fn compute_phase_figures(statistics: &Statistics, methods: &[MethodTimes]) -> BTreeMap<&'static str, PhaseFigures> {
    let figures = Furlong::KINDS.iter().zip(&statistics.kinds).filter_map(|(kind, statistics)| {
        let methods = methods.iter().filter(|times| is_of_kind(times, kind.name));
        Some((kind.name, PhaseFigures::new(methods, &statistics.total.latencies)?))
    });
    figures.collect()
}
