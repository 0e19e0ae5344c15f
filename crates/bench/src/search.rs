//! The search for the highest sustained rate: grow until a trial fails, then bisect.

use anyhow::Result;

use crate::{
    LoadOptions,
    report::{Measurement, Trial, format_number},
};

const MAX_P99_MS: f64 = 100.0;
/// Quick aborts must not pass for throughput. Failing purchases are 0.16% of the Furlong mix.
const MIN_COMMITTED_FRACTION: f64 = 0.97;
/// The search ends when the lowest failed rate is at most this factor above the highest sustained one.
const RESOLUTION: f64 = 1.05;
const GROWTH_FACTOR: f64 = 2.0;
const MIN_RATE: f64 = 10.0;

/// Measures `options.rate`, or with `options.find_max`, searches from there.
pub fn measure_rates(
    options: &LoadOptions,
    mut measure_rate: impl FnMut(f64) -> Result<Measurement>,
) -> Result<(Measurement, Vec<Trial>)> {
    if !options.find_max {
        return Ok((measure_rate(options.rate)?, Vec::new()));
    }
    let mut trials = Vec::new();
    let mut best = None;
    let mut next_rate = Some(options.rate);
    while let Some(rate) = next_rate {
        let measurement = measure_rate(rate)?;
        let trial = evaluate_trial(&measurement);
        eprintln!(
            "offered={rate:.0}/s committed={:.0}/s p99={} ms",
            trial.committed_per_second,
            format_number(Some(trial.p99_ms))
        );
        if trial.is_sustained || !trials.iter().any(|trial: &Trial| trial.is_sustained) {
            best = Some(measurement);
        }
        trials.push(trial);
        next_rate = choose_next_rate(&trials);
    }
    Ok((best.expect("there was at least one trial"), trials))
}

fn evaluate_trial(measurement: &Measurement) -> Trial {
    let &Measurement { offered_per_second, committed_per_second, duration_seconds, .. } = measurement;
    let p99_ms = measurement.latency_ms.values().filter_map(|latency| latency.p99).fold(0.0, f64::max);
    // Allows three standard deviations of the number of Poisson arrivals.
    let min_rate = MIN_COMMITTED_FRACTION * offered_per_second - 3.0 * (offered_per_second / duration_seconds).sqrt();
    let is_sustained = p99_ms <= MAX_P99_MS && committed_per_second >= min_rate;
    Trial { offered_per_second, committed_per_second, p99_ms, is_sustained }
}

fn choose_next_rate(trials: &[Trial]) -> Option<f64> {
    let list_rates = |is_sustained| {
        trials.iter().filter(move |trial| trial.is_sustained == is_sustained).map(|trial| trial.offered_per_second)
    };
    match (list_rates(true).reduce(f64::max), list_rates(false).reduce(f64::min)) {
        (Some(sustained), Some(failed)) => (failed > sustained * RESOLUTION).then(|| (sustained * failed).sqrt()),
        (Some(sustained), None) => Some(sustained * GROWTH_FACTOR),
        (None, failed) => failed.map(|rate| rate / GROWTH_FACTOR).filter(|&rate| rate >= MIN_RATE),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_ends_just_below_the_capacity() {
        for capacity in [0.0, 30.0, 4999.0, 245_000.0] {
            let mut trials = Vec::new();
            let mut next_rate = Some(5000.0);
            while let Some(rate) = next_rate {
                let is_sustained = rate <= capacity;
                trials.push(Trial { offered_per_second: rate, committed_per_second: rate, p99_ms: 1.0, is_sustained });
                next_rate = choose_next_rate(&trials);
            }
            let best = trials.iter().rfind(|trial| trial.is_sustained).map_or(0.0, |trial| trial.offered_per_second);
            assert!(best <= capacity && best * RESOLUTION >= capacity, "capacity={capacity}, best={best}");
        }
    }
}
