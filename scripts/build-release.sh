#!/usr/bin/env bash
# Usage: scripts/build-release.sh
#
# Builds `vatline` with profile-guided optimization, and prints the path of the binary. It builds twice, and in between
# records a profile of local clusters under several loads. Furlong is not among them, since it measures the result.
# Only the Rust code is profiled. See journal/decisions/performance/profile-guided-builds.md for the gain.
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

# train_cluster BENCHMARK...: runs each `vatline bench` command line on one new cluster.
train_cluster() {
  local benchmark arguments
  "$vatline" cluster start --nodes 6 ${BASE_PORT:+--base-port "$BASE_PORT"} >&2
  for benchmark in "$@"; do
    read -ra arguments <<<"$benchmark"
    "$vatline" bench "${arguments[@]}" >/dev/null
  done
  "$vatline" cluster stop >&2
  rm -rf "$VATLINE_CLUSTER"
}

build_binary "-Cprofile-generate=$work_directory/profiles"
# The rates keep an instrumented cluster busy, and below its capacity.
core_count=$(($(nproc) < 12 ? $(nproc) : 12))
train_cluster "calls --vats 5000 --rate $((4000 * core_count)) --duration 20" \
  "hot-object --rate $((200 * core_count)) --duration 8" \
  "width --only http,queries,messages,audit --audit-accounts 20000 --audit-rate $((300 * core_count))"
for shape in stale-reads retry-burst popular-query; do
  train_cluster "contention --shape $shape --no-burst"
done
"$llvm_profdata" merge --output "$work_directory/merged.profdata" "$work_directory/profiles"
build_binary "-Cprofile-use=$work_directory/merged.profdata"
echo "$vatline"
