//! The cluster version, which selects the messages and the stored formats that nodes write.
//!
//! A release that changes either adds a version. If its [`SupportedVersions`] include the previous one, it writes the new form
//! only where the active version is the new one. It reads the stored forms of all versions. See `docs/rolling-upgrades.md`.

use std::{borrow::Cow, fmt};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// That of release 0.4.0. Data of earlier releases counts as this version.
    pub const FIRST: Self = Self(1);
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The inclusive range of cluster versions in which a binary can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupportedVersions {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl fmt::Display for SupportedVersions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}..={}", self.oldest, self.newest)
    }
}

/// Precedes a frame or a stored map record of the test release. No decoder of this release accepts it.
const TEST_FORMAT_TAG: u8 = 128;

impl SupportedVersions {
    pub const THIS_RELEASE: Self = Self { oldest: ClusterVersion(3), newest: ClusterVersion(3) };
    /// The successor that a build with debug assertions can emulate. It changes all peer frames and the stored map.
    pub const TEST_RELEASE: Self =
        Self { oldest: Self::THIS_RELEASE.newest, newest: ClusterVersion(Self::THIS_RELEASE.newest.0 + 1) };

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

#[inline]
fn has_test_format(version: ClusterVersion) -> bool {
    cfg!(debug_assertions) && version == SupportedVersions::TEST_RELEASE.newest
}

/// Converts `encoded` to the format of the test release if that is `active_version`.
#[inline]
pub fn encode_test_format(active_version: ClusterVersion, encoded: &[u8]) -> Cow<'_, [u8]> {
    if has_test_format(active_version) { [&[TEST_FORMAT_TAG], encoded].concat().into() } else { encoded.into() }
}

/// Reverses [`encode_test_format`] if `supported_versions` are those of the test release.
#[inline]
pub fn decode_test_format(supported_versions: SupportedVersions, encoded: &[u8]) -> &[u8] {
    match encoded {
        [TEST_FORMAT_TAG, body @ ..] if has_test_format(supported_versions.newest) => body,
        _ => encoded,
    }
}
