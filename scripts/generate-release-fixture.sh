#!/usr/bin/env bash
# Writes the files of a crashed one-node cluster, with a backup and an archive, for the test `compatibility`.
# Run it once for each release that changes a disk format, and keep the fixtures of earlier releases.
#
# Usage: scripts/generate-release-fixture.sh VATLINE_BINARY OUTPUT.tar.gz [BASE_PORT]
set -euo pipefail

vatline=$(realpath "$1")
output=$(realpath "$2")
application=$(realpath "$(dirname "$0")/../crates/cli/tests/end_to_end/ledger.ts")
work_directory=$(mktemp -d)
cd "$work_directory"
export VATLINE_CLUSTER=$work_directory/cluster
trap '"$vatline" cluster stop; rm -rf "$work_directory"' EXIT

wait_for_spool_file() {
  until compgen -G 'cluster/nodes/1/data/archive-spool/*.spool' >/dev/null; do sleep 0.05; done
}

"$vatline" cluster init --hosts 127.0.0.1 --base-port "${3:-7400}"
printf '[storage]\ncheckpoint_interval = "3s"\n[archive]\nlocation = "../../../fixture/archive"\n' >>cluster/nodes/1/node.toml
mkdir fixture
"$vatline" cluster start
# Releases up to 0.3.0 lack the command, and need none.
if "$vatline" help archive &>/dev/null; then "$vatline" archive init; fi
"$vatline" deploy "$application" >fixture/root.token
for name in owner receiver relay-a relay-b payer payee; do "$vatline" call root openAccount >"fixture/$name.token"; done
receiver=$(cat fixture/receiver.token)

# Objects, collections, a facet, a result, an abort, a dead letter and a distant timer.
"$vatline" call @fixture/owner.token transfer "$receiver" 5 --id committed
"$vatline" call @fixture/owner.token credit text --id aborted || true
"$vatline" call @fixture/owner.token storeDocuments 0 20 30
"$vatline" call @fixture/owner.token addReceiver "$receiver"
"$vatline" call @fixture/owner.token createViewer --id viewer >fixture/viewer.token
"$vatline" call @fixture/owner.token sendFailure "$receiver"
"$vatline" call @fixture/owner.token scheduleAmount "$receiver" 100 3000000000000
"$vatline" call @fixture/owner.token credit 0 --json | sed -n 's/.*"id": "\(.*\)".*/\1/p' >fixture/numbered.id

# The restart uploads the first turns. The next ones stay in the spool.
wait_for_spool_file
"$vatline" cluster stop
"$vatline" cluster start
# Releases up to 0.3.0 lack the command, and need none.
if "$vatline" help archive &>/dev/null; then "$vatline" archive init; fi
while compgen -G 'cluster/nodes/1/data/archive-spool/*.spool' >/dev/null; do sleep 0.05; done
"$vatline" call @fixture/owner.token scheduleAmount "$receiver" 20 10000
"$vatline" backup fixture/backup
wait_for_spool_file

# Only the log has these: a chain of messages in mid-flight, and a transaction whose decision is not yet logged.
pid=$(sed -n 's/.*"pid": \([0-9]*\).*/\1/p' cluster/cluster.json)
"$vatline" call @fixture/relay-a.token relay "$(cat fixture/relay-b.token)" 1000
"$vatline" call @fixture/payer.token transfer "$(cat fixture/payee.token)" 7
kill -KILL "$pid"
"$vatline" cluster stop

cp -r cluster/nodes/1/data cluster/cluster.key cluster/founding.toml fixture
tar -czf "$output" --owner=0 --group=0 -C fixture .
