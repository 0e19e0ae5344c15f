#!/usr/bin/env python3
"""A job under `Promise.all` starts a read of a map, awaits an async helper that writes the map, writes it itself, and then awaits the read.

The call must return the value before both writes, or abort. The control omits the job's own write.
"""
from harness import IS_CONTROL, run_script, start_cluster

OWN_WRITE = "" if IS_CONTROL else 'this.statuses.set("order", "shipped");'
READS = {"get": ('get("order")', "open"), "has": ('has("payment")', False), "getSize": ("getSize()", 1), "scan": ("scan({})", [["order", "open"]])}
METHOD = """async %sBeforeWrites() {
    const [result] = await Promise.all(["order"].map(async (id) => {
      const previous = this.statuses.%s;
      await this.markPaid(id);
      %s
      return await previous;
    }));
    return result;
  }"""
SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  statuses = new PersistentMap<string, string>();
  resetStatuses() { this.statuses.set("order", "open"); this.statuses.delete("payment"); }
  private async markPaid(id: string) { this.statuses.set(id, "paid"); this.statuses.set("payment", "received"); }
  %s
}
""" % "\n  ".join(METHOD % (name, read, OWN_WRITE.replace("order", "payment") if name == "has" else OWN_WRITE) for name, (read, _) in READS.items())


async def check_product():
    errors = []
    async with start_cluster(SOURCE, 1) as cluster:
        for name, (_, expected) in READS.items():
            await cluster.fetch_result(cluster.root, "resetStatuses")
            reply = await cluster.send_until_final(cluster.root, f"{name}BeforeWrites")
            assert reply.status == 200 or reply.code == "unawaited_call", str(reply)
            print(f"{name}: {reply}")
            if reply.status == 200 and reply.result != expected:
                errors.append(f"{name}={reply.result!r} instead of {expected!r}")
    return not errors, f"expected the value before the writes, or unawaited_call; got errors={errors}"


run_script(check_product)
