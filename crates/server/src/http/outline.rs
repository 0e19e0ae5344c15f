//! Keeps the top-level fields of a JSON body for which there is no room, so that its refusal can name its `id`.

/// Holds a token, a method and an id in which every character is escaped.
const MAX_OUTLINE_BYTES: usize = 12 << 10;

/// A JSON document without whitespace, and with the arrays and objects below the top level emptied.
#[derive(Default)]
pub struct Outline {
    /// Truncated at [`MAX_OUTLINE_BYTES`].
    pub bytes: Vec<u8>,
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl Outline {
    pub fn add_chunk(&mut self, mut chunk: &[u8]) {
        while let Some(&byte) = chunk.split_off_first() {
            let previous_depth = self.depth;
            match byte {
                _ if self.is_escaped => self.is_escaped = false,
                b'"' => self.is_in_string = !self.is_in_string,
                _ if self.is_in_string => self.is_escaped = byte == b'\\',
                b'[' | b'{' => self.depth += 1,
                b']' | b'}' => self.depth = self.depth.saturating_sub(1),
                _ if byte.is_ascii_whitespace() => continue,
                _ => {}
            }
            if self.depth.min(previous_depth) <= 1 && self.bytes.len() < MAX_OUTLINE_BYTES {
                self.bytes.push(byte);
            } else if self.is_in_string && !self.is_escaped {
                chunk = &chunk[memchr::memchr2(b'"', b'\\', chunk).unwrap_or(chunk.len())..];
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outline_has_only_top_level_fields_for_any_chunk_size() {
        let body = br#"{"args": [{"id": "]}\"\\"}, [[]]], "ref": {"$ref": "a"}, "id": "b [\"" }"#;
        for chunk_size in 1..=body.len() {
            let mut outline = Outline::default();
            body.chunks(chunk_size).for_each(|chunk| outline.add_chunk(chunk));
            assert_eq!(outline.bytes, br#"{"args":[],"ref":{},"id":"b [\""}"#);
        }
    }
}
