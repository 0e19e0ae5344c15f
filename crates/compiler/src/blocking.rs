//! Generates the blocking variant of an async method: a synchronous copy that waits inside the engine instead of
//! suspending, and so needs no promises. The engine's `execution/blocking.rs` explains why the two behave alike.
//!
//! | Operand of `await` | In the variant, without the prefix `__blocking_` |
//! |---|---|
//! | `create(x)`, and likewise `facet` and `revoke` | `awaitCall(void 0, create, x)` |
//! | `a.m(x)` | `awaitCall(value = a, value.m, x)` |
//! | `a?.m(x)` | `(value = a) == null ? awaitValue(void 0) : awaitCall(value, value.m, x)` |
//! | `Promise.all([a.m(x)])` | `awaitAll([submitCall(value = a, value.m, x)])` |
//! | `Promise.all(list.map((a) => a.m(x)))` | Likewise, if `list` is a plain array at run time |
//!
//! A variant is correct whatever these names turn out to be, but it is slower than its original at awaiting anything
//! other than an operation of the engine. So a method with any other `await` gets none.

use oxc::{
    allocator::{Allocator, CloneIn, TakeIn},
    ast::{ast::*, builder::AstBuilder},
    ast_visit::{VisitMut, walk_mut},
    parser::Parser,
    semantic::ScopeFlags,
    span::{GetSpanMut, SourceType, Span},
};

use crate::{
    graph::SourceModule,
    syntax::{SpanEraser, instantiate_template},
};

const NAME_PREFIX: &str = "__blocking_";
/// The exports of the engine's `js/blocking.js`.
const INTRINSICS: [&str; 6] = ["awaitAll", "awaitCall", "awaitValue", "extractVariants", "isPlainArray", "submitCall"];

/// Returns false if the module could capture a generated name, or has a `Promise` of its own.
pub(crate) fn allows_variants(module: &SourceModule) -> bool {
    let scoping = &module.scoping;
    let unresolved_names = scoping.root_unresolved_references().keys().map(|name| name.as_str());
    !scoping.symbol_names().any(|name| name == "Promise")
        && !scoping.symbol_names().chain(unresolved_names).any(|name| name.starts_with(NAME_PREFIX))
}

/// Returns the declaration that a module with variants needs.
pub(crate) fn format_import() -> String {
    let specifiers = INTRINSICS.map(|name| format!("{name} as {NAME_PREFIX}{name}"));
    format!("import {{ {} }} from \"vatline:blocking\";\n", specifiers.join(", "))
}

/// Adds the variants as methods, and a static block that moves them to the engine before other code can see them.
/// Returns whether there is one.
pub(crate) fn add_variants<'a>(allocator: &'a Allocator, class: &mut Class<'a>) -> bool {
    let mut rewriter = AwaitRewriter { allocator, builder: AstBuilder::new(allocator), is_supported: true };
    let methods: Vec<_> = crate::syntax::list_methods(class).filter(|method| !method.r#static).collect();
    let mut variants = Vec::new();
    for (index, method) in methods.iter().enumerate() {
        let Some(name) = method.key.static_name() else { continue };
        let may_replace = |later: &&MethodDefinition| later.computed || later.key.is_specific_static_name(&name);
        if !methods[index + 1..].iter().any(may_replace) {
            variants.extend(rewriter.create_variant(method, &name));
        }
    }
    if variants.is_empty() {
        return false;
    }
    class.body.body.extend(variants);
    let Expression::ClassExpression(mut template) =
        instantiate_template(allocator, "class { static { __blocking_extractVariants(this.prototype); } }", [])
    else {
        unreachable!("the template is a class")
    };
    class.body.body.insert(0, template.body.body.remove(0));
    true
}

/// Returns false if `receiver` is evidently not a reference, a `Counter` or a collection.
fn may_be_host_object(receiver: &Expression) -> bool {
    !matches!(receiver, Expression::ThisExpression(_) | Expression::Super(_)) && !receiver.is_specific_id("Promise")
}

struct AwaitRewriter<'a> {
    allocator: &'a Allocator,
    builder: AstBuilder<'a>,
    /// False once the current method has an `await` without a translation.
    is_supported: bool,
}

impl<'a> AwaitRewriter<'a> {
    fn create_variant(&mut self, method: &MethodDefinition<'a>, name: &str) -> Option<ClassElement<'a>> {
        if !method.value.r#async || method.value.generator || !method.decorators.is_empty() {
            return None;
        }
        let mut variant = method.clone_in(self.allocator);
        let body = variant.value.body.as_mut()?;
        self.is_supported = true;
        self.visit_function_body(body);
        let mut template = Parser::new(self.allocator, "var __blocking_value;", SourceType::mjs()).parse().program;
        SpanEraser.visit_program(&mut template);
        body.statements.insert(0, template.body.remove(0));
        variant.value.r#async = false;
        let name = self.allocator.alloc_str(&format!("#blocking {name}"));
        variant.key = Expression::new_string_literal(Span::default(), name, None, &self.builder).into();
        self.is_supported.then(|| ClassElement::MethodDefinition(oxc::allocator::Box::new_in(variant, &self.builder)))
    }

    /// Replaces the object of `member` with the temporary variable, and returns it.
    fn extract_object(&self, member: &mut StaticMemberExpression<'a>) -> Expression<'a> {
        // A stack trace points to the variable, where that of the original points to the property.
        let variable = Expression::new_identifier(member.property.span, "__blocking_value", &self.builder);
        std::mem::replace(&mut member.object, variable)
    }

    fn translate_operand(&self, operand: &mut Expression<'a>) -> Option<Expression<'a>> {
        match operand.get_inner_expression_mut() {
            Expression::CallExpression(call) if call.callee.is_specific_member_access("Promise", "all") => {
                self.translate_promise_all(call)
            }
            Expression::CallExpression(call) => self.translate_call("__blocking_awaitCall($, $)", call),
            Expression::ChainExpression(chain) => {
                let ChainElement::CallExpression(call) = &mut chain.expression else { return None };
                let Expression::StaticMemberExpression(member) = &mut call.callee else { return None };
                if !std::mem::take(&mut member.optional) {
                    return None;
                }
                let receiver = self.extract_object(member);
                let call = self.translate_call("__blocking_awaitCall($, $)", call)?;
                let template = "((__blocking_value = $) == null ? __blocking_awaitValue(void 0) : $)";
                Some(instantiate_template(self.allocator, template, [receiver, call]))
            }
            _ => None,
        }
    }

    /// Returns a call of the intrinsic in `template` with the receiver, the function and the arguments of `call`.
    fn translate_call(&self, template: &'a str, call: &mut CallExpression<'a>) -> Option<Expression<'a>> {
        let (receiver, name_span) = match &mut call.callee {
            _ if call.optional => return None,
            Expression::Identifier(function) if matches!(function.name.as_str(), "create" | "facet" | "revoke") => {
                (instantiate_template(self.allocator, "void 0", []), function.span)
            }
            Expression::StaticMemberExpression(member) if may_be_host_object(&member.object) => {
                let receiver = self.extract_object(member);
                member.span = member.property.span;
                (instantiate_template(self.allocator, "__blocking_value = $", [receiver]), member.property.span)
            }
            _ => return None,
        };
        let mut translation =
            instantiate_template(self.allocator, template, [receiver, call.callee.take_in(&self.builder)]);
        if let Expression::CallExpression(intrinsic) = &mut translation {
            intrinsic.arguments.extend(call.arguments.drain(..));
            (intrinsic.span, *intrinsic.callee.span_mut()) = (call.span, name_span);
        }
        Some(translation)
    }

    fn translate_element(&self, element: &mut Expression<'a>) -> Option<()> {
        let Expression::CallExpression(call) = element.get_inner_expression_mut() else { return None };
        *element = self.translate_call("__blocking_submitCall($, $)", call)?;
        Some(())
    }

    fn translate_promise_all(&self, call: &mut CallExpression<'a>) -> Option<Expression<'a>> {
        let [argument] = &mut call.arguments[..] else { return None };
        let argument = argument.as_expression_mut()?;
        match argument {
            Expression::ArrayExpression(array) => {
                for element in &mut array.elements {
                    self.translate_element(element.as_expression_mut()?)?;
                }
                Some(instantiate_template(self.allocator, "__blocking_awaitAll($)", [argument.take_in(&self.builder)]))
            }
            Expression::CallExpression(mapping) => {
                let Expression::StaticMemberExpression(member) = &mut mapping.callee else { return None };
                if member.property.name != "map" || member.object.is_super() {
                    return None;
                }
                let list = self.extract_object(member);
                let mut submission = mapping.clone_in(self.allocator);
                let [Argument::ArrowFunctionExpression(callback)] = &mut submission.arguments[..] else { return None };
                if callback.r#async {
                    return None;
                }
                self.translate_element(callback.body.as_expression_mut()?)?;
                let original = oxc::allocator::Box::new_in(call.take_in(&self.builder), &self.builder);
                Some(instantiate_template(
                    self.allocator,
                    "(__blocking_isPlainArray(__blocking_value = $) \
                      ? __blocking_awaitAll($) : __blocking_awaitValue($))",
                    [list, Expression::CallExpression(submission), Expression::CallExpression(original)],
                ))
            }
            _ => None,
        }
    }
}

impl<'a> VisitMut<'a> for AwaitRewriter<'a> {
    fn visit_expression(&mut self, expression: &mut Expression<'a>) {
        let Expression::AwaitExpression(awaiting) = expression else {
            return walk_mut::walk_expression(self, expression);
        };
        let mut nested_awaits = AwaitFinder(false);
        if let Expression::CallExpression(call) = awaiting.argument.get_inner_expression_mut()
            && call.callee.is_specific_member_access("Promise", "all")
            && let [Argument::ArrayExpression(array)] = &mut call.arguments[..]
        {
            // No operation may run between `submitCall` and `awaitAll`.
            nested_awaits.visit_array_expression(array);
        }
        self.visit_expression(&mut awaiting.argument);
        match self.translate_operand(&mut awaiting.argument).filter(|_| !nested_awaits.0) {
            Some(translation) => *expression = translation,
            None => self.is_supported = false,
        }
    }

    fn visit_for_of_statement(&mut self, statement: &mut ForOfStatement<'a>) {
        self.is_supported &= !statement.r#await;
        walk_mut::walk_for_of_statement(self, statement);
    }

    fn visit_variable_declaration(&mut self, declaration: &mut VariableDeclaration<'a>) {
        self.is_supported &= declaration.kind != VariableDeclarationKind::AwaitUsing;
        walk_mut::walk_variable_declaration(self, declaration);
    }

    // An `await` in a nested function belongs to that function.
    fn visit_function(&mut self, _: &mut Function<'a>, _: ScopeFlags) {}

    fn visit_arrow_function_expression(&mut self, _: &mut ArrowFunctionExpression<'a>) {}
}

struct AwaitFinder(bool);

impl VisitMut<'_> for AwaitFinder {
    fn visit_await_expression(&mut self, _: &mut AwaitExpression) {
        self.0 = true;
    }
}
