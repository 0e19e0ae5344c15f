//! Objects that have missed deploys of `earlier_formats/account.ts.in` under an earlier release.

use vatline_bundle::{DeployMode, DeployPlan, request_conversion};
use vatline_model::{DeployNumber, Reference, admin::directory::Application};

use super::install_stored_bundle;
use crate::harness::*;

const SOURCE: &str = include_str!("../../earlier_formats/account.ts.in");
const FIRST_RELEASE: [&[u8]; 3] = [
    include_bytes!("../../earlier_formats/account-0.1.0-1.bin"),
    include_bytes!("../../earlier_formats/account-0.1.0-2.bin"),
    include_bytes!("../../earlier_formats/account-0.1.0-3.bin"),
];
const THIRD_RELEASE: [&[u8]; 3] = [
    include_bytes!("../../earlier_formats/account-0.3.0-1.bin"),
    include_bytes!("../../earlier_formats/account-0.3.0-2.bin"),
    include_bytes!("../../earlier_formats/account-0.3.0-rollback.bin"),
];

/// Compiles the source of the deploy `name`, after replacing the first text of each of `edits` with the second.
fn compile_deploy(name: &str, edits: &[(&str, &str)]) -> Application {
    let has_line =
        |line: &&str| line.split_once(" // ").is_none_or(|(_, names)| names.split(' ').any(|other| other == name));
    let source = Vec::from_iter(SOURCE.lines().filter(has_line)).join("\n");
    // The releases had a `migrate`.
    let migrate = "migrate(fromVersion: number) { if (fromVersion < 2) this.balance += 10 * this.fee; }";
    let source = match source.contains(migrate) {
        true => source
            .replace("static version = 2;", "")
            .replace(migrate, "static migrations = { 2() { this.balance += 10 * this.fee; } };"),
        false => source,
    };
    let source = edits.iter().fold(source, |source, (old, new)| source.replace(old, new));
    super::compile_earlier_source(&source)
}

/// Returns an account that was called after the second of `bundles`, and one that has redeemed its credit before it.
fn store_accounts(bundles: &[&'static [u8]]) -> (Harness, [Reference; 2]) {
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    install_stored_bundle(&mut harness, DeployNumber(1), bundles[0].into());
    let [used, idle] = [(); 2].map(|()| harness.call_for_reference("make", &[]));
    harness.call_on(idle, "redeem", &[]).unwrap();
    install_stored_bundle(&mut harness, DeployNumber(2), bundles[1].into());
    expect_json(harness.call_on(used, "read", &[]), "[110, 100, 1]");
    if let Some(&bundle) = bundles.get(2) {
        install_stored_bundle(&mut harness, DeployNumber(3), bundle.into());
    }
    (harness, [used, idle])
}

/// Returns the refusal of the plan or of the dry run.
fn check_deploy(harness: &mut Harness, candidate: &Application, names: &[&str]) -> Result<DeployPlan, String> {
    let plan =
        harness.plan_deploy(candidate, DeployMode::Hotfix, &Vec::from_iter(names.iter().map(|&name| name.into())))?;
    harness.perform_dry_run(&plan).map(|_| plan).map_err(|failure| failure.message)
}

#[track_caller]
fn deploy_with_backfill(harness: &mut Harness, candidate: &Application, names: &[&str]) {
    let plan = check_deploy(harness, candidate, names).unwrap();
    harness.install_application(plan.application);
    harness.finish_backfill().unwrap();
}

#[track_caller]
fn expect_refusal(harness: &mut Harness, candidate: &Application, names: &[&str], expected: &str) {
    let refusal = check_deploy(harness, candidate, names).err();
    assert!(refusal.as_ref().is_some_and(|refusal| refusal.contains(expected)), "{refusal:?}");
}

#[test]
fn a_field_that_an_object_of_format_1_has_deleted_stays_deleted() {
    for has_backfill in [false, true] {
        let (mut harness, [_, idle]) = store_accounts(&FIRST_RELEASE[..2]);
        if has_backfill {
            let active = harness.application.clone().unwrap();
            deploy_with_backfill(&mut harness, &active, &[]);
        }
        expect_json(harness.call_on(idle, "read", &[]), "[110, null, 1]");
    }
}

#[test]
fn an_initializer_that_may_have_changed_needs_a_confirmation() {
    let restored = compile_deploy("3", &[("fee = 9;", "fee = 1; constructor() { super(); this.fee = 9; }")]);
    for (hotfix, expected) in [(None, "[190, null, 9]"), (Some(restored), "[110, null, 1]")] {
        let (mut harness, [used, idle]) = store_accounts(&FIRST_RELEASE);
        let candidate = hotfix.or(harness.application.clone()).unwrap();
        expect_refusal(&mut harness, &candidate, &[], "confirm with `--accept-change Account.fee`");
        deploy_with_backfill(&mut harness, &candidate, &["Account.fee"]);
        expect_json(harness.call_on(used, "read", &[]), "[110, 100, 1]");
        expect_json(harness.call_on(idle, "read", &[]), expected);
    }
}

#[test]
fn the_objects_of_a_rolled_back_class_get_its_step_or_a_confirmation() {
    let step = "static migrations = { 2() { this.balance += 10; } };";
    for (hotfix, balance) in [(None, 100), (Some(compile_deploy("rollback", &[("static version = 2;", step)])), 110)] {
        let (mut harness, [used, idle]) = store_accounts(&THIRD_RELEASE);
        let created = harness.call_for_reference("make", &[]);
        let candidate = hotfix.or(harness.application.clone()).unwrap();
        expect_refusal(&mut harness, &candidate, &[], "rolled Account back from version 2 to 1");
        deploy_with_backfill(&mut harness, &candidate, &["Account"]);
        expect_json(harness.call_on(used, "read", &[]), "[110, 100, 1]");
        expect_json(harness.call_on(idle, "read", &[]), &format!("[{balance}, null, null]"));
        expect_json(harness.call_on(created, "read", &[]), &format!("[{balance}, 100, null]"));
    }
}

#[test]
fn a_conversion_gives_each_object_of_format_1_its_own_version() {
    let (mut harness, [used, idle]) = store_accounts(&FIRST_RELEASE[..2]);
    let (earlier_rows, active) = (harness.store.rows.clone(), harness.application.clone().unwrap());
    deploy_with_backfill(&mut harness, &active, &[]);
    let edits = [("this.fee; }", "this.fee; }, 3() { this.fee = this.fee; }")];
    deploy_with_backfill(&mut harness, &compile_deploy("2", &edits), &[]);
    harness.store.rows = earlier_rows;

    let convert_from = |name| request_conversion(compile_deploy("2", &edits), "Account", &compile_deploy(name, &[]));
    expect_refusal(&mut harness, &convert_from("2").unwrap(), &["Account"], "pass the source of deploy=1");
    deploy_with_backfill(&mut harness, &convert_from("1").unwrap(), &["Account"]);
    expect_json(harness.call_on(used, "read", &[]), "[110, 100, 1]");
    expect_json(harness.call_on(idle, "read", &[]), "[110, null, 1]");
}

/// Both accounts existed at the deploy with `fee = 1`.
#[test]
fn known_issue_an_idle_object_that_is_used_before_its_backfill_gets_the_last_initializer() {
    let (mut harness, [used, idle]) = store_accounts(&FIRST_RELEASE);
    expect_json(harness.call_on(used, "read", &[]), "[110, 100, 1]");
    expect_json(harness.call_on(idle, "read", &[]), "[190, null, 9]");
}
