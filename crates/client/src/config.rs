//! What a client needs to reach a cluster, and its files in a cluster directory.

use std::{
    fmt, fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, pem::PemObject},
};
use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

/// The file that holds a [`ClientConfig`] as JSON. It contains no secret.
pub const CLIENT_CONFIG_FILE: &str = "client.json";
/// The file that holds the operator's credential as one line of text.
pub const OPERATOR_CREDENTIAL_FILE: &str = "operator.credential";

/// A node from which the client learns the other nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed {
    pub id: NodeId,
    /// `host:port` for the binary protocol.
    pub address: String,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientConfig {
    /// At least one. The client needs one of them to be reachable when it starts.
    pub seeds: Vec<Seed>,
    /// The certificate of the cluster's certificate authority, in PEM.
    pub ca_certificate: String,
    /// Needed only for deploys and operator requests. It is never serialized.
    #[serde(skip)]
    pub operator_credential: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("invalid client configuration in {path}: {cause}")]
    InvalidJson { path: PathBuf, cause: serde_json::Error },
    #[error("invalid ca_certificate: {cause}")]
    InvalidCertificate { cause: String },
    #[error("seeds must name at least one node")]
    NoSeeds,
}

impl ClientConfig {
    /// Reads [`CLIENT_CONFIG_FILE`] from `cluster_directory`, and [`OPERATOR_CREDENTIAL_FILE`] if it exists.
    pub fn load(cluster_directory: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = cluster_directory.as_ref().join(CLIENT_CONFIG_FILE);
        let config =
            serde_json::from_str(&read_text(&path)?).map_err(|cause| ConfigError::InvalidJson { path, cause })?;
        let credential_path = cluster_directory.as_ref().join(OPERATOR_CREDENTIAL_FILE);
        let operator_credential = credential_path.exists().then(|| read_text(&credential_path)).transpose()?;
        Ok(Self { operator_credential, ..config })
    }

    #[allow(deprecated, reason = "nodes use the ring provider, which lacks only post-quantum key exchange")]
    pub(crate) fn create_tls_config(&self) -> Result<rustls::ClientConfig, ConfigError> {
        let create_error = |cause: &dyn fmt::Display| ConfigError::InvalidCertificate { cause: cause.to_string() };
        let certificate =
            CertificateDer::from_pem_slice(self.ca_certificate.as_bytes()).map_err(|cause| create_error(&cause))?;
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate).map_err(|cause| create_error(&cause))?;
        // Nodes accept only X25519, which is also the cheapest group. Offering another first costs a round trip.
        let provider = CryptoProvider { kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() };
        let mut config = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ring provider supports TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![vatline_link::ALPN_PROTOCOL.into()];
        Ok(config)
    }
}

/// Omits the credential.
impl fmt::Debug for ClientConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClientConfig").field("seeds", &self.seeds).finish_non_exhaustive()
    }
}

/// Reads a file without its byte order mark and surrounding white space.
fn read_text(path: &Path) -> Result<String, ConfigError> {
    let text = fs::read_to_string(path).map_err(|cause| ConfigError::Unreadable { path: path.into(), cause })?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}
