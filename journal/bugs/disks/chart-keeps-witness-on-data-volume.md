# With the Helm chart, the restore of one volume snapshot lost commits

**Finder:** an independent tester, a model. **Script:** `open/upgrade/chart_volume_snapshot_loses_commits`.

**Symptom.** A pod returned to a snapshot and formed a majority with a pod that had been down. The third then discarded 20 acknowledged calls.

**Cause.** The log's witness was on the data volume, so it went back with the log.

**Fix.** Each pod has a second claim, at `/var/lib/vatline/config`. That mount hides the rotated secrets, the witness and the spent permit of an existing installation, so an init container copies them once.

**Cost.** A second volume. The claims of a StatefulSet are immutable, so the upgrade from 0.4.0 replaces it. A restore of both volumes still passes every local check, as on any machine.

**Rejected.** A second `VOLUME` in the image: an anonymous volume would hide the secrets of existing containers.

**Tests.** `scripts/check-chart.sh`, and `the_chart_copies_the_configuration_of_a_single_volume_once`. The documented upgrade ran once on a Kubernetes 1.34 control plane without kubelets, which refused a plain `helm upgrade`.
