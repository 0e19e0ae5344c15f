//! The names in the array patterns of a method's parameters, which a deploy compares like the labels of a tuple.

use oxc::{
    allocator::Allocator,
    ast::ast::*,
    ast_visit::{Visit, walk},
    parser::Parser,
    span::SourceType,
};
use std::collections::BTreeMap;

use super::{EnumMembers, describe_tuple_labels};
use crate::Bundle;

/// Returns the [`super::ValueType::enum_members`] of the array patterns in `parameters`.
pub fn describe_pattern_labels(parameters: &FormalParameters) -> EnumMembers {
    let mut labeler = PatternLabeler(EnumMembers::new());
    labeler.visit_formal_parameters(parameters);
    labeler.0
}

struct PatternLabeler(EnumMembers);

impl<'a> Visit<'a> for PatternLabeler {
    fn visit_expression(&mut self, _: &Expression<'a>) {}

    fn visit_array_pattern(&mut self, pattern: &ArrayPattern<'a>) {
        let names =
            pattern.elements.iter().map_while(|element| Some(element.as_ref()?.get_identifier_name()?.as_str()));
        self.0.extend(describe_tuple_labels(&names.collect::<Vec<_>>()));
        walk::walk_array_pattern(self, pattern);
    }
}

/// The labels in the JavaScript of a bundle, by the names of the class and the method. Formats 1 and 2 recorded none.
#[derive(Default)]
pub(super) struct DerivedLabels(BTreeMap<(String, String), EnumMembers>);

impl DerivedLabels {
    pub fn parse_bundle(bundle: &Bundle) -> Self {
        let mut labels = Self::default();
        for module in &bundle.modules {
            let allocator = Allocator::default();
            labels.visit_program(&Parser::new(&allocator, &module.code, SourceType::mjs()).parse().program);
        }
        labels
    }

    /// Returns those of `method_name`, which `class` declares or inherits.
    pub fn find_labels(&self, bundle: &Bundle, class: &crate::Class, method_name: &str) -> EnumMembers {
        let mut lineage = std::iter::successors(Some(class), |class| bundle.get_class(class.parent?));
        lineage.find_map(|class| self.0.get(&(class.name.clone(), method_name.into()))).cloned().unwrap_or_default()
    }
}

impl<'a> Visit<'a> for DerivedLabels {
    fn visit_class(&mut self, class: &Class<'a>) {
        for element in &class.body.body {
            if let (Some(id), ClassElement::MethodDefinition(method)) = (&class.id, element)
                && let Some(name) = method.key.static_name().filter(|_| !method.r#static)
            {
                self.0.insert((id.name.to_string(), name.into()), describe_pattern_labels(&method.value.params));
            }
        }
    }
}
