//! Deployed bundles are stored, so every release must read the bytes of format 1.

use vatline_bundle::*;
use vatline_model::ClassId;

const FORMAT_1: &[u8] = include_bytes!("format-1.bin");

/// Returns a bundle with every variant of [`Guard`].
fn create_bundle() -> Bundle {
    let (id, any) = (compute_class_id("Root"), GuardId(0));
    let parameter = Parameter { name: "amount".into(), guard: GuardId(4) };
    let mappings = vec![(Position { line: 1, column: 2 }, Position { line: 300, column: 4 })];
    Bundle {
        modules: vec![Module { name: "app.ts".into(), code: "export {};".into(), source_map: SourceMap { mappings } }],
        classes: vec![Class {
            name: "Root".into(),
            id,
            parent: None,
            module_index: 0,
            export_name: "__class_Root".into(),
            methods: vec![Method { name: "pay".into(), parameters: vec![parameter.clone()], rest: Some(parameter) }],
            fields: vec![Field { name: "#Root.total".into(), initializer: Some("#initialize".into()) }],
        }],
        root_class: id,
        guards: vec![
            Guard::Any,
            Guard::Undefined,
            Guard::Null,
            Guard::Boolean,
            Guard::Number,
            Guard::BigInt,
            Guard::String,
            Guard::Bytes,
            Guard::Date,
            Guard::BooleanLiteral(true),
            Guard::NumberLiteral(0.5),
            Guard::StringLiteral("é".into()),
            Guard::Union(vec![GuardId(1), GuardId(2)]),
            Guard::Array(any),
            Guard::Tuple { elements: vec![any], rest: None },
            Guard::Object { properties: vec![("key".into(), any)], rest: Some(any) },
            Guard::Map { key: GuardId(6), value: any },
            Guard::Set(any),
            Guard::AnyReference,
            Guard::Reference { class_name: "Root".into(), classes: vec![id] },
        ],
    }
}

#[test]
fn format_1_is_stable() {
    assert_eq!(create_bundle().encode(), FORMAT_1);
    assert_eq!(Bundle::decode(FORMAT_1).unwrap(), create_bundle());
}

#[test]
fn malformed_bundles_are_refused() {
    assert!((0..FORMAT_1.len()).all(|length| Bundle::decode(&FORMAT_1[..length]).is_err()));
    let newer = [b"VATB\x02\0\0\0", &FORMAT_1[8..]].concat();
    assert!(matches!(Bundle::decode(&newer), Err(DecodeError::UnsupportedVersion { format_version: 2 })));
    for (kind, bundle) in [
        ("guard", Bundle { guards: vec![Guard::Any], ..create_bundle() }),
        ("module", Bundle { modules: Vec::new(), ..create_bundle() }),
        ("class", Bundle { root_class: ClassId(0), ..create_bundle() }),
    ] {
        assert!(
            matches!(Bundle::decode(&bundle.encode()), Err(DecodeError::DanglingIndex { kind: found }) if found == kind)
        );
    }
}
