//! One directory of files, with explicit durability: all that the log needs from a file system.

mod buffer;
mod file;
mod simulated;

use std::{io, path::Path};

pub(crate) use buffer::BlockBuffer;
pub use file::FileDisk;
pub use simulated::SimulatedDisk;

/// The unit of file I/O. A power loss during a write can garble the blocks that it covers, and no others.
pub const BLOCK_BYTES: usize = 4096;

/// A flat directory. Creations, renames and removals are durable only after [`Self::sync_directory`].
pub trait Disk: Send + Sync {
    /// Returns the path of the directory, for error messages.
    fn get_path(&self) -> &Path;

    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Creates an empty file. It fails if `name` exists.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn sync_directory(&self) -> io::Result<()>;
}

/// An open file. Offsets, lengths and buffer addresses must be multiples of [`BLOCK_BYTES`].
pub trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;

    /// Makes the contents and the length durable.
    fn sync_data(&self) -> io::Result<()>;
}
