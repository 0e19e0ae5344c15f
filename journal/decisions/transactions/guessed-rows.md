# Guessed rows instead of a fetch round

## Problem

A purchase fetched up to four accounts only to add to their counters. That was two of its 11 trips, and a second execution.

## Options

| Option | Verdict |
|---|---|
| Cache fetched rows | Not built. With 200,000 accounts and 7 purchases a second on each of 600 nodes, it would never hit |
| Send calls whose result is unused along with the prepare | Not built. Participants would run application code, and nothing shows in advance that a result is unused or that the callee calls no further |
| Build a row from the class's declaration | Not built. The bounds of a counter are values of its constructor, not of its class |
| **Use the last fetched row of the same class** | Chosen |

Reads are validated by content, so the last needs no change to the protocol, and no knowledge of the row's layout. What it must
learn is when to bet. A node notes the columns in which successive samples differ. An execution that reads none of those is
prepared. In a [stream](../streams/streams.md) one that reads differing numbers is prepared too, because the votes correct them.

No failure may come from a guess. An execution that throws, lacks a row or reaches an unhealthy timeline is discarded, and its
method backs off exponentially. A buyer without funds is found only by the escrow check of the prepare, so those 2% of
purchases now take a refused attempt more.

## Gain by itself

| Hot purchase on 30 simulated nodes | Trips, with waits | Frames |
|---|---|---|
| With fetches | 26 | 30.7 |
| With guesses | 19 | 27.0 |

The first row is from before the relays' announcement was added. In `contention`, the median of seed 3 fell from 97 to 55 ms and
that of seed 7 from 55 to 37 ms, but log-free queries arrived between those runs.

It does not help a call that uses a collection of a remote object, because each collection has its own id.

## One uncertain object spoiled every guess

In the Furlong mix a purchase ran 2.25 times. A purchase with a cold catalog reads its sales count outside a stream, so its guess
failed, and the backoff of the method then kept the hot purchases from guessing too. Such an execution is complete, so it names the
objects of which it has read a varying number. From then on only those were fetched, and the accounts stayed guessed.
Since [votes return rows](votes-return-rows.md), nothing is fetched for them, and a buyer without funds costs no second attempt.
