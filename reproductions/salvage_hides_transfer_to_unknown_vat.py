"""A salvage lists no partial transaction for a transfer to a vat that the survivor's cluster map lacks, and the money is gone."""
import asyncio
import base64

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_program, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Account extends Persistent {
  constructor(private balance: number) { super(); }
  getBalance() { return this.balance; }
}
export default class Bank extends Persistent {
  balance = 1000;
  accounts: Ref<Account>[] = [];
  async openAccount(amount: number) {
    this.balance -= amount;
    this.accounts.push(await create(Account, [amount], { newVat: true }));
    return this.accounts.at(-1);
  }
  getState() { return { balance: this.balance, accounts: this.accounts }; }
}
"""
MAX_ACCOUNT_COUNT = 90


def parse_timeline(reference):
    """A token has a version byte, and then the timeline id as a varint of at most two bytes here."""
    _, low, high = base64.urlsafe_b64decode(reference["$ref"][4:8])
    return low if low < 128 else low - 128 + 128 * high


async def check_salvage(location):
    """Returns None if the map of node 3 never lagged."""
    cluster = await create_cluster(SOURCE)
    await cluster.move_object(cluster.root, [2, 1, 3])
    await cluster.move_object(0, [1, 2, 3])
    await asyncio.sleep(2)

    # Node 3 follows the bank's vat through node 2. Only its link to the directory's leader is cut.
    if not IS_CONTROL:
        cluster.set_drop_rules([([(1, 3), (3, 1)], "")])
    unknown_count = 0
    for _ in range(MAX_ACCOUNT_COUNT):
        account = await cluster.fetch_result(cluster.root, "openAccount", 10, node_id=2)
        is_unknown = parse_timeline(account) >= (await cluster.get_metrics(3))["vatline_directory_timeline_count"]
        if (unknown_count := unknown_count + 1 if is_unknown else 0) == 4:
            break
    if not IS_CONTROL and unknown_count < 4:
        return cluster.stop_nodes()
    cluster.pause_node(1), cluster.pause_node(2)
    cluster.stop_nodes([1, 2])
    await asyncio.sleep(3)

    await run_program(BINARY, "node", "allow-salvage", "--config", cluster.get_node_directory(3))
    summary = await cluster.read_json("backup", location, "--salvage")
    entries = summary["salvage"]["partial_transactions"] + summary["salvage"]["uncertain_transactions"]
    listed_timelines = {*summary["salvaged_timelines"], *summary["salvage"]["unsearched_timelines"],
                        *(timeline for entry in entries for turn in entry["turns"] for timeline in turn["participants"])}
    cluster.stop_nodes()
    restored = await restore_cluster(location, 1, "--accept-salvage")
    state = await restored.fetch_result(cluster.root, "getState")
    replies = [await restored.send_until_final(account, "getBalance") for account in state["accounts"]]
    lost_timelines = {parse_timeline(account) for account, reply in zip(state["accounts"], replies) if reply.code == "object_destroyed"}
    print(f"timeline_count={summary['timeline_count']} lost_account_count={len(lost_timelines)} listed_transaction_count={len(entries)}")
    unlisted = sorted(lost_timelines - listed_timelines)
    restored.stop_nodes()
    return not unlisted, f"expected every debit without its account in the report; got no mention of the transfers to timelines={unlisted}"


async def check_product():
    # Gossip repairs the map within about a second, so one attempt can miss the trigger.
    results = []
    for attempt in range(1 if IS_CONTROL else 4):
        if result := await check_salvage(WORK_DIRECTORY / f"salvage-{attempt}"):
            results.append(result)
            if not result[0]:
                break
    assert results, "the map of node 3 never lagged"
    return results[-1]


run_script(check_product)
