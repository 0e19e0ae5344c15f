//! Evaluates references to named types: aliases, interfaces, enums, `Ref` and the standard library's types.

use oxc::ast::ast::*;
use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Scope, Syntax, Unsupported, declarations::FunctionSyntax};
use crate::{
    classes::PersistentClass,
    graph::{Definition, MAX_CHAIN_LENGTH, Meaning},
};

/// Standard types of which no value can be passed through a reference.
const UNPASSABLE_TYPES: &[&str] = &["Error", "Function", "Promise", "PromiseLike", "RegExp", "WeakMap", "WeakSet"];

impl<'a> GuardBuilder<'a, '_> {
    pub(super) fn evaluate_named_type(
        &mut self,
        name: &'a TSTypeName<'a>,
        instantiation: Option<&'a TSTypeParameterInstantiation<'a>>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let annotations = instantiation.map_or(&[][..], |instantiation| &instantiation.params);
        let arguments = self.defer_types(annotations, scope);
        let members = match self.graph.resolve_type_name(scope.module_index, name, Meaning::Type) {
            Some(Definition::Runtime("Ref")) => match annotations.first() {
                Some(target) => return self.evaluate_reference(target, scope, 0),
                None => return Ok(Guard::AnyReference),
            },
            Some(Definition::Alias(index, alias)) => {
                let scope = self.bind_type_arguments(index, alias.type_parameters.as_deref(), &arguments);
                let definition = self.defer_type(&alias.type_annotation, &scope);
                if self.graph.modules[index].is_library {
                    // A failure belongs to the application's use of the type.
                    self.list_members(definition)?;
                }
                vec![definition]
            }
            Some(Definition::Interface(index, interface))
                if self.is_exact && self.graph.is_augmented(index, &interface.id.name) =>
            {
                return Err("a `declare module` extends it".into());
            }
            Some(Definition::Interface(index, interface)) => {
                // Declarations of one name merge.
                let mut parts = Vec::new();
                for (name, definition) in self.graph.modules[index].list_definitions() {
                    if let (true, Definition::Interface(_, part)) = (name == interface.id.name.as_str(), definition) {
                        let scope = self.bind_type_arguments(index, part.type_parameters.as_deref(), &arguments);
                        parts.push(self.defer_syntax(Syntax::Interface(part), &scope));
                    }
                }
                return if parts.len() > 1 { self.intersect_all(&parts) } else { Ok(Guard::Union(parts)) };
            }
            Some(Definition::Enum(index, declaration)) => {
                self.evaluate_enum_members(index, declaration).into_iter().map(|member| member.1).collect()
            }
            Some(Definition::Class(index, class)) if self.is_exact => return self.evaluate_class(index, class),
            Some(Definition::Class(_, class)) if self.class_table.find_class(class).is_some() => {
                return Err(format!("an object is passed by reference, so write Ref<{name}>"));
            }
            Some(Definition::Class(..)) => Vec::new(),
            Some(Definition::Runtime(class_name)) => return Ok(self.make_attachment_guard(class_name, &arguments)),
            Some(Definition::Global("ReturnType")) => return self.evaluate_return_type(annotations, scope),
            Some(Definition::Global(name)) => return self.evaluate_standard_type(name, &arguments),
            _ => vec![self.find_enum_member(name, scope).ok_or_else(|| format!("{name} is not a known type"))?],
        };
        Ok(Guard::Union(members))
    }

    fn evaluate_return_type(&mut self, arguments: &'a [TSType<'a>], scope: &Scope<'a>) -> Result<Guard, Unsupported> {
        if let [TSType::TSTypeQuery(query)] = arguments
            && let Some(name) = query.expr_name.as_ts_type_name()
            && let Some(definition) = self.graph.resolve_type_name(scope.module_index, name, Meaning::Value)
            && let Some((index, function)) = FunctionSyntax::from_definition(definition)
            && function.type_parameters.is_none()
            && !self.graph.modules[index].is_library
        {
            return Ok(self.infer_result(&function, &Scope { is_queried: true, ..Scope::for_module(index) }));
        }
        Err("ReturnType needs `typeof` a function of the application that is not generic, overloaded or async".into())
    }

    pub(super) fn evaluate_interface(
        &mut self,
        interface: &'a TSInterfaceDeclaration<'a>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let mut guard = self.evaluate_signatures(&interface.body.body, scope)?;
        for heritage in &interface.extends {
            let parent = self.evaluate_named_type(&heritage.type_name, heritage.type_arguments.as_deref(), scope)?;
            let parent = self.add_guard(parent);
            match (&mut guard, self.get_single_member(parent)?) {
                (Guard::Object { properties, rest }, Guard::Object { properties: inherited, rest: inherited_rest }) => {
                    for property in inherited {
                        if !properties.iter().any(|own| own.0 == property.0) {
                            properties.push(property);
                        }
                    }
                    *rest = self.intersect_rests(*rest, inherited_rest)?;
                }
                (_, parent) => guard = parent,
            }
        }
        Ok(guard)
    }

    fn find_enum_member(&mut self, name: &'a TSTypeName<'a>, scope: &Scope<'a>) -> Option<GuardId> {
        let TSTypeName::QualifiedName(name) = name else { return None };
        let Definition::Enum(index, declaration) =
            self.graph.resolve_type_name(scope.module_index, &name.left, Meaning::Type)?
        else {
            return None;
        };
        let members = self.evaluate_enum_members(index, declaration);
        members.into_iter().find(|member| member.0 == name.right.name.as_str()).map(|member| member.1)
    }

    pub(super) fn bind_type_arguments(
        &mut self,
        module_index: usize,
        declaration: Option<&'a TSTypeParameterDeclaration<'a>>,
        arguments: &[GuardId],
    ) -> Scope<'a> {
        let mut scope = Scope::for_module(module_index);
        for (index, parameter) in declaration.iter().flat_map(|declaration| &declaration.params).enumerate() {
            let argument = match arguments.get(index) {
                Some(argument) => *argument,
                None => self.defer_annotation(parameter.default.as_ref(), &scope),
            };
            scope.type_arguments.push((parameter.name.name.as_str(), argument));
        }
        scope
    }

    /// Evaluates `Ref<target>`. A target that names no class, such as an interface, allows every class.
    fn evaluate_reference(
        &mut self,
        target: &'a TSType<'a>,
        scope: &Scope<'a>,
        depth: usize,
    ) -> Result<Guard, Unsupported> {
        if depth > MAX_CHAIN_LENGTH {
            return Err("it is defined in terms of itself".into());
        }
        let class_table = self.class_table;
        let reference = match target {
            TSType::TSTypeReference(reference) => reference,
            TSType::TSUnionType(union) => {
                return self.evaluate_references(&union.types, scope, depth).map(Guard::Union);
            }
            TSType::TSIntersectionType(intersection) => {
                let parts = self.evaluate_references(&intersection.types, scope, depth)?;
                return self.intersect_all(&parts);
            }
            TSType::TSThisType(_) => return Ok(self.make_own_reference_guard(scope)),
            TSType::TSAnyKeyword(_)
            | TSType::TSUnknownKeyword(_)
            | TSType::TSObjectKeyword(_)
            | TSType::TSTypeLiteral(_) => {
                return Ok(Guard::AnyReference);
            }
            _ => return Err("the target of a Ref must be a class or an interface".into()),
        };
        let first_argument = reference.type_arguments.as_ref().and_then(|arguments| arguments.params.first());
        match (self.graph.resolve_type_name(scope.module_index, &reference.type_name, Meaning::Type), first_argument) {
            (Some(Definition::Class(_, class)), _) => Ok(self.make_reference_guard(class_table.find_class(class))),
            (Some(Definition::Alias(index, alias)), _) => {
                let annotations = reference.type_arguments.as_ref().map_or(&[][..], |arguments| &arguments.params);
                let arguments = self.defer_types(annotations, scope);
                let scope = self.bind_type_arguments(index, alias.type_parameters.as_deref(), &arguments);
                self.evaluate_reference(&alias.type_annotation, &scope, depth + 1)
            }
            (Some(Definition::Global("Pick" | "Omit" | "Readonly")), Some(class)) => {
                self.evaluate_reference(class, scope, depth + 1)
            }
            (Some(Definition::Global(name)), _) => Err(format!("{name} is not a known class")),
            (Some(_), _) => Ok(Guard::AnyReference),
            // A type parameter: its argument or constraint names the class.
            (None, _) => {
                let argument = self.defer_type(target, scope);
                if self.get_slot_annotation(argument).is_some_and(|(annotation, _)| std::ptr::eq(annotation, target)) {
                    return Err(format!("{} is not a known class", reference.type_name));
                }
                self.evaluate_reference_to_slot(argument, depth + 1)
            }
        }
    }

    fn evaluate_references(
        &mut self,
        targets: &'a [TSType<'a>],
        scope: &Scope<'a>,
        depth: usize,
    ) -> Result<Vec<GuardId>, Unsupported> {
        let members = targets.iter().map(|target| {
            let guard = self.evaluate_reference(target, scope, depth + 1)?;
            Ok(self.add_guard(guard))
        });
        members.collect()
    }

    /// Evaluates a `Ref` to the type argument in the slot `id`.
    fn evaluate_reference_to_slot(&mut self, id: GuardId, depth: usize) -> Result<Guard, Unsupported> {
        if let Some((annotation, scope)) = self.get_slot_annotation(id) {
            return self.evaluate_reference(annotation, &scope, depth);
        }
        let Guard::Union(members) = self.evaluate_slot(id)? else { return Ok(Guard::AnyReference) };
        let members = members.into_iter().map(|member| {
            let guard = self.evaluate_reference_to_slot(member, depth + 1)?;
            Ok(self.add_guard(guard))
        });
        members.collect::<Result<_, _>>().map(Guard::Union)
    }

    /// Returns the guard of `Ref<this>`.
    pub(super) fn make_own_reference_guard(&self, scope: &Scope<'a>) -> Guard {
        self.make_reference_guard(self.class_table.classes.iter().find(|class| Some(class.name) == scope.class_name))
    }

    fn make_reference_guard(&self, class: Option<&PersistentClass<'a>>) -> Guard {
        let Some(class) = class else { return Guard::AnyReference };
        let subclasses = self.class_table.classes.iter().filter(|other| other.descends_from(class.declaration));
        Guard::Reference { class_name: class.name.to_owned(), classes: subclasses.map(|class| class.id).collect() }
    }

    pub(super) fn evaluate_standard_type(&mut self, name: &str, arguments: &[GuardId]) -> Result<Guard, Unsupported> {
        Ok(match (name, arguments) {
            ("Date", _) => Guard::Date,
            ("Uint8Array", _) => Guard::Bytes,
            ("Uppercase" | "Lowercase" | "Capitalize" | "Uncapitalize", _) => match arguments {
                &[operand] if self.is_exact => self.evaluate_case_change(name, operand)?,
                _ => Guard::String,
            },
            // `Awaited` can yield the argument.
            ("Promise" | "PromiseLike", _) if self.is_exact => return Err("a promise has no guard".into()),
            ("Array" | "ReadonlyArray", &[element]) => Guard::Array(element),
            ("Set" | "ReadonlySet", &[element]) => Guard::Set(element),
            ("Map" | "ReadonlyMap", &[key, value]) => Guard::Map { key, value },
            ("Iterable", &[element]) => {
                Guard::Union(vec![self.add_guard(Guard::Array(element)), self.add_guard(Guard::Set(element))])
            }
            ("Awaited", &[operand]) if self.is_exact => self.filter_members(operand, |_| true)?,
            ("Readonly" | "NoInfer" | "Awaited", &[operand]) => Guard::Union(vec![operand]),
            ("Record", &[keys, value]) => self.make_record_guard(keys, |_, _| Ok(value))?,
            ("Partial", &[operand]) => self.evaluate_partial(operand)?,
            ("Required", &[object]) => self.map_properties(object, |builder, _, value| {
                let guard = builder.filter_members(value, |member| *member != Guard::Undefined)?;
                Ok(Some(builder.add_guard(guard)))
            })?,
            ("Pick" | "Omit", &[object, keys]) => {
                let keys = self.list_members(keys)?;
                self.map_properties(object, |_, property, value| {
                    let is_listed =
                        keys.iter().any(|key| matches!(&key.1, Guard::StringLiteral(key) if key == property));
                    Ok((is_listed == (name == "Pick")).then_some(value))
                })?
            }
            ("NonNullable", &[operand]) => {
                self.filter_members(operand, |member| !matches!(member, Guard::Undefined | Guard::Null))?
            }
            ("Exclude" | "Extract", &[operand, selection]) => {
                self.select_members(operand, selection, name == "Extract")?
            }
            _ if UNPASSABLE_TYPES.contains(&name) => Guard::Union(Vec::new()),
            _ => return Err(format!("{name} is neither declared nor a supported standard type")),
        })
    }
}
