//! The most recent `console` output of application code, kept in memory for `vatline logs`.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use vatline_model::admin::server::ConsoleRecord;
use vatline_script::{ConsoleLevel, ConsoleLine};

use crate::clock::get_wall_time;

const MAX_RECORD_COUNT: usize = 10_000;
const MAX_TEXT_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub struct ConsoleLog(Arc<Mutex<Records>>);

struct Records {
    records: VecDeque<ConsoleRecord>,
    text_bytes: usize,
    next_sequence: u64,
}

impl ConsoleLog {
    pub(crate) fn new() -> Self {
        // A reader that follows a node through its restart then misses nothing.
        let next_sequence = get_wall_time().as_micros() as u64;
        Self(Arc::new(Mutex::new(Records { records: VecDeque::new(), text_bytes: 0, next_sequence })))
    }

    pub(crate) fn append_line(&self, line: ConsoleLine) {
        let level = match line.level {
            ConsoleLevel::Debug => "debug",
            ConsoleLevel::Info => "info",
            ConsoleLevel::Warn => "warn",
            ConsoleLevel::Error => "error",
        };
        let log = &mut *self.0.lock().expect("no holder of the lock panics");
        log.text_bytes += line.text.len();
        log.records.push_back(ConsoleRecord {
            sequence: log.next_sequence,
            wall_time_ms: get_wall_time().as_millis() as u64,
            level: level.to_owned(),
            timeline: line.timeline,
            object: line.object.to_string(),
            class_name: line.class_name,
            call_id: line.call_id,
            text: line.text,
        });
        log.next_sequence += 1;
        while log.records.len() > MAX_RECORD_COUNT || (log.text_bytes > MAX_TEXT_BYTES && log.records.len() > 1) {
            log.text_bytes -= log.records.pop_front().expect("the log is not empty").text.len();
        }
    }

    /// Returns the retained records from `first_sequence` on.
    pub fn read_records(&self, first_sequence: u64) -> Vec<ConsoleRecord> {
        let log = self.0.lock().expect("no holder of the lock panics");
        let first_index = log.records.partition_point(|record| record.sequence < first_sequence);
        log.records.range(first_index..).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ObjectId, TimelineId};

    use super::*;

    #[test]
    fn drops_the_oldest_records_at_the_byte_limit() {
        let log = ConsoleLog::new();
        for letter in ["a", "b", "c"] {
            log.append_line(ConsoleLine {
                level: ConsoleLevel::Info,
                text: letter.repeat(MAX_TEXT_BYTES / 2),
                timeline: TimelineId(1),
                object: ObjectId([0; 12]),
                class_name: "Account".into(),
                call_id: None,
            });
        }
        let records = log.read_records(0);
        assert_eq!(records.iter().map(|record| &record.text[..1]).collect::<Vec<_>>(), ["b", "c"]);
        assert_eq!(log.read_records(records[1].sequence), records[1..]);
    }
}
