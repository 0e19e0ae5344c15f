"""A loopback cluster and an HTTP client for the scripts in this directory. Standard library only.

Environment: VATLINE_BINARY (required), VATLINE_OLD_BINARY (release 0.1.0), VATLINE_SOURCE (a checkout), TMPDIR (cluster data).
Exit status of run_script: 0 if the promise held, 1 if it was broken, 2 if the setup failed.
"""
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from dataclasses import dataclass
from pathlib import Path

BINARY = str(Path(os.environ["VATLINE_BINARY"]).resolve())
OLD_BINARY = os.environ.get("VATLINE_OLD_BINARY") and str(Path(os.environ["VATLINE_OLD_BINARY"]).resolve())
IS_CONTROL = "--control" in sys.argv
HAS_NAMESPACE = "VATLINE_HAS_NAMESPACE" in os.environ
# In a network namespace, the group id of a socket identifies its node.
BASE_GROUP_ID = 61000
NO_RESPONSE = 0
FINAL_STATUSES = (200, 400, 403, 409, 413)
IMPORTS = ("import { Counter, Persistent, PersistentList, PersistentMap, create, destroy, facet, getRef, getRefStatus, "
           'isSameObject, replaceRef, revoke, send, tryCall, type Ref } from "vatline";\n')

ACCOUNT_SOURCE = """
export class Account extends Persistent {
  balance = 0;
  addAmount(amount: number) { return (this.balance += amount); }
  getBalance() { return this.balance; }
}
export default class Bank extends Persistent {
  openAccount() { return create(Account, [], { newVat: true }); }
  echoAccount(account: Ref<Account>) { return account; }
}
"""


class SetupError(Exception):
    pass


@dataclass
class Reply:
    status: int
    body: dict

    result = property(lambda self: self.body.get("result"))
    code = property(lambda self: (self.body.get("error") or {}).get("code"))
    message = property(lambda self: (self.body.get("error") or {}).get("message", ""))
    is_committed = property(lambda self: self.status == 200)

    def __str__(self):
        if self.status == NO_RESPONSE:
            return "no response"
        return f"{self.code}: {self.message[:220]}" if self.code else json.dumps(self.result)[:400]


def enter_network_namespace():
    """Runs this script again in a new network namespace, which Cluster.isolate_nodes needs."""
    if not HAS_NAMESPACE:
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "VATLINE_HAS_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def find_base_port(port_count):
    """Returns the first of port_count consecutive ports that are free for TCP and UDP."""
    for _ in range(200):
        base_port = random.randrange(12000, 30000)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(type=socket_type)).bind(("127.0.0.1", port))
            return base_port
    raise SetupError(f"no range of port_count={port_count} ports is free")


class Cluster:
    """A context manager that starts node_count processes, and kills them and deletes their data at the end."""

    def __init__(self, node_count=3, configuration="", binary=BINARY, backup_directory=None):
        self.configuration, self.binary, self.backup_directory = configuration, binary, backup_directory
        self.node_count, self.processes, self.client_processes, self.root = node_count, {}, [], None
        self.directory = Path(tempfile.mkdtemp(prefix="vatline-application-"))
        self.base_port = find_base_port(2 * node_count + 8)

    def __enter__(self):
        try:
            if self.backup_directory:
                self.require_command(*self.build_restore_arguments())
            else:
                self.require_command("cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", self.node_count,
                                     "--base-port", self.base_port)
            for node_id in range(1, self.node_count + 1):
                with open(self.get_node_directory(node_id) / "node.toml", "a") as file:
                    file.write("\n" + self.configuration)
                self.start_node(node_id)
            self.wait_until_healthy()
            if self.backup_directory:
                self.require_command("cluster", "open")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.client_processes:
            process.kill()
            process.wait()
        for node_id in self.processes:
            self.kill_node(node_id)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_node_directory(self, node_id):
        return self.directory / "cluster" / "nodes" / str(node_id)

    def build_restore_arguments(self):
        hosts_path = self.write_file("hosts", "127.0.0.1\n" * self.node_count)
        return "restore", self.backup_directory, "--cluster-key", f"{self.backup_directory}/cluster.key", "--hosts-file", hosts_path, "--base-port", self.base_port

    def compile_library(self, name):
        """Compiles NAME.c beside this file, and returns the path for LD_PRELOAD."""
        path = self.directory / f"{name}.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", path, Path(__file__).with_name(f"{name}.c")], check=True)
        return str(path)

    def interrupt_command(self, file_name, rename_count, *arguments):
        """Runs a command, which gets SIGKILL once it has replaced file_name in the cluster directory rename_count times."""
        process = self.run_command(*arguments, environment={
            "LD_PRELOAD": self.compile_library("kill_after_rename"), "KILL_PATH": str(self.directory / "cluster" / file_name),
            "KILL_COUNT": str(rename_count)})
        if process.returncode != -signal.SIGKILL:
            raise SetupError(f"arguments={arguments} ended with exit_code={process.returncode}: {process.stderr[-300:]}")

    def start_node(self, node_id, environment=None):
        directory = self.get_node_directory(node_id)
        with open(directory / "node.log", "a") as log:
            self.processes[node_id] = subprocess.Popen([self.binary, "node", "--config", directory / "node.toml"],
                                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=directory,
                                                       env={**os.environ, **(environment or {})},
                                                       group=BASE_GROUP_ID + node_id if HAS_NAMESPACE else None)

    def kill_node(self, node_id):
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def isolate_nodes(self, node_ids):
        """Drops the packets between node_ids and the other nodes. An empty list ends the partition."""
        assert HAS_NAMESPACE and os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
        rules = "".join(f"meta skgid {BASE_GROUP_ID + source} meta l4proto {{ tcp, udp }} th dport {self.base_port + 2 * target - 2} drop\n"
                        for source in self.processes for target in self.processes if (source in node_ids) != (target in node_ids))
        table = f"table inet partition {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input="table inet partition\ndelete table inet partition\n" + table, text=True, check=True)

    def list_exited_ids(self):
        return [node_id for node_id, process in self.processes.items() if process.poll() is not None]

    def read_log(self, node_id):
        return (self.get_node_directory(node_id) / "node.log").read_text(errors="replace")

    def list_metrics(self, name_part):
        """Returns NAME=SUM for each counter whose name contains name_part, summed over the reachable nodes."""
        sums = {}
        for node_id in self.processes:
            with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.base_port + 2 * node_id - 1, timeout=3)) as connection:
                connection.request("GET", "/metrics")
                for line in connection.getresponse().read().decode().splitlines():
                    name, _, value = line.rpartition(" ")
                    if name_part in name and name.endswith("_total") and not line.startswith("#"):
                        sums[name] = sums.get(name, 0) + float(value)
        return [f"{name}={total:g}" for name, total in sums.items()]

    def run_command(self, *arguments, timeout=90, environment=None, input_text=""):
        return subprocess.run([self.binary, *map(str, arguments), "--cluster", self.directory / "cluster", "--json"],
                              input=input_text, capture_output=True, text=True, timeout=timeout, env={**os.environ, **(environment or {})})

    def require_command(self, *arguments):
        process = self.run_command(*arguments)
        if process.returncode != 0:
            raise SetupError(f"arguments={arguments} failed: {process.stderr[-600:]} {process.stdout[-600:]}")
        return json.loads(process.stdout or "null")

    def wait_until_healthy(self, timeout=60):
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            process = self.run_command("status")
            if process.returncode == 0 and (status := json.loads(process.stdout))["timeline_count"] > 1 and not (
                    status["under_replicated_timelines"] or status["leaderless_timeline_count"]):
                return
            time.sleep(0.1)
        raise SetupError(f"the cluster is not healthy after timeout={timeout} s")

    def write_file(self, relative_path, text):
        path = self.directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def try_deploy(self, source, *options):
        """Deploys IMPORTS + source. Returns None if the deploy is accepted, and otherwise its error message."""
        process = self.run_command("deploy", *options, self.write_file("app.ts", IMPORTS + source))
        self.deploy_warnings = process.stderr
        if process.returncode != 0:
            return " ".join((process.stderr or process.stdout).split())[:600]
        if "--check" not in options:
            self.root = {"$ref": json.loads(process.stdout)["root"]}

    def deploy_source(self, source):
        if (message := self.try_deploy(source)) is not None:
            raise SetupError(f"the deploy failed: {message}")

    def post_request(self, endpoint, payload, node_id=None):
        running_ids = [key for key, process in self.processes.items() if process.poll() is None]
        port = self.base_port + 2 * (node_id or random.choice(running_ids or [1])) - 1
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=payload.get("timeout_ms", 20000) / 1000 + 2)
        try:
            credential = (self.directory / "cluster" / "operator.credential").read_text().strip()
            connection.request("POST", f"/v1/{endpoint}", json.dumps(payload), {"Authorization": f"Bearer {credential}"} if endpoint == "record" else {})
            response = connection.getresponse()
            return Reply(response.status, json.loads(response.read()))
        except (OSError, http.client.HTTPException):
            return Reply(NO_RESPONSE, {})
        finally:
            connection.close()

    def call_method(self, target, method, *arguments, endpoint="call", timeout=40, attempt_timeout=30, node_id=None):
        """Repeats one id until the answer is final or timeout has passed."""
        payload = {"ref": target["$ref"], "method": method, "args": arguments, "timeout_ms": int(attempt_timeout * 1000)}
        if endpoint == "call":
            payload["id"] = uuid.uuid4().hex
        deadline = time.monotonic() + timeout
        while (reply := self.post_request(endpoint, payload, node_id)).status not in FINAL_STATUSES and time.monotonic() < deadline:
            time.sleep(0.05)
        return reply

    def fetch_result(self, target, method, *arguments, **options):
        reply = self.call_method(target, method, *arguments, **options)
        if not reply.is_committed:
            raise SetupError(f"method={method} failed: {reply}")
        return reply.result

    def locate_object(self, reference):
        while (location := self.require_command("locate", reference["$ref"]))["leader"] is None:
            time.sleep(0.1)
        return location

    def move_object(self, reference, node_ids):
        """Moves the reference's timeline, and returns its id. node_ids[0] becomes its leader."""
        timeline = self.locate_object(reference)["timeline"]
        self.require_command("timeline", "move", timeline, "--to", ",".join(map(str, node_ids)))
        wait_until(lambda: self.locate_object(reference)["leader"] == node_ids[0], f"node={node_ids[0]} leads timeline={timeline}")
        return timeline

    def start_javascript(self, source, *arguments):
        """Starts a Node.js module in which `vatline` and `config` are defined. VATLINE_SOURCE needs `npm ci`."""
        checkout = Path(os.environ["VATLINE_SOURCE"]).resolve()
        subprocess.run([checkout / "node_modules/.bin/tsc", "-p", checkout / "packages/vatline", "--outDir", self.directory / "client"], check=True)
        self.write_file("client/package.json", '{"type": "module"}')
        path = self.write_file("program.mjs", 'import * as vatline from "./client/index.js";\n'
                               f'const config = await vatline.loadClientConfig({json.dumps(str(self.directory / "cluster"))});\n{source}')
        self.client_processes.append(subprocess.Popen(["node", path, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        return self.client_processes[-1]

    def read_turns(self, timeline, node_id=None):
        """Returns the turns that /v1/record has of timeline, and the last reply."""
        turns, payload = [], {"timelines": [timeline]}
        while (reply := self.post_request("record", payload, node_id)).body.get("turns"):
            turns += reply.body["turns"]
            payload["cursor"] = reply.body["cursor"]
        return turns, reply


def wait_until(is_satisfied, description, timeout=30):
    deadline = time.monotonic() + timeout
    while not (result := is_satisfied()):
        if time.monotonic() > deadline:
            raise SetupError(f"not true after timeout={timeout} s: {description}")
        time.sleep(0.05)
    return result


def run_script(check_promise):
    """Runs check_promise, which returns (has_held, summary). Prints the summary last, and exits."""
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_held, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(("OK: " if has_held else "BUG: ") + summary)
    sys.exit(0 if has_held else 1)
