"""A cluster that is restored onto hosts of the old one must serve.

The old cluster has grown from 3 to 4 nodes, so each node has a known-members.json. The backup is restored on --nodes=N (1) of its
hosts: their data directories are removed, and nodes/ID is copied over the node's directory. --control also removes that file.
"""
import asyncio
import shutil
import sys

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, create_cluster, run_script

NODE_COUNT = next((int(argument[8:]) for argument in sys.argv if argument.startswith("--nodes=")), 1)
OLD_NODE_COUNT = 2 * NODE_COUNT + 2


async def check_product():
    source = await create_cluster(SMALL_SOURCE, OLD_NODE_COUNT - 1)
    account = await source.fetch_result(source.root, "openAccount")
    await source.run_command("node", "add", "--no-start")
    source.start_node(OLD_NODE_COUNT)
    await asyncio.sleep(3)
    assert await source.wait_until_healthy(40)
    await source.run_command("backup", WORK_DIRECTORY / "backup")
    source.stop_nodes()

    restored = Cluster()
    restored.base_port = source.base_port
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("127.0.0.1\n" * NODE_COUNT)
    await restored.run_command("restore", WORK_DIRECTORY / "backup", "--hosts-file", hosts_path, "--base-port", restored.base_port,
                               "--cluster-key", source.directory / "cluster.key")
    for node_id in range(1, NODE_COUNT + 1):
        host_directory = source.get_node_directory(node_id)
        shutil.rmtree(host_directory / "data")
        if IS_CONTROL:
            (host_directory / "known-members.json").unlink()
        shutil.copytree(restored.get_node_directory(node_id), host_directory, dirs_exist_ok=True)
    restored.get_node_directory = source.get_node_directory
    for node_id in range(1, NODE_COUNT + 1):
        restored.start_node(node_id)
    await restored.wait_until_healthy(2)
    await restored.run_command("node", "accept-rollback", requires_success=False)
    await restored.wait_until_healthy(15)
    await restored.run_command("cluster", "open", requires_success=False)
    reply = await restored.send_until_final(account, "addAmount", 1, total_timeout=15, timeout=3)
    exit_code, output, errors = await restored.deploy_source(SMALL_SOURCE, requires_success=False) if reply.status == 200 else (None, "", "")
    print(*restored.list_log_lines()[-3:], sep="\n")
    restored.stop_nodes()
    restored.processes = {}
    return reply.result == 101 and exit_code == 0, f"expected result=101 and a deploy; got {reply} deploy_exit_code={exit_code} {errors[-200:].strip() if exit_code else ''}"


run_script(check_product)
