//! The static fields that list methods by name.

use oxc::{ast::ast::*, span::GetSpan};

use crate::{classes::PersistentClass, diagnostics::Report, graph::Graph};

pub(crate) struct MethodList {
    pub field_name: &'static str,
    pub help: &'static str,
}

impl MethodList {
    fn find_members<'a>(&self, class: &'a Class<'a>) -> impl Iterator<Item = &'a ClassElement<'a>> {
        (class.body.body.iter())
            .filter(|member| member.r#static() && member.static_name().is_some_and(|name| name == self.field_name))
    }

    pub fn is_declared_by<'a>(&self, class: &'a Class<'a>) -> bool {
        self.find_members(class).next().is_some()
    }

    /// Returns whether the list of `class` itself has `method_name`.
    pub fn contains_method<'a>(&self, class: &'a Class<'a>, method_name: &str) -> bool {
        self.find_members(class).filter_map(parse_names).flatten().any(|name| name.value == method_name)
    }

    /// Refuses a list of `class` that has anything but the names of its public methods.
    pub fn check_class<'a>(&self, graph: &Graph<'a>, class: &PersistentClass<'a>, report: &mut Report) {
        let (file, class_name, field_name) = (&graph.modules[class.module_index].file, class.name, self.field_name);
        for member in self.find_members(class.declaration) {
            let Some(names) = parse_names(member) else {
                let message = format!("{class_name}.{field_name} must be an array of string literals");
                report.add_error(file, member.span(), message, self.help);
                continue;
            };
            let methods = class.find_callable_methods();
            for name in names.iter().filter(|name| !methods.contains_key(name.value.as_str())) {
                let message = format!(
                    "{class_name}.{field_name} lists {:?}, but {class_name} implements no public method with that name",
                    name.value.as_str()
                );
                report.add_error(file, name.span, message, self.help);
            }
        }
    }
}

fn parse_names<'a>(member: &'a ClassElement<'a>) -> Option<Vec<&'a StringLiteral<'a>>> {
    let ClassElement::PropertyDefinition(field) = member else { return None };
    let Expression::ArrayExpression(array) = field.value.as_ref()?.get_inner_expression() else { return None };
    let get_literal = |element: &'a ArrayExpressionElement<'a>| match element {
        ArrayExpressionElement::StringLiteral(literal) => Some(&**literal),
        _ => None,
    };
    array.elements.iter().map(get_literal).collect()
}
