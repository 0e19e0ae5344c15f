//! Deploys: the repeats of their requests, their progress, and the creation of the root object.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use vatline_model::{
    DeployNumber, ErrorCode, Failure,
    admin::{
        AdminRequest,
        deploy::{
            CheckReply, DeployMode, DeployOptions, DeployProgress, DeployResponse, MigrationState, PendingDeploy,
        },
        directory::{Application, DeployReply, DirectoryRequest},
    },
    client::CallKind,
};

use crate::{CallOptions, Client, Destination, Error};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After this time without an answer from the node of a pending deploy, the request is repeated on any node.
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Performs deploys with one set of options. An unavailable timeline, as in a cluster that has just started, is retried
/// until there has been no progress for the client's timeout.
pub struct Deployer<'a> {
    client: &'a Client,
    options: DeployOptions,
    observe_progress: &'a (dyn Fn(&DeployProgress) + Sync),
    last_progress: Option<DeployProgress>,
    last_progress_time: Instant,
}

impl Client {
    /// Calls [`Deployer::deploy`] with the default options.
    pub async fn deploy(&self, application: Application) -> Result<DeployReply, Error> {
        Deployer::new(self, DeployOptions::default(), &|_| {}).deploy(application).await
    }

    /// Calls [`Deployer::check_deploy`] with the default options.
    pub async fn check_deploy(&self, application: Application) -> Result<CheckReply, Error> {
        Deployer::new(self, DeployOptions::default(), &|_| {}).check_deploy(application).await
    }
}

impl<'a> Deployer<'a> {
    /// `observe_progress` is called twice a second during a dry run or a wait for a backfill.
    pub fn new(
        client: &'a Client,
        options: DeployOptions,
        observe_progress: &'a (dyn Fn(&DeployProgress) + Sync),
    ) -> Self {
        Self { client, options, observe_progress, last_progress: None, last_progress_time: Instant::now() }
    }

    /// Installs `application` on every reachable node, and creates the root object unless it exists. It does not wait for
    /// the backfill that it starts.
    ///
    /// After [`Error::Unresolved`] the code is installed or may be, as its message says. [`Error::Aborted`] is from the
    /// creation of the root, which follows the installation.
    pub async fn deploy(mut self, application: Application) -> Result<DeployReply, Error> {
        let (id, mut may_be_sent) = (generate_deploy_id(), false);
        let reply = loop {
            match self.replace_latest_deploy(id, &application, &mut may_be_sent).await {
                Err(error) if self.is_retried(&error) => sleep(RETRY_DELAY).await,
                result => break check_installation(result, may_be_sent)?,
            }
        };
        loop {
            let options = CallOptions { kind: CallKind::CreateRoot, ..CallOptions::default() };
            match self.client.prepare_call(reply.root, "", &[], options)?.send().await {
                Ok(Some(vatline_value::Value::Token(root))) => return Ok(DeployReply { root, ..reply }),
                Ok(result) => return Ok(DeployReply { is_root_created: result == Some(true.into()), ..reply }),
                Err(error) if self.is_retried(&error) => sleep(RETRY_DELAY).await,
                Err(error @ Error::Aborted(_)) => return Err(error),
                Err(error) => {
                    let effect =
                        format!("version={} is installed, but the root object is not confirmed", reply.version);
                    return Err(qualify_deploy_error(&effect, error));
                }
            }
        }
    }

    /// Fails as [`Self::deploy`] would. It changes nothing.
    pub async fn check_deploy(mut self, application: Application) -> Result<CheckReply, Error> {
        self.perform_request(DirectoryRequest::CheckDeploy { application, options: self.options.clone() }).await
    }

    /// Performs the dry run of a backfill in [`MigrationState::Unconfirmed`]. It changes nothing.
    pub async fn check_legacy_backfill(mut self) -> Result<CheckReply, Error> {
        self.perform_request(DirectoryRequest::CheckLegacyBackfill { options: self.options.clone() }).await
    }

    /// Starts that backfill, if no deploy has followed its `check`.
    pub async fn confirm_legacy_backfill(mut self, check: &CheckReply) -> Result<DeployReply, Error> {
        let request = DirectoryRequest::StartLegacyBackfill {
            id: generate_deploy_id(),
            previous: DeployNumber(check.version.0 - 1),
            is_confirmed: true,
            options: DeployOptions { check_limit: Some(0), ..self.options.clone() },
        };
        check_installation(self.perform_request(request).await, true)
    }

    fn is_retried(&self, error: &Error) -> bool {
        error.is_retryable() && self.last_progress_time.elapsed() < self.client.timeout
    }

    async fn replace_latest_deploy(
        &mut self,
        id: u64,
        application: &Application,
        may_be_sent: &mut bool,
    ) -> Result<DeployReply, Error> {
        let latest = self.client.describe_deploy().await?;
        let classes = latest.iter().flat_map(|latest| &latest.classes);
        let versions = classes.map(|class| (class.name.clone(), class.version));
        self.options.expected_versions.get_or_insert_with(|| versions.collect());
        let (mut previous, state) = latest.map(|latest| (latest.version, latest.migration_state)).unwrap_or_default();
        let (application, options) = (application.clone(), self.options.clone());
        if state == MigrationState::Unconfirmed && options.mode == DeployMode::Ordinary {
            let (id, options) = (generate_deploy_id(), options.clone());
            let request = DirectoryRequest::StartLegacyBackfill { id, previous, is_confirmed: false, options };
            previous = self.perform_request::<DeployReply>(request).await?.version;
        }
        *may_be_sent = true;
        self.perform_request(DirectoryRequest::Deploy { id, previous: Some(previous), application, options }).await
    }

    /// Sends `request`, and continues it for as long as it is pending.
    async fn perform_request<Reply: DeserializeOwned>(&mut self, request: DirectoryRequest) -> Result<Reply, Error> {
        let (client, request) = (self.client, AdminRequest::Directory(request));
        let continuing_client = client.with_timeout(CONTINUATION_TIMEOUT);
        let mut response = client.send_admin_request(Destination::AnyNode, &request).await?;
        loop {
            let PendingDeploy { node, operation_id, progress } = match response {
                DeployResponse::Pending(pending) => pending,
                DeployResponse::Done(reply) => return Ok(reply),
            };
            (self.observe_progress)(&progress);
            if self.last_progress.as_ref() != Some(&progress) {
                (self.last_progress, self.last_progress_time) = (Some(progress), Instant::now());
            }
            let continuation = AdminRequest::Directory(DirectoryRequest::ContinueDeploy { operation_id });
            response = match continuing_client.send_admin_request(Destination::Node(node), &continuation).await {
                Err(error) if error.is_retryable() || error.code() == ErrorCode::Timeout => {
                    client.send_admin_request(Destination::AnyNode, &request).await?
                }
                result => result?,
            };
        }
    }
}

fn generate_deploy_id() -> u64 {
    getrandom::u64().expect("the operating system provides random bytes")
}

/// Returns [`Error::Unresolved`] unless `result` is a final refusal, or shows that every reachable node has the code.
fn check_installation(result: Result<DeployReply, Error>, may_be_sent: bool) -> Result<DeployReply, Error> {
    match result {
        // It describes only the last copy of the request, and a rotation can retire the credential of an earlier one.
        Err(error) if error.is_retryable() || (may_be_sent && error.code() == ErrorCode::PermissionDenied) => {
            Err(qualify_deploy_error("the deploy may still take effect", error))
        }
        Ok(DeployReply { version, installation_error: Some(error), .. }) => {
            let message = format!("version={version} is stored, but {error}");
            Err(Error::Unresolved(Failure::new(ErrorCode::ApplicationError, message)))
        }
        result => result,
    }
}

fn qualify_deploy_error(effect: &str, error: Error) -> Error {
    let cause = if let Error::Refused(failure) = &error { failure.message.clone() } else { error.to_string() };
    Error::Unresolved(Failure::new(error.code(), format!("{effect}: {cause}")))
}
