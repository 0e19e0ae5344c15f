//! JavaScript strings, which can hold lone surrogates, as WTF-8.

use std::{borrow::Cow, fmt};

/// A JavaScript string. It is UTF-8 unless it holds a lone surrogate.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Text(Vec<u8>);

impl Text {
    pub(crate) fn from_valid_wtf8(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    /// Joins the surrogate pairs, which CESU-8 encodes as two characters.
    pub fn from_cesu8(bytes: &[u8]) -> Self {
        Self::from_utf16(&Self::from_valid_wtf8(bytes).to_utf16())
    }

    pub fn from_utf16(units: &[u16]) -> Self {
        let mut bytes = Vec::with_capacity(units.len());
        for decoded in char::decode_utf16(units.iter().copied()) {
            match decoded.map_err(|error| error.unpaired_surrogate()) {
                Ok(character) => bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
                Err(unit) => bytes.extend([0xed, 0x80 | (unit >> 6 & 0x3f) as u8, 0x80 | (unit & 0x3f) as u8]),
            }
        }
        Self(bytes)
    }

    pub fn to_utf16(&self) -> Vec<u16> {
        let mut units = Vec::with_capacity(self.0.len());
        let mut remaining = &self.0[..];
        while let Some(chunk) = remaining.utf8_chunks().next() {
            units.extend(chunk.valid().encode_utf16());
            remaining = &remaining[chunk.valid().len()..];
            if let Some(unit) = decode_surrogate(remaining) {
                units.push(unit);
                remaining = &remaining[3..];
            }
        }
        units
    }

    /// Returns `None` if the string holds a lone surrogate.
    pub fn as_str(&self) -> Option<&str> {
        str::from_utf8(&self.0).ok()
    }

    pub fn as_wtf8(&self) -> &[u8] {
        &self.0
    }

    /// Replaces each lone surrogate with U+FFFD.
    pub fn to_string_lossy(&self) -> Cow<'_, str> {
        decode_wtf8_lossy(&self.0)
    }
}

/// Replaces each lone surrogate with one U+FFFD.
pub fn decode_wtf8_lossy(bytes: &[u8]) -> Cow<'_, str> {
    let replace_surrogates = |_| String::from_utf16_lossy(&Text::from_valid_wtf8(bytes).to_utf16()).into();
    str::from_utf8(bytes).map_or_else(replace_surrogates, Cow::Borrowed)
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        Self(text.into_bytes())
    }
}

impl From<&str> for Text {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Debug for Text {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_string_lossy().fmt(formatter)
    }
}

/// Returns true for UTF-8 with 3-byte surrogates, of which no two form a pair.
pub(crate) fn is_wtf8(mut bytes: &[u8]) -> bool {
    while let Err(error) = str::from_utf8(bytes) {
        bytes = &bytes[error.valid_up_to()..];
        let Some(unit) = decode_surrogate(bytes) else { return false };
        bytes = &bytes[3..];
        if unit < 0xdc00 && decode_surrogate(bytes).is_some_and(|next| next >= 0xdc00) {
            return false;
        }
    }
    true
}

fn decode_surrogate(bytes: &[u8]) -> Option<u16> {
    match *bytes {
        [0xed, high @ 0xa0..=0xbf, low @ 0x80..=0xbf, ..] => {
            Some(0xd000 | u16::from(high & 0x3f) << 6 | u16::from(low & 0x3f))
        }
        _ => None,
    }
}
