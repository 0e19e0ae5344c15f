"""An object that the step of an idle object creates must get the value that it has if the step runs before the next deploy.

With --control the object is called before the last deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

WALLET = "export class Wallet extends Persistent { %s constructor(public amount: number) { super(); } getAmount() { return this.amount; } }\n"
CONVERSION_TO_CENTS = "static version = 2; protected migrate(fromVersion: number) { if (fromVersion < 2) this.amount *= 100; }"
ITEM = build_source(2, """dollars = 7; wallet?: Ref<Wallet>; getValue() { return this.wallet!.getAmount(); }
  protected async migrate(fromVersion: number) { if (fromVersion < 2) this.wallet = await create(Wallet, [this.dollars]); }""")

run_sequence(build_source(1, "dollars = 7;"), [WALLET % "" + ITEM, *["touchItem"] * IS_CONTROL, WALLET % CONVERSION_TO_CENTS + ITEM],
             700, allows_refusal=not IS_CONTROL)
