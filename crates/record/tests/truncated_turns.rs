//! Turns that releases 0.2.0 and 0.3.0 have stored without some values.

use vatline_model::{
    ClassId, ObjectId, TimelineId, Timestamp, TurnEffect, TurnOrigin, TurnRecord,
    admin::{
        record::{PageRequest, TurnFilter},
        replication::ChainPosition,
    },
    encode_turn_time,
};
use vatline_record::{ClassNames, HistoryRun, PageReader};

/// The encoding of `TurnEffect::Truncated` in those releases.
const TRUNCATED_TAG: u8 = 10;

#[test]
fn truncated_turn_is_marked_in_the_history_of_each_object_that_it_changed() {
    let (timeline, objects) = (TimelineId(7), [1, 2, 3].map(|byte| ObjectId([byte; 12])));
    let [first, second] = [objects[0], objects[1]].map(|object| TurnEffect::Object { object, class: [9, 0, 0, 0] });
    let effects = (TurnOrigin { tag: None, call: None }, first, TRUNCATED_TAG, second);
    let turn = TurnRecord {
        timestamp: Timestamp(1_000_000),
        root: TimelineId(8),
        object: ObjectId([4; 12]),
        method: b"fill"[..].into(),
        error: None,
        details: postcard::to_extend(&effects, encode_turn_time(1).to_vec()).unwrap()[..].into(),
    };
    let run = HistoryRun::from_turns(ChainPosition::default(), Timestamp(0), None, [turn].into_iter());
    let class_names = ClassNames::from_iter([(ClassId(9), "Period".into())]);
    for (object, expected) in objects.into_iter().zip([&[true][..], &[true], &[]]) {
        let filter = TurnFilter { object: Some(object), ..TurnFilter::default() };
        let request = PageRequest { timeline, limit: 20, filter, ..PageRequest::default() };
        let mut reader = PageReader::new(&request, None, &class_names);
        reader.read_history(&run);
        assert_eq!(Vec::from_iter(reader.into_page().unwrap().turns.iter().map(|turn| turn.is_truncated)), expected);
    }
}
