//! One parsed module, with the names that it declares, imports and exports.

use std::collections::BTreeMap;

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::{ParseOptions, Parser, ParserReturn},
    semantic::Scoping,
    span::{SourceType, Span},
};

use crate::{
    CompileError,
    sources::Sources,
    syntax::{get_annotation, get_declaration},
};

/// The name of the declaration file of the module "vatline".
pub(super) const API_MODULE_NAME: &str = "vatline:api.d.ts";

const TASKS_MODULE_NAME: &str = "vatline:tasks.ts";

/// The specifier, the name and the source of each module that the compiler supplies, so that an application needs no installed package.
pub(super) const EMBEDDED_MODULES: [(Option<&str>, &str, &str); 4] = [
    (Some("vatline/indexes"), vatline_bundle::INDEXES_MODULE_NAME, include_str!("../indexes.ts")),
    (Some("vatline/tasks"), TASKS_MODULE_NAME, include_str!("../tasks.ts")),
    (None, vatline_bundle::JOBS_MODULE_NAME, include_str!("../jobs.ts")),
    (None, API_MODULE_NAME, include_str!("../api.d.ts")),
];

pub(crate) struct SourceFile<'a> {
    pub name: String,
    pub text: &'a str,
    pub source_type: SourceType,
}

impl<'a> SourceFile<'a> {
    /// Stands for a file that cannot be read.
    pub(super) fn new_empty(name: &str) -> Self {
        Self { name: name.to_owned(), text: "", source_type: SourceType::mjs() }
    }

    pub fn is_embedded(&self) -> bool {
        EMBEDDED_MODULES.iter().any(|&(_, name, _)| name == self.name)
    }

    pub(super) fn read(allocator: &'a Allocator, sources: &mut dyn Sources, name: &str) -> Result<Self, CompileError> {
        let embedded = EMBEDDED_MODULES.into_iter().find(|&(_, embedded_name, _)| embedded_name == name);
        let text = embedded.map_or_else(|| sources.read_module(name), |(_, _, text)| Ok(text.into()));
        let text = text.map_err(|reason| CompileError::for_file(name, format!("cannot read the file: {reason}")))?;
        let text = text.strip_prefix('\u{feff}').unwrap_or(&text);
        let (prefix, source_type) = match SourceType::from_path(name) {
            Ok(source_type) if !source_type.is_typescript() || !source_type.is_jsx() => ("", source_type),
            _ if name.ends_with(".json") => ("export default ", SourceType::mjs()),
            _ => return Err(CompileError::for_file(name, "expected a .ts, .mts, .js, .mjs or .json file".into())),
        };
        let text = allocator.alloc_str(&format!("{prefix}{text}"));
        Ok(Self { name: name.to_owned(), text, source_type: source_type.with_module(true).with_jsx(false) })
    }

    pub fn is_in_package(&self) -> bool {
        is_package_path(&self.name)
    }

    pub fn parse(&self, allocator: &'a Allocator) -> ParserReturn<'a> {
        let options = ParseOptions { preserve_parens: false, parse_regular_expression: true, ..Default::default() };
        Parser::new(allocator, self.text, self.source_type).with_options(options).parse()
    }

    /// Returns the line that contains the byte at `offset`. The first line is 1.
    pub fn get_line(&self, offset: usize) -> usize {
        self.text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1
    }
}

pub(super) fn is_package_path(name: &str) -> bool {
    name.split('/').any(|segment| segment == "node_modules")
}

/// What a top-level name denotes. The index is that of the declaring module.
#[derive(Clone, Copy)]
pub(crate) enum Definition<'a> {
    Class(usize, &'a Class<'a>),
    Function(usize, &'a Function<'a>),
    /// A variable or a default export, with its annotation and its initializer unless it is destructured.
    Constant(usize, Option<&'a TSType<'a>>, Option<&'a Expression<'a>>),
    Enum(usize, &'a TSEnumDeclaration<'a>),
    Alias(usize, &'a TSTypeAliasDeclaration<'a>),
    Interface(usize, &'a TSInterfaceDeclaration<'a>),
    /// A namespace import. `None` is a module that the runtime provides.
    Namespace(Option<usize>),
    /// An export of a module that the runtime provides.
    Runtime(&'a str),
    /// A name that the module neither declares nor imports.
    Global(&'a str),
}

/// TypeScript keeps the names of types and of values apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Meaning {
    Type,
    Value,
}

impl Definition<'_> {
    pub fn get_module_index(self) -> Option<usize> {
        match self {
            Self::Class(index, _) | Self::Function(index, _) | Self::Constant(index, ..) => Some(index),
            Self::Enum(index, _) | Self::Alias(index, _) | Self::Interface(index, _) => Some(index),
            Self::Namespace(index) => index,
            Self::Runtime(_) | Self::Global(_) => None,
        }
    }

    pub(super) fn has_meaning(&self, meaning: Meaning) -> bool {
        match self {
            Self::Function(..) | Self::Constant(..) => meaning == Meaning::Value,
            Self::Alias(..) | Self::Interface(..) => meaning == Meaning::Type,
            _ => true,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Binding<'a> {
    Declared(Definition<'a>),
    /// Another top-level name of the same module.
    Local(&'a str),
    /// The export `name` of the module `specifier`, or its namespace.
    Imported {
        specifier: &'a str,
        name: Option<&'a str>,
    },
}

pub(crate) struct SourceModule<'a> {
    pub index: usize,
    pub file: SourceFile<'a>,
    pub program: &'a Program<'a>,
    pub scoping: Scoping,
    /// False for a declaration file, and for a module that only supplies types.
    pub has_code: bool,
    /// Whether it is a module of a package, and declares no persistent class.
    pub is_library: bool,
    /// The top-level declarations with a pattern.
    pub destructurings: Vec<&'a VariableDeclarator<'a>>,
    /// The top-level statements that are no declarations. Only a library may have any.
    pub statements: Vec<&'a Statement<'a>>,
    /// The index of the module that each specifier denotes. Modules that the runtime provides are absent.
    pub dependencies: BTreeMap<&'a str, usize>,
    /// The declaration files of those dependencies that are JavaScript.
    pub type_dependencies: BTreeMap<&'a str, usize>,
    /// The index of the module that each `import("...")` in a type denotes, unless one of the two is in a package.
    pub import_type_dependencies: BTreeMap<&'a str, usize>,
    pub(super) bindings: BTreeMap<&'a str, Vec<Binding<'a>>>,
    pub(super) exports: BTreeMap<&'a str, Binding<'a>>,
    pub(super) star_exports: Vec<&'a str>,
    /// The specifier and the name of each named import and re-export.
    pub(super) imported_names: Vec<(&'a str, &'a str, Span)>,
}

impl<'a> SourceModule<'a> {
    /// Iterates over the specifiers of the imports that remain once the types are removed.
    pub(super) fn list_value_imports(&self) -> impl Iterator<Item = &'a str> {
        self.program.body.iter().filter_map(|statement| {
            let (source, kind) = super::get_import_source(statement)?;
            let is_used = match statement {
                _ if !self.file.source_type.is_typescript() => true,
                Statement::ImportDeclaration(import) => import.specifiers.as_ref().is_none_or(|items| {
                    let mut references =
                        items.iter().flat_map(|item| self.scoping.get_resolved_references(item.local().symbol_id()));
                    items.is_empty() || references.any(|reference| reference.is_value())
                }),
                Statement::ExportFromDeclaration(export) => {
                    export.specifiers.is_empty() || export.specifiers.iter().any(|item| item.export_kind.is_value())
                }
                _ => true,
            };
            (is_used && kind.is_value()).then_some(source.value.as_str())
        })
    }

    /// Iterates over the top-level declarations with their names. An anonymous default export is absent.
    pub fn list_definitions(&self) -> impl Iterator<Item = (&'a str, Definition<'a>)> {
        self.bindings.iter().flat_map(|(name, bindings)| {
            bindings.iter().filter_map(|binding| match binding {
                Binding::Declared(definition) => Some((*name, *definition)),
                _ => None,
            })
        })
    }

    /// Returns the specifiers of the `import("...")` in its types.
    pub(super) fn list_import_types(&self) -> Vec<&'a str> {
        struct SpecifierCollector<'a>(Vec<&'a str>);
        impl<'a> Visit<'a> for SpecifierCollector<'a> {
            fn visit_ts_import_type(&mut self, import: &TSImportType<'a>) {
                self.0.push(import.source.value.as_str());
                walk::walk_ts_import_type(self, import);
            }
        }
        let mut collector = SpecifierCollector(Vec::new());
        collector.visit_program(self.program);
        collector.0
    }

    /// Returns the specifier of each `declare module` that extends an interface with that `name`.
    pub fn list_augmented_modules(&self, name: &str) -> Vec<&'a str> {
        let is_extension = |statement: &Statement| matches!(get_declaration(statement), Some(Declaration::TSInterfaceDeclaration(part)) if part.id.name == name);
        let specifiers = self.program.body.iter().filter_map(|statement| {
            let Declaration::TSExternalModuleDeclaration(external) = get_declaration(statement)? else { return None };
            external.body.as_ref()?.body.iter().any(is_extension).then_some(external.id.value.as_str())
        });
        specifiers.collect()
    }

    /// Returns the last declaration of the name of `function`, which has the body if it is overloaded.
    pub fn find_implementation(&self, function: &Function<'a>) -> Option<&'a Function<'a>> {
        self.bindings.get(function.id.as_ref()?.name.as_str())?.iter().rev().find_map(|binding| match binding {
            Binding::Declared(Definition::Function(_, function)) => Some(*function),
            _ => None,
        })
    }

    /// Iterates over the declarations that merge with `declaration`, including itself.
    pub fn iter_merged_enums(
        &self,
        declaration: &'a TSEnumDeclaration<'a>,
    ) -> impl Iterator<Item = &'a TSEnumDeclaration<'a>> {
        let bindings = self.bindings.get(declaration.id.name.as_str()).into_iter().flatten();
        let parts = Vec::from_iter(bindings.filter_map(|binding| match binding {
            Binding::Declared(Definition::Enum(_, part)) => Some(*part),
            _ => None,
        }));
        let is_top_level = parts.iter().any(|part| part.span == declaration.span);
        if is_top_level { parts } else { vec![declaration] }.into_iter()
    }

    /// Returns whether `identifier` denotes a top-level or global name, as opposed to a local variable.
    pub fn is_module_level(&self, identifier: &IdentifierReference) -> bool {
        let symbol = identifier.reference_id.get().and_then(|id| self.scoping.get_reference(id).symbol_id());
        symbol.is_none_or(|symbol| self.scoping.symbol_scope_id(symbol) == self.scoping.root_scope_id())
    }

    pub(super) fn get_dependency(&self, specifier: &str, meaning: Meaning) -> Option<usize> {
        let declaration_file = self.type_dependencies.get(specifier).filter(|_| meaning == Meaning::Type);
        declaration_file.or(self.dependencies.get(specifier)).copied()
    }

    fn bind(&mut self, name: &'a str, binding: Binding<'a>) {
        self.bindings.entry(name).or_default().push(binding);
    }

    /// Records the names that `declaration` declares, and returns them.
    fn bind_declaration(&mut self, declaration: &'a Declaration<'a>) -> Vec<&'a str> {
        let index = self.index;
        let mut definitions = Vec::new();
        let mut define = |id: Option<&BindingIdentifier<'a>>, definition| {
            definitions.extend(id.map(|id| (id.name.as_str(), definition)));
        };
        match declaration {
            Declaration::VariableDeclaration(variables) => {
                for declarator in &variables.declarations {
                    let is_named = declarator.id.is_binding_identifier();
                    self.destructurings.extend((!is_named).then_some(declarator));
                    let annotation = get_annotation(&declarator.type_annotation).filter(|_| is_named);
                    let initializer = declarator.init.as_ref().filter(|_| is_named);
                    for id in declarator.id.get_binding_identifiers() {
                        define(Some(id), Definition::Constant(index, annotation, initializer));
                    }
                }
            }
            Declaration::FunctionDeclaration(function) => {
                define(function.id.as_ref(), Definition::Function(index, function));
            }
            Declaration::ClassDeclaration(class) => define(class.id.as_ref(), Definition::Class(index, class)),
            Declaration::TSEnumDeclaration(item) => define(Some(&item.id), Definition::Enum(index, item)),
            Declaration::TSTypeAliasDeclaration(item) => define(Some(&item.id), Definition::Alias(index, item)),
            Declaration::TSInterfaceDeclaration(item) => define(Some(&item.id), Definition::Interface(index, item)),
            _ => {}
        }
        for (name, definition) in &definitions {
            self.bind(name, Binding::Declared(*definition));
        }
        definitions.into_iter().map(|(name, _)| name).collect()
    }

    fn bind_import(&mut self, import: &'a ImportDeclaration<'a>) {
        let specifier = import.source.value.as_str();
        for item in import.specifiers.iter().flatten() {
            let name = match item {
                ImportDeclarationSpecifier::ImportSpecifier(item) => Some(item.imported.name().as_str()),
                ImportDeclarationSpecifier::ImportDefaultSpecifier(_) => Some("default"),
                ImportDeclarationSpecifier::ImportNamespaceSpecifier(_) => None,
            };
            self.bind(item.local().name.as_str(), Binding::Imported { specifier, name });
            self.imported_names.extend(name.map(|name| (specifier, name, item.local().span)));
        }
    }

    fn bind_default_export(&mut self, export: &'a ExportDefaultDeclarationKind<'a>) {
        use ExportDefaultDeclarationKind as Kind;
        let index = self.index;
        let (id, binding) = match export {
            Kind::ClassDeclaration(item) => (item.id.as_ref(), Binding::Declared(Definition::Class(index, item))),
            Kind::FunctionDeclaration(item) => (item.id.as_ref(), Binding::Declared(Definition::Function(index, item))),
            Kind::TSInterfaceDeclaration(item) => {
                (Some(&item.id), Binding::Declared(Definition::Interface(index, item)))
            }
            Kind::Identifier(identifier) => (None, Binding::Local(identifier.name.as_str())),
            _ => (None, Binding::Declared(Definition::Constant(index, None, export.as_expression()))),
        };
        if let Some(id) = id {
            self.bind(id.name.as_str(), binding);
        }
        self.exports.insert("default", binding);
    }

    pub(super) fn bind_statement(&mut self, statement: &'a Statement<'a>) {
        match statement {
            Statement::ImportDeclaration(import) => self.bind_import(import),
            Statement::ExportDefaultDeclaration(export) => self.bind_default_export(&export.declaration),
            Statement::ExportDeclaration(export) => {
                for name in self.bind_declaration(&export.declaration) {
                    self.exports.insert(name, Binding::Local(name));
                }
            }
            Statement::ExportNamedDeclaration(export) => {
                for item in &export.specifiers {
                    self.exports.insert(item.exported.name().as_str(), Binding::Local(item.local.name().as_str()));
                }
            }
            Statement::ExportFromDeclaration(export) => {
                let specifier = export.source.value.as_str();
                for item in &export.specifiers {
                    let name = item.local.name().as_str();
                    self.exports
                        .insert(item.exported.name().as_str(), Binding::Imported { specifier, name: Some(name) });
                    self.imported_names.push((specifier, name, item.span));
                }
            }
            Statement::ExportAllDeclaration(export) => {
                let specifier = export.source.value.as_str();
                match &export.exported {
                    Some(name) => {
                        _ = self.exports.insert(name.name().as_str(), Binding::Imported { specifier, name: None })
                    }
                    None => self.star_exports.push(specifier),
                }
            }
            _ => drop(statement.as_declaration().map(|declaration| self.bind_declaration(declaration))),
        }
    }

    /// Returns whether the top-level name that is declared at `span` occurs in an expression.
    pub(super) fn is_used_as_value(&self, span: Span) -> bool {
        let scoping = &self.scoping;
        let mut symbols = scoping.iter_bindings_in(scoping.root_scope_id());
        let symbol = symbols.find(|symbol| scoping.symbol_span(*symbol) == span);
        symbol.is_some_and(|symbol| {
            scoping.get_resolved_references(symbol).any(|reference| reference.is_value() && !reference.is_type())
        })
    }
}
