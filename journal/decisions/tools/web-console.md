# The web console

**Problem.** An operator needs to see 600 nodes and 12,000 timelines from any node, without the console loading the
cluster, leaking tokens, or making `cargo install` depend on Node.js.

**Front end.** A framework needs a bundler, so either Node.js at install time or a committed bundle that can drift from
its source. Neither was built. The console is JavaScript with JSDoc types, checked by `tsc --strict` and embedded as
written. Replacing the page on each refresh would lose selections, focus and half-typed filters, so `dom.js` patches the
DOM instead. It has no way to set markup, and Trusted Types enforce that.

**Authentication.** A cookie needs sessions and a defense against cross-site requests, and cookies ignore ports, so
every other service on `127.0.0.1` would receive it. A header from `sessionStorage` needs neither. The price is one
sign-in per tab and node.

**Sampling.** If each browser asked for the status, each viewer would cost one survey of all nodes. Sampling always, on
every node, would be quadratic. So the serving node samples only while somebody watches, at an interval that grows with
the node count. The charts start empty, which is the price. The status survey has no latency histogram, so a sample also
fetches each node's report. A node times at most one request per millisecond, and adding the histograms as they are
would underweight exactly the busiest node, so each is weighted by its request rate.

**Collections.** The existing inspection gave only a collection's size. But roots keep their references in a
`PersistentMap`, so the links ended at the first page. Inspection now reads a page of entries from any key.

**What the screenshots changed.** They came from nine nodes under the Furlong load with one killed, and from a synthetic
overview of 600 nodes and 12,000 timelines; the console has not run against 600 real nodes.

| First version | Change |
|---|---|
| One row per prepared participant: one batch of 23 timelines filled the screen | One row per attempt, unavailable timelines first |
| Three unavailable timelines among 12,000 were 2-pixel dots | They are outlined, and listed in a banner |
| "1 node unreachable: 7. 505 timelines" read as a decimal number | "Node 7 is unreachable." |
| Nine small squares in an empty card | Up to 30 nodes are tiles with their commit rate |
