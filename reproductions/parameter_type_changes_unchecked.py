"""A deploy renames a property in the stored type of a collection, and is accepted without a version. The code then reads `undefined`.

The type comes from a rest parameter, or from the constraint or default of a type parameter. The control uses a plain parameter.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, PersistentList } from "vatline";
export class Cart%s extends Persistent { %s }
export default class Shop extends Persistent {
  lines = new PersistentList<%s>();
  async sellItem() { await this.lines.append({ UNIT: 5 }); }
  async listPrices() { return (await this.lines.slice()).map((line) => line.UNIT); }
}
"""
PARAMETER_TYPE = 'Parameters<Cart["addLines"]>[0]'
CASES = {"plain_parameter": ("", "addLines(line: { UNIT: number }) {}", PARAMETER_TYPE)} if IS_CONTROL else {
    "rest_parameter": ("", "addLines(...lines: { UNIT: number }[]) {}", PARAMETER_TYPE),
    "constraint_of_method": ("", "addLines<Line extends { UNIT: number }>(line: Line) {}", PARAMETER_TYPE),
    "default_of_class": ("<Line = { UNIT: number }>", "lastLine?: Line;", 'NonNullable<Cart["lastLine"]>'),
}


async def check_product():
    misread_prices = {}
    for name, parts in CASES.items():
        source = TEMPLATE % parts
        async with start_cluster(source.replace("UNIT", "cents"), node_count=1) as cluster:
            await cluster.fetch_result(cluster.root, "sellItem")
            if (await cluster.deploy_source(source.replace("UNIT", "amount"), requires_success=False))[0] == 0:
                misread_prices[name] = await cluster.fetch_result(cluster.root, "listPrices")
    return not misread_prices, f"expected refused deploys; got {len(misread_prices)} of {len(CASES)} accepted, with the prices {misread_prices}"


run_script(check_product)
