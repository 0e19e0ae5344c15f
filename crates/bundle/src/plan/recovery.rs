//! Makes a generation that the active deploy has forgotten the source of a class again. Only a salvage has such objects.

use std::collections::BTreeMap;

use vatline_model::admin::directory::Application;

use super::{
    PlanError, Planner,
    classes::{ClassView, list_classes},
    fields::{StoredFields, list_retyped_collections},
    format_acceptance,
};
use crate::{Bundle, ClassGenerations, GenerationId, RequestedSource, Schema};

/// Returns `candidate` with a request to convert the objects that `count_column` counts. `earlier` has stored them.
pub fn request_conversion(
    candidate: Application,
    count_column: &str,
    earlier: &Application,
) -> Result<Application, PlanError> {
    let (mut bundle, earlier_bundle) = (Bundle::decode(&candidate.bundle)?, Bundle::decode(&earlier.bundle)?);
    let earlier_classes = list_classes(earlier, Some(&earlier_bundle));
    let (class, id) = GenerationId::parse_count_column(count_column)
        .and_then(|(class_name, id)| Some((earlier_classes.get(class_name)?, id)))
        .ok_or_else(|| {
            PlanError::Refused(vec![format!("generation={count_column} names no class of the earlier application")])
        })?;
    let source = RequestedSource { generation: class.start_generations(id).target, fields: class.fields.to_vec() };
    bundle.schema.requested_sources.push((class.name.to_owned(), source));
    Ok(Application { bundle: bundle.encode(), ..candidate })
}

impl Planner<'_> {
    pub(super) fn add_requested_sources(
        &mut self,
        candidate: &Schema,
        classes: &BTreeMap<&str, ClassView>,
        planned: &mut BTreeMap<String, ClassGenerations>,
    ) {
        for (class_name, source) in &candidate.requested_sources {
            let result = match classes.get(&**class_name).zip(planned.get_mut(class_name)) {
                Some((class, generations)) => self.add_source(class, source, generations),
                None => Err(format!("the deploy lacks class {class_name}; declare it again")),
            };
            let count_column = source.generation.id.format_count_column(class_name);
            self.refusals
                .extend(result.err().map(|cause| format!("cannot convert generation={count_column}: {cause}")));
        }
    }

    fn add_source(
        &self,
        class: &ClassView,
        RequestedSource { generation, fields }: &RequestedSource,
        generations: &mut ClassGenerations,
    ) -> Result<(), String> {
        if generation.id == generations.target.id {
            return Err("it is the current generation; omit it".into());
        }
        if generations.source.is_some() {
            return Err(format!("the deploy converts another generation of {}; use a separate deploy", class.name));
        }
        for owner in &class.lineage {
            let (name, to_version) = (owner.name, owner.static_version);
            let from_version = generation.get_version(name).unwrap_or(to_version);
            if from_version > to_version {
                return Err(format!("it has {name}.version={from_version}; first deploy at least that version"));
            }
            if from_version < owner.own_version && !self.request.accepts_change(name) {
                return Err(format!(
                    "it has {name}.version={from_version}; restore the deleted functions of {name}.migrations up to version \
                     {to_version}, and confirm that with `{}`",
                    format_acceptance(name)
                ));
            }
        }
        let fields =
            StoredFields { fields, is_approximate: false, may_have_stale_fields: generations.may_have_stale_fields };
        let retyped = list_retyped_collections(fields, &generations.retyped_collections, class, &self.class_ids);
        generations.retyped_collections.extend(retyped);
        generations.source = Some(self.plan_conversion(generation, fields, class));
        Ok(())
    }
}
