# A timeline's page named another cause on each load

**Symptom.** The browser test "lost nodes and timelines are reported" timed out once. With two of three nodes killed, it waited for
`no answer.*follower.*has reached no timeline's majority`.

**Wrong guess.** The pattern assumes that the survivor is not the first replica. That is a defect, but four new clusters all had the order 2, 3, 1.

**Cause.** A read of the record asks every node, and reported the failure that arrived last. The survivor's refusal, which names the remedy, raced with
`Connection refused` from the dead nodes. One of 8 requests with `curl` got the latter. Each load also took 9.7 s, of which 5 s were a wait for a leader
that the page had just found missing. So the test saw at most three loads in its 30 s.

**Fix.** The error is that of the lowest node that is connected, or else of the lowest node. The page waits for no leader that it knows to be absent.
The test now expects each of the three rows by its node, which is stricter and holds in any order.
