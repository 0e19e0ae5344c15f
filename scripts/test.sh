#!/usr/bin/env bash
# Runs all Rust and TypeScript tests. It needs Rust, a C compiler, Node.js, curl and xz, and installs everything else.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-tools.sh
# This also builds the `vatline` binary, on which the TypeScript client's tests start their cluster.
cargo nextest run --workspace --locked
cargo test --workspace --locked --doc
npm test
