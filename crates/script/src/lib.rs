//! The object model on QuickJS.

mod console;
mod limits;

use bytes::Bytes;
pub use console::{ConsoleLevel, ConsoleLine, ConsoleSink};
pub use limits::{Limits, REQUIRED_THREAD_STACK_BYTES};
use vatline_model::{DeployNumber, Engine, Execution, Failure, Invocation, Lane, Turn};

/// An [`Engine`] on QuickJS. It is not `Send`: create it on the thread that uses it.
pub struct ScriptEngine(std::marker::PhantomData<*mut ()>);

impl ScriptEngine {
    /// Creates an engine with the default limits of `lane`. It allocates no runtime until the first deploy.
    pub fn new(lane: Lane) -> Self {
        Self::with_limits(lane, Limits::for_lane(lane))
    }

    pub fn with_limits(_lane: Lane, _limits: Limits) -> Self {
        Self(std::marker::PhantomData)
    }

    /// Sets the receiver of console output. Without one, the output is discarded.
    pub fn set_console_sink(&mut self, _sink: ConsoleSink) {}
}

impl Engine for ScriptEngine {
    fn install_deploy(&mut self, _deploy: DeployNumber, _bundle: &Bytes) -> Result<(), Failure> {
        todo!()
    }

    fn get_deploy(&self) -> DeployNumber {
        DeployNumber(0)
    }

    fn execute(&mut self, _invocation: &Invocation, _turn: &mut dyn Turn) -> Execution {
        todo!()
    }
}
