//! Changes to the data directory of a stopped node.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use walkdir::WalkDir;

/// Replaces the contents of `destination` with a copy of those of `source`. The directory keeps its inode.
pub fn replace_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(destination)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source).map_err(io::Error::other)?);
        if entry.file_type().is_dir() { fs::create_dir_all(path)? } else { fs::copy(entry.path(), path).map(drop)? }
    }
    Ok(())
}

/// Returns the log or store directories named `name` of all shards, relative to `data_directory`.
fn list_shard_paths(data_directory: &Path, name: &str) -> Vec<PathBuf> {
    let further_paths = (1..).map(|shard_index| PathBuf::from(format!("shards/{shard_index}/{name}")));
    [name.into()].into_iter().chain(further_paths.take_while(|path| data_directory.join(path).exists())).collect()
}

/// Restores the logs and the stores but leaves the boot files, so that no local check can tell. A rollback of the block
/// device has the same effect.
pub fn roll_back_directory(backup: &Path, data_directory: &Path) -> io::Result<()> {
    let restore = |path: PathBuf| replace_directory(&backup.join(&path), &data_directory.join(&path));
    ["active/log", "active/state"].into_iter().flat_map(|name| list_shard_paths(backup, name)).try_for_each(restore)
}

/// Deletes, truncates or corrupts one file of a log or a store, and describes what it did.
pub fn damage_file(data_directory: &Path, rng: &mut SmallRng) -> anyhow::Result<String> {
    let name = if rng.random() { "active/log" } else { "active/state" };
    let list_entries = |path| WalkDir::new(data_directory.join(path)).sort_by_file_name();
    let entries = list_shard_paths(data_directory, name).into_iter().flat_map(list_entries).flatten();
    let files: Vec<_> = entries.filter(|entry| entry.metadata().is_ok_and(|m| m.is_file() && m.len() > 0)).collect();
    let path = files.choose(rng).with_context(|| format!("{name} has no file"))?.path();
    let mut bytes = fs::read(path)?;
    // Log segments are preallocated, so damage is placed in the part that has been written.
    let used_length = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
    let offset = rng.random_range(0..used_length);
    let description = match rng.random_range(0..4) {
        0 => fs::remove_file(path).map(|()| "deleted")?,
        1 => fs::write(path, &bytes[..offset]).map(|()| "truncated")?,
        _ => {
            bytes[offset..used_length].iter_mut().step_by(509).take(64).for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes).map(|()| "corrupted")?
        }
    };
    Ok(format!("{description} {} at offset={offset}", path.strip_prefix(data_directory)?.display()))
}
