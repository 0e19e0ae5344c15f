"""An edit of the body of an unrelated method is refused as a change of a collection's type.

The entries have the result type of a method whose result includes `getRef(this)`. The control omits that property.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, PersistentList, getRef } from "vatline";
export default class Shop extends Persistent {
  receipts = new PersistentList<ReturnType<Shop["createReceipt"]>>();
  createReceipt(cents: number) { return { cents, %s }; }
  async sellItem() { await this.receipts.append(this.createReceipt(5)); }
  getGreeting() { return "%s"; }
}
"""
PROPERTY = "" if IS_CONTROL else "shop: getRef(this)"


async def check_product():
    async with start_cluster(TEMPLATE % (PROPERTY, "Hello"), node_count=1) as cluster:
        await cluster.fetch_result(cluster.root, "sellItem")
        exit_code, _, errors = await cluster.deploy_source(TEMPLATE % (PROPERTY, "Welcome"), requires_success=False)
    return exit_code == 0, f"expected exit_code=0; got {exit_code}: {' '.join(errors.split())[:400]}"


run_script(check_product)
