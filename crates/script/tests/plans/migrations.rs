//! A function of `static migrations` runs once on each stored object, or the deploy needs a confirmation.

use crate::{
    harness::*,
    versions::{format_hierarchy, format_steps},
};

const STEPS_SOURCE: &str = include_str!("releases/steps.ts");

fn format_source(versions: &[u32]) -> String {
    format_item(&format_migrations(versions))
}

#[test]
fn a_new_function_for_a_stored_version_needs_a_confirmation() {
    for active in [format_item("static version = 3;"), format_source(&[3])] {
        let (active, source) = (Deploy::new(&active), format_source(&[2, 3]));
        active.expect_refusal(&source, &[], "new function for version 2, which would not run on the stored objects");
        active.expect_refusal(&format_source(&[2, 3, 4]), &[], "new function for version 2");
        assert!(!active.deploy_source(&source, &["Item"]).has_backfill());
        assert_eq!(format_steps(&active.deploy_source(&format_source(&[4]), &[])), "Item(3)");
    }
}

#[test]
fn a_finished_function_can_be_deleted_or_moved() {
    let active = Deploy::new(&format_source(&[2, 3]));
    for source in [format_source(&[3]), format_item("static version = 3;")] {
        assert!(!active.deploy_source(&source, &[]).has_backfill());
    }
    active.expect_refusal(&format_item(""), &[], "declare `static version = 3`");
    let active = Deploy::new(&format_hierarchy(&format_migrations(&[2, 3]), &format_migrations(&[3])));
    assert!(
        !active
            .deploy_source(&format_hierarchy(&format_migrations(&[3]), &format_migrations(&[2, 3])), &[])
            .has_backfill()
    );
}

#[test]
fn a_function_that_moves_to_a_class_with_a_lower_version_needs_a_confirmation() {
    let active = Deploy::new(&format_hierarchy(&format_migrations(&[3, 4]), &format_migrations(&[2])));
    let source = format_hierarchy(&format_migrations(&[4]), &format_migrations(&[2, 3]));
    active.expect_refusal(&source, &[], "may repeat steps that they ran for the version of Base");
    assert_eq!(format_steps(&active.deploy_source(&source, &["Item"])), "Item(2)");
}

#[test]
fn a_hotfix_keeps_the_pending_functions() {
    let active = Deploy::new(&format_source(&[2])).deploy_source(&format_source(&[2, 3, 4]), &[]);
    for (source, version) in [(format_item("static version = 4;"), 3), (format_source(&[2, 4]), 3)] {
        active.expect_refusal(
            &source,
            &["--hotfix"],
            &format!("lacks the function for version {version} in Item.migrations"),
        );
        active.deploy_source(&source, &["--hotfix", "Item"]);
    }
    assert_eq!(format_steps(&active.deploy_source(&format_source(&[3, 4]), &["--hotfix"])), "Item(2)");
}

#[test]
fn a_revert_raises_the_version_of_each_class_with_a_step() {
    let format_classes =
        |item: &str, wallet: &str| format!("{} class Wallet extends Persistent {{ {wallet} }}", format_item(item));
    let (migrated, reverted) = (format_migrations(&[2]), format_migrations(&[3]));
    let backfilling = Deploy::new(&format_classes("", "")).deploy_source(&format_classes(&migrated, &migrated), &[]);
    for active in [backfilling.clone(), backfilling.finish_backfill()] {
        for wallet in ["static version = 2;", &migrated] {
            let source = format_classes(&reverted, wallet);
            active.expect_refusal(&source, &["--revert"], "the revert keeps Wallet.version");
            active.deploy_source(&source, &["--revert", "Wallet"]);
        }
        let source = format_classes(&reverted, &reverted);
        active.deploy_source(&source, &["--revert"]).deploy_source(&source, &["--revert"]);
    }
}

/// Returns `releases/steps.ts` with the members that replace the `version` and the `migrate` of `Base` and of `Item`.
fn rewrite_steps_source(members: [&str; 2]) -> String {
    let mut source = STEPS_SOURCE.to_owned();
    for (version, members) in ["static version = 3;", "static version = 4;"].into_iter().zip(members) {
        source = source.replacen("protected async migrate(", "protected async _unused(", 1).replace(version, members);
    }
    // The command has added the classes of jobs.
    add_query_list(&(source + "// startJob"))
}

#[test]
fn the_migrate_of_an_earlier_release_is_replaced_by_its_functions_or_by_its_version() {
    let stored = load_application(include_bytes!("releases/steps-0.4.0.bin")[..].into());
    let active = Deploy::from_application(stored.clone(), 1);
    let (base, item) = (format_migrations(&[2, 3]), format_migrations(&[4]));
    for members in [[&*base, &*item], ["static version = 3;", "static version = 4;"]] {
        assert!(!active.deploy_source(&rewrite_steps_source(members), &[]).has_backfill());
    }
    let next = active.deploy_source(&rewrite_steps_source([&base, &format_migrations(&[4, 5])]), &[]);
    assert_eq!(format_steps(&next), "Item(4)");
    active.expect_refusal(&rewrite_steps_source([&format_migrations(&[2]), &item]), &[], "lowers Base.version");
    let refusal = next.finish_backfill().plan_application(&stored, &[]).err();
    assert!(refusal.as_ref().is_some_and(|refusal| refusal.contains("an earlier release compiled")), "{refusal:?}");
}
