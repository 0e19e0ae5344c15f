//! Infers the types of initializers, default values and constants. An expression that is not listed here has no guard.

use oxc::ast::ast::*;
use vatline_bundle::{Guard, GuardId};

use super::{
    GuardBuilder, Scope, Syntax, Unsupported,
    declarations::{Variable, find_local_variable, is_empty_value},
};
use crate::{
    classes::{get_class_name, get_member_name, get_property_name},
    graph::Definition,
    syntax::{list_fields, list_parameter_properties},
};

pub(super) const NOT_EVIDENT: &str = "the type of this expression is not evident";

/// Which literals of an expression keep their literal types.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Literals {
    /// None, as in a field or a parameter.
    Widened,
    /// Only a primitive, as in a `const`.
    Outermost,
    /// All, as with `as const`.
    Nested,
}

impl<'a> GuardBuilder<'a, '_> {
    pub(super) fn defer_value(&mut self, value: &'a Expression<'a>, literals: Literals, scope: &Scope<'a>) -> GuardId {
        self.defer_syntax(Syntax::Value(value, literals), scope)
    }

    /// Returns the type of a variable, a parameter or a field. Without either part it is `any`, as in TypeScript.
    pub(super) fn defer_variable(
        &mut self,
        Variable { annotation, value, is_optional }: Variable<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> GuardId {
        let guard = match (annotation, value) {
            (None, Some(Expression::TSAsExpression(cast))) if !cast.type_annotation.is_const_type_reference() => {
                self.defer_type(&cast.type_annotation, scope)
            }
            (None, Some(value)) => self.defer_value(value, literals, scope),
            _ => self.defer_annotation(annotation, scope),
        };
        if is_optional { self.make_optional(guard) } else { guard }
    }

    /// Returns the type of a parameter without an annotation, from its default value and those within its `pattern`.
    pub(super) fn infer_parameter(
        &mut self,
        pattern: &'a BindingPattern<'a>,
        default: Option<&'a Expression<'a>>,
        scope: &Scope<'a>,
    ) -> GuardId {
        let defaults = match (pattern, default) {
            (BindingPattern::AssignmentPattern(assignment), _) => {
                let guard = self.infer_parameter(&assignment.left, Some(&assignment.right), scope);
                return self.make_optional(guard);
            }
            (_, Some(Expression::ObjectExpression(object))) => {
                object.properties.iter().map(ObjectPropertyKind::as_property).collect()
            }
            (_, default) => default.is_none().then(Vec::new),
        };
        let (BindingPattern::ObjectPattern(object), Some(defaults)) = (pattern, defaults) else {
            return self.defer_variable(Variable { value: default, ..Variable::default() }, Literals::Widened, scope);
        };
        let properties = object.properties.iter().filter_map(|property| {
            let name = property.key.static_name()?.into_owned();
            let default = defaults.iter().rfind(|default| default.key.is_specific_static_name(&name));
            Some((name, self.infer_parameter(&property.value, default.map(|default| &default.value), scope)))
        });
        let properties = properties.collect();
        let guard = self.make_object_guard(properties, None);
        self.add_guard(guard)
    }

    pub(super) fn evaluate_value(
        &mut self,
        value: &'a Expression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let guard = match value {
            Expression::BooleanLiteral(literal) => Guard::BooleanLiteral(literal.value),
            Expression::NumericLiteral(literal) => Guard::NumberLiteral(literal.value),
            Expression::StringLiteral(literal) => Guard::StringLiteral(literal.value.to_string()),
            Expression::BigIntLiteral(_) => Guard::BigInt,
            Expression::TemplateLiteral(template) => evaluate_template(template),
            // TypeScript widens these to `any`, or else allows no other value.
            _ if value.is_null_or_undefined() && literals == Literals::Widened => Guard::Any,
            Expression::NullLiteral(_) => Guard::Null,
            _ if value.is_undefined() => Guard::Undefined,
            Expression::ArrowFunctionExpression(_)
            | Expression::FunctionExpression(_)
            | Expression::RegExpLiteral(_) => Guard::Union(Vec::new()),
            Expression::TSAsExpression(cast) => {
                self.infer_assertion(&cast.expression, &cast.type_annotation, literals, scope)
            }
            Expression::TSTypeAssertion(cast) => {
                self.infer_assertion(&cast.expression, &cast.type_annotation, literals, scope)
            }
            Expression::TSSatisfiesExpression(satisfies) => {
                self.evaluate_value(&satisfies.expression, literals, scope)?
            }
            Expression::TSNonNullExpression(assertion) => {
                let operand = self.defer_value(&assertion.expression, literals, scope);
                self.evaluate_standard_type("NonNullable", &[operand])?
            }
            Expression::UnaryExpression(unary) => match (unary.operator, &unary.argument) {
                (UnaryOperator::UnaryNegation, Expression::NumericLiteral(literal)) => {
                    Guard::NumberLiteral(-literal.value)
                }
                (UnaryOperator::LogicalNot | UnaryOperator::Delete, _) => Guard::Boolean,
                (UnaryOperator::Typeof, _) => Guard::String,
                (UnaryOperator::Void, _) => Guard::Undefined,
                (_, operand) => self.infer_arithmetic(&[operand], false, scope)?,
            },
            Expression::BinaryExpression(binary) if binary.operator.is_arithmetic() || binary.operator.is_bitwise() => {
                let is_addition = binary.operator == BinaryOperator::Addition;
                self.infer_arithmetic(&[&binary.right, &binary.left], is_addition, scope)?
            }
            Expression::BinaryExpression(_) => Guard::Boolean,
            Expression::LogicalExpression(logical) => {
                let mut left = self.defer_alternative(&logical.left, literals, scope);
                if logical.operator != LogicalOperator::And {
                    let guard = self.evaluate_standard_type("NonNullable", &[left])?;
                    left = self.add_guard(guard);
                }
                Guard::Union(vec![left, self.defer_alternative(&logical.right, literals, scope)])
            }
            Expression::ConditionalExpression(conditional) => {
                let branches = [&conditional.consequent, &conditional.alternate];
                Guard::Union(branches.map(|branch| self.defer_alternative(branch, literals, scope)).into())
            }
            Expression::ArrayExpression(array) => self.infer_array(array, literals.get_nested(), scope)?,
            Expression::ObjectExpression(object) => self.infer_object(object, literals.get_nested(), scope)?,
            Expression::NewExpression(new) => self.infer_instance(new, scope)?,
            Expression::CallExpression(call) => self.infer_call(call, literals, scope)?,
            Expression::ChainExpression(chain) => {
                let guard = match &chain.expression {
                    ChainElement::CallExpression(call) => self.infer_call(call, literals, scope)?,
                    element => {
                        self.infer_member(element.as_member_expression().ok_or(NOT_EVIDENT)?, literals, scope)?
                    }
                };
                Guard::Union([guard, Guard::Undefined].map(|guard| self.add_guard(guard)).into())
            }
            _ => self.infer_named_value(value, literals, scope)?,
        };
        Ok(match guard {
            Guard::BooleanLiteral(_) if literals == Literals::Widened => Guard::Boolean,
            Guard::NumberLiteral(_) if literals == Literals::Widened => Guard::Number,
            Guard::StringLiteral(_) if literals == Literals::Widened => Guard::String,
            _ => guard,
        })
    }

    /// Defers one of several values that have a common type, to which `null` and `[]` add no `any`.
    pub(super) fn defer_alternative(
        &mut self,
        value: &'a Expression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> GuardId {
        self.defer_value(value, if is_empty_value(value) { Literals::Nested } else { literals }, scope)
    }

    fn infer_assertion(
        &mut self,
        value: &'a Expression<'a>,
        annotation: &'a TSType<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Guard {
        Guard::Union(vec![match (annotation.is_const_type_reference(), literals) {
            (true, Literals::Widened) => self.defer_value(value, literals, scope),
            (true, _) => self.defer_value(value, Literals::Nested, scope),
            (false, _) => self.defer_type(annotation, scope),
        }])
    }

    fn infer_arithmetic(
        &mut self,
        operands: &[&'a Expression<'a>],
        is_addition: bool,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let mut types = Vec::new();
        for operand in operands {
            let operand = self.defer_value(operand, Literals::Widened, scope);
            // One operand can decide the type, so another need not have a guard.
            match (self.find_primitive_type(operand), is_addition) {
                (Some(guard @ Guard::String), true) | (Some(guard @ (Guard::Number | Guard::BigInt)), false) => {
                    return Ok(guard);
                }
                (guard, _) => types.push(guard),
            }
        }
        match types.into_iter().collect::<Option<Vec<_>>>() {
            Some(types) if types.contains(&Guard::Any) => Ok(if is_addition { Guard::Any } else { Guard::Number }),
            Some(types) if types.iter().all(|guard| *guard == Guard::BigInt) => Ok(Guard::BigInt),
            Some(_) => Ok(Guard::Number),
            None => Err(NOT_EVIDENT.into()),
        }
    }

    /// Returns `number`, `bigint`, `string` or `any` if all members of the slot `id` belong to it.
    pub(super) fn find_primitive_type(&mut self, id: GuardId) -> Option<Guard> {
        let mut types = self.list_members(id).ok()?.into_iter().map(|(_, guard)| match guard {
            Guard::Number | Guard::NumberLiteral(_) => Some(Guard::Number),
            Guard::BigInt | Guard::BigIntLiteral(_) => Some(Guard::BigInt),
            Guard::String | Guard::StringLiteral(_) | Guard::StringPattern(_) => Some(Guard::String),
            Guard::Any => Some(Guard::Any),
            _ => None,
        });
        let first = types.next()??;
        types.all(|other| other.as_ref() == Some(&first)).then_some(first)
    }

    fn infer_array(
        &mut self,
        array: &'a ArrayExpression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let (mut elements, mut is_tuple) = (Vec::new(), literals == Literals::Nested);
        if !is_tuple && array.elements.iter().all(|element| element.as_expression().is_some_and(is_empty_value)) {
            let values = array.elements.iter().map(|item| self.defer_value(item.to_expression(), literals, scope));
            let element = if array.elements.is_empty() { Guard::Any } else { Guard::Union(values.collect()) };
            return Ok(Guard::Array(self.add_guard(element)));
        }
        for element in &array.elements {
            match element {
                ArrayExpressionElement::SpreadElement(spread) => {
                    let source = self.defer_value(&spread.argument, literals, scope);
                    if let Ok(Guard::Tuple { elements: spread_elements, rest: None }) = self.get_single_member(source) {
                        elements.extend(spread_elements);
                    } else {
                        elements.push(self.get_iterated_type(source)?);
                        is_tuple = false;
                    }
                }
                ArrayExpressionElement::Elision(_) => elements.push(self.add_guard(Guard::Undefined)),
                _ => elements.push(self.defer_alternative(element.to_expression(), literals, scope)),
            }
        }
        Ok(match is_tuple {
            true => Guard::Tuple { elements, rest: None },
            false => Guard::Array(self.add_guard(Guard::Union(elements))),
        })
    }

    /// Returns the type of the values that a loop over a value of the slot `id` gets.
    pub(super) fn get_iterated_type(&mut self, id: GuardId) -> Result<GuardId, Unsupported> {
        let mut members = Vec::new();
        for (id, guard) in self.list_members(id)? {
            match guard {
                Guard::Any | Guard::String => members.push(id),
                Guard::Array(element) | Guard::Set(element) => members.push(element),
                Guard::Tuple { elements, rest } => members.extend(elements.into_iter().chain(rest)),
                Guard::Map { key, value } => {
                    members.push(self.add_guard(Guard::Tuple { elements: vec![key, value], rest: None }));
                }
                _ => return Err(NOT_EVIDENT.into()),
            }
        }
        Ok(self.add_guard(Guard::Union(members)))
    }

    fn infer_object(
        &mut self,
        object: &'a ObjectExpression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let (mut properties, mut rests) = (Vec::<(String, GuardId)>::new(), Vec::new());
        for property in &object.properties {
            match property {
                ObjectPropertyKind::ObjectProperty(property) => {
                    let value = self.defer_value(&property.value, literals, scope);
                    match self.evaluate_property_key(&property.key, scope) {
                        Some(name) => {
                            properties.retain(|earlier| earlier.0 != name);
                            properties.push((name, value));
                        }
                        None => rests.push(value),
                    }
                }
                ObjectPropertyKind::SpreadProperty(spread) => {
                    let source = self.defer_value(&spread.argument, literals, scope);
                    let (added, rest) = match self.get_single_member(source)? {
                        Guard::Object { properties, rest } => (properties, rest),
                        Guard::Any => return Ok(Guard::Any),
                        _ => return Err(NOT_EVIDENT.into()),
                    };
                    rests.extend(rest.filter(|_| self.is_index_signature(rest)));
                    for (name, value) in added {
                        let Some(earlier) = properties.iter_mut().find(|earlier| earlier.0 == name) else {
                            properties.push((name, value));
                            continue;
                        };
                        // An optional property that is absent leaves the earlier value.
                        let members = self.list_members(value)?.into_iter();
                        let members = members.map(|(id, guard)| if guard == Guard::Undefined { earlier.1 } else { id });
                        earlier.1 = self.add_guard(Guard::Union(members.collect()));
                    }
                }
            }
        }
        let rest = (!rests.is_empty()).then(|| self.add_guard(Guard::Union(rests)));
        Ok(self.make_object_guard(properties, rest))
    }

    /// Returns `None` if `key` is a symbol, or is not constant.
    pub(super) fn evaluate_property_key(&mut self, key: &'a PropertyKey<'a>, scope: &Scope<'a>) -> Option<String> {
        if let Some(name) = key.static_name() {
            return Some(name.into_owned());
        }
        let key = self.defer_value(key.as_expression()?, Literals::Outermost, scope);
        super::operators::get_key_name(&self.get_single_member(key).ok()?)
    }

    /// Infers the type of a variable or of a property access.
    fn infer_named_value(
        &mut self,
        value: &'a Expression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let (variable, scope) = match (self.graph.resolve_expression(scope.module_index, value), value) {
            (Some(Definition::Constant(index, annotation, value)), _) if annotation.is_some() || value.is_some() => {
                (Variable { annotation, value, is_optional: false }, scope.enter_module(index))
            }
            (None, Expression::Identifier(identifier)) => {
                let module = &self.graph.modules[scope.module_index];
                let symbol = module.scoping.get_reference(identifier.reference_id()).symbol_id().ok_or(NOT_EVIDENT)?;
                if let Some((_, argument)) = scope.callback_arguments.iter().rfind(|argument| argument.0 == symbol) {
                    return Ok(Guard::Union(vec![*argument]));
                }
                (find_local_variable(module, symbol).ok_or(NOT_EVIDENT)?, scope.clone())
            }
            (Some(Definition::Global("Infinity" | "NaN")), _) => return Ok(Guard::Number),
            _ => return self.infer_member(value.as_member_expression().ok_or(NOT_EVIDENT)?, literals, scope),
        };
        Ok(self.infer_variable_use(variable, literals, &scope))
    }

    fn infer_variable_use(&mut self, variable: Variable<'a>, literals: Literals, scope: &Scope<'a>) -> Guard {
        Guard::Union(vec![self.defer_variable(variable, literals.min(Literals::Outermost), scope)])
    }

    fn infer_member(
        &mut self,
        member: &'a MemberExpression<'a>,
        literals: Literals,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let name = get_property_name(scope.class_name.unwrap_or_default(), member);
        let find_field = |class: &'a Class<'a>, is_static: bool| {
            let mut fields = list_fields(class).filter(|field| field.r#static == is_static && name.is_some());
            let field = fields.find(|field| get_member_name(get_class_name(class), &field.key) == name);
            let mut parameters = list_parameter_properties(class).filter(|_| !is_static);
            let parameter =
                parameters.find(|item| item.pattern.get_identifier_name().map(|name| name.to_string()) == name);
            field.map(Variable::from_field).or(parameter.map(Variable::from_parameter))
        };
        let field = match (self.graph.resolve_expression(scope.module_index, member.object()), member.object()) {
            (Some(Definition::Enum(index, declaration)), _) if name.is_some() => {
                let members = self.evaluate_enum_members(index, declaration).into_iter();
                let selected = members.filter(|item| literals == Literals::Widened || Some(&item.0) == name.as_ref());
                return Ok(Guard::Union(selected.map(|member| member.1).collect()));
            }
            (Some(Definition::Class(index, class)), _) => find_field(class, true).zip(Some(scope.enter_module(index))),
            (Some(Definition::Global("Math" | "Number")), _) => return Ok(Guard::Number),
            (_, Expression::ThisExpression(_)) if self.is_exact && !self.is_entered(scope) => None,
            (_, Expression::ThisExpression(_)) => {
                self.class_scopes.iter().find_map(|(class, scope)| Some((find_field(class, false)?, scope.clone())))
            }
            (_, object) => {
                let key = match member {
                    MemberExpression::ComputedMemberExpression(access) => {
                        self.defer_value(&access.expression, Literals::Outermost, scope)
                    }
                    _ => self.add_guard(Guard::StringLiteral(name.ok_or(NOT_EVIDENT)?)),
                };
                let object = self.defer_value(object, literals, scope);
                let object = self.evaluate_standard_type("NonNullable", &[object])?;
                let object = self.add_guard(object);
                return self.evaluate_indexed_access(object, key);
            }
        };
        let (variable, scope) = field.ok_or(NOT_EVIDENT)?;
        Ok(self.infer_variable_use(variable, literals, &scope))
    }
}

impl Literals {
    /// Returns the mode of the elements and the properties of a value that has this one.
    fn get_nested(self) -> Self {
        if self == Self::Nested { self } else { Self::Widened }
    }
}

pub(super) fn evaluate_template(template: &TemplateLiteral) -> Guard {
    template.single_quasi().map_or(Guard::String, |text| Guard::StringLiteral(text.to_string()))
}
