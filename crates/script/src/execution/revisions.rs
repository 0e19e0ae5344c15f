//! `replaceRef`: replaces an object's own reference.
//!
//! An own reference carries a [`Revision`], and works while the object's header has the same one. Every call reads the
//! header anyway, so the check adds no read, and a call conflicts with a concurrent replacement.

use std::rc::Rc;

use vatline_model::{ErrorCode, Reference, Revision};

use super::{
    Runner, Step,
    objects::Instance,
    races::{Access, Location},
};
use crate::{
    layout::{HEADER_COLUMN, Header},
    quickjs::{JsResult, Kind, Value},
};

impl Instance {
    /// Returns the value of `getRef(this)`.
    pub fn get_own_reference(&self) -> Reference {
        self.reference.with_revision(self.header.get().revisions.current)
    }

    /// Returns the target with which a message of this object is stored. One to itself outlasts a replacement.
    pub fn get_message_target(&self, target: Reference) -> Reference {
        if target == self.get_own_reference() { target.with_revision(Revision::ANY) } else { target }
    }
}

impl Runner<'_> {
    /// Implements `getRef(this)`.
    pub(super) fn read_own_reference(&self, object: &Value) -> JsResult<Value> {
        let instance = self.require_instance(object, "getRef")?;
        self.record_access(Access::Read, || Location::OwnReference(instance.reference));
        self.new_reference(instance.get_own_reference())
    }

    /// Implements `replaceRef(this, options)`.
    pub(super) fn replace_own_reference(&self, object: &Value, options: &Value) -> JsResult<Value> {
        self.require_writable(|| "replace a reference".into())?;
        let instance = self.require_instance(object, "replaceRef")?;
        let [revokes_facets] = self.parse_options(options, ["revokeFacets"], "replaceRef")?;
        let revokes_facets = match revokes_facets.get_kind() {
            Kind::Undefined => false,
            Kind::Boolean(revokes_facets) => revokes_facets,
            _ => return Err(self.fail(ErrorCode::InvalidArgument, "replaceRef: revokeFacets must be a boolean")),
        };
        self.new_reference(self.advance_revision(&instance, revokes_facets)?)
    }

    /// Implements [`vatline_model::InvocationKind::ReplaceReference`].
    pub(super) fn replace_target_reference(&self, target: &Reference, revokes_facets: bool) -> Step<Value> {
        self.set_reference_result(self.advance_revision(&self.load_object(target)?, revokes_facets)?);
        Ok(self.context.new_undefined())
    }

    pub(super) fn set_reference_result(&self, reference: Reference) {
        self.result.set(Some(vatline_value::Value::from(reference).encode().expect("a reference is a valid value")));
    }

    /// Returns the new own reference.
    fn advance_revision(&self, instance: &Rc<Instance>, revokes_facets: bool) -> JsResult<Reference> {
        let mut revisions = instance.header.get().revisions;
        revisions.current = revisions.current.get_next(self.id_generator.generate_bytes()).ok_or_else(|| {
            let (object, count) = (self.describe_reference(&instance.reference), Revision::MAX_REPLACEMENT_COUNT);
            self.fail(ErrorCode::LimitExceeded, format!("{object} has reached max_replacement_count={count}"))
        })?;
        if revokes_facets {
            revisions.first_with_facets = revisions.current;
        }
        self.save_life_cycle(instance);
        self.record_status_access(Access::Write, &instance.reference, None);
        self.record_access(Access::Write, || Location::OwnReference(instance.reference));
        instance.header.update(|header| Header { revisions, ..header });
        self.write_cell(&instance.row, HEADER_COLUMN, Some(instance.header.get().encode()))?;
        Ok(instance.get_own_reference())
    }
}
