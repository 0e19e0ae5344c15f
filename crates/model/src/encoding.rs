//! Appends postcard encodings to a reused buffer, and reads them back.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// Postcard's own outputs call `memcpy` for every tag and integer, most of which take one to three bytes.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the postcard encoding of `value` to `output`.
///
/// # Panics
/// If `value` has a sequence of unknown length, or its own `Serialize` fails.
#[inline]
pub fn append_encoded(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("the value is serializable in postcard");
}

/// Iterates over the values that [`append_encoded`] has appended.
///
/// # Panics
/// If `encoded` is malformed, so it must have passed a checksum.
pub fn decode_sequence<'a, T: Deserialize<'a>>(mut encoded: &'a [u8]) -> impl Iterator<Item = T> + use<'a, T> {
    std::iter::from_fn(move || {
        encoded.first()?;
        let (value, remaining) = postcard::take_from_bytes(encoded).expect("a stored sequence is well-formed");
        encoded = remaining;
        Some(value)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_equals_that_of_postcard() {
        let value = (7_u8, 300_u32, u64::MAX, "", "ab", Some("method"));
        let mut output = vec![9];
        append_encoded(&mut output, &value);
        assert_eq!(output, postcard::to_extend(&value, vec![9]).unwrap());
    }
}
