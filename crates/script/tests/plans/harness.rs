//! Plans a sequence of deploys for a cluster that has objects of every class but `Base`, and messages to every method.

use vatline_bundle::{Bundle, ClassGenerations, Conversion, DeployMode, DeployPlan, DeployRequest, PlanError, Source};
use vatline_model::{DeployNumber, Engine, Lane, admin::directory::Application};
use vatline_script::ScriptEngine;

const IMPORTS: &str = "import { Persistent, Counter, PersistentMap, PersistentList, type Ref } from 'vatline';";

#[derive(Clone)]
pub struct Deploy {
    pub application: Application,
    number: DeployNumber,
    is_backfill_finished: bool,
}

pub fn format_item(members: &str) -> String {
    format!("class Item extends Persistent {{ {members} }}")
}

/// Returns a member with an empty function for each of `versions`, except the first version.
pub fn format_migrations(versions: &[u32]) -> String {
    let functions = versions.iter().filter(|&&version| version > 1).map(|version| format!("{version}() {{}},"));
    format!("static migrations = {{ {} }};", String::from_iter(functions))
}

pub fn format_version(version: u32, members: &str) -> String {
    format_item(&format!("{} {members}", format_migrations(&[version])))
}

pub fn load_application(bundle: bytes::Bytes) -> Application {
    let mut engine = ScriptEngine::new(Lane::Background);
    engine.install_deploy(DeployNumber(1), &bundle).unwrap();
    Application { bundle, classes: engine.list_classes(), root_class: "Root".into() }
}

pub fn compile_files(files: &[(&str, &str)]) -> Application {
    load_application(vatline_compiler::compile_sources(files).unwrap_or_else(|error| panic!("{error}")).encode())
}

/// Adds the imports and the root class to `source`, unless it has a root class.
pub fn format_module(source: &str) -> String {
    match source.contains("class Root") {
        true => source.into(),
        false => format!("{IMPORTS} {source}\nexport default class Root extends Persistent {{}}"),
    }
}

/// Adds the `static queries` without which `source` cannot replace the bundle that an earlier release compiled from it.
pub fn add_query_list(source: &str) -> String {
    source.replace("class Root extends Persistent {", "class Root extends Persistent { static queries = [];")
}

fn compile_source(source: &str) -> Application {
    compile_files(&[("app.ts", &format_module(source))])
}

impl Deploy {
    pub fn new(source: &str) -> Self {
        Self::from_application(compile_source(source), 1)
    }

    pub fn from_application(application: Application, number: u32) -> Self {
        Self { application, number: DeployNumber(number), is_backfill_finished: false }
    }

    pub fn finish_backfill(self) -> Self {
        Self { is_backfill_finished: true, ..self }
    }

    /// `options` are `--hotfix`, `--revert`, or arguments of `--accept-change`.
    pub fn plan_request(
        &self,
        candidate: &Application,
        options: &[&str],
        create_plan: fn(&DeployRequest) -> Result<DeployPlan, PlanError>,
    ) -> Result<DeployPlan, String> {
        let number = DeployNumber(self.number.0 + 1);
        let (mode, accepted_changes) = match options {
            ["--hotfix", names @ ..] => (DeployMode::Hotfix, names),
            ["--revert", names @ ..] => (DeployMode::Revert, names),
            names => (DeployMode::Ordinary, names),
        };
        let request = DeployRequest {
            candidate,
            active: Some(&self.application),
            number,
            mode,
            accepted_changes: &Vec::from_iter(accepted_changes.iter().map(|&name| name.to_owned())),
            is_backfill_finished: self.is_backfill_finished,
        };
        create_plan(&request).map_err(|error| error.to_string())
    }

    /// Has the `options` of [`Self::plan_request`].
    pub fn plan_application(&self, candidate: &Application, options: &[&str]) -> Result<Self, String> {
        let (plan, number) = (self.plan_request(candidate, options, DeployPlan::new)?, DeployNumber(self.number.0 + 1));
        assert_eq!(plan.backfills, vatline_bundle::list_backfills(&plan.application));
        let generations = plan.unreadable_generations.into_iter().filter(|generation| generation.class_name != "Base");
        let mut conflicts: Vec<_> = generations.flat_map(|generation| generation.conflicts).collect();
        conflicts.extend(plan.unreadable_messages.into_iter().map(|messages| messages.conflict));
        conflicts.is_empty().then(|| Self::from_application(plan.application, number.0)).ok_or(conflicts.join("\n"))
    }

    pub fn plan_source(&self, source: &str, options: &[&str]) -> Result<Self, String> {
        self.plan_application(&compile_source(source), options)
    }

    #[track_caller]
    pub fn deploy_source(&self, source: &str, options: &[&str]) -> Self {
        match self.plan_source(source, options) {
            Ok(deploy) => deploy,
            Err(refusal) => panic!("{source}\nwas refused: {refusal}"),
        }
    }

    #[track_caller]
    pub fn expect_refusal(&self, source: &str, options: &[&str], expected: &str) {
        let refusal = self.plan_source(source, options).err();
        assert!(refusal.as_ref().is_some_and(|refusal| refusal.contains(expected)), "{source}\ngave {refusal:?}");
    }

    pub fn decode_bundle(&self) -> Bundle {
        Bundle::decode(&self.application.bundle).unwrap()
    }

    /// Returns those of the class `Item`.
    pub fn get_generations(&self) -> ClassGenerations {
        self.decode_bundle().schema.generations["Item"].clone()
    }

    #[track_caller]
    pub fn get_conversion(&self) -> Conversion {
        match self.get_generations().source {
            Some(Source::Generation(conversion)) => conversion,
            source => panic!("Item has source={source:?}"),
        }
    }

    pub fn has_backfill(&self) -> bool {
        !self.decode_bundle().list_backfills().is_empty()
    }
}
