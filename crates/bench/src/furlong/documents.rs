//! Documents in the root object, through which generators on different machines communicate.
//!
//! A document is postcard, split into chunks. Its chunk count is written last, so a reader sees all of it or none.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};
use vatline_client::Value;

use crate::cluster::Cluster;

const CHUNK_BYTES: usize = 256 << 10;
/// Generators that wait for the same document see it within this time of each other.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Covers the loading of the largest data set by another generator.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1800);

pub async fn write_document(cluster: &Cluster, name: &str, document: &impl Serialize) -> Result<()> {
    let write_entry = async |key: String, contents: &[u8]| {
        cluster.call(cluster.root, "writeDocument", &[key.into(), contents.into()]).await.map(drop)
    };
    let encoded = postcard::to_stdvec(document)?;
    let chunks = encoded.chunks(CHUNK_BYTES);
    let chunk_count = postcard::to_stdvec(&chunks.len())?;
    for (index, chunk) in chunks.enumerate() {
        write_entry(get_chunk_name(name, index), chunk).await?;
    }
    write_entry(name.to_owned(), &chunk_count).await
}

pub async fn read_document<T: DeserializeOwned>(cluster: &Cluster, name: &str) -> Result<Option<T>> {
    let Some(chunk_count) = read_chunk_count(cluster, name).await? else { return Ok(None) };
    let mut encoded = Vec::new();
    for index in 0..chunk_count {
        let chunk = read_entry(cluster, get_chunk_name(name, index)).await?;
        encoded.extend(chunk.with_context(|| format!("document={name} lacks chunk={index}"))?);
    }
    let document = postcard::from_bytes(&encoded);
    document.map(Some).with_context(|| format!("document={name} was written by another release of the benchmark"))
}

pub async fn wait_for_document<T: DeserializeOwned>(cluster: &Cluster, name: &str) -> Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        if let Some(document) = read_document(cluster, name).await? {
            return Ok(document);
        }
        ensure!(Instant::now() < deadline, "no generator wrote document={name} within timeout={WAIT_TIMEOUT:?}");
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits for a document that has one reader, and deletes it.
pub async fn take_document<T: DeserializeOwned>(cluster: &Cluster, name: &str) -> Result<T> {
    let document = wait_for_document(cluster, name).await?;
    let chunk_count = read_chunk_count(cluster, name).await?.unwrap_or(0);
    for key in [name.to_owned()].into_iter().chain((0..chunk_count).map(|index| get_chunk_name(name, index))) {
        cluster.call(cluster.root, "deleteDocument", &[key.into()]).await?;
    }
    Ok(document)
}

fn get_chunk_name(name: &str, index: usize) -> String {
    format!("{name}#{index}")
}

async fn read_chunk_count(cluster: &Cluster, name: &str) -> Result<Option<usize>> {
    Ok(read_entry(cluster, name.to_owned()).await?.map(|header| postcard::from_bytes(&header)).transpose()?)
}

async fn read_entry(cluster: &Cluster, key: String) -> Result<Option<Vec<u8>>> {
    match cluster.query(cluster.root, "readDocument", &[key.into()]).await? {
        Value::Bytes(contents) => Ok(Some(contents)),
        _ => Ok(None),
    }
}
