//! The compiler identifies some types and bounds by a hash of their source. An edit of that source counts as a change,
//! unless `--accept-change Class.field` confirms that it is none.

use super::DeployRequest;
use crate::{
    Bound, Bundle, Content, FieldShape, Guard, Source, ValueType, format_field_name,
    schema::assignability::list_comparable_contents,
};

/// Gives each field of `active` that `request` confirms the hashes of its namesake in `candidate`.
pub(super) fn adopt_confirmed_hashes(active: &mut Bundle, candidate: &Bundle, request: &DeployRequest) {
    for (class, declaration) in active.classes.iter().zip(&mut active.schema.declarations) {
        let mut successors = candidate.classes.iter().zip(&candidate.schema.declarations);
        let Some((_, successor)) = successors.find(|(other, _)| other.name == class.name) else { continue };
        let source_fields = match active.schema.generations.get_mut(&class.name).and_then(|all| all.source.as_mut()) {
            Some(Source::Generation(conversion)) => &mut conversion.fields[..],
            _ => &mut [],
        };
        for stored in declaration.fields.iter_mut().chain(source_fields) {
            if request.accepts_change(&format!("{}.{}", class.name, format_field_name(&stored.name)))
                && let Some(field) = successor.fields.iter().find(|field| field.name == stored.name)
                && differs_only_in_hashes(stored, field)
            {
                stored.content = field.content.clone();
                stored.alternatives = stored.alternatives.take().and(field.alternatives.clone());
            }
        }
    }
}

/// Returns false for a field of a built-in class, whose confirmation has another meaning.
pub(super) fn differs_only_in_hashes(stored: &FieldShape, field: &FieldShape) -> bool {
    let contents = list_comparable_contents(stored, field);
    let [stored_contents, new_contents] = contents.map(|all| Vec::from_iter(all.iter().cloned().map(erase_hashes)));
    !field.is_built_in && contents[0] != contents[1] && stored_contents == new_contents
}

fn erase_hashes(mut content: Content) -> Content {
    let erase_type = |value_type: &mut ValueType| {
        let guards = value_type.guards.iter_mut().filter(|guard| matches!(guard, Guard::Opaque(_)));
        guards.for_each(|guard| *guard = Guard::Opaque(0));
    };
    match &mut content {
        Content::Value(value_type) | Content::List(value_type) => erase_type(value_type),
        Content::Map { key, value } => [key, value].into_iter().for_each(erase_type),
        Content::Counter { min, max } => {
            let bounds = [min, max].into_iter().filter(|bound| matches!(bound, Bound::Source(_)));
            bounds.for_each(|bound| *bound = Bound::Computed);
        }
    }
    content
}
