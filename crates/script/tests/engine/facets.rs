use vatline_model::{ErrorCode, KeySpace, Reference};
use vatline_value::Value;

use crate::harness::*;

const APPLICATION: &str = "
class Holder extends Persistent {
  narrow(target: Ref<Root>, names: string[]) { return facet(target, names as any); }
  cancel(target: Ref<Root>) { return revoke(target); }
}
export default class Root extends Persistent {
  read() { return 1; }
  write() { return 2; }
  makeHolder() { return create(Holder, [], { newVat: true }); }
  share() { return facet(this, ['read', 'write']); }
  shareUnknown() { return facet(this, ['missing'] as any); }
  cancel(target: Ref<Root>) { return revoke(target); }
  async useAfterRevoke() { const shared = await this.share(); await shared.read(); await revoke(shared); await shared.read(); }
}";

fn narrow(
    harness: &mut Harness,
    holder: Reference,
    target: Reference,
    names: &str,
) -> Result<Value, vatline_model::Failure> {
    harness.call_on(holder, "narrow", &[Value::Reference(target), parse_json(names)])
}

#[test]
fn facets_narrow_and_never_widen() {
    let mut harness = Harness::new(APPLICATION);
    let (holder, shared) = (harness.call_for_reference("makeHolder", &[]), harness.call_for_reference("share", &[]));
    let derived = narrow(&mut harness, holder, shared, r#"["read"]"#).unwrap().as_reference().unwrap();
    expect_json(harness.call_on(shared, "write", &[]), "2");
    expect_json(harness.call_on(derived, "read", &[]), "1");
    expect_failure(harness.call_on(shared, "share", &[]), ErrorCode::MethodNotAllowed, "share");
    expect_failure(harness.call_on(derived, "write", &[]), ErrorCode::MethodNotAllowed, "write");
    expect_failure(narrow(&mut harness, holder, derived, r#"["write"]"#), ErrorCode::MethodNotAllowed, "write");
    harness.expect_failure("shareUnknown", ErrorCode::MethodNotAllowed, "missing");
}

#[test]
fn only_the_creator_revokes_and_derived_facets_stop_working() {
    let mut harness = Harness::new(APPLICATION);
    let (holder, shared) = (harness.call_for_reference("makeHolder", &[]), harness.call_for_reference("share", &[]));
    let [first, second] =
        [(); 2].map(|()| narrow(&mut harness, holder, shared, r#"["read"]"#).unwrap().as_reference().unwrap());
    let root = harness.root;
    for (revoker, target) in [(holder, shared), (root, first), (root, root)] {
        expect_failure(
            harness.call_on(revoker, "cancel", &[Value::Reference(target)]),
            ErrorCode::PermissionDenied,
            "revoke",
        );
    }

    harness.call_on(holder, "cancel", &[Value::Reference(first)]).unwrap();
    expect_failure(harness.call_on(first, "read", &[]), ErrorCode::ReferenceRevoked, "revoked");
    expect_json(harness.call_on(second, "read", &[]), "1");
    assert_eq!(harness.trace.reads.iter().filter(|(row, _)| row.key.is_in(KeySpace::Facet)).count(), 2);

    for _ in 0..2 {
        harness.call("cancel", &[Value::Reference(shared)]).unwrap();
    }
    for (target, method) in [(shared, "read"), (second, "read"), (second, "write")] {
        expect_failure(harness.call_on(target, method, &[]), ErrorCode::ReferenceRevoked, "revoked");
    }
    expect_failure(narrow(&mut harness, holder, shared, "[]"), ErrorCode::ReferenceRevoked, "revoked");
    harness.expect_failure("useAfterRevoke", ErrorCode::ReferenceRevoked, "revoked");
}
