//! The script engine without its clocks, so that a run does not depend on the speed of the host.

use std::time::Duration;

use bytes::Bytes;
use vatline_bench::schedule::compile_application;
use vatline_model::{
    Candidate, ClassId, DeployNumber, Engine, Execution, Failure, Invocation, Lane, Row, Turn,
    admin::directory::Application,
};
use vatline_script::{Limits, ScriptEngine};

/// Reports no busy time.
struct DeterministicEngine {
    inner: ScriptEngine,
}

pub fn create_script_engine(lane: Lane) -> Box<dyn Engine> {
    let limits = Limits { cpu_time: Duration::MAX, ..Limits::for_lane(lane) };
    Box::new(DeterministicEngine { inner: ScriptEngine::with_limits(lane, limits) })
}

/// Compiles `sources`, and evaluates the `static version` of each class.
pub fn build_application(sources: &[(&str, &str)]) -> anyhow::Result<Application> {
    let (application, mut engine) = (compile_application(sources)?, ScriptEngine::new(Lane::Background));
    engine.install_deploy(DeployNumber(1), &application.bundle)?;
    Ok(Application { classes: engine.list_classes(), ..application })
}

impl Engine for DeterministicEngine {
    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        self.inner.execute(invocation, turn)
    }

    fn prepare_candidate(&mut self, candidate: &Candidate) -> Result<bool, Failure> {
        self.inner.prepare_candidate(candidate)
    }

    fn unload_candidate(&mut self) {
        self.inner.unload_candidate();
    }

    fn classify_object(&self, row: &Row) -> Option<(ClassId, u32)> {
        self.inner.classify_object(row)
    }

    fn get_deploy(&self) -> DeployNumber {
        self.inner.get_deploy()
    }

    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        self.inner.install_deploy(deploy, bundle)
    }
}
