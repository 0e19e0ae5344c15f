//! Durable operations on small files and directories.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use crate::StorageError;

/// Makes the creation, renaming and deletion of the files in the directory at `path` durable.
pub fn sync_directory(path: &Path) -> Result<(), StorageError> {
    File::open(path).and_then(|directory| directory.sync_all()).map_err(StorageError::wrap_io("sync", path))
}

/// Makes `path` and everything below it durable. It skips symbolic links, what is deleted meanwhile, and what this user cannot open, such as
/// `lost+found`.
pub(crate) fn sync_tree(path: &Path) -> Result<(), StorageError> {
    let sync_file = || {
        // Opening a pipe would block.
        let metadata = fs::metadata(path)?;
        if metadata.is_dir() || metadata.is_file() {
            File::open(path)?.sync_all()?;
        }
        if metadata.is_dir() { list_directory(path) } else { Ok(Vec::new()) }
    };
    match sync_file() {
        Ok(entries) => entries.iter().filter(|(_, path)| !path.is_symlink()).try_for_each(|(_, path)| sync_tree(path)),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) => Ok(()),
        Err(error) => Err(StorageError::wrap_io("sync", path)(error)),
    }
}

/// Returns the name and the path of each entry. A missing directory has none.
pub(crate) fn list_directory(path: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let describe_entry = |entry: fs::DirEntry| (entry.file_name().to_string_lossy().into_owned(), entry.path());
    match fs::read_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| entry.map(describe_entry)).collect(),
    }
}

/// Renames a file or a directory within one directory.
pub(crate) fn rename_durably(old_path: &Path, new_path: &Path) -> Result<(), StorageError> {
    fs::rename(old_path, new_path).map_err(StorageError::wrap_io("rename", old_path))?;
    sync_directory(new_path.parent().expect("new_path is inside a directory"))
}

/// Creates or replaces a file atomically.
pub(crate) fn write_durably(path: &Path, contents: &[u8]) -> Result<(), StorageError> {
    let temporary_path = path.with_added_extension("tmp");
    File::create(&temporary_path)
        .and_then(|mut file| file.write_all(contents).and_then(|()| file.sync_all()))
        .map_err(StorageError::wrap_io("write", &temporary_path))?;
    rename_durably(&temporary_path, path)
}

/// Returns `None` if the file does not exist.
pub(crate) fn read_optional(path: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(StorageError::wrap_io("read", path)),
    }
}

/// Reads a file whose absence is damage.
pub(crate) fn read_required(path: &Path) -> Result<Vec<u8>, StorageError> {
    read_optional(path)?.ok_or_else(|| StorageError::from_damage(path, "the file is missing"))
}
