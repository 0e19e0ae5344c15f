# The loads' partitions dropped no packet between nodes

**Found by** an independent tester, a model, whose partition changed nothing.

**Symptom.** `history_load`, `stream_load`, `message_load` and `idle_load` passed with partitions that cut only clients off.

**Cause.** The harness filtered the bridge's `forward` hook at priority 0. With `br_netfilter`, that module takes IP packets at priority -1, and resumes the hook after priority 0.

**Fix.** The filter has priority -200. Each change of the rules now sends a probe between two of the nodes, and fails unless the rules have counted it. A pause waits until the process has stopped.
The harness can also start release 0.1.0 again. The entries that cite the earlier runs have a correction. `vatline-faults` cuts links with proxies, and the simulator has its own network, so neither was affected.

**Test.** `reproductions/harness_cuts_links.py`, which CI runs. With priority 0 it fails.
