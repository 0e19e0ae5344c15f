//! What a statement of a `migrate` depends on besides fields, and how format 3 stores that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use serde::{Deserialize, Serialize};

use super::{FieldEffect, Migration, MigrationStatement, NameUse, Shape};

/// The layout of format 3 has no field for the details, so they are one more used name: this prefix, and then a
/// character for each byte of their encoding.
const DETAILS_PREFIX: &str = "#details ";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementDetails {
    /// Unique among the migrations of one class hierarchy in one bundle. `None` if the bundle has no details.
    pub id: Option<String>,
    /// The conditions and the jumps that can skip the statement, and the earlier statements that write its variables.
    pub input_ids: BTreeSet<String>,
    /// Whether it may call, send to, create or destroy an object, or write a field that it does not name.
    pub has_external_effect: bool,
    /// Whether it may change an object that a variable holds.
    pub mutates_variable: bool,
    pub remote: RemoteDependencies,
}

/// What a statement depends on in other objects.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemoteDependencies {
    /// Of the methods, constructors and initializers that it may run there, by a name such as `Catalog.getPrice`.
    pub code_hashes: BTreeMap<String, [u8; 8]>,
    /// The class, the own hash and the last version of each statement that migrates what that code reads or writes.
    pub steps: BTreeSet<(String, [u8; 8], u32)>,
}

impl RemoteDependencies {
    /// Returns the name of a member that has been edited, or has got a step, since `original`.
    pub(super) fn find_change(&self, original: &Self) -> Option<String> {
        let is_edited =
            |(name, hash): &(&String, _)| original.code_hashes.get(*name).is_some_and(|other| other != *hash);
        (self.code_hashes.iter().find(is_edited).map(|(name, _)| name.clone()))
            .or_else(|| Some(format!("{}.migrate", self.steps.difference(&original.steps).next()?.0)))
    }
}

impl Shape {
    /// Returns the migrations without their details, which also change with the code of other classes.
    pub(super) fn strip_migration_details(&self) -> Vec<(String, Migration)> {
        let mut migrations = self.migrations.clone();
        let flows = migrations.iter_mut().flat_map(|(_, migration)| &mut migration.flow);
        flows
            .flat_map(|flow| &mut flow.statements)
            .for_each(|statement| statement.details = StatementDetails::default());
        migrations
    }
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
