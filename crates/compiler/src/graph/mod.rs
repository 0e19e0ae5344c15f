//! The parsed modules of an application, and the resolution of top-level names across them.

mod module;

use std::collections::{BTreeMap, BTreeSet};

use oxc::{allocator::Allocator, ast::ast::*, semantic::SemanticBuilder};
use vatline_bundle::{JOB_FUNCTIONS_MODULE, JOBS_MODULE_NAME, RUNTIME_EXPORTS, RUNTIME_MODULE};

use self::module::{API_MODULE_NAME, Binding, EMBEDDED_MODULES, is_package_path};
pub(crate) use self::module::{Definition, Meaning, SourceFile, SourceModule};
use crate::{CompileError, TEST_MODULE, diagnostics::Report, sources::Sources, syntax::list_fields};

/// The length of a chain of aliases, parent classes or re-exports beyond which it is taken to be a cycle.
pub(crate) const MAX_CHAIN_LENGTH: usize = 100;

/// The types of "vatline" that describe references, proxies or functions. Its other types are plain data, and resolve to their declarations.
const INTRINSIC_TYPES: &[&str] = &["Job", "Ref", "RemoteMethod", "Sender", "TimerSender", "TriedRef", "WatchedRef"];

/// The modules and export names that one resolution has visited, so that circular re-exports terminate.
type VisitedExports<'a> = BTreeSet<(usize, &'a str)>;

pub(crate) struct Graph<'a> {
    /// The first is the entry module, and the last is [`API_MODULE_NAME`].
    pub modules: Vec<SourceModule<'a>>,
}

impl<'a> Graph<'a> {
    /// Parses the entry module and all that it imports, except `runtime_specifiers`.
    pub fn load(
        allocator: &'a Allocator,
        sources: &mut dyn Sources,
        runtime_specifiers: &[&str],
        mut adds_jobs: bool,
    ) -> Result<Self, CompileError> {
        // An error matters only in a module that has code, which is known once all are loaded.
        let (mut reports, mut syntax_report) = (Vec::new(), Report::default());
        let mut names = vec![sources.get_entry_name()];
        let mut modules = Vec::new();
        // The modules from `first_import_type_index` on are reached only through an `import("...")` in a type.
        let (mut first_import_type_index, mut scanned_count) = (usize::MAX, 0);
        while let Some(name) = names.get(modules.len()) {
            let mut report = Report::default();
            let file = SourceFile::read(allocator, sources, name).unwrap_or_else(|error| {
                report.append(error.into());
                SourceFile::new_empty(name)
            });
            let parsed = file.parse(allocator);
            let program = &*allocator.alloc(parsed.program);
            let analyzed =
                SemanticBuilder::new_compiler().with_check_syntax_error(true).with_enum_eval(true).build(program);
            let has_code = !file.source_type.is_typescript_definition();
            if has_code {
                report.add_diagnostics(
                    &file,
                    parsed.diagnostics.into_vec().into_iter().chain(analyzed.diagnostics.into_vec()),
                );
            }
            if !file.is_in_package() && modules.len() < first_import_type_index && !program.source_text.is_empty() {
                // A syntax error could hide a persistent class.
                syntax_report.append(std::mem::take(&mut report));
            }

            let mut find_module_index = |name: String| add_module_name(&mut names, name);
            let (mut dependencies, mut type_dependencies) = (BTreeMap::new(), BTreeMap::new());
            for (source, kind) in program.body.iter().filter_map(get_import_source) {
                let specifier = source.value.as_str();
                let meaning = if has_code && kind.is_value() { Meaning::Value } else { Meaning::Type };
                if runtime_specifiers.contains(&specifier)
                    || (specifier == JOB_FUNCTIONS_MODULE && file.is_embedded())
                    || (meaning == Meaning::Type && dependencies.contains_key(specifier))
                {
                    continue;
                }
                if let Some((_, name, _)) = EMBEDDED_MODULES.into_iter().find(|module| module.0 == Some(specifier)) {
                    dependencies.insert(specifier, find_module_index(name.into()));
                    continue;
                }
                match sources.resolve_import(&file.name, specifier, meaning) {
                    Ok(name) => {
                        if name.ends_with("js")
                            && let Ok(name) = sources.resolve_import(&file.name, specifier, Meaning::Type)
                        {
                            type_dependencies.insert(specifier, find_module_index(name));
                        }
                        dependencies.insert(specifier, find_module_index(name));
                    }
                    // No file stands for the types of a Node.js module.
                    Err(_) if !has_code || (meaning == Meaning::Type && specifier.starts_with("node:")) => {}
                    Err(reason) => report.add_error(
                        &file,
                        source.span,
                        format!("cannot resolve the import {specifier:?}: {reason}"),
                        "Import a relative path or an installed ES module. Node.js modules are not available.",
                    ),
                }
            }
            let mut module = SourceModule {
                index: modules.len(),
                file,
                program,
                scoping: analyzed.semantic.into_scoping(),
                has_code: false,
                is_library: false,
                destructurings: Vec::new(),
                statements: program.body.iter().filter(|item| has_effect(item)).collect(),
                dependencies,
                type_dependencies,
                import_type_dependencies: BTreeMap::new(),
                bindings: BTreeMap::new(),
                exports: BTreeMap::new(),
                star_exports: Vec::new(),
                imported_names: Vec::new(),
            };
            program.body.iter().for_each(|statement| module.bind_statement(statement));
            modules.push(module);
            reports.push(report);
            // The order of the application's own modules and classes does not depend on it.
            if names.len() == modules.len() && std::mem::take(&mut adds_jobs) {
                names.push(JOBS_MODULE_NAME.into());
            }
            if names.len() == modules.len() {
                first_import_type_index = first_import_type_index.min(modules.len());
                for module in modules[scanned_count..].iter_mut().filter(|module| !module.file.is_in_package()) {
                    for specifier in module.list_import_types() {
                        let name = sources.resolve_import(&module.file.name, specifier, Meaning::Type).ok();
                        if let Some(name) =
                            name.filter(|name| !is_package_path(name) && !specifier.starts_with(RUNTIME_MODULE))
                        {
                            module.import_type_dependencies.insert(specifier, add_module_name(&mut names, name));
                        }
                    }
                }
                scanned_count = modules.len();
            }
            if names.len() == modules.len() && names.last().is_some_and(|name| name != API_MODULE_NAME) {
                names.push(API_MODULE_NAME.into());
            }
        }
        let mut graph = Self { modules };
        graph.mark_code(first_import_type_index);
        let mut report = syntax_report;
        reports
            .into_iter()
            .zip(&graph.modules)
            .filter(|(_, module)| module.has_code)
            .for_each(|(errors, _)| report.append(errors));
        report.into_result()?;
        graph.check_imported_names()?;
        Ok(graph)
    }

    /// Marks the entry module, those with persistent classes, and what they import as values. A class that is only
    /// mentioned as a type can still have stored objects, if it is in the first `imported_module_count` modules.
    fn mark_code(&mut self, imported_module_count: usize) {
        let has_class = |module: &&SourceModule<'a>| {
            module.list_definitions().any(|(_, definition)| matches!(definition, Definition::Class(index, class) if self.is_persistent(index, class)))
        };
        let mut pending_indexes: Vec<usize> = self.modules[..imported_module_count]
            .iter()
            .filter(has_class)
            .map(|module| module.index)
            .chain([0])
            .collect();
        let linked_indexes = self.find_linked_scripts();
        for module in &mut self.modules {
            module.is_library = (module.file.is_in_package()
                || module.file.name == API_MODULE_NAME
                || linked_indexes.contains(&module.index))
                && !pending_indexes.contains(&module.index);
        }
        while let Some(index) = pending_indexes.pop() {
            let module = &mut self.modules[index];
            if !module.file.source_type.is_typescript_definition() && !std::mem::replace(&mut module.has_code, true) {
                pending_indexes
                    .extend(module.list_value_imports().filter_map(|specifier| module.dependencies.get(specifier)));
            }
        }
    }

    /// Returns the JavaScript modules that are reached through the name of a package. A workspace links to its packages, so their
    /// paths are outside `node_modules`.
    fn find_linked_scripts(&self) -> BTreeSet<usize> {
        let imports = self.modules.iter().flat_map(|module| &module.dependencies);
        let package_imports = imports.filter(|(specifier, _)| !specifier.starts_with(['.', '/', '#']));
        let (mut pending_indexes, mut indexes) =
            (Vec::from_iter(package_imports.map(|(_, &index)| index)), BTreeSet::new());
        while let Some(index) = pending_indexes.pop() {
            if self.modules[index].file.name.ends_with("js") && indexes.insert(index) {
                pending_indexes.extend(self.modules[index].dependencies.values());
            }
        }
        indexes
    }

    pub fn list_runtime_modules(&self) -> impl Iterator<Item = &SourceModule<'a>> {
        self.modules.iter().filter(|module| module.has_code)
    }

    fn check_imported_names(&self) -> Result<(), CompileError> {
        let mut report = Report::default();
        for module in self.list_runtime_modules() {
            for &(specifier, name, span) in &module.imported_names {
                let exists = match module.dependencies.get(specifier) {
                    Some(_) => {
                        let meanings: &[Meaning] = if module.is_used_as_value(span) {
                            &[Meaning::Value]
                        } else {
                            &[Meaning::Value, Meaning::Type]
                        };
                        let binding = Binding::Imported { specifier, name: Some(name) };
                        meanings.iter().any(|meaning| {
                            self.resolve_binding(module.index, binding, *meaning, &mut VisitedExports::new()).is_some()
                        })
                    }
                    // The runtime's types are not listed here, and an import that is only used as a type is removed.
                    None => {
                        specifier != RUNTIME_MODULE || RUNTIME_EXPORTS.contains(&name) || !module.is_used_as_value(span)
                    }
                };
                if !exists {
                    let message = format!("the module {specifier:?} has no export named {name:?}");
                    report.add_error(&module.file, span, message, "Check the spelling, and that it is an ES module.");
                }
            }
        }
        report.into_result()
    }

    /// Resolves a top-level name of the module at `index`.
    pub fn resolve_name(&self, index: usize, name: &'a str, meaning: Meaning) -> Option<Definition<'a>> {
        self.resolve_binding(index, Binding::Local(name), meaning, &mut VisitedExports::new())
    }

    pub fn resolve_export(&self, index: usize, name: &'a str, meaning: Meaning) -> Option<Definition<'a>> {
        self.search_exports(index, name, meaning, &mut VisitedExports::new())
    }

    /// Returns whether a top-level name of the module at `index` denotes a value of the module at `source_index`.
    pub fn imports_value(&self, index: usize, source_index: usize) -> bool {
        let mut definitions =
            self.modules[index].bindings.keys().filter_map(|name| self.resolve_name(index, name, Meaning::Value));
        definitions.any(|definition| definition.get_module_index() == Some(source_index))
    }

    /// Returns whether a `declare module` of the application can extend the interface `name` of the module at `index`.
    pub fn is_augmented(&self, index: usize, name: &str) -> bool {
        let modules = self.modules.iter().filter(|module| !module.is_library);
        let mut specifiers = modules.flat_map(|module| module.list_augmented_modules(name));
        specifiers.any(|specifier| specifier.starts_with('.') != self.modules[index].is_library)
    }

    /// Returns the values that the module at `index` exports, by name.
    pub fn list_exports(&self, index: usize) -> BTreeMap<&'a str, Definition<'a>> {
        let (mut pending_indexes, mut indexes) = (vec![index], BTreeSet::new());
        while let Some(module) = pending_indexes.pop().map(|index| &self.modules[index]) {
            if indexes.insert(module.index) {
                pending_indexes
                    .extend(module.star_exports.iter().filter_map(|specifier| module.dependencies.get(specifier)));
            }
        }
        let names = indexes.into_iter().flat_map(|index| self.modules[index].exports.keys());
        names.filter_map(|&name| Some((name, self.resolve_export(index, name, Meaning::Value)?))).collect()
    }

    /// Resolves `name` or `namespace.name` in an expression. Returns `None` for a local variable.
    pub fn resolve_expression(&self, index: usize, expression: &Expression<'a>) -> Option<Definition<'a>> {
        match expression.get_inner_expression() {
            Expression::Identifier(identifier) if self.modules[index].is_module_level(identifier) => {
                self.resolve_name(index, identifier.name.as_str(), Meaning::Value)
            }
            Expression::StaticMemberExpression(member) => {
                let namespace = self.resolve_expression(index, &member.object)?;
                self.resolve_member(namespace, member.property.name.as_str(), Meaning::Value)
            }
            _ => None,
        }
    }

    /// Resolves `name` or `namespace.name` in a type. Returns `None` for a type parameter or a local type.
    pub fn resolve_type_name(&self, index: usize, name: &TSTypeName<'a>, meaning: Meaning) -> Option<Definition<'a>> {
        match name {
            TSTypeName::IdentifierReference(identifier) if self.modules[index].is_module_level(identifier) => {
                self.resolve_name(index, identifier.name.as_str(), meaning)
            }
            TSTypeName::QualifiedName(name) => self.resolve_member(
                self.resolve_type_name(index, &name.left, meaning)?,
                name.right.name.as_str(),
                meaning,
            ),
            _ => None,
        }
    }

    /// Follows names, properties of object literals and static fields to the expression that initializes a constant.
    /// Returns it with the index of its module, or returns `expression` itself if there is nothing to follow.
    pub fn find_initializer(&self, index: usize, expression: &'a Expression<'a>) -> (usize, &'a Expression<'a>) {
        let mut step_count = 0;
        self.follow_constant(index, expression, &mut step_count)
    }

    fn follow_constant(
        &self,
        index: usize,
        expression: &'a Expression<'a>,
        step_count: &mut usize,
    ) -> (usize, &'a Expression<'a>) {
        let expression = expression.get_inner_expression();
        *step_count += 1;
        let next = match (self.resolve_expression(index, expression), expression) {
            _ if *step_count > MAX_CHAIN_LENGTH => None,
            (Some(Definition::Constant(index, _, initializer)), _) => initializer.map(|value| (index, value)),
            (_, Expression::CallExpression(call)) if call.callee.is_specific_member_access("Object", "freeze") => {
                call.arguments.first().and_then(Argument::as_expression).map(|argument| (index, argument))
            }
            (_, Expression::StaticMemberExpression(member)) => {
                let name = member.property.name.as_str();
                match (
                    self.resolve_expression(index, &member.object),
                    self.follow_constant(index, &member.object, step_count),
                ) {
                    (Some(Definition::Class(index, class)), _) => list_fields(class)
                        .find(|field| field.r#static && field.key.is_specific_static_name(name))
                        .and_then(|field| Some((index, field.value.as_ref()?))),
                    (_, (index, Expression::ObjectExpression(object))) => (object.properties.iter().rev())
                        .map_while(ObjectPropertyKind::as_property)
                        .find(|property| property.key.is_specific_static_name(name))
                        .map(|property| (index, &property.value)),
                    _ => None,
                }
            }
            _ => None,
        };
        next.map_or((index, expression), |(index, next)| self.follow_constant(index, next, step_count))
    }

    /// Returns `class` and its ancestors, the class first, if it descends from `Persistent`.
    pub fn find_persistent_lineage(&self, index: usize, class: &'a Class<'a>) -> Option<Vec<(usize, &'a Class<'a>)>> {
        let mut lineage = vec![(index, class)];
        while lineage.len() < MAX_CHAIN_LENGTH {
            let (index, class) = lineage[lineage.len() - 1];
            let (index, parent) = self.find_initializer(index, &class.heritage.as_ref()?.expression);
            match self.resolve_expression(index, parent)? {
                Definition::Runtime("Persistent") => return Some(lineage),
                Definition::Class(index, parent) => lineage.push((index, parent)),
                _ => break,
            }
        }
        None
    }

    pub fn is_persistent(&self, index: usize, class: &'a Class<'a>) -> bool {
        self.find_persistent_lineage(index, class).is_some()
    }

    fn resolve_member(&self, namespace: Definition<'a>, name: &'a str, meaning: Meaning) -> Option<Definition<'a>> {
        match namespace {
            Definition::Namespace(Some(index)) => self.resolve_export(index, name, meaning),
            Definition::Namespace(None) => Some(self.resolve_runtime_export(name)),
            _ => None,
        }
    }

    fn resolve_runtime_export(&self, name: &'a str) -> Definition<'a> {
        let bindings = self.modules[self.modules.len() - 1].bindings.get(name);
        match bindings.filter(|_| !INTRINSIC_TYPES.contains(&name)).map(Vec::as_slice) {
            Some(&[Binding::Declared(definition @ (Definition::Alias(..) | Definition::Interface(..)))]) => definition,
            _ => Definition::Runtime(name),
        }
    }

    fn resolve_binding(
        &self,
        index: usize,
        binding: Binding<'a>,
        meaning: Meaning,
        visited: &mut VisitedExports<'a>,
    ) -> Option<Definition<'a>> {
        let module = &self.modules[index];
        match binding {
            Binding::Declared(definition) => definition.has_meaning(meaning).then_some(definition),
            Binding::Local(name) => match module.bindings.get(name) {
                Some(_) if module.file.name == API_MODULE_NAME => Some(self.resolve_runtime_export(name)),
                Some(bindings) => {
                    bindings.iter().find_map(|binding| self.resolve_binding(index, *binding, meaning, visited))
                }
                None => Some(Definition::Global(name)),
            },
            Binding::Imported { specifier, name } => match (module.get_dependency(specifier, meaning), name) {
                (None, _) if ![RUNTIME_MODULE, TEST_MODULE].contains(&specifier) => None,
                (dependency, None) => Some(Definition::Namespace(dependency)),
                (Some(dependency), Some(name)) => self.search_exports(dependency, name, meaning, visited),
                (None, Some(name)) => {
                    let is_type = specifier == RUNTIME_MODULE && !RUNTIME_EXPORTS.contains(&name);
                    (meaning == Meaning::Type || !is_type).then(|| self.resolve_runtime_export(name))
                }
            },
        }
    }

    fn search_exports(
        &self,
        index: usize,
        name: &'a str,
        meaning: Meaning,
        visited: &mut VisitedExports<'a>,
    ) -> Option<Definition<'a>> {
        if !visited.insert((index, name)) {
            return None;
        }
        let module = &self.modules[index];
        if let Some(binding) = module.exports.get(name) {
            return self.resolve_binding(index, *binding, meaning, visited);
        }
        // A module that the runtime provides comes last, because any name can be one of its types.
        let (source_modules, runtime_modules): (Vec<&str>, Vec<&str>) =
            module.star_exports.iter().partition(|specifier| module.dependencies.contains_key(**specifier));
        source_modules.into_iter().chain(runtime_modules).filter(|_| name != "default").find_map(|specifier| {
            self.resolve_binding(index, Binding::Imported { specifier, name: Some(name) }, meaning, visited)
        })
    }
}

/// Returns the index of `name` in `names`.
fn add_module_name(names: &mut Vec<String>, name: String) -> usize {
    names.iter().position(|known| *known == name).unwrap_or_else(|| {
        names.push(name);
        names.len() - 1
    })
}

fn has_effect(statement: &Statement) -> bool {
    !statement.is_declaration()
        && !statement.is_module_declaration()
        && !matches!(statement, Statement::EmptyStatement(_))
}

fn get_import_source<'a>(statement: &'a Statement<'a>) -> Option<(&'a StringLiteral<'a>, ImportOrExportKind)> {
    match statement {
        Statement::ImportDeclaration(import) => {
            let is_type = |item: &_| matches!(item, ImportDeclarationSpecifier::ImportSpecifier(item) if item.import_kind.is_type());
            let has_only_types =
                import.specifiers.as_ref().is_some_and(|items| !items.is_empty() && items.iter().all(is_type));
            Some((&import.source, if has_only_types { ImportOrExportKind::Type } else { import.import_kind }))
        }
        Statement::ExportFromDeclaration(export) => Some((&export.source, export.export_kind)),
        Statement::ExportAllDeclaration(export) => Some((&export.source, export.export_kind)),
        _ => None,
    }
}
