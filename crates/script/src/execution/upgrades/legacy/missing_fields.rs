//! Decides why an outdated object lacks a field, where its release has not recorded the deploys that the object missed.

use std::collections::BTreeSet;

use vatline_bundle::{format_acceptance, format_field_name};
use vatline_model::ErrorCode;

use super::{LegacyRunner, hash_initializers};
use crate::{
    execution::objects::Instance,
    layout::{self, Header},
    quickjs::JsResult,
};

/// The search computes a hash for each subset of this many fields.
const MAX_SEARCHED_FIELD_COUNT: usize = 10;

impl LegacyRunner<'_, '_> {
    /// Returns the fields that the object has deleted after their initializer ran, unless the history shows them. It searches
    /// for the names that have [`Header::initializer_hash`], and returns `None` if it finds none.
    pub(super) fn find_deleted_fields(&self, instance: &Instance, stored: &Header) -> Option<BTreeSet<String>> {
        let legacy = self.get_legacy_class(instance);
        let (present_names, absent_names): (Vec<&str>, Vec<&str>) =
            (legacy.initialized_names.iter().map(String::as_str))
                .partition(|name| self.read_object_cell(instance, name.as_bytes()).is_some());
        if absent_names.is_empty() || legacy.generations.has_shape(stored) {
            return Some(BTreeSet::new());
        }
        // A deploy can have removed such a field, or its initializer.
        let row = self.read_object_row(instance);
        let columns = row.columns().map(|(column, _)| column).filter(|column| layout::is_field_column(column));
        let other_names =
            columns.filter_map(|column| str::from_utf8(column).ok()).filter(|name| !present_names.contains(name));
        let candidates = Vec::from_iter(absent_names.iter().copied().chain(other_names).take(MAX_SEARCHED_FIELD_COUNT));
        let iter_subset = |mask: u32| {
            candidates.iter().enumerate().filter(move |(index, _)| mask & (1 << index) != 0).map(|(_, &name)| name)
        };
        let mask = (0..1 << candidates.len()).find(|&mask| {
            hash_initializers(present_names.iter().copied().chain(iter_subset(mask))) == stored.initializer_hash
        })?;
        // If the type is known and excludes `undefined`, the code relies on the initializer.
        let has_types = legacy.generations.history.get_deployed_shape().is_some();
        let is_deleted =
            |name: &&str| absent_names.contains(name) && (!has_types || legacy.generations.is_optional(name));
        Some(iter_subset(mask).filter(is_deleted).map(String::from).collect())
    }

    /// Fails if running the initializers of `columns` would be a guess that the operator has not confirmed.
    /// `has_known_deletions` tells whether [`Self::find_deleted_fields`] had a result.
    pub(super) fn require_confirmed_initializers<'b>(
        &self,
        instance: &Instance,
        stored: &Header,
        has_known_deletions: bool,
        columns: impl Iterator<Item = &'b [u8]>,
    ) -> JsResult<()> {
        let class = self.get_class(instance);
        let schema = self.application.bundle.schema.legacy.as_ref().expect("a legacy class has a legacy schema");
        // The deploy after the last legacy one has started the target generation.
        let missed_deploy_count = class.upgrades.header.generation.0.saturating_sub(stored.deploy.0 + 1);
        let cause = match has_known_deletions {
            false => "whether it has deleted them",
            true if schema.has_derived_initializers && missed_deploy_count > 1 => "the initializers that it has missed",
            true => return Ok(()),
        };
        let fields =
            columns.map(|name| format!("{}.{}", class.name, format_field_name(&String::from_utf8_lossy(name))));
        let fields = BTreeSet::from_iter(fields.filter(|field| schema.unconfirmed_initializers.contains(field)));
        if fields.is_empty() {
            return Ok(());
        }
        let message = format!(
            "this object of deploy={} lacks the fields {}, and its release did not record {cause}; confirm with `{}` that \
             it gets the current initializers, in `vatline migration resume` or in a `vatline deploy --hotfix` that corrects them",
            stored.deploy,
            Vec::from_iter(fields.iter().map(String::as_str)).join(", "),
            Vec::from_iter(fields.iter().map(|field| format_acceptance(field))).join(" ")
        );
        Err(self.fail(ErrorCode::InvalidValue, message))
    }
}
