# Three bugs of idle vats

All were found by reading [the design](../../decisions/replication/idle-vats.md). Each was reproduced by a test before its fix. Only the chosen options were built, and none was measured at scale.

## A discarded cursor was accepted

A follower of all vats compared only the number of turns of an idle vat. After a rollback and exactly as many new turns, it got status 200 and no turn.

| Option | Verdict |
|---|---|
| Activate every vat for a cursor's first use | Each HTTP request is a first use |
| Report each idle vat's last epoch | 16 MB in each reply with 2 million vats |
| Report the XOR of the last epochs for each number of turns | Chosen. It adds 8 bytes to each idle replica |

A vat counts as read only if a majority has it in a group whose turn count and checksum equal the cursor's. Otherwise it is activated, and its leader
decides. A differing checksum alone refuses nothing, because the node could be the one with the abandoned history. It also does not name the vat, so the follower
activates a random page of the group. With very many vats it can get `timeline_unavailable` several times before the refusal.

## A refused deploy kept blocking its classes

The refusal removed the retirement rows only of vats with a leader. Each later activation of another vat retired the classes on its node for 60 s.

Activating every searched vat for the removal takes minutes and does not survive the deploying node. Ending each inherited retirement at once costs a
directory write for each activation, and each such write makes other deploys repeat their search.

Now the refusal advances the search epoch, and the unused upper half of a row's cell has the epoch that ends it. A node that meets such a row asks the directory
once, which blocks the class for that round trip, and ignores the later ones. A concurrent deploy repeats its search once. Rows of 0.3.0 have no epoch, and last 60 s as before.

## `migration status` omitted idle vats

A paused backfill showed no remaining object, and objects that a rollback had brought back were not listed. Sums in memory would need the counts of each idle replica there.
Instead the status asks a replica with the most turns of the idle majority to read the row, 1,024 vats at a time. After 3 s it reports how many vats remain.
