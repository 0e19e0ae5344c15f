//! Deploys over the bundles that releases 0.1.0 to 0.3.0 have stored.

mod histories;

use vatline_bundle::{FieldCheck, GenerationId, Precision, Source, has_legacy_format, legacy::Initializer};

use crate::harness::*;

const RELEASES: [&[u8]; 3] =
    [include_bytes!("releases/0.1.0.bin"), include_bytes!("releases/0.2.0.bin"), include_bytes!("releases/0.3.0.bin")];
/// What each of [`RELEASES`] did not record.
const UNRECORDED_NAMES: [&[&str]; 3] =
    [&["Limit", "Seat", "State", "[fee, price]"], &["Limit", "Seat", "[fee, price]"], &["Limit", "Seat"]];

fn read_source() -> String {
    let lines = include_str!("releases/app.ts").lines().filter(|line| !line.ends_with("// first"));
    add_query_list(&rewrite_migration(&Vec::from_iter(lines).join("\n")))
}

fn rewrite_migration(source: &str) -> String {
    source.replace("static version = 2;", "").replace(
        "migrate(fromVersion: number) { if (fromVersion < 2) this.mills = this.cents * 10; }",
        "static migrations = { 2() { this.mills = this.cents * 10; } };",
    )
}

fn load_release(bundle: &'static [u8]) -> Deploy {
    Deploy::from_application(load_application(bundle.into()), 2)
}

fn resume_backfill(paused: &Deploy) -> Deploy {
    paused.plan_application(&paused.application, &["--hotfix"]).unwrap()
}

#[test]
fn a_stored_bundle_is_a_paused_backfill_of_all_its_generations() {
    let precisions = [Precision::Approximate, Precision::Approximate, Precision::TypesOnly];
    for ((bundle, precision), sources) in RELEASES.into_iter().zip(precisions).zip([&[0][..], &[0, 2], &[0, 2]]) {
        let paused = load_release(bundle).finish_backfill();
        assert!(has_legacy_format(&paused.application));
        assert_eq!(paused.decode_bundle().schema.precision, precision);
        paused.expect_refusal(&read_source(), &[], "`vatline migration resume`");
        paused.expect_refusal(&read_source(), &["--revert"], "`vatline migration resume`");

        let resumed = resume_backfill(&paused);
        let ([before, after], generations) =
            ([&paused, &resumed].map(Deploy::decode_bundle), resumed.get_generations());
        let mut legacy = after.schema.legacy.clone().unwrap();
        assert!(std::mem::take(&mut legacy.unconfirmed_initializers).contains("Item.cents"));
        assert_eq!((&after.modules, &Some(legacy)), (&before.modules, &before.schema.legacy));
        assert_eq!(after.list_backfills().len(), 2);
        assert_eq!((generations.target.id, generations.target.get_header_version()), (GenerationId(3), 2));
        assert!(generations.source.unwrap().list_generations().iter().map(|id| &id.0).eq(sources));
        resumed.expect_refusal(&read_source(), &[], "is unfinished");
    }
}

#[test]
fn the_first_deploy_confirms_once_what_was_never_recorded() {
    for (bundle, names) in RELEASES.into_iter().zip(UNRECORDED_NAMES) {
        let (stable, source) = (resume_backfill(&load_release(bundle)).finish_backfill(), read_source());
        stable.expect_refusal(&source, &[], &format!("declares them: {}; check", names.join(", ")));
        // The guards of format 2 lack the later declarations of an enum.
        stable.deploy_source(&format!("{source} enum State {{ Void = 2 }}"), UNRECORDED_NAMES[0]);
        let first = stable.deploy_source(&source.replace("cents = 5", "cents = 6"), names);
        assert_eq!(first.decode_bundle().schema.legacy, None);
        if bundle == RELEASES[2] {
            assert!(!first.has_backfill());
        } else {
            let checks = Vec::from_iter(first.get_conversion().checked_fields.into_values());
            assert_eq!(checks, [FieldCheck::AllowsUndeclared; 8]);
        }
        assert!(!first.finish_backfill().deploy_source(&source, &[]).has_backfill());
    }
}

#[test]
fn the_first_deploy_cannot_exchange_names_without_a_confirmation() {
    for bundle in RELEASES {
        let stable = resume_backfill(&load_release(bundle)).finish_backfill();
        for (old, new, name) in [
            ("price: number, fee: number", "fee: number, price: number", "[fee, price]"),
            ("Open,\n  Sold", "Sold, Open", "State"),
            ("Free,\n  Taken", "Taken, Free", "Seat"),
        ] {
            let other_names = Vec::from_iter(UNRECORDED_NAMES[0].iter().copied().filter(|other| *other != name));
            stable.expect_refusal(&read_source().replace(old, new), &other_names, name);
        }
    }
}

#[test]
fn a_source_whose_types_were_recorded_in_part_can_be_deployed_again() {
    let source = &add_query_list(include_str!("../earlier_formats/app.ts"));
    for bundle in
        [&include_bytes!("../earlier_formats/format-1.bin")[..], include_bytes!("../earlier_formats/format-2.bin")]
    {
        let stable = resume_backfill(&load_release(bundle)).finish_backfill();
        let first = stable.deploy_source(source, &["Action", "Use"]);
        assert!(first.get_conversion().checked_fields.contains_key("state"));
        first.finish_backfill().expect_refusal(&source.replace("isSold", "isTaken"), &[], "changes from");
    }
}

#[test]
fn a_hotfix_keeps_what_the_unconverted_objects_need() {
    for (bundle, names) in RELEASES.into_iter().zip(UNRECORDED_NAMES) {
        let (paused, source) = (load_release(bundle), read_source().replace("cents * 10", "cents * 1000"));
        let [hotfix_options, revert_options] = [["--hotfix"], ["--revert"]].map(|mode| [&mode, names].concat());
        for active in [paused.clone(), resume_backfill(&paused)] {
            let hotfix = active.deploy_source(&source, &hotfix_options).deploy_source(&source, &["--hotfix"]);
            let [before, after] = [&paused, &hotfix].map(|deploy| deploy.decode_bundle().schema.legacy.unwrap());
            assert_eq!(after.histories, before.histories);
            let Some(Source::Legacy(conversion)) = hotfix.get_generations().source else { panic!("no legacy source") };
            assert_eq!(conversion.checked_fields.contains("state"), bundle != RELEASES[2]);
            // The default of a parameter property is no initializer in the new code.
            let history = after.build_history("Item", 2);
            let retained = history.generations[0].details.earlier_initializers.last().unwrap();
            assert_eq!((&*retained.field_name, &retained.initializer), ("rate", &Initializer::Constant("3".into())));

            let without_initializer = source.replace("seats = new Array(3).fill(Seat.Free)", "seats: any");
            active.expect_refusal(&without_initializer, &hotfix_options, "Item.seats loses its initializer");
            hotfix.expect_refusal(&source.replace("{ 2() {", "{ 3() {"), &revert_options, "with `--hotfix`");
        }
    }
}

#[test]
fn a_field_that_an_earlier_release_removed_returns_only_with_a_confirmation() {
    for (bundle, names) in RELEASES.into_iter().zip(UNRECORDED_NAMES).skip(1) {
        let stable = resume_backfill(&load_release(bundle)).finish_backfill();
        let active = stable.deploy_source(&read_source(), names).finish_backfill();
        let source = &rewrite_migration(include_str!("releases/app.ts"));
        active.expect_refusal(source, &[], "a stale value of Item.note");
        active.deploy_source(source, &["Item.note"]);
    }
}
