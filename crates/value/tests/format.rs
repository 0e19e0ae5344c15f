//! Round trips, byte-level fixtures, and refusals of bad input.

use bytes::Bytes;
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
use serde_json::json;
use vatline_model::{ClassId, ENCODED_UNDEFINED, FacetId, ObjectId, Reference, SessionId, TimelineId, TransactionId};
use vatline_value::*;

fn create_key() -> ClusterKey {
    ClusterKey::new([7; 32])
}

fn create_reference(timeline: u32, facet_bits: u128) -> Reference {
    let facet = FacetId::from_bits(facet_bits);
    Reference { timeline: TimelineId(timeline), object: ObjectId([0xab; 12]), class: ClassId(0x0403_0201), facet }
}

fn generate_text() -> impl Strategy<Value = Text> {
    prop_oneof![
        ".{0,80}".prop_map(Text::from),
        prop::sample::select(vec!["$ref", "$map", "$object", "$schema"]).prop_map(Text::from),
        vec(0xd7f0..0xe010_u16, 0..5).prop_map(|units| Text::from_utf16(&units)),
    ]
}

/// Values as a client sends them.
fn generate_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        prop::sample::select(vec![Value::Undefined, Value::Null, true.into(), Value::Date(f64::NAN)]),
        prop::num::f64::ANY.prop_map(Value::Number),
        (any::<i64>(), 0..64).prop_map(|(integer, shift)| Value::from(integer >> shift)),
        vec(any::<u8>(), 0..40).prop_map(|bytes| BigInt::from_signed_bytes_le(&bytes).into()),
        generate_text().prop_map(Value::String),
        vec(any::<u8>(), 0..200).prop_map(Value::Bytes),
        (-MAX_DATE_MS..=MAX_DATE_MS, 0..20).prop_map(|(time_ms, shift)| Value::Date((time_ms >> shift) as f64)),
        (any::<u32>(), prop_oneof![Just(0), 1..1u128 << 64, any::<u128>()])
            .prop_map(|(timeline, facet)| create_key().issue_token(create_reference(timeline, facet)).into()),
    ];
    scalar.prop_recursive(4, 64, 20, |element| {
        prop_oneof![
            vec(element.clone(), 0..20).prop_map(Value::Array),
            vec(element.clone(), 0..4).prop_map(Value::Set),
            vec((element.clone(), element.clone()), 0..4).prop_map(Value::Map),
            prop::collection::btree_map(generate_text(), element, 0..3)
                .prop_map(|entries| Value::from_object(entries.into_iter().rev())),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn value_survives_every_conversion(value in generate_value()) {
        let encoded = value.encode().unwrap();
        // `Debug` equates NaN with NaN and separates 0 from -0.
        prop_assert_eq!(format!("{:?}", Value::decode(&encoded).unwrap()), format!("{value:?}"));
        let json = serde_json::from_str(&value.to_json().to_string()).unwrap();
        prop_assert_eq!(&Value::from_json(&json).unwrap().encode().unwrap(), &encoded);
        let imported = create_key().import_value(encoded.clone()).unwrap();
        prop_assert_eq!(create_key().export_value(imported).unwrap(), encoded);
    }

    #[test]
    fn damaged_encoding_is_refused_or_canonical(value in generate_value(), index: prop::sample::Index, byte: u8) {
        let mut encoded = value.encode().unwrap().to_vec();
        prop_assert!(validate_value(&encoded[..index.index(encoded.len())]).is_err());
        *index.get_mut(&mut encoded) = byte;
        let decoded = Value::decode(&encoded);
        prop_assert_eq!(validate_value(&encoded).is_ok(), decoded.is_ok());
        if let Ok(decoded) = decoded {
            prop_assert_eq!(decoded.encode().unwrap(), encoded);
        }
    }

    #[test]
    fn text_keeps_its_code_units(units in vec(prop_oneof![any::<u16>(), 0xd800..0xe000_u16], 0..12)) {
        prop_assert_eq!(Text::from_utf16(&units).to_utf16(), units);
    }
}

#[test]
fn encodings_match_their_fixtures() {
    assert_eq!(Value::Undefined.encode().unwrap(), ENCODED_UNDEFINED);
    for (json, expected) in [
        (json!([null, false, true]), "23010203"),
        (json!([0, 127, 128, -1, 1.0]), "2580ff048002040181"),
        (json!([0.5, {"$number": "NaN"}]), "2205000000000000e03f05000000000000f87f"),
        (json!([{"$bigint": "0"}, {"$bigint": "-256"}]), "22060007020001"),
        (json!({"é": {"$utf16": [0xd83d]}}), "3142c3a943eda0bd"),
        (json!([{"$bytes": "AQI="}, {"$date": "1970-01-01T00:00:00.001Z"}, {"$date": null}]), "23090201020a020b"),
        (json!({"$map": [[1, {"$set": [2]}]]}), "0e01810f0182"),
    ] {
        assert_eq!(hex::encode(Value::from_json(&json).unwrap().encode().unwrap()), expected, "{json}");
    }
    let encoded = Value::from(create_reference(300, 5)).encode().unwrap();
    assert_eq!(hex::encode(encoded), "11ac02abababababababababababab010203040500000000000000");
    assert_eq!(
        format_token(&create_key().issue_token(create_reference(300, 0))),
        "vt1_EqwCq6urq6urq6urq6urAQIDBLCx4ABXdsUmsqDAtOoWBdY"
    );
}

#[test]
fn the_nonce_of_a_revision_is_encoded_and_authenticated() {
    let [old, new] = [5, 7 << 64 | 5].map(|bits| create_reference(u32::MAX, bits));
    let prefix = "14ffffffff0fabababababababababababab01020304";
    assert_eq!(hex::encode(Value::from(new).encode().unwrap()), format!("{prefix}05000000000000000700000000000000"));
    for revision in ["05000000000000000000000000000000", "00000000000000000700000000000000"] {
        let encoded = hex::decode(format!("{prefix}{revision}")).unwrap();
        assert!(matches!(validate_value(&encoded), Err(ValueError::Malformed { .. })), "{revision}");
    }
    let token = create_key().issue_token(new);
    let text = format_token(&token);
    assert_eq!(vatline_value::find_token(format!("{text}abc").as_bytes()), Some((0..text.len(), Ok(token))));
    for reference in [old, create_reference(u32::MAX, 8 << 64 | 5)] {
        assert_eq!(
            create_key().verify_token(&vatline_model::Token { reference, ..token }),
            Err(ValueError::ForgedToken)
        );
    }
    for (reference, expected) in [(old, json!(5)), (new, json!([5, 7]))] {
        assert_eq!(json!(reference)["facet"], expected);
        assert_eq!(serde_json::from_value::<Reference>(json!(reference)).unwrap(), reference);
    }
}

#[test]
fn non_canonical_encodings_are_refused() {
    for encoded in
        ["0402", "048100", "05000000000000f03f", "060100", "0700", "080161", "0c00", "46eda0bdedb880", "318080", "0000"]
    {
        let encoded = hex::decode(encoded).unwrap();
        assert!(matches!(validate_value(&encoded), Err(ValueError::Malformed { .. })), "{encoded:?}");
    }
}

#[test]
fn limits_are_exact() {
    let nest = |depth| (0..depth).fold(Value::Null, |value, _| Value::Array(vec![value]));
    let deepest = nest(MAX_DEPTH).encode().unwrap();
    assert_eq!((validate_value(&deepest), Value::decode(&deepest)), (Ok(()), Ok(nest(MAX_DEPTH))));
    assert_eq!(nest(MAX_DEPTH + 1).encode(), Err(ValueError::TooDeep));
    let too_deep = [&[0x21], &deepest[..]].concat();
    assert_eq!(
        (validate_value(&too_deep), Value::decode(&too_deep)),
        (Err(ValueError::TooDeep), Err(ValueError::TooDeep))
    );

    assert!(Value::Bytes(vec![0; MAX_VALUE_BYTES - 5]).encode().is_ok());
    let too_large = Value::Bytes(vec![0; MAX_VALUE_BYTES - 4]).encode();
    assert_eq!(too_large, Err(ValueError::TooLarge { byte_count: MAX_VALUE_BYTES + 1 }));
    assert_eq!(Value::from(BigInt::from(1) << (8 * MAX_BIGINT_BYTES)).encode(), Err(ValueError::BigIntTooLarge));
}

#[test]
fn only_authentic_tokens_are_imported() {
    let key = create_key();
    let token = key.issue_token(create_reference(9, 5));
    let encoded = Value::from(token).encode().unwrap();
    for bit in 0..encoded.len() * 8 {
        let mut damaged = encoded.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(key.import_value(damaged.into()).is_err(), "bit={bit}");
    }
    assert_eq!(ClusterKey::new([8; 32]).import_value(encoded.clone()), Err(ValueError::ForgedToken));
    let verifier = vatline_value::TokenVerifier::new(std::slice::from_ref(&key));
    assert_eq!(verifier.import_arguments(encoded), Err(ValueError::ArgumentsNotArray));
    let bare = Value::encode_array(&[Value::Set(vec![token.reference.into()])]).unwrap();
    assert_eq!(verifier.import_arguments(bare), Err(ValueError::BareReference));

    let text = format_token(&token);
    assert_eq!(parse_token(&text), Ok(token));
    assert_eq!(parse_token(&text[..text.len() - 4]), Err(ValueError::MalformedToken));
}

#[test]
fn value_without_references_is_not_copied() {
    let encoded: Bytes = Value::from(vec!["a", "b"]).encode().unwrap();
    assert_eq!(
        vatline_value::TokenVerifier::new(&[create_key()]).import_arguments(encoded.clone()).unwrap().as_ptr(),
        encoded.as_ptr()
    );
    assert_eq!(create_key().export_value(encoded.clone()).unwrap().as_ptr(), encoded.as_ptr());
}

#[test]
fn invalid_tag_names_its_expected_contents() {
    let error = Value::from_json(&json!([{"$bigint": 5}])).unwrap_err();
    assert_eq!(error.to_string(), "invalid $bigint value: expected a string of decimal digits");
}

#[test]
fn numbered_ids_and_keys_never_collide() {
    let id = TransactionId::Numbered { session: SessionId([0xab; 16]), number: 12 };
    let text = format_transaction_id(&id);
    assert_eq!(text, "vts1_abababababababababababababababab_12");
    assert_eq!(parse_transaction_id(&text), Ok(id));
    assert_eq!(parse_transaction_id("order-12"), Ok(TransactionId::Keyed("order-12".into())));
    assert!(validate_transaction_id(&TransactionId::Keyed(text.clone())).is_err());
    for invalid in [text.replace("_12", "_012"), String::new(), "k".repeat(MAX_KEY_BYTES + 1)] {
        assert!(parse_transaction_id(&invalid).is_err(), "{invalid}");
    }
}
