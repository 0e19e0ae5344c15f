"""A disk that proves old must not delete the only copy of a vat.

A cluster has two nodes, so each vat has one replica. The disk of node 2 is lost, and the operator starts the node on an earlier copy of
its data directory. Node 1 proves the copy old. The vat must not serve that state, but a salvage must still read it, also after a restart.
With --control, the copy is current.
"""
import asyncio
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "backup"))
from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

CONFIGURATION = '[storage]\ncheckpoint_interval = "300ms"\n' if "--no-checkpoint" not in sys.argv else '[storage]\ncheckpoint_interval = "600s"\n'


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 2, CONFIGURATION)
    account = await source.fetch_result(source.root, "openAccount")
    await source.move_object(account, [2])
    await source.fetch_result(account, "addAmount", 50)
    data_directory, copy_directory = source.get_node_directory(2) / "data", WORK_DIRECTORY / "copy"
    source.stop_nodes([2])
    shutil.copytree(data_directory, copy_directory)
    if not IS_CONTROL:
        source.start_node(2)
        # Peers witness a node's records only while they exchange heartbeats, as they do after its start.
        await source.fetch_result(account, "addAmount", 7)
        await asyncio.sleep(2)
        source.stop_nodes([2], signal.SIGTERM)
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    shutil.rmtree(source.get_node_directory(2) / "log-witness", ignore_errors=True)
    for _ in range(2):
        source.stop_nodes([2])
        source.start_node(2)
        await asyncio.sleep(4)
    assert IS_CONTROL or any("the disk is stale" in line for line in source.list_log_lines()), "node=1 did not refute the copy"
    reply = await source.send_until_final(account, "getBalance", total_timeout=3)
    if not IS_CONTROL and reply.status == 200:
        return False, f"expected a refusal by the old replica; got {reply}"
    await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", "--omit-missing-timelines")
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    reply = await restored.send_until_final(account, "getBalance")
    return reply.result == 150, f"expected balance=150 from the only copy; got {reply.code or reply.result}"


run_script(check_product)
