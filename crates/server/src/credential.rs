//! Secrets: their generation, and the check of the operator's credential.

use std::path::Path;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use vatline_node::CredentialId;
use vatline_value::{ClusterKey, KeyRing};

use crate::files::read_text_file;

/// Reads the keys that authenticate tokens.
pub fn read_key_ring(path: &Path) -> anyhow::Result<KeyRing> {
    KeyRing::parse_text(&read_text_file(path)?).ok_or_else(|| {
        anyhow::anyhow!("{} must hold 64 hexadecimal digits, or what `vatline rotate` has written", path.display())
    })
}

pub(crate) fn generate_operator_credential() -> String {
    format!("vto1_{}", hex::encode(generate_random_bytes::<32>()))
}

/// Starts the credential of a node's HTTP gateway, which grants only an exemption from `max_client_connections`.
pub(crate) const GATEWAY_CREDENTIAL_PREFIX: &str = "vtg1_";

pub(crate) fn derive_gateway_credential(key: &ClusterKey) -> String {
    let digits = hex::encode(blake3::derive_key("vatline gateway credential 1", key.secret()));
    format!("{GATEWAY_CREDENTIAL_PREFIX}{digits}")
}

/// Returns bytes from the operating system's cryptographic random number generator.
pub(crate) fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the operating system provides random bytes");
    bytes
}

/// The BLAKE3 hash of the operator's credential. Nodes hold only this. The credential has 256 random bits, so a fast
/// hash is enough. Digests compare in constant time, as `blake3::Hash` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CredentialDigest(blake3::Hash);

impl CredentialDigest {
    pub fn from_credential(credential: &str) -> Self {
        Self(blake3::hash(credential.as_bytes()))
    }
}

impl From<CredentialDigest> for CredentialId {
    fn from(digest: CredentialDigest) -> Self {
        Self(digest.0.into())
    }
}

impl Serialize for CredentialDigest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for CredentialDigest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(de::Error::custom)
    }
}
