#!/usr/bin/env bash
# Usage: scripts/compare-postgres.sh PEERS_DIRECTORY [OUTPUT_DIRECTORY]
#
# Measures the highest Furlong rate with a p99 of at most 100 ms, for PostgreSQL and for Vatline, alternately,
# on the same cores and disk. PEERS_DIRECTORY holds the peer benchmarks, with run_postgres.sh; it is only read.
# initdb, postgres, pg_isready, taskset and jq must be on PATH. It measures the profile-guided build of build-release.sh and
# the ordinary one, unless BINARIES lists builds of `vatline`.
#
# Environment, with defaults: SERVER_CORES=16-27, GENERATOR_CORES=28-31, ROUNDS="1 2 3" (also the seeds),
# SHARD_COUNTS="1 3" for PostgreSQL, NODE_COUNTS="9 3" for Vatline, DURATION_SECONDS=8, START_RATE=25000, CATALOG=plain,
# BASE_PORT, and TMPDIR for the file system under test. An empty SHARD_COUNTS omits PostgreSQL.
set -euo pipefail

if (($# < 1 || $# > 2)) || [[ ! -f $1/run_postgres.sh ]]; then
  echo "usage: $0 PEERS_DIRECTORY [OUTPUT_DIRECTORY], where PEERS_DIRECTORY contains run_postgres.sh" >&2
  exit 2
fi
for program in initdb postgres pg_isready taskset jq; do
  command -v "$program" >/dev/null || { echo "error: $program is not on PATH" >&2 && exit 2; }
done

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
target_directory=${CARGO_TARGET_DIR:-$repository/target}
output_directory=${2:-$target_directory/compare-postgres}
duration_seconds=${DURATION_SECONDS:-8}
export SERVER_CORES=${SERVER_CORES:-16-27} GENERATOR_CORES=${GENERATOR_CORES:-28-31}

work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
stop_cluster() {
  if [[ -d $VATLINE_CLUSTER ]]; then "$vatline" cluster stop >&2; fi
  rm -rf "$VATLINE_CLUSTER"
}
trap 'stop_cluster; rm -rf "$work_directory"' EXIT
trap 'exit 1' INT TERM

mkdir -p "$output_directory"
cp -R "$1" "$work_directory/peers"
chmod -R u+w "$work_directory/peers"
if [[ -z ${BINARIES:-} ]]; then
  guided_binary=$("$repository/scripts/build-release.sh")
  cargo build --locked --release --package vatline --manifest-path "$repository/Cargo.toml"
  cp "$guided_binary" "$work_directory/profile-guided"
  cp "$target_directory/release/vatline" "$work_directory/ordinary"
  BINARIES="$work_directory/profile-guided $work_directory/ordinary"
fi

# measure_postgres ROUND: prints the best rate of all variants. A closed-loop run counts as sustained, which favors
# PostgreSQL: its latency omits the wait for a free worker.
measure_postgres() {
  local shard_count batch_connections logs=()
  local closed_loop="--seconds $duration_seconds --rate 0" striped="--purchase-pool-size 128 --catalog-stripes 32"
  for shard_count in ${SHARD_COUNTS-1 3}; do
    batch_connections=$((shard_count == 1 ? 4 : 1))
    logs+=("$output_directory/postgres-$shard_count-shards-round-$1.log")
    SHARD_COUNT=$shard_count CARGO_TARGET_DIR=$target_directory/peers "$work_directory/peers/run_postgres.sh" \
      "$closed_loop $striped --workers 1024,2048,3072,4096 --batch-connections $batch_connections" \
      "$closed_loop $striped --workers 2048,3072 --batch-connections $((2 * batch_connections))" \
      "$closed_loop --workers 256 --batch-connections 1 --purchase-pool-size 16" | tee "${logs[-1]}" >&2
  done
  # Each run prints txn_per_s=RATE, single_ms=P50/P99 and purchase_ms=P50/P99.
  awk '$1 == "closed" {
    for (field = 2; field <= NF; field++) { count = split($field, parts, /[=\/]/); values[parts[1]] = parts[count] + 0 }
    if (values["single_ms"] <= 100 && values["purchase_ms"] <= 100 && values["txn_per_s"] > best) best = values["txn_per_s"]
  } END { print best + 0 }' /dev/null "${logs[@]}"
}

# measure_vatline ROUND NODE_COUNT: prints the highest sustained rate of a new cluster of $vatline, and its CPU time per transaction.
measure_vatline() {
  local report=$output_directory/${vatline##*/}-$2-nodes-round-$1.json
  taskset -c "$SERVER_CORES" "$vatline" cluster start --nodes "$2" ${BASE_PORT:+--base-port "$BASE_PORT"} >&2
  taskset -c "$GENERATOR_CORES" "$vatline" bench furlong --peer-mix --find-max --catalog "${CATALOG:-plain}" \
    --rate "${START_RATE:-25000}" --duration "$duration_seconds" --seed "$1" --plot "${report%.json}.svg" --json >"$report"
  stop_cluster
  jq --raw-output '[([0, (.trials[] | select(.is_sustained) | .committed_per_second)] | max), .server.cpu_us_per_transaction]
    | map(round) | join(" ")' "$report"
}

shopt -s inherit_errexit
summary=$output_directory/summary.txt
printf '%-6s %-16s %5s %14s %11s %6s %7s\n' round binary nodes postgresql/s vatline/s ratio cpu_us >"$summary"
for round in ${ROUNDS:-1 2 3}; do
  postgres_rate=$(measure_postgres "$round")
  for vatline in $BINARIES; do
    for node_count in ${NODE_COUNTS:-9 3}; do
      measure_vatline "$round" "$node_count" |
        awk -v round="$round" -v name="${vatline##*/}" -v nodes="$node_count" -v postgres="$postgres_rate" '{
          printf "%-6d %-16s %5d %14d %11d %6s %7d\n", round, name, nodes, postgres, $1, postgres ? sprintf("%.2f", $1 / postgres) : "-", $2
        }' >>"$summary"
    done
  done
done
cat "$summary"
echo "Reports and logs: $output_directory" >&2
