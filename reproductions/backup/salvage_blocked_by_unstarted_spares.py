"""`backup --salvage` must succeed when one intact replica of every vat is running.

Two of three nodes are lost for good, 5 s apart. The application creates vats just after the first loss, so the directory has
spare timelines that never started. With --control, it creates them before the first loss. --restart also restarts the survivor.
"""
import asyncio
import signal
import sys

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class Account extends Persistent {
  balance = 100;
  getBalance() { return this.balance; }
}
export default class Root extends Persistent {
  async openAccounts(count: number) {
    const accounts = [];
    for (let index = 0; index < count; index++) accounts.push(await create(Account, [], { newVat: true }));
    return accounts;
  }
}
"""


async def check_product():
    cluster = await create_cluster(SOURCE)
    await cluster.move_object(cluster.root, [1, 2, 3])
    first_lost_id = 2 if (await cluster.read_json("locate", 0))["leader"] == 3 else 3
    accounts = await cluster.fetch_result(cluster.root, "openAccounts", 23 if IS_CONTROL else 3)
    await asyncio.sleep(2)
    # A machine that loses power closes no connection.
    cluster.processes[first_lost_id].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        accounts += (await cluster.send_until_final(cluster.root, "openAccounts", 20, node_id=1)).result or []
    await asyncio.sleep(5)
    cluster.stop_nodes([2, 3])
    if "--restart" in sys.argv:
        cluster.stop_nodes([1])
        cluster.start_node(1)
    await asyncio.sleep(3)
    exit_code, _, errors = await cluster.run_command("backup", WORK_DIRECTORY / "backup", "--salvage", requires_success=False, timeout=100)
    if exit_code != 0:
        return False, f"expected a salvage from node 1, which has every vat; got exit_code={exit_code}: {(errors.strip().splitlines() or [''])[-1]}"
    cluster.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "backup", 3, "--accept-salvage")
    balances = [(await restored.send_until_final(account, "getBalance")).result for account in accounts]
    return balances == [100] * len(accounts), f"expected account_count={len(accounts)} after the salvage; got {balances.count(100)}"


run_script(check_product)
