//! Plans the generations of one class under an ordinary deploy, a hotfix or a revert.

use std::collections::BTreeSet;

use vatline_model::ClassId;

use super::{
    DeployMode, Planner, UnreadableGeneration,
    classes::ClassView,
    fields::{Change, FieldDifferences, StoredFields, list_retyped_collections},
    format_acceptance,
    versions::{VersionChange, VersionDifferences},
};
use crate::{
    ClassGenerations, Conversion, FieldShape, Generation, GenerationId, Precision, Source,
    schema::{TASK_QUEUE_CLASS_NAME, field_enums::list_changed_enum_members},
};

/// A class that the active deploy and the candidate both have.
struct Transition<'a> {
    active: &'a ClassView<'a>,
    class: &'a ClassView<'a>,
    /// The target generation of `active`. The differences are between it and `class`.
    stored: Generation,
    stored_fields: StoredFields<'a>,
    fields: FieldDifferences,
    versions: VersionDifferences<'a>,
}

impl Planner<'_> {
    pub(super) fn plan_removal(&mut self, class_name: &str, generations: &ClassGenerations) {
        let conflict = format!(
            "the deploy drops class {class_name}, which has stored objects; keep the class, or destroy its objects first"
        );
        for id in generations.source.iter().flat_map(Source::list_generations).chain([generations.target.id]) {
            self.require_no_objects(class_name, id, vec![conflict.clone()]);
        }
    }

    /// Returns the successor of `generations`, which are those of `active`.
    pub(super) fn plan_transition(
        &mut self,
        active: &ClassView,
        generations: ClassGenerations,
        class: &ClassView,
    ) -> ClassGenerations {
        let ClassGenerations {
            target,
            source,
            mut retyped_collections,
            stale_paths,
            may_have_stale_fields,
            name_history,
        } = generations;
        let transition = self.compare_classes(active, &target, class, may_have_stale_fields);
        self.refuse_stale_paths(&transition, &stale_paths);
        // The names of removed collections stay as long as a revert can restore them.
        if source.is_none() {
            retyped_collections.retain(|name| active.get_field(name).is_some());
        }
        let (id, source) = match (self.request.mode, source) {
            (DeployMode::Ordinary | DeployMode::Revert, None) => self.plan_new_generation(&transition),
            (DeployMode::Revert, Some(source)) if !transition.versions.raised.is_empty() => {
                self.plan_revert(&transition, source)
            }
            (_, source) => self.plan_hotfix(&transition, source),
        };
        let unconverted_fields = match &source {
            Some(Source::Generation(conversion)) => Some(conversion.get_stored_fields(may_have_stale_fields)),
            Some(Source::Legacy(_)) => Some(transition.stored_fields),
            None => None,
        };
        if let Some(fields) = unconverted_fields {
            retyped_collections.extend(list_retyped_collections(fields, &retyped_collections, class, &self.class_ids));
        }
        let target = Generation { id, versions: transition.versions.versions };
        ClassGenerations { target, source, retyped_collections, stale_paths, may_have_stale_fields, name_history }
    }

    fn compare_classes<'a>(
        &mut self,
        active: &'a ClassView<'a>,
        target: &Generation,
        class: &'a ClassView<'a>,
        may_have_stale_fields: bool,
    ) -> Transition<'a> {
        let is_approximate = self.precision == Precision::Approximate && self.replaces_code();
        let stored_fields = StoredFields { fields: active.fields, is_approximate, may_have_stale_fields };
        let mut fields = FieldDifferences::new(stored_fields, class, &self.class_ids);
        for base in class.lineage.iter().filter(|base| base.has_migration && base.own_version > 1) {
            fields.changes.extend(active.get_owner(base.name).is_none().then(|| Change {
                description: format!(
                    "{} has the new base class {}, whose migrations would not run",
                    class.name, base.name
                ),
                action: "convert the stored objects".into(),
                built_in_path: None,
            }));
        }
        let versions = VersionDifferences::new(active, target, class);
        for VersionChange { class_name, from_version, to_version } in &versions.lowered {
            self.refusals.extend((*class_name == class.name).then(|| {
                format!(
                    "the deploy lowers {class_name}.version from {from_version} to {to_version}, but objects may have been \
                     migrated; declare `static version = {from_version}` if this code can read them, or convert them back in \
                     the migration of a higher version"
                )
            }));
        }
        let stored = Generation { id: target.id, versions: versions.stored_versions.clone() };
        Transition { active, class, stored, stored_fields, fields, versions }
    }

    /// Returns the target and the source of a class that has one generation. So do the next two for any class.
    fn plan_new_generation(&mut self, transition: &Transition) -> (GenerationId, Option<Source>) {
        let Transition { active, class, stored, stored_fields, fields, versions } = transition;
        let mut conflicts = versions.list_unconfirmed(active, class, &self.request);
        conflicts.extend(self.migration_checker.list_late_functions(active, class, versions));
        conflicts.extend(self.migration_checker.list_unreverted_steps(class, versions));
        if versions.raised.is_empty() {
            let next_version = stored.get_version(class.name).unwrap_or(1).saturating_add(1);
            conflicts.extend(fields.changes.iter().filter_map(|Change { description, action, built_in_path }| {
                let class_name = class.name;
                match built_in_path {
                    Some(path) if self.request.accepts_change(path) => None,
                    Some(path) => Some(format!(
                        "{description}, by the type arguments in all calls of `create`; if every stored object is to have that \
                         type, confirm with `{}`, and the dry run checks their values. It accepts the type of any of those \
                         calls, so first remove the values of each call that has changed, such as its unfinished tasks",
                        format_acceptance(path)
                    )),
                    None => Some(format!(
                        "{description}; add version {next_version} to {class_name}.migrations, and {action} in that function"
                    )),
                }
            }));
        }
        let new_id = GenerationId(self.request.number.0);
        if !conflicts.is_empty() {
            self.require_no_objects(class.name, stored.id, conflicts);
            (new_id, None)
        } else if versions.raised.is_empty() && !fields.needs_check() && self.list_changed_replies(class).is_empty() {
            (stored.id, None)
        } else {
            (new_id, Some(self.plan_conversion(stored, *stored_fields, class)))
        }
    }

    /// Keeps both generations. The objects of the source are converted to the new declarations.
    fn plan_hotfix(&mut self, transition: &Transition, source: Option<Source>) -> (GenerationId, Option<Source>) {
        let Transition { active, class, stored, stored_fields, fields, versions, .. } = transition;
        let remedy = match self.request.mode {
            DeployMode::Revert => {
                "to revert this class, raise its `version` by 1 with a migration that converts the migrated objects back"
            }
            _ => {
                "a hotfix does not migrate objects again, so it must keep the versions and the fields of the active \
                 deploy, or widen their types; make this change after the backfill, or use `--revert`"
            }
        };
        let raised = versions.raised.iter().map(|change| format!("the deploy raises {}.version", change.class_name));
        for difference in raised.chain(fields.describe_all(class)) {
            self.add_refusal(format!("{difference}; {remedy}"));
        }
        let removed_fields = match &source {
            Some(Source::Generation(conversion)) => conversion.removed_fields.clone(),
            _ => BTreeSet::new(),
        };
        self.refusals.extend(fields.list_unchecked_additions(class, &self.request, &removed_fields));
        let next_source = source.clone().map(|source| match source {
            Source::Generation(source) => self.plan_conversion(
                &versions.continue_inherited_versions(active, &source.generation),
                source.get_stored_fields(stored_fields.may_have_stale_fields),
                class,
            ),
            Source::Legacy(mut conversion) => {
                conversion.checked_fields.extend(fields.checked_fields.keys().cloned());
                Source::Legacy(conversion)
            }
        });
        let mut findings = self.migration_checker.list_unreverted_steps(class, versions);
        if findings.is_empty() {
            findings = self.migration_checker.list_late_functions(active, class, versions);
            findings.extend(self.migration_checker.list_removed_functions(active, source.as_ref(), class));
        }
        findings.into_iter().for_each(|finding| self.add_refusal(finding));
        (stored.id, next_source)
    }

    /// Exchanges the generations. The objects of `source` get the new versions without running anything.
    fn plan_revert(&mut self, transition: &Transition, source: Source) -> (GenerationId, Option<Source>) {
        let Transition { active, class, stored, stored_fields, versions, .. } = transition;
        let source = Some(source).filter(|source| !source.has_mixed_versions(stored_fields.may_have_stale_fields));
        let Some(Source::Generation(source @ Conversion { is_approximate: false, .. })) = source else {
            self.add_refusal(format!(
                "the unconverted objects of {} are from an earlier release, and have no recorded fields to revert to; \
                 keep the version, and repair the code with `--hotfix`",
                class.name
            ));
            return (stored.id, None);
        };
        self.refusals.extend(versions.list_unconfirmed(active, class, &self.request));
        for finding in self.migration_checker.list_late_functions(active, class, versions) {
            self.add_refusal(finding);
        }
        let fields = FieldDifferences::new(
            source.get_stored_fields(stored_fields.may_have_stale_fields),
            class,
            &self.class_ids,
        );
        self.refusals.extend(fields.list_unchecked_additions(class, &self.request, &BTreeSet::new()));
        let mut differences = fields.describe_all(class);
        differences.extend(source.fields.iter().filter_map(|stored| {
            let member = list_changed_enum_members(&stored.content, &class.get_field(&stored.name)?.content).pop()?;
            Some(format!("{member} changes its meaning in {}", class.describe_field(&stored.name)))
        }));
        for difference in differences {
            self.add_refusal(format!(
                "for the objects that have not migrated, {difference}; they run nothing in a revert, so declare the \
                 fields as they were before the active deploy"
            ));
        }
        (source.generation.id, Some(self.plan_conversion(stored, *stored_fields, class)))
    }

    pub(super) fn plan_conversion(
        &self,
        generation: &Generation,
        stored_fields: StoredFields,
        class: &ClassView,
    ) -> Source {
        let FieldDifferences { initialized_fields, removed_fields, checked_fields, new_properties, .. } =
            FieldDifferences::new(stored_fields, class, &self.class_ids).accept_new_properties(class, &self.request);
        let steps = class.lineage.iter().filter(|owner| owner.has_migration).filter_map(|owner| {
            let from_version = generation.get_version(owner.name).filter(|&version| version < owner.own_version)?;
            Some((owner.name.to_owned(), from_version))
        });
        Source::Generation(Conversion {
            generation: generation.clone(),
            fields: stored_fields.fields.to_vec(),
            is_approximate: stored_fields.is_approximate,
            initialized_fields,
            steps: steps.collect(),
            removed_fields,
            checked_fields,
            new_properties,
            changed_replies: self.list_changed_replies(class),
        })
    }

    /// Returns the [`Conversion::changed_replies`] of `class`.
    fn list_changed_replies(&self, class: &ClassView) -> BTreeSet<(ClassId, String)> {
        class.get_owner(TASK_QUEUE_CLASS_NAME).map(|_| self.unreserved_replies.clone()).unwrap_or_default()
    }

    fn refuse_stale_paths(&mut self, Transition { active, class, .. }: &Transition, stale_paths: &BTreeSet<String>) {
        let [active_paths, paths] =
            [active, class].map(|class| BTreeSet::from_iter(class.fields.iter().flat_map(FieldShape::list_paths)));
        for path in (&paths - &active_paths).intersection(stale_paths).map(|path| class.describe_field(path)) {
            if !self.request.accepts_change(&path) {
                self.add_refusal(format!(
                    "objects may have a stale value of {path}, which an earlier release kept when a deploy removed it; use \
                     another name, or assign or delete it in the next version of {}.migrations, and confirm with `{}`",
                    class.name,
                    format_acceptance(&path)
                ));
            }
        }
    }

    /// The classes of a hierarchy can have the same `refusal`.
    pub(super) fn add_refusal(&mut self, refusal: String) {
        if !self.refusals.contains(&refusal) {
            self.refusals.push(refusal);
        }
    }

    fn require_no_objects(&mut self, class_name: &str, id: GenerationId, conflicts: Vec<String>) {
        let (class_name, count_column) = (class_name.to_owned(), id.format_count_column(class_name));
        self.unreadable_generations.push(UnreadableGeneration { class_name, count_column, conflicts });
    }
}

impl Conversion {
    fn get_stored_fields(&self, may_have_stale_fields: bool) -> StoredFields<'_> {
        StoredFields { fields: &self.fields, is_approximate: self.is_approximate, may_have_stale_fields }
    }
}
