//! Evaluates type syntax, and the types of constants, to guards.

use oxc::ast::ast::*;
use vatline_bundle::{Guard, GuardId};

use super::{GuardBuilder, Scope, Unsupported};
use crate::{
    graph::{Definition, MAX_CHAIN_LENGTH, Meaning},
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
            TSType::TSStringKeyword(_) | TSType::TSTemplateLiteralType(_) => Guard::String,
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
                TSLiteral::BigIntLiteral(_) => Guard::BigInt,
                TSLiteral::UnaryExpression(unary) => evaluate_unary(unary).unwrap_or(Guard::BigInt),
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
            let name = match (key.static_name(), key.as_expression()) {
                (Some(name), _) => name.into_owned(),
                (None, Some(computed)) => match self.infer_guard(scope.module_index, computed, 0) {
                    Guard::StringLiteral(name) => name,
                    Guard::NumberLiteral(number) => number.to_string(),
                    // A symbol brands the type, and no value has such a property.
                    _ => continue,
                },
                (None, None) => continue,
            };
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
    fn evaluate_type_query(&mut self, name: &'a TSTypeName<'a>, scope: &Scope<'a>) -> Result<GuardId, Unsupported> {
        let guard = match (self.graph.resolve_type_name(scope.module_index, name, Meaning::Value), name) {
            (Some(Definition::Constant(index, Some(annotation), _)), _) => {
                return Ok(self.defer_type(annotation, &Scope::for_module(index)));
            }
            (Some(Definition::Constant(index, None, Some(value))), _) => self.infer_guard(index, value, 0),
            (Some(Definition::Enum(index, declaration)), _) => {
                let properties = self.evaluate_enum_members(index, declaration);
                self.make_object_guard(properties, None)
            }
            (None, TSTypeName::QualifiedName(qualified)) => {
                let object = self.evaluate_type_query(&qualified.left, scope)?;
                let key = self.add_guard(Guard::StringLiteral(qualified.right.name.to_string()));
                self.evaluate_indexed_access(object, key)?
            }
            _ => Guard::Any,
        };
        if guard == Guard::Any {
            return Err(format!("{name} is not a constant with an annotation or a literal value"));
        }
        Ok(self.add_guard(guard))
    }

    pub(super) fn evaluate_enum_members(
        &mut self,
        index: usize,
        declaration: &TSEnumDeclaration<'a>,
    ) -> Vec<(String, GuardId)> {
        let scoping = &self.graph.modules[index].scoping;
        let members = declaration.body.members.iter().map(|member| {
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
            self.enum_members.insert(format!("{}.{name}", declaration.id.name), guard.clone());
            (name.to_string(), self.add_guard(guard))
        });
        members.collect()
    }

    /// Returns the type that TypeScript infers for a parameter with the default value `default`.
    pub(super) fn infer_widened_guard(&mut self, index: usize, default: &'a Expression<'a>) -> GuardId {
        if let Expression::TSAsExpression(cast) = default
            && !cast.type_annotation.is_const_type_reference()
        {
            return self.defer_type(&cast.type_annotation, &Scope::for_module(index));
        }
        let guard = self.infer_widened_value(index, default, 0);
        self.add_guard(guard)
    }

    /// Returns the type of a constant. It has literal types if it is a primitive or is marked `as const`.
    fn infer_guard(&mut self, index: usize, value: &'a Expression<'a>, depth: usize) -> Guard {
        let is_frozen = matches!(value, Expression::CallExpression(_));
        let mut cast = value;
        while let Expression::TSSatisfiesExpression(satisfies) = cast {
            cast = &satisfies.expression;
        }
        let is_const =
            matches!(cast, Expression::TSAsExpression(cast) if cast.type_annotation.is_const_type_reference());
        match self.graph.find_initializer(index, value).1 {
            Expression::ArrayExpression(_) | Expression::ObjectExpression(_) if !is_const && !is_frozen => {
                self.infer_widened_value(index, value, depth)
            }
            _ => self.infer_value(index, value, depth, false),
        }
    }

    fn infer_widened_value(&mut self, index: usize, value: &'a Expression<'a>, depth: usize) -> Guard {
        self.infer_value(index, value, depth, true)
    }

    fn infer_value(&mut self, index: usize, value: &'a Expression<'a>, depth: usize, is_widened: bool) -> Guard {
        let (index, value) = self.graph.find_initializer(index, value);
        let infer_child = |builder: &mut Self, child: &'a Expression<'a>| {
            let guard = builder.infer_value(index, child, depth + 1, is_widened);
            builder.add_guard(guard)
        };
        let guard = match value {
            _ if depth > MAX_CHAIN_LENGTH || self.slots.len() > super::MAX_SLOT_COUNT => Guard::Any,
            Expression::BooleanLiteral(literal) => Guard::BooleanLiteral(literal.value),
            Expression::NumericLiteral(literal) => Guard::NumberLiteral(literal.value),
            Expression::StringLiteral(literal) => Guard::StringLiteral(literal.value.to_string()),
            Expression::BigIntLiteral(_) => Guard::BigInt,
            Expression::NullLiteral(_) if !is_widened => Guard::Null,
            Expression::TemplateLiteral(template) => evaluate_template(template),
            Expression::UnaryExpression(unary) => evaluate_unary(unary).unwrap_or(Guard::Any),
            Expression::BinaryExpression(binary) if binary.operator.is_arithmetic() => {
                match [&binary.left, &binary.right].map(|operand| self.infer_value(index, operand, depth + 1, true)) {
                    [left, right] if left == right && matches!(left, Guard::Number | Guard::BigInt) => left,
                    _ => Guard::Any,
                }
            }
            Expression::StaticMemberExpression(member) => match self.graph.resolve_expression(index, &member.object) {
                Some(Definition::Enum(index, declaration)) => {
                    let members = self.evaluate_enum_members(index, declaration).into_iter();
                    let selected = members.filter(|(name, _)| is_widened || *name == member.property.name.as_str());
                    let selected = self.add_guard(Guard::Union(selected.map(|member| member.1).collect()));
                    return self.get_single_member(selected).unwrap_or(Guard::Union(vec![selected]));
                }
                _ => Guard::Any,
            },
            Expression::ArrayExpression(array) => {
                let elements = array.elements.iter().map(|element| Some(infer_child(self, element.as_expression()?)));
                match elements.collect::<Option<Vec<_>>>() {
                    Some(elements) if !is_widened => Guard::Tuple { elements, rest: None },
                    Some(elements) if !elements.is_empty() => Guard::Array(self.add_guard(Guard::Union(elements))),
                    _ => Guard::Array(self.add_guard(Guard::Any)),
                }
            }
            Expression::ObjectExpression(object) => {
                let properties = object.properties.iter().map(|property| {
                    let property = property.as_property()?;
                    Some((property.key.static_name()?.into_owned(), infer_child(self, &property.value)))
                });
                match properties.collect() {
                    Some(properties) => self.make_object_guard(properties, None),
                    None => Guard::Any,
                }
            }
            _ => Guard::Any,
        };
        match guard {
            Guard::BooleanLiteral(_) if is_widened => Guard::Boolean,
            Guard::NumberLiteral(_) if is_widened => Guard::Number,
            Guard::StringLiteral(_) if is_widened => Guard::String,
            _ => guard,
        }
    }
}

fn evaluate_template(template: &TemplateLiteral) -> Guard {
    template.single_quasi().map_or(Guard::String, |text| Guard::StringLiteral(text.to_string()))
}

fn evaluate_unary(unary: &UnaryExpression) -> Option<Guard> {
    match (unary.operator, &unary.argument) {
        (UnaryOperator::UnaryNegation, Expression::NumericLiteral(literal)) => {
            Some(Guard::NumberLiteral(-literal.value))
        }
        _ => None,
    }
}
