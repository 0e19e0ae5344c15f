//! The parts of persistent state on which accesses conflict, and their names in messages.

use std::mem::Discriminant;

use vatline_model::{Key, ObjectId, Reference};

use crate::{
    execution::Runner,
    quickjs::{JsResult, Kind},
};

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Location {
    /// By the id of the name's atom.
    Field(ObjectId, u32),
    /// Which undeclared fields the object has.
    FieldNames(ObjectId),
    /// By the identity of an object within a field.
    Nested(usize, Member),
    /// A `Counter` or a whole collection, by the index of the attachment.
    Attachment(usize),
    Entry(usize, Key),
    /// Whether the reference is usable.
    Status(Reference),
    /// The value of `getRef(this)`.
    OwnReference(Reference),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Member {
    /// A property, or a primitive key of a `Map` or `Set` with its type.
    Atom(u32, Discriminant<Kind>),
    /// The identity of a key.
    Object(usize),
    /// All members, and their order.
    All,
}

impl Location {
    pub(super) fn describe(&self, runner: &Runner) -> JsResult<String> {
        let get_attachment = |index: usize| runner.tables.attachments.borrow()[index].clone();
        let instances = runner.tables.instances.borrow().clone();
        let mut fields = instances.iter().flat_map(|instance| {
            instance.list_touched_fields().into_iter().map(move |(name, value)| (instance, name, value))
        });
        let description = match self {
            Self::Field(object, key_id) => fields
                .find(|(owner, name, _)| owner.reference.object == *object && name.atom.as_atom().get_id() == *key_id)
                .map(|(owner, name, _)| runner.describe_field(owner, &name)),
            Self::Nested(identity, member) => {
                let part = (runner.races.find_atom(*member))
                    .map_or("the contents of".into(), |atom| format!("{:?} in", runner.describe_key(atom.as_atom())));
                let aliased_field = runner.races.find_aliased_field(*identity);
                fields
                    .find(|(owner, name, value)| {
                        aliased_field == Some((owner.reference.object, name.atom.as_atom().get_id()))
                            || value.as_ref().is_some_and(|value| runner.contains_object(value, *identity))
                    })
                    .map(|(owner, name, _)| format!("{part} {}", runner.describe_field(owner, &name)))
            }
            Self::FieldNames(object) => (instances.iter().find(|instance| instance.reference.object == *object))
                .map(|owner| format!("the names of the fields of {}", runner.get_class(owner).name)),
            Self::Attachment(index) => Some(runner.describe_attachment(&get_attachment(*index))),
            Self::Entry(index, key) => Some(runner.describe_entry(&get_attachment(*index), key)?),
            Self::OwnReference(reference) => {
                Some(format!("the own reference of {}", runner.describe_reference(reference)))
            }
            Self::Status(reference) => Some(format!("the status of {}", runner.describe_reference(reference))),
        };
        Ok(description.unwrap_or_else(|| "a value that was in a field".into()))
    }
}
