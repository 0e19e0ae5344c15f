#!/usr/bin/env bash
# Writes a backup with the binary of a release, for crates/cli/tests/end_to_end/backup/release_backups.rs.
# Usage: scripts/generate-backup-fixture.sh BINARY RELEASE [BASE_PORT]
set -euo pipefail
vatline=$(realpath "$1")
fixtures=$(realpath "$(dirname "$0")/../crates/cli/tests/fixtures/backups")
directory=$(mktemp -d)
export VATLINE_CLUSTER=$directory/cluster
trap '"$vatline" cluster stop; rm -rf "$directory"' EXIT
cd "$directory"

"$vatline" cluster start --nodes 1 --base-port "${3:-7400}"
cp "$fixtures/app.ts" .
"$vatline" deploy app.ts

# A token with a revision and a salt. Release 0.1.0 has neither.
if [[ $2 != 0.1.0 ]]; then
  "$vatline" rotate token root --revoke-stored >/dev/null
  "$vatline" rotate token root >/dev/null
fi
cp cluster/root.token .

# A facet, a stored result, and a timer of the root to itself that is still pending.
"$vatline" call root createViewer --id viewer >viewer.token
"$vatline" call root scheduleRenewal 60000
"$vatline" backup backup
[[ $("$vatline" query root getRenewalCount) == 0 ]]
tar -czf "$fixtures/release-$2.tar.gz" backup root.token viewer.token
