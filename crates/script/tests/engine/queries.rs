//! Which methods a client may run as a query.

use vatline_model::{ErrorCode, Failure, InvocationKind, Reference};
use vatline_value::Value;

use crate::harness::*;

const LOGIN_MEMBERS: &str = "attempts = { count: 0 };
    logIn(pin: number) { const { attempts } = this; if (pin !== 42) attempts.count++; return pin === 42 && attempts.count < 3; }";

fn query_on(harness: &mut Harness, target: Reference, method: &str, arguments: &[Value]) -> Result<Value, Failure> {
    decode_execution(harness.execute(InvocationKind::Query, target, method, arguments))
}

#[test]
fn query_of_a_login_has_one_answer_for_every_pin() {
    for list in ["", "static queries = [];"] {
        let mut harness =
            Harness::new(&format!("export default class Root extends Persistent {{ {list} {LOGIN_MEMBERS} }}"));
        let root = harness.root;
        let [wrong, correct] = ["41", "42"].map(|pin| query_on(&mut harness, root, "logIn", &[parse_json(pin)]));
        assert_eq!(wrong, correct);
        expect_failure(correct, ErrorCode::MethodNotAllowed, r#"list it in Root with `static queries = ["logIn"]`"#);
        expect_json(harness.call("logIn", &[parse_json("42")]), "true");
    }
}

#[test]
fn lists_are_inherited_and_restrict_only_the_first_method_of_a_query() {
    let mut harness = Harness::new(
        "class Other extends Persistent { read() { return 1; } }
         class Base extends Persistent { static queries = ['read']; read() { return 2; } readOther() { return 3; } }
         export default class Root extends Base {
           static queries = ['readOther'] as const; other; count = 0;
           read() { return 4; } readOther() { return this.other.read(); } readUnlisted() { return 5; }
           async createOther() { return this.other = await create(Other, []); }
           createBase() { return create(Base, []); }
           createFacet() { return facet(this, ['read', 'readUnlisted']); }
         }",
    );
    let root = harness.root;
    let [other, base, facet] =
        ["createOther", "createBase", "createFacet"].map(|method| harness.call_for_reference(method, &[]));
    for (target, method, expected) in
        [(root, "read", "4"), (root, "readOther", "1"), (base, "read", "2"), (facet, "read", "4")]
    {
        expect_json(query_on(&mut harness, target, method, &[]), expected);
    }
    for (target, method) in [(root, "readUnlisted"), (other, "read"), (base, "readOther"), (facet, "readUnlisted")] {
        expect_failure(query_on(&mut harness, target, method, &[]), ErrorCode::MethodNotAllowed, "static queries");
        harness.call_on(target, method, &[]).unwrap();
    }
    expect_failure(query_on(&mut harness, facet, "readOther", &[]), ErrorCode::MethodNotAllowed, "facet");
}
