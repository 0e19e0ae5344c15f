"""Connections that send nothing must stay within max_client_buffer_bytes, which is an eighth of the memory budget.

As many connections as the node accepts are opened to its binary port. With --control there are 100.
"""
import contextlib
import resource
import socket
import time

from harness import IS_CONTROL, Cluster, require_setup, run_check

MEMORY_LIMIT_MIB = 256


def check_promise():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require_setup(hard_limit >= 20_000, f"the file descriptor limit of {hard_limit} is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    connection_count = 100 if IS_CONTROL else min(hard_limit // 2 - 100, 25_000)
    with Cluster(1, top_level_config=f"memory_limit_bytes = {MEMORY_LIMIT_MIB << 20}") as cluster, contextlib.ExitStack() as stack:
        initial_mib = cluster.read_memory_mib(1)
        for _ in range(connection_count):
            stack.enter_context(socket.create_connection(("127.0.0.1", cluster.get_port(1)), 10))
        time.sleep(2)
        growth_mib = cluster.read_memory_mib(1) - initial_mib
        return growth_mib <= MEMORY_LIMIT_MIB / 8, (
            f"expected a growth of at most {MEMORY_LIMIT_MIB // 8} MiB, got {growth_mib} MiB for connection_count={connection_count}")


run_check(check_promise)
