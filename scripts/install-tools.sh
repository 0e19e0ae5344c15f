#!/usr/bin/env bash
# Installs the npm dependencies from the lock file, unless they are up to date.
set -euo pipefail
cd "$(dirname "$0")/.."

for tool in cargo cc node npm; do
  command -v "$tool" >/dev/null || { echo "error: $tool is not installed; the tests need Rust, a C compiler and Node.js" >&2; exit 1; }
done
if [ ! node_modules/.package-lock.json -nt package-lock.json ]; then
  npm ci --no-audit --no-fund
fi
