//! Deployed bundles are stored, so every release must read the bytes of every format.

use vatline_bundle::*;
use vatline_model::{ClassId, DeployNumber};

const FORMAT_1: &[u8] = include_bytes!("format-1.bin");
const FORMAT_2: &[u8] = include_bytes!("format-2.bin");
const FORMAT_3: &[u8] = include_bytes!("format-3.bin");

/// Returns a bundle with every variant of [`Guard`] in format 2.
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
        schema: create_schema(),
        has_library_state: false,
    }
}

/// Returns a schema with every variant of its enums.
fn create_schema() -> Schema {
    let any = ValueType::new_unknown;
    let fields = [
        (FieldOrigin::Initializer, Content::Value(any())),
        (FieldOrigin::Constructor, Content::Counter { min: Bound::Absent, max: Bound::Constant(9.0) }),
        (FieldOrigin::None, Content::Counter { min: Bound::Computed, max: Bound::Unknown }),
        (
            FieldOrigin::None,
            Content::Map {
                key: ValueType {
                    guards: vec![Guard::Number],
                    enum_members: [("State.Sold".into(), Guard::NumberLiteral(1.0))].into(),
                    enum_names: [].into(),
                },
                value: any(),
            },
        ),
        (FieldOrigin::None, Content::List(any())),
    ];
    let fields = Vec::from(fields.map(|(origin, content)| FieldShape { name: "#Root.total".into(), origin, content }));
    let migration = Migration::new("() {}", [("used".into(), 1)].into(), ["assigned".into()].into());
    let generation = Generation {
        shapes: vec![Shape { fields: fields[..1].into(), migrations: vec![("Root".into(), migration.clone())] }],
        undeclared_fields: fields[1..2].into(),
        format_1_version: Some(2),
        state: GenerationState::Empty { is_readable: true },
        converted_fields: ["converted".into()].into(),
        ..Generation::new(GenerationId(0), vec![("Root".into(), 2)])
    };
    let generations = vec![generation, Generation::new(GenerationId(7), vec![("Root".into(), 3)])];
    Schema {
        declarations: vec![Declaration { fields, declares_version: true, migration: Some(migration) }],
        histories: vec![ClassHistory {
            class_name: "Root".into(),
            declared_version: 4,
            current: Some(GenerationId(7)),
            generations,
        }],
        has_earlier_format: true,
        ..Schema::default()
    }
}

#[test]
fn format_1_decodes_with_derived_declarations() {
    let fields = create_schema().declarations[0].fields[..1].into();
    let schema = Schema {
        declarations: vec![Declaration { fields, ..Declaration::default() }],
        histories: Vec::new(),
        ..create_schema()
    };
    assert_eq!(Bundle::decode(FORMAT_1).unwrap(), Bundle { schema, ..create_bundle() });
}

#[test]
fn a_template_literal_does_not_end_a_class_of_format_1() {
    let mut bundle = create_bundle();
    bundle.modules[0].code =
        "class Root extends Persistent {\n\tformat() {\n\t\treturn /`/ + `{é${1}\n}`;\n\t}\n\tmigrate() {}\n}".into();
    let encoded = postcard::to_extend(&bundle, FORMAT_1[..8].to_vec()).unwrap();
    assert!(Bundle::decode(&encoded).unwrap().schema.declarations[0].migration.is_some());
}

#[test]
fn format_2_decodes() {
    assert_eq!(Bundle::decode(FORMAT_2).unwrap(), create_bundle());
}

/// Adds every variant of their enums.
fn add_upgrade_details(schema: &mut Schema) {
    let uses = [NameUse::Read, NameUse::Mutation, NameUse::Assignment, NameUse::Deletion];
    let effects =
        [FieldEffect::SelfAssignment, FieldEffect::Overwrite, FieldEffect::NestedOverwrite, FieldEffect::Deletion];
    let statements = uses.into_iter().zip(effects).map(|(name_use, effect)| MigrationStatement {
        hash: hash_sources(["this.total++;"]),
        own_hash: [3; 8],
        versions: vec![1..=2],
        uses: [("total".into(), name_use)].into(),
        effect: Some((effect, "total".into())),
        details: Default::default(),
    });
    schema.declarations[0].migration.as_mut().unwrap().flow =
        Some(Flow { statements: statements.collect(), has_unevaluated_condition: true });
    if let Content::Map { key, .. } = &mut schema.declarations[0].fields[3].content {
        key.enum_names = [(ValueType::ROOT, ["State".into()].into())].into();
    }
    let computed = Initializer::Computed { hash: [1; 8], dependency_hash: [2; 8], used_fields: ["fee".into()].into() };
    schema.initializers.insert("Root".into(), [("total".into(), computed)].into());
    let initializer = Initializer::Constant("250".into());
    let generation = &mut schema.histories[0].generations[0];
    generation.shapes[0].migrations[0].1.flow = Some(Flow::default());
    generation.details = GenerationDetails {
        earlier_initializers: vec![EarlierInitializer {
            field_name: "fee".into(),
            last_deploy: DeployNumber(3),
            initializer,
        }],
        reinitialized_fields: [("rate".into(), GenerationId(7))].into(),
        stale_fields: ["stale".into()].into(),
        stale_properties: [("stale".into(), vec![("tax".into(), GuardId(9), "sum".into())])].into(),
        filled_fields: ["filled".into()].into(),
    };
}

#[test]
fn format_3_is_stable() {
    let mut bundle = create_bundle();
    bundle.guards.extend([Guard::BigIntLiteral("-1".into()), Guard::new_opaque(&["typeof Price".into()])]);
    let enum_members = describe_tuple_labels(&["price", "fee"]).into_iter().collect();
    let details = MemberDetails { is_refined: true, is_asserted: false, is_ambient: true, enum_members };
    bundle.schema.members.insert(("Root".into(), "pay".into()), details);
    let signature = EarlierSignature {
        messages: MessageFilter {
            class: bundle.root_class,
            method: "pay".into(),
            deploys: DeployNumber(2)..=DeployNumber(5),
        },
        signature: Signature { parameter_names: vec!["fee".into()], arguments: ValueType::new_unknown() },
        is_drained: true,
        misreading: Some("moves".into()),
    };
    bundle.schema.messages = MessageHistory { has_senders: true, signatures: vec![signature] };
    add_upgrade_details(&mut bundle.schema);
    assert_eq!(bundle.encode(), FORMAT_3);
    assert_eq!(Bundle::decode(FORMAT_3).unwrap(), bundle);
}

#[test]
fn malformed_bundles_are_refused() {
    for encoded in [FORMAT_1, FORMAT_2, FORMAT_3] {
        assert!((0..encoded.len()).all(|length| Bundle::decode(&encoded[..length]).is_err()));
    }
    let newer = [b"VATB\x04\0\0\0", &FORMAT_1[8..]].concat();
    assert!(matches!(Bundle::decode(&newer), Err(DecodeError::UnsupportedVersion { format_version: 4 })));
    for (kind, bundle) in [
        ("guard", Bundle { guards: vec![Guard::Any], ..create_bundle() }),
        ("module", Bundle { modules: Vec::new(), ..create_bundle() }),
        ("declaration", Bundle { schema: Schema::default(), ..create_bundle() }),
        ("class", Bundle { root_class: ClassId(0), ..create_bundle() }),
    ] {
        assert!(
            matches!(Bundle::decode(&bundle.encode()), Err(DecodeError::DanglingIndex { kind: found }) if found == kind)
        );
    }
}
