//! The generations of the latest deploy, and the state of their backfill.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatline_bundle::{GenerationId, has_legacy_format, list_backfills, list_current_count_columns};
use vatline_model::{
    admin::{deploy::MigrationState, directory::Application},
    migration::ClassGeneration,
};

use super::{ClusterMap, RecordKey};

/// It changes in the same version of the map as the deploy. Releases up to 0.3.0 stored none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    pub state: MigrationState,
    /// They stay listed after the backfill, so that every node keeps them retired.
    pub sources: Vec<ClassGeneration>,
    /// The count column of each class's target generation, by class name.
    pub target_columns: BTreeMap<String, String>,
}

impl Migration {
    /// Decodes the bundle of the planned `application`. Any backfill is running.
    pub fn new(application: &Application) -> Self {
        let mut sources = Vec::new();
        for backfill in list_backfills(application) {
            sources.extend(backfill.sources.iter().map(|&GenerationId(generation)| ClassGeneration {
                class: backfill.class_id,
                class_name: backfill.class_name.clone(),
                generation,
                count_column: GenerationId(generation).format_count_column(&backfill.class_name),
            }));
        }
        let class_names = application.classes.iter().map(|class| class.name.clone());
        Self {
            state: if sources.is_empty() { MigrationState::Stable } else { MigrationState::Backfilling },
            sources,
            target_columns: class_names.zip(list_current_count_columns(application)).collect(),
        }
    }

    /// Keeps the backfill paused if it is so in `earlier_state`.
    pub fn inherit_pause(mut self, earlier_state: MigrationState) -> Self {
        if self.state.has_backfill() && earlier_state.is_paused() {
            self.state = earlier_state;
        }
        self
    }
}

impl ClusterMap {
    pub fn migration(&self) -> Option<&Migration> {
        self.migration.as_ref()
    }

    /// Returns the migration if its sources may have objects.
    pub fn get_backfill(&self) -> Option<&Migration> {
        self.migration().filter(|migration| migration.state.has_backfill())
    }

    /// Returns true if `count_column` is neither a target nor a source of an unfinished backfill.
    pub fn omits_generation(&self, count_column: &str) -> bool {
        let mut sources = self.get_backfill().into_iter().flat_map(|migration| &migration.sources);
        self.migration().is_some_and(|migration| migration.target_columns.values().all(|column| column != count_column))
            && sources.all(|source| source.count_column != count_column)
    }

    pub fn get_migration_state(&self) -> MigrationState {
        match (&self.migration, &self.deploy) {
            (Some(migration), _) => migration.state,
            (None, Some(deploy)) if has_legacy_format(&deploy.application) => MigrationState::Unconfirmed,
            (None, _) => MigrationState::Stable,
        }
    }

    /// Has no effect on a deploy of a release up to 0.3.0.
    pub fn set_migration_state(&mut self, state: MigrationState) {
        if let Some(migration) = self.migration.as_mut().filter(|migration| migration.state != state) {
            self.edited_records.insert(RecordKey::Migration);
            migration.state = state;
        }
    }
}
