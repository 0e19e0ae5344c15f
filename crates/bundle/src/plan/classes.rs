//! Joins the declarations in a bundle with the versions that an engine has evaluated.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::{ClassId, DeployNumber, admin::directory::Application};

use crate::{Bundle, ClassGenerations, FieldShape, Generation, GenerationId, Schema, Source, format_field_name};

pub(super) struct ClassView<'a> {
    pub name: &'a str,
    pub fields: &'a [FieldShape],
    /// See [`crate::Declaration::member_names`].
    pub member_names: Option<&'a BTreeSet<String>>,
    /// Its ancestors, the base class first, and then the class itself.
    pub lineage: Vec<VersionOwner<'a>>,
}

#[derive(Clone, Copy)]
pub(super) struct VersionOwner<'a> {
    pub name: &'a str,
    /// The value of `version`, which can be inherited.
    pub static_version: u32,
    /// 1 if the class only inherits its version, and has no migration.
    pub own_version: u32,
    pub declares_version: bool,
    pub has_migration: bool,
    /// See [`crate::Declaration::migration_versions`].
    pub migration_versions: Option<&'a BTreeSet<u32>>,
}

impl VersionOwner<'_> {
    /// A `migrate` of an earlier release counts as a function for every version up to that of its class.
    pub fn has_function(&self, version: u32) -> bool {
        match self.migration_versions {
            Some(versions) => versions.contains(&version),
            None => self.has_migration && version <= self.static_version,
        }
    }
}

/// Returns the classes of `application` by name. `bundle` is its decoded bundle.
pub(super) fn list_classes<'a>(
    application: &'a Application,
    bundle: Option<&'a Bundle>,
) -> BTreeMap<&'a str, ClassView<'a>> {
    let declarations = bundle.into_iter().flat_map(|bundle| bundle.classes.iter().zip(&bundle.schema.declarations));
    let declarations: BTreeMap<_, _> = declarations.map(|entry| (entry.0.id, entry)).collect();
    let mut classes = BTreeMap::<&str, ClassView>::new();
    for class in &application.classes {
        let (compiled, declaration) = declarations.get(&class.id).copied().unzip();
        let parent = compiled.and_then(|compiled| classes.get(&*declarations.get(&compiled.parent?)?.0.name));
        let mut lineage = parent.map(|parent| parent.lineage.clone()).unwrap_or_default();
        let declares_version = declaration.is_some_and(|declaration| declaration.declares_version);
        let has_migration = declaration.is_some_and(|declaration| declaration.has_migration);
        let is_inherited = !declares_version
            && !has_migration
            && lineage.last().is_some_and(|parent| parent.static_version == class.version);
        let (name, own_version) = (&*class.name, if is_inherited { 1 } else { class.version });
        lineage.push(VersionOwner {
            name,
            static_version: class.version,
            own_version,
            declares_version,
            has_migration,
            migration_versions: declaration.and_then(|declaration| declaration.migration_versions.as_ref()),
        });
        let fields = declaration.map_or(&[][..], |declaration| &declaration.fields);
        let member_names = declaration.and_then(|declaration| declaration.member_names.as_ref());
        classes.insert(name, ClassView { name, fields, member_names, lineage });
    }
    classes
}

impl<'a> ClassView<'a> {
    pub fn get_field(&self, name: &str) -> Option<&FieldShape> {
        self.fields.iter().find(|field| field.name == name)
    }

    pub fn get_owner(&self, name: &str) -> Option<&VersionOwner<'a>> {
        self.lineage.iter().find(|owner| owner.name == name)
    }

    /// Returns the nearest ancestor of the class `name` that declares a version.
    pub fn find_versioned_ancestor(&self, name: &str) -> Option<&VersionOwner<'a>> {
        let ancestors = self.lineage.iter().take_while(|ancestor| ancestor.name != name);
        ancestors.filter(|ancestor| ancestor.declares_version).last()
    }

    pub fn describe_field(&self, field_name: &str) -> String {
        format!("{}.{}", self.name, format_field_name(field_name))
    }

    pub fn start_generations(&self, id: GenerationId) -> ClassGenerations {
        let versions = self.lineage.iter().map(|owner| (owner.name.to_owned(), owner.own_version)).collect();
        let target = Generation { id, versions };
        ClassGenerations {
            target,
            source: None,
            retyped_collections: BTreeSet::new(),
            stale_paths: BTreeSet::new(),
            may_have_stale_fields: false,
            name_history: Default::default(),
        }
    }

    /// Returns the generations of this class in its `schema`. All those of a legacy format are sources, and the deploy
    /// `number` starts their target. `classes` are those of that deploy.
    pub fn read_generations(&self, schema: &Schema, number: DeployNumber, classes: &[ClassId]) -> ClassGenerations {
        if let Some(generations) = schema.generations.get(self.name) {
            return generations.clone();
        }
        let Some(legacy) = &schema.legacy else { return self.start_generations(GenerationId(0)) };
        let mut target = self.start_generations(GenerationId(number.0)).target;
        for (name, version) in &mut target.versions {
            *version = legacy.get_history(name).map_or(*version, |history| history.declared_version);
        }
        let retyped = legacy.get_history(self.name).map(|history| history.list_retyped_collections(classes));
        ClassGenerations {
            target,
            source: Some(Source::Legacy(legacy.plan_conversion(self.name, classes))),
            retyped_collections: retyped.into_iter().flatten().map(|field| field.name).collect(),
            stale_paths: legacy.list_stale_paths(self.name, self.fields),
            may_have_stale_fields: true,
            name_history: Default::default(),
        }
    }
}
