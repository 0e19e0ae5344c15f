#!/usr/bin/env bash
# Runs the script of each open bug, and expects it to fail. It needs root and Debian, for namespaces and packages.
set -euo pipefail
cd "$(dirname "$0")/.."

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
packages=(iproute2 nftables strace libfaketime python3)
if ! dpkg -s "${packages[@]}" >/dev/null 2>&1; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}"
fi

# build_release COMMIT: builds an earlier release as releases/vatline-COMMIT in the target directory.
build_release() {
  local directory=$target_directory/releases
  [[ ! -x $directory/vatline-$1 ]] || return 0
  # In a shallow clone, the scripts that need this release have no trigger, and count as skipped.
  git cat-file -e "$1" || return 0
  mkdir -p "$directory/$1"
  git archive "$1" | tar -xm -C "$directory/$1"
  CARGO_INCREMENTAL=0 cargo build --quiet --locked --package vatline --manifest-path "$directory/$1/Cargo.toml" --target-dir "$directory/$1/target"
  mv "$directory/$1/target/debug/vatline" "$directory/vatline-$1"
  rm -rf "${directory:?}/$1"
}

scripts/install-tools.sh
npm run build
cargo build --workspace --locked --bin vatline --bin vatline-faults
build_release 08092b6
export VATLINE_SOURCE=$PWD VATLINE_BINARY=$target_directory/debug/vatline
export VATLINE_PREVIOUS_BINARY=$target_directory/releases/vatline-08092b6
reproductions/run --known-issues --timeout 240 --jobs $((($(nproc) + 1) / 2))
