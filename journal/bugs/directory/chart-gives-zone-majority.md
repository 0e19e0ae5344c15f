# The Helm chart gave one zone the majority of a vat

**Finder:** an independent tester, a model. **Script:** `replaced/zone_loss_stops_vats_of_chart`. The original emulated the former placement and read no chart. The replacement takes it from the rendered rules, and fails with the chart of 0.4.0.

**Symptom.** With six pods in three zones, the loss of one zone stopped 5 to 7 of 24 vats, although `status` tolerated one failure domain.

**Cause.** The cluster takes each pod for a failure domain, and the chart only spread the pods evenly. Three pods could also share two zones.

**Fix.** A required anti-affinity allows one pod in each zone, so a pod is a failure domain. The chart refuses a `nodeCount` above `domainCount`, and names the remedies.

**Cost.** A cluster that tolerates the loss of a zone has no more pods than zones. Others must set `topologyKey=kubernetes.io/hostname`.

**Rejected.** One StatefulSet for each zone. Their rollouts run concurrently and would stop three nodes at once, the names of pods and claims would change, and no command relabels the domain of an existing node.

**Test.** `scripts/check-chart.sh`. The scheduler of Kubernetes 1.34, with six hosts in three zones, gave three pods a zone each, left a fourth pending, and placed six with the hostname key.
