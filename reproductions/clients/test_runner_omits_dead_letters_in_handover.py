"""`cluster.listDeadLetters()` of `vatline test` must list every dead letter, also while a restarted node takes back its leaderships.

--control crashes no node.
"""
from harness import *

SOURCE = """import { Persistent, create, getRef, send } from "vatline";
export class Shop extends Persistent {
  placeOrder() { send(getRef(this)).payRoyalty(); }
  payRoyalty() { throw new Error("the payee is blocked"); }
}
export default class Market extends Persistent {
  openShop() { return create(Shop, [], { newVat: true }); }
}"""
TEST_SOURCE = """import { assertEqual, test } from "vatline/test";
import type Market from "./app.js";
for (const nodeCount of [3, 5]) {
  for (const nodeId of [1, 2, 3]) {
    test(`nodeCount=${nodeCount} nodeId=${nodeId}`, async (cluster) => {
      const shops = [];
      for (let index = 0; index < 12; index++) shops.push(await cluster.getRoot<Market>().openShop());
      if (HAS_CRASH) await cluster.crashNode(nodeId);
      for (const shop of shops) await shop.placeOrder();
      if (HAS_CRASH) await cluster.restartNode(nodeId);
      await cluster.drainMessages();
      for (let index = 0; index < 1000; index++) assertEqual((await cluster.listDeadLetters()).length, shops.length);
    }, { nodeCount });
  }
}"""


def check_promise():
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "app.ts").write_text(SOURCE)
        Path(directory, "app.test.ts").write_text(TEST_SOURCE.replace("HAS_CRASH", json.dumps(not IS_CONTROL)))
        result = subprocess.run([BINARY, "test", directory], capture_output=True, text=True, timeout=500)
    mismatches = [line.strip() for line in result.stdout.splitlines() if "expected 12, got" in line]
    if result.returncode != 0 and not mismatches:
        raise SetupError(f"stdout={result.stdout[-400:]} stderr={result.stderr[-400:]}")
    return not mismatches, f"expected 12 letters in each list of 6 tests, got mismatches={mismatches}"


run_script(check_promise)
