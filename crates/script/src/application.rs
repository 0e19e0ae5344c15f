//! A deploy, loaded into a frozen QuickJS context. It is immutable once loaded.

use std::{
    fmt::Write,
    rc::Rc,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use vatline_bundle::{self as bundle, Bundle, RUNTIME_MODULE};
use vatline_model::{ClassId, DeployNumber, ErrorCode, Failure, Key, Lane};

use crate::{
    Limits,
    execution::ClassUpgrades,
    layout,
    load_time::{get_load_time_ms, is_loading_library},
    native::Native,
    packages::classify_modules,
    quickjs::{Atom, Context, Host, JsResult, Kind, OwnedAtom, Snapshot, Thrown, Value},
    stack_trace,
};

/// It fits a thread with the default stack of 2 MiB.
const LOADING_STACK_BYTES: usize = 1 << 20;
/// The sandbox's own modules. The compiler resolves no import to a name with a colon.
const SANDBOX_MODULES: &[(&str, &str)] = &[
    (RUNTIME_MODULE, include_str!("js/api.js")),
    ("vatline:blocking", include_str!("js/blocking.js")),
    ("vatline:builtins", include_str!("js/builtins.js")),
    ("vatline:console", include_str!("js/console.js")),
    ("vatline:harden", include_str!("js/harden.js")),
    ("vatline:host", "export const host = globalThis.host; delete globalThis.host;"),
    (vatline_bundle::JOB_FUNCTIONS_MODULE, include_str!("js/jobs.js")),
    ("vatline:library-constants", include_str!("js/library-constants.js")),
    ("vatline:migrations", include_str!("js/migrations.js")),
    ("vatline:restore", include_str!("js/restore.js")),
    ("vatline:sandbox", include_str!("js/sandbox.js")),
    ("vatline:web", include_str!("js/web.js")),
];

pub struct Application {
    pub deploy: DeployNumber,
    pub bundle: Rc<Bundle>,
    pub context: Context,
    pub helpers: Helpers,
    pub atoms: Atoms,
    /// In the order of [`Bundle::classes`].
    pub classes: Vec<Class>,
    class_indexes: FxHashMap<ClassId, usize>,
    /// The properties of a reference, by atom: a function for each method of any class, or `None` for a name that
    /// must not look like a method.
    reference_members: FxHashMap<u32, (OwnedAtom, Option<Value>)>,
    async_natives: AsyncNatives,
    _pinned_shapes: Value,
    /// Whether the source can create a `bigint`.
    pub has_bigints: bool,
    pub initial_heap_bytes: usize,
    /// Whether loading has created mutable state that the compiler did not foresee.
    has_hidden_state: bool,
    /// Restored after each execution. `None` if everything is frozen.
    pub snapshot: Option<Snapshot>,
}

/// Property names that executions look up.
pub struct Atoms {
    pub constructor: OwnedAtom,
    pub index_memberships: OwnedAtom,
    pub indexes_module: OwnedAtom,
    pub map: OwnedAtom,
    pub then: OwnedAtom,
}

/// A native function that can return a promise.
pub struct AsyncNative {
    pub native: Native,
    pub data: Value,
    _function: Value,
}

/// By the identity of the function.
#[derive(Default)]
struct AsyncNatives(FxHashMap<Option<usize>, AsyncNative>);

impl AsyncNatives {
    /// Creates a native function, and registers it if it can return a promise.
    fn create_function(&mut self, context: &Context, native: Native, data: Value) -> JsResult<Value> {
        let function = context.new_function(native as u16, &data)?;
        if native.is_async() {
            self.0.insert(function.get_identity(), AsyncNative { native, data, _function: function.clone() });
        }
        Ok(function)
    }
}

macro_rules! define_helpers {
    ($($field:ident = $name:literal,)*) => {
        /// The exports of `js/sandbox.js`.
        pub struct Helpers {
            $(pub $field: Value,)*
        }

        impl Helpers {
            fn load(namespace: &Value) -> JsResult<Self> {
                Ok(Self { $($field: namespace.get_named($name)?,)* })
            }
        }
    };
}

define_helpers! {
    reference_prototype = "referencePrototype",
    counter_prototype = "counterPrototype",
    map_prototype = "mapPrototype",
    list_prototype = "listPrototype",
    harden = "harden",
    has_hidden_state = "hasHiddenState",
    replace_contents = "replaceContents",
    run_migrations = "runMigrations",
    pin_shapes = "pinShapes",
    list_inherited_keys = "listInheritedKeys",
    set_inherited = "setInherited",
    set_through_object = "setThroughObject",
    list_contents = "listContents",
    create_map = "createMap",
    create_set = "createSet",
    delete_property = "deleteProperty",
    capture_state = "captureState",
    find_changed_constant = "findChangedConstant",
    find_hidden_data = "findHiddenData",
    get_date_time = "getDateTime",
    format_bigint = "formatBigInt",
    parse_bigint = "parseBigInt",
    describe_type = "describeType",
    get_error_name = "getErrorName",
    format_value = "formatValue",
    find_variant = "findVariant",
    forward_settlement = "forwardSettlement",
    join_promises = "joinPromises",
    run_scheduler = "runScheduler",
    ticket = "ticket",
}

pub struct Class {
    pub id: ClassId,
    pub name: String,
    pub constructor: Value,
    pub prototype: Value,
    pub static_version: u32,
    pub upgrades: ClassUpgrades,
    /// The method to call when the version of this class rises.
    pub migrate: Option<Value>,
    /// Present for a subclass of `Indexed`; see `execution/indexes.rs`.
    pub update_indexes: Option<Value>,
    /// Whether it is a class of the compiler's `jobs.ts`; see `execution/jobs.rs`.
    pub is_part_of_job: bool,
    /// The declared fields, in the order of their keys.
    pub fields: Vec<Rc<FieldName>>,
    /// Each initializer with the index of its field, in initialization order. It includes overridden ones.
    pub initializers: Vec<(usize, Value)>,
    /// By atom. Any other string is the name of an undeclared field.
    members: FxHashMap<u32, ClassMember>,
    /// By atom.
    methods: FxHashMap<u32, Method>,
}

pub enum ClassMember {
    Field(Rc<FieldName>),
    /// A property of the prototype chain.
    Inherited,
    /// A method or an accessor that is newer than some objects, which can have an undeclared field with its name.
    Added(Rc<FieldName>),
}

pub struct FieldName {
    pub atom: OwnedAtom,
    pub column: Key,
    pub counter_column: Key,
    pub has_initializer: bool,
    /// Whether an absent column means `undefined`, as opposed to an absent property.
    pub is_undefined_omitted: bool,
    /// Whether the class has a method or an accessor with this name; see `execution/hidden_fields.rs`.
    pub is_hidden: bool,
}

impl FieldName {
    pub fn new_undeclared(atom: OwnedAtom, column: Key) -> Self {
        let counter_column = layout::get_counter_column(&column);
        Self { atom, column, counter_column, has_initializer: false, is_undefined_omitted: false, is_hidden: false }
    }

    pub fn is_declared(&self) -> bool {
        self.is_undefined_omitted || self.has_initializer
    }
}

pub struct Method {
    pub signature: bundle::Method,
    pub function: Value,
    /// The equivalent of an async `function` that waits without promises.
    pub blocking_variant: Option<Value>,
}

impl Class {
    pub fn get_member(&self, key: Atom) -> Option<&ClassMember> {
        self.members.get(&key.get_id())
    }

    pub fn find_field(&self, column: &[u8]) -> Option<&FieldName> {
        self.fields.iter().map(Rc::as_ref).find(|name| *name.column == *column)
    }

    pub fn get_method(&self, key: Atom) -> Option<&Method> {
        self.methods.get(&key.get_id())
    }
}

impl Application {
    pub fn load(deploy: DeployNumber, bundle: Rc<Bundle>, cpu_time: Duration) -> Result<Self, Failure> {
        let application = Self::load_heap(deploy, &bundle, cpu_time, bundle.has_library_state)?;
        // What freezing cannot protect is reset after each execution, as the state of a library is.
        if application.has_hidden_state { Self::load_heap(deploy, &bundle, cpu_time, true) } else { Ok(application) }
    }

    fn load_heap(
        deploy: DeployNumber,
        bundle: &Rc<Bundle>,
        cpu_time: Duration,
        is_resettable: bool,
    ) -> Result<Self, Failure> {
        // Both lanes must agree on whether a bundle loads, so both use the same limits.
        let limits = Limits::for_lane(Lane::Background);
        let limits = Limits { cpu_time, stack_bytes: LOADING_STACK_BYTES, ..limits };
        let context = Context::new(&limits, is_resettable).map_err(|error| {
            let message = format!("cannot map a JavaScript heap: {error}; raise the node's RLIMIT_AS or RLIMIT_DATA");
            Failure::new(ErrorCode::Overloaded, message)
        })?;
        let mut application =
            context.enter(&LoadingHost(&context, get_load_time_ms(bundle)), &limits, Instant::now(), || {
                Self::evaluate(&context, deploy, bundle).map_err(|Thrown| describe_load_failure(&context, bundle))
            })?;
        application.initial_heap_bytes = context.collect_garbage();
        drop(context);
        application.snapshot = application.context.take_snapshot();
        Ok(application)
    }

    fn evaluate(context: &Context, deploy: DeployNumber, bundle: &Rc<Bundle>) -> JsResult<Self> {
        let mut async_natives = AsyncNatives::default();
        let helpers = load_sandbox(context, bundle, &mut async_natives)?;
        let classes = load_classes(context, &helpers, bundle, deploy)?;
        let prototypes = context.new_array(classes.iter().map(|class| class.prototype.clone()))?;
        Ok(Self {
            deploy,
            has_hidden_state: helpers.has_hidden_state.apply(&[])?.get_kind() == Kind::Boolean(true),
            bundle: bundle.clone(),
            context: context.clone(),
            class_indexes: classes.iter().enumerate().map(|(index, class)| (class.id, index)).collect(),
            classes,
            reference_members: create_reference_members(context, &helpers, bundle, &mut async_natives)?,
            async_natives,
            atoms: Atoms {
                constructor: context.new_atom("constructor")?,
                index_memberships: context.new_atom("indexMemberships")?,
                indexes_module: context.new_atom(bundle::INDEXES_MODULE_NAME)?,
                map: context.new_atom("map")?,
                then: context.new_atom("then")?,
            },
            _pinned_shapes: helpers.pin_shapes.apply(&[prototypes])?,
            helpers,
            has_bigints: bundle.modules.iter().any(|module| mentions_bigints(&module.code)),
            initial_heap_bytes: 0,
            snapshot: None,
        })
    }

    pub fn find_class_index(&self, id: ClassId) -> Option<usize> {
        self.class_indexes.get(&id).copied()
    }

    pub fn get_class(&self, id: ClassId) -> Option<&Class> {
        self.find_class_index(id).map(|index| &self.classes[index])
    }

    pub fn find_async_native(&self, function: &Value) -> Option<&AsyncNative> {
        self.async_natives.0.get(&function.get_identity())
    }

    /// Returns the property `key` of a reference. A method that no class has is still callable, so that the call
    /// fails with `method_not_allowed`.
    pub fn get_reference_member(&self, key: Atom) -> JsResult<Option<Value>> {
        if let Some((_, member)) = self.reference_members.get(&key.get_id()) {
            return Ok(member.clone());
        }
        let name = self.context.new_key(key)?;
        (name.get_kind() == Kind::String)
            .then(|| self.context.new_function(Native::InvokeMethod as u16, &name))
            .transpose()
    }
}

/// The host while modules are evaluated, when there is no transaction. It has the load time in milliseconds.
struct LoadingHost<'a>(&'a Context, f64);

impl Host for LoadingHost<'_> {
    fn call_function(&self, function_id: u16, _data: &Value, _this: &Value, arguments: &[Value]) -> JsResult<Value> {
        match Native::from_id(function_id) {
            Native::HasConsole => {}
            Native::GetTime if is_loading_library(self.0)? => return Ok(self.0.new_number(self.1)),
            native => return crate::pure_natives::call_pure_native(self.0, native, arguments),
        }
        self.0.check_interrupt().map(|()| self.0.new_undefined())
    }

    /// Serves [`find_field_key`].
    fn get_property(&self, _handle: u64, key: Atom) -> JsResult<Option<Value>> {
        self.0.new_key(key).map(Some)
    }
}

fn describe_load_failure(context: &Context, bundle: &Bundle) -> Failure {
    if let Some(resource) = context.budget().get_exhausted() {
        return Failure::new(
            ErrorCode::LimitExceeded,
            format!("loading the application exhausted resource={resource:?}"),
        );
    }
    let exception = context.take_exception().unwrap_or_else(|| context.new_undefined());
    let message = exception.to_text().unwrap_or_default();
    let stack = exception.get_named("stack").and_then(|stack| stack.to_text()).unwrap_or_default();
    Failure {
        code: ErrorCode::ApplicationError,
        message: stack_trace::sanitize_text(format!("loading the application failed: {message}")),
        stack: stack_trace::map_stack_trace(bundle, &stack),
        thrown: None,
    }
}

fn load_sandbox(context: &Context, bundle: &Bundle, async_natives: &mut AsyncNatives) -> JsResult<Helpers> {
    let host = context.new_object()?;
    for &(native, name) in Native::ALL {
        host.define_named(name, async_natives.create_function(context, native, context.new_undefined())?)?;
    }
    host.define_named("hasLibraryState", context.new_boolean(bundle.has_library_state))?;
    host.define_named("hasLegacyObjects", context.new_boolean(bundle.schema.legacy.is_some()))?;
    context.get_global().define_named("host", host)?;
    for &(name, source) in SANDBOX_MODULES {
        context.add_module(name, source.into());
    }
    Helpers::load(&context.evaluate_module(c"vatline:sandbox")?)
}

fn load_classes(context: &Context, helpers: &Helpers, bundle: &Bundle, deploy: DeployNumber) -> JsResult<Vec<Class>> {
    let mut imports = String::new();
    for (index, (module, package_id)) in bundle.modules.iter().zip(classify_modules(bundle)).enumerate() {
        context.add_module(&module.name, module.code.clone());
        if let Some(package_id) = package_id {
            context.mark_package_module(&module.name, package_id);
        }
        // Rust's escapes in a string literal are valid in JavaScript.
        let _ = writeln!(imports, "export * as module{index} from {:?};", module.name);
    }
    context.add_module("vatline:application", imports);
    let modules = context.evaluate_module(c"vatline:application")?;
    if !bundle.has_library_state {
        helpers.harden.apply(std::slice::from_ref(&modules))?;
    }
    let load_class = |(class_index, class): (usize, &bundle::Class)| {
        let constructor = modules.get_named(&format!("module{}", class.module_index))?.get_named(&class.export_name)?;
        index_class(context, helpers, bundle, class_index, constructor, deploy)
    };
    bundle.classes.iter().enumerate().map(load_class).collect()
}

fn index_class(
    context: &Context,
    helpers: &Helpers,
    bundle: &Bundle,
    class_index: usize,
    constructor: Value,
    deploy: DeployNumber,
) -> JsResult<Class> {
    let (class, declaration) = (&bundle.classes[class_index], &bundle.schema.declarations[class_index]);
    let prototype = constructor.get_named("prototype")?;
    let static_version = match constructor.get_named("version")?.get_kind() {
        Kind::Undefined => 1,
        Kind::Number(version) if version >= 1.0 && f64::from(version as u32) == version => version as u32,
        _ => return Err(context.throw_type_error(&format!("{}.version must be a positive integer", class.name))),
    };

    // The frozen prototypes own the atoms of their properties, which include the methods.
    let mut members = FxHashMap::default();
    for key in helpers.list_inherited_keys.apply(std::slice::from_ref(&prototype))?.elements()? {
        members.insert(key?.to_atom()?.as_atom().get_id(), ClassMember::Inherited);
    }
    let upgrades = ClassUpgrades::load(context, helpers, bundle, class_index, deploy, static_version)?;
    for name in declaration.member_names.iter().flatten().filter(|name| upgrades.may_have_shadowing_field(name)) {
        let field = FieldName::new_undeclared(context.new_atom(name)?, name.as_bytes().into());
        if let Some(member) = members.get_mut(&field.atom.as_atom().get_id()) {
            *member = ClassMember::Added(Rc::new(FieldName { is_hidden: true, ..field }));
        }
    }
    let mut methods = FxHashMap::default();
    for signature in &class.methods {
        let key = context.new_atom(&signature.name)?;
        if members.contains_key(&key.as_atom().get_id()) {
            let function = prototype.get(key.as_atom())?;
            let blocking_variant =
                Some(helpers.find_variant.apply(std::slice::from_ref(&function))?).filter(Value::is_object);
            methods.insert(key.as_atom().get_id(), Method { signature: signature.clone(), function, blocking_variant });
        }
    }
    let mut fields = Vec::new();
    for field in &class.fields {
        let name = Rc::new(FieldName {
            has_initializer: field.initializer.is_some(),
            is_undefined_omitted: field.initializer.is_none(),
            ..FieldName::new_undeclared(find_field_key(context, &prototype, &field.name)?, field.name.as_bytes().into())
        });
        members.insert(name.atom.as_atom().get_id(), ClassMember::Field(name.clone()));
        fields.push(name);
    }
    // In format 1, a class migrates for its whole hierarchy.
    let has_migration =
        declaration.has_migration || bundle.schema.legacy.as_ref().is_some_and(|legacy| legacy.histories.is_empty());
    let get_parent = |class: &&bundle::Class| bundle.classes.iter().find(|parent| Some(parent.id) == class.parent);
    let is_indexed = std::iter::successors(Some(class), get_parent)
        .take(bundle.classes.len())
        .any(|class| bundle.modules[class.module_index as usize].name == bundle::INDEXES_MODULE_NAME);
    Ok(Class {
        id: class.id,
        name: class.name.clone(),
        static_version,
        upgrades,
        initializers: list_initializers(helpers, bundle, class, &prototype)?,
        update_indexes: Some(prototype.get_named("_updateIndexes")?).filter(|update| is_indexed && update.is_object()),
        is_part_of_job: bundle.modules[class.module_index as usize].name == bundle::JOBS_MODULE_NAME,
        migrate: Some(prototype.get_named("migrate")?).filter(|migrate| has_migration && migrate.is_object()),
        constructor,
        prototype,
        fields,
        members,
        methods,
    })
}

/// Returns [`Class::initializers`].
fn list_initializers(
    helpers: &Helpers,
    bundle: &Bundle,
    class: &bundle::Class,
    prototype: &Value,
) -> JsResult<Vec<(usize, Value)>> {
    let mut member_names = Vec::new();
    for key in helpers.list_inherited_keys.apply(std::slice::from_ref(prototype))?.elements()? {
        let key = key?;
        if key.get_kind() == Kind::String {
            member_names.push(key.to_text()?);
        }
    }
    // A subclass can override an initializer method, which keeps the index that it has in its own class.
    let last_indexes: FxHashMap<_, _> = member_names.iter().zip(0..).collect();
    let lineage = std::iter::successors(Some(class), |class| bundle.get_class(class.parent?));
    let mut initializers = Vec::new();
    for owner in Vec::from_iter(lineage.take(bundle.classes.len())).into_iter().rev() {
        let prefix = bundle::format_initializer_name(&owner.name, "");
        for (member_index, name) in member_names.iter().enumerate() {
            if let Some(field_name) = name.strip_prefix(&prefix)
                && last_indexes[name] == member_index
                && let Some(index) = class.fields.iter().position(|field| field.name == field_name)
            {
                initializers.push((index, prototype.get_named(name)?));
            }
        }
    }
    Ok(initializers)
}

/// Returns the key with which code accesses a declared field. That of a `#private` field is a private name, which only
/// its class can mention, so a generated method reads the field of an object that returns each key as its value.
fn find_field_key(context: &Context, prototype: &Value, field_name: &str) -> JsResult<OwnedAtom> {
    let reader = prototype.get_named(&bundle::format_reader_name(field_name))?;
    if reader.is_undefined() {
        return context.new_atom(field_name);
    }
    reader.call(&context.new_host_object(prototype, 0)?, &[])?.to_atom()
}

fn create_reference_members(
    context: &Context,
    helpers: &Helpers,
    bundle: &Bundle,
    async_natives: &mut AsyncNatives,
) -> JsResult<FxHashMap<u32, (OwnedAtom, Option<Value>)>> {
    let mut members = FxHashMap::default();
    for method in bundle.classes.iter().flat_map(|class| &class.methods) {
        let key = context.new_atom(&method.name)?;
        let function = async_natives.create_function(context, Native::InvokeMethod, context.new_key(key.as_atom())?)?;
        members.insert(key.as_atom().get_id(), (key, Some(helpers.harden.apply(&[function])?)));
    }
    // `await` and `JSON.stringify` call these if they exist.
    for name in ["then", "toJSON"] {
        let key = context.new_atom(name)?;
        members.insert(key.as_atom().get_id(), (key, None));
    }
    Ok(members)
}

fn mentions_bigints(code: &str) -> bool {
    let is_literal = |word: &str| word.starts_with(|first: char| first.is_ascii_digit()) && word.ends_with('n');
    code.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
        .any(|word| is_literal(word) || word.contains("BigInt") || word.contains("BigUint"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ordinary_application_needs_no_snapshot() {
        let source = "import { Counter, Persistent } from 'vatline';
            enum Tier { Basic }
            const RATES = { pattern: /a/, tiers: [Tier.Basic], round: (cents: number) => Math.round(cents) };
            class SoldError extends Error { #code = 1; static create = () => new this(); getCode() { return this.#code; } }
            export default class Root extends Persistent {
              static #limit = 1; #sales = new Counter();
              #check() { if (Root.#limit) throw SoldError.create(); }
              async run() { this.#check(); return RATES.round(await this.#sales.get()); }
            }";
        let bundle = vatline_compiler::compile_sources(&[("app.ts", source)]).unwrap();
        assert!(
            Application::load(DeployNumber(1), Rc::new(bundle), Duration::from_secs(3)).unwrap().snapshot.is_none()
        );
    }
}
