# Built from deploy/Dockerfile. It has no default, because no image is published.
image: ""
# Pod RELEASE-N reads the Secret RELEASE-N.
nodeCount: 3
# Pods are spread evenly over the values of this label.
topologyKey: topology.kubernetes.io/zone
storage:
  size: 20Gi
  className: ""
resources:
  requests: {cpu: "2", memory: 4Gi}
  limits: {memory: 4Gi}
# For example, a secretRef with the archive's AWS_* variables.
envFrom: []
