//! Decides which methods a client may run as a query.
//!
//! A query leaves no trace, so that of a method that counts its attempts would be an uncounted attempt. Once any class has
//! a `static queries`, only listed methods are allowed. Otherwise those that [write to `this`](crate::this_writes) are refused.

use std::collections::BTreeMap;

use oxc::{ast::ast::*, span::GetSpan};
use vatline_bundle::QueryRefusal;

use crate::{
    classes::{ClassTable, PersistentClass, get_class_name},
    diagnostics::Report,
    graph::Graph,
    this_writes::writes_to_this,
};

const LIST_NAME: &str = "queries";
const HELP: &str = "List the public methods that clients may query, as in `static queries = [\"getBalance\"]`.";

/// For each class that declares a list, by its name, the names in that list.
pub(crate) struct QueryLists<'a>(BTreeMap<&'a str, Vec<&'a str>>);

impl<'a> QueryLists<'a> {
    pub fn collect(graph: &Graph<'a>, table: &ClassTable<'a>, report: &mut Report) -> Self {
        let (mut lists, mut has_own_list) = (BTreeMap::new(), false);
        for class in &table.classes {
            let file = &graph.modules[class.module_index].file;
            let is_list = |member: &&ClassElement| {
                member.r#static() && member.static_name().is_some_and(|name| name == LIST_NAME)
            };
            for member in class.declaration.body.body.iter().filter(is_list) {
                let Some(names) = parse_list(member) else {
                    let message = format!("{}.{LIST_NAME} must be an array of string literals", class.name);
                    report.add_error(file, member.span(), message, HELP);
                    continue;
                };
                has_own_list |= !file.is_embedded();
                let methods = class.find_callable_methods();
                for name in names.iter().filter(|name| !methods.contains_key(name.value.as_str())) {
                    let message = format!(
                        "{0}.{LIST_NAME} lists {1:?}, but {0} implements no public method with that name",
                        class.name,
                        name.value.as_str()
                    );
                    report.add_error(file, name.span, message, HELP);
                }
                lists.insert(class.name, names.iter().map(|name| name.value.as_str()).collect());
            }
        }
        // Importing the task queue must not refuse the queries of an application without lists.
        Self(if has_own_list { lists } else { BTreeMap::new() })
    }

    /// A class allows the names in its own list and in those of its ancestors.
    pub fn find_refusal(&self, class: &PersistentClass<'a>, method_name: &str) -> Option<QueryRefusal> {
        if self.0.is_empty() {
            return writes_to_this(class, method_name).then_some(QueryRefusal::WritesToThis);
        }
        let mut lists = class.lineage.iter().filter_map(|(_, ancestor)| self.0.get(get_class_name(ancestor)));
        (!lists.any(|list| list.contains(&method_name))).then_some(QueryRefusal::Unlisted)
    }
}

fn parse_list<'a>(member: &'a ClassElement<'a>) -> Option<Vec<&'a StringLiteral<'a>>> {
    let ClassElement::PropertyDefinition(field) = member else { return None };
    let Expression::ArrayExpression(array) = field.value.as_ref()?.get_inner_expression() else { return None };
    let get_literal = |element: &'a ArrayExpressionElement<'a>| match element {
        ArrayExpressionElement::StringLiteral(literal) => Some(&**literal),
        _ => None,
    };
    array.elements.iter().map(get_literal).collect()
}
