//! References, senders, counters and collections have only methods. Using one as data fails, because the result would
//! be that of an empty object.

use vatline_model::{ErrorCode, Reference};

use super::{Runner, tables::Handle};
use crate::{
    application::ClassMember,
    quickjs::{Atom, JsResult, Kind, Thrown, Value},
};

impl Runner<'_> {
    /// Returns an own property of anything but an instance.
    pub(super) fn get_opaque_member(&self, handle: Handle, key: Atom) -> JsResult<Option<Value>> {
        if let Handle::Attachment(index) = handle {
            let descriptor = self.tables.attachments.borrow()[index].descriptor;
            let prototype = self.get_attachment_prototype(descriptor);
            if prototype.has_own(key)? || !prototype.get(key)?.is_undefined() || self.is_protocol_key(key)? {
                return Ok(None);
            }
            return Err(self.refuse_use(handle, &format!("has no property {:?}", self.describe_key(key))));
        }
        if !self.has_remote_method(handle, key) {
            self.check_other_member(handle, key)?;
        }
        self.application.get_reference_member(key)
    }

    /// Implements `key in object`.
    pub(super) fn has_remote_method(&self, handle: Handle, key: Atom) -> bool {
        let class = self.get_target(handle).and_then(|target| self.application.get_class(target.class));
        class.is_some_and(|class| class.get_method(key).is_some())
    }

    fn get_target(&self, handle: Handle) -> Option<Reference> {
        match handle {
            Handle::Reference(index) => Some(self.tables.references.borrow()[index].reference),
            Handle::Sender(index) => Some(self.tables.senders.borrow()[index].0),
            Handle::Instance(_) | Handle::Attachment(_) => None,
        }
    }

    /// Returns whether the language looks `key` up on any object, to find out what it supports.
    fn is_protocol_key(&self, key: Atom) -> JsResult<bool> {
        let name = self.context.new_key(key)?;
        Ok(name.get_kind() == Kind::Symbol
            || name.with_text(|name| matches!(name, b"then" | b"toJSON" | b"constructor"))?)
    }

    /// Fails if the application reads `key`, which is not a public method, through a reference.
    fn check_other_member(&self, handle: Handle, key: Atom) -> JsResult<()> {
        if self.is_protocol_key(key)? {
            return Ok(());
        }
        let name = self.describe_key(key);
        let message = match self.get_target(handle).and_then(|target| self.application.get_class(target.class)) {
            Some(class) if matches!(class.get_member(key), Some(ClassMember::Field(_))) => {
                format!("{}.{name} is a field, and a reference has only methods: add one that returns it", class.name)
            }
            Some(class) => return self.find_method(class, key).map(drop),
            None => format!("cannot call {name:?}: the class of the reference is not in the deployed application"),
        };
        Err(self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message))
    }

    /// Implements `toJSON`, and the conversion of a counter or a collection to a primitive.
    pub(super) fn refuse_conversion(&self, object: &Value) -> Thrown {
        match self.tables.get_handle(object) {
            Some(handle @ Handle::Attachment(_)) => {
                self.refuse_use(handle, "cannot be converted to JSON, a number or a string")
            }
            Some(handle) => self.refuse_use(handle, "cannot be converted to JSON"),
            None => self.context.throw_type_error("expected a reference, a Counter or a collection"),
        }
    }

    #[cold]
    pub(super) fn refuse_use(&self, handle: Handle, rule: &str) -> Thrown {
        let subject = match (handle, self.get_target(handle)) {
            (Handle::Attachment(index), _) => {
                let attachment = self.tables.attachments.borrow()[index].clone();
                format!("{}: a {}", self.describe_attachment(&attachment), attachment.descriptor.get_type_name())
            }
            (_, Some(target)) => format!("a reference to {}", self.describe_reference(&target)),
            (_, None) => "an object".into(),
        };
        self.fail(ErrorCode::InvalidValue, format!("{subject} {rule}: await one of its methods"))
    }
}
