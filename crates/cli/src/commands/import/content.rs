//! The one content that an import reads: it is checked as a whole, and each batch is compared with that pass.

use std::{fs::File, io::Seek, iter, path::Path};

use anyhow::{Context, ensure};
use blake3::{Hash, Hasher};
use vatline_client::Value;

use super::rows::{Format, Row, Rows, read_rows};

pub struct Content {
    file: File,
    format: Format,
    batch_size: usize,
    batch_digests: Vec<Hash>,
    pub row_count: u64,
    /// Covers references instead of tokens, so that it outlasts a rotation of the cluster key.
    pub digest: Hash,
}

impl Content {
    pub fn check_file(path: &Path, format: Format, batch_size: usize) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        ensure!(metadata.is_file(), "expected a regular file, because it is read twice");
        let (mut hasher, mut batch_digests, mut row_count) = (Hasher::new(), Vec::new(), 0);
        for batch in split_rows(read_rows(file.try_clone()?, format)?, batch_size) {
            let batch = batch?;
            batch_digests.push(compute_digest(&batch)?);
            row_count += batch.len() as u64;
            for Row { row_number, mut value, .. } in batch {
                remove_token_codes(&mut value);
                hasher.update(&row_number.to_le_bytes()).update(&value.encode()?);
            }
        }
        let later_metadata = file.metadata()?;
        ensure!(
            (later_metadata.len(), later_metadata.modified()?) == (metadata.len(), metadata.modified()?),
            "the file is still being written"
        );
        Ok(Self { file, format, batch_size, batch_digests, row_count, digest: hasher.finalize() })
    }

    /// Reads the file again. An item is an error unless it is the batch that [`Self::check_file`] has read.
    pub fn read_batches(mut self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Vec<Row>>>> {
        self.file.rewind()?;
        let mut batches = split_rows(read_rows(self.file, self.format)?, self.batch_size);
        let mut digests = self.batch_digests.into_iter();
        Ok(iter::from_fn(move || match (batches.next(), digests.next()) {
            (None, None) => None,
            (Some(Ok(batch)), Some(digest)) if compute_digest(&batch).is_ok_and(|other| other == digest) => {
                Some(Ok(batch))
            }
            (Some(Err(error)), _) => Some(Err(error.context(CHANGE_MESSAGE))),
            _ => Some(Err(anyhow::anyhow!(CHANGE_MESSAGE))),
        }))
    }
}

const CHANGE_MESSAGE: &str = "the file has changed during the import, and must get its earlier content back";

fn split_rows(mut rows: Rows, batch_size: usize) -> impl Iterator<Item = anyhow::Result<Vec<Row>>> {
    iter::repeat_with(move || rows.by_ref().take(batch_size).collect::<anyhow::Result<Vec<_>>>())
        .take_while(|batch| !batch.as_ref().is_ok_and(Vec::is_empty))
}

fn compute_digest(batch: &[Row]) -> anyhow::Result<Hash> {
    let mut hasher = Hasher::new();
    for row in batch {
        let encoded = row.value.encode().with_context(|| format!("line {}", row.line_number))?;
        hasher.update(&row.row_number.to_le_bytes()).update(&encoded);
    }
    Ok(hasher.finalize())
}

fn remove_token_codes(value: &mut Value) {
    match value {
        Value::Token(token) => token.mac = Default::default(),
        Value::Array(elements) | Value::Set(elements) => elements.iter_mut().for_each(remove_token_codes),
        Value::Object(entries) => entries.iter_mut().for_each(|(_, value)| remove_token_codes(value)),
        Value::Map(entries) => entries.iter_mut().flat_map(|(key, value)| [key, value]).for_each(remove_token_codes),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn no_rewrite_yields_a_batch_of_another_content() {
        let directory = tempfile::tempdir().unwrap();
        let (path, text) = (directory.path().join("rows.csv"), "id,cents\n1,100\n2,200\n3,300\n4,400\n5,500");
        let read_rewritten = |rewritten: &str| {
            fs::write(&path, text).unwrap();
            let content = Content::check_file(&path, Format::Csv, 2).unwrap();
            fs::write(&path, rewritten).unwrap();
            let batches = content.read_batches()?.collect::<anyhow::Result<Vec<_>>>()?;
            anyhow::Ok(batches.iter().map(Vec::len).sum::<usize>())
        };
        assert_eq!(read_rewritten(text).unwrap(), 5);
        for length in 0..text.len() {
            assert!(read_rewritten(&text[..length]).is_err(), "length={length}");
        }
        for suffix in ["0", "\n6,600", "\n6,600\n7,700"] {
            assert!(read_rewritten(&format!("{text}{suffix}")).is_err(), "suffix={suffix:?}");
        }
    }

    #[test]
    fn renaming_another_file_to_the_path_changes_no_row() {
        let directory = tempfile::tempdir().unwrap();
        let [path, other_path] = ["rows.jsonl", "other.jsonl"].map(|name| directory.path().join(name));
        fs::write(&path, "1\n2\n").and_then(|()| fs::write(&other_path, "3\n")).unwrap();
        let content = Content::check_file(&path, Format::Jsonl, 10).unwrap();
        fs::rename(other_path, path).unwrap();
        let rows = content.read_batches().unwrap().flat_map(Result::unwrap);
        assert_eq!(Vec::from_iter(rows.map(|row| row.value)), [1.into(), 2.into()]);
    }
}
