"""A new parameter property must get the argument that a subclass passes to super, as it does in a new object.

With --control that value is the parameter's default.
"""
from deploy_sequence import ROOT_SOURCE, run_sequence
from harness import IS_CONTROL

SOURCE = "class Product extends Persistent { %s }\nexport class Item extends Product { %s }\n" + ROOT_SOURCE
BASE_MEMBERS = "constructor(public limit = %d) { super(); }" % (9 if IS_CONTROL else 5)
MEMBERS = "constructor() { super(9); } getValue() { return this.limit; }"

run_sequence(SOURCE % ("", ""), [SOURCE % (BASE_MEMBERS, MEMBERS)], 9, allows_refusal=False)
