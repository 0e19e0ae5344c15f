"""Loopback clusters and an HTTP client for the scripts in this directory. Standard library only.

Environment: VATLINE_BINARY (required), VATLINE_OLD_BINARY (release 0.1.0, for upgrade scripts), TMPDIR (cluster data).
Exit status of a script: 0 if the promise held, 1 if it was broken, 2 if the trigger could not be set up.
"""
import asyncio
import collections
import contextlib
import json
import os
import random
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import traceback
import uuid
from dataclasses import dataclass
from pathlib import Path
from time import monotonic

BINARY = str(Path(os.environ["VATLINE_BINARY"]).resolve())
OLD_BINARY = os.environ.get("VATLINE_OLD_BINARY") and str(Path(os.environ["VATLINE_OLD_BINARY"]).resolve())
IS_CONTROL = "--control" in sys.argv
NOT_CONNECTED, NO_RESPONSE = 0, 1
FINAL_STATUSES = (200, 400, 403, 409, 413)
PORT_COUNT = 52
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="vatline-backup-"))
CLUSTERS = []


def find_base_port():
    while True:
        base_port = random.SystemRandom().randrange(10000, 32000, PORT_COUNT)
        if any(cluster.base_port == base_port for cluster in CLUSTERS):
            continue
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(base_port, base_port + PORT_COUNT):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(socket.AF_INET, kind)).bind(("127.0.0.1", port))
            return base_port


@dataclass
class Reply:
    status: int
    body: dict
    latency: float

    result = property(lambda self: self.body.get("result"))
    code = property(lambda self: (self.body.get("error") or {}).get("code"))
    message = property(lambda self: (self.body.get("error") or {}).get("message", ""))

    def __str__(self):
        detail = f"{self.code}: {self.message[:200]}" if self.code else str(self.body.get("result", self.body))[:200]
        return f"status={self.status} latency={self.latency:.2f}s {detail}"


async def run_program(*arguments, timeout=120, environment=None):
    """Returns (exit code, stdout, stderr)."""
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
        process = subprocess.Popen(list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=output, stderr=errors,
                                   env={**os.environ, **(environment or {})})
        deadline = monotonic() + timeout
        try:
            while process.poll() is None and monotonic() < deadline:
                await asyncio.sleep(0.01)
        finally:
            process.kill()
            process.wait()
        output.seek(0), errors.seek(0)
        return process.returncode, output.read(), errors.read()


class Cluster:
    def __init__(self, binary=BINARY):
        self.binary, self.base_port = binary, find_base_port()
        self.directory = WORK_DIRECTORY / f"cluster-{len(CLUSTERS)}"
        self.processes, self.environment, self.node_environments, self.root = {}, {}, {}, None
        self.idle_connections = collections.defaultdict(list)
        CLUSTERS.append(self)

    def get_node_directory(self, node_id):
        return self.directory / "nodes" / str(node_id)

    async def run_command(self, *arguments, timeout=120, requires_success=True, binary=None):
        """Returns (exit code, stdout, stderr). A salvage is first allowed on every node."""
        for node_id in self.processes if "--salvage" in arguments else []:
            await run_program(BINARY, "node", "allow-salvage", "--config", self.get_node_directory(node_id))
        result = await run_program(binary or self.binary, *arguments, "--cluster", self.directory, "--json", timeout=timeout,
                                   environment=self.environment)
        assert result[0] == 0 or not requires_success, f"arguments={arguments} exit_code={result[0]} output={(result[1] + result[2])[-800:]}"
        return result

    async def read_json(self, *arguments):
        return json.loads((await self.run_command(*arguments))[1])

    async def locate_object(self, reference):
        while (location := await self.read_json("locate", reference["$ref"]))["leader"] is None:
            await asyncio.sleep(0.1)
        return location

    async def move_object(self, reference, node_ids):
        """Moves the reference's timeline, and returns its id. node_ids[0] becomes its leader."""
        timeline = (await self.locate_object(reference))["timeline"]
        await self.run_command("timeline", "move", timeline, "--to", ",".join(map(str, node_ids)))
        deadline = monotonic() + 20
        while (await self.locate_object(reference))["leader"] != node_ids[0]:
            assert monotonic() < deadline, f"node={node_ids[0]} does not lead timeline={timeline} after timeout=20 s"
            await asyncio.sleep(0.1)
        return timeline

    def start_node(self, node_id):
        directory = self.get_node_directory(node_id)
        with open(directory / "node.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(
                [self.binary, "node", "--config", directory / "node.toml"], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env={**os.environ, **self.environment, **self.node_environments.get(node_id, {})})

    def stop_nodes(self, node_ids=None, signal_number=signal.SIGKILL):
        processes = [self.processes[node_id] for node_id in (self.processes if node_ids is None else node_ids)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def list_running_ids(self):
        return [node_id for node_id, process in self.processes.items() if process.poll() is None]

    async def start_nodes(self, node_count, configuration=""):
        for node_id in range(1, node_count + 1):
            with open(self.get_node_directory(node_id) / "node.toml", "a") as file:
                file.write("\n" + configuration)
            self.start_node(node_id)
        assert await self.wait_until_healthy(40), "the cluster is not healthy after timeout=40 s"
        if self.binary == BINARY and "[archive]" in (self.get_node_directory(1) / "node.toml").read_text():
            await self.run_command("archive", "init", requires_success=False)

    async def wait_until_healthy(self, timeout):
        deadline = monotonic() + timeout
        while monotonic() < deadline:
            exit_code, output, _ = await self.run_command("status", requires_success=False)
            if exit_code == 0 and (status := json.loads(output))["timeline_count"] > 1 and not any(
                    status[name] for name in ("under_replicated_timelines", "leaderless_timeline_count", "moving_timeline_count")):
                return True
            await asyncio.sleep(0.2)
        return False

    async def upgrade_binary(self, signal_number=signal.SIGTERM):
        """Stops all nodes, and starts them with VATLINE_BINARY."""
        self.stop_nodes(signal_number=signal_number)
        self.binary = BINARY
        await self.start_nodes(len(self.processes))

    async def deploy_source(self, source, *options, requires_success=True, binary=None):
        (path := WORK_DIRECTORY / "application.ts").write_text(source)
        result = await self.run_command("deploy", path, *options, requires_success=requires_success, binary=binary)
        if result[0] == 0 and not options:
            self.root = {"$ref": json.loads(result[1])["root"]}
        return result

    async def post_request(self, endpoint, payload, node_id=None):
        """Makes one attempt through node_id, or through a random running node."""
        port = self.base_port + 2 * (node_id or random.choice(self.list_running_ids() or [1])) - 1
        content, pool, writer, start_time = json.dumps(payload).encode(), self.idle_connections[port], None, monotonic()
        headers = f"Host: 127.0.0.1:{port}\r\nContent-Length: {len(content)}\r\n"
        if endpoint == "record":
            headers += f"Authorization: Bearer {(self.directory / 'operator.credential').read_text().strip()}\r\n"
        while pool and (pool[-1][0].at_eof() or pool[-1][1].is_closing()):
            pool.pop()[1].close()
        try:
            async with asyncio.timeout(payload.get("timeout_ms", 60000) / 1000 + 2):
                reader, writer = pool.pop() if pool else await asyncio.open_connection("127.0.0.1", port)
                writer.write(f"POST /v1/{endpoint} HTTP/1.1\r\n{headers}\r\n".encode() + content)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                body = await reader.readexactly(int(head.partition("content-length:")[2].split()[0]))
        except (OSError, asyncio.IncompleteReadError):
            if writer:
                writer.close()
            return Reply(NO_RESPONSE if writer else NOT_CONNECTED, {}, monotonic() - start_time)
        writer.close() if "connection: close" in head else pool.append((reader, writer))
        return Reply(int(head.split()[1]), json.loads(body), monotonic() - start_time)

    async def send_call(self, target, method, *arguments, endpoint="call", request_id=None, timeout=10, node_id=None):
        payload = {"ref": target["$ref"], "method": method, "args": arguments, "timeout_ms": max(1, int(timeout * 1000))}
        return await self.post_request(endpoint, payload | ({"id": request_id or uuid.uuid4().hex} if endpoint == "call" else {}), node_id)

    async def send_until_final(self, target, method, *arguments, request_id=None, total_timeout=40, **options):
        """Repeats one id until the answer is final or total_timeout has passed. The latency includes all attempts."""
        request_id, start_time = request_id or uuid.uuid4().hex, monotonic()
        while True:
            reply = await self.send_call(target, method, *arguments, request_id=request_id, **options)
            reply.latency = monotonic() - start_time
            if reply.status in FINAL_STATUSES or reply.latency > total_timeout:
                return reply
            await asyncio.sleep(random.uniform(0.02, 0.2))

    async def fetch_result(self, target, method, *arguments, **options):
        reply = await self.send_until_final(target, method, *arguments, **options)
        assert reply.status == 200, f"method={method} {reply}"
        return reply.result

    async def fetch_outcome(self, target, request_id, total_timeout=40):
        deadline = monotonic() + total_timeout
        while (reply := await self.post_request("outcome", {"ref": target["$ref"], "id": request_id, "timeout_ms": 10000})).status != 200:
            assert monotonic() < deadline, f"outcome of id={request_id}: {reply}"
            await asyncio.sleep(0.1)
        return reply.body["outcome"]

    def list_log_lines(self):
        return [f"node {node_id}: {line[:300]}" for node_id in self.processes
                for line in re.sub(r"\x1b\[\d+m", "", (self.get_node_directory(node_id) / "node.log").read_text(errors="replace")).splitlines()]

    def remove_cluster(self):
        self.stop_nodes()
        if self.directory.exists():
            for line in [line for line in self.list_log_lines() if " INFO " not in line and " WARN " not in line][:6]:
                print("log:", line)
        for pool in self.idle_connections.values():
            while pool:
                pool.pop()[1].close()
        shutil.rmtree(self.directory, ignore_errors=True)


async def create_cluster(source, node_count=3, configuration="", binary=BINARY, environment=None, node_environments=None):
    assert binary, "VATLINE_OLD_BINARY is not set"
    cluster = Cluster(binary)
    cluster.environment, cluster.node_environments = environment or {}, node_environments or {}
    await cluster.run_command("cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", node_count, "--base-port", cluster.base_port)
    await cluster.start_nodes(node_count, configuration)
    if source:
        await cluster.deploy_source(source)
    return cluster


async def restore_cluster(location, node_count=3, *options, configuration="", binary=BINARY, environment=None):
    cluster = Cluster(binary)
    cluster.environment = environment or {}
    (hosts_path := WORK_DIRECTORY / f"hosts-{cluster.base_port}").write_text("127.0.0.1\n" * node_count)
    if not any(str(option).endswith("cluster-key") for option in options):
        options = (*options, "--cluster-key", f"{location}/cluster.key")
    cluster.restore_summary = await cluster.read_json("restore", location, "--hosts-file", hosts_path, "--base-port", cluster.base_port, *options)
    await cluster.start_nodes(node_count, configuration)
    if binary == BINARY:
        await cluster.run_command("cluster", "open")
    if (token_path := cluster.directory / "root.token").exists():
        cluster.root = {"$ref": token_path.read_text().strip()}
    return cluster


def run_script(check_product):
    """Runs the coroutine function check_product, which returns (is_correct, summary). Prints the summary last and exits."""
    async def run_with_cleanup():
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, asyncio.current_task().cancel)
        try:
            return await check_product()
        finally:
            for cluster in CLUSTERS:
                cluster.remove_cluster()
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    sys.stdout.reconfigure(line_buffering=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        is_correct, summary = asyncio.run(run_with_cleanup())
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        print(f"setup failed: expected the trigger to be set up, got {error!r}"[:900])
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)


SMALL_SOURCE = Path(__file__).with_name("small_application.ts").read_text()
