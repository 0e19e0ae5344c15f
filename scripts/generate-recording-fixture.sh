#!/usr/bin/env bash
# Usage: scripts/generate-recording-fixture.sh OUTPUT.xz
#
# Runs the engine tests of release 0.3.0, and records each upgrade with its bundle, its rows and its result, for the
# engine test `legacy`.
set -euo pipefail

release_commit=d97d7688
output_path=$(realpath "$1")
repository=$(realpath "$(dirname "$0")/..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

git -C "$repository" archive "$release_commit" | tar -x
git apply "$repository/crates/script/tests/legacy/recorder.patch"
mkdir recordings
RECORDING_DIRECTORY=$PWD/recordings cargo test --locked -p vatline-script --test engine -- \
  conversions:: deploys:: _histories:: idle_objects:: indirect_changes:: initializers:: migrations:: step_interactions:: stored_types::
cat recordings/* | xz -9 >"$output_path"
