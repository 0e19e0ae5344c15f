//! The cluster's certificate authority, and the TLS configurations of a node.
//!
//! A node's certificate names `node-<id>.vatline`, which is its identity towards peers and clients, and the host of its
//! HTTP address. Keys are ECDSA P-256, which browsers accept too. Only TLS 1.3 is offered. The curves are
//! named explicitly, because the libraries default to P-384, whose handshakes take milliseconds.

use std::sync::Arc;

use anyhow::Context;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, SigningKey,
};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};
use serde::{Deserialize, Serialize};
use vatline_model::NodeId;

/// A certificate chain and its private key, in PEM.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub certificate: String,
    pub private_key: String,
}

impl Identity {
    /// Like [`Self::verify_issuer`], but the authority can also be a predecessor whose cross certificate is in the chain.
    pub(crate) fn verify_root(&self, authority_certificate: &str) -> anyhow::Result<()> {
        Ok(verify_chain(&parse_identity(self)?.0, &parse_roots(authority_certificate)?)?)
    }

    pub(crate) fn count_cross_certificates(&self) -> usize {
        CertificateDer::pem_slice_iter(self.certificate.as_bytes()).skip(1).count()
    }

    pub(crate) fn verify_issuer(&self, authority_certificate: &str) -> anyhow::Result<()> {
        Ok(verify_chain(&parse_identity(self)?.0[..1], &parse_roots(authority_certificate)?)?)
    }
}

/// Signs node certificates and the cluster's secrets. Only the operator holds it.
pub struct CertificateAuthority(pub Identity);

impl CertificateAuthority {
    pub fn generate() -> anyhow::Result<Self> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = build_authority_parameters().self_signed(&key)?;
        Ok(Self(Identity { certificate: certificate.pem(), private_key: key.serialize_pem() }))
    }

    /// Returns a certificate with which those who trust only this authority can verify what `successor` issues. Both have
    /// the same name, so it does not count toward the limit of the path length (RFC 5280, section 4.2.1.9).
    pub fn sign_successor(&self, successor: &Self) -> anyhow::Result<String> {
        let mut parameters = build_authority_parameters();
        parameters.use_authority_key_identifier_extension = true;
        // webpki counts every certificate toward the limit of an intermediate one.
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        // The default is derived from the public key, and would equal that of the successor's own certificate.
        parameters.serial_number = Some(crate::credential::generate_random_bytes::<16>().to_vec().into());
        Ok(parameters.signed_by(&successor.parse_key()?, &self.create_issuer()?)?.pem())
    }

    /// See [`verify_signature`].
    pub fn sign_message(&self, message: &[u8]) -> anyhow::Result<Vec<u8>> {
        Ok(self.parse_key()?.sign(message)?)
    }

    fn create_issuer(&self) -> anyhow::Result<Issuer<'static, KeyPair>> {
        Ok(Issuer::new(build_authority_parameters(), self.parse_key()?))
    }

    fn parse_key(&self) -> anyhow::Result<KeyPair> {
        KeyPair::from_pem(&self.0.private_key).context("invalid certificate authority key")
    }

    /// Issues the certificate of `node`, which is also valid for the host names or IP addresses in `hosts`.
    pub fn issue_certificate(&self, node: NodeId, hosts: &[&str]) -> anyhow::Result<Identity> {
        let node_name = format_node_name(node);
        let mut names = vec![node_name.clone()];
        for &host in hosts {
            anyhow::ensure!(!host.ends_with(".vatline"), "host={host} is in the reserved domain .vatline");
            names.push(host.to_owned());
        }
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, node_name);
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = parameters.signed_by(&key, &self.create_issuer()?)?;
        Ok(Identity { certificate: certificate.pem(), private_key: key.serialize_pem() })
    }
}

/// The validity is rcgen's default, 1975 to 4096, so that no clock step can disconnect a node.
fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Vatline cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn format_node_name(node: NodeId) -> String {
    format!("node-{node}.vatline")
}

pub(crate) fn get_server_name(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(format_node_name(node)).expect("a node name is a valid DNS name")
}

/// Checks that `certificate` names `node`. It does not check the signature.
pub(crate) fn verify_node_name(certificate: &CertificateDer<'_>, node: NodeId) -> Result<(), rustls::Error> {
    rustls::client::verify_server_name(&ParsedCertificate::try_from(certificate)?, &get_server_name(node))
}

pub(crate) fn verify_signature(authority_certificate: &str, message: &[u8], signature: &[u8]) -> anyhow::Result<()> {
    let certificate = CertificateDer::from_pem_slice(authority_certificate.as_bytes())?;
    Ok(webpki::EndEntityCert::try_from(&certificate)?.verify_signature(
        webpki::ring::ECDSA_P256_SHA256,
        message,
        signature,
    )?)
}

fn verify_chain(chain: &[CertificateDer<'_>], roots: &RootCertStore) -> Result<(), rustls::Error> {
    let (certificate, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    let (certificate, algorithms) = (certificate.try_into()?, build_provider().signature_verification_algorithms.all);
    rustls::client::verify_server_cert_signed_by_trust_anchor(
        &certificate,
        roots,
        intermediates,
        UnixTime::now(),
        algorithms,
    )
}

fn parse_roots(authority_certificates: &str) -> anyhow::Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authority_certificates.as_bytes()) {
        roots.add(certificate.context("invalid CA certificate")?)?;
    }
    anyhow::ensure!(!roots.is_empty(), "invalid CA certificate: the file holds no PEM certificate");
    Ok(roots)
}

/// The TLS configurations of the node's port.
#[derive(Clone)]
pub(crate) struct NodeTls {
    /// Accepts peers, which present a certificate, and clients, which do not.
    pub acceptor: Arc<ServerConfig>,
    pub connector: Arc<ClientConfig>,
    roots: Arc<RootCertStore>,
}

impl NodeTls {
    pub fn new(node: NodeId, authority_certificates: &str, identity: &Identity) -> anyhow::Result<Self> {
        let roots = Arc::new(parse_roots(authority_certificates)?);
        let (chain, key) = parse_identity(identity)?;
        verify_node_name(&chain[0], node).with_context(|| format!("the certificate is not for node_id={node}"))?;

        let provider = build_provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .allow_unauthenticated()
            .build()?;
        let mut acceptor = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        // Connections are long-lived, so resumption would only cost memory and a packet.
        acceptor.send_tls13_tickets = 0;
        acceptor.session_storage = Arc::new(NoServerSessionStorage {});
        acceptor.ignore_client_order = true;

        let mut connector = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain, key)?;
        connector.resumption = Resumption::disabled();
        acceptor.alpn_protocols = vec![vatline_link::ALPN_PROTOCOL.into()];
        connector.alpn_protocols = acceptor.alpn_protocols.clone();
        Ok(Self { acceptor: Arc::new(acceptor), connector: Arc::new(connector), roots })
    }

    pub fn trusts_chain(&self, chain: &[CertificateDer<'_>]) -> bool {
        verify_chain(chain, &self.roots).is_ok()
    }

    pub fn has_only_authorities_of(&self, other: &Self) -> bool {
        self.roots.roots.iter().all(|root| other.roots.roots.contains(root))
    }
}

pub(crate) fn build_https_config(identity: &Identity) -> anyhow::Result<Arc<ServerConfig>> {
    let (chain, key) = parse_identity(identity)?;
    let config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    Ok(Arc::new(config))
}

fn parse_identity(identity: &Identity) -> anyhow::Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let chain = CertificateDer::pem_slice_iter(identity.certificate.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .context("invalid certificate")?;
    anyhow::ensure!(!chain.is_empty(), "the certificate file holds no PEM certificate");
    Ok((chain, PrivateKeyDer::from_pem_slice(identity.private_key.as_bytes()).context("invalid private key")?))
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange; see journal/decisions/network/peer-connections.md"
)]
pub(crate) fn build_provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}
