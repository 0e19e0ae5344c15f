"""`node accept-rollback` takes volume snapshots that are 50 ms apart for one moment, and lists no partial transaction."""
import asyncio
import shutil
import subprocess
import time

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  balance = 0;
  addAmount(amount: number) { this.balance += amount; }
  async payAccount(payee: Ref<Account>) { this.balance -= 1; await payee.addAmount(1); }
  getBalance() { return this.balance; }
}
export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
}
"""
SNAPSHOT_GAP_SECONDS = 0.05
TRIAL_COUNT = 3


def get_data_directory(cluster, node_id):
    return cluster.get_node_directory(node_id) / "data"


def take_snapshots(cluster, node_ids):
    """All nodes are paused meanwhile, so each copy is atomic and takes no time for the cluster."""
    for node_id in cluster.node_ids:
        cluster.pause_node(node_id)
    time.sleep(0.01)
    for node_id in node_ids:
        subprocess.run(["cp", "-a", get_data_directory(cluster, node_id), get_data_directory(cluster, node_id).with_suffix(".copy")], check=True)
    for node_id in cluster.node_ids:
        cluster.resume_node(node_id)


async def run_trial():
    """Returns the exit code of the command, its output, and the sum of both balances."""
    cluster = await create_cluster(SOURCE, 2)
    payer, payee = await cluster.create_account([1]), await cluster.create_account([2])

    async def send_payments():
        while True:
            await cluster.send_call(payer, "payAccount", payee, timeout=2)
    load = asyncio.create_task(send_payments())
    await asyncio.sleep(1)
    take_snapshots(cluster, [1, 2] if IS_CONTROL else [1])
    await asyncio.sleep(SNAPSHOT_GAP_SECONDS)
    take_snapshots(cluster, [] if IS_CONTROL else [2])
    load.cancel()
    cluster.stop_nodes()
    for node_id in cluster.node_ids:
        shutil.rmtree(directory := get_data_directory(cluster, node_id))
        directory.with_suffix(".copy").rename(directory)
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    exit_code, output, errors = await cluster.run_command("node", "accept-rollback", requires_success=False)
    assert exit_code == 0 or "--accept-partial" in errors, errors
    await asyncio.sleep(2)
    total = 0 if exit_code else sum([await cluster.fetch_result(account, "getBalance") for account in (payer, payee)])
    cluster.stop_nodes()
    return exit_code, output, total


async def check_product():
    for _ in range(TRIAL_COUNT):
        exit_code, output, total = await run_trial()
        if total != 0:
            break
    return total == 0, f"expected total=0, or a refusal without --accept-partial; got total={total} exit_code={exit_code} output={''.join(output.split())[-60:]}"


run_script(check_product)
