"""The last turn of an old copy has a time that was an hour ahead. `node accept-rollback` then searches none of the later transfers, and accepts them as whole.

--control keeps the clocks correct. --salvage uses `backup --salvage` instead.
"""
import asyncio
import json
import signal
import sys
from pathlib import Path

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script, run_shell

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
CLOCK_AHEAD = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1, "FAKETIME": "+3600"}


async def check_product():
    cluster = await create_cluster(SOURCE, 2)
    payer, payee = await cluster.create_account([1]), await cluster.create_account([2])
    await cluster.move_object(cluster.root, [1])

    # Node 2 boots with a wrong clock, and commits one call.
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    cluster.node_environments = {} if IS_CONTROL else {2: CLOCK_AHEAD}
    await cluster.start_nodes(2)
    await cluster.fetch_result(payee, "addAmount", 0)

    # The operator stops the cluster, takes a copy, and corrects the clock.
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    data_directory = cluster.get_node_directory(2) / "data"
    run_shell(f"cp -a {data_directory} {data_directory}.copy")
    cluster.node_environments = {}
    await cluster.start_nodes(2)
    for _ in range(PAYMENT_COUNT):
        await cluster.fetch_result(payer, "payAccount", payee)
    await asyncio.sleep(2)

    # Node 2 loses its disk, and starts with the copy.
    cluster.stop_nodes([2])
    run_shell(f"rm -r {data_directory} && mv {data_directory}.copy {data_directory}")
    cluster.start_node(2)
    await asyncio.sleep(3)
    for node_id in cluster.node_ids:
        await run_program(BINARY, "node", "allow-salvage", "--config", cluster.get_node_directory(node_id))
    if "--salvage" in sys.argv:
        report = (await cluster.read_json("backup", WORK_DIRECTORY / "salvage", "--salvage"))["salvage"]
        return len(report["partial_transactions"]) == PAYMENT_COUNT, f"expected {PAYMENT_COUNT} partial_transactions; got {str(report)[:300]}"
    exit_code, output, errors = await cluster.run_command("node", "accept-rollback", requires_success=False)
    print(errors.strip()[-400:])
    if exit_code:
        assert "--accept-partial" in errors, errors
        return True, "the command has asked for --accept-partial"
    balances = [await cluster.fetch_result(account, "getBalance") for account in (payer, payee)]
    return sum(balances) == 0, f"expected a sum of 0, or a refusal without --accept-partial; got balances={balances} after exit_code=0 with search={json.loads(output)['search']}"


run_script(check_product)
