"""The record must have no change of an object after its `destroy`, and each change must name its class and field.

Two orders each write an entry and destroy themselves. --control leaves the entry out.
"""
from harness import *

SOURCE = """import { Persistent, PersistentMap, create, destroy, type Ref } from "vatline";
export class Order extends Persistent {
  events = new PersistentMap<string, number>();
  close(writesEntry: boolean) { if (writesEntry) this.events.set("closed", 1); destroy(this); }
}
export default class Shop extends Persistent {
  closedCount = 0;
  openOrder() { return create(Order, []); }
  async closeOrders(orders: Ref<Order>[], writesEntry: boolean) {
    for (const order of orders) await order.close(writesEntry);
    this.closedCount += orders.length;
  }
}"""


def check_promise():
    with Cluster(SOURCE) as cluster:
        orders = [{"$ref": cluster.fetch_result(cluster.root, "openOrder")} for _ in range(2)]
        cluster.fetch_result(cluster.root, "closeOrders", orders, not IS_CONTROL, id="close")
        changes = cluster.run_json("record", "root", "--id", "close")[0]["changes"]
    destroyed_objects, late_changes = set(), []
    for change in changes:
        if change["object"] in destroyed_objects:
            late_changes.append({name: change.get(name) for name in ("class", "action", "field", "key")})
        if change["action"] == "destroy":
            destroyed_objects.add(change["object"])
    if len(destroyed_objects) != 2:
        raise SetupError(f"expected 2 destroyed objects, got changes={changes}")
    return not late_changes, f"expected no change after a destroy, got {json.dumps(late_changes)}"


run_script(check_promise)
