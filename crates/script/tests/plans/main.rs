//! What a deploy requires for each change of the declarations. The engine only evaluates `static version` here.

mod enumerations;
mod fields;
mod harness;
mod legacy;
mod migrations;
mod modes;
mod queries;
mod remaining_gaps;
mod versions;
