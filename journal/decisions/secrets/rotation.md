# Replacing leaked secrets

A marketplace that was operated as a new user would had the root's token in its CI logs after one deploy, and no remedy but a
restore with a new key, which ends every token. Facets could be revoked; own references, the cluster key, the certificates and
the operator's credential could not. The options below were compared by reasoning, and only the chosen ones were built.

## A leaked token

| Option | Result |
|---|---|
| A revision in the reference and in the object's header | **Chosen for applications** (`replaceRef`). It is transactional, has no limit on the number of objects, and adds no read. |
| The same for operators | It was the first plan. But it also ends the copies in other objects: replacing the root would break every object that holds it, and nobody can list the holders. It remains as `--revoke-stored`. |
| Check the revision only where a token enters or leaves | Each reference in an argument or a result would need a read of its header, and so another participant. |
| A salt per reference in the token's code, known to all nodes | **Chosen for operators** (`rotate token`). The reference is unchanged, so fields, messages, equality and call ids are too. It is not transactional and every node holds the list, hence the limit of 10,000. A reference that a thief has stored in an object survives it. |

The revision uses the reference's facet field, with the values below 2^20, so that no format and no released client changes. A
random facet id of 0.1.0 is in that range with probability 2^-44. A random own id would avoid that, but a dead letter for an
old own reference could then not be told from one for a revoked facet, and a retry must deliver only the first.

Replaced objects have a header unlike others of their class, which suspends [guesses](../transactions/guessed-rows.md) for 64 samples. An
application that replaces more than a few percent of a class pays the fetch that guesses save. This is not measured.

## The cluster key

The usual design issues all tokens with the new key while it accepts both. A thief then exchanges a forged token for a lasting
one with any call that returns a reference. So a result is signed with the oldest key that its request needed. The key's id
travels with the request, because a table by request id would miss the calls that are running when the key changes, and a
client chooses its request ids. The price is a second pass of `convert-tokens`.

Three wrong answers followed from retiring a key. Tests force the first two:

- An id that the HTTP API assigned is sealed with the key. Without the key it is an unknown id, and its outcome `aborted`.
  Nodes keep retired keys for ids.
- A client took `invalid_reference` to mean that nothing had started, even after an earlier copy was lost. It now times out.
  Clients of 0.1.0 still report the refusal.
- A node that had been down would refuse new tokens finally. Now only the vat's leader refuses a token.

## Distribution

| Option | Result |
|---|---|
| Copy files and send SIGHUP | Several ordered steps on 600 nodes, by tools that we do not control |
| Rows of the directory | Secrets would reach logs and archives, and a node needs its certificate before it can read them |
| A signed, versioned document, pushed by the command and fetched from peers | **Chosen.** It needs no quorum of any timeline. Private keys are only pushed, since a stolen certificate also makes a peer. |

A restarted node holds operator requests until it is ready or 2 s have passed, so that it first learns of a retired credential.

## Certificates

Publishing a bundle of two authorities needs every client to restart in the middle of a rotation, and the Rust client of 0.1.0
reads only the first certificate. Instead each authority signs its successor, and nodes present the last three of those
certificates. The authorities of 0.1.0 have a path length of 0, so the successor keeps the name, which exempts it.

Closing the old connections at once would look like the death of every peer. Each is replaced first, at 100 per second and node.

The first version still reset about half of the pairs, although no call failed and its unit test passed. The higher node of a
pair followed the lower to whichever connection had delivered bytes last, and the alert that closes the old connection is bytes.
It now follows only frames.

## Measurements

30 local nodes on 12 cores, in a cluster that 0.1.0 had created, under `bench furlong --rate 2000 --duration 50 --scale 0.02` of
0.1.0. During each run the certificates rotated three times, and a new credential and cluster key were added. One run per row.

| | Time per rotation of the certificates | Connections reported lost | Elections | Unanswered calls, violations |
|---|---|---|---|---|
| Following bytes | 4.5 to 4.8 s | 1,172 | 65 | 0, 0 |
| Following frames | 4.5 to 5.1 s | 0 | 0 | 0, 0 |

Afterwards curl and Python with `VERIFY_X509_STRICT` accepted a node with the first and with the last `ca.pem`.

The key table adds 0.12%, 0.09% and 0.16% to the instructions of simulator seeds 1 to 3 (cachegrind, development profile,
73d96e7 against its parent, no replaced token). That omits the server, where the change is a few branches per frame and iteration
and a read lock per HTTP request, and the engine, where it is one comparison per call.
