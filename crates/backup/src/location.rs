//! A directory, or a prefix in an S3-compatible store.

use std::{fmt, path::PathBuf, str::FromStr, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, aws::AmazonS3Builder, local::LocalFileSystem, path::Path, prefix::PrefixStore,
};
use serde::{Deserialize, Serialize};

use crate::s3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Location {
    Directory(PathBuf),
    /// The endpoint, the region and the credentials come from the `AWS_*` environment variables.
    S3 {
        bucket: String,
        prefix: Path,
    },
}

impl Location {
    #[must_use]
    pub fn join(&self, name: &str) -> Self {
        match self {
            Self::Directory(path) => Self::Directory(path.join(name)),
            Self::S3 { bucket, prefix } => Self::S3 { bucket: bucket.clone(), prefix: prefix.clone().join(name) },
        }
    }

    /// Fails if the environment lacks what the location needs. Does no I/O on the location itself.
    pub fn check_settings(&self) -> Result<()> {
        self.open_store().map(drop)
    }

    /// Writes an object to `store`, which is of this location, unless one exists. Returns false if that has other content.
    pub(crate) async fn create_object(&self, store: &dyn ObjectStore, path: &Path, content: Bytes) -> Result<bool> {
        let Err(error) = store.put_opts(path, content.clone().into(), PutMode::Create.into()).await else {
            return Ok(true);
        };
        // If a response is lost, the repeated request finds the object of the first.
        match async { store.get(path).await?.bytes().await }.await {
            Ok(existing) => Ok(existing == content),
            // In a directory, an exclusive creation needs a hard link, which some network and removable file systems lack.
            Err(object_store::Error::NotFound { .. }) if matches!(self, Self::Directory(_)) => {
                store.put(path, content.into()).await.map(|_| true).map_err(convert_error)
            }
            Err(_) => Err(convert_error(error)),
        }
    }

    /// Does no I/O on the location itself. A write to the result is atomic, and durable when it returns.
    pub(crate) fn open_store(&self) -> Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Directory(path) => {
                let prefix = Path::from_absolute_path(resolve_path(path)?)?;
                Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)))
            }
            Self::S3 { bucket, prefix } => {
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                let store = s3::build_store(builder, s3::IDLE_TIMEOUT).with_context(|| format!("cannot use {self}"))?;
                Ok(Arc::new(PrefixStore::new(store, prefix.clone())))
            }
        }
    }
}

/// The library's errors include the text of most of their sources, which would otherwise be printed again and again.
pub(crate) fn convert_error(error: object_store::Error) -> anyhow::Error {
    let mut text = String::new();
    for cause in anyhow::Chain::new(&error).map(ToString::to_string) {
        if !text.contains(&cause) {
            text += &(if text.is_empty() { cause } else { format!(": {cause}") });
        }
    }
    anyhow::Error::msg(text)
}

pub(crate) async fn read_object(store: &dyn ObjectStore, path: &Path) -> Result<Bytes> {
    async { store.get(path).await?.bytes().await }.await.map_err(convert_error)
}

/// Returns an absolute path without `..`, which an object's name cannot have. Its end need not exist.
fn resolve_path(path: &std::path::Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve_ancestor =
        |ancestor: &std::path::Path| Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?));
    path.ancestors().find_map(resolve_ancestor).with_context(|| format!("cannot resolve {}", path.display()))
}

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(!text.is_empty(), "the location is empty: expected a directory or s3://BUCKET/PREFIX");
        match text.split_once("://") {
            None => Ok(Self::Directory(text.into())),
            Some(("s3", remaining)) => {
                let (bucket, prefix) = remaining.split_once('/').unwrap_or((remaining, ""));
                ensure!(!bucket.is_empty(), "location={text} has no bucket");
                Ok(Self::S3 { bucket: bucket.to_owned(), prefix: Path::parse(prefix)? })
            }
            Some((scheme, _)) => bail!("scheme={scheme} is not supported: expected a directory or s3://BUCKET/PREFIX"),
        }
    }
}

impl TryFrom<String> for Location {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Location> for String {
    fn from(location: Location) -> Self {
        location.to_string()
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn creating_an_object_again_succeeds_and_never_replaces_it() {
        let directory = tempfile::TempDir::new().unwrap();
        let (local, remote) =
            (Location::Directory(directory.path().into()), "s3://bucket".parse::<Location>().unwrap());
        let bucket: Arc<dyn ObjectStore> = Arc::new(object_store::memory::InMemory::new());
        for (location, store) in [(&local, local.open_store().unwrap()), (&remote, bucket)] {
            let path = Path::from("object");
            for (content, expected) in [("first", true), ("first", true), ("second", false)] {
                assert_eq!(location.create_object(&*store, &path, content.into()).await.unwrap(), expected);
                assert_eq!(read_object(&*store, &path).await.unwrap(), "first");
            }
        }
    }

    #[test]
    fn parses_directories_and_s3_urls() {
        for (text, expected) in [("s3://b/x/y/", "s3://b/x/y/z"), ("s3://b", "s3://b/z"), ("../é f", "../é f/z")] {
            assert_eq!(text.parse::<Location>().unwrap().join("z").to_string(), expected);
        }
        for (text, expected) in [("", "is empty"), ("s3:///x", "no bucket"), ("gs://b", "scheme=gs")] {
            assert!(text.parse::<Location>().unwrap_err().to_string().contains(expected), "{text}");
        }
    }
}
