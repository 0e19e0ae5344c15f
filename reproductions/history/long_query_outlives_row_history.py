#!/usr/bin/env python3
"""A query that reaches its last vat after more than about 11 s restarts forever, if anything in that vat is written.

An audit of 170,000 rights takes about 14 s, and then reads a constant of a ledger on another node.
Another object in the ledger's vat is written twice a second. --control omits those writes.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, type Ref } from "vatline";

export class Right extends Persistent {
  verify(iterationCount: number) {
    for (let index = 0; index < iterationCount; index++);
    return 1;
  }
}

export class Ledger extends Persistent {
  total = 0;
  createNeighbor() { return create(Ledger, []); }
  addToTotal() { this.total++; }
  getTotal() { return this.total; }
}

export default class Catalog extends Persistent {
  rights = new PersistentMap<number, Ref<Right>>();
  ledgers = new PersistentMap<string, Ref<Ledger>>();
  async createRights(start: number, end: number) {
    for (let index = start; index < end; index++) this.rights.set(index, await create(Right, []));
  }
  async createLedger() {
    const ledger = await create(Ledger, [], { newVat: true });
    this.ledgers.set("main", ledger);
    return ledger;
  }
  async runAudit(iterationCount: number) {
    let count = 0;
    for (const [, right] of await this.rights.scan({})) count += await right.verify(iterationCount);
    return count + (await (await this.ledgers.get("main"))!.getTotal());
  }
}
"""
RIGHT_COUNT, QUERY_SECONDS, MIN_QUERY_SECONDS = 170_000, 15, 12.5


async def count_restarts(cluster):
    return sum(node["transactions"]["query_restarts_total"] for node in (await cluster.get_status())["nodes"])


async def check_product():
    async with start_cluster(SOURCE, configuration="[placement]\nmin_shedding_load = 1000000000") as cluster:
        for start in range(0, RIGHT_COUNT, 5000):
            await cluster.fetch_result(cluster.root, "createRights", start, start + 5000)
        ledger = await cluster.fetch_result(cluster.root, "createLedger")
        neighbor = await cluster.fetch_result(ledger, "createNeighbor")
        await cluster.move_object(cluster.root, [1, 2, 3])
        await cluster.move_object(ledger, [2, 3, 1])
        send_audit = lambda timeout: cluster.send_call(cluster.root, "runAudit", iteration_count, endpoint="query", timeout=timeout)
        iteration_count = 500
        for _ in range(5):
            baseline = await send_audit(120)
            print(f"iteration_count={iteration_count}, without writes: {baseline}")
            if has_trigger := baseline.status == 200 and baseline.latency > MIN_QUERY_SECONDS:
                break
            iteration_count = int(iteration_count * QUERY_SECONDS / baseline.latency)
        assert has_trigger, str(baseline)

        async def write_neighbor():
            while not IS_CONTROL:
                await cluster.send_call(neighbor, "addToTotal")
                await asyncio.sleep(0.5)
        writer = asyncio.create_task(write_neighbor())
        initial_count = await count_restarts(cluster)
        reply = await send_audit(5 * baseline.latency)
        writer.cancel()
        assert reply.code != "limit_exceeded", str(reply)
        return reply.status == 200, f"expected an answer within 5 times {baseline.latency:.0f} s; got restart_count={await count_restarts(cluster) - initial_count} {reply}"

run_script(check_product)
