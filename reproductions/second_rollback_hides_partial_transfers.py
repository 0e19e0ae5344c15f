"""A second `accept-rollback` reinstates the vats of a node that the first has omitted, and lists none of their partial transactions.

--control starts both nodes before one acceptance.
"""
import asyncio
import json
import shutil
import signal
import subprocess

from harness import BINARY, IS_CONTROL, create_cluster, run_program, run_script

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
PAYMENT_COUNT = 10


async def accept_rollback(cluster, *options):
    """Returns None if the command asks for --accept-partial, and otherwise its `search`."""
    await asyncio.sleep(3)
    exit_code, output, errors = await cluster.run_command("node", "accept-rollback", *options, requires_success=False)
    print(errors.strip()[-600:])
    assert exit_code == 0 or "--accept-partial" in errors, errors
    return None if exit_code else {"search": json.loads(output)["search"]}


async def check_product():
    cluster = await create_cluster(SOURCE, 2)
    payer, payee = await cluster.create_account([1]), await cluster.create_account([2])
    await cluster.fetch_result(payer, "payAccount", payee)
    await asyncio.sleep(1)
    data_directory = cluster.get_node_directory(1) / "data"
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    subprocess.run(["cp", "-a", data_directory, data_directory.with_suffix(".copy")], check=True)
    await cluster.start_nodes(2)
    for _ in range(PAYMENT_COUNT):
        await cluster.fetch_result(payer, "payAccount", payee)
    await asyncio.sleep(1)

    # Both machines fail. Node 1 returns first, with its old copy.
    cluster.stop_nodes()
    shutil.rmtree(data_directory)
    data_directory.with_suffix(".copy").rename(data_directory)
    cluster.start_node(1)
    await run_program(BINARY, "node", "allow-salvage", "--config", cluster.get_node_directory(1))
    results = [] if IS_CONTROL else [await accept_rollback(cluster, "--without", 2)]
    cluster.start_node(2)
    results.append(await accept_rollback(cluster))
    if None in results:
        return True, "the command has asked for --accept-partial"
    balances = [await cluster.fetch_result(account, "getBalance") for account in (payer, payee)]
    return sum(balances) == 0, f"expected a sum of 0, or a refusal without --accept-partial; got balances={balances} after exit_code=0 with results={results}"


run_script(check_product)
