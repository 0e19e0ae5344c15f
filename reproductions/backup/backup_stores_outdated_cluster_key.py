"""A backup host has an outdated copy of cluster.key. Expects a refusal, or a backup whose key accepts the current tokens.

With --other-cluster, the copy has the key of the cluster from which this one was restored with --new-cluster-key.
"""
import shutil
import sys

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_program, run_script

IS_OTHER_CLUSTER = "--other-cluster" in sys.argv


async def check_product():
    cluster, host_directory, location = await create_cluster(SMALL_SOURCE), WORK_DIRECTORY / "backup-host", WORK_DIRECTORY / "backup"
    leaked_root, outdated_key = cluster.root, (cluster.directory / "cluster.key").read_text()
    if IS_OTHER_CLUSTER:
        await cluster.run_command("backup", WORK_DIRECTORY / "first")
        cluster.stop_nodes()
        cluster = await restore_cluster(WORK_DIRECTORY / "first", 3, "--new-cluster-key")
    else:
        await cluster.run_command("rotate", "cluster-key")
        await cluster.run_command("rotate", "cluster-key", "--finish")
    account = await cluster.fetch_result({"$ref": (cluster.directory / "root.token").read_text().strip()}, "openAccount")
    shutil.copytree(cluster.directory, host_directory, ignore=shutil.ignore_patterns("nodes"))
    if not IS_CONTROL:
        (host_directory / "cluster.key").write_text(outdated_key)
    exit_code, _, errors = await run_program(BINARY, "backup", location, "--cluster", host_directory)
    print(f"backup: exit_code={exit_code} {errors}")
    if exit_code:
        assert "cluster.key" in errors and not IS_CONTROL, errors
        shutil.copy(cluster.directory / "cluster.key", host_directory)
        assert (await run_program(BINARY, "backup", location, "--cluster", host_directory))[0] == 0
    cluster.stop_nodes()
    exit_code, _, errors = await run_program(BINARY, "restore", location, "--verify-only", "--cluster-key", cluster.directory / "cluster.key")
    if exit_code:
        return False, f"expected the cluster's own key to restore its backup; got {errors.strip()}"
    restored = await restore_cluster(location)
    statuses = [(await restored.send_until_final(*call)).status for call in ((account, "getBalance"), (leaked_root, "openAccount"))]
    return statuses == [200, 403], f"expected statuses=[200, 403] for the current and the leaked token; got {statuses}"


run_script(check_product)
