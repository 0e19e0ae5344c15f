//! Decides which migrations a stored object needs.

use vatline_bundle::{Bundle, ClassHistory, FieldShape, Generation, GenerationId, GenerationState, compute_class_id};
use vatline_model::ClassId;

use crate::layout::Header;

/// The generations of one class.
pub struct Generations(ClassHistory);

/// What turns an outdated object into one that the deployed code can use.
pub struct Upgrade<'a> {
    pub header: Header,
    /// The class whose `migrate` to call, with its `fromVersion`, the base class first.
    pub steps: Vec<(ClassId, u32)>,
    stored_generation: &'a Generation,
}

impl Generations {
    /// A bundle of format 1 has no history. Its classes have one generation, and one version for their whole hierarchy.
    pub fn new(bundle: &Bundle, class_name: &str, static_version: u32) -> Self {
        let mut histories = bundle.schema.histories.iter();
        let history =
            histories.find(|history| history.class_name == class_name && history.get_current_generation().is_some());
        Self(history.cloned().unwrap_or_else(|| {
            let id = GenerationId(0);
            let generation = Generation {
                format_1_version: Some(static_version),
                ..Generation::new(id, vec![(class_name.into(), static_version)])
            };
            ClassHistory {
                class_name: class_name.into(),
                declared_version: static_version,
                current: Some(id),
                generations: vec![generation],
            }
        }))
    }

    pub fn get_current(&self) -> &Generation {
        self.0.get_current_generation().expect("the constructor requires it")
    }

    /// `current` is the header of a new object. Returns `None` if the code cannot read an object with `stored`.
    pub fn plan_upgrade(&self, stored: &Header, current: &Header) -> Option<Upgrade<'_>> {
        let current = &Header { revisions: stored.revisions, ..*current };
        let is_readable = |generation: &&Generation| generation.state != GenerationState::Empty { is_readable: false };
        let (stored_generation, target) =
            (self.0.get_generation(stored.generation).filter(is_readable)?, self.get_current());
        if stored_generation.is_ahead_of(target) {
            // A rollback leaves the object in its generation, so that no migration runs twice.
            let header = Header { version: stored.version, generation: stored.generation, ..*current };
            return Some(Upgrade { header, steps: Vec::new(), stored_generation });
        }
        let steps = stored_generation.iter_steps(stored.version, target);
        let steps = steps.map(|step| (compute_class_id(step.class_name), step.from_version)).collect();
        Some(Upgrade { header: *current, steps, stored_generation })
    }

    /// After a rollback, returns a field of the generation `stored` that the deployed code lacks, and that a rolled-back
    /// migration uses together with the field `source_name`.
    pub fn find_derived_field(&self, stored: GenerationId, source_name: &str) -> Option<&FieldShape> {
        self.0.get_generation(stored)?.iter_derived_fields(self.get_current(), source_name).next()
    }
}

impl Upgrade<'_> {
    /// Returns whether the deploy was accepted on the condition that a migration converts `field`.
    pub fn converts_field(&self, field: &FieldShape) -> bool {
        self.stored_generation.converted_fields.contains(&field.name)
    }
}
