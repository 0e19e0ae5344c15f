# A timeout of a few milliseconds blamed a healthy timeline

Known from [the fault tests](../../decisions/testing/fault-tests.md). It has no script: a tester's 400 calls did not show it.

**Symptom.** A call whose timeout expired before the client had a connection was refused with "has no reachable leader".

**Cause.** The TypeScript client took every expiry without an outstanding copy for an outage. The Rust client's `Delivery::run` already returns a timeout there.

**Fix.** An expiry is a refusal only after a failed search for the leader, or after a node's refusal. Otherwise it is a `TimeoutError`.

**Test.** "a timeout that expires before the first connection does not blame the timeline" in `packages/vatline/test/routing.test.ts` failed before the change.
