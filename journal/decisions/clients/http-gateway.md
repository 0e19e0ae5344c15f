# The HTTP API as a client

## Problem

Every node must accept any HTTP request and forward it to the right leader, and it must never answer "not started" for a
call that may have been proposed. The Rust client already routes, retries and keeps that distinction. So the API is an
ordinary user of that client, on its own threads, even when the leader is the same process. This costs a loopback TLS hop,
and keeps JSON parsing off the protocol thread. Forwarding inside the node was not built.

Three nodes on a shared, overloaded 32-core virtual machine, release build, `wrk` for 3 s against one node, one object, one
run each:

| Request | Connections | Per second | p50 | p99 |
|---|---|---|---|---|
| call | 1 | 1,200 | 0.7 ms | 13 ms |
| call | 128 | 31,000 | 3.5 ms | 24 ms |
| query | 1 | 760 | 1.0 ms | 14 ms |
| query | 128 | 23,500 | 4.6 ms | 16 ms |

## Assigned ids must hide the session

A call without an `id` takes the next number of the node's session, so that its outcome compresses into a run. The obvious
text for that id is the session and the number. But all HTTP callers of a node share the session. A caller who saw number 5
could ask for the outcome of 6, 7 and 8 with any token of the same timeline, and so abort other callers' future calls.

| Option | Problem |
|---|---|
| A random key per call | One permanent record per call, which sessions exist to avoid. |
| A session per reference | One permanent record per reference and process, and the holders of a shared reference still share it. |
| Session, number and an authentication code | The binary protocol accepts any session, so the session must not be visible at all. |
| Encrypted, and decrypted by the HTTP handler | `vatline outcome` and the native clients would take the text for an unknown key, and answer `aborted` for a committed call. |
| Encrypted, and decrypted where a node reads a request | Chosen. Every client treats the text as a key, and it works through both protocols. |

The cost for other requests is one comparison of a prefix. The end-to-end test asks for the outcome of an assigned id
through the command line.

## Errors never repeat the body

Serde's derived errors quote the offending value, so `"args": "vt1_..."` would have put a token into an error. The fields
are therefore taken from the parsed JSON one by one. Unknown fields are refused: with `"ID"` for `"id"`, a retried payment
would otherwise commit twice.

## A commit with both followers paused

The test of a lost majority twice saw 200 after sending SIGSTOP to both followers, which looked like a commit without a
quorum. It was the test: `kill` returns before the process stops, and on a loaded machine its threads run on for
milliseconds. In 150 runs that read the followers' states before the call, all 11 commits had a follower still running,
and none of the 16 runs with both stopped committed. The test now waits until both are stopped, and passed 140 of 140
completed runs.
