//! Changes of `static version`, also within a hierarchy.

use crate::harness::*;

const VERSION_2: &str = "static version = 2;";
const STEP_2: &str = "static migrations = { 2() {} };";
const STEP_3: &str = "static migrations = { 3() {} };";

pub fn format_hierarchy(base_members: &str, item_members: &str) -> String {
    format!("class Base extends Persistent {{ {base_members} }} class Item extends Base {{ {item_members} }}")
}

pub fn format_steps(deploy: &Deploy) -> String {
    let steps = deploy.get_generations().source.map(|_| deploy.get_conversion().steps).unwrap_or_default();
    Vec::from_iter(steps.iter().map(|(class_name, version)| format!("{class_name}({version})"))).join(" ")
}

#[test]
fn a_skipped_version_needs_a_confirmation() {
    let active = Deploy::new(&format_version(2, ""));
    active.expect_refusal(&format_version(4, ""), &["Root"], "Item.migrations lacks version 3");
    assert_eq!(format_steps(&active.deploy_source(&format_item(&format_migrations(&[3, 4])), &[])), "Item(2)");
    assert_eq!(format_steps(&active.deploy_source(&format_version(4, ""), &["Item"])), "Item(2)");
}

#[test]
fn a_lower_version_is_always_refused() {
    Deploy::new(&format_item(STEP_3)).expect_refusal(
        &format_item(STEP_2),
        &["Item"],
        "lowers Item.version from 3 to 2",
    );
    let active = Deploy::new(&format_hierarchy(STEP_3, ""));
    active.expect_refusal(&format_hierarchy(STEP_2, ""), &["Base"], "lowers Base.version");
    active.expect_refusal(&format_item(STEP_2), &["Item"], "lowers Item.version");
}

#[test]
fn each_class_whose_version_rises_migrates_once() {
    for (old, new, expected) in [
        (format_hierarchy("", STEP_2), format_hierarchy(STEP_2, &format_migrations(&[2, 3])), "Base(1) Item(2)"),
        (format_hierarchy(STEP_2, ""), format_hierarchy(STEP_3, ""), "Base(2)"),
        (format_hierarchy(STEP_2, ""), format_hierarchy(STEP_2, STEP_2), "Item(1)"),
        (format_hierarchy("", ""), format_hierarchy(STEP_2, VERSION_2), "Base(1)"),
        (format_hierarchy(STEP_2, ""), format_hierarchy(STEP_2, "static version = 3;"), ""),
        // Item continues the version that it inherited.
        (format_hierarchy(STEP_2, ""), format_item(STEP_2), ""),
        (format_hierarchy(STEP_2, ""), format_item(STEP_3), "Item(2)"),
    ] {
        assert_eq!(format_steps(&Deploy::new(&old).deploy_source(&new, &[])), expected, "{old}\n{new}");
    }
}

#[test]
fn a_class_that_stops_declaring_its_version_keeps_it() {
    let active = Deploy::new(&format_hierarchy(VERSION_2, STEP_2)).deploy_source(&format_hierarchy(VERSION_2, ""), &[]);
    assert_eq!(format_steps(&active.deploy_source(&format_hierarchy(VERSION_2, STEP_3), &[])), "Item(2)");
}

#[test]
fn a_migration_that_may_have_moved_needs_a_confirmation() {
    for (old, new, owner) in [
        ((STEP_2, ""), (VERSION_2, STEP_2), "Item"),
        ((VERSION_2, ""), (VERSION_2, STEP_2), "Item"),
        ((VERSION_2, ""), (VERSION_2, STEP_3), "Item"),
        ((STEP_2, VERSION_2), (VERSION_2, STEP_3), "Item"),
        (("", STEP_2), (STEP_2, ""), "Base"),
    ] {
        let (active, source) = (Deploy::new(&format_hierarchy(old.0, old.1)), format_hierarchy(new.0, new.1));
        active.expect_refusal(&source, &[], "may repeat steps");
        assert!(format_steps(&active.deploy_source(&source, &[owner])).starts_with(owner), "{source}");
    }
}

#[test]
fn a_new_migration_without_a_higher_version_needs_a_confirmation() {
    let active = Deploy::new(&format_item(VERSION_2));
    let source = format_item(STEP_2);
    active.expect_refusal(&source, &[], "Item.migrations has a new function");
    assert!(!active.deploy_source(&source, &["Item"]).has_backfill());
    let backfilling = Deploy::new(&format_item("")).deploy_source(&format_item(VERSION_2), &[]);
    backfilling.expect_refusal(&source, &["--hotfix"], "give it version 3 after the backfill");
    assert_eq!(format_steps(&backfilling.deploy_source(&source, &["--hotfix", "Item"])), "Item(1)");
}
