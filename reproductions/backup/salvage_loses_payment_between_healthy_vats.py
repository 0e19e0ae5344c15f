"""Loses a hot object's vat with the mirror of its stream, and salvages. Checks the payments that touched only healthy vats.

Expects each to be whole, and present if it was acknowledged. With --accept-listed, it suffices that the salvage lists it.
With --current-mirror, the surviving replica of the mirror has all its committed entries.
"""
import asyncio
import itertools
import json
import random
import re
import signal
import sys

from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Account extends Persistent {
  count = 0;
  payments = new PersistentMap<string, number>();
  addPayment(id: string) { this.payments.set(id, ++this.count); }
  async pay(id: string, others: Ref<Account>[]) { this.addPayment(id); for (const other of others) await other.addPayment(id); }
  async listPayments() { return (await this.payments.scan({})).map(([id]) => id); }
}
export default class Root extends Persistent {
  async openAccounts() {
    const accounts = [await create(Account, [], { newVat: true })];
    while (accounts.length < 48) accounts.push(await create(Account, [], { near: accounts[0] }));
    return accounts;
  }
}
"""
MAX_ROUND_COUNT = 4
BUYER_LEADER, BUYER_NODES = (5, "5,6,1") if "--current-mirror" in sys.argv or IS_CONTROL else (6, "6,4,5")


async def run_round(number):
    cluster = await create_cluster(SOURCE, 9)
    hot_vat, buyer_vat, *healthy_vats = [await cluster.fetch_result(cluster.root, "openAccounts") for _ in range(5)]
    # A mirror shares no node with the sequencer, so it is one of the timelines on the nodes 4 to 6.
    placements = {0: "7,8,9,3,6"}
    for vat, node_ids in zip([hot_vat, buyer_vat, *healthy_vats], ["1,2,3", BUYER_NODES, "7,8,3", "8,9,3", "9,7,3"]):
        placements[(await cluster.locate_object(vat[0]))["timeline"]] = node_ids
    await asyncio.gather(*(cluster.run_command("timeline", "move", timeline, "--to", placements.get(timeline, "4,5,6"))
                           for timeline in range((await cluster.read_json("status"))["timeline_count"])))
    payments, acknowledged_ids, numbers = {}, set(), itertools.count()

    async def run_client():
        while True:
            request_id, accounts = f"p{next(numbers)}", [random.choice(random.choice(healthy_vats[1:])), healthy_vats[0][0]]
            # The second hot object, in a healthy vat, joins the older stream of the first.
            if len(acknowledged_ids) < 300:
                accounts = [accounts[0], hot_vat[0]]
            elif random.random() < 0.3:
                accounts = [random.choice(buyer_vat), accounts[0], hot_vat[0]]
            else:
                payments[request_id] = accounts
            if (await cluster.send_call(accounts[0], "pay", request_id, accounts[1:], request_id=request_id, node_id=7)).status == 200:
                acknowledged_ids.add(request_id)
    clients = [asyncio.create_task(run_client()) for _ in range(64)]
    while len(acknowledged_ids) < 600:
        await asyncio.sleep(0.1)
    cluster.processes[3].send_signal(signal.SIGSTOP)
    await asyncio.sleep(2)
    # The buyers' leader passes on no further decisions, so later commits wait for their predecessors in the healthy vats.
    cluster.processes[BUYER_LEADER].send_signal(signal.SIGSTOP)
    await asyncio.sleep(random.uniform(0.01, 0.06))
    cluster.stop_nodes([1, 2, 3, 5, BUYER_LEADER] + [4] * (not IS_CONTROL))
    for client in clients:
        client.cancel()
    for node_id in {3, 6} - set(cluster.list_running_ids()):
        cluster.start_node(node_id)
    await asyncio.sleep(6)
    summary = await cluster.read_json("backup", WORK_DIRECTORY / f"backup-{number}", "--salvage")
    assert set(summary["salvaged_timelines"]) & set(placements) == set(list(placements)[1:3]), summary["salvaged_timelines"]
    listed_tags = {entry["tag"] for name in ("partial_transactions", "uncertain_transactions") for entry in summary["salvage"][name]}
    old_turns = {timeline: (await cluster.run_command("timeline", "turns", timeline, "--node", placements[timeline][0]))[1]
                 for timeline in list(placements)[3:]}
    cluster.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / f"backup-{number}", 3, "--accept-salvage")
    while any((node["transactions"] or {}).get("prepared_count", 1) for node in (await restored.read_json("status"))["nodes"]):
        await asyncio.sleep(0.2)
    stored = {account["$ref"]: set(await restored.fetch_result(account, "listPayments", endpoint="query"))
              for vat in healthy_vats for account in vat}
    tags = {}
    for timeline in list(placements)[3:]:
        for output in (old_turns[timeline], (await restored.run_command("timeline", "turns", timeline))[1]):
            for turn in map(json.loads, re.findall(r"^{.*}$", output, re.MULTILINE)):
                tags.update({change.get("key"): turn["transaction"].split("-")[1] for change in turn.get("changes", [])})
    restored.remove_cluster()
    counts = {key: sum(key in stored[account["$ref"]] for account in accounts) for key, accounts in payments.items()}
    partial_ids = [key for key, count in counts.items() if count == 1]
    return {"partial_count": len(partial_ids), "unlisted_count": sum(tags[key] not in listed_tags for key in partial_ids),
            "lost_count": sum(count < 2 and key in acknowledged_ids for key, count in counts.items())}


async def check_product():
    accepts_listed = "--accept-listed" in sys.argv
    for number in range(1 if IS_CONTROL else MAX_ROUND_COUNT):
        print(counts := await run_round(number))
        if any(counts.values()):
            break
    assert counts["partial_count"] or IS_CONTROL or not accepts_listed, "no payment is partial"
    return not (counts["unlisted_count"] if accepts_listed else any(counts.values())), f"expected whole payments between healthy vats; got {counts}"


run_script(check_product)
