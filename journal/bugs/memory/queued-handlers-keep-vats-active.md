# After the return of a lost vat, queued handlers kept the memory that they waited for

**Found by** an independent tester, a model. **Script:** `returned_vat_stops_cluster_with_stalled_handlers`.

**Symptom.** 32,000 vats had a message whose handler needed a lost vat. When its nodes returned, two or three of five nodes refused every call for minutes.

**Cause.** The returned nodes activated the vats, and each shipped its message again. No handler starts while the memory is exhausted. A vat with a queued handler
cannot become idle, and only a sleeping handler was evicted. So the active replicas and the handlers waited for each other.
Besides, each of the five hosts had its own reserves for repairs and retries, a quarter of the maximum each, and renewed them after 10 s while the vats waited for snapshots.
Every activation wakes all hosts, so 20,000 replicas were active where the maximum was 8,192. The eviction alone left the script failing.

**Fix.** While the memory is exhausted, a handler that has been queued for 1 s is evicted, and its sender is told that the channel is stalled. A sender
repeats no stalled shipment while its own memory is exhausted. The vats then become idle, and the bounded retries deliver their messages.
The reserves of repairs and retries are a 32nd of the maximum, and an activation counts in them for up to 60 s.

**Cost.** After such a shortage a message waits for its next shipment: up to 3 s, or a minute if thousands of channels are stalled. While requests keep more than the maximum active, fewer repairs and retries run at a time: 2,048 of each by default.
Each review of the queues has one further comparison.

**Tests.** `vats_whose_handlers_lack_memory_become_idle`, `repairs_and_retries_of_all_hosts_stay_near_the_maximum_after_a_return`.

**Regression.** The smaller and longer reserve also slowed the elections after `accept-rollback`, and `acceptance_loads_few_replicas_at_a_time_…` timed out. Repairs keep the earlier reserve while a reinstated timeline has not caught up.
