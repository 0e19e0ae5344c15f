# Built from deploy/Dockerfile. It has no default, because no image is published.
image: ""
# Pod RELEASE-N reads the Secret RELEASE-N.
nodeCount: 3
# No two pods run on hosts with the same value of this label.
topologyKey: topology.kubernetes.io/zone
# The number of its values, which limits nodeCount. It is ignored for kubernetes.io/hostname.
domainCount: 3
storage:
  size: 20Gi
  # For /var/lib/vatline/config, which needs under 1 MiB.
  witnessSize: 1Gi
  className: ""
resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}
# For example, a secretRef with the archive's AWS_* variables.
envFrom: []
