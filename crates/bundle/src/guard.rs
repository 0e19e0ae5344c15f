//! Argument guards: the part of a TypeScript type that can be checked on a value.
//!
//! Guards form a graph, because types can be recursive. Every cycle passes through a guard of a container, and no
//! member of a union is a union, so checking a finite value terminates.

use serde::{Deserialize, Serialize};
use vatline_model::ClassId;

use crate::Bundle;

/// The nesting depth below which [`describe_guard`] prints `...`.
const MAX_DESCRIPTION_DEPTH: usize = 3;

/// An index into [`Bundle::guards`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GuardId(pub u32);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Guard {
    Any,
    Undefined,
    Null,
    Boolean,
    Number,
    BigInt,
    String,
    /// A `Uint8Array`.
    Bytes,
    Date,
    BooleanLiteral(bool),
    NumberLiteral(f64),
    StringLiteral(String),
    /// Accepts what any member accepts. Without members, it is `never`.
    Union(Vec<GuardId>),
    Array(GuardId),
    /// An array. A missing element is checked as `undefined`. Each element after `elements` must satisfy `rest`, and
    /// there must be none if `rest` is `None`.
    Tuple {
        elements: Vec<GuardId>,
        rest: Option<GuardId>,
    },
    /// A plain object. A missing property is checked as `undefined`. The value of each other property must satisfy
    /// `rest`, and there must be none if `rest` is `None`. In a stored type with `properties`, a `rest` of `Any` means
    /// that it declares no others, and an index signature of type `any` is a union with that one member.
    Object {
        properties: Vec<(String, GuardId)>,
        rest: Option<GuardId>,
    },
    Map {
        key: GuardId,
        value: GuardId,
    },
    Set(GuardId),
    /// A reference to an object of any class.
    AnyReference,
    /// A reference whose class is in `classes`: the class named `class_name` and its subclasses.
    Reference {
        class_name: String,
        classes: Vec<ClassId>,
    },
    /// In decimal digits.
    BigIntLiteral(String),
    /// A stored type that the compiler cannot evaluate, such as one that a library infers, by the hash of its source. It
    /// accepts every value, and a deploy finds it compatible only with itself.
    Opaque(u64),
    /// A template literal type with a placeholder such as `${number}`, by its text. It accepts every string. Only
    /// [`crate::FieldShape::alternatives`] can have one, because release 0.4.0 cannot decode it.
    StringPattern(String),
}

impl Guard {
    pub fn new_opaque(sources: &[String]) -> Self {
        let hash = blake3::hash(sources.join("\0").as_bytes());
        Self::Opaque(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
    }

    /// Returns the guards that this one refers to.
    pub fn list_children(&self) -> Vec<GuardId> {
        self.clone().list_children_mut().into_iter().map(|child| *child).collect()
    }

    /// Like [`Self::list_children`], for renumbering them.
    pub fn list_children_mut(&mut self) -> Vec<&mut GuardId> {
        match self {
            Self::Union(members) => members.iter_mut().collect(),
            Self::Array(element) | Self::Set(element) => vec![element],
            Self::Tuple { elements, rest } => elements.iter_mut().chain(rest).collect(),
            Self::Object { properties, rest } => {
                properties.iter_mut().map(|property| &mut property.1).chain(rest).collect()
            }
            Self::Map { key, value } => vec![key, value],
            _ => Vec::new(),
        }
    }
}

/// Returns `guards[id]` in TypeScript syntax, for an error message.
pub fn describe_guard(guards: &[Guard], id: GuardId) -> String {
    describe_nested_guard(guards, id, 0)
}

impl Bundle {
    pub fn describe_guard(&self, id: GuardId) -> String {
        describe_guard(&self.guards, id)
    }
}

fn describe_nested_guard(guards: &[Guard], id: GuardId, depth: usize) -> String {
    if depth > MAX_DESCRIPTION_DEPTH {
        return "...".into();
    }
    let describe = |id: &GuardId| describe_nested_guard(guards, *id, depth + 1);
    match &guards[id.0 as usize] {
        Guard::Any => "unknown".into(),
        Guard::Undefined => "undefined".into(),
        Guard::Null => "null".into(),
        Guard::Boolean => "boolean".into(),
        Guard::Number => "number".into(),
        Guard::BigInt => "bigint".into(),
        Guard::String => "string".into(),
        Guard::Bytes => "Uint8Array".into(),
        Guard::Date => "Date".into(),
        Guard::BooleanLiteral(value) => value.to_string(),
        Guard::NumberLiteral(value) => value.to_string(),
        Guard::StringLiteral(value) => format!("{value:?}"),
        Guard::StringPattern(pattern) => format!("`{pattern}`"),
        Guard::BigIntLiteral(digits) => format!("{digits}n"),
        Guard::Opaque(hash) => format!("(a type whose source has hash {hash:016x})"),
        Guard::Union(members) if members.is_empty() => "never".into(),
        Guard::Union(members) => members.iter().map(describe).collect::<Vec<_>>().join(" | "),
        Guard::Array(element) => format!("Array<{}>", describe(element)),
        Guard::Tuple { elements, rest } => {
            let rest = rest.iter().map(|rest| format!("...Array<{}>", describe(rest)));
            format!("[{}]", elements.iter().map(describe).chain(rest).collect::<Vec<_>>().join(", "))
        }
        Guard::Object { properties, rest } => {
            let properties = properties.iter().map(|(name, guard)| format!("{name}: {}", describe(guard)));
            let rest = rest.iter().map(|rest| format!("[key: string]: {}", describe(rest)));
            format!("{{ {} }}", properties.chain(rest).collect::<Vec<_>>().join("; "))
        }
        Guard::Map { key, value } => format!("Map<{}, {}>", describe(key), describe(value)),
        Guard::Set(element) => format!("Set<{}>", describe(element)),
        Guard::AnyReference => "Ref".into(),
        Guard::Reference { class_name, .. } => format!("Ref<{class_name}>"),
    }
}
