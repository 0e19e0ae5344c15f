//! The rotation of the cluster key, of single tokens, of the certificates and of the operator's credential.
//!
//! All nodes share one versioned document, [`Secrets`]. A rotation is a few versions of it: the first adds the new secret,
//! and the last removes the old one. The operator signs each version and sends it to every node. A node that misses one
//! gets it from the first peer that it connects to.
//!
//! # Invariants
//! - A node installs only a higher version, and only if an authority that it trusts has signed it. So neither a node's
//!   files nor the operator's credential suffice to change the secrets.
//! - A node confirms that it has missed no version before it serves an operator or finally refuses a secret.
//! - A node that has lost a version that it had stored does not vote, run calls or confirm secrets until it has it again.
//! - No node gets a version that was signed after it had left the cluster.
//! - A node's private key never passes through another node.
//! - The operator stores a version before any node gets it, so an interrupted rotation can always continue.

mod confirmation;
mod gossip;
mod installed;
mod ownership;
mod rotation;
mod salvage_permit;
mod version_file;

use std::{fs::File, path::Path};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatline_model::NodeId;
use vatline_value::KeyRing;

pub(crate) use self::{
    confirmation::{Confirmations, ProbeAnswer, build_unconfirmed_failure},
    gossip::Gossip,
    installed::{HttpSecrets, InstalledSecrets},
};
pub use self::{rotation::Rotation, salvage_permit::SalvagePermit};
use crate::{
    certificates::{CertificateAuthority, Identity, verify_signature},
    credential::CredentialDigest,
    files::{SECRET_MODE, read_text_file, replace_file},
};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secrets {
    /// 0 for those with which the cluster was created.
    pub version: u64,
    pub key_ring: KeyRing,
    /// In PEM, newest first. There are two during a rotation.
    pub authority_certificates: Vec<String>,
    /// Newest first. There are two during a rotation.
    pub operator_digests: Vec<CredentialDigest>,
}

impl Secrets {
    fn from_initial_files(key_ring: KeyRing, authority_certificate: &str, operator_digest: CredentialDigest) -> Self {
        Self {
            version: 0,
            key_ring,
            authority_certificates: vec![normalize_certificate(authority_certificate)],
            operator_digests: vec![operator_digest],
        }
    }

    /// Returns the authority that verifies every node, since it has also signed its successor.
    pub fn get_oldest_authority(&self) -> &str {
        self.authority_certificates.last().expect("there is an authority")
    }

    pub fn compute_fingerprint(&self) -> String {
        blake3::hash(self.encode(&[]).as_bytes()).to_string()
    }

    /// Returns the document that the nodes get. Its size is bounded, apart from each retired key and each removed node.
    fn encode(&self, removed_nodes: &[NodeId]) -> String {
        let mut document = Document { secrets: self.clone(), removed_nodes: removed_nodes.to_vec() };
        document.secrets.key_ring.remove_retired_salts();
        serde_json::to_string(&document).expect("the secrets have no map")
    }
}

#[derive(Serialize, Deserialize)]
struct Document {
    #[serde(flatten)]
    secrets: Secrets,
    /// No peer passes the document to these. A node's own map would not do, since it can be behind. Releases up to 0.4.0
    /// ignore the field, so it is not part of the fingerprint.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed_nodes: Vec<NodeId>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedSecrets {
    /// A [`Document`] in JSON.
    document: String,
    /// In hexadecimal.
    signature: String,
}

impl SignedSecrets {
    fn new(secrets: &Secrets, removed_nodes: &[NodeId], authority: &CertificateAuthority) -> anyhow::Result<Self> {
        let document = secrets.encode(removed_nodes);
        Ok(Self { signature: hex::encode(authority.sign_message(document.as_bytes())?), document })
    }

    fn verify_signature(&self, authority_certificates: &[String]) -> anyhow::Result<()> {
        let signature = hex::decode(&self.signature)?;
        let is_signer = |authority: &String| verify_signature(authority, self.document.as_bytes(), &signature).is_ok();
        ensure!(
            authority_certificates.iter().any(is_signer),
            "no authority that this node trusts has signed the secrets"
        );
        Ok(())
    }

    fn decode_secrets(&self) -> anyhow::Result<Secrets> {
        let mut secrets: Secrets = parse_secret_json(&self.document)?;
        // A document that release 0.2.0 stored has them.
        secrets.key_ring.remove_retired_salts();
        ensure!(!secrets.authority_certificates.is_empty(), "the secrets name no authority");
        Ok(secrets)
    }

    fn decode_removed_nodes(&self) -> anyhow::Result<Vec<NodeId>> {
        Ok(parse_secret_json::<Document>(&self.document)?.removed_nodes)
    }
}

/// What the operator sends to a node, and what the node stores. It takes precedence over the `[security]` section.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct SecretsUpdate {
    /// `None` if release 0.2.0 wrote the file.
    cluster_id: Option<String>,
    secrets: SignedSecrets,
    /// `None` keeps the node's certificate.
    identity: Option<Identity>,
}

impl SecretsUpdate {
    fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        // In a local cluster, the operator's copy is the node's own file.
        let directory = File::open(std::path::absolute(path)?.parent().context("a file has a directory")?)?;
        directory.lock()?;
        // The file can have a certificate that the node has not received, because the operator did not reach it.
        let authority = self.secrets.decode_secrets()?.authority_certificates.swap_remove(0);
        let stored_identity = read_secret_file::<Self>(path).ok().flatten().and_then(|stored| stored.identity);
        let mut identities = self.identity.iter().chain(&stored_identity);
        let identity =
            identities.find(|identity| identity.verify_issuer(&authority).is_ok()).or(self.identity.as_ref());
        let update = Self { identity: identity.cloned(), ..self.clone() };
        replace_file(path, &serde_json::to_string(&update)?, SECRET_MODE)
    }
}

/// Returns the name of the file with a node's [`SecretsUpdate`], which is beside its `known_members_file`.
pub fn format_secrets_file_name(node: NodeId) -> String {
    format!("secrets-{node}.json")
}

/// The fingerprint must not depend on how a copy of the file ends its lines.
fn normalize_certificate(certificate: &str) -> String {
    certificate.trim().lines().flat_map(|line| [line, "\n"]).collect()
}

/// Returns `None` if the file does not exist.
fn read_secret_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        return Ok(None);
    }
    parse_secret_json(&read_text_file(path)?).map(Some).with_context(|| format!("invalid {}", path.display()))
}

/// The parser's own message can quote the text.
fn parse_secret_json<T: DeserializeOwned>(json: &str) -> anyhow::Result<T> {
    serde_json::from_str(json)
        .map_err(|error| anyhow::anyhow!("malformed secrets at line={}, column={}", error.line(), error.column()))
}
