# `status` tolerated a failure despite a cut link

**Found by** an independent tester, a model. Script: `open/partitions/status_tolerates_failure_despite_cut_link`.

**Symptom.** With the link between two of three nodes cut, `status` showed no problem and tolerated one failure. Stopping the third node ended every majority.

**Cause.** A replica counted if it reached any majority, whichever nodes formed that.

**Fix.** A set of failures is tolerated only if one remaining replica reaches a majority. The nodes' suspicions give the cut links, which `status` and the console list. The metric of tolerated failures still comes from the map, which has no links; the alert `VatlineLinkCut` covers those.

**Test.** `a_cut_link_is_named_and_counts_against_the_tolerated_failures`.
