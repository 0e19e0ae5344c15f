#!/usr/bin/env bash
# Runs `bench furlong` on a local cluster in its own network namespace, with packet loss and then with UDP blocked.
# It needs root, nftables and Python 3.
#
# Usage: [MTU=1500] [CLUSTER_SIZE=9] [RATE=1000] scripts/measure-loss.sh VATLINE_BINARY
set -euo pipefail

if [[ -z ${IS_IN_NAMESPACE:-} ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
vatline=$(realpath "$1")
work_directory=$(mktemp -d)
export VATLINE_CLUSTER=$work_directory/cluster
trap '"$vatline" cluster stop >/dev/null 2>&1; rm -rf "$work_directory"' EXIT

# Without segmentation offload, each TCP segment is a packet that can be lost.
ip link set lo up mtu "${MTU:-1500}" gso_max_segs 1
nft 'add table inet loss; add chain inet loss input { type filter hook input priority 0; }'
"$vatline" cluster start --nodes "${CLUSTER_SIZE:-9}" >/dev/null 2>&1

run_bench() {
  "$vatline" bench furlong --scale 0.01 --rate "${RATE:-1000}" --warmup 0 --duration "$1" --json 2>/dev/null
}

count_packets() {
  awk '$1 == "lo:" { print $3 }' /proc/net/dev
}

run_trial() {
  nft "flush chain inet loss input; add rule inet loss input $2"
  local packet_count report
  packet_count=$(count_packets)
  report=$(run_bench 10)
  python3 -c '
import json, sys
report = json.load(sys.stdin)
latencies = ["{}={p50}/{p99}".format(kind, **report["latency_ms"][kind]) for kind in ("single", "purchase")]
packets = int(sys.argv[2]) / (10 * report["committed_per_second"])
print(sys.argv[1], *latencies, f"packets_per_transaction={packets:.1f}", "violation_count={violation_count}".format(**report))
' "$1" $(($(count_packets) - packet_count)) <<<"$report"
}

run_bench 2 >/dev/null
run_trial clean accept
run_trial loss=0.1% 'numgen random mod 1000 < 1 drop'
run_trial loss=1% 'numgen random mod 1000 < 10 drop'
run_trial udp-blocked 'meta l4proto udp drop'
