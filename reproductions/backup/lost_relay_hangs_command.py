"""G24: a command that reaches a node through a relay must continue when that relay restarts.

The packets of `timeline turns --follow --node 3` to node 3 are dropped, and nodes 1 and 2 restart one after the other. --control drops
nothing. It needs root and a private network namespace, which `run` provides.
"""
import asyncio
import os
import signal
import socket
import subprocess
from pathlib import Path

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script

GROUP_ID = 60000


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


async def check_product() -> tuple[bool, str]:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private"
    cluster = await create_cluster(SMALL_SOURCE)
    account = await cluster.fetch_result(cluster.root, "openAccount")
    timeline = (await cluster.locate_object(account))["timeline"]
    if not IS_CONTROL:
        rule = f"meta skgid {GROUP_ID} th dport {cluster.base_port + 4} drop"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n")
    output_path = WORK_DIRECTORY / "turns"
    command = subprocess.Popen([BINARY, "timeline", "turns", str(timeline), "--follow", "--node", "3", "--cluster", cluster.directory],
                               stdout=output_path.open("w"), group=GROUP_ID, extra_groups=[])
    try:
        for call_count in range(1, 10):
            await cluster.fetch_result(account, "addAmount", 1)
            for _ in range(200):
                if (printed_count := output_path.read_text().count('"addAmount"')) == call_count:
                    break
                await asyncio.sleep(0.1)
            else:
                assert call_count > 1, "the command printed no turn before the first restart"
                return False, (f"expected turn_count={call_count} within 20 s; got {printed_count}, exit_code={command.poll()}, "
                               f"cpu_seconds={0 if command.poll() else read_cpu_seconds(command.pid)}")
            await asyncio.sleep(0.5)
            cluster.stop_nodes([1 + call_count % 2], signal.SIGTERM)
            cluster.start_node(1 + call_count % 2)
            assert await cluster.wait_until_healthy(40), "the cluster is not healthy after timeout=40 s"
        return True, f"expected turn_count={call_count}; got {printed_count}"
    finally:
        command.kill()
        command.wait()


run_script(check_product)
