//! Generates the JavaScript of each module.
//!
//! Besides removing types, it rewrites import specifiers to module names, adds a method for each field initializer,
//! stored private field, [`blocking`] variant and table of migrations, exports the persistent classes, and passes every other top-level
//! value to the engine's `__harden`, which freezes it deeply, or to `__hardenData`, which spares a library's objects.

use std::{fmt::Write, path::Path};

use oxc::{
    allocator::{Allocator, CloneIn},
    ast::{ast::*, builder::AstBuilder},
    ast_visit::{VisitMut, walk_mut},
    codegen::{Codegen, CodegenOptions, CommentOptions},
    parser::Parser,
    semantic::SemanticBuilder,
    span::{SourceType, Span},
    transformer::{TransformOptions, Transformer},
};
use vatline_bundle::{Module, Position, SourceMap, format_initializer_name, format_reader_name};

use crate::{
    CompileError, blocking,
    classes::{ClassTable, format_private_name, get_class_name, is_stored_field, list_initializers},
    corrections,
    diagnostics::Report,
    graph::{Definition, Graph, Meaning, SourceModule},
    libraries::{holds_library_value, list_own_containers},
    migrations::add_generated_members,
    syntax::{SpanEraser, instantiate_template, list_fields},
};

/// Returns the modules that have code, in the order of `graph`. Without `class_table`, they are not for the engine.
pub(crate) fn emit_modules<'a>(
    graph: &Graph<'a>,
    class_table: Option<&ClassTable<'a>>,
    has_library_state: bool,
) -> Result<Vec<Module>, CompileError> {
    let mut report = Report::default();
    let mut modules = Vec::new();
    for source in graph.list_runtime_modules() {
        let mut module = emit_module(graph, source, class_table, &mut report);
        if let Some(class_table) = class_table.filter(|_| !(has_library_state && source.is_library)) {
            append_epilogue(&mut module.code, graph, source, class_table, has_library_state)
                .expect("writing to a string cannot fail");
        }
        modules.push(module);
    }
    report.into_result().map(|()| modules)
}

fn emit_module<'a>(
    graph: &Graph<'a>,
    module: &SourceModule<'a>,
    class_table: Option<&ClassTable<'a>>,
    report: &mut Report,
) -> Module {
    // The analysis borrows the first syntax tree, so the rewrites work on a second one.
    let allocator = Allocator::default();
    let mut program = module.file.parse(&allocator).program;
    let classes =
        class_table.iter().flat_map(|table| &table.classes).filter(|class| class.module_index == module.index);
    let mut rewriter = ClassRewriter {
        allocator: &allocator,
        builder: AstBuilder::new(&allocator),
        persistent_spans: classes.map(|class| class.declaration.span).collect(),
        allows_variants: blocking::allows_variants(module),
        has_variants: false,
    };
    rewriter.visit_program(&mut program);
    rewrite_imports(&allocator, graph, module, &mut program);

    let enum_members = corrections::list_enum_members(&program);
    let path = Path::new(&module.file.name);
    let scoping = SemanticBuilder::new_compiler().with_enum_eval(true).build(&program).semantic.into_scoping();
    let transformed =
        Transformer::new(&allocator, path, &TransformOptions::default()).build_with_scoping(scoping, &mut program);
    report.add_diagnostics(&module.file, transformed.diagnostics.errors().cloned());
    corrections::correct_program(&allocator, &mut program, enum_members);

    let options = CodegenOptions {
        comments: CommentOptions::disabled(),
        source_map_path: Some(path.into()),
        ..Default::default()
    };
    let generated = Codegen::new().with_options(options).build(&program);
    let to_position = |line, column| Position { line: line + 1, column: column + 1 };
    let mappings = generated.map.iter().flat_map(|map| map.get_tokens()).map(|token| {
        (to_position(token.get_dst_line(), token.get_dst_col()), to_position(token.get_src_line(), token.get_src_col()))
    });
    let source_map = SourceMap { mappings: mappings.collect() };
    let mut code = corrections::correct_code(&generated.code);
    code.extend(rewriter.has_variants.then(blocking::format_import));
    Module { name: module.file.name.clone(), code, source_map }
}

/// Replaces specifiers with module names, and marks exports of types, which a transformer of one file cannot identify.
fn rewrite_imports<'a, 'b>(
    allocator: &'b Allocator,
    graph: &Graph<'a>,
    module: &SourceModule<'a>,
    program: &mut Program<'b>,
) {
    let mark_type_exports = |specifiers: &mut [ExportSpecifier<'b>], originals: &[ExportSpecifier<'a>]| {
        for (specifier, original) in specifiers.iter_mut().zip(originals) {
            if graph.resolve_export(module.index, original.exported.name().as_str(), Meaning::Value).is_none() {
                specifier.export_kind = ImportOrExportKind::Type;
            }
        }
    };
    for (statement, original) in program.body.iter_mut().zip(&module.program.body) {
        let (source, with_clause, kind) = match (statement, original) {
            (Statement::ExportNamedDeclaration(export), Statement::ExportNamedDeclaration(original)) => {
                mark_type_exports(&mut export.specifiers, &original.specifiers);
                continue;
            }
            (Statement::ExportFromDeclaration(export), Statement::ExportFromDeclaration(original)) => {
                let export = &mut **export;
                mark_type_exports(&mut export.specifiers, &original.specifiers);
                (&mut export.source, &mut export.with_clause, &mut export.export_kind)
            }
            (Statement::ExportAllDeclaration(export), _) => {
                let export = &mut **export;
                (&mut export.source, &mut export.with_clause, &mut export.export_kind)
            }
            (Statement::ImportDeclaration(import), _) => {
                let import = &mut **import;
                (&mut import.source, &mut import.with_clause, &mut import.import_kind)
            }
            _ => continue,
        };
        if let Some(dependency) = module.dependencies.get(source.value.as_str()).map(|index| &graph.modules[*index]) {
            source.value = allocator.alloc_str(&dependency.file.name).into();
            source.raw = None;
            *with_clause = None;
            if !dependency.has_code {
                *kind = ImportOrExportKind::Type;
            }
        }
    }
}

fn append_epilogue<'a>(
    code: &mut String,
    graph: &Graph<'a>,
    module: &SourceModule<'a>,
    class_table: &ClassTable<'a>,
    has_library_state: bool,
) -> std::fmt::Result {
    let append_hardening = |code: &mut String, name: &str, definition: Option<Definition<'a>>| {
        let is_persistent =
            matches!(definition, Some(Definition::Class(_, class)) if class_table.find_class(class).is_some());
        if !has_library_state || !(is_persistent || holds_library_value(graph, definition)) {
            return writeln!(code, "__harden({name});");
        }
        for container in definition.into_iter().flat_map(|definition| list_own_containers(name, definition)) {
            writeln!(code, "__hardenMembers({container});")?;
        }
        writeln!(code, "__hardenData({name});")
    };
    for (name, definition) in module.list_definitions() {
        let has_value = match definition {
            Definition::Class(_, class) => match class_table.find_class(class) {
                Some(class) => {
                    writeln!(code, "export {{ {name} as {} }};", class.get_export_name())?;
                    // Otherwise the engine freezes every export.
                    has_library_state
                }
                None => true,
            },
            Definition::Function(..) | Definition::Constant(..) | Definition::Enum(..) => true,
            _ => false,
        };
        let scoping = &module.scoping;
        let is_ambient =
            scoping.get_root_binding(name.into()).is_some_and(|symbol| scoping.symbol_flags(symbol).is_ambient());
        if has_value && !is_ambient {
            append_hardening(code, name, Some(definition))?;
        }
    }
    let has_unnamed_default = module.program.body.iter().any(|statement| match statement {
        Statement::ExportDefaultDeclaration(export) => match &export.declaration {
            ExportDefaultDeclarationKind::ClassDeclaration(class) => class.id.is_none(),
            ExportDefaultDeclarationKind::FunctionDeclaration(function) => function.id.is_none(),
            ExportDefaultDeclarationKind::Identifier(_) => false,
            declaration => declaration.is_expression(),
        },
        _ => false,
    });
    if has_unnamed_default {
        writeln!(code, "import __default from {:?};", module.file.name)?;
        append_hardening(code, "__default", graph.resolve_export(module.index, "default", Meaning::Value))?;
    }
    if module.index == 0 {
        // An import that is only used for types has been removed, but the classes of that module must still load.
        for other in graph.list_runtime_modules().skip(1).filter(|other| !other.is_library) {
            writeln!(code, "import {:?};", other.file.name)?;
        }
    }
    Ok(())
}

struct ClassRewriter<'a> {
    allocator: &'a Allocator,
    builder: AstBuilder<'a>,
    /// Those of the persistent classes.
    persistent_spans: Vec<Span>,
    allows_variants: bool,
    has_variants: bool,
}

impl<'a> ClassRewriter<'a> {
    fn make_string(&self, span: Span, text: &str) -> Expression<'a> {
        Expression::new_string_literal(span, self.allocator.alloc_str(text), None, &self.builder)
    }

    /// Returns the method `"name"() { return value; }`.
    fn make_method(&self, name: &str, value: &Expression<'a>) -> ClassElement<'a> {
        let mut template =
            Parser::new(self.allocator, "class C { m() { return 0; } }", SourceType::mjs()).parse().program;
        SpanEraser.visit_program(&mut template);
        if let Some(Statement::ClassDeclaration(class)) = template.body.first_mut()
            && let Some(ClassElement::MethodDefinition(mut method)) = class.body.body.pop()
            && let Some(Statement::ReturnStatement(statement)) =
                method.value.body.as_mut().and_then(|body| body.statements.first_mut())
        {
            statement.argument = Some(value.clone_in(self.allocator));
            method.key = self.make_string(Span::default(), name).into();
            return ClassElement::MethodDefinition(method);
        }
        unreachable!("the template is a class with one method")
    }

    fn add_readers(&self, class: &mut Class<'a>) {
        let names =
            list_fields(class).filter(|field| is_stored_field(field)).filter_map(|field| field.key.private_name());
        let readers = names.map(|name| {
            let value = instantiate_template(self.allocator, self.allocator.alloc_str(&format!("this.#{name}")), []);
            self.make_method(&format_reader_name(&format_private_name(get_class_name(class), &name)), &value)
        });
        let readers: Vec<_> = readers.collect();
        class.body.body.extend(readers);
    }

    fn add_initializers(&self, class: &mut Class<'a>) {
        let class_name = get_class_name(class);
        let initializers = list_initializers(class)
            .map(|(name, value)| self.make_method(&format_initializer_name(class_name, &name), value));
        let initializers: Vec<_> = initializers.collect();
        class.body.body.extend(initializers);
    }
}

impl<'a> VisitMut<'a> for ClassRewriter<'a> {
    fn visit_class(&mut self, class: &mut Class<'a>) {
        if self.persistent_spans.contains(&class.span) {
            self.has_variants |= self.allows_variants && blocking::add_variants(self.allocator, class);
            self.add_initializers(class);
            self.add_readers(class);
            add_generated_members(self.allocator, class);
        }
        walk_mut::walk_class(self, class);
    }
}
