#!/usr/bin/env python3
"""Measures the operations of docs/cluster-management.md and docs/backup.md on local clusters. It needs Linux.

Each result is one line of JSON. A wrong answer or a failed verification ends the script with an error.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import MIB, Cluster, Furlong, measure_seconds, post_request, wait_until
from exhaustion import EXHAUSTION_CASES, STEP_CASES, Workload
from shelf import DOCUMENT_BYTES, DOCUMENTS_PATH, Shelf

FURLONG_PATH = Path(__file__).parents[2] / "examples/furlong/app.ts"


def print_result(name, **figures):
    print(json.dumps({"name": name, **figures, "load_average": round(os.getloadavg()[0])}), flush=True)


def try_commit(cluster, node, token, method, *arguments):
    try:
        return post_request(cluster.connect_http(node), "call", token, method, *arguments)[0] == 200
    except ConnectionError:
        return False


def measure_latency(cluster):
    """Latency without checkpoints, with them, during backups and with an archive, in alternating runs."""
    cluster.create_nodes(3)
    backup_path = cluster.path / "backup"
    archive_settings = f"[archive]\nlocation = {json.dumps(str(cluster.path / 'archive'))}\n"
    variants = {
        "no_checkpoints": '[storage]\ncheckpoint_bytes = 268435456\ncheckpoint_interval = "1h"\n',
        "default": "",
        "backup": "",
        "archive": archive_settings,
        "archive_uploads": archive_settings + 'upload_interval = "20s"\n',
    }
    duration_seconds, warmup_seconds = 20, 5
    for _, name in itertools.product(range(cluster.options.rounds), cluster.options.variants or variants):
        cluster.restart_with_settings(variants[name])
        backup_seconds = []
        with Furlong(cluster, duration_seconds, "--warmup", warmup_seconds) as load:
            time.sleep(warmup_seconds)
            end_time = time.monotonic() + duration_seconds
            checkpoint_count = -cluster.sum_metric("server_checkpoints_total")
            while name == "backup" and time.monotonic() < end_time:
                backup_seconds.append(measure_seconds(lambda: cluster.run("backup", backup_path)))
                shutil.rmtree(backup_path)
            time.sleep(max(0, end_time - time.monotonic()))
            checkpoint_count += cluster.sum_metric("server_checkpoints_total")
        print_result(name, checkpoint_count=checkpoint_count, backup_seconds=backup_seconds, **load.summarize())


def measure_restore(cluster):
    """A backup of 9 nodes under load, restored on 5. There the benchmark finds and uses the old tokens."""
    cluster.create_nodes(9)
    location = cluster.options.backup_location or cluster.path / "backup"
    with Furlong(cluster, 30) as load:
        time.sleep(5)
        backup_seconds = measure_seconds(lambda: cluster.run("backup", location))
    print_result("backup", seconds=backup_seconds, **load.summarize())
    cluster.run("cluster", "stop")
    with Cluster(cluster.options, "restored", port_offset=40) as restored:
        arguments = ["--nodes", 5, "--base-port", restored.base_port, "--cluster-key", cluster.path / "cluster.key"]
        restore_seconds = measure_seconds(lambda: restored.run_on_node_cores("restore", location, *arguments))
        restored.run("cluster", "open")
        with Furlong(restored, 10, "--audit") as load:
            pass
        assert load.report["details"]["load_seconds"] is None, "the restored cluster lacks the data set"
        print_result("restore", seconds=restore_seconds, **load.summarize())


def measure_archive(cluster):
    """Under load, and across a restart that drops them from the nodes, all turns of the hot timeline reach the archive."""
    cluster.create_nodes(3)
    location = cluster.options.backup_location or cluster.path / "archive"
    settings = f"[archive]\nlocation = {json.dumps(str(location))}\n"
    cluster.restart_with_settings(settings)
    with Furlong(cluster, 30) as load:
        pass
    time.sleep(12)
    cluster.restart_with_settings(settings)
    start_time = time.monotonic()
    # The command verifies each digest, and that the archive continues into the live replica.
    command = cluster.build_command(["timeline", "turns", load.hot_timeline, "--from", 1])
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
    assert lines and [json.loads(line)["index"] for line in lines] == list(range(1, len(lines) + 1))
    uploaded_mib = cluster.sum_metric("archive_uploaded_bytes_total") // MIB
    figures = {"turn_count": len(lines), "uploaded_mib": uploaded_mib, "seconds": round(time.monotonic() - start_time, 1)}
    print_result("archive", **figures, **load.summarize())


def measure_moves(cluster):
    """Moves of the hot timeline to three other nodes, so that each includes a change of the leader."""
    cluster.create_nodes(9)
    moves = []
    with Furlong(cluster, 45, "--interval-ms", 10) as load:
        time.sleep(15)
        for _ in range(8):
            replicas = cluster.run("locate", load.hot_timeline)["replicas"]
            nodes = random.sample([node for node in cluster.read_nodes() if node not in replicas], 3)
            start_time = time.time()
            cluster.run("timeline", "move", load.hot_timeline, "--to", ",".join(map(str, nodes)))
            moves.append((start_time, time.time()))
            time.sleep(2.5)
    figures = {
        name: [load.find_longest_pause_ms(kinds, start_time, end_time + 2) for start_time, end_time in moves]
        for name, kinds in [("pause_ms", ["hot_timeline_single", "hot_purchase"]), ("hot_pause_ms", ["hot_purchase"])]
    }
    print_result("moves", seconds=[round(end - start, 2) for start, end in moves], **figures, **load.summarize())


def measure_restarts(cluster):
    """A rolling restart under load. Then the time from the start of killed nodes to their first commits."""
    cluster.create_nodes(9)
    with Furlong(cluster, 60) as load:
        time.sleep(5)
        start_time = time.monotonic()
        for node in cluster.read_nodes():
            cluster.run("cluster", "stop", "--node", node)
            cluster.start_nodes(node)
            wait_until(cluster.is_healthy)
            time.sleep(3)
        seconds = round(time.monotonic() - start_time, 1)
    print_result("rolling_restart", seconds=seconds, **load.summarize())

    cluster.run("deploy", FURLONG_PATH)
    labels = {}
    while len(labels) < 9:
        token = cluster.run("call", "root", "createLabel")["result"]["$ref"]
        labels[cluster.run("locate", token)["replicas"][0]] = token

    def wait_for_commit(node):
        return wait_until(lambda: try_commit(cluster, node, labels[node], "sumBalances"), 60, 0.01)

    with Furlong(cluster, 100, "--timeout", 30) as load, ThreadPoolExecutor(9) as pool:
        for nodes in [[2], [5], [8]] + 3 * [list(labels)]:
            time.sleep(12)
            cluster.kill_nodes(nodes)
            time.sleep(1)
            waits = [pool.submit(wait_for_commit, node) for node in nodes]
            cluster.start_nodes()
            print_result("first_commit", node_count=len(nodes), seconds=max(wait.result() for wait in waits))
    print_result("kills", **load.summarize())


@contextlib.contextmanager
def starve_checkpoints(cluster):
    """Until the nodes restart, their checkpoint threads share a core with a busy process, at the lowest priority."""
    core = max(os.sched_getaffinity(0))
    for node in cluster.read_nodes().values():
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            if (thread / "comm").read_text() == "checkpoint\n":
                os.sched_setaffinity(int(thread.name), [core])
                os.sched_setscheduler(int(thread.name), os.SCHED_IDLE, os.sched_param(0))
    with subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) as process:
        try:
            yield
        finally:
            process.kill()


def measure_bulk_restart(cluster, document_bytes):
    cluster.create_nodes(3)
    cluster.run("deploy", DOCUMENTS_PATH)
    shelf = cluster.run("call", "root", "createShelf", 3)["result"]["$ref"]
    leader, count = cluster.run("locate", shelf)["leader"], min(2048, MIB // document_bytes)
    connection = cluster.connect_http(leader)
    with starve_checkpoints(cluster):
        for first_key in itertools.count(0, count):
            status, body = post_request(connection, "call", shelf, "fillDocuments", first_key, count, document_bytes)
            if status != 200:
                assert "the wait for replication" in body["error"]["message"], body
                break
        log_mib = round(cluster.read_metric(leader, "server_log_retained_bytes") / MIB)
        cluster.kill_nodes(cluster.read_nodes())
    time.sleep(2)
    with ThreadPoolExecutor(1) as pool:
        wait = pool.submit(wait_until, lambda: try_commit(cluster, leader, shelf, "writeDocuments", 0, [""]), 60, 0.01)
        cluster.start_nodes()
    figures = {"document_bytes": document_bytes, "row_count": first_key, "log_mib": log_mib}
    print_result("bulk_restart", seconds=wait.result(), **figures)


def measure_bulk_restarts(cluster):
    """The time to the first commit, after all nodes were killed when a bulk load had outrun their checkpoints."""
    for _, document_bytes in itertools.product(range(cluster.options.rounds), [DOCUMENT_BYTES, 100, 1]):
        with Cluster(cluster.options, "bulk") as new_cluster:
            measure_bulk_restart(new_cluster, document_bytes)


def measure_repair(cluster):
    """Under load: the repair of a killed node with default settings, then `node add` and `node drain`."""
    cluster.create_nodes(9)
    with Furlong(cluster, 110) as load:
        time.sleep(5)
        replica_count = cluster.read_metric(4, "replication_replica_count")
        cluster.kill_nodes([4])
        seconds = wait_until(cluster.is_healthy, interval_seconds=1)
    print_result("repair", replica_count=replica_count, seconds=seconds, **load.summarize())
    cluster.run("node", "drain", 4)
    for name, arguments in [("add", ["--port", cluster.base_port + 18]), ("drain", [5])]:
        wait_until(cluster.is_healthy)
        with Furlong(cluster, 45) as load:
            time.sleep(5)
            seconds = measure_seconds(lambda: cluster.run_on_node_cores("node", name, *arguments))
        replica_counts = [node["replica_count"] for node in cluster.run("status")["nodes"]]
        print_result(name, seconds=seconds, replica_counts=replica_counts, **load.summarize())


def measure_mass_failures(cluster):
    """The replicas that move after 4 of 9 nodes were silent, or restarted late, for over twice `repair_delay`."""
    cluster.create_nodes(9)
    with Furlong(cluster, 1):
        pass
    # The directory keeps its majority, or it could start no repair anyway.
    absent_nodes = [node for node in cluster.read_nodes() if node not in cluster.run("locate", 0)["replicas"]]
    present_nodes = [node for node in cluster.read_nodes() if node not in absent_nodes]

    def print_recovery(name):
        seconds = wait_until(cluster.is_healthy)
        time.sleep(50)
        change_count = cluster.sum_metric("replication_membership_changes_total")
        print_result(name, recovery_seconds=seconds, membership_change_count=change_count)

    cluster.signal_nodes(absent_nodes, signal.SIGSTOP)
    time.sleep(100)
    cluster.signal_nodes(absent_nodes, signal.SIGCONT)
    print_recovery("silent_nodes")

    cluster.kill_nodes(cluster.read_nodes())
    time.sleep(1)
    for node in present_nodes:
        cluster.start_nodes(node)
    for node, delay_seconds in zip(absent_nodes, [70, 10, 10, 10]):
        time.sleep(delay_seconds)
        cluster.start_nodes(node)
    print_recovery("mass_restart")


def measure_directory_outage(cluster):
    """Under load and without the directory's majority, another node is killed and restarted."""
    cluster.create_nodes(15)
    vats = [set(cluster.run("locate", timeline)["replicas"]) for timeline in range(1, 33)]
    with Furlong(cluster, 1):
        vats += [set(cluster.run("locate", timeline)["replicas"]) for timeline in range(33, 200)]
    # No vat has two of these nodes, so each keeps its majority.
    groups = itertools.combinations(cluster.read_nodes(), 4)
    *lost_nodes, restarted_node = next(group for group in groups if all(len(vat & set(group)) < 2 for vat in vats))
    other_nodes = [node for node in cluster.read_nodes() if node not in [*lost_nodes, restarted_node]]
    cluster.run("timeline", "move", 0, "--to", ",".join(map(str, lost_nodes + other_nodes[:2])))
    with Furlong(cluster, 40) as load:
        time.sleep(5)
        cluster.kill_nodes(lost_nodes)
        wait_until(lambda: cluster.run("status")["unavailable_timelines"] == [0])
        time.sleep(5)
        led_count = cluster.read_metric(restarted_node, "replication_leader_count")
        cluster.kill_nodes([restarted_node])
        failover_seconds = wait_until(lambda: cluster.run("status")["leaderless_timeline_count"] == 1)
        time.sleep(5)
        cluster.start_nodes(restarted_node)
        time.sleep(10)
        regained_count = cluster.read_metric(restarted_node, "replication_leader_count")
    assert cluster.run("status")["unavailable_timelines"] == [0], "the directory has returned"
    figures = {"failover_seconds": failover_seconds, "led_count": led_count, "regained_count": regained_count}
    print_result("directory_outage", **figures, **load.summarize())


@contextlib.contextmanager
def drop_cached_pages(cluster):
    """Within the context, the page cache loses the nodes' state stores every 200 ms."""

    def drop_pages():
        while not is_stopped.wait(0.2):
            for directory, _, names in os.walk(cluster.path):
                for name in names if "state" in Path(directory).parts else []:
                    # A compaction can have deleted the file.
                    with contextlib.suppress(FileNotFoundError), open(Path(directory, name)) as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    is_stopped = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(drop_pages)
        try:
            yield
        finally:
            is_stopped.set()
        task.result()


def choose_destination(shelf):
    """Replaces one replica. The new node leads afterwards, so that later answers come from what it has received."""
    replicas = shelf.locate()["replicas"]
    return [random.choice([node for node in shelf.cluster.read_nodes() if node not in replicas]), *replicas[:2]]


def move_shelf(shelf, nodes):
    shelf.cluster.run("timeline", "move", shelf.timeline, "--to", ",".join(map(str, nodes)))


def measure_large_state(cluster):
    """One timeline of --state-mib under --memory-limit-mib and without the page cache. A move and a repair under load."""
    cluster.create_nodes(4)
    cluster.memory_limit_mib = cluster.options.memory_limit_mib
    settings = "[storage]\nrow_cache_bytes = 33554432\n"
    cluster.restart_with_settings(settings)
    shelf = Shelf(cluster, cluster.options.state_mib)

    def print_step(name, **figures):
        print_result(name, **figures, peak_resident_mib=cluster.read_peak_resident_mib())

    with drop_cached_pages(cluster):
        print_step("large_load", seconds=measure_seconds(shelf.load_documents))
        print_step("large_state", **shelf.run_under_load(lambda: time.sleep(30)))
        nodes = choose_destination(shelf)
        figures = shelf.run_under_load(lambda: move_shelf(shelf, nodes))
        print_step("large_move", **figures)
        wait_until(lambda: shelf.locate()["leader"] == nodes[0])
        print_step("large_verification", seconds=measure_seconds(shelf.verify_documents))
        cluster.restart_with_settings(settings)
        cluster.kill_nodes([nodes[1]])
        shutil.rmtree(cluster.path / f"nodes/{nodes[1]}/data")
        wait_until(lambda: not cluster.is_healthy())
        print_step("large_repair", **shelf.run_under_load(lambda: wait_until(cluster.is_healthy, 600, 1)))


def measure_move_crashes(cluster):
    """Moves of 128 MiB under load. Either end or the directory is killed at random; the last destination stays dead."""
    cluster.create_nodes(7)
    shelf = Shelf(cluster, 128)
    shelf.load_documents()

    def interrupt_move(nodes, faulty_nodes, is_restarted):
        command = ["timeline", "move", shelf.timeline, "--to", ",".join(map(str, nodes))]
        with subprocess.Popen(cluster.build_command(command), stdout=subprocess.PIPE, stderr=subprocess.PIPE):
            time.sleep(random.uniform(0.1, 4.5) if is_restarted else 2)
            cluster.kill_nodes(faulty_nodes)
            time.sleep(2)
            if is_restarted:
                cluster.start_nodes()
        wait_until(cluster.is_healthy)

    for role in [*cluster.options.rounds * ["source", "destination", "directory"], "dead_destination"]:
        nodes, is_restarted = choose_destination(shelf), role != "dead_destination"
        previous = shelf.locate()
        directory_majority = cluster.run("locate", 0)["replicas"][:3]
        faulty_nodes = {"source": [previous["leader"]], "directory": directory_majority}.get(role, nodes[:1])
        figures = shelf.run_under_load(lambda: interrupt_move(nodes, faulty_nodes, is_restarted))
        expected = nodes if is_restarted else previous["replicas"]
        assert shelf.locate()["replicas"] == expected, f"expected={expected}: {shelf.locate()}"
        wait_until(lambda: shelf.locate()["leader"] == expected[0])
        shelf.verify_documents()
        print_result("move_crash", role=role, **figures)


def measure_vats(cluster):
    """Failure domains, replica counts, and the vats of aborted transactions."""
    cluster.create_nodes(1)
    domains = {1: "first"}
    for node in range(2, 8):
        domains[node] = f"rack{node % 3}"
        port = cluster.base_port + 2 * (node - 1)
        cluster.run_on_node_cores("node", "add", "--port", port, "--failure-domain", domains[node])
    cluster.run("node", "drain", 1)
    root = cluster.run("deploy", DOCUMENTS_PATH)["root"]
    for replica_count in [3, 5]:
        shelves = [cluster.run("call", root, "createShelf", replica_count)["result"]["$ref"] for _ in range(50)]
        hosts = [cluster.run("locate", shelf)["replicas"] for shelf in shelves]
        layouts = {(len(nodes), len({domains[node] for node in nodes})) for nodes in hosts}
        print_result("placement", requested_replica_count=replica_count, replica_and_domain_counts=sorted(layouts))
    timeline_counts = []
    for _ in range(4):
        connection = cluster.connect_http(2)
        for _ in range(500):
            status, body = post_request(connection, "call", root, "createShelvesAndAbort", 10)
            assert status == 409 and body["error"]["code"] == "application_error", body
        timeline_counts.append(cluster.run("status")["timeline_count"])
        time.sleep(70)
    print_result("aborted_vats", aborted_count_per_round=5000, timeline_counts=timeline_counts)


def run_cases(cluster, cases):
    for name in cluster.options.variants or cases:
        measure_case, *arguments = cases[name]
        with Cluster(cluster.options, name) as new_cluster:
            print_result(name, **measure_case(Workload(new_cluster), *arguments))


def measure_steps(cluster):
    """The delay that the largest transactions and a large deploy cause in other vats."""
    run_cases(cluster, STEP_CASES)


def measure_exhaustion(cluster):
    """Inputs that need more time, or more memory than --memory-limit-mib, than a node has."""
    run_cases(cluster, EXHAUSTION_CASES)


MEASUREMENTS = {
    "latency": measure_latency,
    "restore": measure_restore,
    "archive": measure_archive,
    "moves": measure_moves,
    "move-crashes": measure_move_crashes,
    "restarts": measure_restarts,
    "bulk-restarts": measure_bulk_restarts,
    "repair": measure_repair,
    "mass-failures": measure_mass_failures,
    "directory-outage": measure_directory_outage,
    "large-state": measure_large_state,
    "vats": measure_vats,
    "steps": measure_steps,
    "exhaustion": measure_exhaustion,
}


def main():
    descriptions = "\n".join(f"{name}: {function.__doc__}" for name, function in MEASUREMENTS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=descriptions, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    all_cores = ",".join(map(str, os.sched_getaffinity(0)))
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS, metavar="MEASUREMENT")
    parser.add_argument("--binary", default="vatline")
    parser.add_argument("--directory", type=Path, default=".vatline/measurements", help="where the clusters are")
    parser.add_argument("--base-port", type=int, default=7600, help="the first of 50 ports")
    parser.add_argument("--node-cores", default=all_cores, help="a list for taskset")
    parser.add_argument("--client-cores", default=all_cores, help="a list for taskset")
    parser.add_argument("--scale", default=1, help="of the Furlong data set")
    parser.add_argument("--rate", default=10000, help="of the Furlong load, per second")
    parser.add_argument("--rounds", type=int, default=3, help="of latency, move-crashes and bulk-restarts")
    parser.add_argument("--variants", nargs="+", help="of latency, steps and exhaustion; the default is all")
    parser.add_argument("--backup-location", help="of restore and archive, such as s3://BUCKET/PREFIX; else a directory")
    parser.add_argument("--state-mib", type=int, default=4096, help="of large-state")
    parser.add_argument("--memory-limit-mib", type=int, default=1024, help="of each node in large-state, steps and exhaustion")
    options = parser.parse_args()
    options.directory = options.directory.absolute()
    for name in options.measurements:
        with Cluster(options) as cluster:
            MEASUREMENTS[name](cluster)


if __name__ == "__main__":
    main()
