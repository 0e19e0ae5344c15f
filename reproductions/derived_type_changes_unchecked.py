"""A deploy renames a property in the stored type of a collection, and is accepted without a version. The code then reads `undefined`.

Each case derives the type in another way. The control writes the type out.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, PersistentList, create, type Ref } from "vatline";
export class Item extends Persistent {
  static createDefaultQuote() { return { UNIT: 5 }; }
  getQuote(): { UNIT: number } { return { UNIT: 5 }; }
}
DECLARATIONS
export default class Shop extends Persistent {
  receipts = new PersistentList<TYPE>();
  private async createReceipt(item: Ref<Item>) { return { quote: await item.getQuote() }; }
  createSample() { return { quote: { UNIT: 5 } }; }
  async sellItem() { await this.receipts.append(await this.createReceipt(await create(Item, [])) as any); }
  async listPrices() { return (await this.receipts.slice()).map((receipt) => receipt.quote.UNIT); }
}
"""
CASES = {"written_out": ("", "{ quote: { UNIT: number } }")} if IS_CONTROL else {
    "method_calls_reference": ("", 'Awaited<ReturnType<Shop["createReceipt"]>>'),
    "function_calls_reference": ("async function loadReceipt(item: Ref<Item>) { return { quote: await item.getQuote() }; }", "Awaited<ReturnType<typeof loadReceipt>>"),
    "alias_of_reference": ("type ItemRef = Ref<Item>;", '{ quote: Awaited<ReturnType<ItemRef["getQuote"]>> }'),
    "static_member_in_expression": ("async function loadReceipt() { return { quote: Item.createDefaultQuote() }; }", "Awaited<ReturnType<typeof loadReceipt>>"),
    "this_type": ("", 'ReturnType<this["createSample"]>'),
    "merged_interface": ("interface Receipt { note?: string } interface Receipt { quote: { UNIT: number } } type Stored<T> = T extends object ? T : never;", "Stored<Receipt>"),
    "global_interface": ("declare global { interface Receipt { quote: { UNIT: number } } }", "Receipt"),
}


async def check_product():
    misread_prices = {}
    for name, (declarations, entry_type) in CASES.items():
        source = TEMPLATE.replace("DECLARATIONS", declarations).replace("TYPE", entry_type)
        async with start_cluster(source.replace("UNIT", "cents"), node_count=1) as cluster:
            await cluster.fetch_result(cluster.root, "sellItem")
            if (await cluster.deploy_source(source.replace("UNIT", "amount"), requires_success=False))[0] == 0:
                misread_prices[name] = await cluster.fetch_result(cluster.root, "listPrices")
    return not misread_prices, f"expected refused deploys; got {len(misread_prices)} of {len(CASES)} accepted, with the prices {misread_prices}"


run_script(check_product)
