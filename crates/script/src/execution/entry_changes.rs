//! Determines whether a value that was stored in an entry has the changes of a copy of that entry.

use std::collections::BTreeMap;

use vatline_value::{Value, split_annotation};

/// Returns whether `stored` has every change from `original` to `changed`, which are two encodings of one copy.
pub fn has_all_changes(original: Option<&[u8]>, changed: Option<&[u8]>, stored: &[u8]) -> bool {
    let values = [original, changed, Some(stored)].map(|cell| Value::decode(split_annotation(cell?).1).ok());
    compare_values(values.each_ref().map(Option::as_ref))
}

fn compare_values(values: [Option<&Value>; 3]) -> bool {
    // Unlike a value, the encoding of `NaN` equals itself.
    let [original, changed, stored] = values.map(|value| value.map(Value::encode));
    match values {
        _ if original == changed || stored == changed => true,
        [Some(Value::Array(original)), Some(Value::Array(changed)), Some(Value::Array(stored))] => {
            (0..original.len().max(changed.len()))
                .all(|index| compare_values([original, changed, stored].map(|elements| elements.get(index))))
        }
        [Some(Value::Object(original)), Some(Value::Object(changed)), Some(Value::Object(stored))] => {
            let mut properties = BTreeMap::<&[u8], [Option<&Value>; 3]>::new();
            for (index, object) in [original, changed, stored].into_iter().enumerate() {
                object
                    .iter()
                    .for_each(|(name, value)| properties.entry(name.as_wtf8()).or_default()[index] = Some(value));
            }
            properties.into_values().all(compare_values)
        }
        _ => false,
    }
}
