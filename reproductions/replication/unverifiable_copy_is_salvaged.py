"""A copy that does not vote, because another voter has lost its disk, is reported, and a salvage has all of its commits.

Nodes 1 and 2 commit while node 3 is down. Node 1 then starts on an empty directory, and node 2 on a copy that lacks the last commit.
With --control, the copy is current.
"""
import json
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "backup"))
from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 3)
    account = await source.fetch_result(source.root, "openAccount")
    await source.wait_until_healthy(30)
    source.stop_nodes([3])
    await source.fetch_result(account, "addAmount", 50)
    source.stop_nodes([2])
    copy_directory = shutil.copytree(source.get_node_directory(2) / "data", WORK_DIRECTORY / "copy")
    if not IS_CONTROL:
        source.start_node(2)
        await source.fetch_result(account, "addAmount", 7)
    source.stop_nodes([1, 2])
    for node_id in (1, 2):
        shutil.rmtree(source.get_node_directory(node_id) / "data")
    copy_directory.rename(source.get_node_directory(2) / "data")
    for node_id in (1, 2, 3):
        source.start_node(node_id)
    reply = await source.send_until_final(account, "getBalance", total_timeout=20)
    if not IS_CONTROL and reply.status == 200:
        return False, f"expected an outage; got {reply}"
    if not any("votes again when it has caught up" in line for line in source.list_log_lines()):
        return False, "expected node=2 to log why it does not vote"
    if not json.loads((await source.run_command("status"))[1])["lost_timelines"]:
        return False, "expected the status to have lost_timelines"
    await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage")
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    reply = await restored.send_until_final(account, "getBalance")
    return reply.result == 150, f"expected balance=150 from the copy; got {reply.code or reply.result}"


run_script(check_product)
