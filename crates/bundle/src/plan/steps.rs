//! Requires each statement of a `migrate` to run once on each stored object, or the operator to confirm that it need not.
//!
//! Each finding has its remedy, and an `--accept-change` with the name of the class that declares the method removes it.

use std::collections::BTreeMap;

use super::{
    DeployMode, DeployRequest,
    classes::{ClassView, VersionOwner},
    fields::{FieldDifferences, StoredFields},
    format_acceptance,
    migrate_methods::{MigrateMethod, MigrateMethods, MigrateStatement, read_migrate_methods},
    step_parts::repeats_step,
    versions::VersionDifferences,
};
use crate::{Bundle, Precision, Source, schema::find_version};

#[derive(Clone)]
pub(super) struct StepChecker<'a> {
    request: DeployRequest<'a>,
    active_methods: MigrateMethods,
    methods: MigrateMethods,
    /// False if a release up to 0.3.0 has compiled `active_methods`, because it generated other code.
    has_comparable_text: bool,
    /// The classes that existed under such a release.
    legacy_classes: Vec<&'a str>,
    /// The steps of the active deploy by the name of the converted class, if the request is a revert with other code.
    reverted_steps: BTreeMap<&'a str, &'a [(String, u32)]>,
}

/// The methods that the upgrade of an object runs, by the name of the class that declares them.
#[derive(Default)]
struct Execution<'a> {
    methods: BTreeMap<&'a str, &'a MigrateMethod>,
    /// Each class in `methods`, with a class whose version its `migrate` receives.
    version_owners: Vec<(&'a str, &'a str)>,
    /// Each class with a disabled `super.migrate`, and a class with a `migrate` that this call would have reached.
    disabled_calls: Vec<(&'a str, &'a str)>,
}

impl<'a> Execution<'a> {
    /// `step_owners` are the classes in the lineage of `class` that have a step.
    fn new(class: &ClassView<'a>, methods: &'a MigrateMethods, step_owners: &[&str]) -> Self {
        let mut execution = Self::default();
        for step_index in (0..class.lineage.len()).filter(|&index| step_owners.contains(&class.lineage[index].name)) {
            let mut disabled_caller = None;
            for (index, VersionOwner { name, .. }) in class.lineage[..=step_index].iter().enumerate().rev() {
                let Some(method) = methods.get(name) else { continue };
                match disabled_caller {
                    Some(caller) => execution.disabled_calls.push((caller, *name)),
                    None => {
                        execution.methods.insert(*name, method);
                        execution.version_owners.push((*name, class.lineage[step_index].name));
                    }
                }
                if !method.calls_super {
                    break;
                }
                let has_versioned_ancestor = class.lineage[..index].iter().any(|ancestor| ancestor.declares_version);
                disabled_caller = disabled_caller.or(has_versioned_ancestor.then_some(*name));
            }
        }
        let Self { methods: run_methods, disabled_calls, .. } = &mut execution;
        disabled_calls.retain(|&(_, name)| {
            !run_methods.contains_key(name) && methods.get(name).is_some_and(|method| !method.statements.is_empty())
        });
        execution
    }
}

impl<'a> StepChecker<'a> {
    /// `request` has the mode that the operator gave, because a backfill can end just before its revert.
    pub fn new(request: DeployRequest<'a>, active: Option<&'a Bundle>, candidate: Option<&Bundle>) -> Self {
        let is_revert = request.mode == DeployMode::Revert && active.map(list_code) != candidate.map(list_code);
        let generations = active.into_iter().filter(|_| is_revert).flat_map(|active| &active.schema.generations);
        let reverted_steps = generations.filter_map(|(name, generations)| match &generations.source {
            Some(Source::Generation(conversion)) => Some((&**name, &conversion.steps[..])),
            _ => None,
        });
        Self {
            request,
            active_methods: active.map(read_migrate_methods).unwrap_or_default(),
            methods: candidate.map(read_migrate_methods).unwrap_or_default(),
            has_comparable_text: active.is_some_and(|active| active.schema.precision == Precision::Complete),
            legacy_classes: (active.into_iter().flat_map(|active| &active.schema.generations))
                .filter_map(|(name, generations)| generations.may_have_stale_fields.then_some(&**name))
                .collect(),
            reverted_steps: reverted_steps.collect(),
        }
    }

    /// Returns the checker for the objects of `class`, which [`Self::check_upgrade`] and [`Self::check_hotfix`] need.
    pub fn select_class(&self, class: &ClassView) -> Self {
        let mut checker = self.clone();
        [checker.active_methods.class_name, checker.methods.class_name] = [class.name; 2].map(String::from);
        checker
    }

    /// Returns the findings about the objects that `active` has created or upgraded, which get the raised `versions`.
    pub fn check_upgrade(&self, active: &ClassView, class: &ClassView, versions: &VersionDifferences) -> Vec<String> {
        let step_owners = class.lineage.iter().filter(|owner| owner.has_migration && versions.is_raised(owner.name));
        let execution = Execution::new(class, &self.methods, &Vec::from_iter(step_owners.map(|owner| owner.name)));
        let mut findings = self.check_new_statements(active, class, &versions.stored_versions, &execution);
        findings.extend(self.check_conditions(active, &versions.stored_versions, &execution));
        let stored_fields = StoredFields { fields: active.fields, is_approximate: false, may_have_stale_fields: false };
        let class_ids = Vec::from_iter(self.request.candidate.classes.iter().map(|class| class.id));
        let changes_fields = !FieldDifferences::new(stored_fields, class, &class_ids).changes.is_empty();
        findings.extend(self.check_repetitions(&versions.stored_versions, &execution, false, changes_fields));
        findings.extend(self.check_disabled_calls(class, &execution, &Execution::default()));
        findings
    }

    /// Returns the findings about a deploy that keeps both generations, and replaces `active_source` with `source`.
    pub fn check_hotfix(
        &self,
        (active, active_source): (&ClassView, Option<&Source>),
        (class, source): (&ClassView, Option<&Source>),
        versions: &VersionDifferences,
    ) -> Vec<String> {
        let [active_owners, step_owners] = [list_step_owners(active, active_source), list_step_owners(class, source)];
        let active_execution = Execution::new(active, &self.active_methods, &active_owners);
        let execution = Execution::new(class, &self.methods, &step_owners);
        let conversion = if let Some(Source::Generation(conversion)) = source { Some(conversion) } else { None };
        let stored_versions = conversion.map_or(&versions.stored_versions, |source| &source.generation.versions);
        let mut findings = self.check_new_statements(active, class, stored_versions, &execution);
        // The objects of a release up to 0.3.0 can have several versions.
        if source.is_some_and(|source| {
            conversion.is_some() && !source.has_mixed_versions(self.legacy_classes.contains(&class.name))
        }) {
            findings.extend(self.check_conditions(active, stored_versions, &execution));
            findings.extend(self.check_repetitions(stored_versions, &execution, true, false));
        }
        findings.extend(self.check_disabled_calls(class, &execution, &active_execution));
        for (&name, active_method) in &active_execution.methods {
            if active_method.loses_step(execution.methods.get(name).copied()) && !self.request.accepts_change(name) {
                findings.push(format!(
                    "the hotfix removes a step of {name}.migrate, which the remaining objects have not run; keep it until \
                     the backfill has finished, or confirm with `{}` that they do not need it",
                    format_acceptance(name)
                ));
            }
        }
        for (&name, _) in execution.methods.iter().filter(|(_, method)| !method.statements.is_empty()) {
            if !active_execution.methods.contains_key(name) && !self.request.accepts_change(name) {
                let from_version = conversion.and_then(|conversion| find_version(&conversion.steps, name));
                findings.push(format!(
                    "the hotfix adds the steps of {name}.migrate{}, which the upgraded objects would never run; add them \
                     with the next `version` after the backfill, or confirm with `{}` that only the remaining objects \
                     need them",
                    from_version.map(|version| format!(" with fromVersion={version}")).unwrap_or_default(),
                    format_acceptance(name)
                ));
            }
        }
        findings
    }

    /// Describes each step of the active deploy that a revert with the raised `versions` does not undo.
    pub fn check_revert(&self, class: &ClassView, versions: &VersionDifferences) -> Vec<String> {
        let steps = self.reverted_steps.get(class.name).copied().unwrap_or_default();
        let is_kept = |name: &&String| {
            // If that class leaves the hierarchy, another one undoes its step.
            !versions.is_raised(name) && (versions.raised.is_empty() || class.get_owner(name).is_some())
        };
        let describe_step = |name: &String| {
            format!(
                "the revert keeps {name}.version, so it would not undo the step that the upgraded objects have run; raise \
                 that version by 1 and convert them back in `migrate`, or confirm with `{}` that they keep the step",
                format_acceptance(name)
            )
        };
        let names = steps.iter().map(|(name, _)| name).filter(is_kept);
        names.filter(|name| !self.request.accepts_change(name)).map(describe_step).collect()
    }

    fn check_disabled_calls(&self, class: &ClassView, execution: &Execution, confirmed: &Execution) -> Vec<String> {
        let calls = execution.disabled_calls.iter().filter(|call| !confirmed.disabled_calls.contains(call));
        let describe_call = |&(caller, base): &(&str, &str)| {
            format!(
                "`super.migrate` in {caller} does nothing, and {base}.migrate would not run on the stored objects of {}; \
                 remove the call and put the steps that they need into {caller}.migrate, or confirm with `{}` that they \
                 need none",
                class.name,
                format_acceptance(caller)
            )
        };
        calls.filter(|(caller, _)| !self.request.accepts_change(caller)).map(describe_call).collect()
    }

    /// Returns each unconfirmed method of `execution` with the `fromVersion` that it receives, and its new statements.
    fn list_runs<'b>(
        &self,
        stored_versions: &[(String, u32)],
        execution: &Execution<'b>,
    ) -> Vec<(&'b str, u32, Vec<&'b MigrateStatement>)> {
        let runs = execution.version_owners.iter().filter(|(name, _)| !self.request.accepts_change(name));
        let describe_run = |&(name, owner): &(&'b str, &str)| {
            let additions = self.subtract_statements(Some(execution.methods[name]), self.active_methods.get(name));
            Some((name, find_version(stored_versions, owner)?, additions))
        };
        runs.filter(|_| self.has_comparable_text).filter_map(describe_run).collect()
    }

    /// Describes each method of `execution` with a new statement whose condition excludes the stored objects.
    fn check_conditions(
        &self,
        active: &ClassView,
        stored_versions: &[(String, u32)],
        execution: &Execution,
    ) -> Vec<String> {
        let mut findings = Vec::new();
        for (name, version, additions) in self.list_runs(stored_versions, execution) {
            // A step that moves within the hierarchy has run.
            let is_known = |statement| {
                let mut methods = active.lineage.iter().filter_map(|owner| self.active_methods.get(owner.name));
                methods.any(|method| method.statements.contains(statement))
            };
            if additions.iter().any(|statement| !statement.condition.can_yield(true, version) && !is_known(statement)) {
                findings.push(format!(
                    "{name}.migrate has a new or edited statement whose condition is false for the stored objects, which \
                     have fromVersion={version}; put the new code under `if (fromVersion < {})` and delete the finished \
                     steps, or confirm with `{}` that they do not need it",
                    version.saturating_add(1),
                    format_acceptance(name)
                ));
            }
        }
        findings
    }

    /// Describes each method of `execution` that would run a statement from the step of an earlier version again.
    /// A higher version without a new statement or a changed field can only ask for the same statements again.
    fn check_repetitions(
        &self,
        stored_versions: &[(String, u32)],
        execution: &Execution,
        is_hotfix: bool,
        changes_fields: bool,
    ) -> Vec<String> {
        let mut findings = Vec::new();
        for (name, version, additions) in self.list_runs(stored_versions, execution) {
            let active_statements = self.active_methods.get(name).map_or(&[][..], |method| &method.statements);
            let mut statements = execution.methods[name].statements.iter();
            let active_parts = self.active_methods.get(name).map_or(&[][..], |method| &method.parts);
            if version > 1
                && !is_hotfix
                && (changes_fields || !additions.is_empty())
                && statements.any(|statement| statement.is_unconditional && active_statements.contains(statement))
            {
                findings.push(format!(
                    "{name}.migrate keeps a statement without a condition on fromVersion, which the objects of version \
                     {version} would run again; delete it, or confirm with `{}` that it is to run again",
                    format_acceptance(name)
                ));
            } else if repeats_step(active_parts, &execution.methods[name].parts, version, is_hotfix, changes_fields) {
                findings.push(format!(
                    "{name}.migrate has a statement of a finished step that would run again, because its condition can be \
                     true for fromVersion={version}; if the new step needs it too, confirm with `{}`, and otherwise delete \
                     it or put it under `if (fromVersion < {version})`",
                    format_acceptance(name)
                ));
            }
        }
        findings
    }

    /// Describes each method with a new statement that `execution` omits, or with one of another class that an upgrade can repeat.
    fn check_new_statements(
        &self,
        active: &ClassView,
        class: &ClassView,
        stored_versions: &[(String, u32)],
        execution: &Execution,
    ) -> Vec<String> {
        let mut removed_statements = Vec::from_iter(active.lineage.iter().flat_map(|owner| {
            let kept_method = self.methods.get(owner.name).filter(|_| class.get_owner(owner.name).is_some());
            self.subtract_statements(self.active_methods.get(owner.name), kept_method)
        }));
        let mut findings = Vec::new();
        for &VersionOwner { name, static_version, own_version, .. } in &class.lineage {
            let stored_version = find_version(stored_versions, name).unwrap_or(own_version);
            let mut additions = self.subtract_statements(self.methods.get(name), self.active_methods.get(name));
            let is_added_step = |step: &MigrateStatement| step.uses_from_version && additions.contains(&step);
            let previous_owner = active.lineage.iter().find(|owner| {
                let method = self.active_methods.get(owner.name).filter(|_| owner.name != name);
                stored_version < owner.static_version
                    && method.is_some_and(|method| method.statements.iter().any(is_added_step))
            });
            additions.retain(|statement| !self.remove_statement(&mut removed_statements, statement));
            if self.request.accepts_change(name) {
                continue;
            }
            let option = format_acceptance(name);
            findings.extend(previous_owner.map(|VersionOwner { name: previous_owner, .. }| {
                format!(
                    "{name}.migrate takes over a step of {previous_owner}.migrate, and may repeat it from version \
                     {stored_version}; remove the steps that every object has run, or confirm with `{option}` that their \
                     conditions prevent that"
                )
            }));
            if !additions.is_empty() && !execution.methods.contains_key(name) {
                let change =
                    if self.active_methods.get(name).is_some() { "has a new statement that" } else { "is new, and" };
                let remedy = match active.get_owner(name) {
                    Some(_) => format!(
                        "set `static version = {0}` in {name} with that code under `if (fromVersion < {0})`, and \
                         delete the finished steps",
                        static_version.saturating_add(1)
                    ),
                    None => format!("move its steps into {0}.migrate and raise {0}.version", class.name),
                };
                let time = if self.request.mode == DeployMode::Ordinary { "" } else { " in an ordinary deploy" };
                findings.push(format!(
                    "{name}.migrate {change} would not run on the stored objects; {remedy}{time}, or confirm with \
                     `{option}` that they do not need it"
                ));
            }
        }
        findings
    }

    /// Returns the statements of `method` that `other` lacks.
    fn subtract_statements<'b>(
        &self,
        method: Option<&'b MigrateMethod>,
        other: Option<&MigrateMethod>,
    ) -> Vec<&'b MigrateStatement> {
        let mut statements = Vec::from_iter(method.into_iter().flat_map(|method| &method.statements));
        for statement in other.into_iter().flat_map(|other| &other.statements) {
            self.remove_statement(&mut statements, statement);
        }
        statements
    }

    /// Returns false unless `statements` had one that equals `statement`.
    fn remove_statement(&self, statements: &mut Vec<&MigrateStatement>, statement: &MigrateStatement) -> bool {
        let index = statements.iter().position(|&other| other == statement || !self.has_comparable_text);
        index.map(|index| statements.remove(index)).is_some()
    }
}

/// Returns the code of the compiled modules. The time that a deploy adds for libraries has no source.
pub(super) fn list_code(bundle: &Bundle) -> Vec<&str> {
    let modules = bundle.modules.iter().filter(|module| !module.source_map.mappings.is_empty());
    modules.map(|module| &*module.code).collect()
}

/// Returns the classes in the lineage of `class` whose `migrate` can run on the objects of `source`.
fn list_step_owners<'a>(class: &ClassView<'a>, source: Option<&'a Source>) -> Vec<&'a str> {
    match source {
        Some(Source::Generation(conversion)) => conversion.steps.iter().map(|(name, _)| &**name).collect(),
        Some(Source::Legacy(_)) => {
            let owners = class.lineage.iter().filter(|owner| owner.has_migration && owner.own_version > 1);
            owners.map(|owner| owner.name).collect()
        }
        None => Vec::new(),
    }
}
