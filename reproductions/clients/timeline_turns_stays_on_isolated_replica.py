"""`vatline timeline turns` must not take the end of an isolated replica for the end of a healthy timeline.

Node 1 is cut off from its peers, and the commands reach every node. Each command starts at a random seed, so several run at once.
--control isolates no node.
"""
from concurrent.futures import ThreadPoolExecutor
from harness import *

COMMAND_COUNT = 15
DEPOSIT_COUNT = 10
FOLLOW_TIMEOUT = 20


def count_deposits(output):
    return output.count('"method":"deposit"')


def check_promise():
    with Cluster(ACCOUNT_SOURCE, has_groups=True) as cluster:
        def start_follower(name):
            with open(path := cluster.directory / name, "w") as output:
                command = [BINARY, "timeline", "turns", str(timeline), "--follow", "--cluster", cluster.cluster_directory]
                cluster.other_processes.append(subprocess.Popen(command, stdout=output, stderr=output))
            return path

        def count_silent_followers(paths):
            outputs = [path.read_text() for path in paths]
            return sum(count_deposits(text) < DEPOSIT_COUNT and "warning:" not in text and "error:" not in text for text in outputs)

        account = cluster.fetch_result(cluster.root, "openAccount")
        cluster.move_object(account, [1, 2, 3])
        timeline = cluster.locate_object(account)["timeline"]
        early_paths = [start_follower(f"early-{index}") for index in range(COMMAND_COUNT)]
        wait_until(lambda: all(path.read_text() for path in early_paths), 30, "each follower had printed a turn")
        if not IS_CONTROL:
            cluster.isolate_node(1)
        for index in range(DEPOSIT_COUNT):
            cluster.fetch_result(account, "deposit", 1, node_id=2, id=f"deposit-{index}")
        late_paths = [start_follower(f"late-{index}") for index in range(COMMAND_COUNT)]
        time.sleep(FOLLOW_TIMEOUT)
        with ThreadPoolExecutor(COMMAND_COUNT) as executor:
            results = list(executor.map(lambda _: cluster.run_command("timeline", "turns", timeline), range(COMMAND_COUNT)))
        stale_count = sum(result.returncode == 0 and not result.stderr and count_deposits(result.stdout) < DEPOSIT_COUNT for result in results)
        early_count, late_count = count_silent_followers(early_paths), count_silent_followers(late_paths)
    return stale_count + early_count + late_count == 0, (
        f"expected {DEPOSIT_COUNT} deposits or an error from each of {COMMAND_COUNT} commands, got stale_count={stale_count} with "
        f"exit_status=0, and silent followers: early_count={early_count} late_count={late_count}")


enter_network_namespace()
run_script(check_promise)
