"""A deploy that is reported as refused must not be installed.

The root's vat loses its majority, while the directory and another vat keep theirs. --control kills no node.
"""
from harness import *


def check_promise():
    with Cluster(ACCOUNT_SOURCE, node_count=5) as cluster:
        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(cluster.root, [1, 2, 3])
        cluster.move_object(account, [3, 4, 5])
        for node_id in [] if IS_CONTROL else [1, 2]:
            cluster.stop_node(node_id)
        time.sleep(3)
        (path := cluster.directory / "application.ts").write_text(ACCOUNT_SOURCE.replace("+= amount", "+= 2 * amount"))
        start_time = time.monotonic()
        result = cluster.run_command("deploy", path)
        duration = time.monotonic() - start_time
        is_installed = cluster.fetch_result(account, "deposit", 1) == 2
    return is_installed == (result.returncode == 0 or "is installed" in result.stderr), (
        f"expected the command to say whether the code is installed, got is_installed={is_installed} and exit_status={result.returncode} "
        f"after {duration:.0f} s: {result.stderr[:120]!r}")


run_script(check_promise)
