//! The **phases** of a strand, within which a function must not only read what another changes later; see [`super::conflicts`].
//!
//! A phase starts when the strand starts another one that it does not await at once. It ends when the application's code
//! in that strand resumes from an `await` while no descendant is running. So it spans the pauses between the jobs of a pool.

use rustc_hash::FxHashMap;

use super::order::Strands;

/// An estimate of what [`Phases`] allocates for each strand.
pub const PHASE_BYTES: usize = 2 * size_of::<(u32, StrandState)>();

/// Unique within a frame. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Phase(u32);

impl Phase {
    pub const NONE: Self = Self(0);
}

#[derive(Clone, Copy, Default)]
struct StrandState {
    current_phase: Phase,
    /// That of its parent when it started.
    parent_phase: Phase,
    /// 1 until it ends, plus the number of its children for which this is positive. The root only counts its children.
    open_count: u32,
    is_awaited: bool,
    /// Whether a package has resumed in it or in a descendant.
    uses_package: bool,
}

/// The state of the strands of one frame, by their id.
#[derive(Default)]
pub struct Phases {
    root: StrandState,
    descendants: FxHashMap<u32, StrandState>,
}

impl Phases {
    fn get_state(&self, strand: u32) -> &StrandState {
        if strand == 0 { &self.root } else { &self.descendants[&strand] }
    }

    /// Applies `update` to `strand`, and to each further ancestor as long as it returns true.
    fn update_ancestors(&mut self, strands: &Strands, mut strand: u32, update: impl Fn(&mut StrandState) -> bool) {
        while update(self.descendants.get_mut(&strand).unwrap_or(&mut self.root))
            && let Some(start) = strands.get_start(strand)
        {
            strand = start.strand;
        }
    }

    pub fn get_current_phase(&self, strand: u32) -> Phase {
        self.get_state(strand).current_phase
    }

    /// Returns the phase of its parent to which `strand` belongs, and whether the parent has awaited it at once.
    pub fn get_parent_phase(&self, strand: u32) -> (Phase, bool) {
        let state = self.get_state(strand);
        (state.parent_phase, state.is_awaited)
    }

    pub fn uses_package(&self, strand: u32) -> bool {
        self.get_state(strand).uses_package
    }

    pub fn start_strand(&mut self, strands: &Strands, [parent, strand]: [u32; 2], is_awaited: bool) {
        let parent_phase = &mut self.descendants.get_mut(&parent).unwrap_or(&mut self.root).current_phase;
        if *parent_phase == Phase::NONE && !is_awaited {
            *parent_phase = Phase(strand);
        }
        let state = StrandState { parent_phase: *parent_phase, is_awaited, ..StrandState::default() };
        self.descendants.insert(strand, state);
        self.update_ancestors(strands, strand, |state| {
            state.open_count += 1;
            state.open_count == 1
        });
    }

    pub fn end_strand(&mut self, strands: &Strands, strand: u32) {
        self.update_ancestors(strands, strand, |state| {
            state.open_count = state.open_count.saturating_sub(1);
            state.open_count == 0
        });
    }

    /// Must be called when the application's code in `strand` resumes from an `await`.
    pub fn resume_application(&mut self, strand: u32) {
        let state = self.descendants.get_mut(&strand).unwrap_or(&mut self.root);
        if state.open_count <= u32::from(strand != 0) {
            state.current_phase = Phase::NONE;
        }
    }

    /// Must be called when the code of a package resumes in `strand`.
    pub fn resume_package(&mut self, strands: &Strands, strand: u32) {
        self.update_ancestors(strands, strand, |state| !std::mem::replace(&mut state.uses_package, true));
    }
}
