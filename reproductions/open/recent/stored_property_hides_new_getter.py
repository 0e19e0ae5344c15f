#!/usr/bin/env python3
"""An object has stored an undeclared property of a caller's argument. A deploy adds a getter and a method with such names.

The code must use them, as under 0.4.0, unless the deploy is refused or CHANGELOG.md lists the change. The control's caller sends no further property.
"""
import re
from pathlib import Path

import harness
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Order extends Persistent {
  static queries = [];
  quantity = 1;
  unitPrice = 100;
  updateOrder(changes: { quantity?: number }) { Object.assign(this, changes); }
  %s
}
"""
NEW_MEMBERS = """
  private get total() { return this.quantity * this.unitPrice; }
  private label() { return `${this.quantity} items`; }
  getTotal() { return this.total; }
  getLabel() { return this.label(); }
"""
CHANGELOG_PATH = Path(harness.__file__).resolve().parent.parent / "CHANGELOG.md"


async def check_product():
    async with start_cluster(SOURCE % "", 1) as cluster:
        await cluster.fetch_result(cluster.root, "updateOrder", {"quantity": 2} | ({} if IS_CONTROL else {"total": 200, "label": "2 items"}))
        if (await cluster.deploy_source(SOURCE % NEW_MEMBERS, requires_success=False))[0]:
            return True, "the deploy was refused"
        await cluster.fetch_result(cluster.root, "updateOrder", {"quantity": 5})
        replies = [await cluster.send_until_final(cluster.root, method) for method in ("getTotal", "getLabel")]
    actual, expected = [reply.result if reply.status == 200 else f"{reply.code}: {reply.message}" for reply in replies], [500, "5 items"]
    is_listed = bool(re.search(r"undeclared (field|property).*(method|accessor|member)", CHANGELOG_PATH.read_text().partition("## 0.4.0\n")[0]))
    return actual == expected or is_listed, f"expected {expected} as under 0.4.0, or an entry in CHANGELOG.md; got {actual}, is_listed={is_listed}"


run_script(check_product)
