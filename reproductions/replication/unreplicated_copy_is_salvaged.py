"""In a cluster of two, a copy beside an empty disk logs why it serves nothing, and a salvage has all of its commits.

--control does not move node 1's directory.
"""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "backup"))
from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 2)
    accounts = [await source.fetch_result(source.root, "openAccount") for _ in range(8)]
    for account in accounts:
        await source.fetch_result(account, "addAmount", 50)
    source.stop_nodes([2])
    accounts = [account for account in accounts if (await source.send_until_final(account, "getBalance", total_timeout=2)).status == 200]
    assert accounts, "expected an account on node=1"
    source.stop_nodes([1])
    if not IS_CONTROL:
        data_directory = source.get_node_directory(1) / "data"
        shutil.copytree(data_directory.rename(WORK_DIRECTORY / "moved"), data_directory)
    shutil.rmtree(source.get_node_directory(2) / "data")
    for node_id in (1, 2):
        source.start_node(node_id)
    reply = await source.send_until_final(accounts[0], "getBalance", total_timeout=15)
    if not IS_CONTROL and not any("is a copy that may lack commits" in line for line in source.list_log_lines()):
        return False, f"expected node=1 to log why it serves nothing; got {reply}"
    await source.run_command("backup", WORK_DIRECTORY / "salvage", "--salvage", "--omit-missing-timelines")
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    balances = [(await restored.send_until_final(account, "getBalance")).result for account in accounts]
    return set(balances) == {150}, f"expected balance=150 in each account of node=1; got balances={balances}"


run_script(check_product)
