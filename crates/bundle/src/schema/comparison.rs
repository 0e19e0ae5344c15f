//! Finds the ways in which new code would misread the objects of one generation.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use vatline_model::ClassId;

use super::{
    Bound, ClassHistory, Content, FieldOrigin, FieldShape, Generation, GenerationDetails, GenerationState,
    MigrationPath, PendingMigration, Shape, ValueType,
    assignability::{Unchecked, can_read_field, find_changed_enum_member},
    format_field_name,
    initializers::InitializerChange,
    ownership::AmbiguousMove,
    paths::{NestedProperty, list_extra_properties, locate_extra_properties},
    skipped_versions::{Divergence, SkippedVersion},
    step_interactions::StepInteractions,
};
use crate::{Guard, describe_guard};

/// A class as the new code declares it.
pub(super) struct Reader<'a> {
    pub history: &'a ClassHistory,
    /// The generation to which the code upgrades objects.
    pub target: &'a Generation,
    pub shape: &'a Shape,
    /// All classes of the new code.
    pub classes: &'a [ClassId],
    pub ambiguous_moves: Vec<AmbiguousMove>,
    /// See [`crate::Bundle::keeps_base_migration_calls`].
    pub keeps_base_calls: bool,
    pub initializers: InitializerChange<'a>,
}

#[derive(Clone, Default)]
pub(super) struct Differences {
    /// One sentence for each conflict, with its remedy.
    pub conflicts: Vec<String>,
    /// See [`Generation::converted_fields`].
    pub converted_fields: BTreeSet<String>,
    pub details: GenerationDetails,
}

impl Reader<'_> {
    /// Returns the differences of each generation, in the order of the history.
    pub fn compare_generations(&self) -> Vec<Differences> {
        let comparisons: Vec<_> =
            self.history.generations.iter().map(|stored| self.compare_generation(stored)).collect();
        let add_later_differences = |comparison: &Comparison| {
            // On their way, the objects get the fields of each later generation, even if that has no objects now.
            let (stored, mut differences) = (comparison.stored, comparison.differences.clone());
            for later in comparisons
                .iter()
                .filter(|other| other.stored.is_ahead_of(stored) && !other.stored.is_ahead_of(self.target))
            {
                let fields = later.stored.shapes.iter().flat_map(|shape| &shape.fields);
                for field in fields.filter(|field| comparison.is_migrated(field) && !later.is_migrated(field)) {
                    if self.shape.get_field(&field.name).is_some_and(|field| !comparison.has_unverifiable_change(field))
                    {
                        differences
                            .converted_fields
                            .extend(later.differences.converted_fields.get(&field.name).cloned());
                    } else if differences.conflicts.is_empty() {
                        differences.conflicts.clone_from(&later.differences.conflicts);
                    }
                }
            }
            differences
        };
        comparisons.iter().map(add_later_differences).collect()
    }

    fn compare_generation<'a>(&'a self, stored: &'a Generation) -> Comparison<'a> {
        let details = GenerationDetails {
            stale_fields: BTreeSet::new(),
            stale_properties: BTreeMap::new(),
            filled_fields: BTreeSet::new(),
            ..stored.details.clone()
        };
        let mut comparison = Comparison {
            reader: self,
            stored,
            path: MigrationPath::new(stored, self.target, self.shape),
            skips_version: SkippedVersion::find(self.history, stored, self.target, self.shape).is_some(),
            differences: Differences { details, ..Differences::default() },
        };
        comparison.compare_hierarchy();
        comparison.compare_owners();
        comparison.compare_migrations();
        comparison.compare_pending_migration();
        comparison.compare_remote_dependencies();
        comparison.compare_contents();
        stored.shapes.iter().for_each(|shape| comparison.compare_field_names(shape));
        comparison.compare_moved_values();
        comparison.compare_restored_fields();
        comparison.update_earlier_initializers();
        comparison.compare_skipped_versions();
        comparison.compare_computed_initializers();
        comparison
    }
}

pub(super) struct Comparison<'a> {
    pub reader: &'a Reader<'a>,
    pub stored: &'a Generation,
    /// What will run on each object of `stored`.
    pub path: MigrationPath,
    skips_version: bool,
    pub differences: Differences,
}

impl Comparison<'_> {
    fn is_migrated(&self, field: &FieldShape) -> bool {
        self.path.uses_name(&field.name)
    }

    /// Returns whether this deploy changes `field` so that the result of an older step would pass as converted.
    fn has_unverifiable_change(&self, field: &FieldShape) -> bool {
        let deployed = self.reader.history.get_deployed_shape().and_then(|shape| shape.get_field(&field.name));
        let Some(FieldShape { content: deployed, .. }) = deployed else { return false };
        let is_used = |name: &str| self.path.uses_name(name);
        let list_opaque_guards = |content: &Content| {
            let guards = content.list_types().into_iter().flat_map(|value_type| &value_type.guards);
            Vec::from_iter(guards.filter(|guard| matches!(guard, Guard::Opaque(_))).cloned())
        };
        let (deployed_guards, guards) = (list_opaque_guards(deployed), list_opaque_guards(&field.content));
        find_changed_enum_member(deployed, &field.content).is_some()
            || deployed_guards.iter().any(|guard| !guards.contains(guard))
            || !(list_extra_properties(deployed, &field.content).is_empty()
                || list_extra_properties(&field.content, deployed).into_iter().all(is_used))
    }

    /// Records that the code can read `field` only after a migration has performed `action`.
    fn require_conversion(&mut self, field: &FieldShape, problem: String, action: &str) {
        self.differences.converted_fields.insert(field.name.clone());
        if !self.path.may_change(field) {
            self.require_migration(format!("{} {problem}", self.describe_field(field)), action);
        }
    }

    pub fn describe_field(&self, field: &FieldShape) -> String {
        self.describe_name(&field.name)
    }

    pub fn describe_name(&self, field_name: &str) -> String {
        format!("{}.{}", self.reader.history.class_name, format_field_name(field_name))
    }

    /// Adds a conflict whose remedy is to perform `action` in a migration.
    pub fn require_migration(&mut self, problem: String, action: &str) {
        let ClassHistory { class_name, declared_version, .. } = self.reader.history;
        let has_migration = self.reader.shape.get_migration(class_name).is_some();
        let remedy = if has_migration && self.reader.target.get_version(class_name) > Some(*declared_version) {
            format!("{action} in {class_name}.migrate")
        } else {
            let next_version = declared_version.saturating_add(1);
            format!("set `static version = {next_version}` in {class_name}, and {action} in its `migrate`")
        };
        self.differences.conflicts.push(format!("{problem}; {remedy}"));
    }

    fn compare_hierarchy(&mut self) {
        let Reader { history: ClassHistory { class_name, .. }, target, shape, .. } = self.reader;
        if self.stored.is_ahead_of(target) && self.path.has_migration {
            self.differences.conflicts.push(format!(
                "the deploy rolls back one migration of {class_name} and adds another; keep the deployed `migrate` of \
                 {class_name} and of its base classes"
            ));
        }
        for (base, _) in &shape.migrations {
            if self.stored.get_version(base).is_none() && target.get_version(base) > Some(1) && !self.path.has_migration
            {
                let problem = format!("{class_name} has the new base class {base}, whose `migrate` would not run");
                self.require_migration(problem, "convert the stored objects");
            }
        }
    }

    /// Finds the steps that belong to the version of another class than the one whose `migrate` has them.
    fn compare_owners(&mut self) {
        let Reader { target, shape, ambiguous_moves, .. } = self.reader;
        let moves = ambiguous_moves.iter().filter(|moved| self.stored.get_version(&moved.previous_owner) > Some(1));
        self.differences.conflicts.extend(moves.map(|moved| moved.conflict.clone()));
        for step in
            self.stored.iter_steps(u32::MAX, target).filter(|step| shape.get_migration(step.class_name).is_none())
        {
            let (class_name, version) = (step.class_name, target.get_version(step.class_name).unwrap_or(1));
            for (base, base_version) in target.versions.iter().take_while(|(name, _)| name != class_name) {
                let mut conditions = shape.get_migration(base).into_iter().flat_map(|base| base.used_names.values());
                if conditions.any(|max_version| (step.from_version.max(*base_version)..version).contains(max_version)) {
                    self.differences.conflicts.push(format!(
                        "{base}.migrate has a step for version {version}, which would not run, because only the version \
                         of {class_name} rises; set `static version = {version}` in {base}, or move that step to \
                         {class_name}.migrate"
                    ));
                }
            }
        }
    }

    /// Checks that the new code can still run a pending migration of format 1, unless the deployed code cannot either.
    fn compare_pending_migration(&mut self) {
        let Reader { history, target, shape, keeps_base_calls, .. } = *self.reader;
        let Some(header_version) = self.stored.format_1_version.map(|version| version.saturating_sub(1)) else {
            return;
        };
        let find_migration = |code| self.stored.find_pending_migration(header_version, code, keeps_base_calls);
        let deployed = history.get_current_generation().and_then(|current| Some((current, current.shapes.last()?)));
        let remedy = match find_migration((target, shape)) {
            Some(PendingMigration::CallsRemoved) => "deploy with the cluster's release",
            Some(PendingMigration::Changed) if deployed.and_then(find_migration) != Some(PendingMigration::Changed) => {
                "keep each `migrate` and `super.migrate` of its hierarchy, and the versions of its base classes, until \
                 each of those objects has been called"
            }
            _ => return,
        };
        self.differences.conflicts.push(format!(
            "objects of {} from release 0.1.0 may have a pending migration, which this code would not run as that \
             release did; {remedy}",
            history.class_name
        ));
    }

    /// Finds the migrations that objects would miss.
    fn compare_migrations(&mut self) {
        let Reader { history, target, shape, .. } = self.reader;
        for (owner, version) in &self.stored.versions {
            let (migration, target_version) = (shape.get_migration(owner), target.get_version(owner));
            if migration.is_some()
                && *version > 1
                && target_version == Some(*version)
                && history.get_deployed_shape().is_none_or(|deployed| deployed.get_migration(owner).is_none())
                && !history.iter_shapes(owner).any(|(_, other)| shape.has_same_migration(other, owner))
            {
                self.differences.conflicts.push(format!(
                    "{owner}.migrate is new, and would not run on the objects that have version {version}; set \
                     `static version = {}` in {owner}",
                    version.saturating_add(1)
                ));
            }
            let min_version = if self.stored.format_1_version.is_some() { 1 } else { *version };
            for (deployed_version, deployed) in history.iter_shapes(owner) {
                // A rollback leaves the objects at their version, so they miss nothing.
                if deployed_version > min_version && target_version.is_none_or(|target| target >= deployed_version) {
                    self.compare_deployed_migration(owner, deployed_version, deployed);
                }
            }
        }
    }

    /// Checks that the new code still has the migration of `owner` to `version`, as `deployed` had it.
    fn compare_deployed_migration(&mut self, owner: &str, version: u32, deployed: &Shape) {
        let Reader { history, shape, .. } = self.reader;
        let is_older_migration = !shape.has_same_migration(deployed, owner)
            && history
                .iter_shapes(owner)
                .any(|(older, other)| older < version && shape.has_same_migration(other, owner));
        if deployed.get_migration(owner).is_some() && (shape.get_migration(owner).is_none() || is_older_migration) {
            self.differences.conflicts.push(format!(
                "the deploy removes the migration of {owner} to version {version}, but objects of {} may not have \
                 migrated yet; keep that step in {owner}.migrate",
                history.class_name
            ));
        }
    }

    fn compare_skipped_versions(&mut self) {
        self.compare_skipped_version(self.stored);
        // A generation of format 1 also has the objects that have missed its last version.
        if let Some(version) = self.stored.format_1_version
            && self.differences.conflicts.is_empty()
        {
            let mut older = self.stored.clone();
            older.versions.iter_mut().for_each(|(_, other)| *other = (*other).min(version - 1));
            self.compare_skipped_version(&older);
        }
    }

    /// Finds the fields in which an object of `stored` that skips a version would differ from one that was called under it.
    fn compare_skipped_version(&mut self, stored: &Generation) {
        let Reader { history, target, shape, .. } = *self.reader;
        let Some(skipped) = SkippedVersion::find(history, stored, target, shape) else { return };
        let path = MigrationPath::new(stored, target, shape);
        let (version, skipped_version) = (stored.get_header_version(), skipped.generation.get_header_version());
        for field in shape.fields.iter().chain(skipped.shape.iter_extra_fields(shape)) {
            let (name, member) = (self.describe_field(field), format_field_name(&field.name));
            let was_reinitialized =
                self.stored.details.reinitialized_fields.get(&field.name) == Some(&skipped.generation.id);
            let is_reinitialized = self.can_replace_steps(&field.name, &skipped.later);
            let Differences { conflicts, details, .. } = &mut self.differences;
            match skipped.compare_field(field, &path, shape) {
                Some(Divergence::MissingConversion) if was_reinitialized => {}
                Some(Divergence::MissingConversion) if is_reinitialized => {
                    details.reinitialized_fields.insert(field.name.clone(), skipped.generation.id);
                    details.earlier_initializers.retain(|earlier| earlier.field_name != field.name);
                }
                Some(Divergence::MissingStep | Divergence::MissingConversion) => conflicts.push(format!(
                    "objects of version {version} would miss a step that changes {name} in those that migrate through \
                     version {skipped_version}; make `migrate` run each such step for them too, or, if they need none, \
                     `this.{member} = this.{member}` for their version only"
                )),
                Some(Divergence::ExchangedSteps) => conflicts.push(format!(
                    "objects of version {version} would run the steps that use {name} in another order than those that \
                     have migrated; put the new step after the earlier ones, in the same `migrate`"
                )),
                Some(Divergence::EditedDependency) => conflicts.push(format!(
                    "objects of version {version} would run a step that uses {name} with a method, function or constant \
                     that has changed since version {skipped_version}; give the step a copy of the earlier code, or, if \
                     its result is right, add `this.{member} = this.{member}` for their version only"
                )),
                None if stored.versions == self.stored.versions && self.path.has_unevaluated_condition
                    && self.path.may_change(field)
                    && shape.get_field(&field.name).is_some()
                    && !self.stored.declares_field(&field.name) =>
                {
                    details.filled_fields.insert(field.name.clone());
                }
                None => {}
            }
        }
        self.differences.conflicts.extend(StepInteractions::new(&skipped, &path, shape).list_conflicts(version));
    }

    /// Compares the types of the fields that both sides have.
    fn compare_contents(&mut self) {
        let Reader { target, shape, classes, .. } = self.reader;
        let declared_fields = self.stored.shapes.iter().flat_map(|shape| &shape.fields);
        for stored in declared_fields.chain(&self.stored.undeclared_fields) {
            let Some(field) = shape.get_field(&stored.name) else { continue };
            if let Some(member) = find_changed_enum_member(&stored.content, &field.content) {
                self.require_conversion(
                    field,
                    format!("stores {member}, whose value changes or gets another name"),
                    "convert it",
                );
                continue;
            }
            // After a rollback these objects do not migrate again, so the newer code must read what the older one writes.
            if can_read_field(stored, field, classes, Unchecked::Matches)
                && (!self.stored.is_ahead_of(target) || can_read_field(field, stored, classes, Unchecked::Matches))
            {
                continue;
            }
            let action = match field.content {
                Content::Counter { .. } => "assign it a new Counter",
                Content::Map { .. } | Content::List(_) => "convert its entries",
                Content::Value(_) => "convert it",
            };
            self.require_conversion(field, format!("changes from {} to {}", stored.content, field.content), action);
        }
    }

    /// Finds the fields that some deployed code has lacked and the new code declares. Objects still have their old values.
    fn compare_restored_fields(&mut self) {
        let (stored, shape) = (self.stored, self.reader.shape);
        let Some(current) = self.reader.history.get_current_generation() else { return };
        let Some(deployed) = current.shapes.last() else { return };
        if stored.state == (GenerationState::Empty { is_readable: false }) {
            return;
        }
        // The code of any other generation moves the objects that it uses out of this one.
        let writers =
            self.reader.history.generations.iter().filter(|other| other.id == stored.id || stored.is_ahead_of(other));
        let writers: Vec<_> = writers.filter_map(|writer| writer.shapes.last()).collect();
        for field in &shape.fields {
            let has_name = |other: &FieldShape| other.name == field.name;
            let lacks_field = |writer: &Shape| !writer.fields.iter().any(has_name);
            let is_unmaintained = stored.shapes.last().is_some_and(lacks_field)
                || (lacks_field(deployed) && writers.iter().copied().any(lacks_field));
            let is_written = self.path.may_assign(&field.name) || self.path.writes_contents(field);
            let stale_path = if stored.undeclared_fields.iter().any(has_name)
                || (is_unmaintained && !stored.shapes.iter().all(lacks_field))
            {
                (!is_written).then(|| self.describe_field(field))
            } else if let properties @ [_, ..] = &*self.list_restored_properties(field, (current, deployed)) {
                let names =
                    properties.iter().map(|&(holder, id, name)| (holder.to_owned(), id, name.to_owned())).collect();
                self.differences.details.stale_properties.insert(field.name.clone(), names);
                let is_recomputed =
                    |property: &str| is_written && (self.path.uses_name(property) || self.path.may_assign(&field.name));
                let stale_property = properties.iter().find(|(.., property)| !is_recomputed(property));
                stale_property.map(|(.., property)| format!("{}.{property}", self.describe_field(field)))
            } else {
                continue;
            };
            self.differences.details.stale_fields.insert(field.name.clone());
            if let Some(path) = stale_path {
                let problem =
                    format!("{path} may be stale, because objects kept it while code without it was deployed");
                self.require_migration(problem, "recompute it, or assign it to itself,");
            }
        }
    }

    /// Returns each nested property of `field` that objects may have kept while code without it was deployed.
    fn list_restored_properties<'a>(
        &self,
        field: &'a FieldShape,
        (current, deployed): (&Generation, &Shape),
    ) -> Vec<NestedProperty<'a>> {
        let stored = self.stored;
        let generations = self.reader.history.generations.iter().filter(|other| !other.is_ahead_of(stored));
        let shapes: Vec<_> = generations.clone().flat_map(|generation| &generation.shapes).collect();
        let writers: Vec<_> = match stored.details.stale_fields.contains(&field.name) {
            true => generations.filter_map(|generation| generation.shapes.last()).collect(),
            false => stored.shapes.last().into_iter().chain(stored.is_ahead_of(current).then_some(deployed)).collect(),
        };
        let mut properties = Vec::new();
        for written in writers.into_iter().filter_map(|writer| writer.get_field(&field.name)) {
            let extra_properties = locate_extra_properties(&field.content, &written.content);
            properties.extend(extra_properties.into_iter().filter(|(.., property)| {
                let has_property = |shape: &Shape| {
                    let earlier = shape.get_field(&field.name);
                    earlier.is_some_and(|earlier| {
                        locate_extra_properties(&earlier.content, &written.content)
                            .iter()
                            .any(|(.., name)| name == property)
                    })
                };
                // A migration that names a property that its own code lacks has converted or deleted it.
                let last_index = shapes.iter().rposition(|shape| has_property(shape));
                last_index
                    .is_some_and(|index| !shapes[index + 1..].iter().any(|shape| shape.has_migration_of(property)))
            }));
        }
        properties
    }

    /// Returns the fields and the nested properties of `shape` that `other` lacks, and that no migration uses.
    fn list_extra_paths(&self, shape: &Shape, other: &Shape) -> BTreeSet<String> {
        let list_paths = |field: &FieldShape| match (self.describe_field(field), other.get_field(&field.name)) {
            (name, None) => vec![name],
            (name, Some(other)) => {
                let properties = list_extra_properties(&field.content, &other.content);
                properties.into_iter().map(|property| format!("{name}.{property}")).collect()
            }
        };
        shape.fields.iter().filter(|field| !self.is_migrated(field)).flat_map(list_paths).collect()
    }

    /// Finds the renames that this deploy completes, and that involve a nested property or an earlier generation.
    fn compare_moved_values(&mut self) {
        let (generation, shape) = (self.stored, self.reader.shape);
        let deployed = self.reader.history.get_deployed_shape();
        let Some(deployed) = deployed.filter(|_| self.differences.conflicts.is_empty()) else { return };
        let (removed_now, added_now) = (self.list_extra_paths(deployed, shape), self.list_extra_paths(shape, deployed));
        let is_abandoned = |field: &&FieldShape| {
            let is_used = |passed: &Generation| {
                passed.shapes.iter().flat_map(|shape| &shape.migrations).any(|(owner, migration)| {
                    passed
                        .get_version(owner)
                        .is_some_and(|version| migration.uses_name(&field.name, version.saturating_sub(1)))
                })
            };
            let earlier_generations = self.reader.history.generations.iter().rev();
            let mut passed_generations = (earlier_generations.filter(|other| generation.is_ahead_of(other)))
                .take_while(|other| !other.declares_field(&field.name));
            shape.get_field(&field.name).is_none()
                && !self.is_migrated(field)
                && !is_used(generation)
                && !passed_generations.any(is_used)
        };
        let abandoned: Vec<_> =
            generation.undeclared_fields.iter().filter(is_abandoned).map(|field| self.describe_field(field)).collect();
        let find_move = |stored: &Shape| {
            let (mut removed, added) = (self.list_extra_paths(stored, shape), self.list_extra_paths(shape, stored));
            removed.extend(abandoned.iter().cloned());
            let pair = removed.first().zip(added.intersection(&added_now).next());
            let (removed, added) = pair.or_else(|| removed.intersection(&removed_now).next().zip(added.first()))?;
            Some(format!("the deploy removes {removed} and adds {added}, which loses a renamed value"))
        };
        if let Some(problem) = generation.shapes.iter().find_map(find_move) {
            self.require_migration(problem, "assign the new field or delete the removed one");
        }
    }

    fn compare_field_names(&mut self, stored: &Shape) {
        let shape = self.reader.shape;
        let removed_fields = stored.iter_extra_fields(shape).filter(|field| !self.is_migrated(field));
        let removed_names = removed_fields.map(|field| self.describe_field(field)).collect::<Vec<_>>().join(", ");
        for field in shape.iter_extra_fields(stored) {
            let name = self.describe_field(field);
            let is_migrated = self.is_migrated(field);
            if !removed_names.is_empty() && !is_migrated {
                let problem =
                    format!("the deploy removes {removed_names} and adds {name}, which loses a renamed value");
                self.require_migration(problem, "assign the new field or delete the removed one");
            } else if self.stored.is_ahead_of(self.reader.target) && stored.has_migration_of(&field.name) {
                let problem = format!("the deploy restores {name}, but migrated objects would not convert it again");
                self.require_migration(problem, "convert them back");
            } else if field.origin == FieldOrigin::Constructor {
                let problem = "is new and has no initializer, so it is undefined in stored objects";
                self.require_conversion(field, problem.into(), "assign it");
            } else if !is_migrated
                && !self.skips_version
                && let Some((owner, _)) =
                    shape.migrations.iter().find(|(_, migration)| migration.uses_name(&field.name, 1))
                && let Some(version) = self.stored.get_version(owner)
            {
                let problem =
                    format!("{name} is new, and {owner}.migrate does not set it in the objects of version {version}");
                self.require_migration(problem, "assign it");
            }
        }
    }
}

impl fmt::Display for ValueType {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&describe_guard(&self.guards, Self::ROOT))
    }
}

impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Value(value) => value.fmt(formatter),
            Self::Map { key, value } => write!(formatter, "PersistentMap<{key}, {value}>"),
            Self::List(element) => write!(formatter, "PersistentList<{element}>"),
            Self::Counter { min, max } => {
                let bounds = [("min", min), ("max", max)].into_iter().filter_map(|(name, bound)| match bound {
                    Bound::Absent | Bound::Unknown => None,
                    Bound::Constant(value) => Some(format!("{name}: {value}")),
                    Bound::Computed => Some(format!("{name}: (computed)")),
                    Bound::Source(hash) => {
                        Some(format!("{name}: (computed by code with hash {:016x})", u64::from_be_bytes(*hash)))
                    }
                });
                match &*bounds.collect::<Vec<_>>().join(", ") {
                    "" => write!(formatter, "Counter"),
                    bounds => write!(formatter, "Counter with {{ {bounds} }}"),
                }
            }
        }
    }
}
