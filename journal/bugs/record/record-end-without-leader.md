# Readers took a majority of answering nodes for a confirmed end

**Found by** the `remainders` and `test-clients` testers, which are models. They are what [the first fix](record-end.md) left of D27, D30 and D31.

| Script in `clients/` | Symptom |
|---|---|
| `search_by_id_denies_call_of_leaderless_vat` | After a restart, no replica knew that the call was committed, and `record --id` denied it |
| `follower_counts_empty_disk_toward_majority` | A stale replica and a node with an empty disk told a follower that nothing was new |
| `record_end_precedes_answered_transaction` | An answered transaction that was still prepared got its turn after the end's cursor |
| `timeline_turns_stays_on_isolated_replica` | The command read an isolated replica, and ended there or followed it silently |

**Cause.** That a node answers says nothing about its replicas. Only a leader knows a timeline's end, and asking for each vat's leader was too slow
for readers of all vats.

**Fix.** Each node's turn counts name the timelines that it leads, their prepared attempts, and the version of its map, all from one instant.
So one request per node covers all vats (`client/src/record/survey.rs`, and `record.ts`).

- The end, and a search by id, wait until each vat's leader has finished the attempts that it first reported, and until its turns are committed.
- An idle follower needs each vat's leader. If a node is silent, a leader that the cluster confirms suffices, since its turns reach the other replicas.
- The most recent map among the replies decides which vats exist, and which nodes are asked next.
- `timeline turns` takes its end and its leader from the same functions as `vatline record`.

The first version of the command looked for the oldest turn before it waited for the leader. That turn could expire meanwhile, which failed a
test in 1 of 4 loaded runs. The order is now reversed, and a start that the user did not choose moves past a gap.

**Cost.** A count has one more number per led timeline. One vat without a leader, or one stuck prepared transaction, makes every search by id
without a target take 10 s and fail after its output. An idle Rust or HTTP follower takes 3 s to report an outage, so that an election is none.

**Tests.** `a_stale_replica_and_an_empty_disk_do_not_end_the_record`, `the_end_follows_an_answered_large_transaction`,
`a_replica_without_a_majority_does_not_end_a_search`, and the last two of `record-follower.test.ts`.

**Not reproduced.** The wrong answers from a seed's stale map were found by reading, and have no test. With one node cut off and a vat moved to three
new ones, all 32 searches by id found the call, before and after the fix. That node's HTTP follower got 503, since it reaches no peer either.
