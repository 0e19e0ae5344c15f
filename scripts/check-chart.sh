#!/bin/sh
# Lints the Helm chart, and checks the rendered volumes and placement rules. It needs `helm`.
set -eu
cd "$(dirname "$0")/.."

render_chart() {
  helm template db deploy/chart --set image=vatline "$@" 2>&1
}

# Fails unless the chart's output for the options after $1 contains $1, in which one space stands for any whitespace.
assert_output() {
  expected="$1"
  shift
  render_chart "$@" | tr -s ' \n' ' ' | grep -qF -- "$expected" || {
    echo "the chart's output for options='$*' lacks expected='$expected'" >&2
    exit 1
  }
}

helm lint --strict deploy/chart --set image=vatline
assert_output '{name: data, mountPath: /var/lib/vatline} - {name: witness, mountPath: /var/lib/vatline/config}'
assert_output '- metadata: name: data spec:'
assert_output '- metadata: name: witness spec:'
assert_output 'copy-config, /data/config, /witness]'
assert_output 'name: VATLINE_MAX_CORES valueFrom: {resourceFieldRef: {resource: requests.cpu}}'
anti_affinity='podAntiAffinity: requiredDuringSchedulingIgnoredDuringExecution: - topologyKey:'
assert_output "$anti_affinity topology.kubernetes.io/zone"
assert_output 'nodeCount=4 exceeds domainCount=3' --set nodeCount=4
assert_output 'replicas: 5' --set nodeCount=5,domainCount=5
assert_output "$anti_affinity kubernetes.io/hostname" --set nodeCount=6,topologyKey=kubernetes.io/hostname
