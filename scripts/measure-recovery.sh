#!/usr/bin/env bash
# Measures the archive on a local cluster under `bench furlong`: the nodes' CPU time per transaction without and with it, in
# alternating rounds; the time that is lost when all nodes are killed under load; and the duration of the recovery.
# LOCATION can be an unused s3://BUCKET/PREFIX. It needs jq.
#
# Usage: [CLUSTER_SIZE=3] [SCALE=1] [RATE=20000] [ROUNDS=3] [ROUND_SECONDS=20] [DURATION_SECONDS=120] [LOCATION=...] \
#   [BASE_PORT=7400] [TMPDIR=...] scripts/measure-recovery.sh VATLINE_BINARY
set -euo pipefail

vatline=$(realpath "$1")
work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
location=${LOCATION:-$work_directory}
cluster_size=${CLUSTER_SIZE:-3}
bench=("$vatline" bench furlong --scale "${SCALE:-1}" --rate "${RATE:-20000}" --json)

stop_measurement() {
  # shellcheck disable=SC2046 # One argument per job.
  kill $(jobs -p) 2>/dev/null || true
  "$vatline" cluster stop >/dev/null 2>&1 || true
  rm -rf "$work_directory"
}
trap stop_measurement EXIT
trap 'exit 1' INT TERM

# create_cluster [ARCHIVE_NAME]: replaces the cluster. Without a name, it has no archive.
create_cluster() {
  [[ ! -e $VATLINE_CLUSTER ]] || "$vatline" cluster stop
  rm -rf "$VATLINE_CLUSTER"
  "$vatline" cluster start --nodes "$cluster_size" --base-port "${BASE_PORT:-7400}"
  [[ $# == 1 ]] || return 0
  "$vatline" cluster stop
  printf '\n[archive]\nlocation = "%s"\n' "$location/$1" | tee -a "$VATLINE_CLUSTER"/nodes/*/node.toml
  mkdir "$work_directory/$1"
  "$vatline" cluster start
  "$vatline" archive init
} >&2

# measure_cpu LABEL
measure_cpu() {
  "${bench[@]}" --duration "${ROUND_SECONDS:-20}" |
    jq -c --arg name "$1" '{$name, committed_per_second, violation_count, purchase_p99_ms: .latency_ms.purchase.p99} + (.server | with_entries(select(.key | test("cpu"))))'
}

count_commits() {
  "$vatline" status --json | jq '[.nodes[].transactions | .single_timeline_commits_total + .cross_timeline_commits_total] | add'
}

for round in $(seq "${ROUNDS:-3}"); do
  create_cluster
  measure_cpu without_archive
  create_cluster "round-$round"
  measure_cpu with_archive
done

create_cluster archive
"${bench[@]}" --duration 1 >/dev/null
"$vatline" backup "$location/backup" >&2
backup_commit_count=$(count_commits)
"${bench[@]}" --duration $((${DURATION_SECONDS:-120} + 60)) >/dev/null 2>"$work_directory/progress.log" &
bench_pid=$!
until grep -qs 'measuring for' "$work_directory/progress.log"; do
  kill -0 "$bench_pid"
  sleep 0.1
done
sleep "${DURATION_SECONDS:-120}"
echo "commit_count=$(($(count_commits) - backup_commit_count))"
mapfile -t process_ids < <(jq '.nodes[].pid' "$VATLINE_CLUSTER/cluster.json")
kill -0 "$bench_pid"
date -u +'kill_time=%FT%T.%3NZ'
kill -KILL "${process_ids[@]}" "$bench_pid"
rm -rf "$VATLINE_CLUSTER"/nodes/*/data

seq -f '127.0.0.%g' "$cluster_size" >"$work_directory/hosts.txt"
time "$vatline" restore "$location/backup" --archive "$location/archive" --until latest --json \
  --cluster "$work_directory/restored" --hosts-file "$work_directory/hosts.txt" --cluster-key "$VATLINE_CLUSTER/cluster.key"
