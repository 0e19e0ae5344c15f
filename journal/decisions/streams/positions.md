# The sequencer orders first, and then predicts

## Problem

A sale of the next free object committed 180 calls a second in an overload, where a plain hot object commits over 20,000. Every root predicted the same item, so each round
committed one call and refused all others. After ten refusals a call committed alone, which stopped the stream. Two known issues had the same cause:
[repeats after short timeouts](../../bugs/streams/repeat-loses-its-locks.md), and [searches behind the stream](../../bugs/deploys/prediction-searches-behind-its-stream.md).

## Options

| Option | Result |
|---|---|
| Keep the locks of all earlier predictions, and commit alone after ten | The former design. It helps if a hot value selects among few objects, and never if it selects a new one each time |
| A position after the first attempt has failed | A prototype committed 4,200 to 8,200 sales/s on five cores, with 2.0 attempts each. The first attempt locks an item that is sold |
| **The same, and a method that selects objects asks for its position first** | Chosen: 1.0 attempts. The request has no branches and writes no log entry |
| Return the predicted footprint, so that the root need not execute again | Not built. A guessed object can hide further references, and only the root can fetch them before it prepares |
| Pass the lock of an item from one call to another | Not built: it changes the protocol and its model |

A position is a hint. The sequencer still executes each call on the true rows and checks it against its locks, so the model of streams is unchanged.

- **Only a call that conflicts with a position waits for it.** Other hot objects of the stream continue.
- **An unknown object is guessed** from one of its class that an earlier positioned call has changed. The last fetched object would often be a sold one.
- **Guesses are not returned.** The root fetches those objects itself, so a sample's collections never reach a branch.
- **One wrong position discards all,** which costs a round. So a positioned call waits for no permit, does not expire, and releases its position when it does anything else.
- **A request reads at most 256 KiB, and nothing from the disk.** Without those bounds, the earlier submission of incomplete predictions was reverted.

## Wrong guesses

| Attempt | Result in the simulator |
|---|---|
| The root releases a position that it gets after its deadline | With timeouts of 100 ms, 139 commits instead of 1,543: each release made the later positions wrong, and their calls late. The sequencer now gives such a call none |
| Only unknown entries count as absent | Calls that cancel the timer of their predecessor took up to 20 s, because no prediction passed its handle |
| Any voted object serves as a sample | A late vote brought the item after its sale. Every prediction then failed, and 1 of 8 cold starts stayed at 3 commits/s |
| A positioned call stays with its sequencer | It was refused by every row that named another, and asked for the next position. It now releases its position |

## Results

`bench contention --shape item-sale --set rate=5000 --no-burst` from a cold start, on five one-core nodes of a busy machine:

| Build | Commits per second | Attempts per commit | p99 |
|---|---|---|---|
| 0.5.0, once | 99 | 17 | Refused |
| With positions, four seeds | 4,948 to 5,036 | 1.0 to 1.2 | 34 to 176 ms, and 40 to 786 in the first second |

In the simulator at 60% of the capacity, all of 12 cold starts reach 1.0 attempts. Five first lose up to 0.7 s, because an item's vat is their first sequencer.
