//! What a statement of a `migrate` depends on besides fields, and how format 3 stores that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};

use super::{FieldEffect, MigrationStatement, NameUse};

/// The layout of format 3 has no field for the details, so they are one more used name: this prefix, and then a
/// character for each byte of their encoding.
const DETAILS_PREFIX: &str = "#details ";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementDetails {
    /// Unique among the migrations of one class hierarchy in one bundle. `None` if the bundle has no details.
    pub id: Option<String>,
    /// The conditions and the jumps that can skip the statement, and the earlier statements that write its variables.
    pub input_ids: BTreeSet<String>,
}

/// The fields of a [`MigrationStatement`] that precede its details.
pub(super) type StoredStatement =
    ([u8; 8], [u8; 8], Vec<RangeInclusive<u32>>, BTreeMap<String, NameUse>, Option<(FieldEffect, String)>);

impl From<MigrationStatement> for StoredStatement {
    fn from(MigrationStatement { hash, own_hash, versions, mut uses, effect, details }: MigrationStatement) -> Self {
        if details != StatementDetails::default() {
            let bytes = postcard::to_extend(&details, Vec::new()).expect("the details have no custom serializer");
            uses.insert(DETAILS_PREFIX.chars().chain(bytes.into_iter().map(char::from)).collect(), NameUse::Read);
        }
        (hash, own_hash, versions, uses, effect)
    }
}

impl From<StoredStatement> for MigrationStatement {
    fn from((hash, own_hash, versions, mut uses, effect): StoredStatement) -> Self {
        let mut details = StatementDetails::default();
        uses.retain(|name, _| {
            let Some(decoded) = decode_details(name) else { return true };
            details = decoded;
            false
        });
        Self { hash, own_hash, versions, uses, effect, details }
    }
}

fn decode_details(name: &str) -> Option<StatementDetails> {
    let bytes: Result<Vec<u8>, _> = name.strip_prefix(DETAILS_PREFIX)?.chars().map(u8::try_from).collect();
    postcard::from_bytes(&bytes.ok()?).ok()
}
