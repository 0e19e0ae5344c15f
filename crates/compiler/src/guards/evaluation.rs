//! Evaluates type syntax to guards.

use oxc::ast::ast::*;
use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Literals, Scope, Unsupported, Variable, inference::evaluate_template};
use crate::{
    graph::{Definition, Meaning},
    syntax::get_annotation,
};

const NEVER: Guard = Guard::Union(Vec::new());

impl<'a> GuardBuilder<'a, '_> {
    pub(super) fn evaluate_type(
        &mut self,
        annotation: &'a TSType<'a>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        Ok(match annotation {
            TSType::TSAnyKeyword(_) | TSType::TSUnknownKeyword(_) => Guard::Any,
            TSType::TSUndefinedKeyword(_) | TSType::TSVoidKeyword(_) => Guard::Undefined,
            TSType::TSNullKeyword(_) => Guard::Null,
            TSType::TSBooleanKeyword(_) => Guard::Boolean,
            TSType::TSNumberKeyword(_) => Guard::Number,
            TSType::TSBigIntKeyword(_) => Guard::BigInt,
            TSType::TSTemplateLiteralType(template) if self.is_exact => self.evaluate_template_type(template, scope)?,
            TSType::TSStringKeyword(_) | TSType::TSTemplateLiteralType(_) => Guard::String,
            TSType::TSThisType(_) if self.is_exact && self.is_entered(scope) => {
                let (class, scope) = &self.class_scopes[0];
                self.evaluate_class(scope.module_index, class)?
            }
            TSType::TSThisType(_) if self.is_exact && scope.class_name.is_some() => {
                return Err("`this` can be a subclass".into());
            }
            TSType::TSNeverKeyword(_)
            | TSType::TSSymbolKeyword(_)
            | TSType::TSFunctionType(_)
            | TSType::TSConstructorType(_)
            | TSType::TSThisType(_) => NEVER,
            TSType::TSObjectKeyword(_) => self.make_non_primitive_guard(),
            TSType::TSLiteralType(literal) => match &literal.literal {
                TSLiteral::BooleanLiteral(literal) => Guard::BooleanLiteral(literal.value),
                TSLiteral::NumericLiteral(literal) => Guard::NumberLiteral(literal.value),
                TSLiteral::StringLiteral(literal) => Guard::StringLiteral(literal.value.to_string()),
                TSLiteral::TemplateLiteral(template) => evaluate_template(template),
                TSLiteral::BigIntLiteral(literal) => Guard::BigIntLiteral(literal.value.to_string()),
                TSLiteral::UnaryExpression(unary) => match &unary.argument {
                    Expression::NumericLiteral(literal) => Guard::NumberLiteral(-literal.value),
                    Expression::BigIntLiteral(literal) => Guard::BigIntLiteral(format!("-{}", literal.value)),
                    _ => return Err("this form of literal is not supported".into()),
                },
            },
            TSType::TSArrayType(array) => Guard::Array(self.defer_type(&array.element_type, scope)),
            TSType::TSTupleType(tuple) => self.evaluate_tuple(tuple, scope)?,
            TSType::TSTypeLiteral(literal) => self.evaluate_signatures(&literal.members, scope)?,
            TSType::TSUnionType(union) => Guard::Union(self.defer_types(&union.types, scope)),
            TSType::TSIntersectionType(intersection) => {
                let parts = self.defer_types(&intersection.types, scope);
                self.intersect_all(&parts)?
            }
            TSType::TSTypeOperatorType(operation) => {
                let operand = self.defer_type(&operation.type_annotation, scope);
                match operation.operator {
                    TSTypeOperatorOperator::Keyof => self.evaluate_keys(operand)?,
                    _ => Guard::Union(vec![operand]),
                }
            }
            TSType::TSIndexedAccessType(access) => {
                let (object, key) =
                    (self.defer_type(&access.object_type, scope), self.defer_type(&access.index_type, scope));
                if let TSType::TSTypeQuery(query) = &access.object_type {
                    // The values of a constant object can serve as an enum.
                    let object_name = query.expr_name.as_ts_type_name().map(ToString::to_string).unwrap_or_default();
                    for (name, value, literal) in self.list_literal_properties(object) {
                        self.enum_members.insert(format!("{object_name}.{name}"), literal);
                        self.enum_slots.insert(value, [object_name.clone()].into());
                    }
                }
                self.evaluate_indexed_access(object, key)?
            }
            TSType::TSMappedType(mapped) => self.evaluate_mapped_type(mapped, scope)?,
            TSType::TSTypeQuery(query) => {
                let name = query.expr_name.as_ts_type_name().ok_or("import types are not supported")?;
                let id = self.evaluate_type_query(name, scope)?;
                Guard::Union(vec![id])
            }
            TSType::TSTypeReference(reference) => {
                self.evaluate_named_type(&reference.type_name, reference.type_arguments.as_deref(), scope)?
            }
            TSType::TSConditionalType(_) => return Err("conditional types are not supported".into()),
            _ => return Err("this form of type is not supported".into()),
        })
    }

    pub(super) fn defer_types(&mut self, annotations: &'a [TSType<'a>], scope: &Scope<'a>) -> Vec<GuardId> {
        annotations.iter().map(|annotation| self.defer_type(annotation, scope)).collect()
    }

    /// Returns a guard for an object with `properties`. As in TypeScript, it may have further properties.
    pub(super) fn make_object_guard(&mut self, properties: Vec<(String, GuardId)>, rest: Option<GuardId>) -> Guard {
        Guard::Object { properties, rest: Some(rest.unwrap_or_else(|| self.add_guard(Guard::Any))) }
    }

    /// Returns the name, the slot and the literal of each property of `object` that is one number or string.
    pub(super) fn list_literal_properties(&mut self, object: GuardId) -> Vec<(String, GuardId, Guard)> {
        let Ok(Guard::Object { properties, .. }) = self.get_single_member(object) else { return Vec::new() };
        let add_literal = |(name, value)| match self.get_single_member(value) {
            Ok(literal @ (Guard::NumberLiteral(_) | Guard::StringLiteral(_))) => Some((name, value, literal)),
            _ => None,
        };
        properties.into_iter().filter_map(add_literal).collect()
    }

    fn make_non_primitive_guard(&mut self) -> Guard {
        let any = self.add_guard(Guard::Any);
        let members = [
            self.make_object_guard(Vec::new(), None),
            Guard::Array(any),
            Guard::Map { key: any, value: any },
            Guard::Set(any),
            Guard::Date,
            Guard::Bytes,
            Guard::AnyReference,
        ];
        Guard::Union(members.map(|member| self.add_guard(member)).into())
    }

    fn evaluate_tuple(&mut self, tuple: &'a TSTupleType<'a>, scope: &Scope<'a>) -> Result<Guard, Unsupported> {
        self.enum_members.extend(vatline_bundle::describe_tuple_labels(&crate::syntax::list_tuple_labels(tuple)));
        let (mut elements, mut rest) = (Vec::new(), None);
        for element in &tuple.element_types {
            if rest.is_some() {
                return Err("a rest element must be the last element of a tuple".into());
            }
            let (guard, is_rest) = self.defer_tuple_element(element, scope);
            if !is_rest {
                elements.push(guard);
                continue;
            }
            match self.get_single_member(guard)? {
                Guard::Array(element) => rest = Some(element),
                Guard::Tuple { elements: spread_elements, rest: spread_rest } => {
                    elements.extend(spread_elements);
                    rest = spread_rest;
                }
                _ => return Err("a rest element must be an array or a tuple".into()),
            }
        }
        Ok(Guard::Tuple { elements, rest })
    }

    /// Returns the slot of `element`, and whether it is a rest element.
    fn defer_tuple_element(&mut self, element: &'a TSTupleElement<'a>, scope: &Scope<'a>) -> (GuardId, bool) {
        match element {
            TSTupleElement::TSOptionalType(optional) => {
                let guard = self.defer_type(&optional.type_annotation, scope);
                (self.make_optional(guard), false)
            }
            TSTupleElement::TSRestType(rest) => match &rest.type_annotation {
                TSType::TSNamedTupleMember(member) => (self.defer_tuple_element(&member.element_type, scope).0, true),
                annotation => (self.defer_type(annotation, scope), true),
            },
            TSTupleElement::TSNamedTupleMember(member) => {
                let (guard, is_rest) = self.defer_tuple_element(&member.element_type, scope);
                (if member.optional { self.make_optional(guard) } else { guard }, is_rest)
            }
            _ => (self.defer_type(element.to_ts_type(), scope), false),
        }
    }

    pub(super) fn evaluate_signatures(
        &mut self,
        signatures: &'a [TSSignature<'a>],
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let (mut properties, mut rest) = (Vec::new(), None);
        for signature in signatures {
            let (key, guard, is_optional) = match signature {
                TSSignature::TSPropertySignature(property) => {
                    let guard = self.defer_annotation(get_annotation(&property.type_annotation), scope);
                    (&property.key, guard, property.optional)
                }
                TSSignature::TSMethodSignature(method) => (&method.key, self.add_guard(NEVER), method.optional),
                TSSignature::TSIndexSignature(signature) => {
                    rest = Some(self.defer_type(&signature.type_annotation.type_annotation, scope));
                    continue;
                }
                _ => return Ok(NEVER),
            };
            // A symbol brands the type, and no value has such a property.
            let Some(name) = self.evaluate_property_key(key, scope) else { continue };
            properties.push((name, if is_optional { self.make_optional(guard) } else { guard }));
        }
        Ok(self.make_object_guard(properties, rest))
    }

    fn evaluate_mapped_type(&mut self, mapped: &'a TSMappedType<'a>, scope: &Scope<'a>) -> Result<Guard, Unsupported> {
        if mapped.name_type.is_some() || mapped.optional == Some(TSMappedTypeModifierOperator::Minus) {
            return Err("mapped types with `as` or `-?` are not supported".into());
        }
        let keys = self.defer_type(&mapped.constraint, scope);
        let source = match &mapped.constraint {
            TSType::TSTypeOperatorType(operation) => Some(self.defer_type(&operation.type_annotation, scope)),
            _ => None,
        };
        self.make_record_guard(keys, |builder, key| {
            let mut scope = scope.clone();
            scope.type_arguments.push((mapped.key.name.as_str(), key));
            let value = builder.defer_annotation(mapped.type_annotation.as_ref(), &scope);
            // `[K in keyof T]` keeps the optional properties of `T` optional.
            let is_inherited_optional = match source {
                Some(source) => {
                    let property = builder.evaluate_indexed_access(source, key)?;
                    let property = builder.add_guard(property);
                    builder.list_members(property)?.iter().any(|member| member.1 == Guard::Undefined)
                }
                None => false,
            };
            Ok(if mapped.optional.is_some() || is_inherited_optional { builder.make_optional(value) } else { value })
        })
    }

    /// Evaluates `typeof name`.
    pub(super) fn evaluate_type_query(
        &mut self,
        name: &'a TSTypeName<'a>,
        scope: &Scope<'a>,
    ) -> Result<GuardId, Unsupported> {
        let guard = match (self.graph.resolve_type_name(scope.module_index, name, Meaning::Value), name) {
            (Some(Definition::Constant(index, annotation, value)), _) if annotation.is_some() || value.is_some() => {
                let scope = Scope { is_queried: true, ..Scope::for_module(index) };
                return Ok(self.defer_variable(
                    Variable { annotation, value, is_optional: false },
                    Literals::Outermost,
                    &scope,
                ));
            }
            (Some(Definition::Enum(index, declaration)), _) => {
                let properties = self.evaluate_enum_members(index, declaration);
                self.make_object_guard(properties, None)
            }
            (None, TSTypeName::QualifiedName(qualified)) => {
                let object = self.evaluate_type_query(&qualified.left, scope)?;
                let key = self.add_guard(Guard::StringLiteral(qualified.right.name.to_string()));
                self.evaluate_indexed_access(object, key)?
            }
            _ => return Err(format!("{name} is not a constant with an annotation or a value")),
        };
        Ok(self.add_guard(guard))
    }

    pub(super) fn evaluate_enum_members(
        &mut self,
        index: usize,
        declaration: &'a TSEnumDeclaration<'a>,
    ) -> Vec<(String, GuardId)> {
        let module = &self.graph.modules[index];
        let scoping = &module.scoping;
        let members =
            module.iter_merged_enums(declaration).flat_map(|part| std::iter::repeat(part).zip(&part.body.members));
        let members = members.map(|(declaration, member)| {
            let name = member.id.static_name();
            let symbol =
                declaration.body.scope_id.get().and_then(|scope| scoping.get_binding(scope, name.as_str().into()));
            let guard = match symbol.and_then(|symbol| scoping.get_enum_member_value(symbol)) {
                Some(oxc::syntax::constant_value::ConstantValue::Number(value)) => Guard::NumberLiteral(*value),
                Some(oxc::syntax::constant_value::ConstantValue::String(value)) => {
                    Guard::StringLiteral(value.to_string())
                }
                None => Guard::Number,
            };
            // A computed member is a `number`, as in TypeScript, and its source stands for its value.
            let value = match &member.initializer {
                Some(value) if guard == Guard::Number => {
                    let value = self.defer_value(value, Literals::Outermost, &Scope::for_module(index));
                    self.make_opaque_guard(value)
                }
                _ => guard.clone(),
            };
            self.enum_members.insert(format!("{}.{name}", declaration.id.name), value);
            let id = self.add_guard(guard);
            self.enum_slots.insert(id, [declaration.id.name.to_string()].into());
            (name.to_string(), id)
        });
        members.collect()
    }
}
