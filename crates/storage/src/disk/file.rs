//! A directory of the host's file system.
//!
//! Files use direct I/O where the file system offers it, so that the log does not evict the state store from the page
//! cache, and recovery never sees cached pages that a failed sync left behind.
//! See `journal/decisions/disks/write-ahead-log.md`.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{Disk, DiskFile};

pub struct FileDisk {
    path: PathBuf,
}

impl FileDisk {
    /// `path` must be an existing directory.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    fn open_direct(&self, name: &str, is_new: bool) -> io::Result<Box<dyn DiskFile>> {
        let file = OpenOptions::new().read(true).write(true).create_new(is_new).open(self.path.join(name))?;
        #[cfg(target_os = "linux")]
        match rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
            // `EINVAL` means that the file system has no direct I/O. Buffered writes are as durable.
            Ok(()) | Err(rustix::io::Errno::INVAL) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Box::new(file))
    }
}

impl Disk for FileDisk {
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_direct(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_direct(name, false)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        FileExt::read_exact_at(self, buffer, offset)
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        FileExt::write_all_at(self, buffer, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }
}
