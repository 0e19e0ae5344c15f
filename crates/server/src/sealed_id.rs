//! The ids that the HTTP API assigns to calls that have none.
//!
//! All HTTP callers of a node share its client session. Whoever knew the session could name the next callers' numbers,
//! and cancel their calls with an outcome request. So the id that a caller sees is the session and the number under
//! deterministic authenticated encryption (SIV, with BLAKE3 as the pseudorandom function), bound to the reference.
//!
//! To every client a sealed id is an idempotency key. The node that receives one turns it back into the numbered id,
//! so it works on any node and through either protocol. An outcome never expires, so a node also unseals with the retired
//! cluster keys.
//!
//! An id is scoped to its reference, so with another one the text is an ordinary key. A node without the key that sealed
//! it cannot tell the two cases apart, and refuses it.

use vatline_model::{
    ErrorCode, Failure, Reference, SessionId, TransactionId,
    client::{CallKind, RequestBody},
};
use vatline_record::CallSelector;
use vatline_value::SEALED_ID_PREFIX;

const TAG_BYTES: usize = 16;
/// The session and the number.
const PLAINTEXT_BYTES: usize = 24;
/// The high bytes of a number, which are 0 for a session's first 2^40 calls to one vat. They identify the right key.
const UNUSED_NUMBER_BYTES: usize = 3;

#[derive(Clone, PartialEq, Eq)]
pub struct IdKey {
    authentication_key: [u8; 32],
    encryption_key: [u8; 32],
}

impl IdKey {
    pub fn new(cluster_key: &[u8; 32]) -> Self {
        Self {
            authentication_key: blake3::derive_key("vatline sealed id 1 authentication", cluster_key),
            encryption_key: blake3::derive_key("vatline sealed id 1 encryption", cluster_key),
        }
    }

    pub fn seal_id(&self, target: &Reference, session: SessionId, number: u64) -> String {
        let mut bytes = [0; PLAINTEXT_BYTES];
        bytes[..16].copy_from_slice(&session.0);
        bytes[16..].copy_from_slice(&number.to_le_bytes());
        let tag = self.compute_tag(target, &bytes);
        self.apply_keystream(&tag, &mut bytes);
        format!("{SEALED_ID_PREFIX}{}{}", hex::encode(tag), hex::encode(bytes))
    }

    fn unseal_id(&self, target: &Reference, text: &str) -> Option<TransactionId> {
        let (tag, bytes) = self.decrypt_text(text)?;
        constant_time_eq::constant_time_eq_16(&tag, &self.compute_tag(target, &bytes)).then(|| decode_id(&bytes))?
    }

    /// Returns the tag and the plaintext, without authenticating them.
    fn decrypt_text(&self, text: &str) -> Option<([u8; TAG_BYTES], [u8; PLAINTEXT_BYTES])> {
        let (tag, mut bytes) = parse_sealed_id(text)?;
        self.apply_keystream(&tag, &mut bytes);
        Some((tag, bytes))
    }

    /// Returns whether this key has sealed `text`, for any reference.
    fn has_sealed(&self, text: &str) -> bool {
        self.decrypt_text(text).is_some_and(|(_, bytes)| bytes.ends_with(&[0; UNUSED_NUMBER_BYTES]))
    }

    fn compute_tag(&self, target: &Reference, plaintext: &[u8]) -> [u8; TAG_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.authentication_key);
        postcard::to_io(target, hasher.update(plaintext)).expect("a hasher accepts every write");
        *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn apply_keystream(&self, tag: &[u8], bytes: &mut [u8; PLAINTEXT_BYTES]) {
        let keystream = blake3::keyed_hash(&self.encryption_key, tag);
        bytes.iter_mut().zip(keystream.as_bytes()).for_each(|(byte, key_byte)| *byte ^= key_byte);
    }
}

/// Returns the tag and the ciphertext.
fn parse_sealed_id(text: &str) -> Option<([u8; TAG_BYTES], [u8; PLAINTEXT_BYTES])> {
    let sealed = hex::decode(text.strip_prefix(SEALED_ID_PREFIX)?).ok()?;
    let (tag, ciphertext) = sealed.split_first_chunk()?;
    Some((*tag, ciphertext.try_into().ok()?))
}

/// Replaces a sealed id in `request` with the numbered id. Fails if none of `keys` has sealed it.
pub fn unseal_request(keys: &[IdKey], request: &mut RequestBody) -> Result<(), Failure> {
    let (target, id) = match request {
        RequestBody::Call(call) | RequestBody::TimedCall { call, .. } => (&call.target, &mut call.id),
        RequestBody::Outcome { target, id } => (&*target, id),
        _ => return Ok(()),
    };
    let TransactionId::Keyed(text) = id else { return Ok(()) };
    if let Some(numbered_id) = keys.iter().find_map(|key| key.unseal_id(&target.reference, text)) {
        *id = numbered_id;
        // As with any key, the result stays available to whoever repeats the call.
        if let RequestBody::Call(call) | RequestBody::TimedCall { call, .. } = request {
            call.kind = CallKind::Retained;
        }
    } else if parse_sealed_id(text).is_some() && !keys.iter().any(|key| key.has_sealed(text)) {
        let message = "the id was assigned under a cluster key that this cluster does not have, so its outcome is unknown \
                       here. To keep such ids, restore with --cluster-key, and then run `vatline rotate cluster-key`";
        return Err(Failure::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}

/// An id that a reader of the record searches for, without the reference that would unseal it.
struct IdText {
    keys: Vec<IdKey>,
    text: String,
    /// The text as an ordinary id, and then what it is if it is sealed.
    ids: Vec<TransactionId>,
}

impl CallSelector for IdText {
    fn get_ids(&self) -> &[TransactionId] {
        &self.ids
    }

    fn allows_target(&self, id: &TransactionId, target: &Reference) -> bool {
        self.keys.iter().find_map(|key| key.unseal_id(target, &self.text)).as_ref().or(self.ids.first()) == Some(id)
    }
}

pub fn select_calls(keys: &[IdKey], text: &str) -> Box<dyn CallSelector> {
    let decrypted = keys.iter().filter_map(|key| decode_id(&key.decrypt_text(text)?.1));
    let ids = vatline_value::parse_recorded_id(text).into_iter().chain(decrypted).collect();
    Box::new(IdText { keys: keys.to_vec(), text: text.into(), ids })
}

fn decode_id(bytes: &[u8; PLAINTEXT_BYTES]) -> Option<TransactionId> {
    let (session, number) = (SessionId(*bytes.first_chunk()?), u64::from_le_bytes(*bytes.last_chunk()?));
    Some(TransactionId::Numbered { session, number })
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, TimelineId};

    use super::*;

    const TARGET: Reference =
        Reference { timeline: TimelineId(3), object: ObjectId([4; 12]), class: ClassId(5), facet: None };
    const FIXTURE: &str = "vth1_f1c2906a3e10246feec745118b489067cf7e5264bb6053614f47b399c39f02bf43005a41dad0c00e";

    #[test]
    fn the_format_is_stable() {
        let key = IdKey::new(&[1; 32]);
        assert_eq!(key.seal_id(&TARGET, SessionId([2; 16]), 7), FIXTURE);
        let expected = TransactionId::Numbered { session: SessionId([2; 16]), number: 7 };
        assert_eq!(key.unseal_id(&TARGET, FIXTURE), Some(expected));
    }

    #[test]
    fn an_id_is_never_an_ordinary_key_before_its_cluster_key_arrives() {
        let keys = [IdKey::new(&[9; 32]), IdKey::new(&[1; 32])];
        let target = vatline_model::Token { reference: TARGET, mac: [0; 16] };
        let mut request = RequestBody::Outcome { target, id: TransactionId::Keyed(FIXTURE.into()) };
        assert_eq!(unseal_request(&keys[..1], &mut request).unwrap_err().code, ErrorCode::InvalidRequest);
        unseal_request(&keys, &mut request).unwrap();
        assert!(matches!(request, RequestBody::Outcome { id: TransactionId::Numbered { number: 7, .. }, .. }));
    }

    #[test]
    fn another_key_reference_or_text_does_not_unseal() {
        let key = IdKey::new(&[1; 32]);
        assert_eq!(IdKey::new(&[9; 32]).unseal_id(&TARGET, FIXTURE), None);
        assert_eq!(key.unseal_id(&Reference { object: ObjectId([0; 12]), ..TARGET }, FIXTURE), None);
        for index in SEALED_ID_PREFIX.len()..FIXTURE.len() {
            let mut text = FIXTURE.to_owned();
            text.replace_range(index..=index, if &FIXTURE[index..=index] == "0" { "1" } else { "0" });
            assert_eq!(key.unseal_id(&TARGET, &text), None);
        }
    }
}
