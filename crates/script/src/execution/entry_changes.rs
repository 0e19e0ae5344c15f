//! Determines whether a value that was stored in an entry has the changes of a copy of that entry.

use std::collections::BTreeMap;

use vatline_value::{Value, split_annotation};

/// What has become of the changed properties and elements of a copy. One with a third value counts for neither field.
#[derive(Default)]
pub struct ChangeSummary {
    has_kept_change: bool,
    has_reverted_change: bool,
}

impl ChangeSummary {
    /// The arguments are the encodings of the copy before and after its changes, and of the stored value.
    pub fn new(original: Option<&[u8]>, changed: Option<&[u8]>, stored: &[u8]) -> Self {
        let values = [original, changed, Some(stored)].map(|cell| Value::decode(split_annotation(cell?).1).ok());
        let mut summary = Self::default();
        summary.compare_values(values.each_ref().map(Option::as_ref));
        summary
    }

    pub fn is_stored(&self) -> bool {
        self.has_kept_change && !self.has_reverted_change
    }

    pub fn is_reverted(&self) -> bool {
        self.has_reverted_change && !self.has_kept_change
    }

    fn compare_values(&mut self, values: [Option<&Value>; 3]) {
        // Unlike a value, the encoding of `NaN` equals itself.
        let [original, changed, stored] = values.map(|value| value.map(Value::encode));
        match values {
            _ if original == changed => {}
            _ if stored == changed => self.has_kept_change = true,
            _ if stored == original => self.has_reverted_change = true,
            [Some(Value::Array(original)), Some(Value::Array(changed)), Some(Value::Array(stored))] => {
                for index in 0..original.len().max(changed.len()) {
                    self.compare_values([original, changed, stored].map(|elements| elements.get(index)));
                }
            }
            [Some(Value::Object(original)), Some(Value::Object(changed)), Some(Value::Object(stored))] => {
                let mut properties = BTreeMap::<&[u8], [Option<&Value>; 3]>::new();
                for (index, object) in [original, changed, stored].into_iter().enumerate() {
                    object
                        .iter()
                        .for_each(|(name, value)| properties.entry(name.as_wtf8()).or_default()[index] = Some(value));
                }
                properties.into_values().for_each(|values| self.compare_values(values));
            }
            _ => {}
        }
    }
}
