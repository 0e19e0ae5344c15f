//! The operator's directory of a cluster.
//!
//! ```text
//! cluster.json          the nodes, with their process ids if `cluster start` started them
//! client.json           what a client needs; no secret
//! operator.credential   the credential of operator commands
//! ca.pem, ca.key        the certificate authority
//! cluster.key           the keys that authenticate tokens
//! rotation.json         after a rotation: the latest version of all secrets, from which the files above are written
//! founding.toml         the cluster's id and its founding members
//! nodes/<id>/           everything that one node needs, and nothing else: node.toml, ca.pem, node.pem, node.key,
//!                       cluster.key and founding.permit; later data/, secrets-<id>.json after a rotation, and
//!                       node.log if `cluster start` started it
//! ```

use std::{
    collections::HashSet,
    fs::{self, DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use vatline_client::{CLIENT_CONFIG_FILE, ClientConfig, OPERATOR_CREDENTIAL_FILE, Seed};
use vatline_model::{NodeId, admin::directory::Member};
use vatline_value::KeyRing;

use crate::{
    Rotation,
    certificates::CertificateAuthority,
    config::{Address, ArchiveConfig, Config, MemberConfig},
    credential::{generate_operator_credential, generate_random_bytes, read_key_ring},
    files::{PUBLIC_MODE, SECRET_MODE, read_text_file, replace_file, replace_json_file, sync_directories, write_file},
    founding_permit::{FOUNDING_PERMIT_FILE, delete_permit, format_new_permit},
    known_members::{KNOWN_MEMBERS_FILE, write_known_members},
};

const MANIFEST_FILE: &str = "cluster.json";
const FOUNDING_FILE: &str = "founding.toml";

/// A node whose files are to be written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodePlan {
    pub member: MemberConfig,
    pub http_address: Address,
}

impl NodePlan {
    /// Plans a node on `port` for peers and binary clients, and on the next port for HTTP.
    pub fn new(id: NodeId, host: &str, port: u32, failure_domain: &str) -> anyhow::Result<Self> {
        let http_port = u16::try_from(port.saturating_add(1))
            .ok()
            .with_context(|| format!("node_id={id} would need port={port} and the next, but the highest is 65535"))?;
        let address = Address::new(host, http_port - 1)?;
        let member = MemberConfig { id, address, failure_domain: failure_domain.to_owned() };
        Ok(Self { member, http_address: Address::new(host, http_port)? })
    }
}

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<ManifestNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    pub id: NodeId,
    /// The process that `cluster start` started last, which may have ended since.
    pub pid: Option<u32>,
    pub http_address: Address,
    pub data_directory: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Founding {
    cluster_id: String,
    members: Vec<MemberConfig>,
}

/// What the files of all nodes have in common.
struct NodeTemplate {
    cluster_id: String,
    /// The founding members as the lines of a TOML array.
    member_lines: String,
    founders: HashSet<NodeId>,
    rotation: Rotation,
}

#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
}

impl ClusterDirectory {
    /// Returns true if `path` holds a cluster.
    pub fn exists(path: &Path) -> bool {
        path.join(MANIFEST_FILE).exists()
    }

    pub fn open(path: &Path) -> anyhow::Result<Self> {
        ensure!(
            Self::exists(path),
            "{} has no {MANIFEST_FILE}: name a cluster's directory with --cluster, or create a cluster with \
             `vatline cluster start --nodes 3`",
            path.display()
        );
        Ok(Self { path: std::path::absolute(path)? })
    }

    /// Writes a new cluster into `path`, which must not hold one. `key_ring` is that of a cluster whose tokens must
    /// stay valid, as for a restore; `None` generates one.
    pub fn create(path: &Path, nodes: &[NodePlan], key_ring: Option<KeyRing>) -> anyhow::Result<Self> {
        ensure!(!nodes.is_empty(), "a cluster needs at least one node");
        check_distinct(nodes)?;
        let directory = Self { path: std::path::absolute(path)? };
        // Replacing the keys of a cluster would invalidate all of its tokens.
        for name in [MANIFEST_FILE, "nodes", "cluster.key", "ca.key"] {
            ensure!(!path.join(name).exists(), "{} already has {name}: choose an empty directory", path.display());
        }
        let missing_count = directory.path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        sync_directories(directory.path.ancestors().skip(1).take(missing_count))?;

        let CertificateAuthority(authority) = CertificateAuthority::generate()?;
        let members = nodes.iter().map(|node| node.member.clone()).collect();
        let founding = Founding { cluster_id: hex::encode(generate_random_bytes::<8>()), members };
        let key_ring = key_ring.unwrap_or_else(|| KeyRing::new(generate_random_bytes()));
        let credential = generate_operator_credential() + "\n";
        write_file(&path.join("cluster.key"), &key_ring.format_text(), SECRET_MODE)?;
        write_file(&path.join("ca.key"), &authority.private_key, SECRET_MODE)?;
        write_file(&path.join("ca.pem"), &authority.certificate, PUBLIC_MODE)?;
        write_file(&path.join(OPERATOR_CREDENTIAL_FILE), &credential, SECRET_MODE)?;
        write_file(&path.join(FOUNDING_FILE), &toml::to_string(&founding)?, PUBLIC_MODE)?;

        let client_config =
            ClientConfig { seeds: Vec::new(), ca_certificate: authority.certificate, operator_credential: None };
        directory.write_nodes(nodes, None, client_config, Manifest { nodes: Vec::new() })?;
        Ok(directory)
    }

    /// Writes the files of a node that is not a founding member, and lists it in `cluster.json` and `client.json`. The
    /// cluster learns of it only through an `AddNode` request.
    pub fn add_node(&self, node: &NodePlan, archive: Option<&ArchiveConfig>) -> anyhow::Result<()> {
        let _lock = self.lock_manifest()?;
        let (client_config, manifest) = (ClientConfig::load(&self.path)?, self.read_manifest()?);
        let id = node.member.id;
        ensure!(
            manifest.nodes.iter().all(|listed| listed.id != id),
            "{MANIFEST_FILE} already has node_id={id}; if its `node add` was interrupted, run `vatline node drain {id}` first"
        );
        check_addresses_unused(node, &client_config, &manifest)?;
        self.write_nodes(std::slice::from_ref(node), archive, client_config, manifest)
    }

    /// Gives a listed node the addresses of `node` in all files, and a certificate for its host. The cluster learns of
    /// them when the node starts.
    pub fn set_node_address(&self, node: &NodePlan) -> anyhow::Result<()> {
        let _lock = self.lock_manifest()?;
        let (mut client_config, mut manifest) = (ClientConfig::load(&self.path)?, self.read_manifest()?);
        check_addresses_unused(node, &client_config, &manifest)?;
        let NodePlan { member: MemberConfig { id, address, .. }, http_address } = node;
        let listed = manifest.nodes.iter_mut().find(|listed| listed.id == *id);
        listed.with_context(|| format!("{MANIFEST_FILE} has no node_id={id}"))?.http_address = http_address.clone();
        client_config.seeds.retain(|seed| seed.id != *id);
        client_config.seeds.push(Seed { id: *id, address: address.to_string() });
        client_config.seeds.sort_by_key(|seed| seed.id);

        let mut members = Vec::new();
        for listed in &manifest.nodes {
            let configured = Config::load(&self.get_config_path(listed.id))?.address;
            let address = if listed.id == *id { address.clone() } else { configured };
            members.push((&MemberConfig { id: listed.id, address, failure_domain: String::new() }).into());
        }
        let mut config: toml_edit::DocumentMut = read_text_file(&self.get_config_path(*id))?.parse()?;
        config["address"] = toml_edit::value(address.to_string());
        config["http"]["address"] = toml_edit::value(http_address.to_string());
        Rotation::load(self)?.provision_node(&self.get_node_directory(*id), *id, http_address.host())?;
        replace_file(&self.get_config_path(*id), &config.to_string(), PUBLIC_MODE)?;
        for listed in &manifest.nodes {
            self.write_known_members(listed.id, &members)?;
        }
        replace_json_file(&self.path.join(CLIENT_CONFIG_FILE), &client_config)?;
        self.write_manifest(&manifest)
    }

    /// Call it once the cluster has data, so that later copies of the nodes' directories cannot found it again.
    pub fn delete_founding_permits(&self) -> anyhow::Result<()> {
        let nodes = self.read_manifest()?.nodes;
        nodes.iter().try_for_each(|node| delete_permit(&self.get_node_directory(node.id).join(FOUNDING_PERMIT_FILE)))
    }

    /// Takes `node` out of `cluster.json` and `client.json`. Its own files stay.
    pub fn unlist_node(&self, node: NodeId) -> anyhow::Result<()> {
        let _lock = self.lock_manifest()?;
        let (mut client_config, mut manifest) = (ClientConfig::load(&self.path)?, self.read_manifest()?);
        client_config.seeds.retain(|seed| seed.id != node);
        manifest.nodes.retain(|listed| listed.id != node);
        replace_json_file(&self.path.join(CLIENT_CONFIG_FILE), &client_config)?;
        self.write_manifest(&manifest)
    }

    /// Reverses [`Self::unlist_node`] for each of `members` whose `node.toml` still exists, which shows that it was added here.
    pub fn relist_nodes(&self, members: &[Member]) -> anyhow::Result<()> {
        let _lock = self.lock_manifest()?;
        let (mut client_config, mut manifest) = (ClientConfig::load(&self.path)?, self.read_manifest()?);
        let listed_ids: HashSet<_> = manifest.nodes.iter().map(|listed| listed.id).collect();
        let is_unlisted =
            |member: &&Member| !listed_ids.contains(&member.id) && self.get_config_path(member.id).exists();
        for &Member { id, ref client_address, .. } in members.iter().filter(is_unlisted) {
            let Config { http, data_directory, .. } = Config::load(&self.get_config_path(id))?;
            client_config.seeds.retain(|seed| seed.id != id);
            client_config.seeds.push(Seed { id, address: client_address.clone() });
            manifest.nodes.push(ManifestNode { id, pid: None, http_address: http.address, data_directory });
        }
        if manifest.nodes.len() == listed_ids.len() {
            return Ok(());
        }
        client_config.seeds.sort_by_key(|seed| seed.id);
        manifest.nodes.sort_by_key(|listed| listed.id);
        replace_json_file(&self.path.join(CLIENT_CONFIG_FILE), &client_config)?;
        self.write_manifest(&manifest)
    }

    fn write_nodes(
        &self,
        nodes: &[NodePlan],
        archive: Option<&ArchiveConfig>,
        mut client: ClientConfig,
        mut manifest: Manifest,
    ) -> anyhow::Result<()> {
        let template = self.read_template()?;
        for node in nodes {
            let (id, node_directory) = (node.member.id, self.get_node_directory(node.member.id));
            template.write_node(&node_directory, node, archive)?;
            client.seeds.push(Seed { id, address: node.member.address.to_string() });
            let (http_address, data_directory) = (node.http_address.clone(), node_directory.join("data"));
            manifest.nodes.push(ManifestNode { id, pid: None, http_address, data_directory });
        }
        replace_json_file(&self.path.join(CLIENT_CONFIG_FILE), &client)?;
        self.write_manifest(&manifest)
    }

    pub fn write_known_members(&self, node: NodeId, members: &[Member]) -> anyhow::Result<()> {
        let path = self.get_node_directory(node).join(KNOWN_MEMBERS_FILE);
        write_known_members(&path, &self.read_cluster_id()?, members)
    }

    pub fn read_cluster_id(&self) -> anyhow::Result<String> {
        Ok(self.read_founding()?.cluster_id)
    }

    fn read_founding(&self) -> anyhow::Result<Founding> {
        Ok(toml::from_str(&read_text_file(&self.path.join(FOUNDING_FILE))?)?)
    }

    fn read_template(&self) -> anyhow::Result<NodeTemplate> {
        let Founding { cluster_id, members } = self.read_founding()?;
        let member_lines = members.iter().map(|member| Ok(format!("  {},\n", toml::Value::try_from(member)?)));
        Ok(NodeTemplate {
            cluster_id,
            member_lines: member_lines.collect::<anyhow::Result<_>>()?,
            founders: members.iter().map(|member| member.id).collect(),
            rotation: Rotation::load(self)?,
        })
    }

    /// Moves a cluster whose nodes have not started into `path`, which holds none. `cluster.json` arrives last.
    pub fn move_into(self, path: &Path) -> anyhow::Result<()> {
        let (destination, mut manifest) = (Self { path: std::path::absolute(path)? }, self.read_manifest()?);
        for node in &mut manifest.nodes {
            node.data_directory = destination.get_node_directory(node.id).join("data");
        }
        fs::remove_file(self.path.join(MANIFEST_FILE))?;
        for entry in fs::read_dir(&self.path)?.collect::<Result<Vec<_>, _>>()? {
            fs::rename(entry.path(), destination.path.join(entry.file_name()))?;
        }
        fs::remove_dir(&self.path)?;
        destination.write_manifest(&manifest)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.path.join("nodes").join(node.to_string())
    }

    pub fn get_config_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("node.toml")
    }

    pub fn read_key_ring(&self) -> anyhow::Result<KeyRing> {
        read_key_ring(&self.path.join("cluster.key"))
    }

    /// Keeps other processes from changing `cluster.json` until the returned file is dropped.
    pub fn lock_manifest(&self) -> anyhow::Result<File> {
        let directory = File::open(&self.path)?;
        directory.lock().with_context(|| format!("cannot lock {}", self.path.display()))?;
        Ok(directory)
    }

    pub fn read_manifest(&self) -> anyhow::Result<Manifest> {
        let path = self.path.join(MANIFEST_FILE);
        serde_json::from_str(&read_text_file(&path)?).with_context(|| format!("invalid {}", path.display()))
    }

    /// Replaces `cluster.json` atomically.
    pub fn write_manifest(&self, manifest: &Manifest) -> anyhow::Result<()> {
        replace_json_file(&self.path.join(MANIFEST_FILE), manifest)
    }
}

impl NodeTemplate {
    fn write_node(&self, directory: &Path, node: &NodePlan, archive: Option<&ArchiveConfig>) -> anyhow::Result<()> {
        let NodePlan { member: MemberConfig { id, address, .. }, http_address } = node;
        let Self { cluster_id, member_lines, rotation, .. } = self;
        let operator_digest = toml::Value::try_from(rotation.secrets.operator_digests[0])?;
        let mut config = format!(
            r#"# One Vatline node: `vatline node --config node.toml`. Relative paths start from this file's directory.
cluster_id = "{cluster_id}"
node_id = {id}
address = "{address}"
data_directory = "data"

# The founding members. The list is the same on every node and never changes; use `vatline node add` and `node drain`.
members = [
{member_lines}]

# After `vatline rotate`, secrets-{id}.json takes precedence.
[security]
authority_certificate_file = "ca.pem"
certificate_file = "node.pem"
private_key_file = "node.key"
cluster_key_file = "cluster.key"
operator_credential_digest = {operator_digest}

[http]
address = "{http_address}"
"#
        );
        if let Some(archive) = archive {
            config += &format!("\n[archive]\n{}", toml::to_string(archive)?);
        }
        (DirBuilder::new().recursive(true).mode(0o700).create(directory))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        write_file(&directory.join("node.toml"), &config, PUBLIC_MODE)?;
        rotation.provision_node(directory, *id, http_address.host())?;
        if self.founders.contains(id) {
            write_file(&directory.join(FOUNDING_PERMIT_FILE), &format_new_permit(cluster_id, *id), PUBLIC_MODE)?;
        }
        sync_directories(directory.ancestors().take(2))
    }
}

fn check_addresses_unused(node: &NodePlan, client_config: &ClientConfig, manifest: &Manifest) -> anyhow::Result<()> {
    let http_addresses = manifest.nodes.iter().map(|listed| (listed.id, listed.http_address.to_string()));
    for (id, address) in http_addresses.chain(client_config.seeds.iter().map(|seed| (seed.id, seed.address.clone()))) {
        let is_free = address != node.member.address.to_string() && address != node.http_address.to_string();
        ensure!(is_free || id == node.member.id, "address={address} belongs to another node");
    }
    Ok(())
}

fn check_distinct(nodes: &[NodePlan]) -> anyhow::Result<()> {
    let (mut ids, mut addresses) = (HashSet::new(), HashSet::new());
    for NodePlan { member, http_address } in nodes {
        ensure!(ids.insert(member.id), "node_id={} appears twice", member.id);
        for address in [&member.address, http_address] {
            ensure!(addresses.insert(address), "address={address} is used twice; each node takes two ports");
        }
    }
    Ok(())
}
