"""A follower must get the turns of a timeline, also after a legal value of 4 MB with 98 levels of nesting.

--control nests the same array in 1 level.
"""
from harness import *

SOURCE = """import { Persistent } from "vatline";
export default class Track extends Persistent {
  metadata: unknown;
  setMetadata(metadata: unknown) { this.metadata = metadata; }
}"""
PROGRAM = """
const client = new vatline.Client(config, { operatorCredential, timeoutMs: 60000 }), track = client.getRef(process.argv[2]);
let metadata = new Array(4_000_000).fill(1), turnCount = 0;
for (let depth = 0; depth < Number(process.argv[3]); depth++) metadata = { child: metadata, depth };
await track.setMetadata(metadata);
await track.setMetadata(null);
const finish = () => { console.log(turnCount); process.exit(0); };
setTimeout(finish, 40000);
for await (const { turns } of client.followRecord()) {
  turnCount += turns.filter(({ method }) => method === "setMetadata").length;
  if (turnCount === 2) finish();
}
"""


def check_promise():
    with Cluster(SOURCE) as cluster:
        turn_count = int(cluster.run_javascript(PROGRAM, cluster.root, 1 if IS_CONTROL else 98))
        return turn_count == 2, f"expected turn_count=2, got turn_count={turn_count} within timeout=40 s"


run_script(check_promise)
