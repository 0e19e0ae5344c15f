"""A reader of the record needs one reachable seed, and must follow a node that has moved.

Node 3 gets another port, and the TypeScript client has the earlier `client.json`. With --control it has the new one.
"""
from harness import *

PROGRAM = """const client = new vatline.Client(process.argv[2] ? JSON.parse(process.argv[2]) : config, { operatorCredential });
let result;
for (let attempt = 0; attempt < 10 && result !== "ok"; attempt++) {
  result = await client.findRecordEnd().then(() => "ok", (error) => error.message);
  await new Promise((resolve) => setTimeout(resolve, 500));
}
console.log(result);"""


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        old_config = (cluster.cluster_directory / "client.json").read_text()
        cluster.stop_node(3, signal.SIGTERM)
        cluster.run_json("node", "set-address", 3, f"127.0.0.1:{cluster.get_peer_port(5)}")
        cluster.start_node(3)
        cluster.wait_until_healthy()
        time.sleep(3)
        print("HTTP:", cluster.post_request("record", {"skip_to_end": True}, node_id=1)[0])
        result = cluster.run_javascript(PROGRAM, "" if IS_CONTROL else old_config).strip()
    return result == "ok", f"expected a cursor, got result={result!r}"


run_script(check_promise)
