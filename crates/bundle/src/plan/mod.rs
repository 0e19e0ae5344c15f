//! Decides whether an application can replace the active one, and which objects it must convert.
//!
//! A plan reads the declarations of these two deploys, and never their code. It needs no counts: a
//! refusal that depends on stored objects or messages is part of the plan, and the directory searches for those.

mod acceptances;
mod classes;
mod enumerations;
mod fields;
mod legacy_objects;
mod migrations;
mod name_history;
mod queries;
mod recovery;
mod reverts;
mod source_hashes;
mod transitions;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

pub use vatline_model::admin::deploy::DeployMode;
use vatline_model::{ClassId, DeployNumber, admin::directory::Application};

use self::classes::{ClassView, list_classes};
pub use self::{acceptances::describe_unneeded_acceptance, recovery::request_conversion};
use crate::{
    Backfill, Bundle, ClassGenerations, Declaration, DecodeError, FieldOrigin, GenerationId, MessageHistory, Precision,
    Schema, UnreadableMessages, legacy, parser_stack::run_on_parser_stack,
};

#[derive(Clone, Copy)]
pub struct DeployRequest<'a> {
    /// A hotfix with the `active` application itself starts the backfill of one that [`has_legacy_format`].
    pub candidate: &'a Application,
    /// As the directory stores it.
    pub active: Option<&'a Application>,
    /// The number that the deploy gets.
    pub number: DeployNumber,
    /// Without an unfinished backfill, every deploy is ordinary.
    pub mode: DeployMode,
    /// The arguments of `--accept-change`.
    pub accepted_changes: &'a [String],
    /// Whether the source generations of `active` are retired and have no objects. Ignored if it has none.
    pub is_backfill_finished: bool,
}

pub struct DeployPlan {
    /// The application to store. Its bundle has the generations of every class.
    pub application: Application,
    /// The result of [`list_backfills`] for `application`.
    pub backfills: Vec<Backfill>,
    /// The deploy is safe only if these have no objects, and get none.
    pub unreadable_generations: Vec<UnreadableGeneration>,
    /// It is also safe only if none of these is pending.
    pub unreadable_messages: Vec<UnreadableMessages>,
}

pub struct UnreadableGeneration {
    pub class_name: String,
    /// See [`GenerationId::format_count_column`].
    pub count_column: String,
    /// One sentence for each reason, with its remedy.
    pub conflicts: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// Plan the deploy again when the backfill has finished.
    #[error(
        "the backfill of the active deploy is unfinished; wait until `vatline migration status` shows its end, or use \
         `vatline deploy --hotfix` or `--revert`"
    )]
    BackfillUnfinished,
    #[error(
        "an earlier release stored the active deploy, so its objects may be several versions behind; convert them with \
         `vatline migration resume` and deploy again, or repair its code with `vatline deploy --hotfix`"
    )]
    LegacyBackfillPaused,
    /// One sentence for each reason, with its remedy.
    #[error("{}", .0.join("\n"))]
    Refused(Vec<String>),
}

/// Collects the findings about one request.
struct Planner<'a> {
    request: DeployRequest<'a>,
    /// That of the active deploy.
    precision: Precision,
    /// The classes of the candidate.
    class_ids: Vec<ClassId>,
    migration_checker: migrations::MigrationChecker<'a>,
    /// The changed methods to which a task of release 0.4.0 can reply. Only a dry run of its queue finds such a task.
    unreserved_replies: BTreeSet<(ClassId, String)>,
    refusals: Vec<String>,
    unreadable_generations: Vec<UnreadableGeneration>,
}

impl DeployPlan {
    pub fn new(request: &DeployRequest) -> Result<Self, PlanError> {
        let bundle_bytes = request.candidate.bundle.len().max(request.active.map_or(0, |active| active.bundle.len()));
        run_on_parser_stack(bundle_bytes, || Self::compare_applications(request))
    }

    fn compare_applications(request: &DeployRequest) -> Result<Self, PlanError> {
        let mut active = request.active.map(decode_bundle).transpose()?.flatten();
        let candidate = match active {
            Some(_) => Some(Bundle::decode(&request.candidate.bundle)?),
            None => decode_bundle(request.candidate)?,
        };
        if let Some((active, candidate)) = active.as_mut().zip(candidate.as_ref()) {
            source_hashes::adopt_confirmed_hashes(active, candidate, request);
        }
        let empty_schema = Schema::default();
        let [active_schema, candidate_schema] =
            [&active, &candidate].map(|bundle| bundle.as_ref().map_or(&empty_schema, |bundle| &bundle.schema));
        let mut planner = Planner {
            request: DeployRequest { mode: resolve_mode(request, active.as_ref())?, ..*request },
            precision: active_schema.precision,
            class_ids: request.candidate.classes.iter().map(|class| class.id).collect(),
            migration_checker: migrations::MigrationChecker::new(*request, active.as_ref(), candidate.as_ref()),
            unreserved_replies: BTreeSet::new(),
            refusals: Vec::new(),
            unreadable_generations: Vec::new(),
        };
        // Nothing could verify that the conditions of a `migrate` run each step once.
        let has_migrate = |class: &Declaration| class.has_migration && class.migration_versions.is_none();
        let is_outdated =
            candidate_schema.precision != Precision::Complete || candidate_schema.declarations.iter().any(has_migrate);
        if is_outdated && planner.replaces_code() {
            let refusal = "an earlier release compiled the bundle; deploy with the cluster's release";
            return Err(PlanError::Refused(vec![refusal.into()]));
        }
        let (messages, unreadable_messages) = (active.as_ref().zip(candidate.as_ref()))
            .map(|(active, candidate)| MessageHistory::extend(active, candidate, request))
            .unwrap_or_default();
        planner.unreserved_replies = messages.list_unreserved_replies(&unreadable_messages);
        let active_classes = request.active.map(|other| list_classes(other, active.as_ref())).unwrap_or_default();
        let classes = list_classes(request.candidate, candidate.as_ref());
        let kept_classes: Vec<_> =
            classes.iter().filter_map(|(name, class)| Some((active_classes.get(name)?, class))).collect();
        let removed_enum_members = planner.compare_enumerations(active_schema, candidate_schema, &kept_classes);
        let mut generations = planner.plan_generations(active_schema, &active_classes, &classes);
        planner.add_requested_sources(candidate_schema, &classes, &mut generations);
        let legacy = planner.retain_legacy_schema(active_schema, &kept_classes);
        let source_enumerations = match planner.request.mode {
            DeployMode::Hotfix => active_schema.source_enumerations.clone(),
            DeployMode::Ordinary | DeployMode::Revert => active_schema.enumerations.clone(),
        };
        let Planner { mut refusals, unreadable_generations, .. } = planner;
        if let Some((active, candidate)) = active.as_ref().zip(candidate.as_ref()) {
            refusals.extend(queries::describe_withdrawn_queries(active, candidate));
        }
        if !refusals.is_empty() {
            return Err(PlanError::Refused(refusals));
        }

        let mut removed_classes = active_schema.removed_classes.clone();
        removed_classes.extend(active_classes.keys().map(|&name| name.to_owned()));
        removed_classes.retain(|name| !generations.contains_key(name));
        let (mut application, mut backfills) = (request.candidate.clone(), Vec::new());
        if let Some(mut bundle) = candidate {
            bundle.schema =
                Schema { generations, source_enumerations, removed_classes, messages, legacy, ..bundle.schema };
            bundle.schema.removed_enum_members = removed_enum_members;
            bundle.schema.requested_sources.clear();
            (application.bundle, backfills) = (bundle.encode(), bundle.list_backfills());
        }
        Ok(Self { application, backfills, unreadable_generations, unreadable_messages })
    }
}

impl DeployRequest<'_> {
    pub(crate) fn accepts_change(&self, name: &str) -> bool {
        self.accepted_changes.iter().any(|accepted| accepted == name)
    }

    pub(crate) fn get_active_number(&self) -> DeployNumber {
        DeployNumber(self.number.0 - 1)
    }
}

impl Planner<'_> {
    fn replaces_code(&self) -> bool {
        self.request.active.is_none_or(|active| active.bundle != self.request.candidate.bundle)
    }

    fn plan_generations(
        &mut self,
        active_schema: &Schema,
        active_classes: &BTreeMap<&str, ClassView>,
        classes: &BTreeMap<&str, ClassView>,
    ) -> BTreeMap<String, ClassGenerations> {
        let mut planned = BTreeMap::new();
        for (&name, active) in active_classes {
            let mut generations = active.read_generations(active_schema, self.request.number, &self.class_ids);
            generations.source.take_if(|_| self.request.mode == DeployMode::Ordinary);
            let Some(class) = classes.get(name) else {
                self.plan_removal(name, &generations);
                continue;
            };
            let mut next_generations = self.plan_transition(active, generations.clone(), class);
            next_generations.name_history =
                self.extend_name_history((active, &generations), (class, &next_generations));
            self.refusals.extend(reverts::list_unmatched_steps(class, active_classes, &generations, &next_generations));
            planned.insert(name.to_owned(), next_generations);
        }
        for (&name, class) in classes.iter().filter(|(name, _)| !active_classes.contains_key(*name)) {
            // The generations of a removed class stay retired.
            let id = GenerationId(if active_schema.removed_classes.contains(name) { self.request.number.0 } else { 0 });
            planned.insert(name.to_owned(), class.start_generations(id));
        }
        planned
    }

    /// Returns what the unconverted objects of formats 1 to 3 need under the candidate.
    fn retain_legacy_schema(
        &mut self,
        active_schema: &Schema,
        kept_classes: &[(&ClassView, &ClassView)],
    ) -> Option<legacy::Schema> {
        let mut schema = active_schema.legacy.clone().filter(|_| self.request.mode != DeployMode::Ordinary)?;
        schema.keeps_base_calls |= self.replaces_code();
        self.confirm_legacy_upgrades(&mut schema, kept_classes);
        for (active, class) in kept_classes {
            for field in active.fields.iter().filter(|field| field.origin == FieldOrigin::Initializer) {
                if class.get_field(&field.name).is_some_and(|field| field.origin != FieldOrigin::Initializer)
                    && !schema.retain_initializer(class.name, &field.name, self.request.get_active_number())
                {
                    self.refusals.push(format!(
                        "{} loses its initializer, which objects of an earlier release may not have run; keep it until \
                         the backfill has finished",
                        class.describe_field(&field.name)
                    ));
                }
            }
        }
        Some(schema)
    }
}

/// Returns `None` for the code of another engine, such as the simulator's. Its classes have no fields.
fn decode_bundle(application: &Application) -> Result<Option<Bundle>, DecodeError> {
    match Bundle::decode(&application.bundle) {
        Err(DecodeError::NotBundle { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the code of the compiled modules. The time that a deploy adds for libraries has no source.
fn list_code(bundle: &Bundle) -> Vec<&str> {
    let modules = bundle.modules.iter().filter(|module| !module.source_map.mappings.is_empty());
    modules.map(|module| &*module.code).collect()
}

/// Returns [`DeployMode::Ordinary`] if and only if each class has one generation.
fn resolve_mode(request: &DeployRequest, active: Option<&Bundle>) -> Result<DeployMode, PlanError> {
    if request.active.is_some_and(has_legacy_format) {
        return (request.mode == DeployMode::Hotfix).then_some(request.mode).ok_or(PlanError::LegacyBackfillPaused);
    }
    if request.is_backfill_finished || active.is_none_or(|active| active.list_backfills().is_empty()) {
        return Ok(DeployMode::Ordinary);
    }
    (request.mode != DeployMode::Ordinary).then_some(request.mode).ok_or(PlanError::BackfillUnfinished)
}

/// Returns the option that confirms a change of `name`, quoted for a shell.
pub fn format_acceptance(name: &str) -> String {
    let is_plain = name.chars().all(|character| character.is_alphanumeric() || "._".contains(character));
    let quote = if is_plain { "" } else { "'" };
    format!("--accept-change {quote}{name}{quote}")
}

/// Returns whether a release up to 0.3.0 stored `application`. That counts as a paused backfill of every class.
pub fn has_legacy_format(application: &Application) -> bool {
    crate::split_header(&application.bundle).is_ok_and(|(version, _)| legacy::FORMAT_VERSIONS.contains(&version))
}

/// Returns the classes of the stored `application` that have a source generation. It is empty if [`has_legacy_format`].
pub fn list_backfills(application: &Application) -> Vec<Backfill> {
    Bundle::decode(&application.bundle).map(|bundle| bundle.list_backfills()).unwrap_or_default()
}

/// Returns the count columns of the generations in which the stored `application` creates objects.
pub fn list_current_count_columns(application: &Application) -> Vec<String> {
    let schema = Bundle::decode(&application.bundle).map(|bundle| bundle.schema).unwrap_or_default();
    let find_generation = |name: &str| match schema.generations.get(name) {
        Some(generations) => Some(generations.target.id),
        None => schema.legacy.as_ref()?.get_history(name)?.current,
    };
    let names = application.classes.iter().map(|class| &class.name);
    names.map(|name| find_generation(name).unwrap_or_default().format_count_column(name)).collect()
}
