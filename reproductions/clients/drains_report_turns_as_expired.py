"""A follower must not be told that turns are gone while their nodes are drained.

The three nodes of six vats are drained at once, as when a rack is replaced. The vats take calls, and their moves outlast a checkpoint.
--control drains only two of the nodes. --interrupt kills the commands during the move.
"""
from harness import *

SOURCE = ACCOUNT_SOURCE.replace("Persistent, create", "Persistent, PersistentList, create").replace("  balance = 0;", """  balance = 0;
  documents = new PersistentList<string>();
  async addDocument(text: string) { await this.documents.append(text); }""")
CONFIGURATION = f"[replication]\nsnapshot_bytes_per_second = {1 << 20}\n[placement]\nmax_concurrent_moves = 1"


def check_promise():
    with Cluster(SOURCE, node_count=6, configuration=CONFIGURATION) as cluster:
        accounts = [cluster.fetch_result(cluster.root, "openAccount") for _ in range(6)]
        for account in accounts:
            cluster.move_object(account, [4, 5, 6])
        for account in accounts * 30:
            cluster.fetch_result(account, "addDocument", os.urandom(50_000).hex())
        cursor = cluster.post_request("record", {"skip_to_end": True})[1]["cursor"]
        drains = [subprocess.Popen([BINARY, "node", "drain", str(node_id), "--cluster", cluster.cluster_directory])
                  for node_id in ([4, 5] if IS_CONTROL else [4, 5, 6])]
        cluster.other_processes += drains
        errors, call_count, start_time = [], 0, time.monotonic()
        while any(drain.poll() is None for drain in drains) or time.monotonic() < start_time + 70:
            call_count = sum(cluster.fetch_result(account, "deposit", 1, node_id=1) for account in accounts)
            status, body = cluster.post_request("record", {"cursor": cursor, "limit": 10_000}, node_id=1)
            errors += [body["error"]["message"]] if status == 410 else []
            for drain in drains if "--interrupt" in sys.argv and time.monotonic() > start_time + 3 else []:
                drain.kill()
            if time.monotonic() > start_time + 150:
                raise SetupError("the drains have not ended")
            time.sleep(0.2)
        print(*errors[:1])
        turn_count = 0
        while (body := cluster.post_request("record", {"cursor": cursor, "wait_ms": 2000}, node_id=1)[1]).get("turns"):
            turn_count, cursor = turn_count + len(body["turns"]), body["cursor"]
    return not errors and turn_count == call_count, (
        f"expected expired_count=0 and then turn_count={call_count}, got expired_count={len(errors)} and turn_count={turn_count}")


run_script(check_promise)
