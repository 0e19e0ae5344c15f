//! What the classes of the compiler's `jobs.ts` need beyond the application API: the enumeration of vats and objects.
//!
//! Enumeration yields references that nobody has passed. So only those classes may use it, and only the root or the
//! operator can create a job.

use smallvec::smallvec;
use vatline_bundle::{GenerationId, JOB_CLASS_NAME, compute_class_id};
use vatline_model::{
    ClassId, ErrorCode, Key, KeyRange, KeySpace, MAX_SCAN_BYTES, NotFetched, ObjectId, Reference, Revision, Row, Scan,
    TimelineId, decode_counter,
};
use vatline_value::MAX_VALUE_BYTES;

use super::{
    Runner, Step,
    objects::{Instance, Placement, get_class_count_row},
    scheduler::{Arguments, Operation},
};
use crate::{
    application::{Class, Method},
    layout::HEADER_COLUMN,
    quickjs::{JsResult, Value},
};

/// The number of object rows, of any class, that one transaction reads and so conflicts with.
const PAGE_ROW_COUNT: u32 = 64;
const PUBLIC_JOB_METHODS: [&str; 2] = ["getProgress", "cancelJob"];

pub enum JobOperation {
    Start { class_index: usize, arguments: Arguments },
    CountObjects { class: ClassId, vat: TimelineId },
    ListObjects { class: ClassId, vat: TimelineId, after: Option<ObjectId>, limit: usize },
}

impl Runner<'_> {
    /// Implements the first half of `startJob(this, Class, method, args, options)`.
    pub(super) fn prepare_job_of_root(&self, arguments: &[Value]) -> JsResult<Operation> {
        self.require_writable(|| "start a job".into())?;
        let undefined = self.context.new_undefined();
        let [root, constructor, method, method_arguments, options] =
            std::array::from_fn(|index| arguments.get(index).unwrap_or(&undefined));
        self.require_instance(root, "startJob")?;
        let class = (self.application.classes.iter().find(|class| class.constructor.is_same(constructor)))
            .ok_or_else(|| self.fail(ErrorCode::InvalidArgument, "startJob: expected a subclass of Persistent"))?;
        let call = self.context.new_object()?;
        call.define_named("className", self.context.new_string(&class.name)?)?;
        call.define_named("method", self.context.new_string(method.to_text()?)?)?;
        call.define_named("args", self.copy_value(method_arguments, &|| "startJob: args".into())?)?;
        let [max_per_second] = self.parse_options(options, ["maxPerSecond"], "startJob")?;
        self.prepare_job(smallvec![call, max_per_second])
    }

    /// `arguments` are those of the job's constructor.
    pub(super) fn prepare_job(&self, arguments: Arguments) -> JsResult<Operation> {
        let class_index = self.application.find_class_index(compute_class_id(JOB_CLASS_NAME)).ok_or_else(|| {
            let message = "the deployed application was compiled without jobs: run `vatline deploy` again";
            self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message.into())
        })?;
        Ok(Operation::Job(JobOperation::Start { class_index, arguments }))
    }

    /// Checks the creator of a job or a cursor, and for a job that `class_name` has `method` and accepts `arguments`.
    /// `authorizeJob` then returns the number of the deploy.
    pub(super) fn authorize_job(&self, class_name: &Value, method: &Value, arguments: &Value) -> JsResult<()> {
        let is_privileged = |creator: &Instance| {
            self.is_part_of_job(creator) || Some(creator.reference.object) == self.turn().get_root_object()
        };
        if !self.get_current_frame()?.caller.as_ref().is_none_or(|caller| is_privileged(&caller.instance)) {
            return Err(self.fail(ErrorCode::PermissionDenied, "only the root object can start a job"));
        }
        if class_name.is_undefined() {
            return Ok(());
        }
        let class_name = class_name.to_text()?;
        let class = (self.application.classes.iter().find(|class| class.name == class_name)).ok_or_else(|| {
            self.fail_unless_outdated(
                ErrorCode::MethodNotAllowed,
                format!("the application has no class {class_name:?}"),
            )
        })?;
        let method = self.find_method(class, method.to_atom()?.as_atom())?;
        self.check_arguments(class, &method.signature, &self.require_array(arguments, "startJob: args")?)
    }

    fn is_part_of_job(&self, instance: &Instance) -> bool {
        self.get_class(instance).is_part_of_job
    }

    /// Fails if a client or an application's object calls or sends an internal method of a job, with whatever reference.
    #[inline]
    pub(super) fn check_job_method(&self, class: &Class, method: &Method) -> JsResult<()> {
        if !class.is_part_of_job {
            return Ok(());
        }
        let name = method.signature.name.as_str();
        let is_allowed = match &*self.current_frame.borrow() {
            // `startJob` creates the facet on behalf of the root.
            Some(caller) => self.is_part_of_job(&caller.instance) || name == "createFacet",
            // The sender of a message has passed this check.
            None => self.turn().is_message(),
        };
        if is_allowed || PUBLIC_JOB_METHODS.contains(&name) {
            return Ok(());
        }
        let message = format!("a reference to a job allows only the methods {PUBLIC_JOB_METHODS:?}, not {name:?}");
        Err(self.fail(ErrorCode::MethodNotAllowed, message))
    }

    /// Returns the running job or cursor.
    fn require_job(&self) -> JsResult<Reference> {
        let instance = &self.get_current_frame()?.instance;
        (self.is_part_of_job(instance).then_some(instance.reference))
            .ok_or_else(|| self.fail(ErrorCode::PermissionDenied, "only a job can enumerate objects"))
    }

    fn parse_vat(&self, vat: &Value) -> JsResult<TimelineId> {
        self.require_job()?;
        Ok(TimelineId(self.require_integer(vat, "vat")? as u32))
    }

    /// Implements `listVats(firstVat, limit)`, which returns `undefined` until the directory has answered.
    pub(super) fn list_vats(&self, first_vat: &Value, limit: &Value) -> JsResult<Value> {
        let (job, first_vat) = (self.require_job()?.object, self.parse_vat(first_vat)?);
        let limit = self.require_integer(limit, "limit")? as usize;
        let Some(vats) = self.turn().poll_vats(job, first_vat, limit) else { return Ok(self.context.new_undefined()) };
        self.context.new_array(vats.iter().map(|vat| self.new_integer(vat.0.into())))
    }

    /// Implements `measureValue(value)`, which returns the number of bytes of its encoding.
    pub(super) fn measure_value(&self, value: &Value) -> JsResult<Value> {
        let encoded = self.encode_value(value, MAX_VALUE_BYTES, &|| "measureValue: value".into())?;
        Ok(self.new_integer(encoded.len() as i64))
    }

    /// Implements `createInVat(Class, args, vat)`.
    pub(super) fn prepare_creation_in_vat(&self, class: &Value, arguments: &Value, vat: &Value) -> JsResult<Operation> {
        let mut operation = self.prepare_creation(class, arguments, &self.context.new_undefined())?;
        if let Operation::Create { placement, .. } = &mut operation {
            *placement = Placement::Timeline(self.parse_vat(vat)?);
        }
        Ok(operation)
    }

    /// Implements `countObjects(className, vat)`.
    pub(super) fn prepare_object_count(&self, class_name: &Value, vat: &Value) -> JsResult<Operation> {
        let (class, vat) = (compute_class_id(&class_name.to_text()?), self.parse_vat(vat)?);
        Ok(Operation::Job(JobOperation::CountObjects { class, vat }))
    }

    /// Implements `listObjects(className, position, limit)`, whose result is the objects and the next position.
    pub(super) fn prepare_object_list(
        &self,
        class_name: &Value,
        position: &Value,
        limit: &Value,
    ) -> JsResult<Operation> {
        Ok(Operation::Job(JobOperation::ListObjects {
            class: compute_class_id(&class_name.to_text()?),
            vat: self.require_job()?.timeline,
            after: position.to_text()?.parse().ok(),
            limit: self.require_integer(limit, "limit")? as usize,
        }))
    }

    /// Implements `resolveObject(text)` for a `Class(TIMELINE/OBJECT)` of `listObjects`. The reference outlasts `replaceRef`.
    pub(super) fn resolve_object(&self, text: &Value) -> JsResult<Value> {
        let (timeline, text) = (self.require_job()?.timeline, text.to_text()?);
        let mut parts = text.split(['(', '/', ')']);
        let (class_name, object) = (parts.next().zip(parts.nth(1).and_then(|object| object.parse().ok())))
            .ok_or_else(|| self.fail_on_malformed("the object of a job"))?;
        let reference = Reference { timeline, object, class: compute_class_id(class_name), facet: None };
        self.new_reference(reference.with_revision(Revision::ANY))
    }

    pub(super) fn read_class_counts(&self, vat: TimelineId) -> Result<Row, NotFetched> {
        self.turn().read_row(&get_class_count_row(vat))
    }

    pub(super) fn run_job_operation(&self, operation: &JobOperation) -> Step<Value> {
        match *operation {
            JobOperation::Start { class_index, ref arguments } => {
                let job = self.create_object(class_index, arguments, Placement::Timeline(TimelineId::ROOT))?;
                if let (None, Some(job)) = (&*self.current_frame.borrow(), self.tables.get_reference(&job)) {
                    self.set_reference_result(job);
                }
                Ok(job)
            }
            JobOperation::CountObjects { class, vat } => {
                let is_selected = |column: &[u8]| {
                    let parsed = str::from_utf8(column).ok().and_then(GenerationId::parse_count_column);
                    parsed.is_some_and(|(class_name, _)| self.is_subclass(compute_class_id(class_name), class))
                };
                let counts = self.read_class_counts(vat)?;
                let cells = counts.columns().filter(|(column, _)| is_selected(column));
                Ok(self.new_integer(cells.map(|(_, cell)| decode_counter(Some(cell))).sum()))
            }
            JobOperation::ListObjects { class, vat, after, limit } => self.list_objects(class, vat, after, limit),
        }
    }

    /// The scan is validated, so it waits for a creation that has committed and that this vat has not applied yet.
    fn list_objects(&self, base_class: ClassId, vat: TimelineId, after: Option<ObjectId>, limit: usize) -> Step<Value> {
        let start = after.map_or(Key::new(KeySpace::Object), Key::from_object).get_successor();
        let range = KeyRange { start, ..KeyRange::from_space(KeySpace::Object) };
        let rows = self.turn().scan_rows(vat, &Scan::forward(range, PAGE_ROW_COUNT))?;
        let byte_count: usize = rows.iter().map(|(key, row)| key.len() + row.get_byte_count()).sum();
        let (mut objects, mut position) = (Vec::new(), None);
        for (key, row) in &rows {
            let object = ObjectId(key[1..].try_into().map_err(|_| self.fail_on_malformed("an object's key"))?);
            let mut reference = Reference { timeline: vat, object, class: base_class, facet: None };
            reference.class = ClassId(self.decode_header(&reference, row.get_column(HEADER_COLUMN))?.class_id);
            position = Some(object);
            if self.is_subclass(reference.class, base_class) {
                objects.push(self.context.new_string(self.describe_reference(&reference))?);
            }
            if objects.len() == limit {
                break;
            }
        }
        let has_more = objects.len() == limit || rows.len() == PAGE_ROW_COUNT as usize || byte_count > MAX_SCAN_BYTES;
        let position = match position.filter(|_| has_more) {
            Some(object) => self.context.new_string(object.to_string())?,
            None => self.context.new_undefined(),
        };
        Ok(self.context.new_array([self.context.new_array(objects)?, position])?)
    }

    fn is_subclass(&self, class: ClassId, base_class: ClassId) -> bool {
        let get_parent = |&id: &ClassId| self.application.bundle.classes[self.application.find_class_index(id)?].parent;
        std::iter::successors(Some(class), get_parent).any(|id| id == base_class)
    }
}
