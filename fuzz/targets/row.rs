#![no_main]

use libfuzzer_sys::fuzz_target;
use vatline_model::Row;

fuzz_target!(|input: &[u8]| {
    let Ok(row) = Row::decode(input) else { return };
    let rebuilt = Row::default().with_changes(row.columns().map(|(name, value)| (name, Some(value))));
    assert!(Row::decode(rebuilt.as_bytes()).unwrap().columns().eq(row.columns()));
    assert!(row.columns().all(|(name, value)| row.get_column(name) == Some(value)));
    assert!(row.with_changes(row.columns().map(|(name, _)| (name, None))).is_empty());
});
