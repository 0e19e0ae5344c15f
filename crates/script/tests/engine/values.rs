//! Seeded property tests: every value survives a field, a call and a collection unchanged.

use std::cell::RefCell;

use proptest::{
    collection::{btree_map, btree_set, vec},
    prelude::*,
    test_runner::{Config, RngSeed, TestRunner},
};
use vatline_model::{ClassId, FacetId, ObjectId, Reference, TimelineId};
use vatline_value::{BigInt, MAX_DATE_MS, Text, Value};

use crate::harness::*;

fn generate_text() -> impl Strategy<Value = Text> {
    let unit = prop_oneof![0..128u16, 128..256u16, 0xd7f0..0xe010u16, any::<u16>()];
    vec(unit, 0..80).prop_map(|units| Text::from_utf16(&units))
}

fn generate_value() -> impl Strategy<Value = Value> {
    let reference = any::<(u32, [u8; 12], u32, [u64; 2])>().prop_map(|(timeline, object, class, halves)| Reference {
        timeline: TimelineId(timeline),
        object: ObjectId(object),
        class: ClassId(class),
        facet: FacetId::from_bits(
            halves.iter().fold(0, |bits, half| bits << 64 | u128::from(half.saturating_sub(u64::MAX / 2))),
        ),
    });
    let scalar = prop_oneof![
        prop::sample::select(vec![Value::Undefined, Value::Null, Value::Date(f64::NAN), Value::Number(-0.0)]),
        any::<bool>().prop_map(Value::Bool),
        any::<i32>().prop_map(|integer| Value::Number(integer.into())),
        prop::num::f64::ANY.prop_map(Value::Number),
        vec(any::<u8>(), 0..40).prop_map(|bytes| Value::BigInt(BigInt::from_signed_bytes_le(&bytes))),
        generate_text().prop_map(Value::String),
        vec(any::<u8>(), 0..20).prop_map(Value::Bytes),
        (-MAX_DATE_MS..=MAX_DATE_MS).prop_map(|time_ms| Value::Date(time_ms as f64)),
        reference.prop_map(Value::Reference),
    ];
    scalar.prop_recursive(4, 48, 18, |inner| {
        // JavaScript moves integer keys to the front, so none is generated.
        let key =
            prop_oneof!["[a-zé\u{c3}\u{a9}😀]{0,3}", Just("__proto__".to_owned()), Just("constructor".to_owned())];
        prop_oneof![
            vec(inner.clone(), 0..18).prop_map(Value::Array),
            btree_map(key, inner.clone(), 0..18).prop_map(|entries| {
                Value::from_object(entries.iter().rev().map(|(key, value)| (key.as_str(), value.clone())))
            }),
            btree_map(any::<i32>(), inner, 0..5)
                .prop_map(|entries| Value::Map(entries.into_iter().map(|(key, value)| (key.into(), value)).collect())),
            btree_set(any::<i32>(), 0..5)
                .prop_map(|elements| Value::Set(elements.into_iter().rev().map(Value::from).collect())),
        ]
    })
}

#[test]
fn values_round_trip_exactly() {
    let harness = RefCell::new(Harness::new(
        "class Base extends Persistent { #kept: unknown; keep(value: unknown) { this.#kept = value; } getKept() { return this.#kept; } }
         export default class Root extends Base {
           nested: { list: unknown[] } = { list: [] }; map = new PersistentMap<number, unknown>();
           async store(value: unknown) { await getRef(this).keep(value); this.nested.list[0] = value; this.map.set(1, value); }
           async load() { return [await getRef(this).getKept(), this.nested.list[0], await this.map.get(1)]; }
         }",
    ));
    let config = Config { cases: 500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let result = TestRunner::new(config).run(&generate_value(), |value| {
        let mut harness = harness.borrow_mut();
        harness.call("store", std::slice::from_ref(&value)).unwrap();
        let loaded = harness.call("load", &[]).unwrap();
        prop_assert_eq!(loaded.encode().unwrap(), Value::Array(vec![value; 3]).encode().unwrap());
        prop_assert!(harness.trace.writes.is_empty(), "reading a value rewrote it");
        Ok(())
    });
    result.unwrap();
}

#[test]
fn a_property_that_is_not_enumerable_is_refused() {
    for value in ["{}", "[]", "new Map()"] {
        for descriptor in ["{ value: 70 }", "{ get: () => 70 }"] {
            let mut harness = Harness::new(&format!(
                "export default class Root extends Persistent {{
                   value: any; run() {{ this.value = Object.defineProperty({value}, 'cents', {descriptor}); }}
                 }}"
            ));
            harness.expect_failure("run", vatline_model::ErrorCode::InvalidValue, "Root.value.cents");
        }
    }
}
