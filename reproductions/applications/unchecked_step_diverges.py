"""A deploy must not give an idle object another value than a called one, also if it cannot analyze a step.

By default a step returns under a named version. --constant, --method-name and --removed-call select other steps.
With --control the object is called before the last deploy.
"""
import sys

from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

DEFINITIONS = """const PRICED_VERSION = 2, RATE = 100;
export class Ledger extends Persistent { total = 0; addAmount(amount: number) { this.total += amount; }
  getTotal() { return this.total; } getPrice() { return 7 * RATE; } }
"""
MEMBERS = """price = 7; email = ""; methodName = "getPrice"; ledger?: Ref<Ledger>;
  async createLedger() { this.ledger = await create(Ledger, []); } async getValue() { return this.price + await this.ledger!.getTotal(); }"""


def build_item(version, steps=None):
    migration = f"protected async migrate(fromVersion: number) {{ {steps} }}" if steps else ""
    return DEFINITIONS + build_source(version, MEMBERS + migration)


release_variable = None
if "--constant" in sys.argv or "--method-name" in sys.argv:
    step = ("if (fromVersion < PRICED_VERSION) this.price *= RATE;" if "--constant" in sys.argv
            else "if (fromVersion < 2) this.price = await (this.ledger as any)[this.methodName]();")
    later_steps = [build_item(3, step).replace("RATE = 100", "RATE = 5")]
elif "--removed-call" in sys.argv:
    step, release_variable = "if (fromVersion < 2) await this.ledger!.addAmount(693);", RELEASE_VARIABLE
    later_steps = [*["touchItem"] * IS_CONTROL, "upgradeNode", build_item(2, step), build_item(3, 'if (fromVersion < 3) this.email = "none";')]
else:
    step = "if (fromVersion < PRICED_VERSION) { if (!this.email) return; this.methodName = 'sendEmail'; }"
    later_steps = [build_item(3, step + "if (fromVersion < 3) this.price *= 100;")]

run_sequence(build_item(1), ["createLedger", build_item(2, step), *["touchItem"] * IS_CONTROL, *later_steps], 700,
             allows_refusal=not IS_CONTROL, release_variable=release_variable)
