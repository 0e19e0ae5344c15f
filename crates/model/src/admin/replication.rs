//! Operator requests about the replicas of the receiving node.

use serde::{Deserialize, Serialize};

use crate::TimelineId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicationRequest {
    DescribeReplica { timeline: TimelineId },
}
