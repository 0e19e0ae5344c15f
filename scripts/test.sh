#!/usr/bin/env bash
# Runs all Rust and TypeScript tests. It needs Rust and Node.js, and installs everything else.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-tools.sh
# This also builds the `vatline` binary, on which the TypeScript client's tests start their cluster.
cargo test --workspace --locked --no-fail-fast
npm test
