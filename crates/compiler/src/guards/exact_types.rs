//! Evaluates the parts of a stored type that [`vatline_bundle::FieldShape::content`] discards: each member of a union with
//! a collection, classes, and template literal types.
//!
//! Release 0.4.0 compares `content`, so its evaluation must not change. This one yields the `alternatives` of a field.

use oxc::ast::ast::*;
use vatline_bundle::{Bound, Content, Guard, GuardId};

use super::{GuardBuilder, Literals, Scope, Syntax, Unsupported, Variable};
use crate::{
    classes::get_class_name,
    graph::Definition,
    syntax::{get_annotation, list_fields, list_methods, list_parameter_properties},
};

/// A template literal type with more members is identified by its source.
const MAX_TEMPLATE_MEMBER_COUNT: usize = 1000;

impl<'a> GuardBuilder<'a, '_> {
    /// Returns the type of `Counter` or of a collection as an object type, so that the operators keep it. The name of its
    /// properties is that of the class after a `#`, and each has one type argument.
    pub(super) fn make_attachment_guard(&mut self, class_name: &str, arguments: &[GuardId]) -> Guard {
        let argument_count = match class_name {
            "Counter" | "PersistentList" if self.is_exact => 1,
            "PersistentMap" if self.is_exact => 2,
            _ => return Guard::Union(Vec::new()),
        };
        let properties = (0..argument_count).map(|index| {
            (format!("#{class_name}"), arguments.get(index).copied().unwrap_or_else(|| self.add_guard(Guard::Any)))
        });
        Guard::Object { properties: properties.collect(), rest: None }
    }

    /// Returns one content for each `Counter` and collection among the members of the slot `id`, and one for all others.
    pub(super) fn describe_alternatives(&mut self, id: GuardId) -> Vec<Content> {
        self.purpose = super::Purpose::StoredValues;
        let members = self.flatten_union(id, |builder, id| Ok(builder.require_guard(id))).unwrap_or_default();
        let (mut contents, mut plain_ids) = (Vec::new(), Vec::new());
        for (member_id, guard) in members {
            let properties = match guard {
                Guard::Object { properties, rest: None } => properties,
                _ => Vec::new(),
            };
            let mut describe_argument = |index: usize| self.describe_slot(properties[index].1);
            contents.push(match properties.first().map(|(name, _)| name.as_str()) {
                Some("#Counter") => Content::Counter { min: Bound::Unknown, max: Bound::Unknown },
                Some("#PersistentList") => Content::List(describe_argument(0)),
                Some("#PersistentMap") => Content::Map { key: describe_argument(0), value: describe_argument(1) },
                _ => {
                    plain_ids.push(member_id);
                    continue;
                }
            });
        }
        if contents.is_empty() || !plain_ids.is_empty() {
            let plain_id = if contents.is_empty() { id } else { self.add_guard(Guard::Union(plain_ids)) };
            contents.push(Content::Value(self.describe_slot(plain_id)));
        }
        contents
    }

    /// Evaluates a class like an interface with its public members. No stored value has a method, so that is `undefined`.
    pub(super) fn evaluate_class(&mut self, module_index: usize, class: &'a Class<'a>) -> Result<Guard, Unsupported> {
        let persistent_lineage = self.graph.find_persistent_lineage(module_index, class);
        let is_persistent = persistent_lineage.is_some();
        let mut properties = Vec::<(String, GuardId)>::new();
        for (index, owner) in persistent_lineage.unwrap_or_else(|| vec![(module_index, class)]) {
            let (module, name) = (&self.graph.modules[index], get_class_name(owner));
            let is_merged = |(other, definition)| other == name && matches!(definition, Definition::Interface(..));
            if module.is_library
                || !module.file.source_type.is_typescript()
                || (owner.heritage.is_some() && !is_persistent)
                || owner.type_parameters.is_some()
                || module.list_definitions().any(is_merged)
            {
                return Err("the members of this class are not evident".into());
            }
            let scope = Scope { class_name: is_persistent.then_some(name), ..Scope::for_module(index) };
            for member in self.list_public_members(owner, &scope) {
                if properties.iter().all(|(name, _)| *name != member.0) {
                    properties.push(member);
                }
            }
        }
        Ok(self.make_object_guard(properties, None))
    }

    /// Returns the name and the slot of each public instance member that `class` itself declares.
    fn list_public_members(&mut self, class: &'a Class<'a>, scope: &Scope<'a>) -> Vec<(String, GuardId)> {
        let is_public = |accessibility| matches!(accessibility, None | Some(TSAccessibility::Public));
        let constructor = list_methods(class).filter(|method| method.kind.is_constructor()).last();
        let mut members = Vec::new();
        for field in list_fields(class).filter(|field| !field.r#static && is_public(field.accessibility)) {
            let id = match (Variable::from_field(field), constructor) {
                (Variable { annotation: None, value: None, .. }, Some(constructor)) => {
                    self.defer_syntax(Syntax::Function(&constructor.value), scope)
                }
                (variable, _) => self.defer_variable(variable, Literals::Widened, scope),
            };
            members.extend(self.evaluate_property_key(&field.key, scope).map(|name| (name, id)));
        }
        for parameter in list_parameter_properties(class).filter(|parameter| is_public(parameter.accessibility)) {
            let id = self.defer_variable(Variable::from_parameter(parameter), Literals::Widened, scope);
            members.extend(parameter.pattern.get_identifier_name().map(|name| (name.to_string(), id)));
        }
        for method in list_methods(class).filter(|method| !method.r#static && is_public(method.accessibility)) {
            let id = match (method.kind, get_annotation(&method.value.return_type)) {
                (MethodDefinitionKind::Method, _) => self.add_guard(Guard::Undefined),
                (MethodDefinitionKind::Get, Some(annotation)) => self.defer_type(annotation, scope),
                (MethodDefinitionKind::Get, None) => self.defer_syntax(Syntax::Function(&method.value), scope),
                (MethodDefinitionKind::Constructor | MethodDefinitionKind::Set, _) => continue,
            };
            members.extend(self.evaluate_property_key(&method.key, scope).map(|name| (name, id)));
        }
        members
    }

    pub(super) fn evaluate_template_type(
        &mut self,
        template: &'a TSTemplateLiteralType<'a>,
        scope: &Scope<'a>,
    ) -> Result<Guard, Unsupported> {
        let mut texts = vec![Text::default()];
        for (index, quasi) in template.quasis.iter().enumerate() {
            let literal = quasi.value.cooked.as_ref().ok_or("a template has an invalid escape sequence")?;
            texts.iter_mut().for_each(|text| text.content.push_str(literal));
            let Some(annotation) = template.types.get(index) else { break };
            let id = self.defer_type(annotation, scope);
            let suffixes = self.list_texts(id)?;
            if texts.len() * suffixes.len() > MAX_TEMPLATE_MEMBER_COUNT {
                return Err(format!("it has more than {MAX_TEMPLATE_MEMBER_COUNT} members"));
            }
            texts = texts.iter().flat_map(|text| suffixes.iter().map(|suffix| text.concatenate(suffix))).collect();
        }
        Ok(self.make_text_union(texts))
    }

    /// Evaluates `Uppercase`, `Lowercase`, `Capitalize` or `Uncapitalize`.
    pub(super) fn evaluate_case_change(&mut self, name: &str, operand: GuardId) -> Result<Guard, Unsupported> {
        let mut texts = self.list_texts(operand)?;
        for Text { content, is_pattern } in &mut texts {
            let (first, remaining) = content.split_at(content.chars().next().map_or(0, char::len_utf8));
            *content = match name {
                _ if *is_pattern => format!("${{{name}<`{content}`>}}"),
                "Uppercase" => content.to_uppercase(),
                "Lowercase" => content.to_lowercase(),
                "Capitalize" => first.to_uppercase() + remaining,
                _ => first.to_lowercase() + remaining,
            };
        }
        Ok(self.make_text_union(texts))
    }

    /// Returns the members of the slot `id` as the parts of a template.
    fn list_texts(&mut self, id: GuardId) -> Result<Vec<Text>, Unsupported> {
        let mut texts = Vec::new();
        for (_, guard) in self.list_members(id)? {
            let (contents, is_pattern) = match guard {
                Guard::StringLiteral(text) | Guard::BigIntLiteral(text) => (vec![text], false),
                Guard::NumberLiteral(number) => (vec![number.to_string()], false),
                Guard::BooleanLiteral(value) => (vec![value.to_string()], false),
                Guard::Boolean => (vec!["false".into(), "true".into()], false),
                Guard::Null => (vec!["null".into()], false),
                Guard::Undefined => (vec!["undefined".into()], false),
                Guard::StringPattern(pattern) => (vec![pattern], true),
                Guard::String | Guard::Any => (vec!["${string}".into()], true),
                Guard::Number => (vec!["${number}".into()], true),
                Guard::BigInt => (vec!["${bigint}".into()], true),
                _ => return Err("a part of a template is no primitive type".into()),
            };
            texts.extend(contents.into_iter().map(|content| Text { content, is_pattern }));
        }
        Ok(texts)
    }

    fn make_text_union(&mut self, texts: Vec<Text>) -> Guard {
        let guards = texts.into_iter().map(|Text { content, is_pattern }| match is_pattern {
            true if content == "${string}" => Guard::String,
            true => Guard::StringPattern(content),
            false => Guard::StringLiteral(content),
        });
        Guard::Union(guards.map(|guard| self.add_guard(guard)).collect())
    }
}

/// One member of a template literal type.
#[derive(Default)]
struct Text {
    content: String,
    /// Whether `content` has a placeholder such as `${number}`.
    is_pattern: bool,
}

impl Text {
    fn concatenate(&self, suffix: &Self) -> Self {
        Self {
            content: format!("{}{}", self.content, suffix.content),
            is_pattern: self.is_pattern || suffix.is_pattern,
        }
    }
}
