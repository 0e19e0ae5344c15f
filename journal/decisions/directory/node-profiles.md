# Addresses and archives that change

## The problem

Three faults had one cause: a fact in one node's configuration that others need. A node with a new `address` started and
looked healthy, but clients were sent to the address in the map. `node add` wrote no `[archive]`, so vats that moved to
added nodes left gaps. And an idle client never learned of the nodes that replaced those it knew.

## Decisions

Each node announces its address and its `[archive]` section to the directory, at every start and whenever the map
contradicts them.

| Question | Rejected | Chosen |
|---|---|---|
| Who changes an address | An operator request: it needs a reachable directory, so it cannot help when all nodes have moved, and it can disagree with the file | The node's own file. `node set-address` only edits files |
| Which address a peer dials | The configured one wins: `members` goes stale, and lacks added nodes | The map's, `known-members.json`'s and `members`' in turn. The certificate rejects a wrong node |
| How added nodes archive | Copying the operator's `node.toml`: the section is usually added on the hosts | `node add` asks the running nodes |
| A node that lacks the section | Refusing to start: a rolling restart that turns the archive on would stop the cluster | It follows another member's. Without credentials it spools and reports a failing archive |
| How idle clients learn of nodes | Polling: a list of 600 nodes per client and interval, and any interval can be longer than a replacement | Nodes push changed addresses with request id 0, which clients of 0.1.0 ignore. A client that loses a connection fetches the nodes through another |

## Requests to S3

The library limits each request to 30 s, so an object that needs longer failed at every attempt. Its read timeout is no
replacement for uploads, and upload progress is not observable through its interface. Uploads now get 30 s plus their size
at 16 KiB/s, and downloads fail only after 30 s of silence. Multipart uploads would bound each request too, but leave
billed parts behind after a crash.
