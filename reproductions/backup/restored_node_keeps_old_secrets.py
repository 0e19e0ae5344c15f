"""S15: a restored cluster has its own secrets, and `--new-cluster-key` invalidates all old tokens.

The old cluster has rotated its certificates once, so each node has a secrets-ID.json. The backup is restored on the same hosts:
their data directories are removed, and nodes/ID is copied over the node's directory. --control omits the rotation.
With --credential, the rotation is that of the operator's credential. With --same-key, the restore keeps the cluster key.
"""
import shutil
import sys

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, create_cluster, run_script

KEEPS_KEY = "--same-key" in sys.argv


async def check_product():
    source = await create_cluster(SMALL_SOURCE)
    account = await source.fetch_result(source.root, "openAccount")
    if not IS_CONTROL:
        await source.run_command("rotate", "operator-credential" if "--credential" in sys.argv else "certificates")
    await source.run_command("backup", WORK_DIRECTORY / "backup")
    source.stop_nodes()

    restored = Cluster()
    restored.base_port = source.base_port
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("127.0.0.1\n" * 3)
    key_options = ("--cluster-key", source.directory / "cluster.key") if KEEPS_KEY else ("--new-cluster-key",)
    await restored.run_command("restore", WORK_DIRECTORY / "backup", "--hosts-file", hosts_path, "--base-port", restored.base_port, *key_options)
    for node_id in (1, 2, 3):
        shutil.rmtree(source.get_node_directory(node_id) / "data")
        shutil.copytree(restored.get_node_directory(node_id), source.get_node_directory(node_id), dirs_exist_ok=True)
    restored.get_node_directory = source.get_node_directory
    for node_id in (1, 2, 3):
        restored.start_node(node_id)
    await restored.wait_until_healthy(2)
    await restored.run_command("node", "accept-rollback", requires_success=False)
    await restored.wait_until_healthy(15)
    await restored.run_command("cluster", "open", requires_success=False)
    new_root = {"$ref": (restored.directory / "root.token").read_text().strip()}
    new_reply = await restored.send_until_final(new_root, "openAccount", total_timeout=20, timeout=3)
    old_reply = await restored.send_until_final(account, "addAmount", 1, total_timeout=20, timeout=3)
    new_status = await restored.run_command("status", requires_success=False)
    old_status = await source.run_command("status", requires_success=False)
    print(f"old token: {old_reply}\nstatus with the new directory: {new_status[2][-300:]}")
    restored.stop_nodes()
    restored.processes = {}
    actual, expected = (new_reply.status, old_reply.status, new_status[0], old_status[0]), (200, 200 if KEEPS_KEY else 403, 0, 1)
    return actual == expected, f"expected (new token, old token, new operator's exit code, old operator's exit code)={expected}; got {actual}"


run_script(check_product)
