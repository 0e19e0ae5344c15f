//! The code of a planned deploy, which an engine holds beside the active one during a dry run.

use std::time::Duration;

use vatline_model::{Candidate, DryRunRequest, ErrorCode, Failure, Invocation};

use crate::{
    application::Application,
    quickjs::loader::{Loader, load_application},
};

pub struct LoadedCandidate {
    candidate: Candidate,
    /// Whether it loads on another thread.
    is_detached: bool,
    load_cpu_time: Duration,
    loader: Option<Loader>,
    /// `None` until the load has ended.
    application: Option<Result<Application, Failure>>,
}

impl LoadedCandidate {
    pub fn new(candidate: Candidate, is_detached: bool, load_cpu_time: Duration) -> Self {
        Self { candidate, is_detached, load_cpu_time, loader: None, application: None }
    }

    pub fn get_id(&self) -> u64 {
        self.candidate.id
    }

    /// Starts or continues the load, and returns whether it has ended. One that lacked memory starts again.
    pub fn poll_load(&mut self) -> Result<bool, Failure> {
        let Candidate { deploy, bundle, .. } = &self.candidate;
        self.application.take_if(|result| result.as_ref().is_err_and(|failure| failure.code == ErrorCode::Overloaded));
        if self.application.is_none() && self.loader.is_none() {
            self.loader =
                self.is_detached.then(|| Loader::start(*deploy, bundle.clone(), self.load_cpu_time).ok()).flatten();
            self.application = self.loader.is_none().then(|| load_application(*deploy, bundle, self.load_cpu_time));
        }
        if let Some(loader) = self.loader.take_if(|loader| loader.is_finished()) {
            self.application = Some(loader.wait_for_application());
        }
        match &self.application {
            Some(Err(failure)) => Err(failure.clone()),
            application => Ok(application.is_some()),
        }
    }

    /// Frees the heap that executions have retained. If the load fails this time, the present application stays.
    pub fn reload_application(&mut self) {
        if let Ok(application) = load_application(self.candidate.deploy, &self.candidate.bundle, self.load_cpu_time) {
            self.application = Some(Ok(application));
        }
    }

    /// Returns the application if it is loaded, and `dry_run` names this candidate.
    pub fn find_application(&self, dry_run: &Invocation) -> Option<&Application> {
        DryRunRequest::decode(&dry_run.arguments).filter(|request| request.candidate == self.candidate.id)?;
        self.application.as_ref()?.as_ref().ok()
    }

    pub fn into_application(self) -> Option<Application> {
        self.application?.ok()
    }
}
