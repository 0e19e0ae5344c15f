"""Drives a local cluster through the `vatline` command and the HTTP API."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

MIB = 1 << 20
POLL_INTERVAL_SECONDS = 0.1


def wait_until(is_done, timeout_seconds=300, interval_seconds=POLL_INTERVAL_SECONDS):
    """Returns the seconds until `is_done()` was true."""
    start_time = time.monotonic()
    while not is_done():
        if time.monotonic() - start_time > timeout_seconds:
            raise TimeoutError(f"the condition is false after timeout_seconds={timeout_seconds}")
        time.sleep(interval_seconds)
    return round(time.monotonic() - start_time, 3)


def measure_seconds(action):
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 3)


class Cluster:
    """A cluster directory. Leaving the context stops the nodes and deletes it."""

    def __init__(self, options, name="cluster", port_offset=0):
        self.options = options
        self.path = options.directory / name
        self.base_port = options.base_port + port_offset
        # The RLIMIT_DATA of the nodes that start from now on.
        self.memory_limit_mib = None
        self.path.mkdir(parents=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        subprocess.run(self.build_command(["cluster", "stop"]), capture_output=True)
        shutil.rmtree(self.path)

    def build_command(self, arguments, cores=None):
        command = ["taskset", "-c", cores or self.options.client_cores, self.options.binary, *arguments]
        if cores and self.memory_limit_mib:
            command = ["prlimit", f"--data={self.memory_limit_mib * MIB}", *command]
        return [*map(str, command), "--cluster", str(self.path), "--json"]

    def run(self, *arguments, cores=None):
        result = subprocess.run(self.build_command(arguments, cores), capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"arguments={arguments} failed: {result.stderr}{result.stdout}")
        return json.loads(result.stdout)

    def run_on_node_cores(self, *arguments):
        """For commands that start nodes, which inherit the cores."""
        return self.run(*arguments, cores=self.options.node_cores)

    def create_nodes(self, node_count):
        self.run_on_node_cores("cluster", "start", "--nodes", node_count, "--base-port", self.base_port)

    def start_nodes(self, node=None):
        self.run_on_node_cores("cluster", "start", *([] if node is None else ["--node", node]))

    def restart_with_settings(self, settings):
        """Restarts all nodes with the TOML text `settings` in place of that of the previous call."""
        self.run("cluster", "stop")
        marker = "\n# Settings of the measurement.\n"
        for path in self.path.glob("nodes/*/node.toml"):
            path.write_text(path.read_text().split(marker)[0] + marker + settings)
        self.start_nodes()
        if "[archive]" in settings:
            self.run("archive", "init")

    def read_nodes(self):
        return {node["id"]: node for node in json.loads((self.path / "cluster.json").read_text())["nodes"]}

    def read_peak_resident_mib(self):
        paths = [Path(f"/proc/{node['pid']}/status") for node in self.read_nodes().values()]
        return max(int(re.search(r"VmHWM:\s+(\d+)", path.read_text())[1]) for path in paths if path.exists()) // 1024

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            os.kill(self.read_nodes()[node]["pid"], signal_number)

    def kill_nodes(self, nodes):
        self.signal_nodes(nodes, signal.SIGKILL)

    def connect_http(self, node):
        return http.client.HTTPConnection(self.read_nodes()[node]["http_address"], timeout=60)

    def read_metric_lines(self, node):
        connection = self.connect_http(node)
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode().splitlines()

    def read_metric(self, node, name):
        lines = self.read_metric_lines(node)
        return next(float(line.split()[1]) for line in lines if line.startswith(f"vatline_{name} "))

    def sum_metric(self, name, nodes=None):
        return sum(self.read_metric(node, name) for node in nodes or self.read_nodes())

    def is_healthy(self):
        status = self.run("status")
        return not (
            status["under_replicated_timelines"]
            or status["moving_timeline_count"]
            or status["leaderless_timeline_count"]
        )


def post_request(connection, kind, token, method, *arguments, **fields):
    """Returns the status and the body of a call or a query."""
    connection.request("POST", f"/v1/{kind}", json.dumps({"ref": token, "method": method, "args": arguments, **fields}))
    response = connection.getresponse()
    return response.status, json.load(response)


class Furlong:
    """A run of `vatline bench furlong`. The context begins with its measurement, and ends with its verification."""

    def __init__(self, cluster, duration_seconds, *arguments, rate=None):
        options = cluster.options
        load = ["--scale", options.scale, "--rate", rate or options.rate, "--duration", duration_seconds]
        self.command = cluster.build_command(["bench", "furlong", *load, *arguments])

    def __enter__(self):
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        for line in self.process.stderr:
            if line.startswith("Hot timeline: "):
                self.hot_timeline = int(line.split()[-1])
            if "measuring for" in line:
                return self
        raise RuntimeError(f"the benchmark ended before its measurement: {line}")

    def __exit__(self, error_type, *_):
        if error_type:
            self.process.kill()
        output, errors = self.process.communicate()
        if not error_type:
            if self.process.returncode != 0:
                raise RuntimeError(f"the benchmark failed: {errors}{output[-2000:]}")
            self.report = json.loads(output)

    def summarize(self):
        report = self.report
        latencies = {kind: report["latency_ms"][kind] for kind in ["single", "purchase"]}
        # Buyers without funds abort by design.
        failures = {code: count for code, count in report["abort_counts"].items() if code != "counter_out_of_bounds"}
        return {
            "committed_per_second": round(report["committed_per_second"]),
            "latency_ms": {
                kind: {name: round(figures[name], 1) for name in ["p50", "p99", "max"]}
                for kind, figures in latencies.items()
            },
            "abort_counts": failures,
            "refusal_count": report["refusal_latency_ms"]["count"],
            "unanswered_count": report["unanswered_count"],
            "violation_count": report["violation_count"],
        }

    def find_longest_pause_ms(self, kinds, start_time, end_time):
        """Returns an upper bound of the longest time without a commit of `kinds` between two Unix times."""
        interval_ms, longest_count, count = self.report["interval_ms"], 0, 0
        for interval in self.report["timeline"]:
            if start_time <= (self.report["start_unix_ms"] + interval["offset_ms"]) / 1000 <= end_time:
                has_commits = any(interval.get(kind, {}).get("commit_count") for kind in kinds)
                count = 0 if has_commits else count + 1
                longest_count = max(longest_count, count)
        return (longest_count + 2) * interval_ms
