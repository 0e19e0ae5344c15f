"""A single node must start on its current data, also if its boot record was once damaged.

`boot.json` is emptied, which a node tolerates. The next start is killed once it has replaced that file, before the log's first sync.
--control lets that start finish before the kill.
"""
from harness import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, 1) as cluster:
        account, directory = cluster.fetch_result(cluster.root, "openAccount"), cluster.get_node_directory(1)
        cluster.fetch_result(account, "deposit", 5)
        cluster.stop_node(1)
        witness_path, boot_path = next((directory / "log-witness").iterdir()), directory / "data/active/boot.json"
        witness = witness_path.read_bytes()
        boot_path.write_text("")
        cluster.start_node(1)
        while boot_path.stat().st_size == 0 and cluster.processes[1].poll() is None:
            pass
        if IS_CONTROL:
            cluster.wait_until_healthy()
        cluster.stop_node(1)
        if not IS_CONTROL and witness_path.read_bytes() != witness:
            raise SetupError("the log was synced before the kill")
        cluster.start_node(1)
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.processes[1].wait(3)
            return False, f"expected a start, got {(directory / 'node.log').read_text().strip().splitlines()[-1]}"
        cluster.wait_until_healthy()
        balance = cluster.fetch_result(account, "getBalance")
    return balance == 5, f"expected balance=5, got balance={balance}"


run_script(check_promise)
