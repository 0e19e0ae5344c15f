//! Deploys of an application without any `static queries`.

use vatline_bundle::{DeployPlan, QueryRefusal};

use crate::harness::*;

/// Adds the lists that `refusal` offers to their classes in `source`.
fn add_offered_lists(source: &str, refusal: &str) -> String {
    let offers = refusal.lines().filter_map(|line| line.trim().split_once(" in ")).filter_map(|(class_name, rest)| {
        Some((class_name, rest.split_once(".ts: ").filter(|(_, list)| list.starts_with("static queries"))?.1))
    });
    offers.fold(source.to_owned(), |mut source, (class_name, list)| {
        let start = source.find(&format!("class {class_name} ")).unwrap();
        source.insert_str(start + source[start..].find('{').unwrap() + 1, list);
        source
    })
}

fn list_queries(deploy: &Deploy, class_name: &str) -> Vec<String> {
    let class = deploy.decode_bundle().classes.into_iter().find(|class| class.name == class_name).unwrap();
    class.methods.into_iter().filter(|method| method.query_refusal.is_none()).map(|method| method.name).collect()
}

#[test]
fn the_offered_lists_keep_the_queries_of_release_0_4_0_and_change_no_field() {
    let stored = Deploy::from_application(load_application(include_bytes!("releases/0.4.0.bin")[..].into()), 1);
    let methods = stored.decode_bundle().classes.into_iter().flat_map(|class| class.methods);
    assert_eq!(methods.filter_map(|method| method.query_refusal).next(), Some(QueryRefusal::WritesToThis));
    // The command has added the classes of jobs.
    let source = concat!(include_str!("releases/unrecorded.ts"), "// startJob");
    let refusal = stored.plan_source(source, &[]).err().expect("the deploy withdraws Root.describe");
    assert!(refusal.ends_with(":\n  Root in app.ts: static queries = [\"describe\"];"), "{refusal}");

    let candidate = compile_files(&[("app.ts", &add_offered_lists(source, &refusal))]);
    let plan = stored.plan_request(&candidate, &[], DeployPlan::new_with_required_acceptances).unwrap();
    assert!(plan.backfills.is_empty() && plan.unreadable_generations.is_empty());
    assert_eq!(list_queries(&Deploy::from_application(plan.application, 2), "Root"), ["describe"]);
}

#[test]
fn a_deploy_without_a_list_is_refused_only_if_it_withdraws_a_query() {
    let format_source = |base: &str, item: &str| {
        format!(
            "abstract class Base extends Persistent {{ {base} read() {{}} write() {{}} }}
             class Item extends Base {{ {item} read() {{}} count() {{}} }}"
        )
    };
    let unlisted = format_source("", "");
    Deploy::new(&unlisted).deploy_source(&unlisted, &[]);
    let active = Deploy::new(&format_source("static queries = ['read'];", "static queries = ['count'];"));
    for options in [&[][..], &["--hotfix"], &["--revert"]] {
        let refusal = active.plan_source(&unlisted, options).err().expect("the deploy withdraws two queries");
        let lists = "Base in app.ts: static queries = [\"read\"];\n  Item in app.ts: static queries = [\"count\"];";
        assert!(refusal.ends_with(lists), "{refusal}");
        let listed = active.deploy_source(&add_offered_lists(&unlisted, &refusal), options);
        assert_eq!(list_queries(&listed, "Item"), ["count", "read"]);
    }
    let withdrawn = active.deploy_source(&format_source("", "static queries = [];"), &[]);
    assert!(list_queries(&withdrawn, "Item").is_empty());
    withdrawn.deploy_source(&unlisted, &[]);
    // A removed method needs no list.
    let active = Deploy::new(&format_source("", "static queries = ['find']; find() {}"));
    active.plan_request(&compile_files(&[("app.ts", &format_module(&unlisted))]), &[], DeployPlan::new).unwrap();
}

#[test]
fn no_offered_list_allows_a_query_that_a_subclass_refuses() {
    let source = "class Lock extends Persistent { verifyPin() {} isBlocked() {} }
                  class CardLock extends Lock { verifyPin() {} } class DoorLock extends Lock { }";
    let mut bundle =
        Deploy::new(&source.replacen('{', "{ static queries = ['verifyPin', 'isBlocked'];", 1)).decode_bundle();
    // Release 0.4.0 refused an override that writes.
    let class = bundle.classes.iter_mut().find(|class| class.name == "CardLock").unwrap();
    let method = class.methods.iter_mut().find(|method| method.name == "verifyPin").unwrap();
    method.query_refusal = Some(QueryRefusal::WritesToThis);
    let active = Deploy::from_application(load_application(bundle.encode()), 1);

    let refusal = active.plan_source(source, &[]).err().expect("the deploy withdraws queries");
    assert!(refusal.contains("Lock.verifyPin is omitted, because CardLock would inherit it"), "{refusal}");
    let listed = active.deploy_source(&add_offered_lists(source, &refusal), &[]);
    assert_eq!(list_queries(&listed, "CardLock"), ["isBlocked"]);
    assert_eq!(list_queries(&listed, "DoorLock"), ["isBlocked", "verifyPin"]);
}
