//! Finds the value that the constructors of subclasses pass to a parameter property of a base class.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
};

use crate::{
    classes::{PersistentClass, get_literal_default},
    graph::Graph,
    initializers::print_constant,
    syntax::list_methods,
};

pub(crate) enum SuperArgument {
    /// As JavaScript.
    Constant(String),
    /// Only a constructor can evaluate it.
    Computed,
}

/// Returns what replaces the default of the parameter property `name` of `class.lineage[owner_index]`, when `class` is
/// created without arguments. Returns `None` if nothing does, or if there is no such parameter.
pub(crate) fn find_super_argument<'a>(
    graph: &Graph<'a>,
    class: &PersistentClass<'a>,
    owner_index: usize,
    name: &str,
) -> Option<SuperArgument> {
    let mut index = find_constructor(class.lineage[owner_index].1)?.params.items.iter().position(|parameter| {
        parameter.has_modifier()
            && get_literal_default(parameter).is_some()
            && parameter.pattern.get_identifier_name().is_some_and(|other| other == name)
    })?;
    let mut result = None;
    for &(module_index, subclass) in class.lineage[..owner_index].iter().rev() {
        let Some(constructor) = find_constructor(subclass) else { continue };
        let mut finder = ArgumentFinder { index, call_count: 0, has_inner_spread: false, argument: None };
        finder.visit_function_body(constructor.body.as_ref()?);
        let Some((argument_index, argument)) = finder.argument else { break };
        if finder.call_count > 1 || finder.has_inner_spread {
            return Some(SuperArgument::Computed);
        }
        let scoping = &graph.modules[module_index].scoping;
        let is_forwarded = |pattern: &BindingPattern, value: &Expression| {
            let identifiers = pattern.get_binding_identifier().zip(value.get_identifier_reference());
            identifiers.is_some_and(|(binding, reference)| {
                scoping.get_reference(reference.reference_id()).symbol_id() == Some(binding.symbol_id())
                    && !scoping.symbol_is_mutated(binding.symbol_id())
            })
        };
        let evaluate_argument = |value, default| match print_constant(graph, module_index, value) {
            Some(source) if source == "undefined" => default,
            source => Some(source.map_or(SuperArgument::Computed, SuperArgument::Constant)),
        };
        let FormalParameters { items: parameters, rest, .. } = &*constructor.params;
        if let Argument::SpreadElement(spread) = argument {
            if !rest.as_ref().is_some_and(|rest| is_forwarded(&rest.rest.argument, &spread.argument)) {
                return Some(SuperArgument::Computed);
            }
            index = parameters.len() + index - argument_index;
            continue;
        }
        let value = argument.to_expression();
        match parameters.iter().position(|parameter| is_forwarded(&parameter.pattern, value)) {
            Some(parameter_index) => index = parameter_index,
            None => return evaluate_argument(value, result),
        }
        result = match parameters[index].initializer.as_deref() {
            Some(default) => evaluate_argument(default, result),
            None if parameters[index].optional => result,
            None => Some(SuperArgument::Computed),
        };
    }
    result
}

fn find_constructor<'a>(class: &'a Class<'a>) -> Option<&'a Function<'a>> {
    let constructors = list_methods(class).filter(|method| method.kind == MethodDefinitionKind::Constructor);
    constructors.map(|method| &*method.value).find(|function| function.body.is_some())
}

/// Finds the argument of `super(...)` that supplies the parameter at `index`.
struct ArgumentFinder<'a> {
    index: usize,
    call_count: usize,
    /// Whether `argument` is a spread that other arguments follow.
    has_inner_spread: bool,
    /// With its own index, which is lower for a spread.
    argument: Option<(usize, &'a Argument<'a>)>,
}

impl<'a> Visit<'a> for ArgumentFinder<'a> {
    fn visit_class(&mut self, _: &Class<'a>) {}

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if call.callee.is_super() {
            self.call_count += 1;
            let mut arguments = self.alloc(call).arguments.iter().enumerate();
            let argument = arguments.find(|(index, argument)| *index == self.index || argument.is_spread());
            self.has_inner_spread |= argument.is_some_and(|(_, argument)| argument.is_spread()) && arguments.len() > 0;
            self.argument = self.argument.or(argument);
        }
        walk::walk_call_expression(self, call);
    }
}
