#!/usr/bin/env bash
# Runs `bench furlong` on a local cluster, and meanwhile a dry run and then a backfill of a migration of all rights.
# Prints their durations, and the purchase p99 before and during each. It needs Python 3.
#
# Usage: [CLUSTER_SIZE=9] [SCALE=1] [RATE=20000] [BASELINE_SECONDS=30] [DURATION_SECONDS=240] [INTERVAL_MS=2000] \
#   [BASE_PORT=7400] [TMPDIR=...] scripts/measure-backfill.sh VATLINE_BINARY
set -euo pipefail

vatline=$(realpath "$1")
work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
progress_log=$work_directory/progress.log

stop_measurement() {
  # shellcheck disable=SC2046 # One argument per job.
  kill $(jobs -p) 2>/dev/null || true
  "$vatline" cluster stop >/dev/null 2>&1 || true
  rm -rf "$work_directory"
}
trap stop_measurement EXIT
trap 'exit 1' INT TERM

# record_phase NAME COMMAND...: runs COMMAND, and appends its start and end to the list of phases.
record_phase() {
  local start_ms
  start_ms=$(date +%s%3N)
  "${@:2}" >&2
  echo "$1 $start_ms $(date +%s%3N)" >>"$work_directory/phases"
}

run_backfill() {
  "$vatline" deploy --check-limit 0 "$work_directory/furlong/app.ts"
  until [[ $("$vatline" migration status --json) == *'"state": "stable"'* ]]; do
    kill -0 "$bench_pid"
    sleep 0.5
  done
}

cp -RL "$(dirname "${BASH_SOURCE[0]}")/../examples/furlong" "$work_directory/furlong"
sed -i '/^export class Right /a\
  listPrice = 0;\
  static migrations = { 2() { this.listPrice = this.price; } };' "$work_directory/furlong/right.ts"

"$vatline" cluster start --nodes "${CLUSTER_SIZE:-9}" --base-port "${BASE_PORT:-7400}" >&2
touch "$progress_log"
"$vatline" bench furlong --scale "${SCALE:-1}" --rate "${RATE:-20000}" --duration "${DURATION_SECONDS:-240}" \
  --interval-ms "${INTERVAL_MS:-2000}" --json >"$work_directory/report.json" 2>>"$progress_log" &
bench_pid=$!
tail -n +1 -f "$progress_log" >&2 &
until grep -q 'measuring for' "$progress_log"; do
  kill -0 "$bench_pid"
  sleep 0.1
done

record_phase baseline sleep "${BASELINE_SECONDS:-30}"
record_phase dry_run "$vatline" deploy --check "$work_directory/furlong/app.ts"
record_phase backfill run_backfill
wait "$bench_pid"

python3 - "$work_directory" "${INTERVAL_MS:-2000}" <<'PYTHON'
import json, pathlib, statistics, sys

work_directory, interval_ms = pathlib.Path(sys.argv[1]), int(sys.argv[2])
report = json.loads((work_directory / "report.json").read_text())
print("committed_per_second={committed_per_second} violation_count={violation_count}".format(**report))
for name, *times in map(str.split, (work_directory / "phases").read_text().splitlines()):
    start_ms, end_ms = (int(time) - report["start_unix_ms"] for time in times)
    # The verification after the load reads, and thereby upgrades, every right.
    if end_ms > report["timeline"][-1]["offset_ms"]:
        sys.exit(f"error: phase={name} outlasted the load; raise DURATION_SECONDS")
    intervals = [interval for interval in report["timeline"] if start_ms <= interval["offset_ms"] <= end_ms - interval_ms]
    p99s = [interval["purchase"]["p99"] for interval in intervals]
    if not p99s:
        sys.exit(f"error: phase={name} contains no whole interval; lower INTERVAL_MS")
    print(
        f"{name}: seconds={(end_ms - start_ms) / 1000:.1f} interval_count={len(p99s)}",
        f"median_purchase_p99_ms={statistics.median(p99s):.1f} max_purchase_p99_ms={max(p99s):.1f}",
    )
PYTHON
