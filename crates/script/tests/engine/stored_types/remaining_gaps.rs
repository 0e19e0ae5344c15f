//! Changes of a type that the deploy checks miss, and edits that they take for such a change.

use vatline_bundle::DeployMode;

use crate::{backfills::describe_bundle, cluster::*, harness::*, libraries::create_project_directory};

/// Expects that replacing `old` with `new` in `source` is accepted, and converts or checks no object.
fn expect_unnoticed_change(source: &str, old: &str, new: &str) {
    assert!(source.contains(old), "source={source} lacks old={old}");
    let mut cluster = Cluster::new(source);
    let item = cluster.create_item();
    cluster.harness.call_on(item, "fill", &[]).unwrap();
    let backfill_count = cluster.plan_deploy(&source.replace(old, new)).map(|plan| plan.backfills.len());
    assert_eq!(backfill_count, Ok(0), "the change of source={source} is noticed, so this is no known issue");
}

#[test]
fn known_issue_a_change_of_the_keys_of_a_record_is_accepted() {
    for (stored_type, old, new) in [
        ("Record<`x_${string}`, number>", "`x_", "`y_"),
        ("{ [key: `x_${string}`]: number }", "`x_", "`y_"),
        ("Record<string, number>", "Record<string, number>", "{ price?: number }"),
    ] {
        expect_unnoticed_change(
            &format_item(&format!("a: {stored_type} = {{}}; fill() {{ this.a.x_1 = 1; }}")),
            old,
            new,
        );
    }
}

#[test]
fn known_issue_a_change_of_an_inferred_or_forwarded_type_argument_is_accepted() {
    let declarations = "export class Box<T> extends Persistent { constructor(public value: T) { super(); } }
        function createBox<T>(value: T) { return create(Box<T>, [value]); }";
    for (call, old, new) in
        [("create(Box, [1])", "[1]", "['a']"), ("createBox<number>(1)", "<number>(1)", "<string>('a')")]
    {
        let source = format!("{declarations} {}", format_item(&format!("fill() {{ return {call}; }}")));
        expect_unnoticed_change(&source, old, new);
    }
}

#[test]
fn known_issue_a_change_of_the_bound_of_a_counter_from_a_method_or_object_assign_is_accepted() {
    for members in [
        "a?: Counter; fill() { this.a = new Counter(0, { max: 100 }); }",
        "a!: Counter; constructor() { super(); Object.assign(this, { a: new Counter(0, { max: 100 }) }); } fill() {}",
    ] {
        expect_unnoticed_change(&format_item(members), "max: 100", "max: 5");
    }
}

#[test]
fn known_issue_an_edit_of_a_method_whose_name_is_in_a_schema_needs_a_confirmation() {
    let directory = create_project_directory();
    let build_application = |property: &str, fee: u32| {
        let entry_path = directory.path().join("app.ts");
        let source = format!(
            "import {{ Persistent, type Ref }} from 'vatline'; import * as z from 'zod';
             const Order = z.object({{ account: z.custom<Ref<Account>>(), note: {property} }});
             export class Account extends Persistent {{ refund() {{ return {fee}; }} trim() {{ return {fee}; }} }}
             export default class Root extends Persistent {{ order?: z.infer<typeof Order>; }}"
        );
        std::fs::write(&entry_path, source).unwrap();
        describe_bundle(&vatline_compiler::compile_file(&entry_path).unwrap_or_else(|error| panic!("{error}")))
    };
    for (property, is_refused) in
        [("z.literal('sale')", false), ("z.literal('refund')", true), ("z.string().trim()", true)]
    {
        let mut harness = Harness::new("export default class Root extends Persistent {}");
        let plan = harness.plan_deploy(&build_application(property, 1), DeployMode::Ordinary, &[]).unwrap();
        harness.install_application(plan.application);
        harness.finish_backfill().unwrap();
        let refusal = harness.plan_deploy(&build_application(property, 2), DeployMode::Ordinary, &[]).err();
        let has_hint = refusal.as_ref().map(|refusal| refusal.contains("`--accept-change Root.order`"));
        assert_eq!(has_hint, is_refused.then_some(true), "property={property}, refusal={refusal:?}");
    }
}
