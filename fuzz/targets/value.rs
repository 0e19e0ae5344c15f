#![no_main]

use libfuzzer_sys::fuzz_target;
use vatline_value::{ClusterKey, Value, validate_value, visit_references};

fuzz_target!(|input: &[u8]| {
    let decoded = Value::decode(input);
    assert_eq!(validate_value(input).err(), decoded.as_ref().err().cloned());
    let key = ClusterKey::new([1; 32]);
    if let Ok(imported) = key.import_value(input.to_vec().into()) {
        visit_references(&imported, |reference| panic!("imported {reference:?} without an authentic token")).unwrap();
    }
    let Ok(value) = decoded else { return };
    assert_eq!(value.encode().unwrap(), input);
    let exported = key.export_value(input.to_vec().into()).unwrap();
    Value::from_json(&Value::decode(&exported).unwrap().to_json()).unwrap();
});
