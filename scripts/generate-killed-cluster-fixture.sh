#!/usr/bin/env bash
# Rotates every secret of a cluster of an earlier release, backs it up under load and kills it, for the test `killed_cluster`.
# It then has streams, attempts with holders, messages and timers in flight, and from 0.5.0 on two shards per node.
#
# Usage: scripts/generate-killed-cluster-fixture.sh VATLINE_BINARY RELEASE
set -euo pipefail

vatline=$(realpath "$1")
release=$2
# The test replaces these ports.
base_port=7400
fixture_directory=$(realpath "$(dirname "$0")/../crates/cli/tests/fixtures/killed_cluster")
node_count=9
pair_count=54
# shellcheck source=scripts/fixture-functions.sh
source "$(dirname "$0")/fixture-functions.sh"

backup_options=()
if [[ $release != 0.2.0 ]]; then
  export VATLINE_SHARDS=2
  backup_options=(--include-cluster-key)
fi
"$vatline" cluster start --nodes $node_count --base-port $base_port
"$vatline" deploy "$fixture_directory/app.ts"
mkdir fixture
cp cluster/root.token fixture/refused-tokens
"$vatline" rotate operator-credential
"$vatline" rotate certificates
"$vatline" rotate cluster-key
"$vatline" rotate cluster-key --finish
for _ in $(seq 0 $((2 * pair_count))); do "$vatline" call root openAccount; done >fixture/accounts
"$vatline" rotate token "$("$vatline" call root openAccount | tee -a fixture/refused-tokens)" >>fixture/accounts
"$vatline" call "$("$vatline" call root openAccount | tee -a fixture/refused-tokens)" resetAccess >>fixture/accounts

mapfile -t accounts <fixture/accounts
for index in $(seq 0 $((pair_count - 1))); do
  references=("${accounts[2 * index + 2]}")
  ((index % 3 == 0)) || references+=("${accounts[0]}")
  repeat_call $((index % node_count)) 1000 "${accounts[2 * index + 1]}" buy "${references[@]}" >"serials.$index" &
done
wait_for_answers 200
print_highest_acknowledged_serial >fixture/backup.serial
"$vatline" backup fixture/backup "${backup_options[@]}"
wait_for_answers $(($(cat serials.* | wc -l) + 200))
kill_cluster
print_highest_acknowledged_serial >fixture/data.serial
cp -r cluster fixture
rm fixture/cluster/cluster.json fixture/cluster/nodes/*/node.log
XZ_OPT=-9 tar -cJf "$fixture_directory/release-$release.tar.xz" --owner=0 --group=0 -C fixture .
