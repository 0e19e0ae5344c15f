//! The operator's side: the latest secrets with their private parts, and the files that follow from them.

use std::{collections::BTreeMap, fs::DirBuilder, os::unix::fs::DirBuilderExt, path::Path};

use serde::{Deserialize, Serialize};
use vatline_client::{CLIENT_CONFIG_FILE, ClientConfig, OPERATOR_CREDENTIAL_FILE};
use vatline_model::{NodeId, Reference, admin::server::RefusedToken};

use super::{Secrets, SecretsUpdate, SignedSecrets, format_secrets_file_name, read_secret_file};
use crate::{
    ClusterDirectory,
    certificates::{CertificateAuthority, Identity},
    credential::{CredentialDigest, generate_operator_credential, generate_random_bytes},
    files::{PUBLIC_MODE, SECRET_MODE, read_text_file, replace_file, replace_json_file, write_file},
};

const ROTATION_FILE: &str = "rotation.json";
/// A client verifies the nodes through this many rotations after the one that made its `client.json`.
pub(super) const MAX_CROSS_CERTIFICATE_COUNT: usize = 3;

/// The content of `rotation.json`. It can be ahead of the nodes and of the other files.
#[derive(Serialize, Deserialize)]
pub struct Rotation {
    #[serde(skip)]
    cluster_id: String,
    pub secrets: Secrets,
    /// The private key of each authority of `secrets`.
    authority_keys: Vec<String>,
    /// Each authority's certificate as its predecessor signed it, newest first. They follow a node's in its chain.
    cross_certificates: Vec<String>,
    /// The newest.
    operator_credential: String,
    /// Identifies the command that stored the version, until that command has succeeded.
    #[serde(default)]
    pub running_command: Option<String>,
    /// The nodes that have left the cluster, and get no further secrets.
    #[serde(default)]
    pub removed_nodes: Vec<NodeId>,
    /// The results of [`vatline_value::KeyRing::retire_tokens`] since the cluster key was last replaced.
    #[serde(default)]
    pub refused_tokens: Vec<RefusedToken>,
}

impl Rotation {
    /// Returns `None` unless a rotation has run in the cluster directory at `path`.
    pub fn load_stored(path: &Path) -> anyhow::Result<Option<Self>> {
        let Some(rotation) = read_secret_file(&path.join(ROTATION_FILE))? else { return Ok(None) };
        Ok(Some(Self { cluster_id: ClusterDirectory::open(path)?.read_cluster_id()?, ..rotation }))
    }

    pub fn load(directory: &ClusterDirectory) -> anyhow::Result<Self> {
        if let Some(rotation) = Self::load_stored(directory.path())? {
            return Ok(rotation);
        }
        let read_file = |name: &str| read_text_file(&directory.path().join(name));
        let operator_credential = read_file(OPERATOR_CREDENTIAL_FILE)?.trim().to_owned();
        let digest = CredentialDigest::from_credential(&operator_credential);
        Ok(Self {
            cluster_id: directory.read_cluster_id()?,
            secrets: Secrets::from_initial_files(directory.read_key_ring()?, &read_file("ca.pem")?, digest),
            authority_keys: vec![read_file("ca.key")?],
            cross_certificates: Vec::new(),
            operator_credential,
            running_command: None,
            removed_nodes: Vec::new(),
            refused_tokens: Vec::new(),
        })
    }

    pub fn stage_cluster_key(&mut self) {
        self.secrets.key_ring.stage_secret(generate_random_bytes());
        // No key ring from before authenticates a later backup.
        self.refused_tokens.clear();
    }

    pub fn stage_tokens(&mut self, references: &[Reference]) {
        self.secrets.key_ring.stage_tokens(references, u32::from_le_bytes(generate_random_bytes()));
    }

    pub fn retire_tokens(&mut self, references: &[Reference]) {
        self.refused_tokens.extend(self.secrets.key_ring.retire_tokens(references));
    }

    pub fn add_operator_credential(&mut self) {
        self.operator_credential = generate_operator_credential();
        self.secrets.operator_digests.insert(0, CredentialDigest::from_credential(&self.operator_credential));
    }

    pub fn add_authority(&mut self) -> anyhow::Result<()> {
        let authority = CertificateAuthority::generate()?;
        self.cross_certificates.insert(0, self.get_authority(0).sign_successor(&authority)?);
        self.cross_certificates.truncate(MAX_CROSS_CERTIFICATE_COUNT);
        self.secrets.authority_certificates.insert(0, authority.0.certificate);
        self.authority_keys.insert(0, authority.0.private_key);
        Ok(())
    }

    pub fn retire_earlier_authorities(&mut self) {
        self.secrets.authority_certificates.truncate(1);
        self.authority_keys.truncate(1);
    }

    /// Makes the changes a new version. No node may get it before this has succeeded.
    pub fn store_version(&mut self, directory: &ClusterDirectory) -> anyhow::Result<()> {
        self.secrets.version += 1;
        self.write_file(directory)
    }

    /// Records that [`Self::running_command`] has succeeded.
    pub fn finish_command(&mut self, directory: &ClusterDirectory) -> anyhow::Result<()> {
        self.running_command = None;
        if self.secrets.version > 0 { self.write_file(directory) } else { Ok(()) }
    }

    fn write_file(&self, directory: &ClusterDirectory) -> anyhow::Result<()> {
        replace_file(&directory.path().join(ROTATION_FILE), &serde_json::to_string(self)?, SECRET_MODE)
    }

    /// Updates the directory of each listed node, and returns the JSON of the update to send to it.
    pub fn write_node_files(&self, directory: &ClusterDirectory) -> anyhow::Result<BTreeMap<NodeId, String>> {
        let (secrets, mut updates) = (self.sign_secrets()?, BTreeMap::new());
        for node in directory.read_manifest()?.nodes.iter().filter(|node| !self.removed_nodes.contains(&node.id)) {
            let node_directory = directory.get_node_directory(node.id);
            DirBuilder::new().recursive(true).mode(0o700).create(&node_directory)?;
            let path = node_directory.join(format_secrets_file_name(node.id));
            let mut identity = read_secret_file::<SecretsUpdate>(&path)?.and_then(|stored| stored.identity);
            identity.take_if(|identity| identity.verify_issuer(&self.secrets.authority_certificates[0]).is_err());
            if identity.is_none() && !self.cross_certificates.is_empty() {
                identity = Some(self.issue_identity(node.id, node.http_address.host())?);
            }
            let mut update =
                SecretsUpdate { cluster_id: Some(self.cluster_id.clone()), secrets: secrets.clone(), identity };
            update.write_file(&path)?;
            update.identity.take_if(|_| self.authority_keys.len() == 1);
            updates.insert(node.id, serde_json::to_string(&update)?);
        }
        Ok(updates)
    }

    /// Returns the JSON of an update for any node, which keeps its certificate.
    pub fn encode_update(&self) -> anyhow::Result<String> {
        let cluster_id = Some(self.cluster_id.clone());
        Ok(serde_json::to_string(&SecretsUpdate { cluster_id, secrets: self.sign_secrets()?, identity: None })?)
    }

    /// Writes the files that commands and clients read. The nodes must have this version.
    pub fn write_operator_files(&self, directory: &ClusterDirectory) -> anyhow::Result<()> {
        let (path, CertificateAuthority(authority)) = (directory.path(), self.get_oldest_authority());
        replace_file(&path.join("cluster.key"), &self.secrets.key_ring.format_text(), SECRET_MODE)?;
        replace_file(&path.join("ca.key"), &authority.private_key, SECRET_MODE)?;
        replace_file(&path.join("ca.pem"), &authority.certificate, PUBLIC_MODE)?;
        replace_file(&path.join(OPERATOR_CREDENTIAL_FILE), &format!("{}\n", self.operator_credential), SECRET_MODE)?;
        let client_config = ClientConfig { ca_certificate: authority.certificate, ..ClientConfig::load(path)? };
        replace_json_file(&path.join(CLIENT_CONFIG_FILE), &client_config)
    }

    /// Writes the keys of `node` and a new certificate for `host` into `node_directory`.
    pub(crate) fn provision_node(&self, node_directory: &Path, node: NodeId, host: &str) -> anyhow::Result<()> {
        let identity = self.issue_identity(node, host)?;
        for (name, contents, mode) in [
            ("ca.pem", &self.secrets.authority_certificates[0], PUBLIC_MODE),
            ("node.pem", &identity.certificate, PUBLIC_MODE),
            ("node.key", &identity.private_key, SECRET_MODE),
            ("cluster.key", &self.secrets.key_ring.format_text(), SECRET_MODE),
        ] {
            write_file(&node_directory.join(name), contents, mode)?;
        }
        if self.secrets.version == 0 {
            return Ok(());
        }
        let cluster_id = Some(self.cluster_id.clone());
        let update = SecretsUpdate { cluster_id, secrets: self.sign_secrets()?, identity: Some(identity) };
        update.write_file(&node_directory.join(format_secrets_file_name(node)))
    }

    fn issue_identity(&self, node: NodeId, host: &str) -> anyhow::Result<Identity> {
        let mut identity = self.get_authority(0).issue_certificate(node, &[host])?;
        identity.certificate += &self.cross_certificates.concat();
        Ok(identity)
    }

    fn sign_secrets(&self) -> anyhow::Result<SignedSecrets> {
        SignedSecrets::new(&self.secrets, &self.removed_nodes, &self.get_oldest_authority())
    }

    /// Returns the authority that every node trusts.
    fn get_oldest_authority(&self) -> CertificateAuthority {
        self.get_authority(self.authority_keys.len() - 1)
    }

    fn get_authority(&self, index: usize) -> CertificateAuthority {
        let certificate = self.secrets.authority_certificates[index].clone();
        CertificateAuthority(Identity { certificate, private_key: self.authority_keys[index].clone() })
    }
}
