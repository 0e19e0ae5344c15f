# Saturated nodes were degraded for cut links that were only slow

A lead of a tester, a model. It has no script.

**Symptom.** On 600 saturated nodes, up to 174 were degraded, mostly for `cut_links`, with no link cut.

**Cause.** A link counted as cut after two answers on its detour, 200 ms apart, however slow the detour itself was. Answers were not
matched with checks, so two that had waited in one queue sufficed. Three such links degrade a node at once. The exemption for stalls
applies only to a node that is busier than its peers, which none is when all are saturated.

**Fix.** A check carries its time. A link is cut only if a check is answered that was sent 16 round trips of the detour, and at least 200 ms,
after the first answer. Messages take the detour from the start, as before, and on an idle network nothing changes.

**Limit.** No timeout tells a cut link from one that is arbitrarily slower than its detour. The run on 600 nodes has not been repeated.

**Test.** `link_between_saturated_nodes_does_not_count_as_cut` in `crates/transaction/src/relay/detours.rs`. Before the change, a link with a round trip of
600 ms counted as cut beside a detour of 50 ms, and so did one of 3 s beside 300 ms.
