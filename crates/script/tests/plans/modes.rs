//! Deploys during a backfill. An accepted plan here needs no search, so it also works while a vat is unavailable.

use rand::{Rng, SeedableRng, rngs::StdRng};
use vatline_bundle::{GenerationId, Source};

use crate::harness::*;

fn start_backfill() -> Deploy {
    Deploy::new(&format_item("cents = 0;")).deploy_source(&format_version(2, "mills = 0;"), &[])
}

#[test]
fn every_ordinary_deploy_waits_for_the_backfill() {
    let (active, source) = (start_backfill(), format_version(2, "mills = 0; get() {}"));
    active.expect_refusal(&source, &[], "the backfill of the active deploy is unfinished");
    assert!(!active.finish_backfill().deploy_source(&source, &[]).has_backfill());
}

#[test]
fn a_hotfix_keeps_both_generations_and_can_only_widen_the_declarations() {
    let active = start_backfill();
    let hotfix = active.deploy_source(&format_version(2, "mills: number | null = 1;"), &["--hotfix"]);
    assert_eq!(hotfix.get_generations(), active.get_generations());
    let source = format_version(2, "mills = 0; note?: string;");
    active.expect_refusal(&source, &["--hotfix"], "`--accept-change Item.note`");
    assert!(
        active.deploy_source(&source, &["--hotfix", "Item.note"]).get_conversion().checked_fields.contains_key("note")
    );
    for (source, expected) in [
        (format_version(3, "mills = 0;"), "raises Item.version; a hotfix"),
        (format_version(2, "mills = 0; fee = 0;"), "Item.fee has a new initializer; a hotfix"),
        (format_version(2, "mills = 0n;"), "from number to bigint; a hotfix"),
        (format_version(2, ""), "removes Item.mills; a hotfix"),
    ] {
        active.expect_refusal(&source, &["--hotfix"], expected);
    }
}

#[test]
fn a_hotfix_that_declares_a_removed_field_checks_its_stored_values() {
    let hotfix = start_backfill().deploy_source(&format_version(2, "mills = 0; cents?: string;"), &["--hotfix"]);
    let conversion = hotfix.get_conversion();
    assert!(conversion.removed_fields.is_empty() && conversion.checked_fields.contains_key("cents"));
}

#[test]
fn a_revert_exchanges_the_generations() {
    let revert = start_backfill().deploy_source(&format_version(3, "cents = 0;"), &["--revert"]);
    let (target, conversion) = (revert.get_generations().target, revert.get_conversion());
    assert_eq!((target.id, target.get_header_version()), (GenerationId(0), 3));
    assert_eq!((conversion.generation.id, conversion.steps), (GenerationId(2), vec![("Item".into(), 2)]));
    assert_eq!(
        [conversion.initialized_fields, conversion.removed_fields],
        [["cents".into()].into(), ["mills".into()].into()]
    );
    assert_eq!(vatline_bundle::list_current_count_columns(&revert.application), ["Item", "Root"]);
}

#[test]
fn a_revert_needs_the_fields_of_the_source_and_the_next_version() {
    for (source, expected) in [
        (format_version(1, "cents = 0;"), "lowers Item.version"),
        (format_version(2, "cents = 0;"), "raise its `version` by 1"),
        (format_version(4, "cents = 0;"), "from 2 to 4"),
        (format_version(3, "mills = 0;"), "have not migrated, the deploy removes Item.cents"),
        (format_version(3, "cents = 0; fee = 0;"), "have not migrated, Item.fee has a new initializer"),
    ] {
        start_backfill().expect_refusal(&source, &["--revert"], expected);
    }
}

#[test]
fn a_revert_undoes_exactly_the_steps_of_a_hierarchy() {
    let format_source = |base_version: u32, version: u32, base_field: &str, field: &str| {
        format!(
            "class Base extends Persistent {{ {} {base_field} }} class Item extends Base {{ {} {field} }}",
            format_migrations(&Vec::from_iter(2..=base_version)),
            format_migrations(&Vec::from_iter(2..=version))
        )
    };
    let first = Deploy::new(&format_source(1, 1, "", ""));

    let active = first.deploy_source(&format_source(2, 2, "", ""), &[]);
    active.expect_refusal(&format_source(2, 3, "", ""), &["--revert"], "keeps the step of Base");
    active.expect_refusal(&format_source(3, 2, "", ""), &["--revert"], "keeps the step of Item");
    let revert = active.deploy_source(&format_source(3, 3, "", ""), &["--revert"]);
    revert.deploy_source(&format_source(3, 3, "", ""), &["--revert"]);
    revert.deploy_source(&format_source(4, 4, "", ""), &["--revert"]);

    let active = first.deploy_source(&format_source(1, 2, "", "fee = 0;"), &[]);
    active.expect_refusal(&format_source(2, 3, "", ""), &["--revert"], "adds a step of Base");
    active.deploy_source(&format_source(1, 3, "", ""), &["--revert"]);

    // Removing a new field takes a step, although adding it took none.
    let active = first.deploy_source(&format_source(1, 2, "fee = 0;", ""), &[]);
    active.deploy_source(&format_source(2, 3, "", ""), &["--revert"]);
}

#[test]
fn a_revert_needs_the_enums_of_the_source() {
    for field in ["state?: State;", "state: any;"] {
        let format_source = |members, version| format!("enum State {{ {members} }} {}", format_version(version, field));
        let active =
            Deploy::new(&format_source("Open, Sold", 1)).deploy_source(&format_source("Sold, Open", 2), &["State"]);
        let active = active.deploy_source(&format_source("Sold, Open", 2), &["--hotfix"]);
        active.expect_refusal(&format_source("Sold, Open", 3), &["--revert"], "have not migrated");
        active.expect_refusal(&format_source("Open, Sold", 3), &["--revert"], "`--accept-change State`");
        active.deploy_source(&format_source("Open, Sold", 3), &["--revert", "State"]);
    }
}

#[test]
fn a_revert_after_the_backfill_converts_every_object() {
    let revert = start_backfill().finish_backfill().deploy_source(&format_version(3, "cents = 0;"), &["--revert"]);
    assert_eq!([revert.get_conversion().generation.id, revert.get_generations().target.id], [2, 3].map(GenerationId));
}

/// A stored object is its generation and the type of its one field. Any object can stay unconverted during a backfill.
#[test]
fn no_sequence_of_deploys_strands_or_misreads_an_object() {
    const TYPES: [&[&str]; 4] = [&["number"], &["string"], &["number", "string"], &["bigint"]];
    let mut rng = StdRng::seed_from_u64(1);
    let (mut deploy, mut version) = (Deploy::new(&format_version(1, "a!: number;")), 1);
    let mut objects = std::collections::BTreeSet::from([(GenerationId(0), "number")]);
    let mut revert_count = 0;
    for _ in 0..300 {
        let (types, next_version) = (TYPES[rng.random_range(0..TYPES.len())], version + rng.random_range(0..2));
        let options = [&[][..], &["--hotfix"], &["--revert"]][rng.random_range(0..3)];
        let source = format_version(next_version, &format!("a!: {};", types.join(" | ")));
        let Ok(next) = deploy.plan_source(&source, options) else { continue };
        let generations = next.get_generations();
        for &(generation, stored_type) in &objects {
            match &generations.source {
                Some(Source::Generation(conversion)) if conversion.generation.id == generation => {
                    assert_eq!(conversion.steps, [("Item".into(), next_version - 1)]);
                    assert!(types.contains(&stored_type) || conversion.checked_fields.contains_key("a"), "{source}");
                }
                _ => assert!(generation == generations.target.id && types.contains(&stored_type), "{source}"),
            }
        }
        revert_count +=
            usize::from(next_version > version && objects.iter().any(|object| object.0 == generations.target.id));
        objects.extend(types.iter().map(|&stored_type| (generations.target.id, stored_type)));
        (deploy, version) = (next, next_version);
        if rng.random_ratio(1, 5) {
            objects.retain(|object| object.0 == generations.target.id);
            deploy = deploy.finish_backfill();
        }
    }
    assert!(revert_count >= 5, "revert_count={revert_count}");
}
