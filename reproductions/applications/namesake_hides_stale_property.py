"""A nested property that returns must not keep its stale value, also if another member of its union has always had that name.

With --same-holder the namesake is at another path. With --control it has another name.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

OTHER = "gross" if IS_CONTROL else "net"
if "--same-holder" in sys.argv:
    PRICE = "this.deal.sell.price"
    FIELD = "{ buy: { price: { OTHER?: number } }; sell: { price: { cents: number; %s } } } = { buy: { price: {} }, sell: { price: { cents: 5 } } }"
else:
    PRICE = "this.deal"
    FIELD = '{ kind: "buy"; cents: number; OTHER?: number } | { kind: "sell"; cents: number; %s } = { kind: "sell", cents: 5 }'
MEMBERS = f"deal: {FIELD.replace('OTHER', OTHER)}; addCent() {{ {PRICE}.cents++; }}"
NEW_MEMBERS = MEMBERS % "net?: number" + f"computeNet() {{ {PRICE}.net = {PRICE}.cents; }} getValue() {{ return {PRICE}.net; }}"

run_sequence(build_source(1, NEW_MEMBERS), [
    "computeNet", build_source(1, MEMBERS % ""), "addCent", build_source(2, NEW_MEMBERS, f"{PRICE}.net ??= {PRICE}.cents;")], 6)
