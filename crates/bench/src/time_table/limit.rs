//! The least latency that the measured network and disks allow, by drawing each trip and sync from the probes' samples.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::statistics::{Latencies, Percentiles};

const DRAW_COUNT: usize = 20_000;
/// A purchase and a query wait for the slowest of up to this many other vats.
const MAX_OTHER_VAT_COUNT: usize = 4;

struct Model<'a> {
    round_trips_us: &'a [u32],
    syncs_us: &'a [u32],
    random: SmallRng,
}

impl Model<'_> {
    fn draw_round_trip(&mut self) -> u64 {
        u64::from(*self.round_trips_us.choose(&mut self.random).expect("there is a sample"))
    }

    /// The faster of two followers' round trip and sync.
    fn draw_replication(&mut self) -> u64 {
        let draw_follower = |()| {
            self.draw_round_trip() + u64::from(*self.syncs_us.choose(&mut self.random).expect("there is a sample"))
        };
        let [first, second] = [(); 2].map(draw_follower);
        first.min(second)
    }

    /// The client's round trip, and two rounds that each end with the slowest vat.
    fn draw_two_rounds(&mut self, draw_round: fn(&mut Self) -> u64) -> u64 {
        let vat_count = self.random.random_range(1..=MAX_OTHER_VAT_COUNT);
        let rounds: u64 = (0..2).filter_map(|_| (0..vat_count).map(|_| draw_round(self)).max()).sum();
        self.draw_round_trip() + rounds
    }

    fn compute_percentiles(&mut self, draw_latency: impl Fn(&mut Self) -> u64) -> Percentiles {
        summarize_samples((0..DRAW_COUNT).map(|_| draw_latency(self)))
    }
}

pub fn summarize_samples(samples_us: impl IntoIterator<Item = u64>) -> Percentiles {
    let mut latencies = Latencies::default();
    samples_us.into_iter().for_each(|sample_us| latencies.record(Some(Duration::from_micros(sample_us))));
    latencies.compute_percentiles()
}

/// A one-timeline call has 4 trips and a sync, a purchase 8 trips and 2 syncs, and a query 6 trips. The result is empty without samples.
pub fn compute_limits(round_trips_us: &[u32], syncs_us: &[u32]) -> BTreeMap<&'static str, Percentiles> {
    if round_trips_us.is_empty() || syncs_us.is_empty() {
        return BTreeMap::new();
    }
    let mut model = Model { round_trips_us, syncs_us, random: SmallRng::seed_from_u64(0) };
    let single = model.compute_percentiles(|model| model.draw_round_trip() + model.draw_replication());
    let purchase = model.compute_percentiles(|model| {
        model.draw_two_rounds(|model| model.draw_round_trip() / 2 + model.draw_replication())
    });
    let query = model.compute_percentiles(|model| model.draw_two_rounds(Model::draw_round_trip));
    [("single", single), ("purchase", purchase), ("hot_purchase", purchase), ("query", query)].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constant_samples_give_the_counts_of_trips_and_syncs() {
        let limits = compute_limits(&[2000], &[100]);
        assert_eq!(["single", "purchase", "query"].map(|kind| limits[kind].p99), [4.1, 8.2, 6.0].map(Some));
        assert!(compute_limits(&[], &[100]).is_empty());
    }

    #[test]
    fn one_slow_follower_costs_nothing() {
        // Both followers are slow in 0.25% of the replications.
        let syncs_us = [vec![100; 19], vec![50_000]].concat();
        let single = compute_limits(&[200], &syncs_us)["single"];
        assert_eq!((single.p99, single.max), (Some(0.5), Some(50.4)));
    }
}
