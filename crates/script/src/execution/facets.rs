//! Facets: references that allow some methods, until they are revoked.
//!
//! A facet is a row in its target's timeline. Revocation deletes the row, and each use reads the row of the facet and
//! of each ancestor, so a use conflicts with a concurrent revocation.

use vatline_model::{ErrorCode, Reference, Revision};

use super::{Runner, Step, objects::Instance, races::Access, scheduler::Operation};
use crate::{
    layout::{self, FacetRecord, HEADER_COLUMN, Header, Revisions, VALUE_COLUMN},
    limits::MAX_FACET_DEPTH,
    quickjs::{JsResult, Kind, Thrown, Value},
};

fn is_same_object(first: &Reference, second: &Reference) -> bool {
    (first.timeline, first.object) == (second.timeline, second.object)
}

impl Runner<'_> {
    /// Implements `isSameObject(first, second)`.
    pub(super) fn compare_targets(&self, first: &Value, second: &Value) -> JsResult<bool> {
        Ok(is_same_object(&self.require_target(first, "isSameObject")?, &self.require_target(second, "isSameObject")?))
    }

    /// Implements `getRefStatus(target)`.
    pub(super) fn get_reference_status(&self, target: &Reference) -> Step<&'static str> {
        let mut header = self.read_header(target)?;
        if header.is_some_and(|header| self.is_outdated(&header)) && self.request_upgrade(&self.load_object(target)?)? {
            header = self.read_header(target)?;
        }
        self.charge_heap(0)?;
        let Some(Header { revisions, .. }) = header else { return Ok("destroyed") };
        Ok(self.visit_facets(target, revisions, |_| {})?.map_or("revoked", |_| "active"))
    }

    /// Returns `None` if the object does not exist.
    pub(super) fn read_revisions(&self, target: &Reference) -> Step<Option<Revisions>> {
        Ok(self.read_header(target)?.map(|header| header.revisions))
    }

    fn read_header(&self, target: &Reference) -> Step<Option<Header>> {
        self.record_status_access(Access::Read, target, None);
        if let Some(instance) = self.tables.find_instance(target) {
            return Ok((!instance.is_destroyed.get()).then(|| instance.header.get()));
        }
        let Some(cell) = self.turn().read_cell(&layout::get_object_row(target), HEADER_COLUMN)? else {
            return Ok(None);
        };
        Ok(Some(self.decode_header(target, Some(&cell))?))
    }

    /// Visits the facet of `target` and its ancestors. Returns their number, or `None` if one has been revoked.
    fn visit_facets(
        &self,
        target: &Reference,
        revisions: Revisions,
        mut visit: impl FnMut(&FacetRecord),
    ) -> Step<Option<usize>> {
        let (mut ancestor, mut is_derived_by_object, mut depth) = (*target, false, 0);
        while let Some(facet) = revisions.get_facet(&ancestor) {
            self.record_status_access(Access::Read, target, Some(facet));
            let cell = self.turn().read_cell(&layout::get_facet_row(target, facet), VALUE_COLUMN)?;
            let Some(cell) = cell else { return Ok(None) };
            let record = self.decode_facet(&cell)?;
            visit(&record);
            (ancestor.facet, is_derived_by_object, depth) = (record.parent, record.creator.is_none(), depth + 1);
        }
        Ok(ancestor.get_revision().filter(|&revision| revisions.allows(revision, is_derived_by_object)).map(|_| depth))
    }

    /// Checks that `target` is not revoked and allows `methods`. Returns the number of facets in its chain.
    pub(super) fn check_facet(&self, instance: &Instance, target: &Reference, methods: &[String]) -> Step<usize> {
        let mut refused_method = None;
        let depth = self.visit_facets(target, instance.header.get().revisions, |record| {
            refused_method =
                refused_method.or(methods.iter().find(|method| !record.methods.contains(&method.as_str())));
        })?;
        let depth = depth.ok_or_else(|| {
            let message = match target.get_facet() {
                Some(_) => format!("this facet of {} has been revoked", self.describe_reference(target)),
                None => format!("this reference to {} has been replaced", self.describe_reference(target)),
            };
            self.fail(ErrorCode::ReferenceRevoked, message)
        })?;
        if let Some(method) = refused_method {
            let message = format!("this facet of {} does not allow method {method:?}", self.describe_reference(target));
            return Err(self.fail(ErrorCode::MethodNotAllowed, message).into());
        }
        Ok(depth)
    }

    fn decode_facet<'cell>(&self, cell: &'cell [u8]) -> JsResult<FacetRecord<'cell>> {
        FacetRecord::decode(cell).ok_or_else(|| self.fail_on_malformed("a facet"))
    }

    /// Implements `facet(target, methodNames)`.
    pub(super) fn prepare_facet(&self, target: &Value, method_names: &Value) -> JsResult<Operation> {
        self.require_writable(|| "create a facet".into())?;
        let target = self.require_target(target, "facet")?;
        let get_name = |name: &Value| match name.get_kind() {
            Kind::String => name.to_text(),
            _ => Err(self.fail(ErrorCode::InvalidArgument, "facet: each method name must be a string")),
        };
        let names = self.require_array(method_names, "facet: methodNames")?;
        let mut methods = names.iter().map(get_name).collect::<JsResult<Vec<_>>>()?;
        methods.sort_unstable();
        methods.dedup();
        Ok(Operation::Facet { target, methods })
    }

    pub(super) fn create_facet(&self, target: &Reference, methods: &[String]) -> Step<Value> {
        let instance = self.access_object(target)?;
        if self.check_facet(&instance, target, methods)? >= MAX_FACET_DEPTH {
            let message = format!("the chain of facets exceeds max_facet_depth={MAX_FACET_DEPTH}");
            return Err(self.fail(ErrorCode::LimitExceeded, message).into());
        }
        for method in methods {
            self.find_method(self.get_class(&instance), self.context.new_atom(method)?.as_atom())?;
        }
        let creator =
            Some(self.get_current_frame()?.instance.reference).filter(|creator| !is_same_object(creator, target));
        let facet = layout::create_facet_id(self.id_generator.generate_bytes(), creator.is_none());
        let record = FacetRecord {
            creator: creator.map(|creator| (creator.timeline, creator.object)),
            parent: target.facet,
            methods: methods.iter().map(String::as_str).collect(),
        };
        let row = layout::get_facet_row(target, facet);
        self.turn().create_row(&row);
        self.write_cell(&row, VALUE_COLUMN, Some(record.encode()))?;
        Ok(self.new_reference(Reference { facet: Some(facet), ..instance.reference })?)
    }

    /// Implements `revoke(facet)`.
    pub(super) fn prepare_revocation(&self, facet: &Value) -> JsResult<Operation> {
        self.require_writable(|| "revoke a facet".into())?;
        Ok(Operation::Revoke { facet: self.require_target(facet, "revoke")? })
    }

    /// Revoking a facet again has no effect.
    pub(super) fn revoke_facet(&self, target: &Reference) -> Step<Value> {
        let revoker = self.get_current_frame()?.instance.reference;
        let deny = |cause: &str| -> Thrown {
            let (revoker, target) = (self.describe_reference(&revoker), self.describe_reference(target));
            self.fail(
                ErrorCode::PermissionDenied,
                format!("{revoker} cannot revoke a reference to {target} that {cause}"),
            )
        };
        let facet = match target.get_revision() {
            Some(revision) if revision > Revision::ANY => {
                self.read_revisions(target)?.and_then(|revisions| revisions.get_facet(target))
            }
            _ => target.get_facet(),
        };
        let facet = facet.ok_or_else(|| deny("is not a facet"))?;
        let row = layout::get_facet_row(target, facet);
        self.record_status_access(Access::Write, target, Some(facet));
        let is_creator = if layout::is_created_by_target(facet) {
            is_same_object(&revoker, target)
        } else {
            let Some(cell) = self.turn().read_cell(&row, VALUE_COLUMN)? else {
                return Ok(self.context.new_undefined());
            };
            self.decode_facet(&cell)?.creator == Some((revoker.timeline, revoker.object))
        };
        if !is_creator {
            return Err(deny("another object created").into());
        }
        self.charge_write(row.key.len())?;
        self.turn().delete_row(&row);
        Ok(self.context.new_undefined())
    }
}
