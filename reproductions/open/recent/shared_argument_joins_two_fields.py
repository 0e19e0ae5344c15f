#!/usr/bin/env python3
"""An application of 0.4.0 passes one object as two arguments of `create`. After the upgrade of the binary, the two fields are one object.

The same calls must store what they stored under 0.4.0, unless CHANGELOG.md lists the change. The control passes two equal objects.
Needs VATLINE_V4_BINARY.
"""
import os
import re
from pathlib import Path

import harness
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create } from "vatline";
type Address = { city: string };
export class Order extends Persistent {
  constructor(private billing: Address, private shipping: Address) { super(); }
  setShippingCity(city: string) { this.shipping.city = city; }
  getCities() { return { billing: this.billing.city, shipping: this.shipping.city }; }
}
export default class Shop extends Persistent {
  static queries = [];
  placeOrder(billing: Address, shipping?: Address) { return create(Order, [billing, shipping ?? %s]); }
}
""" % ("{ ...billing }" if IS_CONTROL else "billing")
CHANGELOG_PATH = Path(harness.__file__).resolve().parent.parent / "CHANGELOG.md"


async def redirect_new_order(cluster):
    order = await cluster.fetch_result(cluster.root, "placeOrder", {"city": "Oslo"})
    await cluster.fetch_result(order, "setShippingCity", "Rome")
    return await cluster.fetch_result(order, "getCities")


async def check_product():
    async with start_cluster(SOURCE, 1, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        expected = await redirect_new_order(cluster)
        await cluster.upgrade_binary()
        actual = await redirect_new_order(cluster)
    rows = CHANGELOG_PATH.read_text().partition("## 0.4.0\n")[0].splitlines()
    is_listed = any(re.search(r"arguments?\b.*\b(one|same) object|object.*\b(two|several) arguments", row) for row in rows)
    return actual == expected or is_listed, f"expected {expected} as under 0.4.0, or an entry in CHANGELOG.md; got {actual}, is_listed={is_listed}"


run_script(check_product)
