"""A restored cluster must not archive the turns of its source as its own.

The restored `active` replaces the old one in each node's data directory, where record/ and archive-spool/ of the source remain.
With --control, the whole data directory is replaced.
"""
import asyncio
import json
import shutil
import tomllib

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, create_cluster, run_script

CONFIGURATION = f'[storage]\ncheckpoint_interval = "200ms"\n[archive]\nlocation = "{WORK_DIRECTORY}/archive"\n'


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 3, CONFIGURATION)
    account = await source.fetch_result(source.root, "openAccount")
    timeline = (await source.locate_object(account))["timeline"]
    await source.run_command("backup", WORK_DIRECTORY / "backup")
    for amount in (1000, 2000, 3000):
        await source.fetch_result(account, "addAmount", amount)
    await asyncio.sleep(2)
    source.stop_nodes()

    restored = Cluster()
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("127.0.0.1\n" * 3)
    await restored.run_command("restore", WORK_DIRECTORY / "backup", "--cluster-key", WORK_DIRECTORY / "backup/cluster.key",
                               "--hosts-file", hosts_path, "--base-port", restored.base_port)
    for node_id in [] if IS_CONTROL else source.processes:
        for name in ("record", "archive-spool"):
            shutil.copytree(*(cluster.get_node_directory(node_id) / "data" / name for cluster in (source, restored)), dirs_exist_ok=True)
    try:
        await restored.start_nodes(3, CONFIGURATION + 'upload_interval = "200ms"\n')
    except AssertionError:
        if IS_CONTROL or restored.list_running_ids():
            raise
        return True, "the nodes refused the files of another cluster"
    await restored.run_command("cluster", "open")
    for amount in (1, 2, 3):
        balance = await restored.fetch_result(account, "addAmount", amount)
    await asyncio.sleep(3)
    cluster_id = tomllib.loads((restored.directory / "founding.toml").read_text())["cluster_id"]
    exit_code, output, errors = await restored.run_command("timeline", "turns", timeline, "--archive", WORK_DIRECTORY / "archive" / cluster_id,
                                                           requires_success=False)
    amounts = [json.loads(line)["arguments"][0] for line in output.splitlines() if '"addAmount"' in line]
    return amounts == [1, 2, 3] and exit_code == 0, (
        f"expected amounts=[1, 2, 3] in the restored cluster's archive, for balance={balance}; got amounts={amounts}, "
        f"exit_code={exit_code}, {errors.strip()[-60:]!r}")


run_script(check_product)
