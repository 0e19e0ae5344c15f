"""A backup follows two accepted rollbacks and a new archive. When a node then starts empty, `restore --until latest` says that the backup precedes a rollback.

--control restarts the nodes with their disks.
"""
import asyncio
import signal
from time import monotonic

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script, run_shell

FIRST_ARCHIVE, ARCHIVE, BACKUP = (WORK_DIRECTORY / name for name in ("first-archive", "second-archive", "backup"))


async def check_product():
    FIRST_ARCHIVE.mkdir()
    ARCHIVE.mkdir()
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3, f'[archive]\nlocation = "{FIRST_ARCHIVE}"\n')
    get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
    for location in (FIRST_ARCHIVE, ARCHIVE):
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        for node_id in cluster.node_ids:
            data_directory, path = get_data_directory(node_id), cluster.get_node_directory(node_id) / "node.toml"
            run_shell(f"cp -a {data_directory} {data_directory}.copy && rm -r {data_directory} && mv {data_directory}.copy {data_directory}")
            path.write_text(path.read_text().replace(str(FIRST_ARCHIVE), str(location)))
            cluster.start_node(node_id)
        await asyncio.sleep(2)
        await cluster.run_command("node", "accept-rollback")
        await cluster.run_command("archive", "init")
        await asyncio.sleep(2)
    await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(3)

    for node_id in cluster.node_ids * 3:
        cluster.stop_nodes([node_id])
        if not IS_CONTROL:
            run_shell(f"rm -r {get_data_directory(node_id)}")
        # The node uploads once before a peer tells it of the rollbacks.
        cluster.set_drop_rules([([(node_id, peer_id) for peer_id in cluster.node_ids if peer_id != node_id], "")])
        cluster.start_node(node_id)
        await asyncio.sleep(1)
        cluster.set_drop_rules([])
        deadline = monotonic() + 4
        while monotonic() < deadline:
            exit_code, _, errors = await run_program(BINARY, "restore", BACKUP, "--archive", ARCHIVE, "--until", "latest", "--verify-only")
            if exit_code:
                return False, f"expected exit_code=0 for --until latest; got: {errors.split(': ')[-1].strip()}"
        assert await cluster.wait_until_healthy(20), "the cluster is not healthy after timeout=20 s"
    return True, "the latest point was restorable throughout"


run_script(check_product)
