//! Decides which methods a client may run as a query.
//!
//! A query leaves no trace, so that of a method that counts its attempts would be an uncounted attempt. No analysis can
//! recognize every such method, so only those of a `static queries` are allowed.

use vatline_bundle::QueryRefusal;

use crate::{
    classes::{ClassTable, PersistentClass},
    graph::Graph,
    method_lists::MethodList,
};

pub(crate) const QUERIES: MethodList = MethodList {
    field_name: "queries",
    help: "List the public methods that clients may query, as in `static queries = [\"getBalance\"]`.",
};

/// A class allows the names in its own list and in those of its ancestors.
pub(crate) fn find_refusal(class: &PersistentClass, method_name: &str) -> Option<QueryRefusal> {
    let is_listed = class.lineage.iter().any(|(_, owner)| QUERIES.contains_method(owner, method_name));
    (!is_listed).then_some(QueryRefusal::Unlisted)
}

/// Returns [`vatline_bundle::Schema::lacks_query_list`].
pub(crate) fn lacks_list<'a>(graph: &Graph<'a>, table: &ClassTable<'a>) -> bool {
    let mut own_classes = table.classes.iter().filter(|class| !graph.modules[class.module_index].file.is_embedded());
    !own_classes.any(|class| QUERIES.is_declared_by(class.declaration))
}
