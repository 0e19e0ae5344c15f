//! The engine can put an annotation before a value that it stores in a field, an entry or a message. Its contents concern
//! only the engine, so any other reader skips it.
//!
//! The arguments from a client can have a restricted one, which consists of these varints. Offsets count bytes from the
//! start of the value, and each list is in ascending order.
//!
//! 1. 0 and a count. For each occurrence of an object that several paths lead to, its offset, 0, and the offset of its first
//!    occurrence. Nothing inside a later occurrence is listed.
//! 2. A count, and the offset of each object without a prototype.
//! 3. A count, and for each array with holes its offset, a count, and the start and end of each range of missing indexes.
//! 4. 0.

use std::collections::BTreeMap;

use vatline_model::append_encoded;

use crate::{Item, Reader, ValueError, tag};

/// Returns the annotation, if there is one, and the encoded value.
#[inline]
pub fn split_annotation(cell: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let split = || {
        let (length, rest) = cell.strip_prefix(&[tag::ANNOTATION])?.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    };
    split().map_or((None, cell), |(annotation, encoded)| (Some(annotation), encoded))
}

pub fn prepend_annotation(annotation: &[u8], encoded: &[u8]) -> Vec<u8> {
    [&[tag::ANNOTATION][..], &(annotation.len() as u32).to_le_bytes(), annotation, encoded].concat()
}

/// Checks a client's `annotation` of the value `original`, and returns it with the offsets of `imported`, which has the
/// same items with references in place of tokens.
pub(crate) fn import_annotation(annotation: &[u8], original: &[u8], imported: &[u8]) -> Result<Vec<u8>, ValueError> {
    let mut importer = AnnotationImporter { input: Reader::new(annotation), output: Vec::new() };
    importer.copy_integer(0..1)?;
    importer.convert_shared_objects(original, imported)?;
    let mut values = [original, imported].map(Reader::new);
    for _ in 0..importer.copy_integer(0..u64::MAX)? {
        let item = importer.convert_offset(&mut values)?;
        importer.input.require(matches!(item, Item::Object(_)), "annotation expects an object")?;
    }
    let mut values = [original, imported].map(Reader::new);
    for _ in 0..importer.copy_integer(0..u64::MAX)? {
        let length = if let Item::Array(length) = importer.convert_offset(&mut values)? { length as u64 } else { 0 };
        let mut end = 0;
        for _ in 0..importer.copy_integer(1..u64::MAX)? {
            let start = importer.copy_integer(end..length)?;
            end = importer.copy_integer(start + 1..length + 1)?;
        }
    }
    importer.copy_integer(0..1)?;
    importer.input.finish().map(|()| importer.output)
}

struct AnnotationImporter<'a> {
    input: Reader<'a>,
    output: Vec<u8>,
}

impl AnnotationImporter<'_> {
    fn copy_integer(&mut self, valid_range: std::ops::Range<u64>) -> Result<u64, ValueError> {
        let integer = self.input.read_unsigned()?;
        self.input.require(valid_range.contains(&integer), "annotation has an integer out of range")?;
        append_encoded(&mut self.output, &integer);
        Ok(integer)
    }

    /// Requires equal occurrences, so that the method sees the arguments that the record shows.
    fn convert_shared_objects(&mut self, original: &[u8], imported: &[u8]) -> Result<(), ValueError> {
        let count_children = |item: &Item| match *item {
            Item::Array(count) | Item::Set(count) => Some(count),
            Item::Object(count) | Item::Map(count) => Some(2 * count),
            Item::Bytes(_) | Item::Date(_) => Some(0),
            _ => None,
        };
        let (mut values, mut ids) = ([original, imported].map(Reader::new), BTreeMap::new());
        for index in 0..self.copy_integer(0..u64::MAX)? {
            let offset = self.input.clone().read_unsigned()?;
            let child_count = count_children(&self.convert_offset(&mut values)?);
            self.copy_integer(0..1)?;
            let first_offset = self.input.read_unsigned()?;
            if first_offset == offset {
                ids.insert(offset, index);
            }
            self.input.require(
                child_count.is_some() && ids.contains_key(&first_offset),
                "annotation shares no listed object",
            )?;
            append_encoded(&mut self.output, &ids[&first_offset]);
            let mut remaining_count = child_count.filter(|_| first_offset != offset).unwrap_or(0);
            while remaining_count > 0 {
                remaining_count += count_children(&values[0].read_item().and(values[1].read_item())?).unwrap_or(0);
                remaining_count -= 1;
            }
            let is_equal =
                original[first_offset as usize..].starts_with(&original[offset as usize..values[0].offset()]);
            self.input.require(is_equal, "annotation shares unequal objects")?;
        }
        Ok(())
    }

    /// Advances both values past the item at the next offset, and returns that item.
    fn convert_offset<'a>(&mut self, [original, imported]: &mut [Reader<'a>; 2]) -> Result<Item<'a>, ValueError> {
        let offset = self.input.read_unsigned()?;
        while (original.offset() as u64) < offset {
            original.read_item().and(imported.read_item())?;
        }
        self.input.require(original.offset() as u64 == offset, "annotation has the offset of no later item")?;
        append_encoded(&mut self.output, &imported.offset());
        original.read_item().and(imported.read_item())
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, Reference, TimelineId};

    use super::*;
    use crate::{ClusterKey, TokenVerifier, Value};

    #[test]
    fn only_equal_objects_can_be_shared() {
        let import = |last: i32, annotation: &[u8]| {
            let arguments = [7, last].map(|element| Value::Array(vec![element.into()]));
            let annotated = prepend_annotation(annotation, &Value::encode_array(&arguments).unwrap());
            TokenVerifier::new(&[]).import_arguments(annotated.into()).is_ok()
        };
        let annotation = [0, 2, 1, 0, 1, 3, 0, 1, 0, 0, 0];
        assert!(import(7, &annotation) && !import(8, &annotation));
        // An array and its parent, two integers, and a first occurrence that is not listed.
        assert!(!import(7, &[0, 2, 0, 0, 0, 1, 0, 0, 0, 0, 0]));
        assert!(!import(7, &[0, 2, 2, 0, 2, 4, 0, 2, 0, 0, 0]));
        assert!(!import(7, &[0, 1, 3, 0, 1, 0, 0, 0]));
    }

    #[test]
    fn an_annotation_from_a_client_is_checked_and_follows_its_items() {
        let reference =
            Reference { timeline: TimelineId(1), object: ObjectId([7; 12]), class: ClassId(3), facet: None };
        let keys = [ClusterKey::new([1; 32])];
        // The object is at offset 35 and the array at 36. A reference is 16 bytes shorter than a token.
        let arguments =
            [keys[0].issue_token(reference).into(), Value::Object(vec![]), Value::Array(vec![Value::Undefined; 2])];
        let encoded = Value::encode_array(&arguments).unwrap();
        let import = |annotation: &[u8]| {
            TokenVerifier::new(&keys).import_arguments(prepend_annotation(annotation, &encoded).into())
        };
        let annotation = [0, 0, 1, 35, 1, 36, 1, 1, 2, 0];
        assert_eq!(split_annotation(&import(&annotation).unwrap()).0.unwrap(), [0, 0, 1, 19, 1, 20, 1, 1, 2, 0]);
        for index in 0..annotation.len() {
            let mut altered = annotation;
            altered[index] += 1;
            assert!(import(&altered).is_err() && import(&annotation[..index]).is_err(), "index={index}");
        }
    }
}
