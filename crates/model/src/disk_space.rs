//! How much room the file system of a node has left, and what the node stops doing as it fills.

use serde::{Deserialize, Serialize};

/// The margin covers what arrives between two measurements. It is this fraction of the file system, within these bounds.
const MARGIN_DIVISOR: u64 = 64;
const MIN_MARGIN_BYTES: u64 = 4 << 20;
const MAX_MARGIN_BYTES: u64 = 128 << 20;

/// Each level has the effects of the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskPressure {
    #[default]
    None,
    /// `vatline status` warns.
    Low,
    /// The node accepts no further replica, and new vats avoid it.
    High,
    /// It stops receiving snapshots.
    Severe,
    /// It is degraded. A vat that needs it for a majority refuses the calls that delete nothing.
    Full,
    /// It stores no entry of a vat.
    Exhausted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub pressure: DiskPressure,
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// The part of `free_bytes` that the next checkpoints and a compaction need, with a margin.
    pub reserved_bytes: u64,
}

impl DiskSpace {
    /// `stored_bytes` is the size of the node's rows, and `required_bytes` what its checkpoints and compactions need.
    /// The limits are relative to the former, so the other files of a large file system do not matter.
    pub fn new(
        total_bytes: u64,
        free_bytes: u64,
        stored_bytes: u64,
        required_bytes: u64,
        previous: DiskPressure,
    ) -> Self {
        let margin_bytes = (total_bytes / MARGIN_DIVISOR).clamp(MIN_MARGIN_BYTES, MAX_MARGIN_BYTES);
        let reserved_bytes = required_bytes + margin_bytes;
        let limits = [
            (DiskPressure::Exhausted, 0),
            (DiskPressure::Full, margin_bytes + stored_bytes / 50),
            (DiskPressure::Severe, 2 * margin_bytes + stored_bytes / 20),
            (DiskPressure::High, 3 * margin_bytes + stored_bytes / 10),
            (DiskPressure::Low, 6 * margin_bytes + stored_bytes / 4),
        ];
        let is_reached = |&(pressure, limit_bytes): &(DiskPressure, u64)| {
            let hysteresis_bytes = if pressure <= previous { margin_bytes / 2 } else { 0 };
            free_bytes < reserved_bytes + limit_bytes + hysteresis_bytes
        };
        let pressure = limits.into_iter().find(is_reached).map_or(DiskPressure::None, |(pressure, _)| pressure);
        Self { pressure, total_bytes, free_bytes, reserved_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pressure_rises_through_every_level_before_the_reserve_is_used() {
        const GIB: u64 = 1 << 30;
        let (mut pressures, mut space) = (vec![DiskPressure::None], DiskSpace::default());
        for stored_bytes in (0..98 * GIB).step_by(1 << 24) {
            space = DiskSpace::new(100 * GIB, 100 * GIB - stored_bytes, stored_bytes, 2 * GIB, space.pressure);
            if pressures.last() != Some(&space.pressure) {
                assert!(space.pressure > pressures[pressures.len() - 1] && stored_bytes > 75 * GIB);
                pressures.push(space.pressure);
            }
        }
        assert_eq!(pressures.len(), 6, "pressures={pressures:?}");
    }

    #[test]
    fn small_node_on_a_large_and_nearly_full_file_system_has_no_pressure() {
        assert_eq!(
            DiskSpace::new(1 << 40, 2 << 30, 100 << 20, 100 << 20, DiskPressure::None).pressure,
            DiskPressure::None
        );
    }
}
