//! The secrets of a running node.

use std::{
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, ensure};
use tokio::sync::watch;
use vatline_client::{Client, ClientConfig, Seed};
use vatline_model::{NodeId, Token, admin::server::SecretsReport};
use vatline_value::KeyRing;

use super::{
    Secrets, SecretsUpdate, SignedSecrets, format_secrets_file_name,
    ownership::read_own_update,
    parse_secret_json,
    version_file::{VersionFile, VersionRecord},
};
use crate::{
    certificates::{Identity, NodeTls, build_https_config},
    config::{Config, HttpConfig},
    credential::{CredentialDigest, derive_gateway_credential, read_key_ring},
    files::read_text_file,
    sealed_id::IdKey,
};

/// What the HTTP threads use. Each change replaces the whole value.
pub struct HttpSecrets {
    /// A session without the operator's credential.
    pub client: Client,
    client_config: ClientConfig,
    /// Seals the ids of the session of `client`.
    pub id_key: IdKey,
    /// Refuses a token before it is routed.
    key_ring: KeyRing,
    pub https: Option<Arc<rustls::ServerConfig>>,
    operator_digests: Vec<CredentialDigest>,
}

impl HttpSecrets {
    fn new(secrets: &Secrets, seeds: Vec<Seed>, https: Option<Arc<rustls::ServerConfig>>) -> anyhow::Result<Self> {
        let ca_certificate = secrets.get_oldest_authority().to_owned();
        let operator_credential = Some(derive_gateway_credential(secrets.key_ring.current()));
        let client_config = ClientConfig { seeds, ca_certificate, operator_credential };
        Ok(Self {
            client: Client::new_shared(client_config.clone())?,
            client_config,
            id_key: IdKey::new(secrets.key_ring.current().secret()),
            key_ring: secrets.key_ring.clone(),
            https,
            operator_digests: secrets.operator_digests.clone(),
        })
    }

    pub fn is_token_accepted(&self, token: &Token) -> bool {
        self.key_ring.iter_accepted_keys().any(|key| key.verify_token(token).is_ok())
    }

    /// See [`KeyRing::may_refuse_issued_tokens`].
    pub fn may_refuse_issued_tokens(&self) -> bool {
        self.key_ring.may_refuse_issued_tokens()
    }

    pub fn is_credential_accepted(&self, digest: CredentialDigest) -> bool {
        self.operator_digests.contains(&digest)
    }

    /// Returns the configuration of a client with `credential`, if that is the operator's.
    pub fn authorize_operator(&self, credential: &str) -> Option<ClientConfig> {
        let is_operator = self.is_credential_accepted(CredentialDigest::from_credential(credential));
        is_operator.then(|| ClientConfig { operator_credential: Some(credential.into()), ..self.client_config.clone() })
    }
}

pub struct InstalledSecrets {
    cluster_id: String,
    node: NodeId,
    path: PathBuf,
    http_config: HttpConfig,
    secrets: Secrets,
    /// The content of the file at `path`, or `None` before the first rotation.
    stored: Option<SecretsUpdate>,
    /// Those that `stored` names.
    removed_nodes: Vec<NodeId>,
    /// `None` until the data directory is open.
    version_file: Option<VersionFile>,
    /// The highest version that the node had stored before this start.
    required_version: u64,
    /// See [`VersionRecord::is_uncertain`].
    is_version_uncertain: bool,
    /// The version at the last [`Self::take_change_flag`].
    applied_version: u64,
    identity: Identity,
    tls: NodeTls,
    http: watch::Sender<Arc<HttpSecrets>>,
    /// Writes the latest version, after it has joined the writer before it.
    writer: Option<JoinHandle<Result<(), String>>>,
    write_result: Result<(), String>,
    is_changed: bool,
}

impl InstalledSecrets {
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let (node, security) = (config.node_id, &config.security);
        let path = config.known_members_file.with_file_name(format_secrets_file_name(node));
        let stored = read_own_update(&path, config)?;
        if stored.is_none() {
            VersionFile::new(config).mark_unrecorded_version(config)?;
        }
        let secrets = match &stored {
            Some(stored) => stored.secrets.decode_secrets().with_context(|| format!("invalid {}", path.display()))?,
            None => Secrets::from_initial_files(
                read_key_ring(&security.cluster_key_file)?,
                &read_text_file(&security.authority_certificate_file)?,
                security.operator_credential_digest,
            ),
        };
        let (identity, identity_path) = match stored.as_ref().and_then(|stored| stored.identity.clone()) {
            Some(identity) => (identity, &path),
            None => {
                (read_identity(&security.certificate_file, &security.private_key_file)?, &security.certificate_file)
            }
        };
        let tls = NodeTls::new(node, &secrets.authority_certificates.concat(), &identity)
            .with_context(|| format!("cannot use {}", identity_path.display()))?;
        let seeds = vec![Seed { id: node, address: config.address.to_string() }];
        let http = HttpSecrets::new(&secrets, seeds, load_https_config(&config.http, &identity)?)?;
        Ok(Self {
            cluster_id: config.cluster_id.clone(),
            node,
            path,
            http_config: config.http.clone(),
            secrets,
            removed_nodes: stored.as_ref().map_or(Ok(Vec::new()), |stored| stored.secrets.decode_removed_nodes())?,
            stored,
            version_file: None,
            required_version: 0,
            is_version_uncertain: false,
            applied_version: 0,
            identity,
            tls,
            http: watch::Sender::new(Arc::new(http)),
            writer: None,
            write_result: Ok(()),
            is_changed: true,
        })
    }

    /// Compares the secrets with the version in `config.data_directory`, which must be open, and keeps that current.
    pub fn attach_data_directory(&mut self, config: &Config) -> anyhow::Result<()> {
        let version_file = self.version_file.insert(VersionFile::new(config));
        // The file is damaged only beside a secrets file, which then has the version.
        let record = version_file.read_record().unwrap_or_default();
        (self.required_version, self.is_version_uncertain) = (record.version, record.is_uncertain);
        if record.is_uncertain {
            tracing::warn!(
                "the data directory does not record whether the node had rotated secrets; it does not vote or run calls \
                 until half of the nodes, not counting itself, have told it their version. If they cannot, stop it, copy \
                 any {} from the cluster directory, and delete {}",
                self.path.display(),
                version_file.path.display()
            );
        }
        if self.secrets.version < self.required_version {
            tracing::warn!(
                "the secrets have version={}, but {} requires version={}; the node does not vote or run calls until it has \
                 them from a peer, or starts with a copy of {} from the cluster directory",
                self.secrets.version,
                version_file.path.display(),
                self.required_version,
                self.path.display()
            );
        }
        version_file.write_record(VersionRecord { version: self.secrets.version, ..record })
    }

    /// Returns true while the node uses, or may use, older secrets than it has once stored.
    #[inline]
    pub fn is_lost(&self) -> bool {
        self.applied_version < self.required_version || self.is_version_uncertain
    }

    #[inline]
    pub fn is_version_uncertain(&self) -> bool {
        self.is_version_uncertain
    }

    /// Call it when the node is known to have the latest secrets.
    pub fn end_uncertainty(&mut self) -> std::io::Result<()> {
        if mem::take(&mut self.is_version_uncertain) {
            self.start_write(self.stored.clone(), self.secrets.version)?;
        }
        Ok(())
    }

    pub fn secrets(&self) -> &Secrets {
        &self.secrets
    }

    pub fn tls(&self) -> &NodeTls {
        &self.tls
    }

    /// Returns `None` before the first rotation, and for a `recipient` that has left the cluster.
    pub fn get_signed_secrets(&self, recipient: NodeId) -> Option<&SignedSecrets> {
        self.stored.as_ref().filter(|_| !self.removed_nodes.contains(&recipient)).map(|stored| &stored.secrets)
    }

    pub fn watch_http_secrets(&self) -> watch::Receiver<Arc<HttpSecrets>> {
        self.http.subscribe()
    }

    /// Returns true once after the start, and once after each change. The caller then applies the secrets.
    #[inline]
    pub fn take_change_flag(&mut self) -> bool {
        self.applied_version = self.secrets.version;
        mem::take(&mut self.is_changed)
    }

    /// Installs the operator's [`SecretsUpdate`].
    pub fn install_update(&mut self, json: &str) -> anyhow::Result<()> {
        let SecretsUpdate { secrets, identity, .. } = parse_secret_json(json)?;
        self.install_secrets(secrets, identity)?;
        Ok(self.end_uncertainty()?)
    }

    /// Takes effect at once, and starts to write the file. After an error, nothing has changed.
    pub fn install_secrets(&mut self, signed: SignedSecrets, new_identity: Option<Identity>) -> anyhow::Result<()> {
        signed.verify_signature(&self.secrets.authority_certificates)?;
        let (secrets, removed_nodes) = (signed.decode_secrets()?, signed.decode_removed_nodes()?);
        ensure!(
            secrets.version > self.secrets.version || secrets == self.secrets,
            "secrets with version={} cannot replace the node's version={}",
            secrets.version,
            self.secrets.version
        );
        if let Some(identity) = &new_identity {
            identity.verify_issuer(&secrets.authority_certificates[0]).context("the certificate has another issuer")?;
        }
        let identity = new_identity.clone().unwrap_or_else(|| self.identity.clone());
        if secrets == self.secrets && identity == self.identity && self.write_result.is_ok() {
            return Ok(());
        }
        let tls = NodeTls::new(self.node, &secrets.authority_certificates.concat(), &identity)?;
        let http = self.build_http_secrets(&secrets, &identity)?;
        let stored_identity = new_identity.or_else(|| self.stored.as_ref()?.identity.clone());
        let stored =
            SecretsUpdate { cluster_id: Some(self.cluster_id.clone()), secrets: signed, identity: stored_identity };
        self.start_write(Some(stored.clone()), secrets.version)?;
        self.removed_nodes = removed_nodes;
        tracing::info!(version = secrets.version, "installed the cluster's secrets");
        self.http.send_replace(Arc::new(http));
        (self.secrets, self.stored, self.identity, self.tls, self.is_changed) =
            (secrets, Some(stored), identity, tls, true);
        Ok(())
    }

    fn build_http_secrets(&self, secrets: &Secrets, identity: &Identity) -> anyhow::Result<HttpSecrets> {
        let previous = self.http.borrow().clone();
        let https = load_https_config(&self.http_config, identity).unwrap_or_else(|error| {
            tracing::error!("keeping the previous HTTPS certificate: {error:#}");
            previous.https.clone()
        });
        let mut http = HttpSecrets::new(secrets, previous.client_config.seeds.clone(), https)?;
        // Otherwise the client trusts the old authority, or the old key reveals its session.
        if http.client_config == previous.client_config && http.id_key == previous.id_key {
            http.client = previous.client.clone();
        } else {
            http.client = previous.client.create_successor(http.client_config.clone())?;
        }
        Ok(http)
    }

    fn start_write(&mut self, stored: Option<SecretsUpdate>, version: u64) -> std::io::Result<()> {
        let version_file = self.version_file.clone();
        let record = VersionRecord { version, is_uncertain: self.is_version_uncertain };
        let (previous_writer, path) = (self.writer.take(), self.path.clone());
        self.writer = Some(thread::Builder::new().name("secrets".into()).spawn(move || {
            previous_writer.map(JoinHandle::join);
            stored
                .map_or(Ok(()), |stored| stored.write_file(&path))
                .and_then(|()| version_file.map_or(Ok(()), |file| file.write_record(record)))
                .map_err(|error| format!("{error:#}"))
                .inspect_err(|error| tracing::error!("{error}"))
        })?);
        Ok(())
    }

    /// Returns the report without the fields that the transport and the node know.
    pub fn build_report(&mut self) -> SecretsReport {
        if let Some(writer) = self.writer.take_if(|writer| writer.is_finished()) {
            self.write_result = writer.join().expect("the writer does not panic");
        }
        SecretsReport {
            version: self.secrets.version,
            fingerprint: self.secrets.compute_fingerprint(),
            key_fingerprints: Some(self.secrets.key_ring.compute_fingerprints()),
            write_result: self.writer.is_none().then(|| self.write_result.clone()),
            has_current_certificate: self.identity.verify_issuer(&self.secrets.authority_certificates[0]).is_ok(),
            ..SecretsReport::default()
        }
    }
}

impl Drop for InstalledSecrets {
    fn drop(&mut self) {
        self.writer.take().map(JoinHandle::join);
    }
}

fn load_https_config(config: &HttpConfig, identity: &Identity) -> anyhow::Result<Option<Arc<rustls::ServerConfig>>> {
    match (config.is_tls_enabled(), &config.certificate_file, &config.private_key_file) {
        (false, ..) => Ok(None),
        (true, Some(certificate), Some(key)) => build_https_config(&read_identity(certificate, key)?).map(Some),
        (true, ..) => build_https_config(identity).map(Some),
    }
}

fn read_identity(certificate_file: &Path, private_key_file: &Path) -> anyhow::Result<Identity> {
    Ok(Identity { certificate: read_text_file(certificate_file)?, private_key: read_text_file(private_key_file)? })
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, Reference, TimelineId};

    use super::*;
    use crate::{ClusterDirectory, NodePlan, Rotation};

    const NODE: NodeId = NodeId(1);

    fn create_cluster(path: &Path) -> ClusterDirectory {
        ClusterDirectory::create(path, &[NodePlan::new(NODE, "127.0.0.1", 7400, "").unwrap()], None).unwrap()
    }

    fn build_update(directory: &ClusterDirectory, rotation: &mut Rotation) -> String {
        rotation.add_operator_credential();
        rotation.store_version(directory).unwrap();
        rotation.write_node_files(directory).unwrap().remove(&NODE).unwrap()
    }

    #[test]
    fn secrets_from_a_peer_keep_the_new_certificate_in_the_file_of_a_local_node() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = create_cluster(&temporary_directory.path().join("cluster"));
        let config = Config::load(&directory.get_config_path(NODE)).unwrap();
        let mut installed = InstalledSecrets::load(&config).unwrap();
        let mut rotation = Rotation::load(&directory).unwrap();
        rotation.add_authority().unwrap();
        let update: SecretsUpdate = parse_secret_json(&build_update(&directory, &mut rotation)).unwrap();
        installed.install_secrets(update.secrets, None).unwrap();
        drop(installed);
        let report = InstalledSecrets::load(&config).unwrap().build_report();
        assert_eq!((report.version, report.has_current_certificate), (1, true));
    }

    #[test]
    fn an_update_does_not_grow_with_the_replaced_tokens_of_retired_keys() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = create_cluster(&temporary_directory.path().join("cluster"));
        let mut installed = InstalledSecrets::load(&Config::load(&directory.get_config_path(NODE)).unwrap()).unwrap();
        let mut rotation = Rotation::load(&directory).unwrap();
        let create_reference =
            |id| Reference { timeline: TimelineId(id), object: ObjectId([1; 12]), class: ClassId(1), facet: None };
        let references: Vec<_> = (0..1000).map(create_reference).collect();
        let initial_length = build_update(&directory, &mut rotation).len();
        rotation.stage_tokens(&references);
        rotation.secrets.key_ring.activate_staged_keys();
        rotation.stage_cluster_key();
        rotation.secrets.key_ring.activate_staged_keys();
        rotation.secrets.key_ring.retire_earlier_secrets();
        let update = build_update(&directory, &mut rotation);
        assert!(update.len() < initial_length + references.len(), "length={}", update.len());
        installed.install_update(&update).unwrap();
        assert_eq!(installed.build_report().fingerprint, rotation.secrets.compute_fingerprint());
    }

    #[test]
    fn only_a_higher_version_from_the_own_authority_is_installed_and_it_outlasts_a_restart() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let [own, other] = ["own", "other"].map(|name| create_cluster(&temporary_directory.path().join(name)));
        let config = Config::load(&own.get_config_path(NODE)).unwrap();
        let config = Config { known_members_file: temporary_directory.path().join("members.json"), ..config };
        let mut installed = InstalledSecrets::load(&config).unwrap();
        let [mut rotation, mut forked] = [(); 2].map(|()| Rotation::load(&own).unwrap());
        assert_eq!(installed.build_report().fingerprint, rotation.secrets.compute_fingerprint());

        let foreign_update = build_update(&other, &mut Rotation::load(&other).unwrap());
        let forked_updates = [(); 2].map(|()| build_update(&own, &mut forked));
        let updates = [(); 2].map(|()| build_update(&own, &mut rotation));
        for _ in 0..2 {
            installed.install_update(&updates[1]).unwrap();
        }
        for (update, expected) in [
            (foreign_update, "no authority"),
            (updates[1].replace(r#"version\":2"#, r#"version\":3"#), "no authority"),
            (updates[0].clone(), "version=1 cannot replace"),
            (forked_updates[1].clone(), "version=2 cannot replace"),
            ("{".into(), "malformed"),
        ] {
            let message = installed.install_update(&update).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
        drop(installed);
        assert!(*InstalledSecrets::load(&config).unwrap().secrets() == rotation.secrets);
    }

    #[test]
    fn known_issue_a_node_that_loses_its_secrets_and_their_version_takes_them_for_never_rotated() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = create_cluster(&temporary_directory.path().join("cluster"));
        let config = Config::load(&directory.get_config_path(NODE)).unwrap();
        std::fs::create_dir_all(&config.data_directory).unwrap();
        let start_node = || {
            let mut installed = InstalledSecrets::load(&config).unwrap();
            installed.attach_data_directory(&config).unwrap();
            installed
        };
        build_update(&directory, &mut Rotation::load(&directory).unwrap());
        let rotated = start_node();
        assert_eq!(rotated.secrets().version, 1);
        std::fs::remove_file(&rotated.path).unwrap();
        assert!(start_node().is_lost());

        std::fs::remove_file(VersionFile::new(&config).path).unwrap();
        let restarted = start_node();
        assert_eq!((restarted.secrets().version, restarted.is_lost()), (0, false));
    }

    #[test]
    fn a_secrets_file_takes_effect_only_in_its_own_cluster() {
        for (authority_count, has_id) in [0, 1, 3, 4].into_iter().flat_map(|count| [(count, true), (count, false)]) {
            let temporary_directory = tempfile::tempdir().unwrap();
            let [own, founded] = ["own", "founded"].map(|name| create_cluster(&temporary_directory.path().join(name)));
            let (path, plan) =
                (temporary_directory.path().join("restored"), NodePlan::new(NODE, "127.0.0.1", 7400, ""));
            let restored = ClusterDirectory::create(&path, &[plan.unwrap()], own.read_key_ring().ok()).unwrap();
            let mut rotation = Rotation::load(&own).unwrap();
            for _ in 0..authority_count {
                rotation.add_authority().unwrap();
                rotation.retire_earlier_authorities();
            }
            build_update(&own, &mut rotation);
            let get_path = |directory: &ClusterDirectory| directory.get_node_directory(NODE).join("secrets-1.json");
            let mut update: SecretsUpdate = parse_secret_json(&read_text_file(&get_path(&own)).unwrap()).unwrap();
            update.cluster_id.take_if(|_| !has_id);
            for (directory, has_data, expected_version) in
                [(&own, false, 1), (&founded, false, 0), (&restored, true, 0)]
            {
                update.write_file(&get_path(directory)).unwrap();
                let config = Config::load(&directory.get_config_path(NODE)).unwrap();
                for has_data in [has_data, true] {
                    if has_data {
                        let options = vatline_storage::DataDirectoryOptions::new(&config.cluster_id, NODE);
                        vatline_storage::DataDirectory::open(&config.data_directory, &options).unwrap();
                    }
                    let version = InstalledSecrets::load(&config).unwrap().secrets().version;
                    assert_eq!(version, expected_version, "authority_count={authority_count} has_id={has_id}");
                }
            }
        }
    }
}
