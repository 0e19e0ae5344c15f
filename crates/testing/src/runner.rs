//! Loads a test file into QuickJS, and passes commands and their results between it and a [`Session`].

use std::{
    path::{Path, PathBuf},
    rc::Rc,
};

use anyhow::{Context as _, anyhow, bail};
use rquickjs::{
    CatchResultExt, CaughtError, Context, Ctx, Function, Module, Object, Runtime,
    function::IntoArgs,
    loader::{BuiltinLoader, ImportAttributes, Resolver},
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};
use vatline_bundle::{RUNTIME_EXPORTS, RUNTIME_MODULE};
use vatline_compiler::TEST_MODULE;
use vatline_model::Failure;
use vatline_value::format_token;

use crate::{
    LoadApplication,
    client_modules::compile_client_modules,
    cluster::{Cluster, Output},
    session::{Command, CommandId, START_TIME, Session},
};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Declaration {
    name: String,
    node_count: u32,
    entry_path: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(tag = "status", rename_all = "camelCase")]
enum RunnerState {
    Running { commands: Vec<(CommandId, Command)> },
    Passed,
    Failed { message: String, stack: String },
}

pub struct TestResult {
    /// The error with its stack trace, if the test failed.
    pub failure: Option<String>,
    /// The console output of the test and of the application.
    pub output: Vec<String>,
}

/// A test file whose top-level code has run.
pub struct TestFile {
    directory: PathBuf,
    modules: Vec<vatline_bundle::Module>,
    context: Context,
    declarations: Vec<Declaration>,
}

impl TestFile {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let modules = vatline_compiler::compile_test_file(path)?;
        // A test can import constants from the application, whose classes must then load, and never run.
        let refusal = r#"{ throw new Error("objects run only inside the cluster; call them through a reference"); }"#;
        let stubs = RUNTIME_EXPORTS.iter().map(|name| format!("export function {name}() {refusal}\n"));
        let provided = [(TEST_MODULE, include_str!("api.js").to_owned()), (RUNTIME_MODULE, stubs.collect())];
        let mut loader = BuiltinLoader::default();
        for (name, code) in modules.iter().map(|module| (module.name.as_str(), module.code.clone())).chain(provided) {
            loader.add_module(name, code);
        }
        for (name, code) in compile_client_modules()? {
            loader.add_module(name, code);
        }
        let runtime = Runtime::new()?;
        runtime.set_loader(ExactResolver, loader);
        runtime.set_host_promise_rejection_tracker(Some(Box::new(|context, promise, reason, is_handled| {
            // It fails only while the driver loads, and the import then reports the rejection.
            let _ = get_driver_function(&context, "trackRejection")
                .and_then(|track| track.call::<_, ()>((promise, reason, is_handled)));
        })));
        let directory = path.parent().unwrap_or(path).to_owned();
        let mut file = Self { directory, modules, context: Context::full(&runtime)?, declarations: Vec::new() };
        file.context.with(|context| {
            let import = |name: &str| Module::import(&context, name)?.finish::<Object>();
            let result = import(TEST_MODULE).and_then(|_| import(&file.modules[0].name));
            result.map(drop).catch(&context).map_err(|error| file.describe_exception(error))
        })?;
        file.declarations = file.call_driver("listTests", ())?;
        Ok(file)
    }

    pub fn list_test_names(&self) -> impl Iterator<Item = &str> {
        self.declarations.iter().map(|declaration| declaration.name.as_str())
    }

    /// Runs the test at `index` on a new cluster. `seed` determines ids, placement, `Math.random()` and crash points.
    pub fn run_test(
        &self,
        index: usize,
        seed: u64,
        default_entry_path: &Path,
        load_application: &mut LoadApplication,
    ) -> TestResult {
        let output = Output::default();
        let declaration = &self.declarations[index];
        let entry_path = declaration.entry_path.as_ref().map(|path| self.directory.join(path));
        let result = Cluster::start(declaration.node_count, seed, START_TIME, Rc::clone(&output)).and_then(|cluster| {
            let mut session = Session::new(cluster, Rc::clone(&output), &self.directory, load_application);
            let root = session.deploy_application(entry_path.as_deref().unwrap_or(default_entry_path), Vec::new())?;
            self.call_driver::<(), _>("startTest", (index, format_token(&root), START_TIME.as_millis() as f64))?;
            self.drive_test(&mut session)?;
            session.check_ignored_failures()
        });
        TestResult { failure: result.err().map(|error| describe_error(&error)), output: output.take() }
    }

    fn drive_test(&self, session: &mut Session) -> anyhow::Result<()> {
        loop {
            let results = match self.call_driver("takeProgress", ())? {
                RunnerState::Running { commands } if commands.is_empty() => Some(session.wait_for_invocations()?)
                    .filter(|results| !results.is_empty())
                    .context("the test awaits a promise that never settles")?,
                RunnerState::Running { commands } => {
                    let execute = |(id, command)| Some((id, session.execute_command(id, command).transpose()?));
                    commands.into_iter().filter_map(execute).collect()
                }
                RunnerState::Passed => match session.wait_for_last_watch_results()? {
                    results if results.is_empty() => return Ok(()),
                    results => results,
                },
                RunnerState::Failed { message, stack } => bail!("{message}\n{}", self.map_stack_trace(&stack)),
            };
            for (id, result) in results {
                let reply: Json = match result.map_err(anyhow::Error::downcast::<Failure>) {
                    Ok(value) => json!({"value": value}),
                    Err(Ok(failure)) => json!({"error": vatline_value::describe_failure(&failure)}),
                    Err(Err(error)) => json!({"error": {"message": format!("{error:#}")}}),
                };
                self.call_driver::<(), _>("completeCommand", (id, reply.to_string()))?;
            }
        }
    }

    /// Calls a function of the driver in `api.js`, runs the jobs that it causes, and returns its result.
    fn call_driver<Output: DeserializeOwned, Arguments: for<'js> IntoArgs<'js>>(
        &self,
        name: &str,
        arguments: Arguments,
    ) -> anyhow::Result<Output> {
        let call = |context: &Ctx| -> rquickjs::Result<Option<String>> {
            let result = get_driver_function(context, name)?.call(arguments)?;
            context
                .drain_jobs()
                .map_err(|error| error.into_value(context).map_or_else(|error| error, |value| context.throw(value)))?;
            Ok(result)
        };
        let json = self
            .context
            .with(|context| call(&context).catch(&context).map_err(|error| self.describe_exception(error)))?;
        serde_json::from_str(json.as_deref().unwrap_or("null"))
            .context("the test API was called with an invalid argument")
    }

    fn describe_exception(&self, error: CaughtError) -> anyhow::Error {
        match error {
            CaughtError::Exception(exception) => {
                let stack = self.map_stack_trace(&exception.stack().unwrap_or_default());
                anyhow!("{}\n{stack}", exception.message().unwrap_or_default())
            }
            other => anyhow!("{other}"),
        }
    }

    fn map_stack_trace(&self, stack: &str) -> String {
        vatline_bundle::map_stack_trace(&self.modules, stack)
    }
}

fn get_driver_function<'js>(context: &Ctx<'js>, name: &str) -> rquickjs::Result<Function<'js>> {
    context.globals().get::<_, Object>("__driver")?.get(name)
}

/// The compiler has replaced each import specifier with the name of its module.
struct ExactResolver;

impl Resolver for ExactResolver {
    fn resolve<'js>(
        &mut self,
        _: &Ctx<'js>,
        _: &str,
        name: &str,
        _: Option<ImportAttributes<'js>>,
    ) -> rquickjs::Result<String> {
        Ok(name.to_owned())
    }
}

fn describe_error(error: &anyhow::Error) -> String {
    let stack = error.downcast_ref::<Failure>().and_then(|failure| failure.stack.as_deref());
    format!("{error:#}\n{}", stack.unwrap_or_default()).trim_end().to_owned()
}
