//! Derives argument guards from type annotations.
//!
//! Types can be recursive, so a type first becomes a slot, which is evaluated when its content is needed. Evaluating a
//! slot yields the outermost guard only, and its children are further slots. A slot that needs its own content is
//! circular in TypeScript too.
//!
//! A type that cannot be turned into a guard is an error, because a guard that accepted everything would hide that the
//! argument is unchecked. A type of which no value can be passed, such as a function, becomes `never`.

mod evaluation;
mod named_types;
mod operators;
mod stored_types;

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    span::{GetSpan, Span},
};
use vatline_bundle::{Guard, GuardId, Method, Parameter};

pub(crate) use self::stored_types::{TypeSource, describe_stored_type};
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
}

impl Scope<'_> {
    fn for_module(module_index: usize) -> Self {
        Self { module_index, class_name: None, type_arguments: Vec::new() }
    }
}

#[derive(Clone, Copy)]
enum Syntax<'a> {
    Type(&'a TSType<'a>),
    Interface(&'a TSInterfaceDeclaration<'a>),
}

impl Syntax<'_> {
    fn get_span(self) -> Span {
        match self {
            Self::Type(annotation) => annotation.span(),
            Self::Interface(interface) => interface.id.span,
        }
    }
}

enum Slot<'a> {
    Deferred(Syntax<'a>, Scope<'a>),
    Evaluating,
    Evaluated(Guard),
}

/// The reason why a type has no guard.
type Unsupported = String;

pub(crate) struct GuardBuilder<'a, 'b> {
    graph: &'b Graph<'a>,
    class_table: &'b ClassTable<'a>,
    report: &'b mut Report,
    slots: Vec<Slot<'a>>,
    /// The slot of each type by its position and scope, which makes recursive types finite.
    slot_ids: BTreeMap<(u32, u32, Scope<'a>), GuardId>,
    evaluation_depth: usize,
    /// The slots that the bundle contains, in its order, and the bundle's id of each.
    exported_slots: Vec<GuardId>,
    exported_ids: BTreeMap<GuardId, GuardId>,
    /// The members of the enums that have been evaluated, by their qualified names.
    enum_members: BTreeMap<String, Guard>,
}

impl<'a, 'b> GuardBuilder<'a, 'b> {
    pub fn new(graph: &'b Graph<'a>, class_table: &'b ClassTable<'a>, report: &'b mut Report) -> Self {
        Self {
            graph,
            class_table,
            report,
            slots: Vec::new(),
            slot_ids: BTreeMap::new(),
            evaluation_depth: 0,
            exported_slots: Vec::new(),
            exported_ids: BTreeMap::new(),
            enum_members: BTreeMap::new(),
        }
    }

    /// Describes the method `function` of `class`. Its guard ids are indexes into the result of [`Self::finish`].
    pub fn describe_method(
        &mut self,
        name: String,
        module_index: usize,
        class: &'a Class<'a>,
        function: &'a Function<'a>,
    ) -> Method {
        let scope = self.create_class_scope(module_index, class, function.type_parameters.as_deref());
        let get_name = |pattern: &BindingPattern, index: usize| {
            pattern.get_identifier_name().map_or_else(|| format!("arguments[{index}]"), |name| name.to_string())
        };
        let mut parameters = Vec::new();
        for (index, parameter) in function.params.items.iter().enumerate() {
            let mut guard = match (get_annotation(&parameter.type_annotation), &parameter.initializer) {
                (None, Some(default)) => self.infer_widened_guard(module_index, default),
                (annotation, _) => self.defer_annotation(annotation, &scope),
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
        Method { name, parameters, rest }
    }

    /// Returns the scope in which each type parameter of `class`, and of one of its methods, is its constraint.
    fn create_class_scope(
        &mut self,
        module_index: usize,
        class: &'a Class<'a>,
        method_parameters: Option<&'a TSTypeParameterDeclaration<'a>>,
    ) -> Scope<'a> {
        let mut scope =
            Scope { class_name: class.id.as_ref().map(|id| id.name.as_str()), ..Scope::for_module(module_index) };
        let declarations = class.type_parameters.as_deref().into_iter().chain(method_parameters);
        for parameter in declarations.flat_map(|declaration| &declaration.params) {
            let constraint = self.defer_annotation(parameter.constraint.as_ref(), &scope);
            scope.type_arguments.push((parameter.name.name.as_str(), constraint));
        }
        scope
    }

    /// Returns the guards that the described methods use, with unions flattened.
    pub fn finish(&mut self) -> Vec<Guard> {
        let mut guards = Vec::new();
        while let Some(&slot) = self.exported_slots.get(guards.len()) {
            let members = self.list_members(slot).expect("no slot is being evaluated");
            let mut guard = match members.as_slice() {
                [(_, guard)] => guard.clone(),
                _ if members.iter().any(|member| member.1 == Guard::Any) => Guard::Any,
                _ => Guard::Union(members.iter().map(|member| member.0).collect()),
            };
            guard.list_children_mut().into_iter().for_each(|child| *child = self.export_slot(*child));
            guards.push(guard);
        }
        guards
    }

    fn export_slot(&mut self, slot: GuardId) -> GuardId {
        *self.exported_ids.entry(slot).or_insert_with(|| {
            self.exported_slots.push(slot);
            GuardId(self.exported_slots.len() as u32 - 1)
        })
    }

    fn add_slot(&mut self, slot: Slot<'a>) -> GuardId {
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
        let key = (span.start, span.end, scope.clone());
        if let Some(id) = self.slot_ids.get(&key) {
            return *id;
        }
        let id = self.add_slot(Slot::Deferred(syntax, scope.clone()));
        self.slot_ids.insert(key, id);
        id
    }

    /// Returns the content of a slot. A type without a guard is reported, and then counts as `unknown`.
    fn evaluate_slot(&mut self, id: GuardId) -> Result<Guard, Unsupported> {
        let index = id.0 as usize;
        let guard = match std::mem::replace(&mut self.slots[index], Slot::Evaluating) {
            Slot::Evaluating => return Err("it is defined in terms of itself".into()),
            Slot::Evaluated(guard) => guard,
            Slot::Deferred(syntax, scope) => {
                self.evaluation_depth += 1;
                let result = match syntax {
                    _ if self.slots.len() > MAX_SLOT_COUNT || self.evaluation_depth > MAX_CHAIN_LENGTH => {
                        Err("its expansion does not end".into())
                    }
                    Syntax::Type(annotation) => self.evaluate_type(annotation, &scope),
                    Syntax::Interface(interface) => self.evaluate_interface(interface, &scope),
                };
                self.evaluation_depth -= 1;
                result.unwrap_or_else(|reason| {
                    self.report.add_error(
                        &self.graph.modules[scope.module_index].file,
                        syntax.get_span(),
                        format!("cannot check arguments against this type: {reason}"),
                        "Use a simpler type, or `unknown` with a check in the method, or make the method private.",
                    );
                    Guard::Any
                })
            }
        };
        self.slots[index] = Slot::Evaluated(guard.clone());
        Ok(guard)
    }

    /// Returns the distinct alternatives of a slot, none of which is a union.
    fn list_members(&mut self, id: GuardId) -> Result<Vec<(GuardId, Guard)>, Unsupported> {
        let mut members: Vec<(GuardId, Guard)> = Vec::new();
        let mut visited = BTreeSet::new();
        let mut pending = vec![id];
        while let Some(id) = pending.pop() {
            if !visited.insert(id) {
                continue;
            }
            match self.evaluate_slot(id)? {
                Guard::Union(alternatives) => pending.extend(alternatives.into_iter().rev()),
                guard if members.iter().any(|member| member.1 == guard) => {}
                guard => members.push((id, guard)),
            }
        }
        Ok(members)
    }
}
