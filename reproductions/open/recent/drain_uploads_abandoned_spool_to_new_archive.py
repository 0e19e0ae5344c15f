"""After `accept-rollback --without 3` and the advised change of `archive.location`, node 3 returns and catches up. The operator replaces it
before `archive init`. Node 3 then uploads its abandoned turns under the abandoned history, which stops the uploads of all other nodes.

--control drains it only after `archive init`. --release-0.4 runs VATLINE_V4_BINARY.
"""
import asyncio
import os
import signal
import sys

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script, run_shell

OLD_ARCHIVE, NEW_ARCHIVE, BACKUP = (WORK_DIRECTORY / name for name in ("old-archive", "new-archive", "backup"))


async def check_product():
    OLD_ARCHIVE.mkdir(), NEW_ARCHIVE.mkdir()
    binary = os.environ["VATLINE_V4_BINARY"] if "--release-0.4" in sys.argv else BINARY
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, f"[archive]\nlocation = '{OLD_ARCHIVE}'\n", binary)
    await cluster.run_command("archive", "init")
    account = await cluster.create_account([1, 2, 3])
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"

    async def add_amounts(call_count, amount):
        for _ in range(call_count):
            balance = await cluster.fetch_result(account, "addAmount", amount)
            await asyncio.sleep(0.01)
        return balance

    cluster.stop_nodes(None, signal.SIGTERM)
    for node_id in cluster.node_ids:
        run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.copy")
        cluster.start_node(node_id)
    assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    await add_amounts(200, 1000)
    cluster.stop_nodes()

    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(path.read_text().replace(str(OLD_ARCHIVE), str(NEW_ARCHIVE)))
    for node_id in (1, 2):
        run_shell(f"rm -r {get_data_directory(node_id)} && mv {get_data_directory(node_id)}.copy {get_data_directory(node_id)}")
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    await cluster.run_command("node", "accept-rollback", "--without", 3)
    cluster.start_node(3)
    assert await cluster.wait_until_healthy(30), "the cluster is not healthy after the return of node=3"
    await asyncio.sleep(5)
    await cluster.run_command(*cluster.build_add_command())
    cluster.start_node(4)
    await asyncio.sleep(2)
    if not IS_CONTROL:
        print("first drain:", (await cluster.run_command("node", "drain", 3, requires_success=False))[::2])
    await cluster.run_command("archive", "init")
    await asyncio.sleep(8)
    await cluster.run_command("node", "drain", 3)
    cluster.stop_nodes([3])
    del cluster.processes[3]
    await cluster.run_command("backup", BACKUP)
    await add_amounts(10, 1)
    for node_id in cluster.node_ids:
        cluster.stop_nodes([node_id], signal.SIGTERM)
        cluster.start_node(node_id)
        assert await cluster.wait_until_healthy(30), f"the cluster is not healthy after the restart of node={node_id}"
    expected_balance = await add_amounts(300, 1)
    await asyncio.sleep(8)
    failing_ids = [node_id for node_id in cluster.node_ids if (await cluster.get_metrics(node_id))["vatline_archive_is_failing"]]
    print(*[line for line in cluster.list_log_lines() if "another history" in line][:3], sep="\n")
    try:
        recovered = await restore_cluster(BACKUP, 1, "--archive", NEW_ARCHIVE, "--until", "latest")
        balance = await recovered.fetch_result(account, "addAmount", 0)
    except AssertionError as error:
        balance = str(error).partition("output=")[2].strip()
    return not failing_ids and balance == expected_balance, (
        f"expected no failing uploads and a recovered balance={expected_balance}; got failing_ids={failing_ids} balance={balance}")


run_script(check_product)
