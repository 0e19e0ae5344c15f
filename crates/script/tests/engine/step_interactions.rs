//! The steps of an idle object must not differ through jumps, conditions, variables or other objects.

use vatline_model::Reference;

use crate::{cluster::*, harness::*, idle_objects::format_version};

const MEMBERS: &str = "price = 7; email = ''; terms = { rate: 1 }; getValue() { return this.price * this.terms.rate; }";

/// An idle object, and one that is called after each deploy.
struct Twins {
    cluster: Cluster,
    items: [Reference; 2],
}

impl Twins {
    fn new(first_source: &str, second_source: &str) -> Self {
        let mut cluster = Cluster::new(first_source);
        let items = [cluster.create_item(), cluster.create_item()];
        for item in items {
            cluster.harness.call_on(item, "getValue", &[]).unwrap();
        }
        cluster.deploy(second_source);
        cluster.harness.call_on(items[1], "getValue", &[]).unwrap();
        Self { cluster, items }
    }

    fn with_steps(steps: &str) -> Self {
        Self::new(&format_item(MEMBERS), &format_version(2, MEMBERS, steps))
    }

    #[track_caller]
    fn expect_value(&mut self, source: &str, expected: &str) {
        assert_eq!(self.cluster.try_deploy(source), Ok(()), "source={source}");
        for item in self.items {
            expect_json(self.cluster.harness.call_on(item, "getValue", &[]), expected);
        }
    }
}

/// Returns the `migrate` bodies of versions 2 and 3. Only the second has the part of `template` between `[[` and `]]`.
fn expand_steps(template: &str) -> [String; 2] {
    let (prefix, rest) = template.split_once("[[").unwrap();
    let (added, suffix) = rest.split_once("]]").unwrap();
    [format!("{prefix}{suffix}"), format!("{prefix}{added}{suffix}")]
}

#[test]
fn a_jump_condition_or_variable_that_links_two_steps_is_refused() {
    let independent_steps = "if (from < 2) { const { price } = this; if (!this.email) this.price = price + 1; }
        if (from < 3) this.price *= 100;";
    for template in [
        "if (from < 2) { this.price++; if (!this.email) return; } [[if (from < 3) this.price *= 100;]]",
        "if (from < 2) { this.price++; for (const key of [1]) return; } [[if (from < 3) this.price *= 100;]]",
        "switch (from) { case 1: this.price++; if (!this.email) break; [[case 2: this.price *= 100;]] }",
        "if (from < 2 && !this.email) this.price++; [[else if (from < 3) this.price *= 100;]]",
        "for (const key of [1]) { if (from < 2) { this.price++; if (key) continue; } [[if (from < 3) this.price *= 100;]] }",
        "[[if (from < 3) { this.terms.rate = 100; if (!this.email) return; }]] if (from < 2) this.price++;",
        "const { price } = this; if (from < 2) this.price = price + 1; [[if (from < 3) this.price = price * 100;]]",
        "const price = this.price; this.price = Math.max(price, 8); [[if (from < 3) this.price = price * 100;]]",
        "if (this.price < 8) { if (from < 2) this.price++; } [[else if (from < 3) this.price *= 100;]]",
        "let rate = 100; if (from < 2) this.price += rate = 1; [[if (from < 3) this.price *= rate;]]",
        "const rates = [100, 1]; if (from < 2) this.price += rates.pop(); [[if (from < 3) this.price *= rates.pop();]]",
    ] {
        let [second, third] = expand_steps(template);
        let mut twins = Twins::with_steps(&second);
        twins.cluster.expect_refusal(&format_version(3, MEMBERS, &third), "give each step its own conditions");
        twins.expect_value(&format_version(3, MEMBERS, independent_steps), "800");
    }
}

#[test]
fn two_steps_cannot_share_an_exception_handler() {
    let [second, third] = expand_steps(
        "try { if (from < 2) this.email = JSON.parse(this.email); [[if (from < 3) this.price *= 100;]] } catch {}",
    );
    let mut twins = Twins::with_steps(&second);
    twins.cluster.expect_refusal(&format_version(3, MEMBERS, &third), "`try`");
    let separate_steps = third.replace("if (from < 3)", "} catch {} try { if (from < 3)");
    twins.expect_value(&format_version(3, MEMBERS, &separate_steps), "700");
}

#[test]
fn a_self_assignment_accepts_a_jump_that_does_no_harm() {
    let [second, third] = expand_steps("if (from < 2 && !this.price) return; [[if (from < 3) this.price *= 100;]]");
    let mut twins = Twins::with_steps(&second);
    twins.cluster.expect_refusal(&format_version(3, MEMBERS, &third), "`this.price = this.price`");
    twins.expect_value(&format_version(3, MEMBERS, &format!("{third} if (from < 2) this.price = this.price;")), "700");
}

#[test]
fn independent_steps_can_have_jumps_and_share_constants_and_aliases() {
    for template in [
        "if (this.email) return; if (from < 2) this.price++; [[if (from < 3) this.price *= 100;]]",
        "if (from < 2) this.price++; [[if (from < 3) { if (this.email) return; this.price *= 100; }]]",
        "switch (from) { case 1: this.price++; if (!this.email) break; } [[if (from < 3) this.price *= 100;]]",
        "if (from < 2) [1].forEach(() => { this.price++; if (!this.email) return; }); [[if (from < 3) this.price *= 100;]]",
        "const old = this as any; if (from < 2) old.price++; [[if (from < 3) old.price *= 100;]]",
        "const { terms } = this; if (from < 2) { terms.rate++; this.price++; } [[if (from < 3) terms.rate *= 50;]]",
        "const rate = 100; if (from < 2) this.price += rate / 100; [[if (from < 3) this.price *= rate;]]",
        "const add = (n) => { const sum = this.price + n; this.price = sum; }; if (from < 2) add(1); [[if (from < 3) add(792);]]",
        "if (from < 2) { const { price } = this; this.price = price * 10; }
         [[if (from < 3) { const { price } = this; this.price = price * 10; this.price += price + 30; }]]",
        "if (this.price < 8) this.price = 8; [[if (from < 3) this.terms.rate = 100;]]",
    ] {
        let [second, third] = expand_steps(template);
        Twins::with_steps(&second).expect_value(&format_version(3, MEMBERS, &third), "800");
    }
}

#[test]
fn an_older_step_keeps_the_constants_of_its_conditions_and_variables() {
    for step in [
        "if (this.email.length + 3 > RATE) this.price = 14;",
        "if (RATE > 2) return; this.price = 14;",
        "const rate = RATE; this.price *= rate;",
        "const terms = this.terms; terms.rate *= RATE;",
    ] {
        let steps = format!("if (from < 2) {{ {step} }}");
        let format_source = |version, rate, steps: &str| {
            format!("const RATE = {rate}, OLD_RATE = 2; {}", format_version(version, MEMBERS, steps))
        };
        let mut twins = Twins::new(&format_item(MEMBERS), &format_source(2, 2, &steps));
        twins.cluster.expect_refusal(&format_source(3, 5, &steps), "constant that has changed");
        twins.expect_value(&format_source(3, 5, &steps.replace("RATE", "OLD_RATE")), "14");
    }
}

const LEDGER: &str = "export class Ledger extends Persistent {
    fee = 0; constructor(public total: number) { super(); } /* members */
    add(amount: number) { this.total += amount; } getTotal() { return this.total + this.fee; } }";
const CONVERSION_TO_CENTS: &str = "static version = 2; migrate(from: number) { if (from < 2) this.total *= 100; }";

fn format_ledger_source(version: u32, steps: &str) -> String {
    let members = "price = 0; ledger?: Ref<Ledger>;
        async getValue() { this.ledger ??= await create(Ledger, [1]); return this.price + await this.ledger.getTotal(); }";
    format!("const FEE = 5; {LEDGER} {}", format_version(version, members, steps))
}

fn store_ledgers(steps: &str) -> Twins {
    Twins::new(&format_ledger_source(1, ""), &format_ledger_source(2, steps))
}

#[test]
fn a_step_that_names_no_changed_field_cannot_be_missed() {
    let new_step = "if (from < 3) await this.ledger.add(7);";
    for (old_step, expected) in [
        ("if (from < 2) await this.ledger.add(FEE);", "13"),
        ("if (from < 2) { const { ledger } = this, fee = FEE; await ledger.add(fee); }", "13"),
        ("if (from < 2) send(this.ledger).add(FEE);", "8"),
        ("if (from < 2) this[Object.keys(this).find((key) => this[key] === 0)] = FEE;", "13"),
    ] {
        let mut twins = store_ledgers(old_step);
        let accepted = format_ledger_source(3, &format!("{old_step} {new_step}"));
        for refused in [
            format_ledger_source(3, &format!("{old_step} else {new_step}")),
            format_ledger_source(3, new_step),
            accepted.replace("FEE = 5", "FEE = 6"),
        ] {
            twins.cluster.expect_refusal(&refused, "miss a step that uses another object");
        }
        twins.expect_value(&accepted, expected);
    }
}

#[test]
fn the_calls_of_steps_keep_their_order_unless_a_statement_replaces_them() {
    let old_step = "if (from < 2) await this.ledger.add(5);";
    for (steps, expected) in [
        ("if (from === 2) await this.ledger.add(-5); else this.ledger = this.ledger;", "1"),
        ("if (from === 2) await this.ledger.add(7); else await this.ledger.add(12);", "13"),
    ] {
        let mut twins = store_ledgers(old_step);
        let exchanged = format_ledger_source(3, &format!("if (from < 3) await this.ledger.add(7); {old_step}"));
        twins.cluster.expect_refusal(&exchanged, "`this.ledger = this.ledger`");
        twins.expect_value(&format_ledger_source(3, steps), expected);
    }
}

#[test]
fn a_pending_step_keeps_the_class_of_an_object_that_it_creates() {
    let step = "if (from < 2) this.ledger = await create(Ledger, [7]);";
    let (mut twins, source) = (store_ledgers(step), format_ledger_source(2, step));
    let converted = source.replace("/* members */", CONVERSION_TO_CENTS);
    twins.cluster.expect_refusal(&converted, "Ledger.migrate has changed");
    twins.cluster.expect_refusal(&source.replace("super();", "super(); this.fee++;"), "Ledger.constructor has changed");
    twins.cluster.expect_refusal(&source.replace("fee = 0", "fee = 1"), "Ledger.fee has changed");
    twins.cluster.deploy(&source.replace("/* members */", "label = ''; getLabel() { return this.label; }"));
    twins.expect_value(&converted.replace("[7]", "[700]"), "700");
}

#[test]
fn a_pending_step_keeps_the_methods_that_it_calls_through_a_reference() {
    for (version, receiver) in [(2, "this.ledger!"), (3, "this.ledger?"), (3, "[this.ledger][0]")] {
        let step = format!("if (from < 2) this.price = await {receiver}.getTotal();");
        let (mut twins, source) = (store_ledgers(&step), format_ledger_source(version, &step));
        let edited = source.replace("this.total + this.fee", "this.total * 100");
        twins.cluster.expect_refusal(&edited, "Ledger.getTotal has changed");
        twins
            .cluster
            .expect_refusal(&source.replace("/* members */", CONVERSION_TO_CENTS), "Ledger.migrate has changed");
        twins.cluster.deploy(&source.replace("+= amount", "+= 2 * amount"));
        let reordered = source.replace("this.total + this.fee", "this.fee + this.total");
        twins.cluster.deploy(&reordered.replace(&step, &format!("{step} if (from < 2) this.price = this.price;")));
        twins.expect_value(&edited.replace(&step, &step.replace(';', " / 100;")), "101");
    }
}
