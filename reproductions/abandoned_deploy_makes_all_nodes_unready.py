"""A node that has missed a rollback to before the first deploy announces its abandoned deploy, and all nodes stay unready.

--control takes the copies after the first deploy.
"""
import asyncio
import shutil
import signal
import subprocess
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, create_cluster, run_script

READY_TIMEOUT_SECONDS = 20


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE if IS_CONTROL else None)
    directories = {node_id: cluster.get_node_directory(node_id) / "data" for node_id in (1, 2)}
    await asyncio.sleep(1)
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for directory in directories.values():
        subprocess.run(["cp", "-a", directory, directory.with_suffix(".copy")], check=True)
    await cluster.start_nodes(3)
    await cluster.deploy_source(f"{ACCOUNTS_SOURCE}\nexport const revision = 2;")
    cluster.stop_nodes()
    (cluster.directory / "root.token").unlink()
    for node_id, directory in directories.items():
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    await cluster.run_command("node", "accept-rollback", "--without", 3)

    cluster.start_node(3)
    deadline = monotonic() + READY_TIMEOUT_SECONDS
    while True:
        await asyncio.sleep(2)
        answers = [await cluster.send_http(node_id, "GET /ready", b"", 2) for node_id in cluster.node_ids]
        if (is_ready := all(status == 200 for status, _ in answers)) or monotonic() > deadline:
            return is_ready, f"expected 3 ready nodes within timeout={READY_TIMEOUT_SECONDS} s; got answers={answers}"


run_script(check_product)
