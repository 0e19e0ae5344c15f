# After the return of a lost vat, queued handlers kept the memory that they waited for

**Found by** an independent tester, a model. **Script:** `open/recent/returned_vat_stops_cluster_with_stalled_handlers`.

**Symptom.** 32,000 vats had a message whose handler needed a lost vat. When its nodes returned, two or three of five nodes refused every call for minutes.

**Cause.** The returned nodes activated the vats, and each shipped its message again. No handler starts while the memory is exhausted. A vat with a queued handler
cannot become idle, and only a sleeping handler was evicted. So the active replicas and the handlers waited for each other.

**Fix.** While the memory is exhausted, a handler that has been queued for 1 s is evicted, and its sender is told that the channel is stalled. A sender
repeats no stalled shipment while its own memory is exhausted. The vats then become idle, and the bounded retries deliver their messages.

**Cost.** After such a shortage a message waits for its next shipment: up to 3 s, or a minute if thousands of channels are stalled. Each review of the queues has one further comparison.

**Test.** `vats_whose_handlers_lack_memory_become_idle`.
