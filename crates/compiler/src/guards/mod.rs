//! Derives argument guards from type annotations.
//!
//! Types can be recursive, so a type first becomes a slot, which is evaluated when its content is needed. Evaluating a
//! slot yields the outermost guard only, and its children are further slots. A slot that needs its own content is
//! circular in TypeScript too.
//!
//! A type that cannot be turned into a guard is an error, because a guard that accepted everything would hide that the
//! argument is unchecked. A type of which no value can be passed, such as a function, becomes `never`.

mod calls;
mod class_scopes;
mod declarations;
mod enumerations;
mod evaluation;
mod exact_types;
mod fingerprints;
mod inference;
mod named_types;
mod operators;
mod stored_types;

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    span::{GetSpan, Span},
    syntax::symbol::SymbolId,
};
use vatline_bundle::{Guard, GuardId, Method, Parameter};

pub(crate) use self::declarations::Variable;
use self::inference::Literals;
use crate::{
    classes::ClassTable,
    diagnostics::Report,
    graph::{Graph, MAX_CHAIN_LENGTH},
    syntax::get_annotation,
};

/// Bounds the expansion of a generic type that refers to itself with ever larger arguments.
const MAX_SLOT_COUNT: usize = 200_000;

/// What the names in a type denote.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Scope<'a> {
    module_index: usize,
    /// The name of the class that `this` denotes.
    class_name: Option<&'a str>,
    /// Later entries shadow earlier ones.
    type_arguments: Vec<(&'a str, GuardId)>,
    /// The types of the parameters that a callback gets from its caller.
    callback_arguments: Vec<(SymbolId, GuardId)>,
    /// Whether an annotation refers to the expression, with `typeof`.
    is_queried: bool,
}

impl Scope<'_> {
    fn for_module(module_index: usize) -> Self {
        Self {
            module_index,
            class_name: None,
            type_arguments: Vec::new(),
            callback_arguments: Vec::new(),
            is_queried: false,
        }
    }

    /// Returns the scope of a top-level declaration that an expression in this scope uses.
    fn enter_module(&self, module_index: usize) -> Self {
        Self { is_queried: self.is_queried, ..Self::for_module(module_index) }
    }
}

#[derive(Clone, Copy)]
enum Syntax<'a> {
    Type(&'a TSType<'a>),
    Interface(&'a TSInterfaceDeclaration<'a>),
    Value(&'a Expression<'a>, Literals),
    /// A getter or a constructor from whose body TypeScript infers the type of a member. It has no guard.
    Function(&'a Function<'a>),
}

impl Syntax<'_> {
    fn get_span(self) -> Span {
        match self {
            Self::Type(annotation) => annotation.span(),
            Self::Interface(interface) => interface.id.span,
            Self::Value(value, _) => value.span(),
            Self::Function(function) => function.span,
        }
    }
}

enum Slot {
    Deferred,
    Evaluating,
    Evaluated(Guard),
    /// It is reported only if a guard needs it.
    Failed(Unsupported),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Arguments,
    StoredValues,
}

/// The reason why a type has no guard.
type Unsupported = String;

pub(crate) struct GuardBuilder<'a, 'b> {
    graph: &'b Graph<'a>,
    class_table: &'b ClassTable<'a>,
    report: &'b mut Report,
    purpose: Purpose,
    /// Whether it evaluates the `alternatives` of a field; see `exact_types.rs`.
    pub is_exact: bool,
    slots: Vec<Slot>,
    /// What each slot that started as deferred stands for.
    slot_sources: BTreeMap<GuardId, (Syntax<'a>, Scope<'a>)>,
    /// The class that is being described and its ancestors, the class first.
    class_scopes: Vec<(&'a Class<'a>, Scope<'a>)>,
    /// The slot of each type by its position and scope, which makes recursive types finite.
    slot_ids: BTreeMap<(u32, u32, Option<Literals>, Scope<'a>), GuardId>,
    evaluation_depth: usize,
    /// The slots that the bundle contains, in its order, and the bundle's id of each.
    exported_slots: Vec<GuardId>,
    exported_ids: BTreeMap<GuardId, GuardId>,
    /// The members of the enums that have been evaluated, by their qualified names.
    pub enum_members: BTreeMap<String, Guard>,
    /// The enums for which each slot stands. See [`vatline_bundle::ValueType::enum_names`].
    enum_slots: BTreeMap<GuardId, BTreeSet<String>>,
}

impl<'a, 'b> GuardBuilder<'a, 'b> {
    pub fn new(graph: &'b Graph<'a>, class_table: &'b ClassTable<'a>, report: &'b mut Report) -> Self {
        Self {
            graph,
            class_table,
            report,
            purpose: Purpose::Arguments,
            is_exact: false,
            slots: Vec::new(),
            slot_sources: BTreeMap::new(),
            class_scopes: Vec::new(),
            slot_ids: BTreeMap::new(),
            evaluation_depth: 0,
            exported_slots: Vec::new(),
            exported_ids: BTreeMap::new(),
            enum_members: BTreeMap::new(),
            enum_slots: BTreeMap::new(),
        }
    }

    /// Describes the method `function` of `class`. Its guard ids are indexes into the result of [`Self::finish`].
    pub fn describe_method(&mut self, name: String, class: &'a Class<'a>, function: &'a Function<'a>) -> Method {
        let mut scope = self.get_class_scope(class);
        for parameter in function.type_parameters.iter().flat_map(|declaration| &declaration.params) {
            let constraint = self.defer_annotation(parameter.constraint.as_ref(), &scope);
            scope.type_arguments.push((parameter.name.name.as_str(), constraint));
        }
        let get_name = |pattern: &BindingPattern, index: usize| {
            pattern.get_identifier_name().map_or_else(|| format!("arguments[{index}]"), |name| name.to_string())
        };
        self.enum_members.extend(vatline_bundle::describe_pattern_labels(&function.params));
        let mut parameters = Vec::new();
        for (index, parameter) in function.params.items.iter().enumerate() {
            let mut guard = match get_annotation(&parameter.type_annotation) {
                Some(annotation) => self.defer_type(annotation, &scope),
                None => self.infer_parameter(&parameter.pattern, parameter.initializer.as_deref(), &scope),
            };
            if parameter.optional || parameter.initializer.is_some() {
                guard = self.make_optional(guard);
            }
            parameters.push(Parameter { name: get_name(&parameter.pattern, index), guard: self.export_slot(guard) });
        }
        let rest = function.params.rest.as_ref().map(|rest| {
            let guard = self.defer_annotation(get_annotation(&rest.type_annotation), &scope);
            Parameter { name: get_name(&rest.rest.argument, parameters.len()), guard: self.export_slot(guard) }
        });
        Method { name, parameters, rest, query_refusal: None }
    }

    /// Makes the next [`Self::finish`] independent of the earlier ones, including the enum members that it finds.
    pub fn reset_evaluations(&mut self) {
        self.slot_sources.keys().for_each(|id| self.slots[id.0 as usize] = Slot::Deferred);
        self.exported_slots.clear();
        self.exported_ids.clear();
    }

    /// Returns the guards that the described methods use, with unions flattened.
    pub fn finish(&mut self) -> Vec<Guard> {
        let (mut guards, mut indexed_objects) = (Vec::new(), Vec::new());
        while let Some(&slot) = self.exported_slots.get(guards.len()) {
            let members =
                self.flatten_union(slot, |builder, id| Ok(builder.require_guard(id))).expect("each slot has a guard");
            let mut guard = match members.as_slice() {
                [(_, guard)] => guard.clone(),
                _ if members.iter().any(|member| member.1 == Guard::Any) => Guard::Any,
                _ => Guard::Union(members.iter().map(|member| member.0).collect()),
            };
            if matches!(&guard, Guard::Object { properties, rest } if !properties.is_empty() && self.is_index_signature(*rest))
            {
                indexed_objects.push(guards.len());
            }
            guard.list_children_mut().into_iter().for_each(|child| *child = self.export_slot(*child));
            guards.push(guard);
        }
        if self.purpose == Purpose::StoredValues {
            indexed_objects.into_iter().for_each(|index| mark_index_signature(&mut guards, index));
        }
        guards
    }

    /// Returns the content of a slot that a guard needs. A type without one is opaque, or is reported.
    fn require_guard(&mut self, id: GuardId) -> Guard {
        let reason = match self.evaluate_slot(id) {
            Ok(guard) => return guard,
            Err(reason) => reason,
        };
        let (syntax, scope) = &self.slot_sources[&id];
        let is_annotation = scope.is_queried || !matches!(syntax, Syntax::Value(..));
        let is_typescript =
            |(_, scope): &(_, Scope)| self.graph.modules[scope.module_index].file.source_type.is_typescript();
        let (problem, help) = match (self.purpose, is_annotation) {
            // A class in JavaScript declares no types, and cannot be given an annotation.
            (_, false) if !self.class_scopes.iter().all(is_typescript) => return Guard::Any,
            _ if self.is_exact => return self.make_opaque_guard(id),
            (Purpose::StoredValues, _)
                if (is_annotation || self.uses_library(id)) && self.slots.len() <= MAX_SLOT_COUNT =>
            {
                return self.make_opaque_guard(id);
            }
            (Purpose::StoredValues, _) => (
                "cannot work out the type of a field",
                "Annotate the field with its type, or with `unknown` if deploys need not check it.",
            ),
            (Purpose::Arguments, false) => {
                ("cannot work out the type of a parameter", "Annotate the parameter with its type.")
            }
            (Purpose::Arguments, true) => (
                "cannot check arguments against this type",
                "Use a simpler type, or `unknown` with a check in the method, or make the method private.",
            ),
        };
        let file = &self.graph.modules[scope.module_index].file;
        self.report.add_error(file, syntax.get_span(), format!("{problem}: {reason}"), help);
        Guard::Any
    }

    /// Returns whether `this` in `scope` is an object of the class that is being described.
    fn is_entered(&self, scope: &Scope<'a>) -> bool {
        self.class_scopes.iter().any(|(_, entered)| entered.class_name == scope.class_name)
    }

    fn export_slot(&mut self, slot: GuardId) -> GuardId {
        *self.exported_ids.entry(slot).or_insert_with(|| {
            self.exported_slots.push(slot);
            GuardId(self.exported_slots.len() as u32 - 1)
        })
    }

    fn add_slot(&mut self, slot: Slot) -> GuardId {
        self.slots.push(slot);
        GuardId(self.slots.len() as u32 - 1)
    }

    fn add_guard(&mut self, guard: Guard) -> GuardId {
        self.add_slot(Slot::Evaluated(guard))
    }

    fn make_optional(&mut self, guard: GuardId) -> GuardId {
        let undefined = self.add_guard(Guard::Undefined);
        self.add_guard(Guard::Union(vec![guard, undefined]))
    }

    fn defer_annotation(&mut self, annotation: Option<&'a TSType<'a>>, scope: &Scope<'a>) -> GuardId {
        match annotation {
            Some(annotation) => self.defer_type(annotation, scope),
            None => self.add_guard(Guard::Any),
        }
    }

    fn defer_type(&mut self, annotation: &'a TSType<'a>, scope: &Scope<'a>) -> GuardId {
        if let TSType::TSTypeReference(reference) = annotation
            && let TSTypeName::IdentifierReference(identifier) = &reference.type_name
            && let Some((_, argument)) =
                scope.type_arguments.iter().rfind(|(name, _)| *name == identifier.name.as_str())
        {
            return *argument;
        }
        self.defer_syntax(Syntax::Type(annotation), scope)
    }

    fn defer_syntax(&mut self, syntax: Syntax<'a>, scope: &Scope<'a>) -> GuardId {
        let span = syntax.get_span();
        let literals = if let Syntax::Value(_, literals) = syntax { Some(literals) } else { None };
        let key = (span.start, span.end, literals, scope.clone());
        if let Some(id) = self.slot_ids.get(&key) {
            return *id;
        }
        let id = self.add_slot(Slot::Deferred);
        self.slot_sources.insert(id, (syntax, scope.clone()));
        self.slot_ids.insert(key, id);
        id
    }

    /// Returns the annotation that the slot `id` stands for.
    fn get_slot_annotation(&self, id: GuardId) -> Option<(&'a TSType<'a>, Scope<'a>)> {
        let (Syntax::Type(annotation), scope) = self.slot_sources.get(&id)? else { return None };
        Some((annotation, scope.clone()))
    }

    /// Returns the content of a slot.
    fn evaluate_slot(&mut self, id: GuardId) -> Result<Guard, Unsupported> {
        let index = id.0 as usize;
        match &self.slots[index] {
            Slot::Evaluating => return Err("it is defined in terms of itself".into()),
            Slot::Evaluated(guard) => return Ok(guard.clone()),
            Slot::Failed(reason) => return Err(reason.clone()),
            Slot::Deferred => self.slots[index] = Slot::Evaluating,
        }
        let (syntax, scope) = self.slot_sources[&id].clone();
        self.evaluation_depth += 1;
        let result = match syntax {
            _ if self.slots.len() > MAX_SLOT_COUNT || self.evaluation_depth > MAX_CHAIN_LENGTH => {
                Err("its expansion does not end".into())
            }
            Syntax::Type(annotation) => self.evaluate_type(annotation, &scope),
            Syntax::Interface(interface) => self.evaluate_interface(interface, &scope),
            Syntax::Value(value, literals) => self.evaluate_value(value, literals, &scope),
            Syntax::Function(_) => Err("the member has no annotation".into()),
        };
        self.evaluation_depth -= 1;
        self.slots[index] = result.clone().map_or_else(Slot::Failed, Slot::Evaluated);
        result
    }

    /// Returns the distinct alternatives of a slot, none of which is a union.
    fn list_members(&mut self, id: GuardId) -> Result<Vec<(GuardId, Guard)>, Unsupported> {
        self.flatten_union(id, Self::evaluate_slot)
    }

    fn flatten_union(
        &mut self,
        id: GuardId,
        evaluate: fn(&mut Self, GuardId) -> Result<Guard, Unsupported>,
    ) -> Result<Vec<(GuardId, Guard)>, Unsupported> {
        let mut members: Vec<(GuardId, Guard)> = Vec::new();
        let mut visited = BTreeSet::new();
        let mut pending = vec![id];
        while let Some(id) = pending.pop() {
            if !visited.insert(id) {
                continue;
            }
            match evaluate(self, id)? {
                Guard::Union(alternatives) => pending.extend(alternatives.into_iter().rev()),
                guard if members.iter().any(|member| member.1 == guard) => {}
                guard => members.push((id, guard)),
            }
        }
        Ok(members)
    }
}

/// Tells an index signature of type `any` in the object `guards[index]` from the `rest` that every object type has.
fn mark_index_signature(guards: &mut Vec<Guard>, index: usize) {
    if let Guard::Object { properties, rest: Some(rest) } = guards[index].clone()
        && guards[rest.0 as usize] == Guard::Any
    {
        guards[index] = Guard::Object { properties, rest: Some(GuardId(guards.len() as u32)) };
        guards.push(Guard::Union(vec![rest]));
    }
}
