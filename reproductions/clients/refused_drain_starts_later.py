"""A drain that was refused must not start later, since it cannot be cancelled.

Node 1 is paused as it receives the drain of node 3, which another node then refuses for lack of nodes. A fourth node is added, and
node 1 resumes. --control pauses no node.
"""
from request_proxy import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE) as cluster:
        cluster.run_json("node", "add", "--no-start")
        get_states = lambda: {node["id"]: node["state"] for node in cluster.run_json("status")["nodes"]}
        path = cluster.cluster_directory / "client.json"
        config = json.loads(path.read_text())
        path.write_text(json.dumps({**config, "seeds": config["seeds"][:3]}))
        proxies = RequestProxies(cluster)
        proxies.min_request_bytes, proxies.run_fault = 86, None if IS_CONTROL else proxies.pause_node
        result = cluster.run_command("node", "drain", 3)
        if "refused" not in result.stderr:
            raise SetupError(f"the drain was not refused: stderr={result.stderr}")
        cluster.configure_node(4)
        cluster.start_node(4)
        wait_until(lambda: get_states()[4] == "active", 30, "node 4 was active")
        if not IS_CONTROL:
            proxies.resume_node()
        time.sleep(4)
        state = get_states().get(3)
    return state == "active", f"expected state=active, got state={state}"


run_script(check_promise)
