//! Reads the cluster's final state through queries and checks it.

use std::{cell::RefCell, time::Duration};

use anyhow::Result;
use tokio::time::{Instant, sleep};
use vatline_client::{Destination, Error, ErrorCode, Value};
use vatline_model::admin::{
    AdminRequest,
    directory::{ClusterStatus, DirectoryRequest},
};

use super::{
    checks::Checker,
    data_set::{DataSet, State},
    workload::{Ledger, Mix},
};
use crate::{
    cluster::{Cluster, retry_request, run_phase},
    violations::Violations,
};

/// Messages and prepared transactions that make no progress for this long are reported.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const LICENSE_CONCURRENCY: usize = 1024;

pub async fn verify_run(
    cluster: &Cluster,
    data_set: &DataSet,
    mix: Mix,
    initial: &State,
    ledger: &Ledger,
) -> Result<Violations> {
    let checker = Checker::new(data_set.layout, mix, initial, ledger);
    let mut state = data_set.read_state(cluster).await?;
    let mut undelivered_count = checker.count_undelivered_statements(&state.accounts);
    let mut progress_time = Instant::now();
    while undelivered_count > 0 && progress_time.elapsed() < SETTLE_TIMEOUT {
        eprintln!("Waiting for {undelivered_count} statements");
        sleep(POLL_INTERVAL).await;
        (state.catalogs, state.accounts) = data_set.read_catalogs_and_accounts(cluster).await?;
        let remaining_count = checker.count_undelivered_statements(&state.accounts);
        if std::mem::replace(&mut undelivered_count, remaining_count) > remaining_count {
            progress_time = Instant::now();
        }
    }
    let violations = RefCell::new(checker.check_state(&state));
    let licenses = checker.list_revoked_licenses();
    run_phase("Checking licenses", licenses.len(), LICENSE_CONCURRENCY, async |index| {
        let (right, license) = licenses[index];
        let answer = retry_request(|| cluster.client.query(license, "download", &[])).await;
        check_revocation(right, answer, &mut violations.borrow_mut());
        Ok(())
    })
    .await?;
    let mut violations = violations.into_inner();
    if let Some(prepared_count @ 1..) = wait_for_prepared_count(cluster).await {
        violations.record("prepared", format!("prepared_count={prepared_count} after {SETTLE_TIMEOUT:?} without load"));
    }
    Ok(violations)
}

pub fn check_revocation(right: usize, download: Result<Value, Error>, violations: &mut Violations) {
    if !download.as_ref().is_err_and(|error| error.code() == ErrorCode::ReferenceRevoked) {
        violations.record("revocation", format!("right={right}: a replaced license gave {download:?}"));
    }
}

/// Waits until nothing is prepared. Returns the last count, or `None` if no node gave a status.
async fn wait_for_prepared_count(cluster: &Cluster) -> Option<u64> {
    let request = AdminRequest::Directory(DirectoryRequest::GetStatus);
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    loop {
        let status: ClusterStatus = cluster.client.send_admin_request(Destination::AnyNode, &request).await.ok()?;
        if status.prepared_count == 0 || Instant::now() >= deadline {
            return Some(status.prepared_count);
        }
        sleep(POLL_INTERVAL).await;
    }
}
