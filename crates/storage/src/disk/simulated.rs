//! An in-memory disk with seeded faults.
//!
//! It promises no more than POSIX does. At a power loss, each unsynced sector independently keeps its new bytes, its
//! old bytes or garbage; an unsynced extension of a file is cut anywhere; and any subset of the unsynced directory
//! changes survives.

use std::{
    collections::BTreeMap,
    io, mem,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{BLOCK_BYTES, Disk, DiskFile};

const SECTOR_BYTES: usize = 512;

/// An in-memory directory whose faults all derive from one seed.
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: Inode,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Inode(u64);

#[derive(Clone)]
struct DiskState {
    rng: SmallRng,
    files: BTreeMap<Inode, FileState>,
    next_inode: Inode,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced_changes: Vec<DirectoryChange>,
    faults: Faults,
}

#[derive(Clone, Default)]
struct Faults {
    should_fail_sync: bool,
    is_full: bool,
    remaining_operation_count: Option<u64>,
}

#[derive(Clone, Default)]
struct FileState {
    bytes: Vec<u8>,
    durable_length: usize,
    /// The durable contents of each sector that was written since the last sync, by offset.
    overwritten_sectors: BTreeMap<usize, [u8; SECTOR_BYTES]>,
}

/// A creation, a rename or a removal. Each is atomic.
#[derive(Clone)]
struct DirectoryChange {
    inode: Inode,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            rng: SmallRng::seed_from_u64(seed),
            files: BTreeMap::new(),
            next_inode: Inode(0),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            faults: Faults::default(),
        })))
    }

    /// Returns the disk as [`crate::open_log`] takes it. It shares its files with `self`.
    pub fn share(&self) -> Arc<dyn Disk> {
        Arc::new(Self(self.0.clone()))
    }

    /// Returns an independent copy of the files, to come back later as an old disk. It has no active faults.
    pub fn duplicate(&self) -> Self {
        Self(Arc::new(Mutex::new(DiskState { faults: Faults::default(), ..self.lock_state().clone() })))
    }

    /// Keeps, drops or tears each unsynced write and directory change. Drop the log first.
    pub fn lose_power(&self) {
        let state = &mut *self.lock_state();
        state.files.values_mut().for_each(|file| file.lose_unsynced_writes(&mut state.rng));
        state.names = state.durable_names.clone();
        for change in &state.unsynced_changes {
            if state.rng.random() {
                change.apply_to(&mut state.names);
            }
        }
        state.commit_directory();
    }

    /// Makes the next sync fail. A file then loses its unsynced writes as in a power loss.
    pub fn fail_next_sync(&self) {
        self.lock_state().faults.should_fail_sync = true;
    }

    /// While true, every write that needs more space fails.
    pub fn set_full(&self, is_full: bool) {
        self.lock_state().faults.is_full = is_full;
    }

    /// Lets `operation_count` more modifications and syncs succeed, and fails all later ones until [`Self::heal`].
    pub fn fail_after(&self, operation_count: u64) {
        self.lock_state().faults.remaining_operation_count = Some(operation_count);
    }

    /// Ends the faults of [`Self::fail_next_sync`], [`Self::set_full`] and [`Self::fail_after`].
    pub fn heal(&self) {
        self.lock_state().faults = Faults::default();
    }

    /// Inverts one random bit of a sector that is not all zeros. Returns false if there is no such sector.
    pub fn flip_random_bit(&self) -> bool {
        let state = &mut *self.lock_state();
        let mut candidates = Vec::new();
        for inode in state.names.values() {
            let sectors = state.files[inode].bytes.chunks_exact(SECTOR_BYTES).enumerate();
            let used_sectors = sectors.filter(|(_, sector)| *sector != [0; SECTOR_BYTES]);
            candidates.extend(used_sectors.map(|(index, _)| (*inode, index * SECTOR_BYTES)));
        }
        let Some((inode, sector_offset)) = candidates.choose(&mut state.rng) else { return false };
        let file = state.files.get_mut(inode).expect("a named inode exists");
        file.bytes[sector_offset + state.rng.random_range(0..SECTOR_BYTES)] ^= 1 << state.rng.random_range(0..8);
        true
    }

    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().expect("no thread panicked while it held the disk")
    }

    /// Locks the state for a modification or a sync, which counts toward [`Self::fail_after`].
    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state();
        if let Some(count) = &mut state.faults.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("simulated device failure"))?;
        }
        Ok(state)
    }

    fn open_inode(&self, inode: Inode) -> Box<dyn DiskFile> {
        Box::new(SimulatedFile { disk: Self(self.0.clone()), inode })
    }
}

impl DiskState {
    fn find_inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn change_directory(&mut self, inode: Inode, old_name: Option<&str>, new_name: Option<&str>) {
        let change = DirectoryChange { inode, old_name: old_name.map(Into::into), new_name: new_name.map(Into::into) };
        change.apply_to(&mut self.names);
        self.unsynced_changes.push(change);
    }

    fn commit_directory(&mut self) {
        self.unsynced_changes.clear();
        self.durable_names = self.names.clone();
        self.files.retain(|inode, _| self.names.values().any(|named| named == inode));
    }
}

impl DirectoryChange {
    fn apply_to(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(old_name) = self.old_name.as_ref().filter(|name| names.get(*name) == Some(&self.inode)) {
            names.remove(old_name);
        }
        if let Some(new_name) = &self.new_name {
            names.retain(|_, inode| *inode != self.inode);
            names.insert(new_name.clone(), self.inode);
        }
    }
}

impl FileState {
    fn lose_unsynced_writes(&mut self, rng: &mut SmallRng) {
        let loss_probability = *[0.0, 0.1, 0.5, 1.0].choose(rng).expect("the array is not empty");
        for (offset, durable_sector) in mem::take(&mut self.overwritten_sectors) {
            let sector = &mut self.bytes[offset..][..SECTOR_BYTES];
            if rng.random_bool(loss_probability) {
                sector.copy_from_slice(&durable_sector);
                if rng.random_bool(0.1) {
                    rng.fill_bytes(sector);
                }
            }
        }
        if rng.random_bool(loss_probability) {
            let length = rng.random_range(self.durable_length..=self.bytes.len());
            self.bytes.truncate(length - length % SECTOR_BYTES);
        }
        self.durable_length = self.bytes.len();
    }
}

impl Disk for SimulatedDisk {
    fn get_path(&self) -> &Path {
        Path::new("simulated")
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_state().names.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.begin_operation()?;
        if state.names.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let inode = state.next_inode;
        state.next_inode.0 += 1;
        state.files.insert(inode, FileState::default());
        state.change_directory(inode, None, Some(name));
        Ok(self.open_inode(inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.open_inode(self.lock_state().find_inode(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.find_inode(old_name)?;
        state.change_directory(inode, Some(old_name), Some(new_name));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.find_inode(name)?;
        state.change_directory(inode, Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        if mem::take(&mut state.faults.should_fail_sync) {
            return Err(io::Error::other("simulated sync failure"));
        }
        state.commit_directory();
        Ok(())
    }
}

fn assert_alignment(buffer: &[u8], offset: u64) {
    let (address, length) = (buffer.as_ptr().addr(), buffer.len());
    assert!(
        (address | length | offset as usize).is_multiple_of(BLOCK_BYTES),
        "unaligned I/O: address={address:#x}, length={length}, offset={offset}"
    );
}

impl DiskFile for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.lock_state().files.get(&self.inode).ok_or(io::ErrorKind::NotFound)?.bytes.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        assert_alignment(buffer, offset);
        let state = self.disk.lock_state();
        let bytes = &state.files.get(&self.inode).ok_or(io::ErrorKind::NotFound)?.bytes;
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(bytes.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        assert_alignment(buffer, offset);
        let state = &mut *self.disk.begin_operation()?;
        let file = state.files.get_mut(&self.inode).ok_or(io::ErrorKind::NotFound)?;
        let range = offset as usize..offset as usize + buffer.len();
        if range.end > file.bytes.len() {
            if state.faults.is_full {
                return Err(io::ErrorKind::StorageFull.into());
            }
            file.bytes.resize(range.end, 0);
        }
        for (index, sector) in file.bytes[range.clone()].as_chunks().0.iter().enumerate() {
            file.overwritten_sectors.entry(range.start + index * SECTOR_BYTES).or_insert(*sector);
        }
        file.bytes[range].copy_from_slice(buffer);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = &mut *self.disk.begin_operation()?;
        let file = state.files.get_mut(&self.inode).ok_or(io::ErrorKind::NotFound)?;
        if mem::take(&mut state.faults.should_fail_sync) {
            file.lose_unsynced_writes(&mut state.rng);
            return Err(io::Error::other("simulated sync failure"));
        }
        file.overwritten_sectors.clear();
        file.durable_length = file.bytes.len();
        Ok(())
    }
}
