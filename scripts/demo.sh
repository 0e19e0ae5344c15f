#!/usr/bin/env bash
# Builds Vatline, starts a local cluster, runs a small Furlong load, kills the hot timeline's leader midway, prints the
# verified result and stops the cluster. Environment: BASE_PORT (the first port), TMPDIR (the data).
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly duration_seconds=10
cargo build --locked --release --package vatline
vatline=${CARGO_TARGET_DIR:-target}/release/vatline
work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
progress_log=$work_directory/progress.log
report=$work_directory/report.txt
plot=${CARGO_TARGET_DIR:-target}/demo.svg

# shellcheck disable=SC2317 # The EXIT trap calls it.
stop_demo() {
  # shellcheck disable=SC2046 # One argument per job.
  kill $(jobs -p) 2>/dev/null || true
  "$vatline" cluster stop || true
  rm -rf "$work_directory"
}
trap stop_demo EXIT
trap 'exit 1' INT TERM

# read_number NAME: prints each integer with the key NAME in the indented JSON on standard input.
read_number() {
  sed -n "s/^ *\"$1\": \([0-9][0-9]*\),\{0,1\}\$/\1/p"
}

"$vatline" cluster start --nodes 5 ${BASE_PORT:+--base-port "$BASE_PORT"}
touch "$progress_log"
"$vatline" bench furlong --scale 0.02 --rate 2000 --duration "$duration_seconds" --plot "$plot" \
  >"$report" 2>>"$progress_log" &
bench_pid=$!
tail -n +1 -f "$progress_log" >&2 &

until grep -q 'measuring for' "$progress_log"; do
  if ! kill -0 "$bench_pid" 2>/dev/null; then
    echo "error: the benchmark ended before its measurement: $(tail -n 1 "$progress_log")" >&2
    exit 1
  fi
  sleep 0.1
done
sleep $((duration_seconds / 2))

timeline=$(sed -n 's/^Hot timeline: //p' "$progress_log")
leader=$("$vatline" locate "$timeline" --json | read_number leader)
# cluster.json lists the nodes in order of id, from 1.
leader_pid=$(read_number pid <"$VATLINE_CLUSTER/cluster.json" | sed -n "${leader:?the hot timeline has no leader}p")
echo "Killing node $leader (pid $leader_pid), the leader of the hot timeline" >&2
kill -KILL "$leader_pid"

status=0
wait "$bench_pid" || status=$?
cat "$report"
exit "$status"
