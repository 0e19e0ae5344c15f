//! Loads and frees applications on other threads, because both take time in proportion to the size of the code.

use std::{
    io,
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::Bytes;
use vatline_bundle::Bundle;
use vatline_model::{DeployNumber, ErrorCode, Failure};

use crate::{REQUIRED_THREAD_STACK_BYTES, application::Application};

/// An application between executions, on its way to another thread.
struct Detached(Application);

// SAFETY: Between executions, the application owns every `Rc` and every value of its context, so none stays behind.
// QuickJS has no thread-local state, and `Context::enter` sets the stack bounds and the CPU clock for each entry.
unsafe impl Send for Detached {}

pub fn load_application(deploy: DeployNumber, bundle: &[u8], cpu_time: Duration) -> Result<Application, Failure> {
    let bundle = Bundle::decode(bundle).map_err(|error| Failure::new(ErrorCode::InvalidRequest, error.to_string()))?;
    Application::load(deploy, bundle.into(), cpu_time)
}

/// Frees `application`, which must not be executing. Without a thread for it, it is freed on this one.
pub fn unload_application(application: Application) {
    let detached = Detached(application);
    spawn_thread(move || drop(detached)).ok();
}

/// [`load_application`] on a thread of its own.
pub struct Loader {
    deploy: DeployNumber,
    bundle: Bytes,
    thread: JoinHandle<Result<Detached, Failure>>,
}

impl Loader {
    pub fn start(deploy: DeployNumber, bundle: Bytes, cpu_time: Duration) -> io::Result<Self> {
        let thread_bundle = bundle.clone();
        let thread = spawn_thread(move || load_application(deploy, &thread_bundle, cpu_time).map(Detached))?;
        Ok(Self { deploy, bundle, thread })
    }

    /// The number does not suffice, because deploys use numbers again after an accepted rollback.
    pub fn is_loading(&self, deploy: DeployNumber, bundle: &Bytes) -> bool {
        self.deploy == deploy && self.bundle == bundle
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn wait_for_application(self) -> Result<Application, Failure> {
        self.thread.join().expect("the loader thread panicked").map(|Detached(application)| application)
    }
}

fn spawn_thread<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name("loader".into()).stack_size(REQUIRED_THREAD_STACK_BYTES).spawn(task)
}
