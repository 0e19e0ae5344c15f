//! What a bundle records about earlier deploys, and deploys over one that has recorded less.

use vatline_bundle::compute_class_id;
use vatline_model::DeployNumber;

use crate::harness::*;

#[test]
fn the_unchanged_source_deploys_over_the_bundle_of_release_0_4_0_and_is_then_compared() {
    // The command has added the classes of jobs.
    let source = add_query_list(concat!(include_str!("../releases/unrecorded.ts"), "// startJob"));
    let candidate = compile_files(&[("unrecorded.ts", &source)]);
    let stored = Deploy::from_application(load_application(include_bytes!("../releases/0.4.0.bin")[..].into()), 1);
    let plan = stored.plan_request(&candidate, &[], vatline_bundle::DeployPlan::new).unwrap();
    assert!(plan.backfills.is_empty() && plan.unreadable_generations.is_empty());
    let active = Deploy::from_application(plan.application, 2);
    // The command of that release can deploy in between.
    let plan = active.plan_request(&stored.application, &[], vatline_bundle::DeployPlan::new).unwrap();
    Deploy::from_application(plan.application, 3)
        .plan_request(&candidate, &[], vatline_bundle::DeployPlan::new)
        .unwrap();
    active.expect_refusal(&source.replace("-5000", "-100"), &[], "Item.balance changes from");
}

#[test]
fn an_acceptance_that_confirms_nothing_is_refused() {
    let format_source = |members, result| {
        format!("enum State {{ {members} }} {}", format_item(&format!("get() {{ return {result}; }}")))
    };
    let active = Deploy::new(&format_source("Open, Sold", 1));
    let find_refusal = |active: &Deploy, source: &str, names: &[&str]| {
        let candidate = compile_files(&[("app.ts", &format_module(source))]);
        active.plan_request(&candidate, names, vatline_bundle::DeployPlan::new_with_required_acceptances).err()
    };
    let refusal =
        |name| Some(format!("`--accept-change {name}` confirms no change of this deploy; remove that option"));
    let source = format_source("Sold, Open", 1);
    assert_eq!(find_refusal(&active, &source, &["State"]), None);
    assert_eq!(find_refusal(&active, &source, &["State", "Item"]), refusal("Item"));
    let active = active.deploy_source(&source, &["State"]);
    assert_eq!(find_refusal(&active, &source, &["State"]), None);
    assert_eq!(find_refusal(&active, &format_source("Sold, Open", 2), &["State"]), refusal("State"));
}

#[test]
fn a_repeated_deploy_keeps_its_acceptance_with_another_load_time() {
    let [active, candidate] = [1, 2].map(|seconds| {
        let mut bundle = Deploy::new(&format_item("")).decode_bundle();
        bundle.has_library_state = true;
        load_application(vatline_script::add_load_time(&bundle, std::time::Duration::from_secs(seconds)).encode())
    });
    let create_plan = vatline_bundle::DeployPlan::new_with_required_acceptances;
    assert_eq!(Deploy::from_application(active, 1).plan_request(&candidate, &["Item"], create_plan).err(), None);
}

fn format_shop(member_count: usize, first_parameter: &str) -> String {
    let members = Vec::from_iter((0..member_count).map(|index| format!("Country{index} = 'C{index}'"))).join(", ");
    let methods = String::from_iter(
        (0..40).map(|index| format!("handle{index}({first_parameter}: {{ country: Country }}) {{}}")),
    );
    format!("enum Country {{ {members} }} {}", format_item(&format!("{methods} send() {{}}")))
}

#[test]
fn widened_signatures_have_a_bounded_size_and_still_protect_their_messages() {
    let mut deploy = Deploy::new(&format_shop(200, "address"));
    for member_count in 201..208 {
        deploy = deploy.deploy_source(&format_shop(member_count, "address"), &[]);
        assert!(deploy.application.bundle.len() < 2 << 20, "byte_count={}", deploy.application.bundle.len());
    }
    let candidate = compile_files(&[("app.ts", &format_module(&format_shop(207, "origin")))]);
    let plan = deploy.plan_request(&candidate, &[], vatline_bundle::DeployPlan::new).unwrap();
    for number in (1..=8).map(DeployNumber) {
        let filters = plan.unreadable_messages.iter().map(|messages| &messages.filter);
        assert_eq!(filters.filter(|filter| filter.method == "handle0" && filter.deploys.contains(&number)).count(), 1);
    }
}

#[test]
fn replaced_signatures_have_a_bounded_size_and_their_dead_letters_still_fail() {
    let mut deploy = Deploy::new(&format_shop(200, "address1"));
    for number in 2..9 {
        let candidate = compile_files(&[("app.ts", &format_module(&format_shop(200, &format!("address{number}"))))]);
        let plan = deploy.plan_request(&candidate, &[], vatline_bundle::DeployPlan::new).unwrap();
        deploy = Deploy::from_application(plan.application, number);
        assert!(deploy.application.bundle.len() < 2 << 20, "byte_count={}", deploy.application.bundle.len());
        let history = deploy.decode_bundle().schema.messages;
        for (sender, index) in (1..=number).flat_map(|sender| [(sender, 0), (sender, 39)]) {
            let misreading =
                history.find_misreading(compute_class_id("Item"), &format!("handle{index}"), DeployNumber(sender));
            assert_eq!(misreading.is_some(), sender < number, "sender={sender} number={number}");
        }
    }
}

#[test]
fn the_first_deploy_cannot_change_the_arguments_of_a_pending_message() {
    let source = format_item("send() {} pay([amount, fee]: number[], terms: { days: number; rebate?: number }) {}");
    let mut bundle = Deploy::new(&source).decode_bundle();
    bundle.schema.precision = vatline_bundle::Precision::Approximate;
    bundle.schema.declarations.iter_mut().for_each(|declaration| declaration.parameter_enum_members.clear());
    let active = Deploy::from_application(load_application(bundle.encode()), 1);
    active.deploy_source(&source, &[]);
    active.expect_refusal(&source.replace("amount, fee", "fee, amount"), &[], "changes the value of [amount, fee]");
    active.expect_refusal(&source.replace("; rebate?: number", ""), &[], "removes the property rebate");
}
