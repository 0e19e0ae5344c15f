"""The remedy of a refused edit of `migrate` still runs the finished step a second time, if the addition is within a statement.

The condition rises from 2 to 3 in each case. The control puts the addition under a condition of its own.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent } from "vatline";
export default class Order extends Persistent {
  static version = %d;
  lines: { price: number; currency?: string }[] = [{ price: 5 }];
  getLines() { return this.lines; }
  protected migrate(fromVersion: number) { %s }
}
"""
EARLIER_CHANGE, ADDED_CHANGE = "line.price *= 100;", 'line.currency = "EUR";'
FORMS = {
    "concise_callback": lambda bound, changes: f"if (fromVersion < {bound}) this.lines.forEach((line) => "
                                               + (changes[0][:-1] if len(changes) == 1 else f"{{ {' '.join(changes)} }}") + ");",
    "object_literal": lambda bound, changes: f"if (fromVersion < {bound}) this.lines = this.lines.map((line) => ({{ ...line, "
                                             + "price: line.price * 100, " * (EARLIER_CHANGE in changes) + 'currency: "EUR"' * (ADDED_CHANGE in changes) + " }));",
    "variable": lambda bound, changes: f"const isOld = fromVersion < {bound}; if (isOld) {{ const [line] = this.lines; {' '.join(changes)} }}",
}


async def check_product():
    errors = []
    for name, format_step in FORMS.items():
        async with start_cluster(TEMPLATE % (1, ""), node_count=1) as cluster:
            await cluster.deploy_source(TEMPLATE % (2, format_step(2, [EARLIER_CHANGE])))
            _, _, message = await cluster.deploy_source(TEMPLATE % (2, format_step(2, [EARLIER_CHANGE, ADDED_CHANGE])), requires_success=False)
            print(f"{name}: {message.strip()}")
            step = format_step(3, [ADDED_CHANGE] if IS_CONTROL else [EARLIER_CHANGE, ADDED_CHANGE])
            if (await cluster.deploy_source(TEMPLATE % (3, step), requires_success=IS_CONTROL))[0] == 0:
                if (lines := await cluster.fetch_result(cluster.root, "getLines")) != [{"price": 500, "currency": "EUR"}]:
                    errors.append(f"{name}: lines={lines}")
    return not errors, f"expected a refusal or price=500; got errors={errors}"


run_script(check_product)
