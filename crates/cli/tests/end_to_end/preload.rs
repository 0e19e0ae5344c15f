//! Libraries that replace functions of the C library in the nodes.

use std::{fs, path::PathBuf, process::Command};

use crate::harness::TestCluster;

/// Returns the value for `LD_PRELOAD`.
pub fn compile_library(cluster: &TestCluster, source: &str) -> PathBuf {
    let [library_path, source_path] =
        ["preload.so", "preload.c"].map(|name| cluster.temporary_directory.path().join(name));
    fs::write(&source_path, source).unwrap();
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&library_path, &source_path])
            .status()
            .unwrap()
            .success()
    );
    library_path
}
