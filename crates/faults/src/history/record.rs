//! What the followers of the record received.

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use vatline_client::ErrorCode;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// From a follower that ran during the faults, in order of arrival.
    pub turns: Vec<Turn>,
    /// From a follower that started at the first turn after the faults.
    pub reread_turns: Vec<TurnSummary>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TurnSummary {
    pub timeline: u32,
    pub index: u64,
    pub content_hash: u64,
}

/// The fields are those of the documented JSON, except for the last two.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Turn {
    pub timeline: u32,
    pub index: u64,
    pub transaction: String,
    pub object: String,
    pub method: String,
    pub error: Option<ErrorCode>,
    /// Only those of entries in the accounts' two logs.
    pub changes: Vec<Change>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    #[serde(skip_serializing_if = "Json::is_null")]
    pub result: Json,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub participants: Vec<u32>,
    /// The first argument, if it is an integer.
    pub first_argument: Option<i64>,
    /// Of the whole JSON.
    pub content_hash: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Change {
    pub object: String,
    pub action: String,
    pub field: String,
    pub key: Json,
    pub value: Json,
}

impl Turn {
    pub fn get_summary(&self) -> TurnSummary {
        TurnSummary { timeline: self.timeline, index: self.index, content_hash: self.content_hash }
    }
}
