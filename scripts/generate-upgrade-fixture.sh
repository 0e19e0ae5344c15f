#!/usr/bin/env bash
# Usage: generate-upgrade-fixture.sh VATLINE_BINARY BASE_PORT OUTPUT.tar.gz
#
# Writes a backup in which a migration is incomplete, for the test `upgrades`. The object of `first.token` has
# version 1. The root has migrated to version 2, and the object of `second.token` was created with it.
set -euo pipefail

binary=$(realpath "$1")
output_path=$(realpath "$3")
source_directory=$(realpath "$(dirname "$0")/../crates/cli/tests/fixtures/upgrades")
work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
trap '"$binary" cluster stop; rm -r "$work_directory"' EXIT
cd "$work_directory"

"$binary" cluster start --nodes 1 --base-port "$2"
for name in first second; do
  "$binary" deploy "$source_directory/$name.ts" > root.token
  "$binary" call root make > "$name.token"
done
"$binary" backup backup
tar --owner=0 --group=0 -czf "$output_path" backup ./*.token
