//! Recognizes the locations that a replay uses only in statements such as `this.total += n`.
//!
//! No other value depends on such a number, so its updates commute, apart from the rounding of fractions.

use super::Access;
use crate::quickjs::{Context, Instruction};

/// What the accesses of one location amount to.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum SumState {
    /// Each was part of a complete addition.
    #[default]
    Complete,
    /// The last has read a term of the sum that this instruction stores.
    Pending(Instruction),
    OtherUse,
}

impl SumState {
    /// Returns the state after `access`, which the running instruction makes.
    pub fn add_access(self, access: Access, context: &Context) -> Self {
        match (self, access) {
            (Self::Complete, Access::Read) => context.find_sum_store().map_or(Self::OtherUse, Self::Pending),
            (Self::Pending(store), Access::NumberWrite) if context.get_traced_instruction() == Some(store) => {
                Self::Complete
            }
            _ => Self::OtherUse,
        }
    }
}
