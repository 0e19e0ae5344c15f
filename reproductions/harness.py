"""Clusters whose nodes each have a network namespace, joined by a bridge in the script's own namespace.

Needs root, `unshare`, `nsenter`, `ip` and `nft`. README.md lists the environment variables.
Node N of the script's cluster K has the address 10.9.K.N, and clients have 10.9.K.254. K counts from 0.
"""
import asyncio
import collections
import contextlib
import itertools
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from dataclasses import dataclass
from pathlib import Path
from time import monotonic

BINARY = str(Path(os.environ["VATLINE_BINARY"]).resolve())
FAULTS_BINARY = str(Path(os.environ.get("VATLINE_FAULTS_BINARY", Path(BINARY).with_name("vatline-faults"))).resolve())
OLD_BINARY = os.environ.get("VATLINE_OLD_BINARY") and str(Path(os.environ["VATLINE_OLD_BINARY"]).resolve())
NOT_CONNECTED, NO_RESPONSE = 0, 1
FINAL_STATUSES = (200, 400, 403, 409, 413)
CLIENT = 254
MAX_NODE_ID = 64
IS_CONTROL = "--control" in sys.argv
ACCOUNTS_SOURCE = (Path(__file__).parent / "accounts.ts").read_text()
WORK_DIRECTORY = Path(tempfile.gettempdir()) / f"vatline-{uuid.uuid4().hex[:12]}"
CLUSTERS = []


@dataclass
class Reply:
    status: int
    body: dict
    latency: float

    result = property(lambda self: self.body.get("result"))
    code = property(lambda self: (self.body.get("error") or {}).get("code"))
    message = property(lambda self: (self.body.get("error") or {}).get("message", ""))

    def __str__(self):
        detail = f"{self.code}: {self.message[:200]}" if self.code else str(self.body)[:100]
        return f"status={self.status} latency={self.latency:.2f}s {detail}"


def run_shell(command, input_text=None):
    subprocess.run(command, shell=True, check=True, input=input_text, text=True)


async def run_program(*arguments, timeout=120, environment=None):
    """Returns (exit code, stdout, stderr)."""
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
        process = subprocess.Popen(list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=output, stderr=errors, env=os.environ | (environment or {}))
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
    """environment applies to all commands and nodes, and node_environments has further variables by node id."""

    def __init__(self, binary=BINARY, environment=None, node_environments=None):
        self.binary, self.environment, self.node_environments = binary, environment or {}, node_environments or {}
        self.number, self.directory = len(CLUSTERS), WORK_DIRECTORY / f"cluster-{len(CLUSTERS)}"
        self.processes, self.namespaces, self.root = {}, {}, None
        self.idle_connections, self.paused_ids, self.crashes = collections.defaultdict(list), set(), []
        CLUSTERS.append(self)
        run_shell("ip -batch -", f"link add br{self.number} address {self.get_link_address(CLIENT)} type bridge\n"
                  f"addr add {self.get_address(CLIENT)}/24 dev br{self.number}\nlink set br{self.number} up\n")

    node_ids = property(lambda self: list(self.processes))

    def get_address(self, node_id):
        return f"10.9.{self.number}.{node_id}"

    def get_link_address(self, node_id):
        return f"02:00:00:00:{self.number:02x}:{node_id:02x}"

    def get_node_directory(self, node_id):
        return self.directory / "nodes" / str(node_id)

    def create_namespace(self, node_id):
        assert node_id <= MAX_NODE_ID, f"node_id={node_id} exceeds MAX_NODE_ID={MAX_NODE_ID}"
        holder = self.namespaces[node_id] = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        format_neighbor = lambda peer, device: f"neigh add {self.get_address(peer)} lladdr {self.get_link_address(peer)} dev {device} nud permanent\n"
        link, bridge = f"v{self.number}-{node_id}", f"br{self.number}"
        run_shell("ip -batch -", f"link add {link} type veth peer name eth0 address {self.get_link_address(node_id)} netns {holder.pid}\n"
                  f"link set {link} master {bridge} up\n{format_neighbor(node_id, bridge)}")
        neighbors = "".join(format_neighbor(peer, "eth0") for peer in [*range(1, MAX_NODE_ID + 1), CLIENT] if peer != node_id)
        run_shell(f"nsenter -t {holder.pid} -n ip -batch -", f"link set lo up\naddr add {self.get_address(node_id)}/24 dev eth0\nlink set eth0 up\n"
                  f"{neighbors}route add 10.9.0.0/16 via {self.get_address(CLIENT)}\n")

    def set_drop_rules(self, rules):
        """Replaces the rules of all clusters. Each is (pairs of source and destination id, a further nft match)."""
        lines = ["flush chain bridge faults drops"]
        for pairs, match in rules:
            if elements := ", ".join(" . ".join(map(self.get_address, pair)) for pair in set(pairs)):
                lines.append(f"add rule bridge faults drops ip saddr . ip daddr {{ {elements} }} {match} drop")
        run_shell("nft -f -", "\n".join(lines) + "\n")

    async def run_command(self, *arguments, timeout=120, requires_success=True):
        """Returns (exit code, stdout, stderr)."""
        result = await run_program(self.binary, *arguments, "--cluster", self.directory, "--json", timeout=timeout, environment=self.environment)
        assert result[0] == 0 or not requires_success, f"arguments={arguments} exit_code={result[0]} output={(result[1] + result[2])[-1500:]}"
        return result

    async def read_json(self, *arguments):
        return json.loads((await self.run_command(*arguments))[1])

    async def get_status(self):
        return await self.read_json("status")

    async def locate_object(self, target, requires_leader=True):
        """target is a reference or a timeline id."""
        name = target["$ref"] if isinstance(target, dict) else target
        for _ in range(300):
            location = json.loads((await self.run_command("locate", name))[1])
            if location["leader"] is not None or not requires_leader:
                return location
            await asyncio.sleep(0.1)
        raise AssertionError(f"no leader for timeline={location['timeline']}")

    async def move_object(self, target, node_ids):
        """Moves the target's timeline. node_ids[0] becomes its leader."""
        await self.run_command("timeline", "move", (await self.locate_object(target))["timeline"], "--to", ",".join(map(str, node_ids)))
        for _ in range(300):
            if (await self.locate_object(target))["leader"] == node_ids[0]:
                return
            await asyncio.sleep(0.1)
        raise AssertionError(f"node={node_ids[0]} did not become the leader")

    async def create_account(self, node_ids=None):
        """Creates an account of accounts.ts in a new vat, on node_ids if they are given."""
        account = await self.fetch_result(self.root, "createAccount")
        if node_ids:
            await self.move_object(account, node_ids)
        return account

    def configure_node(self, node_id, configuration=""):
        path = self.get_node_directory(node_id) / "node.toml"
        text = path.read_text()
        text = text if "memory_limit_bytes" in text else f"memory_limit_bytes = {1 << 30}\n{text}"
        # Release 0.1.0 has no HTTPS.
        text = text if "tls =" in text or self.binary == OLD_BINARY else text.replace("[http]", "[http]\ntls = false")
        path.write_text(f"{text.rstrip()}\n{configuration}")

    def build_add_command(self):
        """Returns the arguments that announce a further node without starting it."""
        node_id = max(self.namespaces) + 1
        return "node", "add", "--id", node_id, "--host", self.get_address(node_id), "--no-start"

    def start_node(self, node_id):
        if node_id not in self.namespaces:
            self.create_namespace(node_id)
        if node_id in self.processes:
            self.stop_nodes([node_id])
        self.configure_node(node_id)
        directory = self.get_node_directory(node_id)
        variables = [f"{name}={value}" for name, value in (self.environment | self.node_environments.get(node_id, {})).items()]
        with open(directory / "node.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(
                ["nsenter", "-t", str(self.namespaces[node_id].pid), "-n", "env", "NO_COLOR=1", *variables, self.binary, "node", "--config", directory / "node.toml"],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    async def start_nodes(self, node_count, configuration=""):
        for node_id in range(1, node_count + 1):
            self.configure_node(node_id, configuration)
            self.start_node(node_id)
        assert await self.wait_until_healthy(60), "the cluster is not healthy after timeout=60 s"
        if self.binary == BINARY and "[archive]" in (self.get_node_directory(1) / "node.toml").read_text():
            await self.run_command("archive", "init", requires_success=False)

    def list_running_ids(self):
        return [node_id for node_id, process in self.processes.items() if process.poll() is None]

    def stop_nodes(self, node_ids=None, signal_number=signal.SIGKILL):
        """Waits until the nodes have exited. The default is all nodes."""
        processes = {node_id: self.processes[node_id] for node_id in (self.processes if node_ids is None else node_ids)}
        for node_id, process in processes.items():
            if process.poll() not in (None, 0, -signal.SIGKILL, -signal.SIGTERM):
                self.crashes.append((node_id, process.returncode))
            process.send_signal(signal_number)
        for node_id, process in processes.items():
            process.wait()
            self.paused_ids.discard(node_id)

    async def upgrade_binary(self, signal_number=signal.SIGTERM):
        """Stops all nodes, and starts them with VATLINE_BINARY."""
        self.stop_nodes(signal_number=signal_number)
        self.binary = BINARY
        await self.start_nodes(len(self.processes))

    def pause_node(self, node_id):
        if node_id in self.list_running_ids():
            self.processes[node_id].send_signal(signal.SIGSTOP)
            self.paused_ids.add(node_id)

    def resume_node(self, node_id):
        if node_id in self.paused_ids:
            self.processes[node_id].send_signal(signal.SIGCONT)
            self.paused_ids.discard(node_id)

    async def wait_until_healthy(self, timeout):
        deadline = monotonic() + timeout
        while monotonic() < deadline:
            exit_code, output, _ = await self.run_command("status", requires_success=False)
            if exit_code == 0 and (status := json.loads(output))["timeline_count"] > 1 and not any(
                    status[name] for name in ("under_replicated_timelines", "leaderless_timeline_count", "moving_timeline_count")):
                return True
            await asyncio.sleep(0.2)
        return False

    async def deploy_source(self, source, **options):
        (path := WORK_DIRECTORY / "application.ts").write_text(source)
        result = await self.run_command("deploy", path, **options)
        if result[0] == 0:
            self.root = {"$ref": json.loads(result[1])["root"]}
        return result

    async def send_http(self, node_id, request_line, content, timeout, headers=""):
        """Returns (status, body bytes)."""
        pool, writer = self.idle_connections[node_id], None
        while pool and (pool[-1][0].at_eof() or pool[-1][1].is_closing()):
            pool.pop()[1].close()
        try:
            async with asyncio.timeout(timeout):
                reader, writer = pool.pop() if pool else await asyncio.open_connection(self.get_address(node_id), 7401)
                writer.write(f"{request_line} HTTP/1.1\r\nHost: {self.get_address(node_id)}:7401\r\n{headers}Content-Length: {len(content)}\r\n\r\n".encode() + content)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                body = await reader.readexactly(int(head.partition("content-length:")[2].split()[0]))
        except (OSError, asyncio.IncompleteReadError):
            if writer:
                writer.close()
            return NO_RESPONSE if writer else NOT_CONNECTED, b"{}"
        writer.close() if "connection: close" in head else pool.append((reader, writer))
        return int(head.split()[1]), body

    def choose_node(self):
        return random.choice([node_id for node_id in self.list_running_ids() if node_id not in self.paused_ids] or [1])

    async def post_request(self, endpoint, payload, node_id=None):
        """Makes one attempt through node_id, or through a random running node."""
        start_time, headers = monotonic(), ""
        if endpoint == "record":
            headers = f"Authorization: Bearer {(self.directory / 'operator.credential').read_text().strip()}\r\n"
        status, body = await self.send_http(node_id or self.choose_node(), f"POST /v1/{endpoint}", json.dumps(payload).encode(),
                                            payload.get("timeout_ms", 10000) / 1000 + 2, headers)
        return Reply(status, json.loads(body), monotonic() - start_time)

    async def get_metrics(self, node_id):
        status, body = await self.send_http(node_id, "GET /metrics", b"", 3)
        lines = [line.rpartition(" ") for line in body.decode().splitlines() if line.startswith("vatline")]
        return {name: float(value) for name, _, value in lines}

    async def sum_transaction_metrics(self):
        """Returns the sums of vatline_transactions_* over the running nodes, without that prefix."""
        sums, prefix = collections.Counter(), "vatline_transactions_"
        for metrics in await asyncio.gather(*map(self.get_metrics, self.list_running_ids())):
            sums.update({name.removeprefix(prefix): int(value) for name, value in metrics.items() if name.startswith(prefix)})
        return sums

    async def send_call(self, target, method, *arguments, endpoint="call", request_id=None, timeout=10, node_id=None):
        payload = {"ref": target["$ref"], "method": method, "args": arguments, "timeout_ms": max(1, int(timeout * 1000))}
        return await self.post_request(endpoint, payload | ({"id": request_id or uuid.uuid4().hex} if endpoint == "call" else {}), node_id)

    async def send_until_final(self, target, method, *arguments, request_id=None, total_timeout=60, **options):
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
        return [f"node {node_id}: {line[:400]}" for node_id in self.namespaces
                for line in (self.get_node_directory(node_id) / "node.log").read_text(errors="replace").splitlines()]

    def list_log_errors(self):
        return [line for line in self.list_log_lines() if " INFO " not in line and " WARN " not in line and " DEBUG " not in line]

    def remove_cluster(self):
        self.stop_nodes()
        for line in self.list_log_errors()[:12]:
            print("log:", line)
        for _, writer in itertools.chain(*self.idle_connections.values()):
            writer.close()
        while self.namespaces:
            node_id, holder = self.namespaces.popitem()
            holder.kill()
            holder.wait()
            if log_directory := os.environ.get("VATLINE_LOG_DIRECTORY"):
                os.makedirs(log_directory, exist_ok=True)
                shutil.copy(self.get_node_directory(node_id) / "node.log", f"{log_directory}/{self.number}-{node_id}.log")
        shutil.rmtree(self.directory, ignore_errors=True)


class RustClient:
    """Sends requests through a process of client_bridge.rs."""

    async def start_process(self, binary, cluster):
        self.process = await asyncio.create_subprocess_exec(binary, cluster.directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, limit=1 << 26)
        self.futures, self.numbers = {}, itertools.count()
        self.reader_task = asyncio.create_task(self.read_answers())
        return self

    async def read_answers(self):
        async for line in self.process.stdout:
            number, status, body = json.loads(line)
            if not (future := self.futures.pop(number)).done():
                future.set_result((status, body))

    async def post_request(self, endpoint, payload, node_id=None):
        number, start_time = next(self.numbers), monotonic()
        future = self.futures[number] = asyncio.get_running_loop().create_future()
        self.process.stdin.write(json.dumps([number, endpoint, payload]).encode() + b"\n")
        try:
            async with asyncio.timeout(payload["timeout_ms"] / 1000 + 10):
                return Reply(*await future, monotonic() - start_time)
        except TimeoutError:
            return Reply(599, {}, monotonic() - start_time)


async def create_cluster(source, node_count=3, configuration="", binary=BINARY, environment=None, node_environments=None):
    """Deploys source, unless that is None."""
    assert binary, "VATLINE_OLD_BINARY is not set"
    cluster = Cluster(binary, environment, node_environments)
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, node_count + 1))))
    await cluster.start_nodes(node_count, configuration)
    if source:
        await cluster.deploy_source(source)
    return cluster


@contextlib.asynccontextmanager
async def start_cluster(*arguments, **options):
    """Like create_cluster, and removes the cluster at the end of the block."""
    cluster = await create_cluster(*arguments, **options)
    try:
        yield cluster
    finally:
        cluster.remove_cluster()


async def restore_cluster(location, node_count=3, *options, configuration="", environment=None):
    cluster = Cluster(environment=environment)
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("\n".join(map(cluster.get_address, range(1, node_count + 1))))
    key_options = () if "--cluster-key" in options else ("--cluster-key", f"{location}/cluster.key")
    cluster.restore_summary = await cluster.read_json("restore", location, "--hosts-file", hosts_path, *options, *key_options)
    await cluster.start_nodes(node_count, configuration)
    await cluster.run_command("cluster", "open")
    if (token_path := cluster.directory / "root.token").exists():
        cluster.root = {"$ref": token_path.read_text().strip()}
    return cluster


def run_script(check_product):
    """Runs the coroutine function check_product, which returns (is_correct, summary), in a new network namespace."""
    if os.environ.get("VATLINE_NAMESPACE_OWNER") != str(os.getpid()):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            print("expected a new network namespace; got an error from unshare")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "VATLINE_NAMESPACE_OWNER": str(os.getpid())})

    async def run_with_signal_handlers():
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, asyncio.current_task().cancel)
        run_shell("ip link set lo up")
        run_shell("nft -f -", "add table bridge faults\nadd chain bridge faults drops\n" + "".join(
            f"add chain bridge faults on_{hook} {{ type filter hook {hook} priority 0; }}\nadd rule bridge faults on_{hook} jump drops\n"
            for hook in ("input", "forward", "output")))
        WORK_DIRECTORY.mkdir(0o700)
        try:
            return await check_product()
        finally:
            for cluster in CLUSTERS:
                cluster.remove_cluster()
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    sys.stdout.reconfigure(line_buffering=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        is_correct, summary = asyncio.run(run_with_signal_handlers())
    except (Exception, asyncio.CancelledError) as error:
        traceback.print_exc()
        print(f"expected a complete setup; got {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)
