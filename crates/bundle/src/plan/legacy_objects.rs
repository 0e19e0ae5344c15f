//! Requires a confirmation where the history of a release up to 0.3.0 does not determine the upgrade of its objects.

use super::{Planner, classes::ClassView, format_acceptance, has_legacy_format};
use crate::{FieldOrigin, GenerationId, legacy};

impl Planner<'_> {
    /// `schema` is that of the active deploy, and becomes that of the candidate.
    pub(super) fn confirm_legacy_upgrades(
        &mut self,
        schema: &mut legacy::Schema,
        kept_classes: &[(&ClassView, &ClassView)],
    ) {
        if self.request.active.is_some_and(has_legacy_format) {
            for (active, _) in kept_classes {
                self.end_rollback(schema, active.name);
                let fields = active.fields.iter().filter(|field| field.origin == FieldOrigin::Initializer);
                schema.unconfirmed_initializers.extend(fields.map(|field| active.describe_field(&field.name)));
            }
        }
        schema.unconfirmed_initializers.retain(|name| !self.request.accepts_change(name));
    }

    /// After a rollback, only some objects have run the steps of the declared version, which the backfill gives to all. A
    /// hotfix runs its `migrate` on the others. The active code has the `migrate` of their version, which they have run.
    fn end_rollback(&mut self, schema: &mut legacy::Schema, class_name: &str) {
        let Some(current) = schema.get_history(class_name).and_then(|history| history.get_current_generation()) else {
            return;
        };
        let mut target =
            legacy::Generation { id: GenerationId(self.request.number.0), format_1_version: None, ..current.clone() };
        for (name, version) in &mut target.versions {
            let declared_version = schema.get_history(name).map_or(*version, |history| history.declared_version);
            if *version < declared_version && !self.request.accepts_change(name) {
                let option = format_acceptance(name);
                self.add_refusal(format!(
                    "an earlier release rolled {name} back from version {declared_version} to {version}, so only some \
                     objects have run the later steps; add those steps to {name}.migrations in the active source, and run them \
                     on the other objects with `vatline deploy APP.ts --hotfix {option}`, or omit them for ever with \
                     `vatline migration resume {option}`"
                ));
            }
            *version = declared_version.max(*version);
        }
        if target.versions != current.versions && self.replaces_code() {
            let history = schema.histories.iter_mut().find(|history| history.class_name == class_name);
            let history = history.expect("the class has a current generation");
            history.current = Some(target.id);
            history.generations.push(target);
        }
    }
}
