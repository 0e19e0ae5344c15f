"""Legal inputs that are as large as the limits allow. Each runs on a new cluster, beside calls to a vat of every node."""

import contextlib
import json
import multiprocessing
import shutil
import socket
import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import MIB, measure_seconds, post_request, wait_until

APPLICATION_PATH = Path(__file__).with_name("exhaustion.ts")
MEGABYTE = 1_000_000
TIMEOUT_SECONDS = 400
PROBE_INTERVAL_SECONDS = 0.002


class Workload:
    """A cluster with the application. `store` is in a vat that node 1 leads, and `other` in one that node 2 leads."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.create_nodes(3)
        for path in cluster.path.glob("nodes/*/node.toml"):
            path.write_text(f"memory_limit_bytes = {cluster.options.memory_limit_mib * MIB}\n{path.read_text()}")
        cluster.restart_with_settings("")
        self.root = cluster.run("deploy", APPLICATION_PATH)["root"]
        self.store, self.other = self.create_store(1), self.create_store(2)
        self.probes = {node: self.create_store(node) for node in cluster.read_nodes()}

    def create_store(self, leader):
        while True:
            [store] = self.call({"$ref": self.root}, "createChildren", 0, 1, 0, True)
            if self.cluster.run("locate", store["$ref"])["replicas"][0] == leader:
                return store

    def send_request(self, kind, target, method, *arguments):
        """Repeats the request until it has a final answer. Returns its result, or the code of its error."""
        fields = {"timeout_ms": 50_000, **({"id": uuid.uuid4().hex} if kind == "call" else {})}
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            with contextlib.closing(self.cluster.connect_http(1)) as connection:
                status, body = post_request(connection, kind, target["$ref"], method, *arguments, **fields)
            if status not in [429, 503, 504]:
                return body.get("result") if status == 200 else body["error"]["code"]
            assert time.monotonic() < deadline, f"status={status} after timeout_seconds={TIMEOUT_SECONDS}: {body}"
            time.sleep(0.2)

    def call(self, *arguments):
        return self.send_request("call", *arguments)

    def expect_result(self, expected, kind, *arguments):
        result = self.send_request(kind, *arguments)
        assert result == expected, f"method={arguments[1]} has result={result}, expected={expected}"

    def wait_for_count(self, store, count):
        wait_until(lambda: self.send_request("query", store, "getCount") == count, 180, 0.001 if count < 1000 else 0.1)

    def create_children(self, count, batch_size, byte_count, has_own_vat):
        keys = range(0, count, batch_size)
        batches = [self.call(self.store, "createChildren", key, batch_size, byte_count, has_own_vat) for key in keys]
        assert all(len(batch) == batch_size and isinstance(batch, list) for batch in batches), batches[-1]
        return [child for batch in batches for child in batch]

    def load_entries(self, count, batch_size, length, thread_count=1):
        def load_batch(key):
            self.expect_result(None, "call", self.store, "setEntries", key, batch_size, length)

        run_concurrently(load_batch, range(0, count, batch_size), thread_count)
        self.expect_result(count, "query", self.store, "getEntryCount")

    def run_probe(self, node, is_stopped, results):
        connection, longest_seconds, failure_count = self.cluster.connect_http(node), 0, 0
        while not is_stopped.wait(PROBE_INTERVAL_SECONDS):
            start_time = time.monotonic()
            failure_count += post_request(connection, "call", self.probes[node]["$ref"], "increment")[0] != 200
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        results.put((longest_seconds, failure_count))

    def measure_action(self, action):
        """Returns the figures of `action`, and those of the other vats and of the nodes while it runs."""
        cluster, is_stopped, results = self.cluster, multiprocessing.Event(), multiprocessing.Queue()
        counter_names = {
            "long_step_count": "server_long_steps_total",
            "long_step_seconds": "server_long_step_seconds_total",
            "campaign_count": "replication_campaigns_total",
            "recovery_count": "transactions_recoveries_total",
            "dropped_frame_count": "server_peer_frames_dropped_total",
        }
        initial_counts = {name: cluster.sum_metric(metric) for name, metric in counter_names.items()}
        for node in self.probes:
            multiprocessing.Process(target=self.run_probe, args=[node, is_stopped, results], daemon=True).start()
        time.sleep(0.1)
        start_time = time.monotonic()
        figures = {**(action() or {}), "seconds": round(time.monotonic() - start_time, 2)}
        # Participants apply a decision after the client has its answer.
        time.sleep(1)
        is_stopped.set()
        latencies, failure_counts = zip(*(results.get(timeout=TIMEOUT_SECONDS) for _ in self.probes))
        figures.update(other_vat_max_ms=round(1000 * max(latencies)), other_vat_failure_count=sum(failure_counts))
        for name, metric in counter_names.items():
            figures[name] = round(cluster.sum_metric(metric) - initial_counts[name], 3)
        figures["peak_resident_mib"] = cluster.read_peak_resident_mib()
        assert figures["peak_resident_mib"] < cluster.options.memory_limit_mib, figures
        return figures

    def measure_requests(self, expected, kind, *arguments, count=1):
        return self.measure_action(
            lambda: run_concurrently(lambda _: self.expect_result(expected, kind, *arguments), range(count))
        )


def run_concurrently(action, items, thread_count=None):
    with ThreadPoolExecutor(thread_count or len(items)) as pool:
        list(pool.map(action, items))


def measure_writes(workload, count, length, is_remote=False):
    store, other = workload.store, workload.other
    request = [store, "setEntriesOf", other, count, length] if is_remote else [other, "setEntries", 0, count, length]
    figures = workload.measure_requests(None, "call", *request)
    workload.expect_result(count, "query", other, "getEntryCount")
    return figures


def measure_reads(workload, expected, method, *arguments):
    workload.load_entries(100_000, 1000, 1)
    return workload.measure_requests(expected, "call", workload.store, method, *arguments)


def measure_messages(workload, method, count, *arguments):
    def deliver_messages():
        workload.expect_result(None, "call", workload.store, method, workload.other, count, *arguments)
        workload.wait_for_count(workload.other, count)

    return workload.measure_action(deliver_messages)


def measure_participants(workload, count, expected):
    workload.create_children(count, 500, 0, True)
    time.sleep(3)
    return workload.measure_requests(expected, "call", workload.store, "incrementChildren", count)


def measure_deploy(workload):
    method = "  compute{0}(value: number, label: string) {{ return label + (value * {0} + this.count); }}\n"
    methods = "".join(method.format(index) for index in range(100))
    classes = "".join(f"export class Extra{index} extends Store {{\n{methods}}}\n" for index in range(90))
    path = workload.cluster.path / "large.ts"
    path.write_text(APPLICATION_PATH.read_text() + classes)
    return workload.measure_action(lambda: {"versions": [workload.cluster.run("deploy", path)["version"] for _ in "ab"]})


def measure_large_field(workload):
    workload.call(workload.store, "overwriteContent", MEGABYTE)
    figures = workload.measure_action(
        lambda: run_concurrently(lambda _: workload.call(workload.store, "increment"), range(20_000), 8)
    )
    workload.expect_result(20_001, "query", workload.store, "getCount")
    return figures


def measure_large_writers(workload, count):
    children = workload.create_children(count, 100, 0, True)
    figures = workload.measure_action(
        lambda: run_concurrently(lambda child: workload.call(child, "overwriteContent", 4 * MEGABYTE), children)
    )
    run_concurrently(lambda child: workload.expect_result(1, "query", child, "getCount"), children, 2)
    return figures


def measure_queries(workload, megabyte_count, has_own_vat, query_count, expected):
    workload.create_children(megabyte_count, 4, MEGABYTE, has_own_vat)
    return workload.measure_requests(expected, "query", workload.store, "sumContentLengths", count=query_count)


def measure_unread_responses(workload):
    body = json.dumps({"ref": workload.store["$ref"], "method": "createText", "args": [15 * MIB]})

    def send_queries():
        connections = [workload.cluster.connect_http(1) for _ in range(40)]
        for connection in connections:
            connection.request("POST", "/v1/query", body)
        for connection in connections:
            # The node closes a connection that is not read.
            with contextlib.suppress(ConnectionResetError):
                connection.sock.recv(1, socket.MSG_PEEK)
        wait_until(lambda: workload.cluster.read_metric(1, "server_memory_used_bytes") < 50 * MEGABYTE)

    return workload.measure_action(send_queries)


def measure_oversized_handler(workload):
    def send_message():
        workload.call(workload.store, "sendEntries", workload.other, 650_000)
        wait_until(lambda: workload.cluster.sum_metric("transactions_dead_letters_total") == 1)

    return workload.measure_action(send_message)


def measure_deleted_rows(workload):
    cluster, store = workload.cluster, workload.store
    for index in range(1, 51):
        workload.call(store, "sendIncrements", workload.other, 20_000)
        workload.wait_for_count(workload.other, index * 20_000)
    latencies = [measure_seconds(lambda: workload.call(store, "sendIncrements", workload.other, 1)) for _ in range(100)]
    workload.call(store, "startTimers", 20_000)
    cpu_seconds = cluster.sum_metric("server_cpu_seconds_total")
    seconds = measure_seconds(lambda: workload.wait_for_count(store, 20_000))
    timer_cores = round((cluster.sum_metric("server_cpu_seconds_total") - cpu_seconds) / seconds, 2)
    return {"first_seconds": latencies[0], "median_seconds": statistics.median(latencies), "timer_cores": timer_cores}


def measure_endless_calls(workload):
    def send_call(_):
        connection = workload.cluster.connect_http(1)
        assert post_request(connection, "call", workload.store["$ref"], "runLoop", 1e15, timeout_ms=1000)[0] != 200

    def send_calls():
        run_concurrently(send_call, range(200))
        query = ["query", workload.probes[1], "runLoop", 3_000_000]
        return {"next_query_seconds": measure_seconds(lambda: workload.expect_result(3_000_000, *query))}

    return workload.measure_action(send_calls)


def measure_indirect_messages(workload):
    def deliver_message(count):
        workload.call(workload.store, "sendIndirectIncrement", workload.other, workload.probes[3])
        workload.wait_for_count(workload.probes[3], count)

    latencies = [measure_seconds(lambda: deliver_message(count)) for count in range(1, 101)]
    return {"median_seconds": statistics.median(latencies), "max_seconds": max(latencies)}


def measure_contended_keys(workload):
    def append_to_entry(index):
        workload.expect_result(None, "call", workload.store, "appendToEntry", index % 2, workload.other)

    run_concurrently(append_to_entry, range(4000), 32)
    series = [line.rsplit(" ", 1)[0] for line in workload.cluster.read_metric_lines(1) if not line.startswith("#")]
    assert len(series) == len(set(series)), "a series is repeated"
    return {"contended_series_count": sum("contended_cell" in name for name in series)}


def measure_large_repair(workload):
    cluster, count = workload.cluster, 2048 * 256
    figures = workload.measure_action(lambda: workload.load_entries(count, 256, 4096, 16))
    cluster.kill_nodes([3])
    wait_until(lambda: not cluster.is_healthy())
    shutil.rmtree(cluster.path / "nodes/3/data")
    cluster.start_nodes(3)
    figures["repair_seconds"] = wait_until(cluster.is_healthy, 600, 1)
    cluster.run("timeline", "move", cluster.run("locate", workload.store["$ref"])["timeline"], "--to", "3,1,2")
    wait_until(lambda: cluster.run("locate", workload.store["$ref"])["leader"] == 3)
    workload.expect_result(count, "query", workload.store, "getEntryCount")
    return {**figures, "repair_peak_resident_mib": cluster.read_peak_resident_mib()}


def measure_call(workload, expected, method, *arguments):
    return workload.measure_requests(expected, "call", workload.store, method, *arguments)


# Each case is a function, and its arguments after the workload.
STEP_CASES = {
    "idle": [lambda workload: workload.measure_action(lambda: time.sleep(2))],
    "writes": [measure_writes, 120_000, 1],
    "remote-writes": [measure_writes, 120_000, 1, True],
    "messages": [measure_messages, "sendIncrements", 120_000],
    "reads": [measure_reads, 100_000, "readEntries", 100_000],
    "long-scan": [measure_reads, 100_000, "scanEntries", 1, 100_000],
    "scans": [measure_reads, 15_000, "scanEntries", 15_000, 1],
    "participants": [measure_participants, 4000, 4000],
    "1-mib": [measure_writes, 1, MIB],
    "4-mib": [measure_writes, 4, MIB],
    "23-mib": [measure_writes, 23, MIB],
    "remote-23-mib": [measure_writes, 23, MIB, True],
    "deploy": [measure_deploy],
}

EXHAUSTION_CASES = {
    "large-handlers": [measure_messages, "sendOverwrites", 10_000, MEGABYTE],
    "large-field": [measure_large_field],
    "300-writers": [measure_large_writers, 300],
    # It needs 15 GB of disk space.
    "1000-writers": [measure_large_writers, 1000],
    "large-vat-queries": [measure_queries, 1200, False, 4, "limit_exceeded"],
    "wide-queries": [measure_queries, 1200, True, 4, "limit_exceeded"],
    "concurrent-queries": [measure_queries, 12, True, 200, 12 * MEGABYTE],
    "endless-vats": [measure_call, "limit_exceeded", "createVatsForever"],
    "unread-responses": [measure_unread_responses],
    "weak-map-chain": [measure_call, 200_000, "freeWeakMapChain", 200_000],
    "bound-functions": [measure_call, "limit_exceeded", "testBoundFunctions", 300_000],
    "oversized-handler": [measure_oversized_handler],
    "oversized-scans": [measure_reads, "limit_exceeded", "scanEntries", 30_000, 1],
    "oversized-participants": [measure_participants, 12_000, "limit_exceeded"],
    "deleted-rows": [measure_deleted_rows],
    "endless-calls": [measure_endless_calls],
    "indirect-messages": [measure_indirect_messages],
    "contended-keys": [measure_contended_keys],
    "bulk-load": [lambda workload: workload.measure_action(lambda: workload.load_entries(5_000_000, 20_000, 50, 16))],
    "large-repair": [measure_large_repair],
}
