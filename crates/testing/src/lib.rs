//! Runs an application's TypeScript tests. Entry point: [`TestFile`].
//!
//! A test runs in a JavaScript context of its own, outside any transaction, as a client does. It gets a new cluster of
//! production `Node`s with the production engine, connected in memory and driven in virtual time.
//!
//! - `cluster` performs the nodes' effects, and `jobs` runs their long turns.
//! - `requests` sends requests to their leaders, through failovers.
//! - `session` implements the commands of the test API.
//! - `runner` and `api.js` run the test's code.

mod client_modules;
mod cluster;
mod jobs;
mod requests;
mod runner;
mod session;

use std::path::Path;

use vatline_model::admin::directory::Application;

pub use runner::{TestFile, TestResult};
pub use session::START_TIME;

/// Compiles the application at a path.
pub type LoadApplication<'a> = dyn FnMut(&Path) -> anyhow::Result<Application> + 'a;
