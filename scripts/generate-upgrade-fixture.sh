#!/usr/bin/env bash
# Usage: generate-upgrade-fixture.sh VATLINE_BINARY BASE_PORT OUTPUT.tar.gz
#
# Writes a backup in which an upgrade is incomplete, for the test `upgrades`. It deploys the `first.ts` and `second.ts` beside
# the output, and creates the objects of `first.token` and `second.token` under them. Only the root is upgraded.
set -euo pipefail

binary=$(realpath "$1")
output_path=$(realpath "$3")
source_directory=$(dirname "$output_path")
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
