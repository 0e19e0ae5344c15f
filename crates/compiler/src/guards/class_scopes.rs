//! Binds the type parameters of a persistent class and of its ancestors.

use std::ptr;

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
};
use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Scope};
use crate::{
    classes::{PersistentClass, get_class_name},
    graph::{Definition, Graph, SourceModule},
    syntax::list_methods,
};

impl<'a> GuardBuilder<'a, '_> {
    /// Must precede the description of the members of `class`, including the inherited ones.
    pub fn enter_class(&mut self, class: &PersistentClass<'a>) {
        self.enter_instantiation(class, None);
    }

    /// Like [`Self::enter_class`]. With `use_index`, it binds the type arguments of only that element of [`Self::list_uses`].
    pub fn enter_instantiation(&mut self, class: &PersistentClass<'a>, use_index: Option<usize>) {
        self.class_scopes.clear();
        for &(module_index, owner) in &class.lineage {
            let mut scope = Scope { class_name: Some(get_class_name(owner)), ..Scope::for_module(module_index) };
            let subclass = self.class_scopes.last().cloned();
            for (index, parameter) in
                owner.type_parameters.iter().flat_map(|declaration| &declaration.params).enumerate()
            {
                let argument = match &subclass {
                    Some((subclass, subclass_scope)) => {
                        let arguments =
                            subclass.heritage.as_ref().and_then(|heritage| heritage.type_arguments.as_ref());
                        match arguments.and_then(|arguments| arguments.params.get(index)) {
                            Some(argument) => self.defer_type(argument, subclass_scope),
                            None => self
                                .defer_annotation(parameter.default.as_ref().or(parameter.constraint.as_ref()), &scope),
                        }
                    }
                    None => self.defer_created_types(class, use_index, (index, parameter), &scope),
                };
                scope.type_arguments.push((parameter.name.name.as_str(), argument));
            }
            self.class_scopes.push((owner, scope));
        }
    }

    /// `owner` is the class that has been entered, or one of its ancestors.
    pub(super) fn get_class_scope(&self, owner: &Class<'a>) -> Scope<'a> {
        self.class_scopes.iter().find(|(class, _)| ptr::eq(*class, owner)).expect("the class is entered").1.clone()
    }

    /// Returns the module index and the written type arguments of each expression that can create objects of `class`.
    pub fn list_uses(&self, class: &PersistentClass<'a>) -> Vec<(usize, &'a [TSType<'a>])> {
        let mut finder = UseFinder { graph: self.graph, class: class.declaration, module_index: 0, uses: Vec::new() };
        for module in self.graph.list_runtime_modules().filter(|module| !module.is_library) {
            finder.module_index = module.index;
            finder.visit_program(module.program);
        }
        if finder.uses.is_empty() {
            finder.uses.push((0, &[]));
        }
        finder.uses
    }

    /// Returns the union of the arguments with which the application instantiates the type parameter at `index`.
    fn defer_created_types(
        &mut self,
        class: &PersistentClass<'a>,
        use_index: Option<usize>,
        (index, parameter): (usize, &'a TSTypeParameter<'a>),
        scope: &Scope<'a>,
    ) -> GuardId {
        let default = parameter.default.as_ref().filter(|_| !has_generic_constructor(self.graph, class));
        let uses = self.list_uses(class);
        let uses = use_index.map_or(&uses[..], |index| &uses[index..=index]);
        let members = uses.iter().map(|&(module_index, arguments)| match arguments.get(index) {
            Some(argument)
                if uses_type_parameter(&self.graph.modules[module_index], |finder| finder.visit_ts_type(argument)) =>
            {
                self.defer_annotation(parameter.constraint.as_ref(), scope)
            }
            Some(argument) => self.defer_type(argument, &Scope::for_module(module_index)),
            None => self.defer_annotation(default.or(parameter.constraint.as_ref()), scope),
        });
        let union = Guard::Union(members.collect());
        self.add_guard(union)
    }
}

/// Returns whether TypeScript may infer the type arguments of `class` from the arguments of its constructor.
fn has_generic_constructor<'a>(graph: &Graph<'a>, class: &PersistentClass<'a>) -> bool {
    class.lineage.iter().any(|&(index, owner)| {
        let mut constructors = list_methods(owner).filter(|method| method.kind == MethodDefinitionKind::Constructor);
        constructors.any(|method| {
            uses_type_parameter(&graph.modules[index], |finder| finder.visit_formal_parameters(&method.value.params))
        })
    })
}

fn uses_type_parameter<'a>(module: &SourceModule<'a>, visit: impl FnOnce(&mut TypeParameterFinder<'a, '_>)) -> bool {
    let mut finder = TypeParameterFinder { module, is_found: false };
    visit(&mut finder);
    finder.is_found
}

struct TypeParameterFinder<'a, 'b> {
    module: &'b SourceModule<'a>,
    is_found: bool,
}

impl<'a> Visit<'a> for TypeParameterFinder<'a, '_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        self.is_found |= !self.module.is_module_level(identifier);
    }
}

/// Finds the expressions that can create objects of `class`.
struct UseFinder<'a, 'b> {
    graph: &'b Graph<'a>,
    class: &'a Class<'a>,
    module_index: usize,
    /// The module index and the written type arguments of each.
    uses: Vec<(usize, &'a [TSType<'a>])>,
}

impl<'a> UseFinder<'a, '_> {
    fn is_class(&self, expression: &Expression<'a>) -> bool {
        let definition = self.graph.resolve_expression(self.module_index, expression);
        matches!(definition, Some(Definition::Class(_, class)) if ptr::eq(class, self.class))
    }
}

impl<'a> Visit<'a> for UseFinder<'a, '_> {
    fn visit_class(&mut self, class: &Class<'a>) {
        self.visit_class_body(&class.body);
    }

    fn visit_expression(&mut self, expression: &Expression<'a>) {
        match self.alloc(expression) {
            Expression::TSInstantiationExpression(instantiation) if self.is_class(&instantiation.expression) => {
                self.uses.push((self.module_index, &instantiation.type_arguments.params));
            }
            Expression::StaticMemberExpression(member) if self.is_class(&member.object) => {}
            _ if self.is_class(expression) => self.uses.push((self.module_index, &[])),
            _ => walk::walk_expression(self, expression),
        }
    }
}
