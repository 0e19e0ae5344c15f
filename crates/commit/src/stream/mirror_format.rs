//! The stored form of [`super::Stream::mirror`].
//!
//! Release 0.2.0 stored a list of processes in this position, which was never empty. An empty list announces a [`MirrorId`].

use std::fmt;

use serde::{
    Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use super::MirrorId;

/// The node and the incarnation of each.
type Processes = Vec<(u32, u32)>;

pub fn serialize<S: Serializer>(mirror: &Option<MirrorId>, serializer: S) -> Result<S::Ok, S::Error> {
    match mirror {
        Some(mirror) => (Processes::new(), mirror).serialize(serializer),
        None => (Processes::from([(0, 0)]),).serialize(serializer),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<MirrorId>, D::Error> {
    deserializer.deserialize_tuple(2, MirrorVisitor)
}

struct MirrorVisitor;

impl<'de> Visitor<'de> for MirrorVisitor {
    type Value = Option<MirrorId>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of processes, followed by a mirror if it is empty")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let processes: Processes = elements.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if !processes.is_empty() {
            return Ok(None);
        }
        elements.next_element()?.map(Some).ok_or_else(|| Error::invalid_length(1, &self))
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{NodeId, TimelineId, Timestamp};

    use crate::{
        AttemptId,
        stream::{MirrorId, Stream},
    };

    #[test]
    fn streams_of_both_formats_decode() {
        let id = AttemptId { start: Timestamp(1 << 60), executor: NodeId(300), incarnation: u32::MAX };
        let old = Stream { id, sequencer: TimelineId(7), mirror: None, first_opened_at: Timestamp(1 << 59) };
        for process_count in 1..=6 {
            let fields = (id, old.sequencer, vec![id.get_process(); process_count], old.first_opened_at);
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()), Ok(old.clone()));
        }
        let new = Stream { mirror: Some(MirrorId { timeline: TimelineId::DIRECTORY, incarnation: 0 }), ..old.clone() };
        for stream in [old, new] {
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&stream).unwrap()), Ok(stream));
        }
    }
}
