#!/usr/bin/env bash
# Installs what the tests need, unless it is up to date: cargo-nextest, and the npm dependencies of the lock file.
set -euo pipefail
cd "$(dirname "$0")/.."

for tool in cargo cc curl node npm xz; do
  command -v "$tool" >/dev/null || { echo "error: $tool is not installed; the tests need Rust, a C compiler, Node.js, curl and xz" >&2; exit 1; }
done
# This fails without cargo-nextest, or with an older one than .config/nextest.toml requires.
if ! cargo nextest show-config version >/dev/null 2>&1; then
  cargo install --locked cargo-nextest@0.9.143
fi
if [ ! node_modules/.package-lock.json -nt package-lock.json ]; then
  npm ci --no-audit --no-fund
fi
