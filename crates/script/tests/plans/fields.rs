//! Changes of code and of fields.

use vatline_bundle::{FieldCheck, GenerationId};

use crate::harness::*;

#[test]
fn code_a_wider_type_a_private_optional_field_and_an_edited_initializer_need_nothing() {
    for (old, new) in [
        ("get() { return 1; }", "get() { return 2; } static migrations = {};"),
        ("a = 1; static migrations = { 2() { this.a++; } };", "static version = 2; a = 1;"),
        ("a = 1;", "a: number | string | null = null;"),
        ("a = 1;", "a: unknown = 1;"),
        ("a?: { b: 1; c?: 1 } | { b: 1 };", "a?: { b: 1; c?: 1 } | { b: 1 } | null;"),
        ("a = { b: 1, c: 2 };", "a?: { b: number; [key: string]: any };"),
        ("a = { b: 1, c: 2 };", "a?: Record<string, unknown> & { b: number };"),
        ("a = { b: 1, c: 2 };", "a?: { b: number } & Record<string, unknown>;"),
        ("a?: { b: number };", "a?: { b: number; [key: string]: any };"),
        ("a = { b: 1 };", "a: Record<string, number> = {};"),
        ("a = new PersistentList<number>();", "a = new PersistentList<number | bigint>();"),
        ("", "#a?: number;"),
        ("a = Date.now();", "a = Date.now() + 1;"),
        ("a = 1;", "a: number; constructor() { super(); this.a = 2; }"),
        ("a?: number;", "a: number | undefined = 5;"),
    ] {
        let generations = Deploy::new(&format_item(old)).deploy_source(&format_item(new), &[]).get_generations();
        assert_eq!((generations.target.id, generations.source), (GenerationId(0), None), "{new}");
        assert!(generations.retyped_collections.is_empty(), "{new}");
    }
}

#[test]
fn an_optional_field_or_property_needs_a_backfill_and_no_version() {
    let active = Deploy::new(&format_item("a = { b: 1 };"));
    let members =
        "a: { b: number; c?: string } = { b: 1 }; b?: number; c!: string; constructor(public d?: number) { super(); }";
    let conversion = active.deploy_source(&format_item(members), &[]).get_conversion();
    assert!(conversion.new_properties.keys().eq(["a"]) && conversion.checked_fields.keys().eq(["b", "c", "d"]));
    assert!(conversion.initialized_fields.is_empty() && conversion.steps.is_empty());
}

#[test]
fn a_new_initializer_needs_a_backfill_and_no_version() {
    for old in ["a = 1;", "a = 1; b?: number;"] {
        let deploy = Deploy::new(&format_item(old)).deploy_source(&format_item("a = 1; b = this.a;"), &[]);
        let conversion = deploy.get_conversion();
        assert_eq!((conversion.generation.id, deploy.get_generations().target.id), (GenerationId(0), GenerationId(2)));
        assert_eq!((conversion.initialized_fields, conversion.steps), (["b".into()].into(), Vec::new()));
        assert_eq!(deploy.decode_bundle().list_backfills()[0].list_count_columns(), ["Item"]);
    }
}

#[test]
fn any_other_change_of_a_field_needs_a_higher_version_and_a_check() {
    for (old, new) in [
        ("a = 1;", "a = 1n;"),
        ("a: any = 1;", "a = 1;"),
        ("a: string = 'x';", "a: 'x' | 'y' = 'x';"),
        ("a = { b: 1, c: 2 };", "a = { b: 1 };"),
        ("a: { b?: number } = {};", "a: { c?: number } = {};"),
        ("a?: { b: number; [key: string]: any };", "a?: { b: number; c?: string; [key: string]: any };"),
        ("a = 1;", "a = new Counter();"),
        ("a = new Counter();", "a: unknown = 0;"),
        ("a = new Counter(0, { max: 5 });", "a = new Counter(0, { max: 6 });"),
        ("a = new Counter(0, { min: 0 });", "a = new Counter();"),
        ("a?: Counter;", "a = new Counter(0, { min: 0 });"),
        ("a = new PersistentList<number>();", "a = new PersistentList<string>();"),
        ("a!: number;", "a: number; constructor() { super(); this.a = 1; }"),
    ] {
        let active = Deploy::new(&format_item(old));
        active.expect_refusal(&format_version(1, new), &["Item"], "add version 2 to Item.migrations");
        let conversion = active.deploy_source(&format_version(2, new), &[]).get_conversion();
        assert_eq!(conversion.checked_fields, [("a".into(), FieldCheck::Exact)].into(), "{new}");
        assert_eq!(conversion.steps, [("Item".into(), 1)]);
    }
}

#[test]
fn a_removed_field_needs_a_higher_version() {
    for (old, stored_name) in [("a = 1;", "a"), ("a?: number;", "a"), ("#a = 1;", "#Item.a")] {
        let active = Deploy::new(&format_item(old));
        active.expect_refusal(&format_item(""), &[], &format!("`delete (this as any)[{stored_name:?}]`"));
        let conversion = active.deploy_source(&format_version(2, ""), &[]).get_conversion();
        assert_eq!(conversion.removed_fields, [stored_name.into()].into());
    }
}

#[test]
fn a_new_parameter_property_needs_a_higher_version_despite_its_default() {
    for parameter in ["a = 1", "a: number", "a: number | undefined = 1"] {
        let (active, members) =
            (Deploy::new(&format_item("")), format!("constructor(public {parameter}) {{ super(); }}"));
        active.expect_refusal(&format_item(&members), &[], "Item.a is new and has no initializer");
        let conversion = active.deploy_source(&format_version(2, &members), &[]).get_conversion();
        assert!(conversion.checked_fields.contains_key("a") && conversion.initialized_fields.is_empty());
    }
}

#[test]
fn a_collection_stays_checked_after_it_was_retyped_or_moved() {
    let mut deploy =
        Deploy::new(&format_item("a = new PersistentList<number>(); kept = new PersistentList<number>();"));
    for (version, name) in [(2, "a"), (2, "a"), (3, "b")] {
        let members = format!("{name} = new PersistentList<string>(); kept = new PersistentList<number>();");
        deploy = deploy.deploy_source(&format_version(version, &members), &[]).finish_backfill();
        let retyped = deploy.get_generations().retyped_collections;
        assert!(retyped.contains(name) && (version == 3 || !retyped.contains("kept")), "{retyped:?}");
    }
}

#[test]
fn a_class_is_removed_only_without_objects_and_returns_in_a_new_generation() {
    Deploy::new(&format_item("")).expect_refusal("", &["Item"], "drops class Item");
    let base = "class Base extends Persistent {}";
    let without_base = Deploy::new(base).deploy_source("", &[]);
    assert_eq!(without_base.decode_bundle().schema.removed_classes, ["Base".into()].into());
    let columns = vatline_bundle::list_current_count_columns(&without_base.deploy_source(base, &[]).application);
    assert_eq!(columns, ["Base@3", "Root"]);
}

#[test]
fn a_bundle_grows_only_by_the_removed_names_with_the_number_of_versions() {
    let (mut deploy, mut byte_counts) = (Deploy::new(&format_item("")), Vec::new());
    for version in 2..10 {
        deploy = deploy.deploy_source(&format_version(version, &format!("a{version} = 1;")), &[]).finish_backfill();
        byte_counts.push(deploy.application.bundle.len());
    }
    // Each name has two characters and a length.
    assert_eq!(byte_counts[1] + 6 * 3, byte_counts[7]);
}

#[test]
fn a_type_behind_an_import_type_or_in_a_module_augmentation_is_compared() {
    let augmentation =
        "import type { Price } from './types'; declare module './types' { interface Price { cents: number } }";
    for (declarations, entry_type, types) in [
        ("", "import('./types').Price", "export interface Price { cents: number }"),
        ("", "typeof import('./types').price", "export const price = { cents: 5 };"),
        ("", "import('./types').Prices", "export type Prices = import('./other').Price[];"),
        ("", "import('./types').Price", "export * from './other';"),
        (augmentation, "Price", "export interface Price { id: string }"),
    ] {
        let compile_edit = |old: &str, new: &str| {
            let item = format_item(&format!("a = new PersistentList<{entry_type}>();"));
            let other = "import { Persistent } from 'vatline';
                         export interface Price { cents: number } export class Unused extends Persistent { fee = 1; }";
            let [entry, types, other] =
                [&*format_module(&format!("{declarations} {item}")), types, other].map(|text| text.replace(old, new));
            compile_files(&[("app.ts", &entry), ("types.ts", &types), ("other.ts", &other)])
        };
        let active = Deploy::from_application(compile_edit("fee", "fee"), 1);
        // Release 0.4.0 deploys no class of such a file.
        assert_eq!(active.application.classes.len(), 2);
        assert!(!active.plan_application(&compile_edit("fee", "tax"), &[]).unwrap().has_backfill());
        let refusal = active.plan_application(&compile_edit("cents", "mills"), &[]).err();
        assert!(refusal.is_some_and(|refusal| refusal.contains("Item.a changes from")), "{entry_type}: {types}");
    }
}

#[test]
fn a_wider_template_literal_type_needs_nothing() {
    for (narrow, wide) in [
        ("`user_${number}`", "`user_${string}`"),
        ("`${'user' | 'group'}_${number}`", "`${string}_${number}`"),
        ("'user_1' | 'user_-2.5'", "`user_${number}`"),
        ("`é${bigint}`", "`é${number}`"),
        ("'12n'", "`${bigint}n`"),
        ("`a_b_${number}`", "`a${string}_${number}` | null"),
        ("`a_${Uppercase<`${string}}`>}`", "`a_${string}`"),
        ("'a_'", "`a_${string}`"),
    ] {
        let [narrow, wide] = [narrow, wide].map(|annotation| format_item(&format!("a?: {annotation};")));
        assert!(!Deploy::new(&narrow).deploy_source(&wide, &[]).has_backfill(), "{wide}");
        Deploy::new(&wide).expect_refusal(&narrow, &[], "Item.a changes from");
    }
    for (old, new) in [
        ("`user_${number}`", "`group_${string}`"),
        ("`${string}_${number}`", "`${number}_${string}`"),
        ("'user_'", "`user_${number}`"),
        ("'user_inf'", "`user_${number}`"),
        ("'1.5'", "`${bigint}`"),
        ("`${number}`", "`${string}r${string}`"),
        ("`${Uppercase<string>}`", "`${string}p${string}`"),
    ] {
        let [old, new] = [old, new].map(|annotation| format_item(&format!("a?: {annotation};")));
        Deploy::new(&old).expect_refusal(&new, &[], "Item.a changes from");
    }
}
