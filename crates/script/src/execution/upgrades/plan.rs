//! Decides from an object's header which upgrade it needs.

use std::borrow::Cow;

use vatline_bundle::{Bundle, Conversion, FieldCheck, FieldShape, Generation, GenerationId, NameHistory, Source};
use vatline_model::DeployNumber;

use super::legacy::{self, LegacyClass, LegacyUpgrade};
use crate::{
    application::Helpers,
    layout::Header,
    quickjs::{Context, JsResult},
};

/// What one deploy knows about the stored objects of one class.
pub struct ClassUpgrades {
    /// The header of an object that this deploy creates.
    pub header: Header,
    source: Option<Source>,
    /// The target generation, if [`Source::has_mixed_versions`].
    mixed_source_target: Option<Generation>,
    /// Set while the class may have objects that a bundle of format 1 to 3 has left.
    pub(super) legacy: Option<Box<LegacyClass>>,
    /// The collections that may have entries of an earlier type.
    pub(super) retyped_collections: Vec<FieldShape>,
    pub(super) name_history: NameHistory,
}

pub(super) struct UpgradePlan<'a> {
    /// That of the upgraded object.
    pub header: Header,
    pub procedure: Procedure<'a>,
}

pub(super) enum Procedure<'a> {
    /// With the [`Conversion::steps`] of the object.
    Conversion(&'a Conversion, Cow<'a, [(String, u32)]>),
    Legacy(LegacyUpgrade<'a>),
}

impl UpgradePlan<'_> {
    pub fn has_migration(&self) -> bool {
        match &self.procedure {
            Procedure::Conversion(_, steps) => !steps.is_empty(),
            Procedure::Legacy(upgrade) => !upgrade.steps.is_empty() || upgrade.pending_migration.is_some(),
        }
    }
}

impl ClassUpgrades {
    /// Returns whether an object can have been stored by a bundle of an earlier format.
    #[inline]
    pub fn has_legacy_objects(&self) -> bool {
        self.legacy.is_some()
    }

    /// A bundle that no deploy has planned has one generation.
    pub fn load(
        context: &Context,
        helpers: &Helpers,
        bundle: &Bundle,
        class_index: usize,
        deploy: DeployNumber,
        static_version: u32,
    ) -> JsResult<Self> {
        let class = &bundle.classes[class_index];
        let generations = bundle.schema.generations.get(&class.name);
        let initialized_fields = class.fields.iter().filter(|field| field.initializer.is_some());
        let header = Header {
            class_id: class.id.0,
            version: generations.map_or(static_version, |generations| generations.target.get_header_version()),
            deploy,
            initializer_hash: legacy::hash_initializers(initialized_fields.map(|field| &*field.name)),
            generation: generations.map_or(GenerationId(0), |generations| generations.target.id),
            revisions: Default::default(),
        };
        let legacy = LegacyClass::load(context, helpers, bundle, class_index, header, static_version)?.map(Box::new);
        let (header, retyped_collections) = match (generations, &legacy) {
            (Some(generations), _) => {
                let fields = bundle.schema.declarations[class_index].fields.iter();
                let fields = fields.filter(|field| field.has_interpreted_entries());
                (
                    header,
                    fields.filter(|field| generations.retyped_collections.contains(&field.name)).cloned().collect(),
                )
            }
            (None, Some(legacy)) => (legacy.header, legacy.generations.retyped_collections.clone()),
            (None, None) => (header, Vec::new()),
        };
        let source = generations.and_then(|generations| generations.source.clone());
        let name_history = generations.map(|generations| generations.name_history.clone()).unwrap_or_default();
        let mixed_source_target = (generations.zip(source.as_ref()))
            .filter(|(generations, source)| source.has_mixed_versions(generations.may_have_stale_fields))
            .map(|(generations, _)| generations.target.clone());
        Ok(Self { header, source, mixed_source_target, legacy, retyped_collections, name_history })
    }

    /// Returns whether an object can have an undeclared field that is older than the method or accessor `name`.
    pub fn may_have_shadowing_field(&self, name: &str) -> bool {
        self.name_history.added_members.contains(name)
            && self.legacy.is_none()
            && self.get_conversion().is_none_or(|conversion| !conversion.removed_fields.contains(name))
    }

    /// Returns whether the deploy itself has a format from 1 to 3, whose generations can contain outdated objects.
    pub(super) fn has_legacy_format(&self) -> bool {
        self.legacy.is_some() && self.source.is_none()
    }

    /// If it returns false, [`Self::plan_upgrade`] decides.
    #[inline]
    pub(super) fn is_current(&self, stored: &Header) -> bool {
        stored.generation == self.header.generation
            && (!self.has_legacy_format() || stored.has_same_shape(&self.header))
    }

    /// Returns the version of an object with the header `stored`. A revert raises it without writing the header.
    pub fn get_version(&self, stored: &Header) -> u32 {
        match self.get_conversion() {
            _ if stored.deploy > self.header.deploy => stored.version,
            _ if self.is_current(stored) => self.header.version,
            Some(Conversion { generation, .. })
                if generation.id == stored.generation && self.mixed_source_target.is_none() =>
            {
                generation.get_header_version()
            }
            _ => stored.version,
        }
    }

    pub(super) fn get_conversion(&self) -> Option<&Conversion> {
        if let Some(Source::Generation(conversion)) = &self.source { Some(conversion) } else { None }
    }

    /// Returns how an upgrade to the target generation checks `field`, if it does.
    pub(super) fn get_field_check(&self, field: &FieldShape) -> Option<FieldCheck> {
        match self.source.as_ref()? {
            Source::Generation(conversion) => conversion.checked_fields.get(&field.name).copied(),
            Source::Legacy(conversion) => {
                conversion.checked_fields.contains(&field.name).then_some(FieldCheck::AllowsUndeclared)
            }
        }
    }

    /// Returns the steps of an object with the header `stored`, whose version counts if [`Source::has_mixed_versions`].
    fn list_steps<'a>(
        &self,
        class_name: &str,
        conversion: &'a Conversion,
        stored: &Header,
    ) -> Result<Cow<'a, [(String, u32)]>, String> {
        let earlier_version = conversion.generation.get_header_version();
        let Some(target) = self.mixed_source_target.as_ref().filter(|_| stored.version != earlier_version) else {
            return Ok(conversion.steps[..].into());
        };
        let remedy = match &conversion.steps[..] {
            _ if stored.version < earlier_version => format!("pass the source of deploy={} instead", stored.deploy),
            _ if stored.version > self.header.version => "first deploy at least the object's version".into(),
            [] => return Ok(Vec::new().into()),
            [(owner, _)] if target.get_version(owner) == Some(self.header.version) => {
                let step = (stored.version < self.header.version).then(|| (owner.clone(), stored.version));
                return Ok(step.into_iter().collect());
            }
            _ => format!(
                "release 0.1.0 recorded no version of a base class, so put all steps into {class_name}.migrations, and remove \
                 the migrations of its base classes"
            ),
        };
        Err(format!(
            "this {class_name} has version={}, but the source that `--convert` names has version={earlier_version}; {remedy}",
            stored.version
        ))
    }

    /// Returns `None` if an object with the header `stored` is current, and a message if the code cannot read it.
    pub(super) fn plan_upgrade(&self, class_name: &str, stored: &Header) -> Result<Option<UpgradePlan<'_>>, String> {
        if self.is_current(stored) {
            return Ok(None);
        }
        let header = Header { revisions: stored.revisions, ..self.header };
        if let Some(conversion) = self.get_conversion().filter(|source| source.generation.id == stored.generation) {
            let steps = self.list_steps(class_name, conversion, stored)?;
            return Ok(Some(UpgradePlan { header, procedure: Procedure::Conversion(conversion, steps) }));
        }
        let upgrade = self.legacy.as_ref().and_then(|legacy| legacy.generations.plan_upgrade(stored, &legacy.header));
        let upgrade = upgrade.ok_or_else(|| {
            format!(
                "deploy={deploy} created this {class_name} while another deploy changed the class; or a salvage has undone \
                 its upgrade. Run `vatline deploy APP.ts --convert '{}=EARLIER.ts'` with that deploy's source as EARLIER.ts",
                stored.generation.format_count_column(class_name),
                deploy = stored.deploy
            )
        })?;
        upgrade.require_base_calls(class_name)?;
        let header = if self.has_legacy_format() { upgrade.header } else { header };
        Ok((!stored.has_same_shape(&header)).then_some(UpgradePlan { header, procedure: Procedure::Legacy(upgrade) }))
    }
}
