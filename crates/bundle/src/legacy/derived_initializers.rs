//! Derives the initializers of a bundle of format 1 or 2 from its JavaScript.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::{GetSpan, SourceType},
};

use super::{Initializer, format_1::list_initializer_sources};
use crate::Bundle;

/// An initializer that uses more constants, or a cycle of them, counts as computed.
const MAX_CONSTANT_COUNT: usize = 64;
/// The names that an [`Initializer::Constant`] can use.
const PREDEFINED_NAMES: [&str; 8] =
    ["Counter", "Infinity", "Map", "NaN", "PersistentList", "PersistentMap", "Set", "undefined"];

/// Returns [`super::Schema::initializers`].
pub(super) fn derive_initializers(bundle: &Bundle) -> BTreeMap<String, BTreeMap<String, Initializer>> {
    let constants: Vec<_> = bundle.modules.iter().map(|module| list_constants(&module.code)).collect();
    let mut classes = BTreeMap::<_, BTreeMap<_, _>>::new();
    for ((class_name, field_name), (module_index, source)) in list_initializer_sources(bundle) {
        let mut binder = ConstantBinder { constants: &constants, constant_count: 0, is_computed: false };
        let source = binder.bind_constants(module_index, &source);
        let initializer = match binder.is_computed {
            true => Initializer::Computed { hash: [0; 8], dependency_hash: [0; 8], used_fields: BTreeSet::new() },
            false => Initializer::Constant(source),
        };
        classes.entry(class_name.to_owned()).or_default().insert(field_name.to_owned(), initializer);
    }
    classes
}

/// Returns the source of the value of each top-level variable in `code`, by name.
fn list_constants(code: &str) -> BTreeMap<String, &str> {
    struct Collector(Vec<(String, oxc::span::Span)>);
    impl<'a> Visit<'a> for Collector {
        fn visit_statement(&mut self, statement: &Statement<'a>) {
            if statement.is_module_declaration() || matches!(statement, Statement::VariableDeclaration(_)) {
                walk::walk_statement(self, statement);
            }
        }

        fn visit_function_body(&mut self, _: &FunctionBody<'a>) {}

        fn visit_class(&mut self, _: &Class<'a>) {}

        fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
            let variable = declarator.id.get_identifier_name().zip(declarator.init.as_ref());
            self.0.extend(variable.map(|(name, value)| (name.to_string(), value.span())));
        }
    }
    let (allocator, mut collector) = (Allocator::default(), Collector(Vec::new()));
    collector.visit_program(&Parser::new(&allocator, code, SourceType::mjs()).parse().program);
    collector.0.into_iter().map(|(name, span)| (name, span.source_text(code))).collect()
}

struct ConstantBinder<'a> {
    /// The result of [`list_constants`] for each module.
    constants: &'a [BTreeMap<String, &'a str>],
    constant_count: usize,
    is_computed: bool,
}

impl ConstantBinder<'_> {
    /// Returns the expression `source` within a definition of each constant that it uses.
    fn bind_constants(&mut self, module_index: usize, source: &str) -> String {
        let (allocator, mut uses) = (Allocator::default(), VariableUses::default());
        match Parser::new(&allocator, source, SourceType::mjs()).parse_expression() {
            Ok(expression) => uses.visit_expression(&expression),
            Err(_) => uses.is_computed = true,
        }
        self.is_computed |= uses.is_computed;
        let mut source = match uses.enum_name {
            Some(name) => format!("(({name}) => ({source}))()"),
            None => source.to_owned(),
        };
        for name in uses.names {
            let definitions =
                self.constants.iter().enumerate().filter_map(|(index, module)| Some((index, *module.get(&name)?)));
            // An imported constant is found if no other module has one with its name.
            let is_local = self.constants[module_index].contains_key(&name);
            let definitions: Vec<_> = definitions.filter(|(index, _)| !is_local || *index == module_index).collect();
            self.constant_count += 1;
            match definitions[..] {
                _ if !is_local && PREDEFINED_NAMES.contains(&&*name) => {}
                [(index, value)] if self.constant_count <= MAX_CONSTANT_COUNT => {
                    source = format!("(({name}) => ({source}))({})", self.bind_constants(index, value));
                }
                _ => self.is_computed = true,
            }
        }
        source
    }
}

#[derive(Default)]
struct VariableUses {
    names: BTreeSet<String>,
    /// Set if the expression is the code of an enum: `function(Fee) { ... }(Fee || {})`.
    enum_name: Option<String>,
    /// Whether the value can depend on more than `names`.
    is_computed: bool,
}

impl<'a> Visit<'a> for VariableUses {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        if self.enum_name.as_deref() != Some(identifier.name.as_str()) {
            self.names.insert(identifier.name.to_string());
        }
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        match (&call.callee, &call.arguments[..]) {
            (callee, [argument]) if callee.is_specific_member_access("Object", "freeze") => {
                return self.visit_argument(argument);
            }
            (Expression::FunctionExpression(_), [Argument::LogicalExpression(argument)]) => {
                self.enum_name = argument.left.get_identifier_reference().map(|identifier| identifier.name.to_string());
            }
            _ => self.is_computed = true,
        }
        walk::walk_call_expression(self, call);
    }

    fn visit_this_expression(&mut self, _: &ThisExpression) {
        self.is_computed = true;
    }

    fn visit_template_element(&mut self, element: &TemplateElement<'a>) {
        // `list_initializer_sources` has replaced each line break in a template with a space.
        self.is_computed |= element.value.raw.contains(' ');
    }
}
