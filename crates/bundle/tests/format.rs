//! Deployed bundles are stored, so every release must read the bytes of every format.

use vatline_bundle::*;
use vatline_model::{ClassId, DeployNumber};

const FORMAT_1: &[u8] = include_bytes!("format-1.bin");
const FORMAT_2: &[u8] = include_bytes!("format-2.bin");
const FORMAT_3: &[u8] = include_bytes!("format-3.bin");
const FORMAT_4: &[u8] = include_bytes!("format-4.bin");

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
            methods: vec![Method {
                name: "pay".into(),
                parameters: vec![parameter.clone()],
                rest: Some(parameter),
                query_refusal: None,
            }],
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
        schema: Schema { declarations: vec![Declaration::default()], ..Schema::default() },
        has_library_state: false,
    }
}

/// Returns fields with every variant of their enums in format 2.
fn create_fields() -> Vec<FieldShape> {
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
    fields
        .map(|(origin, content)| FieldShape {
            name: "#Root.total".into(),
            origin,
            content,
            is_asserted: false,
            alternatives: None,
            is_built_in: false,
            instantiations: Vec::new(),
        })
        .into()
}

fn create_history() -> legacy::ClassHistory {
    let (used_names, assigned_names) = ([("used".into(), 1)].into(), ["assigned".into()].into());
    let migrations = vec![("Root".into(), legacy::Migration { used_names, assigned_names, flow: None })];
    let current = legacy::Generation {
        id: GenerationId(7),
        versions: vec![("Root".into(), 3)],
        shapes: Vec::new(),
        undeclared_fields: Vec::new(),
        format_1_version: None,
        state: legacy::GenerationState::Open,
        converted_fields: [].into(),
        details: Default::default(),
    };
    let first = legacy::Generation {
        id: GenerationId(0),
        versions: vec![("Root".into(), 2)],
        shapes: vec![legacy::Shape { fields: create_fields()[..1].into(), migrations }],
        undeclared_fields: create_fields()[1..2].into(),
        format_1_version: Some(2),
        state: legacy::GenerationState::Empty { is_readable: true },
        converted_fields: ["converted".into()].into(),
        details: Default::default(),
    };
    legacy::ClassHistory {
        class_name: "Root".into(),
        declared_version: 4,
        current: Some(current.id),
        generations: vec![first, current],
    }
}

fn create_approximate_schema(declaration: Declaration, histories: Vec<legacy::ClassHistory>) -> Schema {
    let legacy =
        legacy::Schema { histories, has_derived_initializers: true, keeps_base_calls: true, ..Default::default() };
    Schema {
        declarations: vec![declaration],
        precision: Precision::Approximate,
        legacy: Some(legacy),
        ..Schema::default()
    }
}

fn create_format_3_history() -> legacy::ClassHistory {
    let mut history = create_history();
    let (generation, initializer) = (&mut history.generations[0], legacy::Initializer::Constant("250".into()));
    generation.shapes[0].migrations[0].1.flow = Some(legacy::Flow::default());
    generation.details = legacy::GenerationDetails {
        earlier_initializers: vec![legacy::EarlierInitializer {
            field_name: "fee".into(),
            last_deploy: DeployNumber(3),
            initializer,
        }],
        reinitialized_fields: [("rate".into(), GenerationId(7))].into(),
        stale_fields: ["stale".into()].into(),
        stale_properties: [("stale".into(), vec![("tax".into(), GuardId(9), "sum".into())])].into(),
        filled_fields: ["filled".into()].into(),
    };
    history
}

fn create_format_3_bundle() -> Bundle {
    let (mut bundle, mut fields) = (create_bundle(), create_fields());
    bundle.guards.extend([Guard::BigIntLiteral("-1".into()), Guard::new_opaque(&["typeof Price".into()])]);
    if let Content::Map { key, .. } = &mut fields[3].content {
        key.enum_names = [(ValueType::ROOT, ["State".into()].into())].into();
    }
    let parameter_enum_members =
        [("pay".into(), describe_tuple_labels(&["price", "fee"]).into_iter().collect())].into();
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
    let computed =
        legacy::Initializer::Computed { hash: [1; 8], dependency_hash: [2; 8], used_fields: ["fee".into()].into() };
    bundle.schema = Schema {
        declarations: vec![Declaration {
            fields,
            member_names: None,
            declares_version: true,
            has_migration: true,
            migration_versions: None,
            parameter_enum_members,
        }],
        precision: Precision::TypesOnly,
        messages: MessageHistory { has_senders: true, signatures: vec![signature], last_unreserved_task_deploy: None },
        legacy: Some(legacy::Schema {
            histories: vec![create_format_3_history()],
            initializers: [("Root".into(), [("total".into(), computed)].into())].into(),
            keeps_base_calls: true,
            ..Default::default()
        }),
        ..Schema::default()
    };
    bundle
}

#[test]
fn format_1_decodes_with_derived_declarations() {
    let declaration = Declaration { fields: create_fields()[..1].into(), ..Declaration::default() };
    let schema = create_approximate_schema(declaration, Vec::new());
    assert_eq!(Bundle::decode(FORMAT_1).unwrap(), Bundle { schema, ..create_bundle() });
}

#[test]
fn a_template_literal_does_not_end_a_class_of_format_1() {
    let code = "class Root extends Persistent {\n\tformat() {\n\t\treturn /`/ + `{é${1}\n}`;\n\t}\n\tmigrate() {}\n}";
    let [stored_code, code] = ["export {};", code].map(|code| postcard::to_stdvec(code).unwrap());
    let index = FORMAT_1.windows(stored_code.len()).position(|window| window == stored_code).unwrap();
    let encoded = [&FORMAT_1[..index], &code, &FORMAT_1[index + stored_code.len()..]].concat();
    assert!(Bundle::decode(&encoded).unwrap().schema.declarations[0].has_migration);
}

#[test]
fn format_2_decodes() {
    let declaration =
        Declaration { fields: create_fields(), declares_version: true, has_migration: true, ..Declaration::default() };
    let schema = create_approximate_schema(declaration, vec![create_history()]);
    assert_eq!(Bundle::decode(FORMAT_2).unwrap(), Bundle { schema, ..create_bundle() });
}

#[test]
fn format_3_decodes() {
    // The fixture says that an earlier compiler produced its code.
    let mut expected = create_format_3_bundle();
    let legacy = expected.schema.legacy.as_mut().unwrap();
    (legacy.initializers, legacy.has_derived_initializers) = ([].into(), true);
    expected.schema.precision = Precision::Approximate;
    assert_eq!(Bundle::decode(FORMAT_3).unwrap(), expected);
}

#[test]
fn format_4_decodes() {
    let mut bundle = create_format_3_bundle();
    let create_generation = |id| Generation { id: GenerationId(id), versions: vec![("Root".into(), id)] };
    let conversion = Conversion {
        generation: create_generation(1),
        fields: create_fields(),
        is_approximate: true,
        initialized_fields: ["new".into()].into(),
        steps: vec![("Root".into(), 1)],
        removed_fields: ["old".into()].into(),
        new_properties: [].into(),
        changed_replies: [].into(),
        checked_fields: [("new".into(), FieldCheck::AllowsUndeclared), ("total".into(), FieldCheck::Exact)].into(),
    };
    let legacy = LegacyConversion { generations: vec![GenerationId(0)], checked_fields: ["total".into()].into() };
    for (class_name, source) in [("Root", Source::Generation(conversion)), ("Item", Source::Legacy(legacy))] {
        let (retyped_collections, stale_paths) = (["sales".into()].into(), ["total.tax".into()].into());
        let generations = ClassGenerations {
            target: create_generation(2),
            source: Some(source),
            retyped_collections,
            stale_paths,
            may_have_stale_fields: false,
            name_history: NameHistory::default(),
        };
        bundle.schema.generations.insert(class_name.into(), generations);
    }
    bundle.schema.enumerations = vec![Enumeration::from_tuple_labels(&["price", "fee"], "app.ts Pair".into())];
    bundle.schema.source_enumerations = vec![Enumeration::from_tuple_labels(&["fee", "price"], "app.ts Pair".into())];
    bundle.schema.removed_classes = ["Ticket".into()].into();
    assert_eq!(Bundle::decode(FORMAT_4).unwrap(), bundle);
    assert_eq!(Bundle::decode(&bundle.encode()).unwrap(), bundle);
}

#[test]
fn malformed_bundles_are_refused() {
    for encoded in [FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4] {
        assert!((0..encoded.len()).all(|length| Bundle::decode(&encoded[..length]).is_err()));
    }
    let newer = [b"VATB\x05\0\0\0", &FORMAT_1[8..]].concat();
    assert!(matches!(Bundle::decode(&newer), Err(DecodeError::UnsupportedVersion { format_version: 5 })));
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
