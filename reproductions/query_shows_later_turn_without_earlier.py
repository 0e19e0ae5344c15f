"""A query of one vat shows a turn without an earlier turn of that vat, so queries and followers of the record see different orders."""
import asyncio
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Ledger extends Persistent {
  entryCount = 0;
  addEntry() { this.entryCount++; }
}
export class Product extends Persistent {
  static queries = ["getCounts"];
  saleCount = 0;
  viewCount = 0;
  async addSale(ledger: Ref<Ledger>) { this.saleCount++; await ledger.addEntry(); }
  addView() { this.viewCount++; }
  getCounts() { return [this.saleCount, this.viewCount]; }
}
export default class Shop extends Persistent {
  async createObjects(isSameVat: boolean) {
    const product = await create(Product, [], { newVat: true });
    return [product, await create(Ledger, [], isSameVat ? { near: product } : { newVat: true })];
  }
}
"""
LOAD_SECONDS = 10


async def read_states(cluster, timeline, final_state):
    """Returns (saleCount, viewCount) after each turn of timeline, and the index of the turn that wrote each (field, value)."""
    state, states, indexes, cursor = {"saleCount": 0, "viewCount": 0}, {(0, 0)}, {}, None
    deadline = monotonic() + 30
    while final_state not in states:
        assert monotonic() < deadline, f"the record lacks final_state={final_state}"
        reply = await cluster.post_request("record", {"cursor": cursor, "timelines": [timeline], "limit": 10000, "wait_ms": 500})
        assert reply.status == 200, str(reply)
        cursor = reply.body["cursor"]
        for turn in reply.body["turns"]:
            for change in turn["changes"]:
                if change.get("field") in state:
                    state[change["field"]] = change["value"]
                    indexes[change["field"], change["value"]] = turn["index"]
            states.add((state["saleCount"], state["viewCount"]))
    return states, indexes


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        product, ledger = await cluster.fetch_result(cluster.root, "createObjects", IS_CONTROL)
        await cluster.move_object(product, [1, 2, 3])
        if not IS_CONTROL:
            await cluster.move_object(ledger, [2, 3, 1])
        deadline, answers = monotonic() + LOAD_SECONDS, []

        async def repeat_request(method, *arguments, endpoint="call"):
            while monotonic() < deadline:
                result = await cluster.fetch_result(product, method, *arguments, endpoint=endpoint, node_id=1)
                if endpoint == "query":
                    answers.append(tuple(result))
        await asyncio.gather(repeat_request("addSale", ledger), *(repeat_request("addView") for _ in range(2)),
                             *(repeat_request("getCounts", endpoint="query") for _ in range(4)))
        final_state = tuple(await cluster.fetch_result(product, "getCounts", endpoint="query"))
        states, indexes = await read_states(cluster, (await cluster.locate_object(product))["timeline"], final_state)
    assert len(answers) > 500, f"query_count={len(answers)} is too low"
    wrong_answers = [answer for answer in answers if answer not in states]
    summary = f"expected each query to show a prefix of the vat's turns; got wrong_count={len(wrong_answers)} of query_count={len(answers)}"
    for sale_count, view_count in wrong_answers[:1]:
        shown_index = max(indexes["saleCount", sale_count], indexes["viewCount", view_count])
        omitted_index = min(indexes.get(key, shown_index) for key in (("saleCount", sale_count + 1), ("viewCount", view_count + 1)))
        summary += f": saleCount={sale_count} viewCount={view_count} has turn index={shown_index} without turn index={omitted_index}"
    return not wrong_answers, summary


run_script(check_product)
