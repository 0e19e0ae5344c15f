#!/usr/bin/env bash
# Usage: scripts/build-with-pgo.sh
#
# Builds `vatline` with profile-guided optimization, and prints the path of the binary. It builds twice, and in between
# records a profile of a local cluster under the full Furlong mix, on a small data set. Only the Rust code is profiled.
# See journal/efficiency.md for the gain.
#
# It needs an llvm-profdata of the compiler's LLVM version: `rustup component add llvm-tools`, or set LLVM_PROFDATA.
# BASE_PORT is the first port of the training cluster.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
host=$(rustc --print host-tuple)
llvm_profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
if ! command -v "$llvm_profdata" >/dev/null; then
  echo "error: $llvm_profdata does not exist; run 'rustup component add llvm-tools' or set LLVM_PROFDATA" >&2
  exit 2
fi
target_directory=${CARGO_TARGET_DIR:-$repository/target}/pgo
vatline=$target_directory/$host/release/vatline

work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
trap 'if [[ -d $VATLINE_CLUSTER ]]; then "$vatline" cluster stop >&2; fi; rm -rf "$work_directory"' EXIT
trap 'exit 1' INT TERM

# build_binary FLAG: an explicit --target keeps FLAG away from build scripts.
build_binary() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --locked --release --package vatline --target "$host" \
    --target-dir "$target_directory" --manifest-path "$repository/Cargo.toml"
}

build_binary "-Cprofile-generate=$work_directory/profiles"
"$vatline" cluster start --nodes 9 ${BASE_PORT:+--base-port "$BASE_PORT"} >&2
"$vatline" bench furlong --scale 0.05 --seed 999 --rate 30000 --duration 20 >&2
"$vatline" cluster stop >&2
rm -rf "$VATLINE_CLUSTER"
"$llvm_profdata" merge --output "$work_directory/merged.profdata" "$work_directory/profiles"
build_binary "-Cprofile-use=$work_directory/merged.profdata"
echo "$vatline"
