"""A method replaces an entry, and then consumes or edits the previous value. No write is lost, but the call aborts."""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Store extends Persistent {
  batches = new PersistentMap<string, number[]>();
  carts = new PersistentMap<string, { total: number; status?: string }>();
  orders: { total: number; status?: string }[] = [];
  fillMaps() { this.batches.set("ann", [3, 1, 2]); this.carts.set("ann", { total: 5 }); }
  async takeSortedBatch(name: string) {
    const batch = COPY((await this.batches.get(name))!);
    this.batches.set(name, []);
    return batch.sort();
  }
  async checkOut(name: string) {
    const cart = COPY((await this.carts.get(name))!);
    this.carts.set(name, { total: 0 });
    cart.status = "ordered";
    this.orders.push(cart);
  }
}
""".replace("COPY", "structuredClone" if IS_CONTROL else "")


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        await cluster.fetch_result(cluster.root, "fillMaps")
        replies = {method: await cluster.send_until_final(cluster.root, method, "ann") for method in ("takeSortedBatch", "checkOut")}
    failures = {method: str(reply) for method, reply in replies.items() if reply.status != 200}
    return not failures, f"expected two commits, as in release 0.4.0; got failures={failures}"


run_script(check_product)
