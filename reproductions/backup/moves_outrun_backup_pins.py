"""Backups must succeed while vats keep moving and the command cannot reach one node of five.

--control drops no packets. It needs root and a private network namespace, which `run` provides.
"""
import asyncio
import random
import socket
import subprocess

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_program, run_script

GROUP_ID, BACKUP_COUNT, MOVING_VAT_COUNT = 60000, 4, 6


async def move_repeatedly(cluster, timeline):
    while True:
        await cluster.run_command("timeline", "move", timeline, "--to", ",".join(random.sample("12345", 3)), requires_success=False)


async def check_product():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private"
    cluster = await create_cluster(SMALL_SOURCE, 5, '[storage]\ncheckpoint_interval = "1s"\n')
    accounts = [await cluster.fetch_result(cluster.root, "openAccount") for _ in range(MOVING_VAT_COUNT)]
    tasks = [asyncio.create_task(move_repeatedly(cluster, (await cluster.locate_object(account))["timeline"])) for account in accounts]
    if not IS_CONTROL:
        rule = f"meta skgid {GROUP_ID} th dport {cluster.base_port + 4} drop"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n")
    failure_count = retry_count = 0
    for index in range(BACKUP_COUNT):
        exit_code, _, errors = await run_program("setpriv", "--regid", GROUP_ID, "--clear-groups", BINARY, "backup",
                                                 WORK_DIRECTORY / f"backup-{index}", "--cluster", cluster.directory)
        print(errors)
        failure_count, retry_count = failure_count + (exit_code != 0), retry_count + errors.count("starting again")
    for task in tasks:
        task.cancel()
    return failure_count == 0, f"expected failure_count=0 of backup_count={BACKUP_COUNT}; got {failure_count}, with retry_count={retry_count}"


run_script(check_product)
