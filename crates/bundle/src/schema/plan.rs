//! Decides whether an application can replace the deployed one, and extends the history of its classes.

use std::collections::BTreeMap;

use vatline_model::{ClassId, DeployNumber, admin::directory::Application};

use super::{
    ClassHistory, Declaration, FieldShape, Generation, GenerationId, GenerationState, Initializers, MessageHistory,
    MigrationPath, Shape, UnreadableMessages,
    comparison::{Differences, Reader},
    derived_initializers::derive_initializers,
    format_field_name,
    initializers::InitializerChange,
    ownership::{VersionOrigin, transfer_versions},
    source_changes::find_changed_definition,
    type_only_modules::find_changed_enum,
};
use crate::{Bundle, DecodeError};

pub struct DeployPlan {
    /// The application to store. Its bundle has the history of every class.
    pub application: Application,
    /// The deploy is safe only if these have no objects, and get none.
    pub unreadable_generations: Vec<UnreadableGeneration>,
    /// It is also safe only if none of these is pending.
    pub unreadable_messages: Vec<UnreadableMessages>,
    /// The classes whose code is that of an earlier version, with that version.
    pub rollbacks: Vec<(String, u32)>,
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
    #[error(
        "the deploy lowers {class_name}.version from {deployed_version} to {version}, but objects may have been \
         migrated; keep the version if this code can read them, or raise it and convert them back in `migrate`"
    )]
    LoweredVersion { class_name: String, deployed_version: u32, version: u32 },
    #[error("the bundle of format 1 calls `super.migrate`, which would run twice; deploy with the cluster's release")]
    RepeatedMigration,
    #[error(
        "the deploy adds the property {property} to {field}, whose type an earlier release did not record, so it may lose \
         a renamed value; deploy the unchanged source first"
    )]
    UnrecordedType { field: String, property: String },
    #[error(
        "the deploy changes {definition}, but an earlier release deployed the current code and recorded too little to \
         check a change; deploy the unchanged source first, with any type annotations that it needs; if that is refused, \
         make only edits that keep its meaning and use `vatline deploy --accept-changed-source`"
    )]
    ChangedSource { definition: String },
    #[error(
        "the deploy reverts a migration of {class_name} and removes {removed}, but keeps {kept}, which came with it; for \
         a rollback, remove both, and to drop a finished migration, raise {class_name}.version"
    )]
    PartialRollback { class_name: String, removed: String, kept: String },
}

/// A class of an application.
struct Class<'a> {
    name: &'a str,
    /// The indexes of its ancestors, the base class first, and then its own.
    lineage: Vec<usize>,
    declaration: Declaration,
    /// The value of `version`, which can be inherited.
    static_version: u32,
    /// 1 if the class only inherits its version, and has no `migrate`.
    version: u32,
}

impl DeployPlan {
    /// Plans the deploy `number`, which replaces `deployed` with `application`.
    pub fn new(
        application: &Application,
        deployed: Option<&Application>,
        number: DeployNumber,
    ) -> Result<Self, PlanError> {
        let deployed_bundle = deployed.and_then(|deployed| Bundle::decode(&deployed.bundle).ok());
        // An engine with another format, such as the simulator's, has classes without fields.
        let bundle = match Bundle::decode(&application.bundle) {
            Err(DecodeError::NotBundle { .. }) if deployed_bundle.is_none() => None,
            result => Some(result?),
        };
        if bundle.as_ref().is_some_and(|bundle| super::format_1::repeats_migration(&application.bundle, bundle)) {
            return Err(PlanError::RepeatedMigration);
        }
        let (mut messages, mut unreadable_messages) = (MessageHistory::default(), Vec::new());
        if let (Some(deployed), Some(bundle)) = (&deployed_bundle, &bundle) {
            messages = MessageHistory::extend(deployed, DeployNumber(number.0 - 1), bundle);
            unreadable_messages = messages.close_signatures(bundle);
        }
        let mut histories =
            deployed.map_or_else(Vec::new, |deployed| read_histories(deployed, deployed_bundle.clone()));
        let new_bundle = bundle.as_ref();
        let [deployed_initializers, initializers] = [&deployed_bundle, &bundle].map(|bundle| match bundle {
            Some(bundle) if bundle.schema.has_earlier_format => derive_initializers(bundle, new_bundle),
            Some(bundle) => bundle.schema.initializers.clone(),
            None => BTreeMap::new(),
        });
        let classes = list_classes(application, bundle.as_ref());
        let class_ids: Vec<_> = application.classes.iter().map(|class| class.id).collect();
        if let (Some(deployed), Some(bundle)) = (&deployed_bundle, &bundle)
            && deployed.schema.has_earlier_format
            && !bundle.schema.has_earlier_format
        {
            super::refinement::refine_histories(&mut histories, deployed, bundle, &class_ids)?;
            if !bundle.schema.accepts_changed_source
                && let Some(definition) =
                    find_changed_definition(deployed, bundle).or_else(|| find_changed_enum(deployed, bundle))
            {
                return Err(PlanError::ChangedSource { definition });
            }
        }
        let keeps_base_calls = bundle.as_ref().is_none_or(Bundle::keeps_base_migration_calls);
        let unreadable_generations = extend_histories(
            &mut histories,
            (&classes, &class_ids),
            deployed,
            number,
            keeps_base_calls,
            (
                [&deployed_initializers, &initializers],
                deployed_bundle.is_some_and(|deployed| deployed.schema.has_earlier_format),
            ),
        )?;
        let rollbacks = histories.iter().filter_map(|history| {
            let version = history.get_current_generation()?.get_version(&history.class_name)?;
            (version < history.declared_version).then(|| (history.class_name.clone(), version))
        });
        let rollbacks = rollbacks.collect();
        let mut application = application.clone();
        if let Some(mut bundle) = bundle {
            bundle.schema.histories = histories;
            bundle.schema.messages = messages;
            bundle.schema.accepts_changed_source = false;
            application.bundle = bundle.encode();
        }
        Ok(Self { application, unreadable_generations, unreadable_messages, rollbacks })
    }
}

/// Returns the count columns of the generations in which the deployed `application` creates objects.
pub fn list_current_count_columns(application: &Application) -> Vec<String> {
    let histories = read_histories(application, Bundle::decode(&application.bundle).ok());
    histories.iter().filter_map(|history| Some(history.current?.format_count_column(&history.class_name))).collect()
}

/// Returns the histories in `bundle`. If it has none, they start with `application`.
fn read_histories(application: &Application, bundle: Option<Bundle>) -> Vec<ClassHistory> {
    let classes = match bundle {
        Some(bundle) if !bundle.schema.histories.is_empty() => return bundle.schema.histories,
        bundle => list_classes(application, bundle.as_ref()),
    };
    let versions: Vec<_> = classes.iter().map(|class| class.version).collect();
    let start_history = |class: &Class| {
        let generation = Generation {
            shapes: vec![class.build_shape(&classes)],
            format_1_version: Some(class.static_version).filter(|&version| version > 1),
            ..class.build_generation(GenerationId(0), &classes, &versions)
        };
        ClassHistory { current: Some(generation.id), generations: vec![generation], ..class.build_empty_history() }
    };
    classes.iter().map(start_history).collect()
}

fn list_classes<'a>(application: &'a Application, bundle: Option<&Bundle>) -> Vec<Class<'a>> {
    let mut classes: Vec<Class> = Vec::new();
    for (index, class) in application.classes.iter().enumerate() {
        let mut declarations = bundle.iter().flat_map(|bundle| bundle.classes.iter().zip(&bundle.schema.declarations));
        let (parent_id, declaration) = declarations
            .find(|(other, _)| other.id == class.id)
            .map_or_else(Default::default, |(class, declaration)| (class.parent, declaration.clone()));
        let parent_index = application.classes.iter().position(|other| Some(other.id) == parent_id);
        let parent = parent_index.and_then(|index| classes.get(index));
        let is_inherited = !declaration.declares_version
            && declaration.migration.is_none()
            && parent.is_some_and(|parent| parent.static_version == class.version);
        classes.push(Class {
            name: &class.name,
            lineage: parent.iter().flat_map(|parent| &parent.lineage).copied().chain([index]).collect(),
            declaration,
            static_version: class.version,
            version: if is_inherited { 1 } else { class.version },
        });
    }
    classes
}

impl Class<'_> {
    fn build_shape(&self, classes: &[Self]) -> Shape {
        let lineage = self.lineage.iter().map(|&index| &classes[index]);
        let migrations =
            lineage.filter_map(|class| Some((class.name.to_owned(), class.declaration.migration.clone()?)));
        Shape { fields: self.declaration.fields.clone(), migrations: migrations.collect() }
    }

    /// `versions` is in the order of `classes`.
    fn build_generation(&self, id: GenerationId, classes: &[Self], versions: &[u32]) -> Generation {
        Generation::new(id, self.lineage.iter().map(|&index| (classes[index].name.into(), versions[index])).collect())
    }

    /// `was_inherited` is exact only for a class that has version 1 in every generation.
    fn find_version_origin(&self, deployed: Option<&Application>) -> VersionOrigin {
        let mut deployed_classes = deployed.iter().flat_map(|deployed| &deployed.classes);
        VersionOrigin {
            was_inherited: deployed_classes.any(|class| class.name == self.name && class.version > 1),
            is_declared: self.declaration.declares_version,
        }
    }

    fn build_empty_history(&self) -> ClassHistory {
        ClassHistory {
            class_name: self.name.into(),
            declared_version: self.version,
            current: None,
            generations: Vec::new(),
        }
    }

    /// Returns the version that the class gives its objects.
    ///
    /// That is the declared one, except in a rollback: code with the current version, and with the migration and the
    /// fields of an earlier one, gives them the earlier one. So they migrate when the later code returns, even if they
    /// are created meanwhile.
    fn resolve_version(&self, shape: &Shape, history: &ClassHistory) -> Result<u32, PlanError> {
        let Some(current) = history.get_current_generation() else { return Ok(self.version) };
        if self.static_version < history.declared_version {
            let (class_name, deployed_version) = (self.name.to_owned(), history.declared_version);
            return Err(PlanError::LoweredVersion { class_name, deployed_version, version: self.static_version });
        }
        // A class that starts to inherit its version keeps the one that its objects have.
        let version = self.version.max(history.declared_version);
        let has_same_migration = |other: &Shape| shape.has_same_migration(other, self.name);
        let current_version = current.get_version(self.name).unwrap_or(1);
        if current.shapes.last().is_some_and(has_same_migration) && version == history.declared_version {
            return Ok(current_version);
        }
        if version > history.declared_version {
            return Ok(version);
        }
        let mut shapes = history.iter_shapes(self.name);
        let earlier = shapes.rfind(|(_, other)| has_same_migration(other) && shape.has_same_field_names(other));
        let rollback_version = earlier.map(|(version, _)| version).filter(|&earlier_version| {
            let later_shapes = history.iter_shapes(self.name).filter(|(version, _)| *version > earlier_version);
            let mut later_shapes = later_shapes.filter(|(_, later)| !has_same_migration(later)).peekable();
            // With the fields of both versions, this could also be the later code without its migration.
            later_shapes.peek().is_some() && later_shapes.all(|(_, later)| !shape.has_same_field_names(later))
        });
        match earlier {
            Some(_) => Ok(rollback_version.unwrap_or(version)),
            None => Ok(self.find_partial_rollback(shape, history)?.unwrap_or(version)),
        }
    }

    /// Returns the version to which `shape` reverts the migration, if it also lacks the fields that came with that
    /// migration. Other fields of the same release can stay.
    fn find_partial_rollback(&self, shape: &Shape, history: &ClassHistory) -> Result<Option<u32>, PlanError> {
        let has_same_migration = |other: &Shape| shape.has_same_migration(other, self.name);
        let earlier = (history.iter_shapes(self.name))
            .rfind(|(version, other)| *version < history.declared_version && has_same_migration(other));
        let Some(((version, earlier), deployed)) = earlier.zip(history.get_deployed_shape()) else { return Ok(None) };
        let later =
            history.iter_shapes(self.name).find(|(other, later)| *other > version && !has_same_migration(later));
        let Some((_, later)) = later else { return Ok(None) };
        let mut added: Vec<_> =
            later.iter_extra_fields(earlier).filter(|field| deployed.get_field(&field.name).is_some()).collect();
        let is_kept = |field: &&FieldShape| shape.get_field(&field.name).is_some();
        if added.iter().any(|field| later.has_migration_of(&field.name)) {
            added.retain(|field| later.has_migration_of(&field.name));
        }
        match (added.iter().copied().find(|field| !is_kept(field)), added.iter().copied().find(is_kept)) {
            (Some(removed), Some(kept)) => Err(PlanError::PartialRollback {
                class_name: self.name.to_owned(),
                removed: format_field_name(&removed.name),
                kept: format_field_name(&kept.name),
            }),
            (removed, _) => Ok(removed.map(|_| version)),
        }
    }
}

/// `initializers` are the deployed ones and the new ones, by class name.
fn extend_histories(
    histories: &mut Vec<ClassHistory>,
    (classes, class_ids): (&[Class], &[ClassId]),
    deployed: Option<&Application>,
    number: DeployNumber,
    keeps_base_calls: bool,
    (initializers, is_derived): ([&BTreeMap<String, Initializers>; 2], bool),
) -> Result<Vec<UnreadableGeneration>, PlanError> {
    let mut unreadable_generations = Vec::new();
    for history in histories.iter_mut().filter(|history| classes.iter().all(|class| class.name != history.class_name)) {
        let conflict = format!(
            "the deploy drops class {}, which has stored objects; keep the class, or destroy its objects first",
            history.class_name
        );
        history.current = None;
        unreadable_generations.extend(close_generations(
            history,
            std::iter::repeat(Differences { conflicts: vec![conflict], ..Differences::default() }),
        ));
    }
    // A class follows its ancestors, so their versions are resolved before it needs them.
    let mut versions = Vec::new();
    for class in classes {
        let history = match histories.iter().position(|history| history.class_name == class.name) {
            Some(index) => &mut histories[index],
            None => histories.push_mut(class.build_empty_history()),
        };
        if history.current.is_none() {
            history.declared_version = class.version;
        }
        history.record_stale_fields();
        let shape = class.build_shape(classes);
        versions.push(class.resolve_version(&shape, history)?);
        let id = GenerationId(if history.generations.is_empty() { 0 } else { number.0 });
        let target = class.build_generation(id, classes, &versions);
        let origins: Vec<_> = class.lineage.iter().map(|&index| classes[index].find_version_origin(deployed)).collect();
        let ambiguous_moves = transfer_versions(history, &target, &shape, &origins);
        let [deployed, new] = &initializers.map(|classes| classes.get(class.name).cloned().unwrap_or_default());
        let initializers = InitializerChange { deployed_number: DeployNumber(number.0 - 1), deployed, is_derived, new };
        let reader = Reader {
            history,
            target: &target,
            shape: &shape,
            classes: class_ids,
            ambiguous_moves,
            keeps_base_calls,
            initializers,
        };
        let differences = reader.compare_generations();
        unreadable_generations.extend(close_generations(history, differences));
        history.declared_version = class.version.max(history.declared_version);
        add_shape(history, target, shape);
    }
    Ok(unreadable_generations)
}

/// Marks each generation that has conflicts as empty. Returns those for which the deploy must verify that.
fn close_generations(
    history: &mut ClassHistory,
    differences: impl IntoIterator<Item = Differences>,
) -> Vec<UnreadableGeneration> {
    let mut closed = Vec::new();
    for (generation, Differences { conflicts, converted_fields, details }) in
        history.generations.iter_mut().zip(differences)
    {
        (generation.converted_fields, generation.details) = (converted_fields, details);
        let (is_open, is_readable) = (generation.state == GenerationState::Open, conflicts.is_empty());
        if !(is_open && is_readable) {
            generation.state = GenerationState::Empty { is_readable };
        }
        if is_open && !is_readable {
            let count_column = generation.id.format_count_column(&history.class_name);
            closed.push(UnreadableGeneration { class_name: history.class_name.clone(), count_column, conflicts });
        }
    }
    closed
}

/// Adds `shape` to the open generation with the versions of `target`, or else to `target`, and makes that one current.
fn add_shape(history: &mut ClassHistory, target: Generation, shape: Shape) {
    let is_open = |generation: &Generation| generation.state == GenerationState::Open;
    let is_reusable = |generation: &Generation| {
        is_open(generation) && generation.versions == target.versions && generation.format_1_version.is_none()
    };
    let sources = history.generations.iter().filter(|source| is_open(source) && !is_reusable(source));
    let mut undeclared_fields = Vec::new();
    for source in sources.filter(|source| !source.is_ahead_of(&target)) {
        let path = MigrationPath::new(source, &target, &shape);
        let fields = source.shapes.iter().flat_map(|shape| &shape.fields).chain(&source.undeclared_fields);
        let is_left = |field: &&FieldShape| shape.get_field(&field.name).is_none() && !path.deletes_field(&field.name);
        undeclared_fields.extend(fields.filter(is_left).cloned());
    }
    let generation = match history.generations.iter().rposition(is_reusable) {
        Some(index) => &mut history.generations[index],
        None => history.generations.push_mut(target),
    };
    for field in undeclared_fields {
        if !generation.undeclared_fields.contains(&field) {
            generation.undeclared_fields.push(field);
        }
    }
    generation.shapes.retain(|other| *other != shape);
    // Each edit of another class can change the details. The first and the last variant remain, for rollbacks.
    let migrations = shape.strip_migration_details();
    let is_variant = |other: &Shape| other.fields == shape.fields && other.strip_migration_details() == migrations;
    if let Some(first_index) = generation.shapes.iter().position(is_variant)
        && let Some(last_index) = generation.shapes.iter().rposition(is_variant).filter(|index| *index > first_index)
    {
        generation.shapes.extract_if(first_index + 1..last_index, |other| is_variant(other)).for_each(drop);
    }
    generation.shapes.push(shape);
    history.current = Some(generation.id);
}
