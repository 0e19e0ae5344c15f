#!/usr/bin/env bash
# Kills a loaded cluster of release 0.1.0 and later backs it up, for the test `undecided`. With 24 nodes and a hot object,
# that release has independent attempts, linked members and batches with amendments in flight.
#
# Usage: scripts/generate-undecided-fixture.sh VATLINE_0_1_0_BINARY [BASE_PORT]
set -euo pipefail

vatline=$(realpath "$1")
base_port=${2:-7400}
fixture_directory=$(realpath "$(dirname "$0")/../crates/cli/tests/fixtures/undecided")
node_count=24
# shellcheck source=scripts/fixture-functions.sh
source "$(dirname "$0")/fixture-functions.sh"

start_load() {
  local accounts index buyer seller
  mapfile -t accounts <fixture/accounts
  for index in $(seq 0 $((node_count - 1))); do
    buyer=${accounts[2 * index + 1]} seller=${accounts[2 * index + 2]}
    repeat_call "$index" 15 "$buyer" buy "${accounts[0]}" "$seller" >"serials.$index" &
    repeat_call "$index" 15 "$seller" buy "${accounts[0]}" "$buyer" >"serials.reverse.$index" &
    repeat_call "$index" 4 "$buyer" pay "$seller" >/dev/null &
  done
  wait_for_answers 300
}

"$vatline" cluster start --nodes $node_count --base-port "$base_port"
"$vatline" deploy "$fixture_directory/app.ts"
mkdir fixture
for _ in $(seq 0 $((2 * node_count))); do "$vatline" call root openAccount; done >fixture/accounts

start_load
kill_cluster
print_highest_acknowledged_serial >fixture/data.serial
for node in $(seq $node_count); do cp -r "cluster/nodes/$node/data" "fixture/data-$node"; done
cp cluster/cluster.key cluster/founding.toml fixture

"$vatline" cluster start
sleep 15
start_load
print_highest_acknowledged_serial >fixture/backup.serial
"$vatline" backup fixture/backup
kill_cluster
XZ_OPT=-9 tar -cJf "$fixture_directory/release-0.1.0.tar.xz" --owner=0 --group=0 -C fixture .
