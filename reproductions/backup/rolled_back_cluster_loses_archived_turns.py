"""An entry is always in the archive or in the spools, also after all nodes have returned to copies from one stop.

--control restarts the nodes on their current data. If the nodes keep their spools, the script applies the remedy of their warning.
"""
import asyncio
import json
import shutil
import signal
import tomllib

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, create_cluster, run_script

CONFIGURATION = f'[storage]\ncheckpoint_interval = "300ms"\n[archive]\nlocation = "{WORK_DIRECTORY}/first"\nupload_interval = "300ms"\n'


async def copy_data_directories(cluster: Cluster, source_name: str, destination_name: str) -> None:
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for directory in map(cluster.get_node_directory, cluster.processes):
        shutil.rmtree(directory / destination_name, ignore_errors=True)
        shutil.copytree(directory / source_name, directory / destination_name)
    for node_id in (1, 2, 3):
        cluster.start_node(node_id)
    await asyncio.sleep(2)
    await cluster.run_command("node", "accept-rollback")
    assert await cluster.wait_until_healthy(40), "the cluster is not healthy after timeout=40 s"


async def add_amounts(cluster: Cluster, account: dict, amounts: list[int]) -> None:
    for amount in amounts:
        await cluster.fetch_result(account, "addAmount", amount)
    await asyncio.sleep(4)


async def check_product() -> tuple[bool, str]:
    cluster, archive_name = await create_cluster(SMALL_SOURCE, 3, CONFIGURATION), "first"
    account = await cluster.fetch_result(cluster.root, "openAccount")
    await copy_data_directories(cluster, "data", "copy")
    await add_amounts(cluster, account, [1] * 30)
    await copy_data_directories(cluster, "copy", "unused" if IS_CONTROL else "data")
    await add_amounts(cluster, account, [2] * 10)
    if any(cluster.directory.glob("nodes/*/data/archive-spool/*.spool")):
        print([line for line in cluster.list_log_lines() if "cannot upload" in line][:1])
        cluster.stop_nodes()
        archive_name = "second"
        for path in cluster.directory.glob("nodes/*/node.toml"):
            path.write_text(path.read_text().replace('/first"', '/second"'))
        await cluster.start_nodes(3)
        await asyncio.sleep(6)
    location = WORK_DIRECTORY / archive_name / tomllib.loads((cluster.directory / "founding.toml").read_text())["cluster_id"]
    _, output, _ = await cluster.run_command("timeline", "turns", (await cluster.locate_object(account))["timeline"], "--archive", location)
    turn_count = sum(json.loads(line).get("arguments") == [2] for line in output.splitlines())
    return turn_count == 10, f"expected the last 10 calls in the archive; got {turn_count}"


if __name__ == "__main__":
    run_script(check_product)
