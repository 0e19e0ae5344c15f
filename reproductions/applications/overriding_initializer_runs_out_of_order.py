"""New fields must be initialized in declaration order, also if a subclass overrides one of them.

With --control the base class lacks the field.
"""
from deploy_sequence import ROOT_SOURCE, run_sequence
from harness import IS_CONTROL

SOURCE = "class Product extends Persistent { price = 200; %s }\nexport class Item extends Product { %s }\n" + ROOT_SOURCE
NEW_MEMBERS = "rate = 0.25; fee = this.price * this.rate; getValue() { return this.fee; }"

run_sequence(SOURCE % ("", ""), [SOURCE % ("" if IS_CONTROL else "fee = 0;", NEW_MEMBERS)], 50, allows_refusal=False)
