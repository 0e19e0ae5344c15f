#!/usr/bin/env python3
"""`Promise.all(jobs).then(() => this.highestBid)`: each job compares and writes without an `await` in between, so nothing races.

Release 0.4.0 commits each form. The control awaits `Promise.all` and then runs the same summary.
"""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Bidder extends Persistent {
  constructor(public amount: number, public agent: Ref<Bidder> | null) { super(); }
  getAgent() { return this.agent; }
  getAmount() { return this.amount; }
}
export class Auction extends Persistent {
  highestBid = 0;
  closingBid = 0;
  async #placeBid(bidder: Ref<Bidder>) {
    for (let agent; (agent = await bidder.getAgent()); ) bidder = agent;
    const amount = await bidder.getAmount();
    if (amount > this.highestBid) this.highestBid = amount;
  }
  async #readAfter(jobs: Promise<void>[]) { await Promise.all(jobs); return this.highestBid; }
  async runAuction(bidders: Ref<Bidder>[], form: string) {
    const jobs = bidders.map((bidder) => this.#placeBid(bidder));
    if (form === "then") return Promise.all(jobs).then(() => this.highestBid);
    if (form === "allSettled") return Promise.allSettled(jobs).then(() => this.highestBid);
    if (form === "helper") return await this.#readAfter(jobs);
    if (form === "finally") await Promise.all(jobs).finally(() => { this.closingBid = this.highestBid; });
    else await Promise.all(jobs);
    return this.highestBid;
  }
}
export default class Root extends Persistent {
  createAuction() { return create(Auction, []); }
  async createBidders() {
    const agent = await create(Bidder, [90, null]);
    return [await create(Bidder, [0, agent]), await create(Bidder, [50, null]), await create(Bidder, [30, null])];
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        bidders, failures = await cluster.fetch_result(cluster.root, "createBidders"), []
        for form in ["await"] if IS_CONTROL else ["then", "allSettled", "helper", "finally"]:
            reply = await cluster.send_until_final(await cluster.fetch_result(cluster.root, "createAuction"), "runAuction", bidders, form)
            print(f"form={form}: {reply}")
            failures += [form] * (reply.result != 90)
    return not failures, f"expected result=90 in each form; got aborts in forms={failures}"


run_script(check_product)
