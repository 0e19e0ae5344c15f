//! Refuses module-level state.
//!
//! A method can run on any node and more than once, so a value that outlives it would make the result depend on where
//! it ran. The engine freezes everything that a top-level name reaches, but freezing cannot protect a variable, a
//! closure's variables or the content of a `Map`. This pass therefore allows only the top-level forms that cannot
//! create them. It also reports visible writes to constants, which would otherwise fail only when they run.

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    span::{GetSpan, Span},
};

use crate::{
    diagnostics::Report,
    graph::{Definition, Graph, MAX_CHAIN_LENGTH, SourceModule},
    libraries::uses_library,
};

const STATE_HELP: &str = "Module-level state cannot change. Store it in a field of a Persistent object.";
const CONSTANT_HELP: &str = "A module-level constant can contain literals, arrays, plain objects, functions and \
    operators. Compute other values inside a function, and store state in a field of a Persistent object.";

/// Global functions that are deterministic and create no hidden state. All of `Math` but `random` is allowed too.
const PURE_FUNCTIONS: &[&str] = &["BigInt", "Boolean", "Number", "String", "Symbol", "parseFloat", "parseInt"];
const PURE_STATIC_METHODS: &[(&str, &[&str])] = &[
    ("Array", &["from", "isArray", "of"]),
    ("Date", &["UTC", "parse"]),
    ("JSON", &["parse", "stringify"]),
    ("Object", &["entries", "freeze", "fromEntries", "keys", "values"]),
    ("String", &["fromCharCode", "fromCodePoint"]),
];
/// Methods of arrays and strings that return a primitive, or an array if the flag is set.
const PURE_METHODS: &[(&str, bool)] = &[
    ("charCodeAt", false),
    ("concat", true),
    ("every", false),
    ("filter", true),
    ("flat", true),
    ("flatMap", true),
    ("includes", false),
    ("indexOf", false),
    ("join", true),
    ("map", true),
    ("padEnd", true),
    ("padStart", true),
    ("reduce", false),
    ("repeat", true),
    ("slice", true),
    ("some", false),
    ("split", true),
    ("toLowerCase", true),
    ("toReversed", true),
    ("toSorted", true),
    ("toUpperCase", true),
    ("trim", true),
];
const MUTATING_ARRAY_METHODS: &[&str] =
    &["copyWithin", "fill", "pop", "push", "reverse", "shift", "sort", "splice", "unshift"];
const MUTATING_OBJECT_FUNCTIONS: &[&str] = &["assign", "defineProperties", "defineProperty", "setPrototypeOf"];
/// Globals of Node.js and browsers that the sandbox lacks.
const UNAVAILABLE_GLOBALS: &[&str] =
    &["Buffer", "eval", "fetch", "process", "require", "setImmediate", "setInterval", "setTimeout"];

/// Checks the modules of the application itself. Returns whether a library has state; see [`crate::libraries`].
pub(crate) fn check_modules(graph: &Graph, report: &mut Report) -> bool {
    let has_state = |module| {
        let mut report = Report::default();
        check_module(graph, module, false, &mut report);
        report.into_result().is_err()
    };
    let has_library_state =
        graph.list_runtime_modules().any(|module| module.is_library) && graph.list_runtime_modules().any(has_state);
    for module in graph.list_runtime_modules().filter(|module| !module.is_library) {
        check_module(graph, module, has_library_state, report);
    }
    has_library_state
}

fn check_module<'a>(graph: &Graph<'a>, module: &SourceModule<'a>, allows_libraries: bool, report: &mut Report) {
    for statement in &module.program.body {
        if let Err(Violation { span, message, help }) =
            (TopLevel { graph, index: module.index, call_depth: 0, allows_libraries }).check_statement(statement)
        {
            report.add_error(&module.file, span, message, help);
        }
    }
    WriteFinder { graph, module, report, allows_libraries, is_static_context: false, is_local_class: false }
        .visit_program(module.program);
}

struct Violation {
    span: Span,
    message: String,
    help: &'static str,
}

fn refuse(span: Span, message: impl Into<String>, help: &'static str) -> Result<(), Violation> {
    Err(Violation { span, message: message.into(), help })
}

/// Checks code that runs while a module loads.
#[derive(Clone, Copy)]
struct TopLevel<'a, 'b> {
    graph: &'b Graph<'a>,
    index: usize,
    /// The number of calls in progress. Inside a call, a new function could capture variables.
    call_depth: usize,
    allows_libraries: bool,
}

impl<'a> TopLevel<'a, '_> {
    fn check_statement(self, statement: &'a Statement<'a>) -> Result<(), Violation> {
        match statement {
            Statement::EmptyStatement(_)
            | Statement::ImportDeclaration(_)
            | Statement::ExportAllDeclaration(_)
            | Statement::ExportFromDeclaration(_)
            | Statement::ExportNamedDeclaration(_) => Ok(()),
            Statement::ExportDeclaration(export) => self.check_declaration(&export.declaration),
            Statement::ExportDefaultDeclaration(export) => match &export.declaration {
                ExportDefaultDeclarationKind::ClassDeclaration(class) => self.check_class(class),
                declaration => declaration.as_expression().map_or(Ok(()), |value| self.check_expression(value)),
            },
            Statement::ExpressionStatement(statement) if self.is_library_operation(&statement.expression) => Ok(()),
            _ => match statement.as_declaration() {
                Some(declaration) => self.check_declaration(declaration),
                None => refuse(
                    statement.span(),
                    "a module can contain only declarations, because a statement could change module-level state",
                    "Move the statement into a method. The root class's constructor runs once, at the first deploy.",
                ),
            },
        }
    }

    fn check_declaration(self, declaration: &'a Declaration<'a>) -> Result<(), Violation> {
        match declaration {
            _ if declaration.declare() => Ok(()),
            Declaration::VariableDeclaration(variables) => variables.declarations.iter().try_for_each(|declarator| {
                if variables.kind != VariableDeclarationKind::Const {
                    let name = self.get_text(declarator.id.span());
                    let message = format!("module-level variable `{name}` is mutable state, expected `const`");
                    return refuse(declarator.id.span(), message, STATE_HELP);
                }
                self.check_pattern(&declarator.id)?;
                self.check_expressions(&declarator.init)
            }),
            Declaration::ClassDeclaration(class) => self.check_class(class),
            Declaration::TSEnumDeclaration(declaration) => {
                self.check_expressions(declaration.body.members.iter().flat_map(|member| &member.initializer))
            }
            Declaration::FunctionDeclaration(_)
            | Declaration::TSTypeAliasDeclaration(_)
            | Declaration::TSInterfaceDeclaration(_) => Ok(()),
            _ => refuse(
                declaration.span(),
                "namespaces and `import =` are not supported",
                "Use an ES module with `import * as name`.",
            ),
        }
    }

    fn check_pattern(self, pattern: &'a BindingPattern<'a>) -> Result<(), Violation> {
        match pattern {
            BindingPattern::BindingIdentifier(_) => Ok(()),
            BindingPattern::AssignmentPattern(pattern) => {
                self.check_pattern(&pattern.left).and_then(|()| self.check_expression(&pattern.right))
            }
            BindingPattern::ArrayPattern(pattern) => {
                let rest = pattern.rest.iter().map(|rest| &rest.argument);
                pattern.elements.iter().flatten().chain(rest).try_for_each(|element| self.check_pattern(element))
            }
            BindingPattern::ObjectPattern(pattern) => pattern.properties.iter().try_for_each(|property| {
                self.check_expressions(property.key.as_expression()).and_then(|()| self.check_pattern(&property.value))
            }),
        }
    }

    fn check_class(self, class: &'a Class<'a>) -> Result<(), Violation> {
        self.check_expressions(class.heritage.iter().map(|heritage| &heritage.expression))?;
        class.body.body.iter().try_for_each(|element| {
            self.check_expressions(element.property_key().and_then(PropertyKey::as_expression))?;
            match element {
                ClassElement::PropertyDefinition(field) if field.r#static => self.check_expressions(&field.value),
                ClassElement::StaticBlock(block) => {
                    refuse(block.span, "a static block could create module-level state", STATE_HELP)
                }
                ClassElement::MethodDefinition(method) if method.r#static && method.kind.is_accessor() => refuse(
                    method.key.span(),
                    "a static accessor could create module-level state",
                    "Use a static method.",
                ),
                _ => Ok(()),
            }
        })
    }

    fn check_expressions(self, expressions: impl IntoIterator<Item = &'a Expression<'a>>) -> Result<(), Violation> {
        expressions.into_iter().try_for_each(|expression| self.check_expression(expression))
    }

    fn check_expression(self, expression: &'a Expression<'a>) -> Result<(), Violation> {
        let expression = expression.get_inner_expression();
        match expression {
            Expression::RegExpLiteral(literal) if literal.regex.flags.intersects(RegExpFlags::G | RegExpFlags::Y) => {
                refuse(
                    literal.span,
                    "a module-level regular expression with the flag g or y has mutable state in lastIndex",
                    "Write the regular expression inside the function that uses it.",
                )
            }
            _ if expression.is_literal() || self.is_library_operation(expression) => Ok(()),
            Expression::Identifier(_) | Expression::ThisExpression(_) => Ok(()),
            Expression::ArrowFunctionExpression(_) | Expression::FunctionExpression(_) if self.call_depth == 0 => {
                Ok(())
            }
            Expression::ClassExpression(class) if self.call_depth == 0 => self.check_class(class),
            Expression::TemplateLiteral(template) => self.check_expressions(&template.expressions),
            Expression::UnaryExpression(unary) if !unary.operator.is_delete() => self.check_expression(&unary.argument),
            Expression::BinaryExpression(binary) => self.check_expressions([&binary.left, &binary.right]),
            Expression::LogicalExpression(logical) => self.check_expressions([&logical.left, &logical.right]),
            Expression::ConditionalExpression(conditional) => {
                self.check_expressions([&conditional.test, &conditional.consequent, &conditional.alternate])
            }
            Expression::StaticMemberExpression(member) => self.check_expression(&member.object),
            Expression::PrivateFieldExpression(member) => self.check_expression(&member.object),
            Expression::ComputedMemberExpression(member) => {
                self.check_expressions([&member.object, &member.expression])
            }
            Expression::ArrayExpression(array) => {
                self.check_expressions(array.elements.iter().filter_map(|element| match element {
                    ArrayExpressionElement::SpreadElement(spread) => Some(&spread.argument),
                    _ => element.as_expression(),
                }))
            }
            Expression::ObjectExpression(object) => object.properties.iter().try_for_each(|property| match property {
                ObjectPropertyKind::SpreadProperty(spread) => self.check_expression(&spread.argument),
                ObjectPropertyKind::ObjectProperty(property) if property.kind != PropertyKind::Init => {
                    refuse(property.key.span(), "an accessor could create module-level state", "Use a method.")
                }
                ObjectPropertyKind::ObjectProperty(property) => {
                    self.check_expressions(property.key.as_expression().into_iter().chain([&property.value]))
                }
            }),
            Expression::CallExpression(call) => self.check_call(call),
            Expression::NewExpression(new) => {
                let message = format!("`new {}` creates mutable module-level state", self.get_text(new.callee.span()));
                refuse(new.span, message, CONSTANT_HELP)
            }
            _ => refuse(expression.span(), "this expression could create module-level state", CONSTANT_HELP),
        }
    }

    /// Returns whether `expression` calls a library, or assigns one of its settings.
    fn is_library_operation(self, expression: &'a Expression<'a>) -> bool {
        let operand = match expression {
            _ if !self.allows_libraries => return false,
            Expression::CallExpression(_) | Expression::TaggedTemplateExpression(_) => Some(expression),
            // A `Map` is the application's own state, whatever it contains.
            Expression::NewExpression(new) => Some(&new.callee),
            Expression::AssignmentExpression(assignment) => {
                assignment.left.as_member_expression().map(MemberExpression::object)
            }
            _ => None,
        };
        operand.is_some_and(|operand| uses_library(self.graph, self.index, operand))
    }

    fn check_call(self, call: &'a CallExpression<'a>) -> Result<(), Violation> {
        let callee = call.callee.get_inner_expression();
        let message = format!("the call of `{}` could create module-level state", self.get_text(callee.span()));
        // A standard function may call its arguments, unless it is `Object.freeze`.
        let may_call_arguments = if self.is_pure_global_function(callee) {
            callee.is_specific_member_access("Array", "from")
                || callee.is_specific_member_access("JSON", "parse")
                || callee.is_specific_member_access("JSON", "stringify")
        } else if let Expression::StaticMemberExpression(member) = callee
            && PURE_METHODS.iter().any(|method| method.0 == member.property.name.as_str())
            && self.is_array_or_string(&member.object)
        {
            self.check_expression(&member.object)?;
            true
        } else if self.is_pure_user_function(callee) {
            false
        } else {
            return refuse(call.span, message, CONSTANT_HELP);
        };
        let callback_index = usize::from(self.is_pure_global_function(callee));
        call.arguments.iter().enumerate().try_for_each(|(index, argument)| {
            let argument = match argument {
                Argument::SpreadElement(_) if may_call_arguments => {
                    return refuse(call.span, message.clone(), CONSTANT_HELP);
                }
                Argument::SpreadElement(spread) => &spread.argument,
                _ => argument.to_expression().get_inner_expression(),
            };
            let is_data =
                self.graph.find_initializer(self.index, argument).1.is_literal() || self.is_array_or_string(argument);
            if !may_call_arguments || index != callback_index || is_data {
                self.check_expression(argument)
            } else if self.is_pure_global_function(argument) || self.is_pure_user_function(argument) {
                Ok(())
            } else {
                refuse(call.span, message.clone(), CONSTANT_HELP)
            }
        })
    }

    fn is_pure_global_function(self, callee: &Expression<'a>) -> bool {
        let get_global_name = |expression| match self.graph.resolve_expression(self.index, expression) {
            Some(Definition::Global(name)) => name,
            _ => "",
        };
        let Expression::StaticMemberExpression(member) = callee else {
            return PURE_FUNCTIONS.contains(&get_global_name(callee));
        };
        match (get_global_name(&member.object), member.property.name.as_str()) {
            ("Math", method) => method != "random",
            (object, method) => PURE_STATIC_METHODS.iter().any(|entry| entry.0 == object && entry.1.contains(&method)),
        }
    }

    /// Returns whether `callee` is a function whose whole body returns an expression that is allowed here.
    fn is_pure_user_function(self, callee: &'a Expression<'a>) -> bool {
        let get_result = |body: &'a FunctionBody<'a>| match body.statements.as_slice() {
            [Statement::ReturnStatement(statement)] => statement.argument.as_ref(),
            _ => None,
        };
        let (index, callee) = self.graph.find_initializer(self.index, callee);
        let (index, parameters, result) = match (self.graph.resolve_expression(index, callee), callee) {
            (Some(Definition::Function(index, function)), _) if !function.r#async && !function.generator => {
                (index, &function.params, function.body.as_deref().and_then(get_result))
            }
            (_, Expression::ArrowFunctionExpression(arrow)) if !arrow.r#async => match &arrow.body {
                ArrowFunctionBody::FunctionBody(body) => (index, &arrow.params, get_result(body)),
                body => (index, &arrow.params, body.as_expression()),
            },
            _ => return false,
        };
        let inner = Self { index, call_depth: self.call_depth + 1, ..self };
        let are_parameters_pure = || {
            parameters.rest.iter().all(|rest| inner.check_pattern(&rest.rest.argument).is_ok())
                && parameters.items.iter().all(|parameter| {
                    inner
                        .check_pattern(&parameter.pattern)
                        .and_then(|()| inner.check_expressions(parameter.initializer.as_deref()))
                        .is_ok()
                })
        };
        inner.call_depth < MAX_CHAIN_LENGTH
            && are_parameters_pure()
            && result.is_some_and(|result| inner.check_expression(result).is_ok())
    }

    /// Returns whether the methods of `value` are certain to be the standard ones.
    fn is_array_or_string(self, value: &'a Expression<'a>) -> bool {
        let (index, value) = self.graph.find_initializer(self.index, value);
        let inner = Self { index, call_depth: self.call_depth + 1, ..self };
        match value {
            Expression::ArrayExpression(_) | Expression::StringLiteral(_) | Expression::TemplateLiteral(_) => true,
            Expression::CallExpression(call) if inner.call_depth < MAX_CHAIN_LENGTH => match &call.callee {
                Expression::StaticMemberExpression(member) => match member.property.name.as_str() {
                    "entries" | "keys" | "values" | "from" | "of" => inner.is_pure_global_function(&call.callee),
                    name => PURE_METHODS.contains(&(name, true)) && inner.is_array_or_string(&member.object),
                },
                _ => false,
            },
            _ => false,
        }
    }

    fn get_text(self, span: Span) -> &'a str {
        span.source_text(self.graph.modules[self.index].file.text)
    }
}

/// Finds writes to module-level names, and constructs that the sandbox lacks.
struct WriteFinder<'a, 'b> {
    graph: &'b Graph<'a>,
    module: &'b SourceModule<'a>,
    report: &'b mut Report,
    allows_libraries: bool,
    /// Whether `this` is a module-level class.
    is_static_context: bool,
    /// Whether the innermost class is inside a function.
    is_local_class: bool,
}

impl<'a> WriteFinder<'a, '_> {
    /// Returns whether `expression` is a module-level name or a chain of properties of one.
    fn is_module_state(&self, expression: &Expression<'a>) -> bool {
        let definition = self.graph.resolve_expression(self.module.index, expression);
        match expression.get_inner_expression() {
            _ if self.allows_libraries
                && definition
                    .and_then(Definition::get_module_index)
                    .is_some_and(|index| self.graph.modules[index].is_library) =>
            {
                false
            }
            Expression::Identifier(identifier) => self.module.is_module_level(identifier),
            Expression::ThisExpression(_) => self.is_static_context,
            other => other.as_member_expression().is_some_and(|member| self.is_module_state(member.object())),
        }
    }

    fn report_write(&mut self, span: Span) {
        let target = span.source_text(self.module.file.text);
        self.report.add_error(
            &self.module.file,
            span,
            format!("`{target}` is module-level state and cannot change"),
            STATE_HELP,
        );
    }

    fn report_unsupported(&mut self, span: Span, construct: &str, help: &str) {
        self.report.add_error(&self.module.file, span, format!("{construct} is not available in an application"), help);
    }
}

impl<'a> Visit<'a> for WriteFinder<'a, '_> {
    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let Some(reference) = identifier.reference_id.get().map(|id| self.module.scoping.get_reference(id)) else {
            return;
        };
        if reference.is_write() && self.module.is_module_level(identifier) {
            self.report_write(identifier.span);
        } else if reference.symbol_id().is_none()
            && reference.is_value()
            && UNAVAILABLE_GLOBALS.contains(&identifier.name.as_str())
        {
            let help = "Methods have no I/O, because they may run more than once. `send(ref, { delayMs })` is a timer.";
            self.report_unsupported(identifier.span, &format!("`{}`", identifier.name), help);
        }
    }

    fn visit_simple_assignment_target(&mut self, target: &SimpleAssignmentTarget<'a>) {
        let member = target
            .get_expression()
            .map_or(target.as_member_expression(), |cast| cast.get_inner_expression().as_member_expression());
        if member.is_some_and(|member| self.is_module_state(member.object())) {
            self.report_write(target.span());
        }
        walk::walk_simple_assignment_target(self, target);
    }

    fn visit_unary_expression(&mut self, unary: &UnaryExpression<'a>) {
        if unary.operator.is_delete() && self.is_module_state(&unary.argument) {
            self.report_write(unary.argument.span());
        }
        walk::walk_unary_expression(self, unary);
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        if let Expression::StaticMemberExpression(member) = &self.alloc(call).callee {
            let method = member.property.name.as_str();
            let first_argument = call.arguments.first().and_then(Argument::as_expression);
            if MUTATING_ARRAY_METHODS.contains(&method)
                && self.is_module_state(&member.object)
                && matches!(
                    self.graph.find_initializer(self.module.index, &member.object).1,
                    Expression::ArrayExpression(_)
                )
            {
                self.report_write(member.object.span());
            } else if MUTATING_OBJECT_FUNCTIONS.contains(&method)
                && member.object.is_specific_id("Object")
                && let Some(target) = first_argument.filter(|target| self.is_module_state(target))
            {
                self.report_write(target.span());
            }
        }
        walk::walk_call_expression(self, call);
    }

    fn visit_class(&mut self, class: &Class<'a>) {
        let scoping = &self.module.scoping;
        let is_local = scoping.scope_ancestors(class.scope_id()).any(|scope| scoping.scope_flags(scope).is_function());
        let was_local = std::mem::replace(&mut self.is_local_class, is_local);
        walk::walk_class(self, class);
        self.is_local_class = was_local;
    }

    fn visit_class_element(&mut self, element: &ClassElement<'a>) {
        let was_static_context =
            std::mem::replace(&mut self.is_static_context, element.r#static() && !self.is_local_class);
        walk::walk_class_element(self, element);
        self.is_static_context = was_static_context;
    }

    fn visit_object_property(&mut self, property: &ObjectProperty<'a>) {
        let was_static_context = self.is_static_context;
        self.is_static_context &= !matches!(property.value, Expression::FunctionExpression(_));
        walk::walk_object_property(self, property);
        self.is_static_context = was_static_context;
    }

    fn visit_import_expression(&mut self, import: &ImportExpression<'a>) {
        self.report_unsupported(import.span, "`import()`", "Use an import declaration.");
    }

    fn visit_import_meta(&mut self, meta: &ImportMeta) {
        self.report_unsupported(meta.span, "`import.meta`", "An application has no files or URLs at run time.");
    }

    fn visit_decorator(&mut self, decorator: &Decorator<'a>) {
        self.report_unsupported(decorator.span, "a decorator", "Call a helper function in the method.");
    }

    fn visit_accessor_property(&mut self, property: &AccessorProperty<'a>) {
        self.report_unsupported(property.key.span(), "an `accessor` field", "Declare an ordinary field.");
    }
}
