//! Reads and durably writes the small text files of a cluster: configurations, keys and certificates.

use std::{
    fs::{self, OpenOptions},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::Context;
use serde::Serialize;

pub(crate) const PUBLIC_MODE: u32 = 0o644;
pub(crate) const SECRET_MODE: u32 = 0o600;

/// Reads a UTF-8 file without its byte order mark.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Writes durably: the keys must survive a power loss as the data does.
pub(crate) fn write_file(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    let write_contents = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()
    };
    write_contents().with_context(|| format!("cannot write {}", path.display()))
}

/// Fails unless this process can create and delete files beside `path`.
pub(crate) fn check_replaceable(path: &Path) -> std::io::Result<()> {
    let probe_path = path.with_added_extension("new");
    fs::write(&probe_path, "").and_then(|()| fs::remove_file(&probe_path))
}

pub(crate) fn replace_json_file(path: &Path, document: &impl Serialize) -> anyhow::Result<()> {
    replace_file(path, &(serde_json::to_string_pretty(document)? + "\n"), PUBLIC_MODE)
}

/// Replaces a file that only its owner may read, atomically and durably.
pub fn replace_secret_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    replace_file(path, contents, SECRET_MODE)
}

pub(crate) fn replace_file(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("new");
    write_file(&temporary_path, contents, mode)?;
    fs::rename(&temporary_path, path).with_context(|| format!("cannot replace {}", path.display()))?;
    // The parent of a bare file name is the empty path, which cannot be opened.
    sync_directories(std::path::absolute(path)?.parent())
}

pub(crate) fn sync_directories<'a>(paths: impl IntoIterator<Item = &'a Path>) -> anyhow::Result<()> {
    #[cfg(test)]
    let paths = paths.into_iter().inspect(|path| tests::SYNCED_PATHS.with_borrow_mut(|paths| paths.push(path.into())));
    Ok(paths.into_iter().try_for_each(vatline_storage::sync_directory)?)
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, path::PathBuf};

    use super::*;
    use crate::{ClusterDirectory, NodePlan};

    thread_local!(pub static SYNCED_PATHS: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) });

    #[test]
    fn file_with_a_bare_name_is_synced_into_the_working_directory() {
        let file = tempfile::NamedTempFile::new_in(".").unwrap();
        replace_secret_file(Path::new(file.path().file_name().unwrap()), "secret").unwrap();
        assert_eq!(SYNCED_PATHS.take(), [std::env::current_dir().unwrap()]);
    }

    #[test]
    fn new_cluster_directory_is_synced_into_its_ancestors() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("parent/cluster");
        ClusterDirectory::create(
            &path,
            &[NodePlan::new(vatline_model::NodeId(1), "127.0.0.1", 7000, "").unwrap()],
            None,
        )
        .unwrap();
        let synced_paths = SYNCED_PATHS.take();
        assert!(
            path.ancestors().take(3).all(|path| synced_paths.iter().any(|synced| synced == path)),
            "{synced_paths:?}"
        );
    }
}
