"""A loopback cluster of separate processes, and clients for it. Standard library only.

Environment: VATLINE_BINARY (required), VATLINE_OLD_BINARY (for the scripts that name it), TMPDIR.
"""
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

BINARY = str(Path(os.environ["VATLINE_BINARY"]).resolve())
APPLICATION = Path(__file__).with_name("application.ts")
IS_CONTROL = "--control" in sys.argv
# In a network namespace, node N runs with this group id plus N, so that nftables can match its sockets.
BASE_GROUP_ID = 61000


class SetupError(Exception):
    """The trigger could not be set up."""


def require_setup(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout, description, interval=0.1):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        require_setup(time.monotonic() < deadline, f"{description} did not happen within timeout={timeout} s")
        time.sleep(interval)
    return result


def enter_network_namespace():
    """Executes this script again in a new network namespace. It needs root, iproute2 and nftables."""
    if os.environ.get("VATLINE_PARENT_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        if os.geteuid() != 0 or subprocess.run(["unshare", "-n", "true"]).returncode != 0:
            print("expected permission to create a network namespace, got none")
            sys.exit(2)
        os.environ["VATLINE_PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def is_in_own_namespace():
    return os.environ.get("VATLINE_PARENT_NAMESPACE") not in (None, os.readlink("/proc/self/ns/net"))


def set_drop_rules(matches):
    """Replaces the firewall of the own namespace with one drop rule for each nftables match."""
    require_setup(is_in_own_namespace(), "firewall rules need enter_network_namespace()")
    rules = "".join(f"{match} drop\n" for match in matches)
    ruleset = f"flush ruleset\ntable inet faults {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def find_free_ports(port_count):
    for _ in range(200):
        base_port = random.randrange(20000, 30000, 2)
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    stack.enter_context(socket.socket(socket.AF_INET, kind)).bind(("127.0.0.1", port))
            return base_port
    raise SetupError(f"no range of port_count={port_count} free ports")


@dataclass
class Reply:
    status: int  # 0 if the connection failed.
    text: str

    @property
    def body(self):
        with contextlib.suppress(ValueError):
            if isinstance(document := json.loads(self.text), dict):
                return document
        return {}

    result = property(lambda self: self.body.get("result"))
    code = property(lambda self: (self.body.get("error") or {}).get("code"))

    def __str__(self):
        return f"status={self.status} {self.code or self.text[:140]}"


class Cluster:
    """With has_remote_files, each node runs from its own copy of nodes/ID, as in the documented installation."""

    def __init__(self, node_count=3, has_remote_files=True, top_level_config="", section_config="", backup_arguments=None,
                 binary=BINARY, source=None):
        self.binary, self.source = binary, source or APPLICATION.read_text()
        self.directory = Path(tempfile.mkdtemp(prefix="vatline-access-"))
        self.cluster_directory = self.directory / "cluster"
        self.node_ids = list(range(1, node_count + 1))
        self.base_port = find_free_ports(2 * node_count + 6)
        self.has_remote_files, self.processes, self.root = has_remote_files, {}, None
        self.top_level_config, self.section_config, self.backup_arguments = top_level_config, section_config, backup_arguments

    def __enter__(self):
        try:
            if self.backup_arguments:
                (hosts_file := self.directory / "hosts.txt").write_text(f"127.0.0.1:{self.base_port} nodes={len(self.node_ids)}\n")
                has_key = any(str(argument).endswith("cluster-key") for argument in self.backup_arguments)
                key_options = [] if has_key else ["--cluster-key", f"{self.backup_arguments[0]}/cluster.key"]
                self.run_json("restore", *self.backup_arguments, *key_options, "--hosts-file", hosts_file)
            else:
                self.run_json("cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", len(self.node_ids), "--base-port", self.base_port)
            for node_id in self.node_ids:
                self.install_node(node_id)
                self.start_node(node_id)
            self.wait_until_healthy()
            if self.backup_arguments:
                self.run_json("cluster", "open")
            (self.directory / APPLICATION.name).write_text(self.source)
            self.root = self.run_json("deploy", self.directory / APPLICATION.name)["root"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node_id in self.processes:
            self.kill_node(node_id)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_node_directory(self, node_id):
        return (self.directory / "hosts" if self.has_remote_files else self.cluster_directory / "nodes") / str(node_id)

    def get_port(self, node_id):
        return self.base_port + 2 * (node_id - 1)

    def install_node(self, node_id):
        if self.has_remote_files:
            shutil.copytree(self.cluster_directory / "nodes" / str(node_id), self.get_node_directory(node_id))
        path = self.get_node_directory(node_id) / "node.toml"
        path.write_text(f"{self.top_level_config}\n{path.read_text()}\n{self.section_config}\n")

    def start_node(self, node_id):
        directory = self.get_node_directory(node_id)
        with open(directory / "node.log", "a") as log:
            self.processes[node_id] = subprocess.Popen(
                [self.binary, "node", "--config", directory / "node.toml"], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                group=BASE_GROUP_ID + node_id if is_in_own_namespace() else None)

    def kill_node(self, node_id):
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def signal_node(self, node_id, signal_number):
        self.processes[node_id].send_signal(signal_number)

    def list_exited_ids(self):
        return [node_id for node_id, process in self.processes.items() if process.poll() is not None]

    def read_log(self, node_id):
        return (self.get_node_directory(node_id) / "node.log").read_text(errors="replace")

    def read_file(self, name):
        return (self.cluster_directory / name).read_text().strip()

    def read_memory_mib(self, node_id, field="VmHWM"):
        lines = Path(f"/proc/{self.processes[node_id].pid}/status").read_text().splitlines()
        return next((int(line.split()[1]) // 1024 for line in lines if line.startswith(field)), 0)

    def build_match(self, source_group_ids, destination_ids):
        """Returns an nftables match for what the processes of some groups send to the peer ports of some nodes."""
        ports = ",".join(str(self.get_port(node_id)) for node_id in destination_ids)
        return f"meta skgid {{ {','.join(map(str, source_group_ids))} }} meta l4proto {{ tcp, udp }} th dport {{ {ports} }}"

    def build_command(self, *arguments, binary=None, cluster_directory=None):
        return [binary or self.binary, *map(str, arguments), "--cluster", str(cluster_directory or self.cluster_directory)]

    def run_command(self, *arguments, binary=None, cluster_directory=None, input_text="", timeout=100):
        command = self.build_command(*arguments, binary=binary, cluster_directory=cluster_directory)
        return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout)

    def run_json(self, *arguments):
        process = self.run_command(*arguments, "--json")
        require_setup(process.returncode == 0, f"command={arguments[:2]} exit_code={process.returncode} stderr={process.stderr[-400:]!r}")
        return json.loads(process.stdout)

    def wait_until_healthy(self, timeout=60):
        def is_healthy():
            process = self.run_command("status", "--json")
            return process.returncode == 0 and (status := json.loads(process.stdout))["timeline_count"] > 1 and not any(
                status[name] for name in ("under_replicated_timelines", "leaderless_timeline_count", "moving_timeline_count"))
        wait_until(is_healthy, timeout, "a healthy status", 0.2)

    def move_object(self, token, node_ids):
        """Moves the token's timeline. node_ids[0] becomes its leader."""
        self.run_json("timeline", "move", self.run_json("locate", token)["timeline"], "--to", ",".join(map(str, node_ids)))
        wait_until(lambda: self.run_json("locate", token)["leader"] == node_ids[0], 30, f"leader={node_ids[0]}")

    def send_http(self, node_id, path, body=None, credential=None, timeout=20):
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(node_id) + 1, timeout=timeout)
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request("GET" if body is None else "POST", path, content, {"Authorization": f"Bearer {credential}"} if credential else {})
            response = connection.getresponse()
            return Reply(response.status, response.read().decode(errors="replace"))
        except (OSError, http.client.HTTPException) as error:
            return Reply(0, repr(error))
        finally:
            connection.close()

    def send_call(self, token, method, *arguments, node_id=1, endpoint="call", **fields):
        return self.send_http(node_id, f"/v1/{endpoint}", {"ref": token, "method": method, "args": arguments, **fields},
                              timeout=fields.get("timeout_ms", 10000) / 1000 + 10)

    def fetch_result(self, token, method, *arguments, **options):
        """Repeats a call under one id until it commits. A result that is a reference is returned as its token."""
        call_id, deadline = os.urandom(8).hex(), time.monotonic() + 30
        while (reply := self.send_call(token, method, *arguments, id=call_id, **options)).status != 200:
            require_setup(reply.status in (0, 429, 503, 504) and time.monotonic() < deadline, f"method={method} {reply.status} {reply.text[:300]}")
            time.sleep(0.1)
        return reply.result["$ref"] if isinstance(reply.result, dict) and "$ref" in reply.result else reply.result


def encode_varint(integer):
    encoded = bytearray()
    while integer >= 0x80:
        encoded.append(integer & 0x7F | 0x80)
        integer >>= 7
    return bytes(encoded + bytes([integer]))


def encode_bytes(content):
    return encode_varint(len(content)) + content


class BinaryConnection:
    """A connection of the binary client protocol, which crates/model/src/client.rs describes."""

    def __init__(self, cluster, node_id, credential=None, sends_hello=True, alpn_protocol=None, identity=None):
        context = ssl.create_default_context(cadata=cluster.read_file("ca.pem"))
        if alpn_protocol:
            context.set_alpn_protocols([alpn_protocol])
        if identity:
            context.load_cert_chain(*identity)
        self.socket = context.wrap_socket(socket.create_connection(("127.0.0.1", cluster.get_port(node_id)), 10),
                                          server_hostname=f"node-{node_id}.vatline")
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        if sends_hello:
            self.send_frame(b"\x02" + (b"\x01" + encode_bytes(credential.encode()) if credential is not None else b"\x00"))
            self.welcome = self.read_frame()

    def send_frame(self, body):
        self.socket.sendall(struct.pack("<I", len(body)) + body)

    def read_frame(self):
        """Returns None if the node has closed the connection."""
        header = self.reader.read(4)
        return self.reader.read(struct.unpack("<I", header)[0]) if len(header) == 4 else None

    def send_admin_request(self, document):
        self.send_frame(b"\x01\x06" + encode_bytes(json.dumps(document, separators=(",", ":")).encode()))
        return self.read_frame()

    def close(self):
        self.reader.close()
        self.socket.close()


def run_check(check_promise):
    """Runs check_promise, which returns (has_held, summary). Exits with 0 if it held, 1 if not, and 2 after a setup error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_held, summary = check_promise()
    except Exception as error:
        traceback.print_exc()
        print(f"expected a complete setup, got {error!r}", flush=True)
        sys.exit(2)
    print(summary, flush=True)
    sys.exit(0 if has_held else 1)
