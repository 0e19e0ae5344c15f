//! Operator requests about the whole cluster. Any node accepts them.

use serde::{Deserialize, Serialize};

use crate::TimelineId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DirectoryRequest {
    Locate { timeline: TimelineId },
}
