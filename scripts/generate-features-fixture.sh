#!/usr/bin/env bash
# Kills a node of an earlier release with two shards, for the test `stored_features`. It then has idle vats, an index, a running job, a
# pending timer, and tasks: one leased, one ready, and with 0.4.0 one whose input no claim can return. Its backup precedes all
# of those, and its archive has them.
#
# Usage: scripts/generate-features-fixture.sh VATLINE_BINARY RELEASE BASE_PORT
set -euo pipefail

vatline=$(realpath "$1")
release=$2
base_port=$3
fixture_directory=$(realpath "$(dirname "$0")/../crates/cli/tests/fixtures/features")
# shellcheck source=scripts/fixture-functions.sh
source "$(dirname "$0")/fixture-functions.sh"

mkdir fixture
"$vatline" cluster init --hosts 127.0.0.1 --base-port "$base_port"
sed -i "1i shard_count = 2\nreplication.max_active_replica_count = 0\narchive.location = '$PWD/fixture/archive'\narchive.upload_interval = '100ms'" cluster/nodes/1/node.toml
"$vatline" cluster start
"$vatline" archive init
"$vatline" deploy "$fixture_directory/app.ts"
backup_options=()
[[ $release == 0.4.0 ]] || backup_options=(--include-cluster-key)
"$vatline" backup fixture/backup "${backup_options[@]}"
"$vatline" call root createItems
queue=$("$vatline" call root enqueueTasks '["1"]')
sleep 1
"$vatline" call "$queue" claimTasks 1 30000
if [[ $release == 0.4.0 ]]; then
  "$vatline" call root enqueueTasks "['2', '$(printf '[%.0s' {1..98})$(printf ']%.0s' {1..98})']"
else
  "$vatline" call root enqueueTasks '["2"]'
fi
until curl --silent "http://127.0.0.1:$((base_port + 1))/metrics" | grep -E '^vatline_replication_idle_replica_count [0-9]{2}'; do sleep 1; done
"$vatline" call root startWork
sleep 3
"$vatline" call root getState --json | tr -d ' \n' | grep '"status":"running"'
kill_cluster
cp -r cluster/nodes/1/data cluster/cluster.key cluster/founding.toml cluster/root.token fixture
XZ_OPT=-9 tar -cJf "$fixture_directory/release-$release.tar.xz" --owner=0 --group=0 -C fixture .
