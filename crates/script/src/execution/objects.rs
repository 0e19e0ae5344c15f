//! The life cycle of an object: creation, loading and destruction.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use smallvec::SmallVec;
use vatline_model::{
    ClassId, ErrorCode, Execution, InvocationKind, Key, KeySpace, ObjectId, Reference, RowAddress, TimelineId,
};

use super::{
    Runner, Step,
    fields::Field,
    races::Access,
    scheduler::{Operation, Purpose},
    tables::Handle,
};
use crate::{
    layout::{self, Descriptor, HEADER_COLUMN, Header},
    quickjs::{JsResult, Kind, Thrown, Value},
};

const MAX_INITIAL_FIELD_CAPACITY: usize = 8;

/// An object that this execution has loaded or created. Its row is fetched.
pub struct Instance {
    pub class_index: usize,
    /// Without a facet or a revision.
    pub reference: Reference,
    pub row: RowAddress,
    /// `this`.
    pub value: Value,
    /// The fields that have been touched.
    pub fields: RefCell<Vec<Field>>,
    pub is_new: bool,
    pub is_destroyed: Cell<bool>,
    /// Whether the call that loaded or created it has been undone. Another instance may then stand for the object.
    pub is_undone: Cell<bool>,
    /// As the turn has it.
    pub header: Cell<Header>,
}

#[derive(Clone, Copy)]
pub enum Placement {
    Timeline(TimelineId),
    /// In the vat of this reference, which is not the creator's.
    Near(Reference),
    NewVat {
        replica_count: Option<u8>,
    },
    /// At this address, unless the object exists.
    Root(Reference),
}

impl Runner<'_> {
    pub(super) fn load_object(&self, target: &Reference) -> Step<Rc<Instance>> {
        self.record_status_access(Access::Read, target, None);
        if let Some(instance) = self.tables.find_instance(target) {
            return if instance.is_destroyed.get() { Err(self.fail_on_destroyed(target).into()) } else { Ok(instance) };
        }
        let row = layout::get_object_row(target);
        self.turn().declare_object(&row, target.class);
        let cell = self.turn().read_cell(&row, HEADER_COLUMN)?;
        let header = self.decode_header(target, cell.as_deref())?;
        if header.deploy > self.application.deploy {
            return Err(self.end_early(Execution::DeployMissing(header.deploy)).into());
        }
        let class_index = self.application.find_class_index(ClassId(header.class_id)).ok_or_else(|| {
            let message = format!("the class of object={} is not in the deployed application", target.object);
            self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message)
        })?;
        let instance = self.add_instance(class_index, target.object, row, Some(header))?;
        self.context.budget().credit_object();
        Ok(instance)
    }

    pub(super) fn decode_header(&self, target: &Reference, cell: Option<&[u8]>) -> JsResult<Header> {
        let cell = cell.ok_or_else(|| self.fail_on_destroyed(target))?;
        Header::decode(cell).ok_or_else(|| self.fail_on_malformed("an object's header"))
    }

    #[cold]
    fn fail_on_destroyed(&self, target: &Reference) -> Thrown {
        self.fail(ErrorCode::ObjectDestroyed, format!("{} has been destroyed", self.describe_reference(target)))
    }

    fn add_instance(
        &self,
        class_index: usize,
        object: ObjectId,
        row: RowAddress,
        stored_header: Option<Header>,
    ) -> JsResult<Rc<Instance>> {
        let class = &self.application.classes[class_index];
        let index = self.tables.instances.borrow().len();
        self.charge_heap(size_of::<Instance>() + 2 * size_of::<Field>())?;
        let instance = Rc::new(Instance {
            class_index,
            reference: Reference { timeline: row.timeline, object, class: class.id, facet: None },
            value: self.new_host_object(&class.prototype, Handle::Instance(index))?,
            row,
            fields: RefCell::new(Vec::with_capacity(class.fields.len().min(MAX_INITIAL_FIELD_CAPACITY))),
            is_new: stored_header.is_none(),
            is_destroyed: Cell::new(false),
            is_undone: Cell::new(false),
            header: Cell::new(stored_header.unwrap_or(class.upgrades.header)),
        });
        self.tables.instances.borrow_mut().push(instance.clone());
        self.tables.instance_indexes.borrow_mut().insert((instance.row.timeline, object), index);
        Ok(instance)
    }

    /// Implements `create(constructor, arguments, placement)`.
    pub(super) fn prepare_creation(
        &self,
        constructor: &Value,
        arguments: &Value,
        placement: &Value,
    ) -> JsResult<Operation> {
        self.require_writable(|| "create an object".into())?;
        let classes = &self.application.classes;
        let class_index = classes.iter().position(|class| class.constructor.is_same(constructor)).ok_or_else(|| {
            self.fail(ErrorCode::InvalidArgument, "create: the first argument must be a subclass of Persistent")
        })?;
        let arguments = match arguments.get_kind() {
            Kind::Undefined => SmallVec::new(),
            _ => self.require_array(arguments, "create: the second argument")?,
        };
        let arguments = self.copy_arguments(&arguments, &|| format!("{}.constructor", classes[class_index].name))?;
        Ok(Operation::Create { class_index, arguments, placement: self.parse_placement(placement)? })
    }

    fn parse_placement(&self, options: &Value) -> JsResult<Placement> {
        let own_timeline = self.get_current_frame()?.instance.reference.timeline;
        let [near, is_new_vat, replica_count] =
            self.parse_options(options, ["near", "newVat", "replicaCount"], "create")?;
        let placement = match (near.is_undefined(), is_new_vat.get_kind(), replica_count.get_kind()) {
            (true, Kind::Undefined | Kind::Boolean(false), Kind::Undefined) => Placement::Timeline(own_timeline),
            (false, Kind::Undefined | Kind::Boolean(false), Kind::Undefined) => {
                let target = self.require_target(&near, "create: near")?;
                if target.timeline == own_timeline {
                    Placement::Timeline(own_timeline)
                } else {
                    Placement::Near(target)
                }
            }
            (true, Kind::Boolean(true), Kind::Undefined) => Placement::NewVat { replica_count: None },
            (true, Kind::Boolean(true), Kind::Number(count @ (3.0 | 5.0))) => {
                Placement::NewVat { replica_count: Some(count as u8) }
            }
            _ => {
                let message = "create: the placement must be { near: ref } or { newVat: true, replicaCount?: 3 | 5 }";
                return Err(self.fail(ErrorCode::InvalidArgument, message));
            }
        };
        // An object that exists only in memory needs no vat.
        let is_discarded = self.is_query() || self.requires_upgrades() || self.is_speculative();
        Ok(if is_discarded { Placement::Timeline(own_timeline) } else { placement })
    }

    /// Returns the reference to the new object, or `undefined` if the object is the root and has been created before.
    pub(super) fn create_object(&self, class_index: usize, arguments: &[Value], placement: Placement) -> Step<Value> {
        let Some(instance) = self.allocate_object(class_index, placement)? else {
            return Ok(self.context.new_undefined());
        };
        self.run_frame(instance, Purpose::Constructor, |frame| {
            self.construct_object(frame.instance.clone(), arguments).map(|()| self.context.new_undefined())
        })
    }

    /// Writes the header of a new object. Returns `None` if the object is the root and has been created before.
    fn allocate_object(&self, class_index: usize, placement: Placement) -> Step<Option<Rc<Instance>>> {
        let timeline = match placement {
            Placement::Timeline(timeline) => timeline,
            Placement::Near(target) if self.turn().is_vat_claimed(target.timeline) => target.timeline,
            Placement::Near(target) => return Err(self.fail_on_destroyed(&target).into()),
            Placement::NewVat { .. } if self.invocation.kind == InvocationKind::DryRun => {
                self.turn().count_unclaimed_vat();
                self.invocation.target.timeline
            }
            Placement::NewVat { replica_count } => self.turn().claim_vat(replica_count)?,
            Placement::Root(root) => root.timeline,
        };
        let object = match placement {
            Placement::Root(root) => root.object,
            _ => self.invocation.target.object.derive_child(self.id_generator.generate_bytes()),
        };
        let row = RowAddress { timeline, key: Key::from_object(object) };
        if let Placement::Root(root) = placement {
            if let Some(revisions) = self.read_revisions(&root)? {
                if root.get_revision() != Some(revisions.current) {
                    self.set_reference_result(root.with_revision(revisions.current));
                }
                return Ok(None);
            }
            // No object precedes the root and a count of 0 keeps its cell, so any cell means that the root was destroyed.
            if !self.turn().read_row(&get_class_count_row(timeline))?.is_empty() {
                return Ok(None);
            }
            self.result.set(Some(vatline_value::Value::from(true).encode().expect("a boolean is a valid value")));
        } else {
            self.turn().create_row(&row);
        }
        let instance = self.add_instance(class_index, object, row, None)?;
        self.write_cell(&instance.row, HEADER_COLUMN, Some(self.get_class(&instance).upgrades.header.encode()))?;
        self.add_to_class_count(&instance, 1);
        Ok(Some(instance))
    }

    fn construct_object(&self, instance: Rc<Instance>, arguments: &[Value]) -> JsResult<()> {
        self.unconstructed.set(Some(instance.clone()));
        let class = self.get_class(&instance);
        if !class.constructor.construct(arguments)?.is_same(&instance.value) {
            return Err(
                self.fail(ErrorCode::InvalidValue, format!("{}.constructor returned another object", class.name))
            );
        }
        Ok(())
    }

    /// Implements the constructor of `Persistent`.
    pub(super) fn adopt_instance(&self, new_target: &Value) -> JsResult<Value> {
        let instance =
            self.unconstructed.take().filter(|instance| self.get_class(instance).constructor.is_same(new_target));
        instance.map(|instance| instance.value.clone()).ok_or_else(|| {
            self.fail(
                ErrorCode::InvalidValue,
                "a Persistent object cannot be made with new: use await create(Class, args)",
            )
        })
    }

    /// Implements `destroy(this)`. Calls in progress can still use the fields.
    pub(super) fn destroy_object(&self, object: &Value) -> JsResult<()> {
        self.require_writable(|| "destroy an object".into())?;
        let instance = self.require_instance(object, "destroy")?;
        self.save_life_cycle(&instance);
        instance.is_destroyed.set(true);
        self.record_status_access(Access::Write, &instance.reference, None);
        Ok(())
    }

    /// Must precede the upgrade and the destruction of an object.
    pub(super) fn save_life_cycle(&self, instance: &Rc<Instance>) {
        self.record_undo(|| {
            let (instance, is_destroyed, header) =
                (instance.clone(), instance.is_destroyed.get(), instance.header.get());
            move |_: &Runner| {
                instance.is_destroyed.set(is_destroyed);
                instance.header.set(header);
                Ok(())
            }
        });
    }

    /// Passes the changes of all objects to the turn.
    pub(super) fn flush_objects(&self) -> JsResult<()> {
        let mut index = 0;
        while index < self.tables.instances.borrow().len() {
            let instance = self.tables.get_instance(index);
            match (instance.is_undone.get(), instance.is_destroyed.get()) {
                (true, _) => {}
                (false, true) => self.delete_object(&instance)?,
                (false, false) => self.flush_fields(&instance)?,
            }
            index += 1;
        }
        self.purge_dropped_collections();
        Ok(())
    }

    fn delete_object(&self, instance: &Instance) -> JsResult<()> {
        let row = self.read_object_row(instance);
        let is_collection =
            |cell| Descriptor::decode(cell).is_some_and(|descriptor| descriptor.get_collection_id().is_some());
        let has_collections =
            row.columns().any(|(column, cell)| layout::is_field_column(column) && is_collection(cell))
                || instance.fields.borrow().iter().any(|field| field.holds_collection(self.tables));
        if has_collections {
            self.purge_rows(&layout::get_owned_rows(&instance.reference, KeySpace::Entry));
        }
        self.purge_rows(&layout::get_owned_rows(&instance.reference, KeySpace::Facet));
        self.turn().delete_row(&instance.row);
        self.add_to_class_count(instance, -1);
        self.charge_write(3 * instance.row.key.len())
    }

    pub(super) fn add_to_class_count(&self, instance: &Instance, delta: i64) {
        let column = instance.header.get().generation.format_count_column(&self.get_class(instance).name);
        let row = get_class_count_row(instance.row.timeline);
        self.turn().add_to_cell(&row, column.as_bytes(), delta, None).expect("an addition without bounds cannot fail");
    }
}

pub fn get_class_count_row(timeline: TimelineId) -> RowAddress {
    RowAddress { timeline, key: Key::new(KeySpace::ClassCount) }
}
