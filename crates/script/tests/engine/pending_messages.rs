//! Deploys that change the method of a pending message.

use vatline_model::ErrorCode;

use crate::{cluster::*, harness::*};

const SOURCE: &str = "enum Action { Renew, Revoke }
    export class Item extends Persistent {
      start() { send(getRef(this), { delayMs: 1000 }).expire(500, 5, Action.Renew, { isSold: true }, 'a'); }
      expire(price: number, fee: number, action: Action, terms: { isSold?: boolean }, note: unknown) {
        return [price, fee, Action[action]];
      }
    }";
const EXPECTED: &str = r#"[500, 5, "Renew"]"#;

fn send_message() -> Cluster {
    let mut cluster = Cluster::new(SOURCE);
    let item = cluster.create_item();
    cluster.harness.call_on(item, "start", &[]).unwrap();
    cluster
}

#[test]
fn a_change_is_refused_until_the_messages_that_it_would_misread_have_arrived() {
    for (old, new, expected) in [
        (
            "price: number, fee: number",
            "fee: number, price: number",
            "renames the parameter price of Item.expire to fee",
        ),
        ("price: number, fee: number", "feeCents: number, priceCents: number", "price of Item.expire to feeCents"),
        ("price", "cents", "`--accept-change Item.expire`"),
        ("{ Renew,", "{ Refund, Renew,", "the value of Action.Renew"),
        ("isSold", "sold", "removes the property isSold"),
        ("expire", "finish", "removes Item.expire"),
        ("note: unknown", "note: number", "changes the parameters"),
        ("note: unknown", "note: unknown, tax: number", "changes the parameters"),
        (", note: unknown", "", "changes the parameters"),
    ] {
        let (mut cluster, changed) = (send_message(), SOURCE.replace(old, new));
        // No `migrate` converts a message, so this confirmation does not cover it.
        cluster.accepted_changes = vec!["Action".into()];
        cluster.expect_refusal(&changed, expected);
        cluster.deploy(&SOURCE.replace("start() { send", "// "));
        cluster.expect_refusal(&changed, expected);
        let (message, _) = cluster.harness.store.messages.remove(0);
        expect_json(cluster.deliver_message(message.clone()), EXPECTED);

        // A message that the search does not find, as a dead letter, fails until its method returns.
        cluster.deploy(&changed);
        let code = cluster.deliver_message(message.clone()).unwrap_err().code;
        assert!(matches!(code, ErrorCode::InvalidArgument | ErrorCode::MethodNotAllowed), "{new}: {code}");
        cluster.deploy(SOURCE);
        expect_json(cluster.deliver_message(message), EXPECTED);
    }
}

#[test]
fn a_change_that_keeps_the_meaning_of_messages_is_accepted() {
    for (old, new) in [
        ("Action", "Step"),
        ("Revoke }", "Revoke, Refund }"),
        ("fee: number", "fee: number | bigint"),
        ("note: unknown", "note: unknown, tax = 0"),
        ("isSold?: boolean", "isSold?: boolean; cap?: number"),
        ("start() {", "finish(fee: number, price: number) {} start() {"),
    ] {
        let mut cluster = send_message();
        cluster.deploy(&SOURCE.replace(old, new));
        let (message, _) = cluster.harness.store.messages.remove(0);
        expect_json(cluster.deliver_message(message), EXPECTED);
    }
}

#[test]
fn a_confirmation_of_a_method_covers_only_the_names_of_its_parameters() {
    let (mut cluster, renamed) = (send_message(), SOURCE.replace("price", "cents"));
    cluster.accepted_changes = vec!["Item.expire".into(), "Action".into()];
    cluster.expect_refusal(&renamed.replace("{ Renew,", "{ Refund, Renew,"), "the value of Action.Renew");
    cluster.expect_refusal(&renamed.replace("fee: number", "fee: string"), "changes the parameters");
    cluster.deploy(&renamed);
    cluster.accepted_changes.clear();
    cluster.deploy(&renamed);
    let (message, _) = cluster.harness.store.messages.remove(0);
    expect_json(cluster.deliver_message(message), EXPECTED);
}

#[test]
fn the_names_in_an_array_pattern_keep_their_order() {
    for (parameter, arguments) in
        [("[a, b]: number[]", "[1, 2]"), ("...[a, b]: number[]", "1, 2"), ("{ c: [a, b = 0] }", "{ c: [1] }")]
    {
        let source = format_item(&format!("pay({parameter}) {{}} start() {{ send(getRef(this)).pay({arguments}); }}"));
        let mut cluster = Cluster::new(&source);
        let item = cluster.create_item();
        cluster.harness.call_on(item, "start", &[]).unwrap();
        cluster.expect_refusal(&source.replace("[a, b", "[b, a"), "[a, b].a in the parameters of Item.pay");
        cluster.deploy(&source.replace("[a, b", "[price, b"));
    }
}
