use vatline_model::{ErrorCode, InvocationKind, KeySpace, Reference, Revision};
use vatline_script::layout::{HEADER_COLUMN, Header, get_facet_row, get_object_row};
use vatline_value::Value;

use crate::harness::*;

const APPLICATION: &str = "
import { replaceRef } from 'vatline';
class Holder extends Persistent {
  narrow(target: Ref<Root>) { return facet(target, ['read']); }
  use(target: Ref<Root>) { return target.read(); }
  getStatus(target: Ref<Root>) { return getRefStatus(target); }
  async tryReplacement(target: Ref<Root>) { await tryCall(target).replaceAndFail(); return target.read(); }
}
export default class Root extends Persistent {
  static queries = ['replace'];
  read() { return 1; }
  createHolder() { return create(Holder, [], { newVat: true }); }
  share() { return facet(this, ['read']); }
  getOwn() { return getRef(this); }
  cancel(target: Ref<Root>) { return revoke(target); }
  replace(options?: any) { return replaceRef(this, options); }
  replaceAndFail() { replaceRef(this); throw new Error('failed'); }
  useAfterReplacement() { const old = getRef(this); replaceRef(this); return old.read(); }
}";

fn replace_root(harness: &mut Harness, arguments: &[Value]) {
    harness.root = harness.call_for_reference("replace", arguments);
}

fn create_facet(harness: &mut Harness, holder: Reference, target: Reference) -> Reference {
    harness.call_on(holder, "narrow", &[target.into()]).unwrap().as_reference().unwrap()
}

/// Checks a direct call, a call from another vat and `getRefStatus`.
#[track_caller]
fn assert_validity(harness: &mut Harness, holder: Reference, active: &[Reference], revoked: &[Reference]) {
    for (targets, status) in [(active, "active"), (revoked, "revoked")] {
        for &target in targets {
            expect_json(harness.call_on(holder, "getStatus", &[target.into()]), &format!("{status:?}"));
            for result in [harness.call_on(target, "read", &[]), harness.call_on(holder, "use", &[target.into()])] {
                let expected = (status == "revoked").then_some(ErrorCode::ReferenceRevoked);
                assert_eq!(result.err().map(|failure| failure.code), expected, "target={target:?}");
            }
        }
    }
}

#[test]
fn a_replacement_revokes_the_own_reference_and_what_other_holders_derived_from_it() {
    let mut harness = Harness::new(APPLICATION);
    let holder = harness.call_for_reference("createHolder", &[]);
    let (mut own_facets, mut revoked) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let (root, shared) = (harness.root, harness.call_for_reference("share", &[]));
        let derived = create_facet(&mut harness, holder, root);
        let holder_references = [root, derived, create_facet(&mut harness, holder, derived)];
        own_facets.extend([shared, create_facet(&mut harness, holder, shared)]);
        assert_validity(&mut harness, holder, &holder_references, &revoked);

        replace_root(&mut harness, &[]);
        revoked.extend(holder_references);
        assert_validity(&mut harness, holder, &own_facets, &revoked);
        assert_eq!(harness.call_for_reference("getOwn", &[]), harness.root);
        assert!(harness.trace.reads.iter().all(|(row, _)| !row.key.is_in(KeySpace::Facet)));
        expect_failure(harness.call_on(holder, "narrow", &[root.into()]), ErrorCode::ReferenceRevoked, "replaced");
        expect_failure(harness.call("cancel", &[harness.root.into()]), ErrorCode::PermissionDenied, "not a facet");
    }

    replace_root(&mut harness, &[parse_json(r#"{"revokeFacets": true}"#)]);
    let shared = harness.call_for_reference("share", &[]);
    replace_root(&mut harness, &[]);
    assert_validity(&mut harness, holder, &[shared], &own_facets);
}

#[test]
fn a_replacement_is_part_of_its_transaction() {
    let mut harness = Harness::new(APPLICATION);
    let holder = harness.call_for_reference("createHolder", &[]);
    harness.expect_failure("replaceAndFail", ErrorCode::ApplicationError, "failed");
    harness.expect_failure("useAfterReplacement", ErrorCode::ReferenceRevoked, "replaced");
    expect_failure(harness.query("replace"), ErrorCode::ReadOnly, "replace a reference");
    let options = parse_json(r#"{"revokeFacets": 1}"#);
    expect_failure(harness.call("replace", &[options]), ErrorCode::InvalidArgument, "revokeFacets");
    expect_json(harness.call_on(holder, "tryReplacement", &[harness.root.into()]), "1");
    harness.expect_result("read", "1");
}

#[test]
fn a_replacement_outlasts_upgrades_and_is_reported_to_a_deploy() {
    let mut harness = Harness::new(APPLICATION);
    let (old_root, holder) = (harness.root, harness.call_for_reference("createHolder", &[]));
    let execution = harness.execute(InvocationKind::ReplaceReference { revokes_facets: false }, old_root, "", &[]);
    let root = decode_execution(execution).unwrap().as_reference().unwrap();
    let upgraded = APPLICATION.replace("read() { return 1; }", "static version = 2; added = 1; read() { return 1; }");
    let reverted = upgraded.replace("version = 2; added = 1;", "migrations = { 3() { delete this.added; } };");
    for source in [&upgraded, &reverted] {
        harness.deploy(source);
        assert_eq!(decode_execution(harness.execute(InvocationKind::CreateRoot, old_root, "", &[])), Ok(root.into()));
        assert_validity(&mut harness, holder, &[root], &[old_root]);
    }
}

/// Stores `revision` in the root's header, as release 0.2.0 did after that many replacements.
fn store_revision(harness: &mut Harness, revision: Revision) {
    let row = harness.store.rows.get_mut(&get_object_row(&harness.root)).unwrap();
    let mut header = Header::decode(row.get_column(HEADER_COLUMN).unwrap()).unwrap();
    header.revisions.current = revision;
    *row = row.with_changes([(HEADER_COLUMN, Some(&header.encode()[..]))]);
    harness.root = harness.root.with_revision(revision);
}

#[test]
fn revisions_and_low_facet_ids_of_earlier_releases_keep_their_meaning() {
    let mut harness = Harness::new(APPLICATION);
    let holder = harness.call_for_reference("createHolder", &[]);
    store_revision(&mut harness, Revision::from_bits(5));
    let (old_root, shared) = (harness.root, harness.call_for_reference("share", &[]));
    let low_facet = old_root.with_revision(Revision::from_bits(1 << 40 | 1));
    let row = harness.store.rows[&get_facet_row(&shared, shared.facet.unwrap())].clone();
    harness.store.rows.insert(get_facet_row(&low_facet, low_facet.facet.unwrap()), row);
    assert_validity(&mut harness, holder, &[old_root, low_facet], &[old_root.with_revision(Revision::from_bits(4))]);

    replace_root(&mut harness, &[]);
    let root = harness.root;
    assert_validity(
        &mut harness,
        holder,
        &[root, shared, low_facet],
        &[old_root, root.with_revision(Revision::from_bits(6))],
    );
    expect_failure(harness.call_on(low_facet, "getOwn", &[]), ErrorCode::MethodNotAllowed, "getOwn");
    for (target, is_facet) in [(low_facet, true), (old_root, false), (root, false)] {
        let reply =
            decode_execution(harness.execute_encoded(InvocationKind::Inspect, target, "revision", Default::default()));
        assert_eq!(reply.unwrap().to_json() == Revision::FACET_TEXT, is_facet);
    }
    harness.call("cancel", &[low_facet.into()]).unwrap();
    assert_validity(&mut harness, holder, &[shared], &[low_facet]);

    store_revision(&mut harness, Revision::from_bits((Revision::MAX_REPLACEMENT_COUNT - 1).into()));
    replace_root(&mut harness, &[]);
    harness.expect_failure("replace", ErrorCode::LimitExceeded, "max_replacement_count=1048574");
}

#[test]
fn a_revision_with_the_same_number_and_another_nonce_is_revoked() {
    let mut harness = Harness::new(APPLICATION);
    let holder = harness.call_for_reference("createHolder", &[]);
    replace_root(&mut harness, &[]);
    let (root, revision) = (harness.root, harness.root.get_revision().unwrap());
    let others =
        [0, revision.nonce - 1, revision.nonce + 1].map(|nonce| root.with_revision(Revision { nonce, ..revision }));
    let facet = create_facet(&mut harness, holder, root);
    assert_validity(&mut harness, holder, &[root, facet], &others);
}
