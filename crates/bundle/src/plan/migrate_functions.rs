//! Finds the functions and methods in the JavaScript of a bundle, and those that a call in a `migrate` can reach.

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::{GetSpan, SourceType},
    syntax::scope::ScopeFlags,
};

use crate::{Bundle, Module};

/// A top-level function, or a method. Its `class_name` is empty unless it is an instance method.
pub(super) struct NamedFunction<'a> {
    pub module: &'a Module,
    pub class_name: &'a str,
    /// That of a private method starts with `#`.
    pub name: String,
    pub parameters: &'a FormalParameters<'a>,
    pub statements: &'a [Statement<'a>],
    is_persistent_method: bool,
}

/// A call that passes `fromVersion`.
pub(super) struct VersionCall {
    pub name: String,
    /// `this` or `super` is `"this"`. It is empty unless the receiver is one of them or a variable.
    pub receiver: String,
    pub argument_index: usize,
}

struct Import<'a> {
    importer: &'a str,
    local_name: &'a str,
    module_name: &'a str,
    /// `None` for a namespace.
    imported_name: Option<&'a str>,
}

#[derive(Default)]
pub(super) struct FunctionTable<'a> {
    pub functions: Vec<NamedFunction<'a>>,
    imports: Vec<Import<'a>>,
    /// The name of each persistent class that declares `static version`, with the code of its initializer.
    version_initializers: Vec<(&'a str, &'a str)>,
}

impl<'a> FunctionTable<'a> {
    /// Omits the modules of packages that declare no persistent class.
    pub fn parse_bundle(allocator: &'a Allocator, bundle: &'a Bundle) -> Self {
        let mut table = Self::default();
        for (index, module) in bundle.modules.iter().enumerate() {
            let classes = bundle.classes.iter().filter(|class| class.module_index as usize == index);
            let class_names = Vec::from_iter(classes.map(|class| &*class.name));
            if !class_names.is_empty() || !module.name.contains("node_modules/") {
                let program = Parser::new(allocator, &module.code, SourceType::mjs()).parse().program;
                FunctionCollector { table: &mut table, module, class_names, class_name: "" }.visit_program(&program);
            }
        }
        table
    }

    pub fn find_migrate(&self, class_name: &str) -> Option<&NamedFunction<'a>> {
        self.functions.iter().find(|function| function.name == "migrate" && function.is_method_of(&[class_name]))
    }

    /// Returns the initializer of `static version` of the first class in `lineage` that has one.
    pub fn find_version_initializer(&self, lineage: &[&str]) -> Option<&'a str> {
        let find_initializer = |name| self.version_initializers.iter().find(|(other, _)| other == name);
        lineage.iter().find_map(find_initializer).map(|&(_, code)| code)
    }

    /// Returns the indexes of the functions that `call` in `caller` can reach, for an object with the classes `lineage`.
    pub fn list_callees(&self, caller: &NamedFunction, call: &VersionCall, lineage: &[&str]) -> Vec<usize> {
        let is_own_method = |function: &NamedFunction| function.name == call.name && function.is_method_of(lineage);
        let has_own_method = self.functions.iter().any(is_own_method);
        let is_own_call = call.receiver == "this" && caller.is_persistent_method;
        let imported = self.imports.iter().filter(|import| import.importer == caller.module.name).find_map(|import| {
            let local_name = if import.imported_name.is_some() { &call.name } else { &call.receiver };
            (import.local_name == local_name).then(|| (import.module_name, import.imported_name.unwrap_or(&call.name)))
        });
        let is_callee = |function: &NamedFunction| {
            let is_local = function.module.name == caller.module.name && function.name == call.name;
            if call.name.starts_with('#') {
                return is_local && (function.class_name == caller.class_name || caller.class_name.is_empty());
            }
            let is_function = function.class_name.is_empty();
            let is_imported = is_function && imported == Some((&function.module.name, &function.name));
            is_own_method(function) || (!is_own_call && (is_imported || (is_local && (is_function || !has_own_method))))
        };
        (0..self.functions.len()).filter(|&index| is_callee(&self.functions[index])).collect()
    }
}

impl NamedFunction<'_> {
    fn is_method_of(&self, class_names: &[&str]) -> bool {
        self.is_persistent_method && class_names.contains(&self.class_name)
    }
}

impl VersionCall {
    pub fn new(call: &CallExpression, parameter_name: &str) -> Option<Self> {
        let mut values = call.arguments.iter().map(Argument::as_expression);
        let argument_index =
            values.position(|value| value.is_some_and(|value| value.is_specific_id(parameter_name)))?;
        let name = match &call.callee {
            Expression::PrivateFieldExpression(access) => format!("#{}", access.field.name),
            _ => call.callee_name()?.into(),
        };
        let receiver = match call.callee.as_member_expression().map(MemberExpression::object) {
            Some(Expression::ThisExpression(_) | Expression::Super(_)) => "this",
            Some(Expression::Identifier(variable)) => variable.name.as_str(),
            _ => "",
        };
        Some(Self { name, receiver: receiver.into(), argument_index })
    }
}

struct FunctionCollector<'a, 'b> {
    table: &'b mut FunctionTable<'a>,
    module: &'a Module,
    /// The persistent classes of `module`.
    class_names: Vec<&'a str>,
    class_name: &'a str,
}

impl<'a> FunctionCollector<'a, '_> {
    fn add_function(
        &mut self,
        name: Option<String>,
        parameters: &FormalParameters<'a>,
        body: Option<&FunctionBody<'a>>,
    ) {
        let Some((name, body)) = name.zip(body) else { return };
        let (parameters, statements) = (self.alloc(parameters), &self.alloc(body).statements[..]);
        let (module, class_name) = (self.module, self.class_name);
        let is_persistent_method = self.class_names.contains(&class_name);
        self.table.functions.push(NamedFunction {
            module,
            class_name,
            name,
            parameters,
            statements,
            is_persistent_method,
        });
    }
}

impl<'a> Visit<'a> for FunctionCollector<'a, '_> {
    fn visit_function_body(&mut self, _: &FunctionBody<'a>) {}

    fn visit_import_declaration(&mut self, import: &ImportDeclaration<'a>) {
        for specifier in import.specifiers.iter().flatten() {
            let imported_name = match specifier {
                ImportDeclarationSpecifier::ImportSpecifier(specifier) => Some(specifier.imported.name().as_str()),
                ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => Some(specifier.local().name.as_str()),
                ImportDeclarationSpecifier::ImportNamespaceSpecifier(_) => None,
            };
            let (local_name, module_name) = (specifier.local().name.as_str(), import.source.value.as_str());
            self.table.imports.push(Import { importer: &self.module.name, local_name, module_name, imported_name });
        }
    }

    fn visit_function(&mut self, function: &Function<'a>, _: ScopeFlags) {
        self.add_function(function.name().map(|name| name.to_string()), &function.params, function.body.as_deref());
    }

    fn visit_variable_declarator(&mut self, declarator: &VariableDeclarator<'a>) {
        let name = declarator.id.get_identifier_name().map(|name| name.to_string());
        match &declarator.init {
            Some(Expression::ArrowFunctionExpression(arrow)) => {
                self.add_function(name, &arrow.params, arrow.get_function_body())
            }
            _ => walk::walk_variable_declarator(self, declarator),
        }
    }

    fn visit_class(&mut self, class: &Class<'a>) {
        let Some(class_name) = class.id.as_ref().map(|id| id.name.as_str()) else { return };
        for element in &class.body.body {
            match element {
                ClassElement::MethodDefinition(method) => {
                    self.class_name = if method.r#static { "" } else { class_name };
                    let prefix = if method.key.is_private_identifier() { "#" } else { "" };
                    let name = method.key.name().map(|name| format!("{prefix}{name}"));
                    self.add_function(name, &method.value.params, method.value.body.as_deref());
                }
                ClassElement::PropertyDefinition(field)
                    if field.r#static
                        && field.key.is_specific_static_name("version")
                        && self.class_names.contains(&class_name) =>
                {
                    let code = field.value.as_ref().map(|value| value.span().source_text(&self.module.code));
                    self.table.version_initializers.extend(code.map(|code| (class_name, code)));
                }
                _ => {}
            }
        }
        self.class_name = "";
    }
}
