# Spare vats

## Problem

A transaction must be able to create a vat without the directory as a participant. An application creates 12,000 in a few
seconds, an idle cluster should hold few spares, and a spare can be lost with the node or the transaction that held it.

## Decisions

- **A grant is twice what the node took in the last 200 ms,** from 4 to 1,024. Counting failed requests would react
  sooner, but transactions poll, so that count measures the polling rate.
- **A pool offers a spare only after its leader has answered.** The first plan was to offer it at once. But a timeline
  starts only when all its founding nodes are up, so a spare on a node that has just died would abort its transaction.
  The price is about one message per vat at the creator in a large cluster; on 9 nodes the questions batch.
- **Nobody reports claims.** After twice the pools' lifetime the directory asks each granted timeline whether it has a
  claim row. Having leaders report unclaimed timelines needs no record of grants, but then every node with a spare would
  write to the directory for ever.
- **With one of three nodes down, a vat is founded on two** and moved to three. Each commit is still on two disks.
- **A spare that cannot start is flagged, not deleted.** Deleting it needs proof that it will never start, and a late
  message could destroy a claimed vat. The flag only hides it from status, drains and deploy checks, and its leader's
  first answer clears it.

## Measured

Nine processes on a shared 32-core machine with a load average of about 30: 240 calls that create 50 vats each, 8 at a
time, took 1.9 s, and left 13,174 timelines. One run.

Checking 120,000 grants on 1,000 simulated nodes, over 130 s:

| Who is asked | Messages at the directory's leader |
|---|---|
| All three hosts, 2,048 timelines per second | 59,264 |
| The preferred leader first, 16 hosts per 200 ms | 4,403 |
