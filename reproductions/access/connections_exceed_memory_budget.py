"""Whatever connections to the binary port send, they must stay within their share of the memory budget.

Each case has its own node. With --control there are 20 connections in each.
"""
import contextlib
import resource
import socket
import ssl
import struct
import time

from harness import IS_CONTROL, Cluster, require_setup, run_check

MEMORY_LIMIT_MIB = 256
HELLO, PING = struct.pack("<I", 2) + b"\x02\x00", struct.pack("<I", 2) + b"\x01\x05"


def send_one_byte(connection, _):
    connection.sendall(b"\x16")


def send_nothing_after_handshake(connection, start_tls):
    start_tls(connection)


def exchange_hello(connection, start_tls):
    connection = start_tls(connection)
    connection.sendall(HELLO)
    connection.recv(4096)
    return connection


def send_partial_record(connection, start_tls):
    socket.socket.sendall(exchange_hello(connection, start_tls), b"\x17\x03\x03\x40\x10" + bytes(16_390))


def send_partial_frame(connection, start_tls):
    exchange_hello(connection, start_tls).sendall(struct.pack("<I", 1 << 20) + bytes(135_000))


def measure_growth_mib(send_input, connection_count):
    with Cluster(1, top_level_config=f"memory_limit_bytes = {MEMORY_LIMIT_MIB << 20}") as cluster, contextlib.ExitStack() as stack:
        def read_used_mib():
            lines = cluster.send_http(1, "/metrics").text.splitlines()
            return next(float(line.split()[1]) for line in lines if line.startswith("vatline_server_memory_used_bytes")) / 2**20

        def start_tls(connection):
            return stack.enter_context(context.wrap_socket(connection, server_hostname="node-1.vatline"))

        context = ssl.create_default_context(cadata=cluster.read_file("ca.pem"))
        initial_mib = read_used_mib()
        for _ in range(connection_count):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1)), 10))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with contextlib.suppress(OSError):  # The node may close any of them.
                send_input(connection, start_tls)
        time.sleep(1)
        return read_used_mib() - initial_mib


def check_promise():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require_setup(hard_limit >= 20_000, f"the file descriptor limit of {hard_limit} is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    max_mib = MEMORY_LIMIT_MIB / 8
    # The last case has both buffers and connections, and each has its own share.
    cases = [(send_one_byte, 9900, max_mib), (send_nothing_after_handshake, 9900, max_mib), (exchange_hello, 4900, max_mib),
             (send_partial_record, 4900, max_mib), (send_partial_frame, 240, max_mib + 240 / 32)]
    results = [(send_input.__name__, round(measure_growth_mib(send_input, 20 if IS_CONTROL else connection_count)), limit_mib)
               for send_input, connection_count, limit_mib in cases]
    return all(growth_mib <= limit_mib for _, growth_mib, limit_mib in results), f"expected growth_mib <= limit_mib; got (case, growth_mib, limit_mib)={results}"


run_check(check_promise)
