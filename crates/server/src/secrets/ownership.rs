//! Keeps the secrets file that another cluster has left on a host from taking effect.

use std::path::Path;

use anyhow::Context;
use vatline_storage::{DataDirectory, DataDirectoryOptions};

use super::{SecretsUpdate, normalize_certificate, read_secret_file, rotation::MAX_CROSS_CERTIFICATE_COUNT};
use crate::{config::Config, credential::read_key_ring, files::read_text_file};

/// Returns `None` unless the file at `path` exists and is of `config.cluster_id`. It adds that id to a file that lacks it.
pub(super) fn read_own_update(path: &Path, config: &Config) -> anyhow::Result<Option<SecretsUpdate>> {
    let Some(mut update) = read_secret_file::<SecretsUpdate>(path)? else { return Ok(None) };
    if update.cluster_id.is_none()
        && descends_from_config(&update, config).with_context(|| format!("invalid {}", path.display()))?
    {
        update.cluster_id = Some(config.cluster_id.clone());
        update.write_file(path)?;
    }
    if update.cluster_id.as_ref() != Some(&config.cluster_id) {
        tracing::warn!(?path, "ignoring secrets that are not of cluster_id={}", config.cluster_id);
        return Ok(None);
    }
    Ok(Some(update))
}

/// Returns true if rotations have led from the `[security]` files of `config` to `update`. No two clusters share an
/// authority. A file that cannot be read contradicts nothing, since a rotation makes it unnecessary.
fn descends_from_config(update: &SecretsUpdate, config: &Config) -> anyhow::Result<bool> {
    let Ok(authority) = read_text_file(&config.security.authority_certificate_file) else { return Ok(true) };
    let secrets = update.secrets.decode_secrets()?;
    if secrets.authority_certificates.contains(&normalize_certificate(&authority)) {
        return Ok(true);
    }
    let Some(identity) = &update.identity else { return Ok(false) };
    if identity.verify_root(&authority).is_ok() {
        return Ok(true);
    }
    // The chain may have been truncated. Another cluster has the same key only after a restore, which writes a data
    // directory of the current format, and this cluster's is upgraded only after the id is added.
    let options = DataDirectoryOptions::new(&config.cluster_id, config.node_id);
    let has_key = read_key_ring(&config.security.cluster_key_file).ok().is_none_or(|configured| {
        secrets.key_ring.iter_all_keys().any(|key| key.secret() == configured.current().secret())
    });
    Ok(identity.count_cross_certificates() == MAX_CROSS_CERTIFICATE_COUNT
        && has_key
        && !DataDirectory::has_labeled_format(&config.data_directory, &options))
}
