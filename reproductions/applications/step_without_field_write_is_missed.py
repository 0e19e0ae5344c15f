"""An idle object must not miss a step that only calls another object.

With --removed the deploy removes the older step instead. With --control the steps are independent `if` statements.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

LEDGER = "export class Ledger extends Persistent { total = 0; addAmount(amount: number) { this.total += amount; } getTotal() { return this.total; } }\n"
MEMBERS = "ledger?: Ref<Ledger>; async createLedger() { this.ledger = await create(Ledger, []); } getValue() { return this.ledger!.getTotal(); }"
OLD_STEP = "if (fromVersion < 2) await this.ledger!.addAmount(5);"
PREFIX = OLD_STEP if IS_CONTROL else "" if "--removed" in sys.argv else f"{OLD_STEP} else"


def build_item(version, steps):
    return LEDGER + build_source(version, f"{MEMBERS} protected async migrate(fromVersion: number) {{ {steps} }}")


run_sequence(LEDGER + build_source(1, MEMBERS), [
    "createLedger", build_item(2, OLD_STEP),
    build_item(3, f"{PREFIX} if (fromVersion < 3) await this.ledger!.addAmount(7);")], 12, allows_refusal=not IS_CONTROL)
