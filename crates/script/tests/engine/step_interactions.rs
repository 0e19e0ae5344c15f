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
