//! Describes a field's initializer, so that objects can still get its value after a deploy has changed or removed it.

use std::collections::BTreeSet;

use oxc::{ast::ast::*, span::GetSpan, syntax::constant_value::ConstantValue};
use vatline_bundle::{
    Bound, CONSTRUCTOR_INPUT, Content, FieldOrigin, FieldShape, Initializer, Initializers, hash_sources,
};

use crate::{
    classes::{PersistentClass, get_class_name, get_literal_default, get_member_name, is_stored_field},
    graph::{Definition, Graph},
    name_uses::{Code, NameCollector},
    shapes::evaluate_number,
    super_arguments::{SuperArgument, find_super_argument},
    syntax::{list_fields, list_methods},
};

/// A larger or a cyclic initializer counts as computed.
const MAX_NODE_COUNT: usize = 256;
const MAX_SAFE_INTEGER: f64 = ((1_u64 << 53) - 1) as f64;

/// Returns the name and the initializer of each field that `class` itself declares with one.
pub(crate) fn list_initializers<'a, 'b>(class: &'b Class<'a>) -> impl Iterator<Item = (String, &'b Expression<'a>)> {
    let parameters = list_methods(class).flat_map(|method| &method.value.params.items);
    let parameters = parameters.filter(|parameter| parameter.has_modifier()).filter_map(|parameter| {
        Some((parameter.pattern.get_identifier_name()?.to_string(), get_literal_default(parameter)?))
    });
    let fields = list_fields(class).filter(|field| is_stored_field(field));
    parameters.chain(
        fields.filter_map(|field| Some((get_member_name(get_class_name(class), &field.key)?, field.value.as_ref()?))),
    )
}

/// `fields` are those of `class`.
pub(crate) fn describe_initializers<'a>(
    graph: &Graph<'a>,
    class: &PersistentClass<'a>,
    fields: &[FieldShape],
) -> Initializers {
    let mut sequence = Vec::new();
    for (owner_index, &owner) in class.lineage.iter().enumerate().rev() {
        for (name, value) in list_initializers(owner.1) {
            let field = fields.iter().find(|field| field.name == name && field.origin == FieldOrigin::Initializer);
            let Some(field) = field else { continue };
            let default = describe_initializer(graph, (class, fields), owner, field, value);
            let initializer = match find_super_argument(graph, class, owner_index, &name) {
                Some(SuperArgument::Constant(source)) => Initializer::Constant(source),
                Some(SuperArgument::Computed) => {
                    let used_fields = [CONSTRUCTOR_INPUT.into()].into();
                    let argument = Initializer::Computed { hash: [0; 8], dependency_hash: [0; 8], used_fields };
                    combine_initializers([&default, &argument])
                }
                None => default,
            };
            sequence.push((name, initializer));
        }
    }
    for index in 0..sequence.len() {
        let (name, initializer) = &sequence[index];
        if let Some(overridden_index) = sequence[..index].iter().rposition(|(other, _)| other == name)
            && sequence[overridden_index + 1..=index].iter().any(|(_, reader)| reader.uses_field(name))
        {
            sequence[index].1 = combine_initializers([&sequence[overridden_index].1, initializer]);
        }
    }
    let mut initializers = Initializers::new();
    initializers.extend(sequence);
    initializers
}

/// Describes a field that has the value of each of `initializers` in turn.
fn combine_initializers(initializers: [&Initializer; 2]) -> Initializer {
    let (mut sources, mut dependencies, mut inputs) = (String::new(), String::new(), BTreeSet::new());
    for initializer in initializers {
        match initializer {
            Initializer::Constant(source) => sources += &format!("{:?}", source.as_bytes()),
            Initializer::Computed { hash, dependency_hash, used_fields } => {
                sources += &format!("{hash:?}");
                dependencies += &format!("{dependency_hash:?}");
                inputs.extend(used_fields.iter().cloned());
            }
        }
    }
    let [hash, dependency_hash] = [sources, dependencies].map(|text| hash_sources([&*text]));
    Initializer::Computed { hash, dependency_hash, used_fields: inputs }
}

/// Describes `value`, the initializer of `field` in `owner`. `fields` are all those of `class`.
fn describe_initializer<'a>(
    graph: &Graph<'a>,
    (class, fields): (&PersistentClass<'a>, &[FieldShape]),
    owner: (usize, &'a Class<'a>),
    field: &FieldShape,
    value: &'a Expression<'a>,
) -> Initializer {
    let mut printer = ConstantPrinter { graph, node_count: 0 };
    let constant = match field.content {
        Content::Value(_) => printer.print_value(owner.0, value),
        _ => printer.print_attachment(owner.0, value, &field.content),
    };
    constant.map(Initializer::Constant).unwrap_or_else(|| {
        let names = NameCollector::new(graph, class, owner).collect_names(Code::Expression(value));
        let field_names = fields.iter().map(|field| field.name.clone());
        Initializer::Computed {
            hash: hash_sources([value.span().source_text(graph.modules[owner.0].file.text)]),
            dependency_hash: names.hash_dependencies(),
            used_fields: field_names.filter(|name| names.has_this && names.reachable_names.contains(name)).collect(),
        }
    })
}

/// Each method returns JavaScript, or `None` unless the expression is a constant.
struct ConstantPrinter<'a, 'b> {
    graph: &'b Graph<'a>,
    node_count: usize,
}

/// Returns `value`, an expression of the module at `module_index`, as JavaScript, or `None` unless it is a constant.
pub(crate) fn print_constant<'a>(graph: &Graph<'a>, module_index: usize, value: &'a Expression<'a>) -> Option<String> {
    ConstantPrinter { graph, node_count: 0 }.print_value(module_index, value)
}

fn print_string(text: &str) -> String {
    format!("\"{}\"", text.escape_default())
}

fn print_number(number: f64) -> Option<String> {
    (!number.is_nan()).then(|| number.to_string().replace("inf", "Infinity"))
}

impl<'a> ConstantPrinter<'a, '_> {
    fn print_attachment(&self, index: usize, value: &'a Expression<'a>, content: &Content) -> Option<String> {
        let Expression::NewExpression(new) = value.get_inner_expression() else { return None };
        let Definition::Runtime(class_name) = self.graph.resolve_expression(index, &new.callee)? else { return None };
        let Content::Counter { min, max } = content else {
            return new.arguments.is_empty().then(|| format!("new {class_name}()"));
        };
        let evaluate_bound = |bound: &Bound, default| match *bound {
            Bound::Absent => Some(default),
            Bound::Constant(bound) => Some(bound),
            Bound::Computed | Bound::Unknown | Bound::Source(_) => None,
        };
        let (min, max) = (evaluate_bound(min, f64::NEG_INFINITY)?, evaluate_bound(max, f64::INFINITY)?);
        let count = match new.arguments.first() {
            Some(argument) => evaluate_number(self.graph, index, argument.as_expression()?, 0)?,
            None => 0.0,
        };
        let is_integer = |number: f64| number.fract() == 0.0 && number.abs() <= MAX_SAFE_INTEGER;
        let is_valid = is_integer(count)
            && (min..=max).contains(&count)
            && [min, max].into_iter().all(|bound| bound.is_infinite() || is_integer(bound));
        let (min, max) = (print_number(min)?, print_number(max)?);
        is_valid.then(|| format!("new Counter({count}, {{ min: {min}, max: {max} }})"))
    }

    fn print_value(&mut self, index: usize, value: &'a Expression<'a>) -> Option<String> {
        self.node_count += 1;
        let (index, value) = self.graph.find_initializer(index, value);
        match value {
            _ if self.node_count > MAX_NODE_COUNT => None,
            _ if value.is_undefined() => Some("undefined".into()),
            Expression::NullLiteral(_) => Some("null".into()),
            Expression::BooleanLiteral(literal) => Some(literal.value.to_string()),
            Expression::BigIntLiteral(literal) => Some(format!("{}n", literal.value)),
            Expression::StringLiteral(literal) => (!literal.lone_surrogates).then(|| print_string(&literal.value)),
            Expression::ArrayExpression(array) => {
                let elements = array.elements.iter().map(|element| self.print_value(index, element.as_expression()?));
                Some(format!("[{}]", elements.collect::<Option<Vec<_>>>()?.join(", ")))
            }
            Expression::ObjectExpression(object) => {
                let properties = object.properties.iter().map(|property| {
                    let property = property.as_property().filter(|property| !property.computed)?;
                    let name = property.key.static_name().filter(|name| name != "__proto__")?;
                    Some(format!("{}: {}", print_string(&name), self.print_value(index, &property.value)?))
                });
                Some(format!("{{ {} }}", properties.collect::<Option<Vec<_>>>()?.join(", ")))
            }
            Expression::NewExpression(new) => match self.graph.resolve_expression(index, &new.callee)? {
                Definition::Global(name @ ("Map" | "Set")) if new.arguments.is_empty() => Some(format!("new {name}()")),
                _ => None,
            },
            Expression::StaticMemberExpression(member) => print_enum_member(self.graph, index, member),
            _ => print_number(evaluate_number(self.graph, index, value, 0)?),
        }
    }
}

/// Returns the value of `member` as JavaScript, or `None` unless it is a constant member of an enum.
pub(crate) fn print_enum_member<'a>(
    graph: &Graph<'a>,
    index: usize,
    member: &StaticMemberExpression<'a>,
) -> Option<String> {
    let Definition::Enum(index, declaration) = graph.resolve_expression(index, &member.object)? else {
        return None;
    };
    let scoping = &graph.modules[index].scoping;
    let symbol = scoping.get_binding(declaration.body.scope_id.get()?, member.property.name.as_str().into())?;
    match scoping.get_enum_member_value(symbol)? {
        ConstantValue::Number(number) => print_number(*number),
        ConstantValue::String(text) => Some(print_string(text)),
    }
}
