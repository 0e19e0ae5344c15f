//! The encodings of formats 1 to 3.
//!
//! They are postcard, in which a struct is the tuple of its fields and a variant is its index. Format 2 appends the
//! declarations and the histories to format 1, and format 3 appends the details of those. The `Stored` types give
//! the layouts. The other types in them must keep their fields, and the order of their variants.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    vec,
};

use serde::Deserialize;
use vatline_model::{ClassId, DeployNumber};

use super::{
    ClassHistory, FieldEffect, Flow, Generation, GenerationDetails, GenerationState, Initializer, Migration,
    MigrationStatement, NameUse, Shape, derived_initializers::derive_initializers, format_1,
};
use crate::{
    BASE_MIGRATION_PROPERTY, Bound, Bundle, Class, Content, Declaration, DecodeError, EarlierSignature, EnumMembers,
    EnumNames, Field, FieldOrigin, FieldShape, GenerationId, Guard, GuardId, MessageFilter, MessageHistory, Method,
    Module, Parameter, Position, Precision, Schema, Signature, SourceMap, ValueType,
};

pub(crate) const FORMAT_VERSIONS: RangeInclusive<u32> = 1..=3;
/// Starts a used name that encodes what only the deploy checks of release 0.3.0 needed.
const STATEMENT_DETAILS_PREFIX: &str = "#details ";

type StoredCode = (Vec<StoredModule>, Vec<StoredClass>, ClassId, Vec<Guard>);
type StoredModule = (String, String, Vec<(Position, Position)>);
type StoredClass = (String, ClassId, Option<ClassId>, u32, String, Vec<StoredMethod>, Vec<(String, Option<String>)>);
type StoredMethod = (String, Vec<(String, GuardId)>, Option<(String, GuardId)>);
type StoredDeclaration = (Vec<StoredField>, bool, Option<StoredMigration>);
type StoredField = (String, FieldOrigin, StoredContent);
type StoredType = (Vec<Guard>, EnumMembers);
type StoredMigration = ([u8; 8], BTreeMap<String, u32>, BTreeSet<String>);
type StoredHistory = (String, u32, Option<GenerationId>, Vec<StoredGeneration>);
type StoredShape = (Vec<StoredField>, Vec<(String, StoredMigration)>);
type StoredSignature = ((ClassId, String, RangeInclusive<DeployNumber>), Vec<String>, StoredType, bool, Option<String>);
type StoredFlow = (Vec<StoredStatement>, bool);
type StoredStatement = ([u8; 16], Vec<RangeInclusive<u32>>, BTreeMap<String, NameUse>, Option<(FieldEffect, String)>);

#[derive(Deserialize)]
enum StoredContent {
    Value(StoredType),
    Counter(Bound, Bound),
    Map(StoredType, StoredType),
    List(StoredType),
}

#[derive(Deserialize)]
struct StoredGeneration {
    id: GenerationId,
    versions: Vec<(String, u32)>,
    shapes: Vec<StoredShape>,
    undeclared_fields: Vec<StoredField>,
    format_1_version: Option<u32>,
    state: GenerationState,
    converted_fields: BTreeSet<String>,
}

#[derive(Deserialize)]
struct StoredMember {
    _is_refined: bool,
    is_asserted: bool,
    _is_ambient: bool,
    enum_members: EnumMembers,
}

#[derive(Default, Deserialize)]
struct Format2Suffix {
    declarations: Vec<StoredDeclaration>,
    histories: Vec<StoredHistory>,
    has_library_state: bool,
}

/// What follows it served only the deploy checks of release 0.3.0.
#[derive(Default, Deserialize)]
struct Format3Suffix {
    /// By the names of the class and of the field or method.
    members: BTreeMap<(String, String), StoredMember>,
    has_senders: bool,
    signatures: Vec<StoredSignature>,
    /// Whether the compiler produced format 1 or 2.
    has_earlier_format: bool,
    initializers: BTreeMap<String, BTreeMap<String, Initializer>>,
    flows: Vec<Option<StoredFlow>>,
    generations: Vec<GenerationDetails>,
    enum_names: Vec<EnumNames>,
}

/// Decodes the `body` that follows the header. `format_version` is one of [`FORMAT_VERSIONS`].
pub(crate) fn decode_bundle(format_version: u32, body: &[u8]) -> Result<Bundle, DecodeError> {
    let (code, suffixes) = postcard::take_from_bytes(body)?;
    let (format_2, format_3): (Format2Suffix, Format3Suffix) = match format_version {
        1 => Default::default(),
        2 => (postcard::from_bytes(suffixes)?, Format3Suffix::default()),
        _ => postcard::from_bytes(suffixes)?,
    };
    let bundle = convert_code(code, format_2.has_library_state);
    bundle.check_code_indexes()?;

    // The order of these conversions is that of the details.
    let mut details = Details {
        flows: format_3.flows.into_iter(),
        generations: format_3.generations.into_iter(),
        enum_names: format_3.enum_names.into_iter(),
    };
    let (mut declarations, migrations): (Vec<_>, Vec<_>) =
        format_2.declarations.into_iter().map(|declaration| details.convert_declaration(declaration)).unzip();
    let parameter_enum_names = details.enum_names.next().unwrap_or_default();
    let histories: Vec<_> = format_2.histories.into_iter().map(|history| details.convert_history(history)).collect();
    let signatures = format_3.signatures.into_iter().map(|signature| details.convert_signature(signature)).collect();

    if format_version == 1 {
        declarations = format_1::derive_declarations(&bundle);
    }
    for ((class_name, member_name), member) in format_3.members {
        let mut classes = bundle.classes.iter().zip(&mut declarations);
        if let Some((_, declaration)) = classes.find(|(class, _)| class.name == class_name) {
            add_member_details(declaration, member_name, member);
        }
    }
    let is_approximate = format_version < 3 || format_3.has_earlier_format;
    let removed_histories = histories.iter().filter(|history| history.current.is_none());
    let schema = Schema {
        parameter_enum_names,
        precision: if is_approximate { Precision::Approximate } else { Precision::TypesOnly },
        removed_classes: removed_histories.map(|history| history.class_name.clone()).collect(),
        messages: MessageHistory { has_senders: format_3.has_senders, signatures, last_unreserved_task_deploy: None },
        legacy: Some(super::Schema {
            histories,
            initializers: if is_approximate { derive_initializers(&bundle) } else { format_3.initializers },
            has_derived_initializers: is_approximate,
            keeps_base_calls: keeps_base_calls(&bundle, &declarations, &migrations),
            ..Default::default()
        }),
        declarations,
        ..Schema::default()
    };
    Ok(Bundle { schema, ..bundle })
}

fn convert_code((modules, classes, root_class, guards): StoredCode, has_library_state: bool) -> Bundle {
    let convert_module = |(name, code, mappings)| Module { name, code, source_map: SourceMap { mappings } };
    Bundle {
        modules: modules.into_iter().map(convert_module).collect(),
        classes: classes.into_iter().map(convert_class).collect(),
        root_class,
        guards,
        schema: Schema::default(),
        has_library_state,
    }
}

fn convert_class((name, id, parent, module_index, export_name, methods, fields): StoredClass) -> Class {
    let methods = methods.into_iter().map(convert_method).collect();
    let fields = fields.into_iter().map(|(name, initializer)| Field { name, initializer }).collect();
    Class { name, id, parent, module_index, export_name, methods, fields }
}

fn convert_method((name, parameters, rest): StoredMethod) -> Method {
    let convert_parameter = |(name, guard)| Parameter { name, guard };
    let parameters = parameters.into_iter().map(convert_parameter).collect();
    Method { name, parameters, rest: rest.map(convert_parameter), query_refusal: None }
}

fn add_member_details(declaration: &mut Declaration, member_name: String, member: StoredMember) {
    if let Some(field) = declaration.fields.iter_mut().find(|field| field.name == member_name) {
        field.is_asserted = member.is_asserted;
    }
    if !member.enum_members.is_empty() {
        declaration.parameter_enum_members.insert(member_name, member.enum_members);
    }
}

/// Returns [`super::Schema::keeps_base_calls`]. `declarations` and `migrations` are in the order of the classes.
fn keeps_base_calls(bundle: &Bundle, declarations: &[Declaration], migrations: &[Option<Migration>]) -> bool {
    let find_class = |id| bundle.classes.iter().zip(declarations).find(|(class, _)| Some(class.id) == id);
    bundle.classes.iter().zip(migrations).all(|(class, migration)| {
        let ancestors = std::iter::successors(find_class(class.parent), |(base, _)| find_class(base.parent));
        migration.as_ref().is_none_or(|migration| !migration.calls_base())
            || !ancestors.take(bundle.classes.len()).any(|(_, base)| base.declares_version)
            || bundle.modules[class.module_index as usize].code.contains(BASE_MIGRATION_PROPERTY)
    })
}

/// What format 3 adds to each migration, generation and type, in the order in which those are stored. Missing
/// elements at the end are empty.
struct Details {
    flows: vec::IntoIter<Option<StoredFlow>>,
    generations: vec::IntoIter<GenerationDetails>,
    enum_names: vec::IntoIter<EnumNames>,
}

impl Details {
    fn convert_declaration(&mut self, declaration: StoredDeclaration) -> (Declaration, Option<Migration>) {
        let (fields, declares_version, migration) = declaration;
        let (fields, has_migration) = (self.convert_fields(fields), migration.is_some());
        let declaration = Declaration { fields, declares_version, has_migration, ..Declaration::default() };
        (declaration, migration.map(|migration| self.convert_migration(migration)))
    }

    fn convert_fields(&mut self, fields: Vec<StoredField>) -> Vec<FieldShape> {
        let convert_field = |(name, origin, content)| {
            let content = match content {
                StoredContent::Value(value) => Content::Value(self.convert_type(value)),
                StoredContent::Counter(min, max) => Content::Counter { min, max },
                StoredContent::Map(key, value) => {
                    Content::Map { key: self.convert_type(key), value: self.convert_type(value) }
                }
                StoredContent::List(element) => Content::List(self.convert_type(element)),
            };
            FieldShape {
                name,
                origin,
                content,
                is_asserted: false,
                alternatives: None,
                is_built_in: false,
                instantiations: Vec::new(),
            }
        };
        fields.into_iter().map(convert_field).collect()
    }

    fn convert_type(&mut self, (guards, enum_members): StoredType) -> ValueType {
        ValueType { guards, enum_members, enum_names: self.enum_names.next().unwrap_or_default() }
    }

    fn convert_migration(&mut self, (_hash, used_names, assigned_names): StoredMigration) -> Migration {
        let convert_statement = |(_hashes, versions, mut uses, effect): StoredStatement| {
            uses.retain(|name, _| !name.starts_with(STATEMENT_DETAILS_PREFIX));
            MigrationStatement { versions, uses, effect }
        };
        let flow = self.flows.next().flatten().map(|(statements, has_unevaluated_condition)| Flow {
            statements: statements.into_iter().map(convert_statement).collect(),
            has_unevaluated_condition,
        });
        Migration { used_names, assigned_names, flow }
    }

    fn convert_history(&mut self, (class_name, declared_version, current, generations): StoredHistory) -> ClassHistory {
        let generations = generations.into_iter().map(|generation| self.convert_generation(generation)).collect();
        ClassHistory { class_name, declared_version, current, generations }
    }

    fn convert_generation(&mut self, stored: StoredGeneration) -> Generation {
        Generation {
            id: stored.id,
            versions: stored.versions,
            shapes: stored.shapes.into_iter().map(|shape| self.convert_shape(shape)).collect(),
            undeclared_fields: self.convert_fields(stored.undeclared_fields),
            format_1_version: stored.format_1_version,
            state: stored.state,
            converted_fields: stored.converted_fields,
            details: self.generations.next().unwrap_or_default(),
        }
    }

    fn convert_shape(&mut self, (fields, migrations): StoredShape) -> Shape {
        let fields = self.convert_fields(fields);
        let migrations = migrations.into_iter().map(|(owner, migration)| (owner, self.convert_migration(migration)));
        Shape { fields, migrations: migrations.collect() }
    }

    fn convert_signature(&mut self, signature: StoredSignature) -> EarlierSignature {
        let ((class, method, deploys), parameter_names, arguments, is_drained, misreading) = signature;
        let signature = Signature { parameter_names, arguments: self.convert_type(arguments) };
        EarlierSignature { messages: MessageFilter { class, method, deploys }, signature, is_drained, misreading }
    }
}
