//! Preserves what the value format, a tree, cannot express: that several paths lead to one object, that an object has
//! no prototype or was a module-level constant, and that an array has holes.
//!
//! A value is always encoded in full, so tools can show it without knowing any of this. If it needs an [`Annotation`],
//! that precedes it in its cell. Fields that share objects are decoded together, and therefore encoded together.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{CellValue, Key};

use crate::quickjs::Value;

/// Identifies an object by its first occurrence: the index of the field in its group, and an offset.
type SharedId = (u32, u32);
/// The shared objects that have been decoded.
pub type SharedObjects = FxHashMap<SharedId, Value>;

/// Part of the disk format. Offsets count bytes from the start of the encoded value.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Annotation {
    /// Empty unless the field shares objects with other fields. The first of such a group, by name, lists all of them in
    /// ascending order. Each other lists the first and itself.
    pub linked_columns: Vec<Key>,
    pub shared_ids: BTreeMap<u32, SharedId>,
    pub prototypeless_offsets: BTreeSet<u32>,
    /// The missing indexes, by the offset of their array.
    pub holes: BTreeMap<u32, Vec<Range<u32>>>,
    pub constant_offsets: BTreeSet<u32>,
}

impl Annotation {
    /// Returns the annotation of a cell, which may be absent, and its value. Returns `None` if the cell is malformed.
    pub fn split_cell(cell: &[u8]) -> Option<(Option<Self>, &[u8])> {
        let (annotation, encoded) = vatline_value::split_annotation(cell);
        Some((annotation.map(postcard::from_bytes).transpose().ok()?, encoded))
    }

    pub fn create_cell(&self, encoded: &[u8]) -> CellValue {
        let annotation = postcard::to_extend(self, Vec::new()).expect("writing to a vector cannot fail");
        CellValue::copy_from_slice(&vatline_value::prepend_annotation(&annotation, encoded))
    }
}

#[derive(Clone, Copy)]
struct Occurrence {
    identity: usize,
    cell_index: u32,
    offset: u32,
}

/// The objects that the encoding of one or more cells has visited.
#[derive(Default)]
pub struct ObjectGraph {
    /// Names the cell that is being encoded.
    pub cell_index: u32,
    /// The identity and the cell index of each object that has changed since the start or the end of a call.
    pub changed_objects: Vec<(usize, u32)>,
    mutable_objects: SmallVec<[Occurrence; 4]>,
    /// By cell index, and so far without the shared objects.
    annotations: BTreeMap<u32, Annotation>,
}

impl ObjectGraph {
    pub fn add_mutable_object(&mut self, identity: usize, offset: usize) {
        self.mutable_objects.push(Occurrence { identity, cell_index: self.cell_index, offset: offset as u32 });
    }

    pub fn list_identities(&self) -> Vec<usize> {
        self.mutable_objects.iter().map(|occurrence| occurrence.identity).collect()
    }

    pub fn add_prototypeless_object(&mut self, offset: usize) {
        self.annotations.entry(self.cell_index).or_default().prototypeless_offsets.insert(offset as u32);
    }

    pub fn add_constant(&mut self, offset: usize) {
        self.annotations.entry(self.cell_index).or_default().constant_offsets.insert(offset as u32);
    }

    pub fn add_hole(&mut self, array_offset: usize, index: u32) {
        let holes = self.annotations.entry(self.cell_index).or_default().holes.entry(array_offset as u32).or_default();
        match holes.last_mut() {
            Some(last) if last.end == index => last.end += 1,
            _ => holes.push(index..index + 1),
        }
    }

    /// Returns the annotations by cell index. They depend on neither the addresses nor the order of the encodings.
    pub fn compute_annotations(&mut self, get_column: impl Fn(u32) -> Key) -> BTreeMap<u32, Annotation> {
        let mut annotations = std::mem::take(&mut self.annotations);
        self.mutable_objects.sort_unstable_by_key(|occurrence| occurrence.identity);
        let objects = self.mutable_objects.chunk_by(|first, second| first.identity == second.identity);
        let shared_objects: Vec<_> = objects.filter(|occurrences| occurrences.len() > 1).collect();
        if shared_objects.is_empty() {
            return annotations;
        }
        let mut column_indexes = FxHashMap::default();
        for mut cell_indexes in find_linked_cells(&shared_objects) {
            cell_indexes.sort_by_cached_key(|&cell_index| get_column(cell_index));
            for (column_index, &cell_index) in (0..).zip(&cell_indexes) {
                column_indexes.insert(cell_index, column_index);
                if cell_indexes.len() > 1 {
                    // Only the first field lists all others, so that the annotations take linear space.
                    let listed = if column_index == 0 { &cell_indexes[..] } else { &[cell_indexes[0], cell_index] };
                    annotations.entry(cell_index).or_default().linked_columns =
                        listed.iter().map(|&cell_index| get_column(cell_index)).collect();
                }
            }
        }
        for occurrences in shared_objects {
            let ids = occurrences.iter().map(|occurrence| (column_indexes[&occurrence.cell_index], occurrence.offset));
            let id = ids.min().expect("a shared object occurs twice");
            for occurrence in occurrences {
                annotations.entry(occurrence.cell_index).or_default().shared_ids.insert(occurrence.offset, id);
            }
        }
        annotations
    }
}

/// Returns the connected components of the cells in which `shared_objects` occur.
fn find_linked_cells(shared_objects: &[&[Occurrence]]) -> Vec<Vec<u32>> {
    let mut neighbors = BTreeMap::<u32, BTreeSet<u32>>::new();
    for pair in shared_objects.iter().flat_map(|occurrences| occurrences.windows(2)) {
        neighbors.entry(pair[0].cell_index).or_default().insert(pair[1].cell_index);
        neighbors.entry(pair[1].cell_index).or_default().insert(pair[0].cell_index);
    }
    let mut components = Vec::new();
    while let Some(&start) = neighbors.keys().next() {
        let (mut component, mut unvisited) = (Vec::new(), vec![start]);
        while let Some(cell_index) = unvisited.pop() {
            if let Some(others) = neighbors.remove(&cell_index) {
                component.push(cell_index);
                unvisited.extend(others);
            }
        }
        components.push(component);
    }
    components
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn annotation_matches_its_fixture() {
        let annotation = Annotation {
            linked_columns: vec![b"a"[..].into(), b"b"[..].into()],
            shared_ids: [(1, (0, 2))].into(),
            prototypeless_offsets: [1].into(),
            holes: [(0, vec![1..2, 3..4])].into(),
            constant_offsets: [1].into(),
        };
        let cell =
            b"\x1e\x14\0\0\0\x02\x01a\x01b\x01\x01\0\x02\x01\x01\x01\0\x02\x01\x02\x03\x04\x01\x01\x24\x30\0\x80\0";
        assert_eq!(&annotation.create_cell(b"\x24\x30\0\x80\0")[..], cell);
        assert_eq!(Annotation::split_cell(cell), Some((Some(annotation), &b"\x24\x30\0\x80\0"[..])));
    }
}
