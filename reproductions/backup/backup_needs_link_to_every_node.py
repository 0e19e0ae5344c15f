"""O15: a backup needs only a majority of each timeline.

The command's packets to node 3 of 3 are dropped; the nodes reach each other. --control drops nothing. It needs root and a private
network namespace, which `run` provides.
"""
import socket
import subprocess

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_program, run_script

GROUP_ID = 60000


async def check_product():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private"
    cluster = await create_cluster(SMALL_SOURCE)
    await cluster.fetch_result(cluster.root, "openAccount")
    if not IS_CONTROL:
        rule = f"meta skgid {GROUP_ID} th dport {cluster.base_port + 4} drop"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n")
    exit_code, _, errors = await run_program("setpriv", "--regid", GROUP_ID, "--clear-groups", BINARY, "backup", WORK_DIRECTORY / "backup",
                                             "--cluster", cluster.directory, timeout=150)
    return exit_code == 0, f"expected a backup; got exit_code={exit_code}: {(errors.strip().splitlines() or [''])[-1]}"


run_script(check_product)
