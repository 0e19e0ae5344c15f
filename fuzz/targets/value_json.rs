#![no_main]

use libfuzzer_sys::fuzz_target;
use vatline_value::Value;

fuzz_target!(|input: &[u8]| {
    let Ok(json) = serde_json::from_slice(input) else { return };
    let Ok(encoded) = Value::from_json(&json).and_then(|value| value.encode()) else { return };
    let json = Value::decode(&encoded).unwrap().to_json();
    assert_eq!(Value::from_json(&json).unwrap().to_json(), json);
});
