#!/usr/bin/env python3
"""A call within the documented commit cost must not get limit_exceeded (L4). No fault is used.

One call makes 10,000 scans of one entry under Promise.all. By api.md they cost 10,000 * 33 = 330,000 of 500,000.
The trigger is a lookup that precedes them in the same Promise.all. --control omits it.
"""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class PriceList extends Persistent {
  prices = new PersistentMap<number, number>();
  addPrice() { this.prices.set(0, 1); }
  async scanConcurrently(scanCount: number, hasLookup: boolean) {
    await this.prices.scan({ limit: 1 });
    const lookups = hasLookup ? [this.prices.has(-1)] : [];
    const scans = Array.from({ length: scanCount }, () => this.prices.scan({ limit: 1 }));
    return (await Promise.all([...lookups, ...scans])).length - lookups.length;
  }
}
"""
SCAN_COUNT = 10000


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        await cluster.fetch_result(cluster.root, "addPrice")
        reply = await cluster.send_until_final(cluster.root, "scanConcurrently", SCAN_COUNT, not IS_CONTROL, timeout=30)
        assert reply.status == 200 or "commit_cost" in reply.message, str(reply)
        return reply.result == SCAN_COUNT, f"expected a commit with result={SCAN_COUNT}; got {reply}"

run_script(check_product)
