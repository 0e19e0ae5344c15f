#!/usr/bin/env bash
# Runs the script of each open bug, and expects it to fail. It needs root and Debian, for namespaces and packages.
# It builds the binary unless VATLINE_BINARY names one.
set -euo pipefail
cd "$(dirname "$0")/.."

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
packages=(chromium iproute2 libfaketime nftables python3 strace)
if ! dpkg -s "${packages[@]}" >/dev/null 2>&1; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}"
fi

npm run build
if [[ -z ${VATLINE_BINARY:-} ]]; then
  cargo build --workspace --locked --bin vatline
  export VATLINE_BINARY=$target_directory/debug/vatline
fi
python3 -B reproductions/harness_cuts_links.py
reproductions/run --known-issues --timeout 240 --jobs $((($(nproc) + 1) / 2))
