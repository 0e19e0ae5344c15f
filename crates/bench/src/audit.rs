//! A query that sums all balances while transfers run. Only a consistent snapshot gives the initial total.

use std::time::{Duration, Instant};

use tokio::time::{sleep, sleep_until};
use vatline_client::Value;

use crate::{
    cluster::{Cluster, is_caused_by_outage},
    driver::Observation,
    statistics::{Latencies, Percentiles},
    violations::Violations,
};

const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Auditor<'a> {
    cluster: &'a Cluster,
    /// The arguments of the root's `sumBalances`.
    arguments: [Value; 1],
    expected_total: i64,
    latencies: Latencies,
    violations: Violations,
}

impl<'a> Auditor<'a> {
    pub fn new(cluster: &'a Cluster, vats: Value, expected_total: i64) -> Self {
        Self {
            cluster,
            arguments: [vats],
            expected_total,
            latencies: Latencies::default(),
            violations: Violations::default(),
        }
    }

    /// Starts one audit after another for as long as the measurement lasts.
    pub async fn audit_repeatedly(&mut self, observation: &Observation) {
        sleep_until(observation.measurement_start.into()).await;
        let client = self.cluster.client.with_timeout(AUDIT_TIMEOUT);
        for index in (0..).take_while(|_| Instant::now() < observation.measurement_end) {
            let start_time = Instant::now();
            let answer = client.query(self.cluster.root, "sumBalances", &self.arguments).await;
            self.latencies.record(answer.is_ok().then(|| start_time.elapsed()));
            match answer {
                Ok(total) => self.violations.check_equal("audit", ("audit", index), self.expected_total.into(), total),
                Err(error) if is_caused_by_outage(&error) => sleep(RETRY_DELAY).await,
                Err(error) => return self.violations.record("audit", error.to_string()),
            }
        }
    }

    pub fn finish(self, violations: &mut Violations) -> Percentiles {
        violations.merge(self.violations);
        self.latencies.compute_percentiles()
    }
}
