"""A call on a hot object must not set a timer for a method that a concurrent deploy removes.

One of 5 nodes is dead, which lengthens each step of a deploy. With --control there is one buyer, so no object is hot.
"""
import random
import threading
import time

from harness import IS_CONTROL, Cluster, SetupError, run_script

SOURCE = """
export class Catalog extends Persistent {
  saleCount = 0; drawTime = Infinity; wonCount = 0; paidCount = 0;
  scheduleDraw(delayMs: number) { this.drawTime = Date.now() + delayMs; }
  sell() {
    if (++this.saleCount % 8 || Date.now() < this.drawTime) return false;
    this.drawTime = Infinity;
    return ++this.wonCount > 0;
  }
  recordPayment() { this.paidCount++; }
  getCounts() { return [this.wonCount, this.paidCount]; }
}
export class Buyer extends Persistent {
  purchaseCount = 0;
  async buy(catalog: Ref<Catalog>) {
    this.purchaseCount++;
    if (await catalog.sell()) send(getRef(this), { delayMs: 3000 }).METHOD(catalog);
  }
  async METHOD(catalog: Ref<Catalog>) { await catalog.recordPayment(); }
}
export default class Root extends Persistent {
  createCatalog() { return create(Catalog, [], { newVat: true }); }
  createBuyer() { return create(Buyer, [], { newVat: true }); }
}"""


def run_deploys(cluster, catalog):
    duration, accepted_count = 1, 0
    for index in range(1, 13):
        cluster.fetch_result(catalog, "scheduleDraw", 1000 * duration * random.uniform(0.4, 0.8))
        start_time = time.monotonic()
        if cluster.try_deploy(SOURCE.replace("METHOD", f"payPrize{index}")) is None:
            duration, accepted_count = time.monotonic() - start_time, accepted_count + 1
        elif not accepted_count:
            duration *= 2
        deadline = time.monotonic() + 15
        while (counts := cluster.fetch_result(catalog, "getCounts")) != [index, index] and time.monotonic() < deadline:
            time.sleep(0.2)
        if counts != [index, index]:
            letters = str(cluster.require_command("dead-letters", "list"))
            if "payPrize" not in letters:
                raise SetupError(f"counts={counts} without a dead letter")
            return False, f"deploy={index} stranded a timer: counts={counts}, letters={letters[:500]}"
    if not accepted_count:
        raise SetupError("no deploy was accepted")
    return True, f"all prizes were paid; accepted_count={accepted_count}"


def check_promise():
    with Cluster(5) as cluster:
        cluster.deploy_source(SOURCE.replace("METHOD", "payPrize0"))
        catalog, stop_event = cluster.fetch_result(cluster.root, "createCatalog"), threading.Event()
        buyers = [cluster.fetch_result(cluster.root, "createBuyer") for _ in range(1 if IS_CONTROL else 12)]
        cluster.kill_node(5)
        time.sleep(3)

        def run_purchases(buyer):
            while not stop_event.is_set():
                cluster.call_method(buyer, "buy", catalog)

        for buyer in buyers:
            threading.Thread(target=run_purchases, args=[buyer], daemon=True).start()
        try:
            return run_deploys(cluster, catalog)
        finally:
            stop_event.set()
            print(cluster.list_metrics("stream"))


run_script(check_promise)
