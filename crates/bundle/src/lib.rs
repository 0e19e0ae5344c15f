//! A compiled application: what the compiler produces, the directory stores and the engine loads.
//!
//! The encoding is `VATB`, a 32-bit little-endian format version, and the [`Bundle`] in CBOR. The names of fields and
//! variants are part of the format, and their order is not. To add a field, give it `#[serde(default)]`: the same
//! decoder then reads the earlier bundles. An earlier release ignores the field, and drops it when it plans a deploy, so the
//! default must mean that nothing was recorded. Raise [`FORMAT_VERSION`] only if that release cannot run the bundle.
//! Formats 1 to 3 have another encoding, which [`legacy`] decodes.
//!
//! # Invariants
//! - Every import specifier in [`Module::code`] is [`RUNTIME_MODULE`] or the exact [`Module::name`] of another module.
//! - Unless [`Bundle::has_library_state`], no module has mutable state, a top-level `await` or a dynamic import.
//! - The field `#x` of class `C` has the name `#C.x`, and a method with [`format_reader_name`]. The code of format 1
//!   has none, and uses that name as an ordinary property.
//! - Every name that the compiler generates starts with `#`.
//! - Every index in a bundle is in range. [`Bundle::decode`] checks this.

mod guard;
pub mod legacy;
mod parser_stack;
mod plan;
mod schema;
mod source_map;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{ClassId, admin::directory};

pub use guard::*;
pub use plan::*;
pub use schema::*;
pub use source_map::*;

const MAGIC: &[u8; 4] = b"VATB";
pub const FORMAT_VERSION: u32 = 4;
/// A compiled `migrate` calls that of its base class only if this property of `this` is true. That is so
/// only in a [`legacy::PendingMigration::SingleCall`].
pub const BASE_MIGRATION_PROPERTY: &str = "#migrates base classes";
/// The specifier of the application API, which the engine provides.
pub const RUNTIME_MODULE: &str = "vatline";
/// The module with the classes of jobs, which the compiler adds to an application.
pub const JOBS_MODULE_NAME: &str = "vatline:jobs.ts";
/// The specifier of the engine's functions for that module.
pub const JOB_FUNCTIONS_MODULE: &str = "vatline:jobs";
pub const JOB_CLASS_NAME: &str = "VatlineJob";
/// The module that the compiler supplies for the specifier `vatline/indexes`.
pub const INDEXES_MODULE_NAME: &str = "vatline:indexes.ts";
/// The values that [`RUNTIME_MODULE`] exports.
pub const RUNTIME_EXPORTS: &[&str] = &[
    "Counter",
    "Persistent",
    "PersistentList",
    "PersistentMap",
    "cancelTimer",
    "create",
    "destroy",
    "facet",
    "getRef",
    "getRefStatus",
    "isSameObject",
    "replaceRef",
    "revoke",
    "send",
    "sendLater",
    "startJob",
    "tryCall",
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bundle {
    /// ES modules. The first is the entry module, which imports all others directly or indirectly.
    pub modules: Vec<Module>,
    /// The subclasses of `Persistent`, each after its parent.
    pub classes: Vec<Class>,
    /// The default export of the entry module.
    pub root_class: ClassId,
    /// The guards of all classes. A [`GuardId`] is an index into this table.
    pub guards: Vec<Guard>,
    pub schema: Schema,
    /// Whether a package has module-level state, which the engine must reset after each execution.
    pub has_library_state: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Module {
    /// The path of the source file relative to the entry file's directory, with `/` separators.
    pub name: String,
    pub code: String,
    pub source_map: SourceMap,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Class {
    pub name: String,
    /// Equal to [`compute_class_id`] of `name`.
    pub id: ClassId,
    /// `None` for a direct subclass of `Persistent`.
    pub parent: Option<ClassId>,
    /// The index in [`Bundle::modules`] of the module that declares the class.
    pub module_index: u32,
    /// The name under which that module exports the constructor, whether or not the source exports it.
    pub export_name: String,
    /// The methods that are callable through a reference, including inherited ones, in ascending order of name.
    pub methods: Vec<Method>,
    /// The declared instance fields, including inherited ones and parameter properties, in the order of their keys.
    pub fields: Vec<Field>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Method {
    pub name: String,
    pub parameters: Vec<Parameter>,
    /// Checks the arguments after `parameters`, as one array. `None` means that there is no rest parameter.
    pub rest: Option<Parameter>,
    /// `None` if a client may run it as a query, as it may every method of formats 1 to 3.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub query_refusal: Option<QueryRefusal>,
}

/// The reason why a query of a method is refused before it runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueryRefusal {
    /// Neither the class nor an ancestor lists the method in `static queries`.
    Unlisted,
    /// Release 0.4.0 compiled the application without any `static queries`, and found a write to `this` in the method.
    WritesToThis,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: String,
    /// A missing argument is checked as `undefined`, which the guard of an optional parameter accepts.
    pub guard: GuardId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    /// The name of a generated prototype method without parameters that evaluates the field's initializer and returns
    /// the value. It assigns nothing.
    pub initializer: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("data of {byte_count} bytes is not a Vatline bundle")]
    NotBundle { byte_count: usize },
    #[error("bundle has format_version={format_version}, above {FORMAT_VERSION}; deploy with the cluster's release")]
    UnsupportedVersion { format_version: u32 },
    #[error("bundle is malformed: {0}")]
    Malformed(#[from] ciborium::de::Error<std::io::Error>),
    #[error("bundle of format 1 to 3 is malformed: {0}")]
    MalformedLegacy(#[from] postcard::Error),
    #[error("bundle refers to a {kind} that it does not contain")]
    DanglingIndex { kind: &'static str },
}

/// Returns the name of the generated prototype method that returns the private field `field_name`.
pub fn format_reader_name(field_name: &str) -> String {
    format!("#read {field_name}")
}

/// Returns the name of the generated prototype method that evaluates the initializer of `field_name` in `class_name`.
/// A class has these methods in initialization order, also for the fields that a subclass overrides.
pub fn format_initializer_name(class_name: &str, field_name: &str) -> String {
    format!("#initialize {class_name}.{field_name}")
}

/// Returns the id of the class named `class_name`: the first four bytes of the name's BLAKE3 hash, little-endian.
pub fn compute_class_id(class_name: &str) -> ClassId {
    let [first, second, third, fourth, ..] = *blake3::hash(class_name.as_bytes()).as_bytes();
    ClassId(u32::from_le_bytes([first, second, third, fourth]))
}

/// Returns the format version and the body.
fn split_header(encoded: &[u8]) -> Result<(u32, &[u8]), DecodeError> {
    let (version, body) = encoded
        .strip_prefix(MAGIC)
        .and_then(|remaining| remaining.split_first_chunk())
        .ok_or(DecodeError::NotBundle { byte_count: encoded.len() })?;
    Ok((u32::from_le_bytes(*version), body))
}

impl Bundle {
    pub fn encode(&self) -> Bytes {
        let mut encoded = [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat();
        ciborium::into_writer(self, &mut encoded).expect("writing to a vector cannot fail");
        encoded.into()
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        let bundle: Self = match split_header(encoded)? {
            (version, body) if legacy::FORMAT_VERSIONS.contains(&version) => {
                parser_stack::run_on_parser_stack(body.len(), || legacy::decode_bundle(version, body))?
            }
            (1..=FORMAT_VERSION, body) => ciborium::from_reader(body)?,
            (format_version, _) => return Err(DecodeError::UnsupportedVersion { format_version }),
        };
        bundle.check_code_indexes()?;
        let declarations = &bundle.schema.declarations;
        if declarations.len() != bundle.classes.len() || !declarations.iter().all(Declaration::has_valid_indexes) {
            return Err(DecodeError::DanglingIndex { kind: "declaration" });
        }
        Ok(bundle)
    }

    /// Returns the bundle as the directory stores it, with each class at version 1. Only an engine can evaluate a
    /// `static version`, so the caller replaces `classes` if the code may declare one.
    pub fn to_application(&self) -> directory::Application {
        let classes =
            self.classes.iter().map(|class| directory::Class { name: class.name.clone(), id: class.id, version: 1 });
        let root_class = self.get_class(self.root_class).expect("a bundle has its root class").name.clone();
        directory::Application { bundle: self.encode(), classes: classes.collect(), root_class }
    }

    pub fn get_class(&self, id: ClassId) -> Option<&Class> {
        self.classes.iter().find(|class| class.id == id)
    }

    pub fn get_module(&self, name: &str) -> Option<&Module> {
        self.modules.iter().find(|module| module.name == name)
    }

    pub fn get_guard(&self, id: GuardId) -> &Guard {
        &self.guards[id.0 as usize]
    }

    fn check_code_indexes(&self) -> Result<(), DecodeError> {
        let require = |is_valid: bool, kind| is_valid.then_some(()).ok_or(DecodeError::DanglingIndex { kind });
        let parameter_guards = self
            .classes
            .iter()
            .flat_map(|class| &class.methods)
            .flat_map(|method| method.parameters.iter().chain(&method.rest))
            .map(|parameter| parameter.guard);
        let mut guard_ids = self.guards.iter().flat_map(Guard::list_children).chain(parameter_guards);
        require(guard_ids.all(|id| (id.0 as usize) < self.guards.len()), "guard")?;
        require(self.classes.iter().all(|class| (class.module_index as usize) < self.modules.len()), "module")?;
        let mut class_ids = self.classes.iter().filter_map(|class| class.parent).chain([self.root_class]);
        require(class_ids.all(|id| self.get_class(id).is_some()), "class")
    }
}

impl Class {
    pub fn get_method(&self, name: &str) -> Option<&Method> {
        let index = self.methods.binary_search_by(|method| method.name.as_str().cmp(name)).ok()?;
        Some(&self.methods[index])
    }
}
