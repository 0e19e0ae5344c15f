//! Bundles of formats 1 to 3, which releases 0.1.0 to 0.3.0 stored, and what their objects need to be upgraded.
//!
//! Those releases let an object skip any number of deploys, so their bundles have the history of every class. This
//! module is frozen: no deploy extends such a history. It is copied to later bundles until a backfill has converted all
//! objects.

mod decoding;
mod derived_initializers;
mod flow;
mod format_1;
mod history;
mod pending_migrations;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::{ClassId, DeployNumber};

pub(crate) use self::decoding::{FORMAT_VERSIONS, decode_bundle};
pub use self::{flow::*, history::*, pending_migrations::*};
use crate::{FieldShape, GenerationId, LegacyConversion};

/// Among the `used_fields` of a parameter property that gets a computed argument of `super`. No field has this name.
const CONSTRUCTOR_INPUT: &str = "constructor";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// Of every class that was ever deployed. Empty in format 1.
    pub histories: Vec<ClassHistory>,
    /// Those of the last legacy deploy, by the names of the class and the field.
    pub initializers: BTreeMap<String, BTreeMap<String, Initializer>>,
    /// Whether `initializers` come from the JavaScript of format 1 or 2, and so have no `used_fields`.
    pub has_derived_initializers: bool,
    /// False if the compiler has removed a `super.migrate`, instead of using [`crate::BASE_MIGRATION_PROPERTY`].
    pub keeps_base_calls: bool,
    /// Those of `initializers` that a hotfix has removed, by the name of the class.
    pub retained_initializers: BTreeMap<String, Vec<EarlierInitializer>>,
    /// The fields, as `Class.field`, that no `--accept-change` has named. An upgrade aborts instead of running the
    /// initializer of one, unless the history shows that the object has missed exactly that initializer.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unconfirmed_initializers: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Initializer {
    /// A JavaScript expression that cannot fail. It has only literals, `Counter` and empty collections.
    Constant(String),
    Computed {
        hash: [u8; 8],
        dependency_hash: [u8; 8],
        /// The fields of the class among its names.
        used_fields: BTreeSet<String>,
    },
}

/// An object gets this instead of a later initializer if its last upgrade was before `last_deploy`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierInitializer {
    pub field_name: String,
    /// The last deploy that had it.
    pub last_deploy: DeployNumber,
    pub initializer: Initializer,
}

impl Initializer {
    fn uses_field(&self, name: &str) -> bool {
        matches!(self, Self::Computed { used_fields, .. } if used_fields.contains(name))
    }
}

impl Schema {
    /// Returns `None` in format 1, and for a class that the last legacy deploy lacks.
    pub fn get_history(&self, class_name: &str) -> Option<&ClassHistory> {
        let mut histories = self.histories.iter();
        histories.find(|history| history.class_name == class_name && history.get_current_generation().is_some())
    }

    /// Returns the history by which the objects of `class_name` are upgraded. A class of format 1 has one generation, and
    /// its `static_version` counts for its whole hierarchy.
    pub fn build_history(&self, class_name: &str, static_version: u32) -> ClassHistory {
        let history = self.get_history(class_name).cloned();
        let mut history = history.unwrap_or_else(|| ClassHistory::for_format_1(class_name, static_version));
        let retained = self.retained_initializers.get(class_name).map_or(&[][..], Vec::as_slice);
        for generation in &mut history.generations {
            generation.details.earlier_initializers.extend_from_slice(retained);
        }
        history
    }

    fn get_initializer(&self, class_name: &str, field_name: &str) -> Option<&Initializer> {
        self.initializers.get(class_name)?.get(field_name)
    }

    /// Returns whether the initializer of `class_name.field_name` may read the field `input_name`.
    pub fn may_read_field(&self, class_name: &str, field_name: &str, input_name: &str) -> bool {
        match self.get_initializer(class_name, field_name) {
            Some(Initializer::Constant(_)) => false,
            Some(initializer) => self.has_derived_initializers || initializer.uses_field(input_name),
            None => true,
        }
    }

    /// Returns the conversion of all objects of `class_name`. `classes` are those of the application.
    pub(crate) fn plan_conversion(&self, class_name: &str, classes: &[ClassId]) -> LegacyConversion {
        let Some(history) = self.get_history(class_name) else {
            return LegacyConversion { generations: vec![GenerationId(0)], checked_fields: BTreeSet::new() };
        };
        let is_readable = |generation: &&Generation| generation.state != GenerationState::Empty { is_readable: false };
        LegacyConversion {
            generations: history.generations.iter().filter(is_readable).map(|generation| generation.id).collect(),
            checked_fields: history.list_unverified_fields(classes).into_iter().map(|field| field.name).collect(),
        }
    }

    /// Returns [`crate::ClassGenerations::stale_paths`]. `fields` are those that `class_name` declares.
    pub(crate) fn list_stale_paths(&self, class_name: &str, fields: &[FieldShape]) -> BTreeSet<String> {
        let generations = self.get_history(class_name).into_iter().flat_map(|history| &history.generations);
        let earlier_fields = generations.flat_map(|generation| &generation.shapes).flat_map(|shape| &shape.fields);
        &BTreeSet::from_iter(earlier_fields.flat_map(FieldShape::list_paths))
            - &fields.iter().flat_map(FieldShape::list_paths).collect()
    }

    /// Keeps the initializer of `class_name.field_name`, which the code after `last_deploy` lacks, for the objects that
    /// have not run it. Returns false if they may need it and it is no constant.
    pub(crate) fn retain_initializer(&mut self, class_name: &str, field_name: &str, last_deploy: DeployNumber) -> bool {
        let Some(initializer) = self.get_initializer(class_name, field_name).cloned() else { return true };
        if matches!(initializer, Initializer::Computed { .. }) {
            // A migration had to assign such a field.
            return initializer.uses_field(CONSTRUCTOR_INPUT);
        }
        let earlier = EarlierInitializer { field_name: field_name.into(), last_deploy, initializer };
        self.retained_initializers.entry(class_name.into()).or_default().push(earlier);
        true
    }
}
