"""One cut link must not prevent a backup: "The command must reach one replica of each; a node relays its requests to the others".

The command runs on the host of node 1, whose link to node 3 is cut. With --control it runs on the host of node 2, whose link to node 3 is cut.
"""
import asyncio
import socket
import subprocess

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_program, run_script

BASE_GROUP_ID = 60000
HOST_ID = 2 if IS_CONTROL else 1


async def check_product():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private"
    cluster = await create_cluster(SMALL_SOURCE)
    account = await cluster.fetch_result(cluster.root, "openAccount")
    await cluster.move_object(account, [3, 2, 1])
    await cluster.run_command("timeline", "move", 0, "--to", f"{3 - HOST_ID},{HOST_ID},3")
    cluster.stop_nodes()
    for node_id in (1, 2, 3):
        cluster.processes[node_id] = subprocess.Popen([BINARY, "node", "--config", cluster.get_node_directory(node_id) / "node.toml"],
                                                      stderr=subprocess.DEVNULL, group=BASE_GROUP_ID + node_id)
    assert await cluster.wait_until_healthy(40)
    await cluster.move_object(account, [3, 2, 1])
    rules = "".join(f"meta skgid {BASE_GROUP_ID + source} th dport {cluster.base_port + 2 * target - 2} drop;"
                    for source, target in ((HOST_ID, 3), (3, HOST_ID)))
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n")
    await asyncio.sleep(3)
    await cluster.fetch_result(account, "addAmount", 1, node_id=3)
    exit_code, _, errors = await run_program("setpriv", "--regid", BASE_GROUP_ID + HOST_ID, "--clear-groups", BINARY, "backup",
                                             WORK_DIRECTORY / "backup", "--cluster", cluster.directory, timeout=150)
    return exit_code == 0, f"expected a backup; got exit_code={exit_code}: {(errors.strip().splitlines() or [''])[-1]}"


run_script(check_product)
