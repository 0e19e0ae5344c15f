//! Refuses a deploy that withdraws queries without any `static queries`. With one, its author has chosen the queries.

use std::{collections::BTreeSet, iter::successors};

use crate::{Bundle, Class};

/// Returns the sentence that refuses `candidate`, with the lists that would keep the queries of `active`.
pub(super) fn describe_withdrawn_queries(active: &Bundle, candidate: &Bundle) -> Option<String> {
    if !candidate.schema.lacks_query_list {
        return None;
    }
    let list_withdrawn = |class: &Class| -> BTreeSet<String> {
        let active_class = active.get_class(class.id);
        let was_allowed = |name: &str| {
            active_class.and_then(|class| class.get_method(name)).is_some_and(|method| method.query_refusal.is_none())
        };
        let methods = class.methods.iter().filter(|method| method.query_refusal.is_some() && was_allowed(&method.name));
        methods.map(|method| method.name.clone()).collect()
    };
    // A list is inherited, so it would allow the query there too.
    let find_refusing_subclass = |class: &Class, name: &str| {
        candidate.classes.iter().find(|subclass| {
            let mut ancestor_ids = successors(subclass.parent, |&id| candidate.get_class(id)?.parent);
            let active_method = active.get_class(subclass.id).and_then(|subclass| subclass.get_method(name));
            ancestor_ids.any(|id| id == class.id) && active_method.is_some_and(|method| method.query_refusal.is_some())
        })
    };
    let list_offered = |class: &Class| -> BTreeSet<String> {
        list_withdrawn(class).into_iter().filter(|name| find_refusing_subclass(class, name).is_none()).collect()
    };
    let describe_omissions = |class: &Class| {
        Vec::from_iter(list_withdrawn(class).into_iter().filter_map(|name| {
            let (class_name, subclass_name) = (&class.name, &find_refusing_subclass(class, &name)?.name);
            Some(format!(
                "  {class_name}.{name} is omitted, because {subclass_name} would inherit it and refuses that query; list a \
                 method with another name instead"
            ))
        }))
    };
    let format_list = |class: &Class| {
        let module_name = &candidate.modules[class.module_index as usize].name;
        // The built-in classes list all their documented queries.
        let inherited = class.parent.and_then(|id| candidate.get_class(id)).map(list_offered).unwrap_or_default();
        let names = Vec::from_iter(list_offered(class).difference(&inherited).map(|name| format!("{name:?}")));
        (!names.is_empty() && !module_name.starts_with("vatline:"))
            .then(|| format!("  {} in {module_name}: static queries = [{}];", class.name, names.join(", ")))
    };
    let omissions = candidate.classes.iter().flat_map(describe_omissions);
    let lists = Vec::from_iter(candidate.classes.iter().filter_map(format_list).chain(omissions));
    (!lists.is_empty()).then(|| {
        format!(
            "the application has no `static queries`, so this deploy would withdraw queries that the active one allows; add \
             these lists without the methods that write, such as a login that counts its attempts, or add \
             `static queries = [];` to one class if no client queries or watches:\n{}",
            lists.join("\n")
        )
    })
}
