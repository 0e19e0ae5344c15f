//! Finds the objects that a salvaged replica has kept from before a backfill, and that the deploy no longer converts.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use vatline_bundle::{Backfill, has_legacy_format, list_backfills, list_current_count_columns};
use vatline_model::{Key, KeySpace, Row, TimelineId, decode_counter};

use crate::Manifest;

#[derive(Debug, Serialize)]
pub struct UnreadableObjects {
    /// See [`vatline_bundle::GenerationId::format_count_column`].
    pub generation: String,
    pub object_count: i64,
    pub timelines: Vec<TimelineId>,
}

/// `rows` is indexed by timeline, and includes [`KeySpace::ClassCount`].
pub(crate) fn list_unreadable_objects(manifest: &Manifest, rows: &[Vec<(Key, Row)>]) -> Vec<UnreadableObjects> {
    // A deploy of a legacy format keeps all its generations.
    let Some(code) = manifest.code.as_ref().filter(|code| !has_legacy_format(&code.application)) else {
        return Vec::new();
    };
    let mut readable = BTreeSet::from_iter(list_current_count_columns(&code.application));
    readable.extend(list_backfills(&code.application).iter().flat_map(Backfill::list_count_columns));
    let mut found = BTreeMap::<_, (i64, Vec<_>)>::new();
    for (timeline, rows) in (0..).map(TimelineId).zip(rows) {
        let Some((_, counts)) = rows.iter().find(|(key, _)| *key == Key::new(KeySpace::ClassCount)) else { continue };
        for (column, cell) in counts.columns() {
            let (generation, count) = (String::from_utf8_lossy(column).into_owned(), decode_counter(Some(cell)));
            if count > 0 && !readable.contains(&generation) {
                let (object_count, timelines) = found.entry(generation).or_default();
                *object_count += count;
                timelines.push(timeline);
            }
        }
    }
    let describe_objects =
        |(generation, (object_count, timelines))| UnreadableObjects { generation, object_count, timelines };
    found.into_iter().map(describe_objects).collect()
}
