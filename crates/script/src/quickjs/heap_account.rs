//! Charges the heap of a background execution to the node's memory budget.

use vatline_model::{Exemption, Failure, Invocation, MemoryBudget};

pub struct HeapAccount {
    memory: MemoryBudget,
    seed: [u8; 16],
    exemption: Exemption,
    /// Set when the budget has refused an allocation.
    shortage: Option<Failure>,
}

impl HeapAccount {
    pub fn new(memory: &MemoryBudget, invocation: &Invocation) -> Self {
        Self { memory: memory.clone(), seed: invocation.seed, exemption: Exemption::for_heap(), shortage: None }
    }

    /// Returns whether the execution may grow to `byte_count` by allocating `added_bytes`.
    pub fn admit_growth(&mut self, byte_count: usize, added_bytes: usize) -> bool {
        if self.shortage.is_none() {
            self.shortage = self.memory.admit_growth(self.seed, byte_count, added_bytes, &mut self.exemption).err();
        }
        self.shortage.is_none()
    }

    pub fn into_shortage(self) -> Option<Failure> {
        self.shortage
    }
}
