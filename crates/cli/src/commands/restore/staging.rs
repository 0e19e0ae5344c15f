//! Moves a restored cluster into its directory, and removes what an interrupted restore has left there.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::ensure;
use vatline_backup::LOST_AND_FOUND_DIRECTORY;
use vatline_server::ClusterDirectory;

const STAGING_DIRECTORY: &str = "restore.partial";
/// Lists the entries that are being moved, one per line.
const MOVE_LIST_FILE: &str = "restore.moving";

/// Empties `path`, if all that it has is from an interrupted restore. Returns the path for the staged cluster.
pub fn prepare_staging(path: &Path) -> anyhow::Result<PathBuf> {
    let list_path = path.join(MOVE_LIST_FILE);
    let is_interrupted = list_path.exists() && !ClusterDirectory::exists(path);
    let moved_names = if is_interrupted { fs::read_to_string(&list_path)? } else { String::new() };
    let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name() != LOST_AND_FOUND_DIRECTORY);
    for entry in &entries {
        let name = entry.file_name();
        // A node that was started by hand can have taken commits.
        let is_leftover = moved_names.lines().any(|moved| name == moved)
            && !has_newer_file(&entry.path(), list_path.metadata()?.modified()?)?;
        ensure!(
            is_leftover || name == STAGING_DIRECTORY || name == MOVE_LIST_FILE,
            "{} has {name:?}: a restore needs an empty --cluster directory",
            path.display()
        );
    }
    entries.sort_by_key(|entry| entry.file_name() == MOVE_LIST_FILE);
    for entry in entries {
        if entry.file_type()?.is_dir() { fs::remove_dir_all(entry.path()) } else { fs::remove_file(entry.path()) }?;
    }
    Ok(path.join(STAGING_DIRECTORY))
}

pub fn publish_cluster(staged: ClusterDirectory, path: &Path) -> anyhow::Result<()> {
    write_move_list(path)?;
    staged.move_into(path)?;
    Ok(fs::remove_file(path.join(MOVE_LIST_FILE))?)
}

fn write_move_list(path: &Path) -> io::Result<()> {
    let mut file = File::create(path.join(MOVE_LIST_FILE))?;
    for entry in fs::read_dir(path.join(STAGING_DIRECTORY))? {
        writeln!(file, "{}", entry?.file_name().display())?;
    }
    file.sync_all()
}

fn has_newer_file(path: &Path, time: SystemTime) -> io::Result<bool> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_dir() {
        return Ok(metadata.modified()? > time);
    }
    fs::read_dir(path)?.try_fold(false, |is_found, entry| Ok(is_found || has_newer_file(&entry?.path(), time)?))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tempfile::TempDir;

    use super::*;

    fn interrupt_move() -> TempDir {
        let directory = TempDir::new().unwrap();
        let staging_path = prepare_staging(directory.path()).unwrap();
        fs::create_dir_all(staging_path.join("nodes")).unwrap();
        ["nodes/log", "cluster.key"].iter().for_each(|name| fs::write(staging_path.join(name), "").unwrap());
        write_move_list(directory.path()).unwrap();
        fs::rename(staging_path.join("nodes"), directory.path().join("nodes")).unwrap();
        directory
    }

    #[test]
    fn an_interrupted_move_is_removed() {
        let directory = interrupt_move();
        prepare_staging(directory.path()).unwrap();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }

    #[test]
    fn nothing_is_removed_after_a_later_write() {
        for name in ["nodes/log", "notes.txt", "cluster.json"] {
            let directory = interrupt_move();
            let file = File::create(directory.path().join(name)).unwrap();
            file.set_modified(SystemTime::now() + Duration::from_secs(5)).unwrap();
            assert!(prepare_staging(directory.path()).unwrap_err().to_string().contains("needs an empty"));
            assert!(directory.path().join("nodes/log").exists());
        }
    }
}
