"""After an undetected rollback and the advised change of `archive.location`, a recovery of the last backup mixes both histories.

--control takes the backup after the rollback. --restart-count N restarts the nodes N more times before the recovery.
"""
import asyncio
import os
import shutil
import signal
import sys
from pathlib import Path

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 0;
  addAmount(amount: number) { this.balance += amount; }
  async payAccount(payee: Ref<Account>, amount: number) { this.balance -= amount; await payee.addAmount(amount); }
  getBalance() { return this.balance; }
}
export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
}
"""
RESTART_COUNT = int(sys.argv[sys.argv.index("--restart-count") + 1]) if "--restart-count" in sys.argv else 0
OLD_ARCHIVE, NEW_ARCHIVE, BACKUP = (WORK_DIRECTORY / name for name in ("old-archive", "new-archive", "backup"))


def take_snapshots(cluster):
    """Copies each node's directory, with the log's witness, as a snapshot of its machine does."""
    for node_id in cluster.node_ids:
        cluster.pause_node(node_id)
    for node_id, process in cluster.processes.items():
        while any("\nState:\tT" not in path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/status")):
            pass
        shutil.copytree(cluster.get_node_directory(node_id), WORK_DIRECTORY / f"snapshot-{node_id}")
    for node_id in cluster.node_ids:
        cluster.resume_node(node_id)


def restore_snapshot(snapshot_directory, directory):
    """Keeps the inodes, and the change times of unchanged files, as the rollback of a block device does."""
    for path in sorted(directory.rglob("*"), reverse=True):
        if not os.path.lexists(snapshot_directory / path.relative_to(directory)):
            path.rmdir() if path.is_dir() else path.unlink()
    for source in sorted(snapshot_directory.rglob("*")):
        destination = directory / source.relative_to(snapshot_directory)
        if source.is_dir():
            destination.mkdir(exist_ok=True)
        elif not destination.exists() or destination.read_bytes() != source.read_bytes():
            destination.write_bytes(source.read_bytes())


async def read_balances(cluster, accounts):
    return [await cluster.fetch_result(account, "getBalance", endpoint="query") for account in accounts]


async def check_product():
    OLD_ARCHIVE.mkdir(), NEW_ARCHIVE.mkdir()
    cluster = await create_cluster(SOURCE, 3, f'[archive]\nlocation = "{OLD_ARCHIVE}"\n')
    accounts = first, second, third = [await cluster.create_account() for _ in range(3)]
    await asyncio.sleep(3)
    take_snapshots(cluster)
    for _ in range(50):
        await cluster.fetch_result(first, "payAccount", second, 1000)
    if not IS_CONTROL:
        await cluster.run_command("backup", BACKUP)
    await asyncio.sleep(2)

    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        restore_snapshot(WORK_DIRECTORY / f"snapshot-{node_id}", cluster.get_node_directory(node_id))
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(path.read_text().replace(str(OLD_ARCHIVE), str(NEW_ARCHIVE)))
    await cluster.start_nodes(3)
    assert await read_balances(cluster, accounts) == [0, 0, 0], "the nodes have not returned to their snapshots"
    if IS_CONTROL:
        await cluster.run_command("backup", BACKUP)
    for _ in range(RESTART_COUNT):
        cluster.stop_nodes(signal_number=signal.SIGTERM)
        await cluster.start_nodes(3)
    for _ in range(5):
        await cluster.fetch_result(first, "payAccount", third, 1)
    expected = await read_balances(cluster, accounts)
    await asyncio.sleep(4)
    cluster.stop_nodes()

    try:
        restored = await restore_cluster(BACKUP, 1, "--archive", NEW_ARCHIVE, "--until", "latest")
    except AssertionError as error:
        if IS_CONTROL or "last restorable time" not in str(error):
            raise
        return True, f"the recovery was refused: {str(error)[-300:].strip()}"
    actual = await read_balances(restored, accounts)
    return actual == expected, f"expected an error or balances={expected}; got exit_code=0 and balances={actual}, whose sum is {sum(actual)}"


run_script(check_product)
