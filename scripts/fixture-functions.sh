# shellcheck shell=bash
# Sourced by the generators of fixtures, which set `vatline` and `base_port`. It enters a temporary directory.

: "${vatline:?}" "${base_port:?}"
work_directory=$(mktemp -d)
cd "$work_directory" || exit
export VATLINE_CLUSTER=$work_directory/cluster
trap '"$vatline" cluster stop; rm -rf "$work_directory"' EXIT

# Arguments: node index, calls per second, target, method, references. It ends when the node does.
repeat_call() {
  local arguments
  arguments=$(printf "{\"\$ref\":\"%s\"}," "${@:5}")
  curl --silent --fail-early --rate "$2/s" --write-out '\n' "http://127.0.0.1:$((base_port + 2 * $1 + 1))/v1/call#[1-9999]" \
    --json "{\"ref\":\"$3\",\"method\":\"$4\",\"args\":[${arguments%,}]}" || true
}

wait_for_answers() {
  until (($(cat serials.* | wc -l) >= $1)); do sleep 0.05; done
}

print_highest_acknowledged_serial() {
  cat serials.* | sed -n 's/.*"result":\([0-9][0-9]*\).*/\1/p' | sort -n | tail -1
}

kill_cluster() {
  local pids
  mapfile -t pids < <(sed -n 's/.*"pid": \([0-9]*\).*/\1/p' cluster/cluster.json)
  kill -KILL "${pids[@]}"
  wait
  "$vatline" cluster stop
}
