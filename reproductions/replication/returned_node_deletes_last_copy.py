"""A returned node must not delete its superseded replica while no other copy of the vat exists.

A vat is on nodes 4, 5 and 6. Node 4 stops, and the vat moves to 5, 6 and 7, which are then lost. The operator starts node 4, as backup.md says.
With --control, the vat does not move.
"""
import asyncio
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "backup"))
from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 7)
    await source.run_command("timeline", "move", 0, "--to", "1,2,3,4,5")
    account = await source.fetch_result(source.root, "openAccount")
    await source.move_object(account, [4, 5, 6])
    await source.fetch_result(account, "addAmount", 50)
    source.stop_nodes([4], signal.SIGTERM)
    if not IS_CONTROL:
        await source.move_object(account, [5, 6, 7])
    source.stop_nodes([5, 6, 7])
    source.start_node(4)
    await asyncio.sleep(5)
    await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", "--omit-missing-timelines")
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    reply = await restored.send_until_final(account, "getBalance")
    return reply.result == 150, f"expected balance=150 from the last copy; got {reply.code or reply.result}"


run_script(check_product)
