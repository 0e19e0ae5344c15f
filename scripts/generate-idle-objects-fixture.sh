#!/usr/bin/env bash
# Usage: scripts/generate-idle-objects-fixture.sh VATLINE_BINARY RELEASE_0_3_0_BINARY BASE_PORT OUTPUT.tar.xz
#
# Writes a data directory and a backup whose objects are up to three deploys behind, for the test `idle_objects`. One
# timer is pending for a century, and one is overdue when they open. `expected.json` is what release 0.3.0 reads then.
set -euo pipefail

vatline=$(realpath "$1")
reference_binary=$(realpath "$2")
base_port=$3
output_path=$(realpath "$4")
template_path=$(realpath "$(dirname "$0")/../crates/cli/tests/fixtures/idle_objects/app.ts.in")
# shellcheck source=scripts/fixture-functions.sh
source "$(dirname "$0")/fixture-functions.sh"

mkdir fixture
for deploy in 1 2 3 4 5; do
  sed -E "s| // deploys [0-9]*${deploy}[0-9]*$||; \|// deploys [0-9]+$|d" "$template_path" >"fixture/deploy-$deploy.ts"
done
"$vatline" cluster start --nodes 1 --base-port "$base_port"
for deploy in 1 2 3 4; do
  "$vatline" deploy "fixture/deploy-$deploy.ts"
  "$vatline" call root addItems
done
"$vatline" call root schedulePayments 20000 >fixture/payee.token
"$vatline" backup fixture/backup
"$vatline" cluster stop
cp -r cluster/nodes/1/data cluster/cluster.key cluster/founding.toml cluster/root.token fixture

vatline=$reference_binary
"$vatline" cluster start
until [[ $("$vatline" query @fixture/payee.token read) == *1000* ]]; do sleep 1; done
"$vatline" call root read >fixture/expected.json
tar -cJf "$output_path" --owner=0 --group=0 -C fixture .
