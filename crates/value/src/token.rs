//! Tokens: references that are authenticated with the cluster's key.

use std::{cell::Cell, fmt, ops::Range};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{ObjectId, Reference, Token};

use crate::{
    Item, MAX_VALUE_BYTES, Reader, ValueError, Writer,
    annotation::{import_annotation, prepend_annotation, split_annotation},
};

pub const TOKEN_PREFIX: &str = "vt1_";
/// No token has fewer characters after its prefix.
const MIN_TOKEN_LENGTH: usize = 40;
/// No token has more characters after its prefix.
const MAX_TOKEN_LENGTH: usize = 72;

/// Returns the text of a token: `vt1_` and the unpadded base64url of its encoding as a value. It is a credential.
pub fn format_token(token: &Token) -> String {
    let mut writer = Writer::with_capacity(48);
    writer.write_token(token);
    let mut text = TOKEN_PREFIX.to_owned();
    URL_SAFE_NO_PAD.encode_string(writer.as_slice(), &mut text);
    text
}

/// Reverses [`format_token`]. Only [`ClusterKey::verify_token`] shows that the token is authentic.
pub fn parse_token(text: &str) -> Result<Token, ValueError> {
    let base64 = text.strip_prefix(TOKEN_PREFIX).ok_or(ValueError::MalformedToken)?;
    let encoded = URL_SAFE_NO_PAD.decode(base64).map_err(|_| ValueError::MalformedToken)?;
    let mut reader = Reader::new(&encoded);
    match (reader.read_item(), reader.finish()) {
        (Ok(Item::Token(token)), Ok(())) => Ok(token),
        _ => Err(ValueError::MalformedToken),
    }
}

/// Finds the first token in `text`, whatever precedes and follows it. For a word that has the prefix and the length of a
/// token and is none, it returns the range of the prefix and an error.
pub fn find_token(text: &[u8]) -> Option<(Range<usize>, Result<Token, ValueError>)> {
    (0..text.len()).find_map(|start| {
        let rest = text[start..].strip_prefix(TOKEN_PREFIX.as_bytes())?;
        let (prefix_end, word_length) =
            (start + TOKEN_PREFIX.len(), count_token_characters(&rest[..rest.len().min(MAX_TOKEN_LENGTH)]));
        // The encoding determines the length, so at most one length parses.
        let found = (MIN_TOKEN_LENGTH..=word_length).find_map(|length| {
            let range = start..prefix_end + length;
            Some((range.clone(), Ok(parse_token(str::from_utf8(&text[range]).ok()?).ok()?)))
        });
        found.or((word_length >= MIN_TOKEN_LENGTH).then_some((start..prefix_end, Err(ValueError::MalformedToken))))
    })
}

/// Returns the length of the base64url text at the start of `text`.
fn count_token_characters(text: &[u8]) -> usize {
    text.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(byte)).count()
}

/// Hides the tokens in `text`, which may be compact tagged JSON. That never escapes the characters of a token, but has
/// the code units of a string that is not valid Unicode.
pub fn redact_tokens(text: &str) -> String {
    const UNITS_START: &str = r#""$utf16":["#;
    let mut parts = text.split(UNITS_START);
    let mut redacted = redact_literal_tokens(parts.next().unwrap_or_default());
    for part in parts {
        let (units, rest) = part.split_at(part.find(']').unwrap_or(0));
        let units = redact_code_units(units).unwrap_or_else(|| redact_literal_tokens(units));
        redacted.extend([UNITS_START, &units, &redact_literal_tokens(rest)]);
    }
    redacted
}

/// Returns `None` unless `list` is UTF-16 code units in decimal, separated by commas.
fn redact_code_units(list: &str) -> Option<String> {
    // A surrogate is no `char`, so it is moved to the next plane, and the conversion to `u16` moves it back.
    let convert_unit = |unit: u16| char::from_u32(unit.into()).or(char::from_u32(0x10000 + u32::from(unit)));
    let text: String = list.split(',').map(|unit| convert_unit(unit.parse().ok()?)).collect::<Option<_>>()?;
    let units: Vec<_> = redact_literal_tokens(&text).chars().map(|character| (character as u16).to_string()).collect();
    Some(units.join(","))
}

fn redact_literal_tokens(text: &str) -> String {
    let mut redacted = String::with_capacity(text.len());
    let mut rest = text;
    while let Some((before, after)) = rest.split_once(TOKEN_PREFIX) {
        let length = count_token_characters(after.as_bytes());
        redacted.extend([before, TOKEN_PREFIX, if length < MIN_TOKEN_LENGTH { &after[..length] } else { "(hidden)" }]);
        rest = &after[length..];
    }
    redacted + rest
}

/// The secret that all nodes share. A token's code is the first 128 bits of the keyed BLAKE3 of its reference and, if an
/// operator has replaced the token, of a salt.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterKey {
    #[serde(with = "hex")]
    pub(crate) secret: [u8; 32],
    /// Sorted.
    pub(crate) salts: Vec<(Reference, u32)>,
}

impl ClusterKey {
    /// `secret` must come from a cryptographic random number generator.
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, salts: Vec::new() }
    }

    pub fn secret(&self) -> &[u8; 32] {
        &self.secret
    }

    pub fn count_salts(&self) -> usize {
        self.salts.len()
    }

    pub fn get_salt(&self, reference: &Reference) -> Option<u32> {
        self.search_salts(reference).ok().map(|index| self.salts[index].1)
    }

    pub(crate) fn set_salt(&mut self, reference: Reference, salt: u32) {
        match self.search_salts(&reference) {
            Ok(index) => self.salts[index].1 = salt,
            Err(index) => self.salts.insert(index, (reference, salt)),
        }
    }

    fn search_salts(&self, reference: &Reference) -> Result<usize, usize> {
        self.salts.binary_search_by(|(other, _)| other.cmp(reference))
    }

    pub fn issue_token(&self, reference: Reference) -> Token {
        // The length shows whether the message has a nonce, a salt or both.
        let mut message = SmallVec::<[u8; 64]>::new();
        message.extend_from_slice(&reference.timeline.0.to_le_bytes());
        message.extend_from_slice(&reference.object.0);
        message.extend_from_slice(&reference.class.0.to_le_bytes());
        message.extend_from_slice(&reference.encode_facet());
        if let Some(salt) = self.get_salt(&reference) {
            message.extend_from_slice(&salt.to_le_bytes());
        }
        let hash = blake3::keyed_hash(&self.secret, &message);
        Token { reference, mac: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    /// Checks the token's code in constant time.
    pub fn verify_token(&self, token: &Token) -> Result<Reference, ValueError> {
        let is_authentic = constant_time_eq::constant_time_eq_16(&self.issue_token(token.reference).mac, &token.mac);
        if is_authentic { Ok(token.reference) } else { Err(ValueError::ForgedToken) }
    }

    /// See [`TokenVerifier::import_value`].
    pub fn import_value(&self, encoded: Bytes) -> Result<Bytes, ValueError> {
        TokenVerifier::new(std::slice::from_ref(self)).import_value(encoded)
    }

    /// Replaces the references of a value with tokens. A value without references is returned as it is.
    pub fn export_value(&self, encoded: Bytes) -> Result<Bytes, ValueError> {
        replace_scalars(encoded, Writer::write_token, |item| match item {
            Item::Reference(reference) => Ok(Some(self.issue_token(reference))),
            _ => Ok(None),
        })
    }
}

/// Verifies the tokens of one request with all keys that the cluster accepts.
pub struct TokenVerifier<'a> {
    keys: &'a [ClusterKey],
    /// See [`crate::KeyRing::list_key_ages`].
    ages: &'a [usize],
    oldest_key_index: Cell<Option<usize>>,
    root: Option<ObjectId>,
}

impl<'a> TokenVerifier<'a> {
    pub fn new(keys: &'a [ClusterKey]) -> Self {
        Self::with_ages(keys, &[])
    }

    pub fn with_ages(keys: &'a [ClusterKey], ages: &'a [usize]) -> Self {
        Self { keys, ages, oldest_key_index: Cell::new(None), root: None }
    }

    /// Also refuses the tokens whose founding tag is not that of `root`.
    #[must_use]
    pub fn with_root(self, root: Option<ObjectId>) -> Self {
        Self { root, ..self }
    }

    /// Returns the index of the oldest key that a token has needed, or 0 without a token.
    pub fn get_oldest_key_index(&self) -> usize {
        self.oldest_key_index.get().unwrap_or(0)
    }

    pub fn verify_token(&self, token: &Token) -> Result<Reference, ValueError> {
        let index = self.keys.iter().position(|key| key.verify_token(token).is_ok()).ok_or(ValueError::ForgedToken)?;
        if self.root.is_some_and(|root| token.reference.object.is_foreign_to(root)) {
            return Err(ValueError::ForeignToken);
        }
        if self.oldest_key_index.get().is_none_or(|oldest| self.ages.get(index) > self.ages.get(oldest)) {
            self.oldest_key_index.set(Some(index));
        }
        Ok(token.reference)
    }

    /// Validates a value from outside the cluster and replaces its tokens with references. A bare reference is refused.
    /// A value without tokens is returned as it is, without allocating.
    pub fn import_value(&self, encoded: Bytes) -> Result<Bytes, ValueError> {
        let imported = replace_scalars(encoded, Writer::write_reference, |item| match item {
            Item::Token(token) => self.verify_token(&token).map(Some),
            Item::Reference(_) => Err(ValueError::BareReference),
            _ => Ok(None),
        })?;
        check_size(imported)
    }

    /// Like [`Self::import_value`], and requires an array, which can have an annotation.
    pub fn import_arguments(&self, encoded: Bytes) -> Result<Bytes, ValueError> {
        let (annotation, original) = split_annotation(&encoded);
        let Item::Array(_) = Reader::new(original).read_item()? else { return Err(ValueError::ArgumentsNotArray) };
        let Some(annotation) = annotation else { return self.import_value(encoded) };
        let imported = self.import_value(encoded.slice_ref(original))?;
        check_size(prepend_annotation(&import_annotation(annotation, original, &imported)?, &imported).into())
    }
}

fn check_size(encoded: Bytes) -> Result<Bytes, ValueError> {
    let byte_count = encoded.len();
    if byte_count > MAX_VALUE_BYTES { Err(ValueError::TooLarge { byte_count }) } else { Ok(encoded) }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterKey")
    }
}

/// Validates `encoded` in one pass, and copies it only if `find_replacement` returns something.
fn replace_scalars<Replacement>(
    encoded: Bytes,
    write_replacement: impl Fn(&mut Writer, &Replacement),
    find_replacement: impl Fn(Item<'_>) -> Result<Option<Replacement>, ValueError>,
) -> Result<Bytes, ValueError> {
    let mut output = None;
    let mut copied_length = 0;
    let mut reader = Reader::new(&encoded);
    reader.visit_scalars(0, &mut |item, range| {
        if let Some(replacement) = find_replacement(item)? {
            let writer = output.get_or_insert_with(|| Writer::with_capacity(encoded.len() + 32));
            writer.write_encoded(&encoded[copied_length..range.start]);
            write_replacement(writer, &replacement);
            copied_length = range.end;
        }
        Ok(())
    })?;
    reader.finish()?;
    let Some(mut writer) = output else { return Ok(encoded) };
    writer.write_encoded(&encoded[copied_length..]);
    Ok(writer.finish())
}
