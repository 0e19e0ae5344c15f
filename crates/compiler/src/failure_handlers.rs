//! Warns of code that seems to handle the failure of a call through a reference. No handler ever sees one.
//!
//! The compiler knows no types, so it recognizes such a call by the name of its method. A `catch` can also be meant for
//! other statements. So these are warnings, and the engine's abort is what keeps the result right.
//!
//! From a handler, the search follows the variables, functions and methods of `this` in the same module.

use std::collections::{BTreeMap, BTreeSet};

use oxc::{
    ast::ast::*,
    ast_visit::{Visit, walk},
    semantic::{ScopeFlags, SymbolId},
    span::{GetSpan, Span},
};

use crate::{
    diagnostics::{Diagnostic, Report},
    graph::{Definition, Graph, SourceModule},
    syntax::list_fields,
};

const HELP: &str = "To undo only this call and continue, write `const outcome = await tryCall(ref).method(...)`, and \
    test `outcome.ok`.";

pub(crate) fn find_ineffective_handlers(graph: &Graph, classes: &[vatline_bundle::Class]) -> Vec<Diagnostic> {
    let method_names = &classes.iter().flat_map(|class| &class.methods).map(|method| method.name.as_str()).collect();
    let mut report = Report::default();
    for module in graph.list_runtime_modules().filter(|module| !module.file.is_in_package()) {
        let (report, mut declarations) = (&mut report, Declarations::default());
        declarations.visit_program(module.program);
        HandlerChecker {
            graph,
            module,
            report,
            method_names,
            declarations,
            visited: BTreeSet::new(),
            class: None,
            is_in_try: false,
            is_in_initializer: false,
            handler: None,
        }
        .visit_program(module.program);
    }
    report.into_result().err().map_or(Vec::new(), |warnings| warnings.diagnostics)
}

#[derive(Default)]
struct Declarations<'a> {
    initializers: BTreeMap<SymbolId, &'a Expression<'a>>,
    functions: BTreeMap<SymbolId, &'a Function<'a>>,
}

impl<'a> Visit<'a> for Declarations<'a> {
    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let declarator = self.alloc(declarator);
        let symbol = declarator.id.get_binding_identifier().map(BindingIdentifier::symbol_id);
        self.initializers.extend(symbol.zip(declarator.init.as_ref()));
        walk::walk_variable_declarator(self, declarator);
    }

    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        let function = self.alloc(function);
        self.functions.extend(function.id.as_ref().and_then(|id| Some((id.symbol_id.get()?, function))));
        walk::walk_function(self, function, flags);
    }
}

struct HandlerChecker<'a, 'b> {
    graph: &'b Graph<'a>,
    module: &'b SourceModule<'a>,
    report: &'b mut Report,
    /// The callable methods of all classes.
    method_names: &'b BTreeSet<&'b str>,
    declarations: Declarations<'a>,
    /// The declarations that have been followed.
    visited: BTreeSet<Span>,
    class: Option<&'a Class<'a>>,
    /// Whether a `catch` clause of the current function covers the visited node.
    is_in_try: bool,
    /// Whether the visited node computes a variable that the handler covers. Its own `await`s are outside the handler.
    is_in_initializer: bool,
    /// The construct that would handle a rejection of the visited expression.
    handler: Option<&'static str>,
}

impl<'a> HandlerChecker<'a, '_> {
    fn visit_within(&mut self, is_in_try: bool, handler: Option<&'static str>, visit: impl FnOnce(&mut Self)) {
        let outer = (self.is_in_try, self.handler);
        (self.is_in_try, self.handler) = (is_in_try, handler);
        visit(self);
        (self.is_in_try, self.handler) = outer;
    }

    /// Visits a function whose rejection would reach the handler.
    fn follow_function(&mut self, function: &'a Function<'a>) {
        if let Some(body) = function.body.as_ref().filter(|body| self.visited.insert(body.span)) {
            self.visit_within(true, None, |checker| checker.visit_function_body(body));
        }
    }

    fn visit_with_initializer_flag(&mut self, is_in_initializer: bool, visit: impl FnOnce(&mut Self)) {
        let outer = std::mem::replace(&mut self.is_in_initializer, is_in_initializer);
        visit(self);
        self.is_in_initializer = outer;
    }

    /// Returns the method if `callee` has the form `this.method`.
    fn find_own_method(&self, callee: &Expression<'a>) -> Option<&'a Function<'a>> {
        let (object, name) = match callee.get_inner_expression() {
            Expression::StaticMemberExpression(member) => (&member.object, member.property.name),
            Expression::PrivateFieldExpression(member) => (&member.object, member.field.name),
            _ => return None,
        };
        let class = self.class.filter(|_| matches!(object, Expression::ThisExpression(_)))?;
        class.body.body.iter().rev().find_map(|element| match element {
            ClassElement::MethodDefinition(method) if method.key.name().as_deref() == Some(name.as_str()) => {
                Some(&*method.value)
            }
            _ => None,
        })
    }

    fn may_be_reference(&self, receiver: &'a Expression<'a>) -> bool {
        let resolve = |expression| self.graph.resolve_expression(self.module.index, expression);
        match receiver.get_inner_expression() {
            Expression::ThisExpression(_) | Expression::Super(_) | Expression::NewExpression(_) => false,
            Expression::CallExpression(call) => {
                !matches!(resolve(&call.callee), Some(Definition::Runtime("send" | "sendLater" | "tryCall")))
            }
            Expression::StaticMemberExpression(member) if matches!(member.object, Expression::ThisExpression(_)) => {
                !self.class.into_iter().flat_map(list_fields).any(|field| {
                    field.key.is_specific_static_name(&member.property.name)
                        && matches!(field.value, Some(Expression::NewExpression(_)))
                })
            }
            receiver => !matches!(resolve(receiver), Some(Definition::Class(..) | Definition::Global(_))),
        }
    }
}

impl<'a> Visit<'a> for HandlerChecker<'a, '_> {
    fn visit_class(&mut self, class: &Class<'a>) {
        let outer_class = self.class.replace(self.alloc(class));
        walk::walk_class(self, class);
        self.class = outer_class;
    }

    fn visit_function(&mut self, function: &Function<'a>, flags: ScopeFlags) {
        self.visit_within(false, self.handler, |checker| walk::walk_function(checker, function, flags));
    }

    fn visit_function_body(&mut self, body: &FunctionBody<'a>) {
        self.visit_with_initializer_flag(false, |checker| walk::walk_function_body(checker, body));
    }

    fn visit_arrow_function_expression(&mut self, arrow: &ArrowFunctionExpression<'a>) {
        self.visit_with_initializer_flag(false, |checker| walk::walk_arrow_function_expression(checker, arrow));
    }

    fn visit_identifier_reference(&mut self, identifier: &IdentifierReference<'a>) {
        let symbol = identifier.reference_id.get().and_then(|id| self.module.scoping.get_reference(id).symbol_id());
        let Some(symbol) = symbol.filter(|_| self.handler.is_some()) else { return };
        if let Some(&function) = self.declarations.functions.get(&symbol) {
            self.follow_function(function);
        } else if let Some(&initializer) = self.declarations.initializers.get(&symbol)
            && self.visited.insert(initializer.span())
        {
            self.visit_with_initializer_flag(true, |checker| checker.visit_expression(initializer));
        }
    }

    fn visit_try_statement(&mut self, statement: &TryStatement<'a>) {
        let is_in_try = self.is_in_try || statement.handler.is_some();
        self.visit_within(is_in_try, self.handler, |checker| checker.visit_block_statement(&statement.block));
        statement.handler.iter().for_each(|clause| self.visit_catch_clause(clause));
        statement.finalizer.iter().for_each(|block| self.visit_block_statement(block));
    }

    fn visit_await_expression(&mut self, awaiting: &AwaitExpression<'a>) {
        if self.is_in_initializer {
            return;
        }
        let handler = if self.is_in_try { Some("catch") } else { self.handler };
        self.visit_within(self.is_in_try, handler, |checker| checker.visit_expression(&awaiting.argument));
    }

    fn visit_call_expression(&mut self, call: &CallExpression<'a>) {
        let call = self.alloc(call);
        if let Some(method) = self.handler.and_then(|_| self.find_own_method(&call.callee)) {
            self.follow_function(method);
        }
        let Expression::StaticMemberExpression(member) = call.callee.get_inner_expression() else {
            return walk::walk_call_expression(self, call);
        };
        let (name, is_combinator) = (member.property.name.as_str(), member.object.is_specific_id("Promise"));
        if let Some(handler) = self.handler
            && self.method_names.contains(name)
            && self.may_be_reference(&member.object)
        {
            let message =
                format!("a failure of `{name}` through a reference aborts the transaction: `{handler}` never sees it");
            self.report.add_error(&self.module.file, member.property.span, message, HELP);
        }
        let (receiver_handler, argument_handler) = match name {
            "allSettled" if is_combinator => (None, Some("Promise.allSettled")),
            "any" if is_combinator => (None, Some("Promise.any")),
            "catch" => (Some("catch"), self.handler),
            "then" if call.arguments.len() > 1 => (Some("then"), self.handler),
            _ => (self.handler, self.handler),
        };
        self.visit_within(self.is_in_try, receiver_handler, |checker| checker.visit_expression(&member.object));
        self.visit_within(self.is_in_try, argument_handler, |checker| checker.visit_arguments(&call.arguments));
    }
}

#[cfg(test)]
mod tests {
    use crate::{compile_application, sources::MemorySources};

    fn list_warnings(body: &str) -> Vec<String> {
        let source = format!(
            "import {{ Persistent, PersistentMap, tryCall }} from 'vatline';
             export default class Root extends Persistent {{
               entries = new PersistentMap<string, number>();
               pay() {{}} get() {{}} all() {{}}
               async run(peer: any, peers: any[]) {{ {body} }} async #charge(peer: any) {{ await peer.pay(); }}
             }}"
        );
        let mut warnings = Vec::new();
        compile_application(&mut MemorySources::new(&[("app.ts", &source)]).unwrap(), false, &mut warnings).unwrap();
        warnings.into_iter().map(|warning| warning.rendered).collect()
    }

    #[test]
    fn handler_around_a_call_gets_a_warning() {
        for body in [
            "try { await peer.pay(); } catch {}",
            "try { await Promise.all(peers.map((other) => other?.pay())); } catch {}",
            "await Promise.allSettled(peers.map(async (other) => { await other.pay(); }));",
            "await Promise.any([peer.pay()]);",
            "const payment = peer.pay(); try { await payment; await payment; } catch {}",
            "const payments = peers.map(async (other) => { await other.pay(); }); await Promise.allSettled(payments);",
            "const payments = peers.map(async (other) => await other.pay()); await Promise.allSettled(payments);",
            "try { await retry(); } catch {} async function retry() { await peer.pay(); await retry(); }",
            "try { await this.#charge(peer); } catch {}",
            "await peer.pay().then(String).catch(() => 0);",
            "await peer.pay().then(String, String);",
        ] {
            let warnings = list_warnings(body);
            assert!(
                matches!(&warnings[..], [text] if text.starts_with("app.ts:5: ") && text.contains("tryCall")),
                "body={body}"
            );
        }
    }

    #[test]
    fn other_handlers_get_none() {
        for body in [
            "try { await peer.pay(); } finally {}",
            "try { JSON.parse(''); } catch { await peer.pay(); }",
            "try { await this.pay(); await this.entries.get('a'); await Promise.all([]); } catch {}",
            "await Promise.allSettled([tryCall(peer).pay()]);",
            "const price = 1 + await peer.pay(); try { await Promise.resolve(price); } catch {}",
        ] {
            assert_eq!(list_warnings(body), Vec::<String>::new(), "body={body}");
        }
    }
}
