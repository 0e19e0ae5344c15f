#!/usr/bin/env python3
"""`vatline record OBJECT` omits the transaction that revoked the object's reference and facets, if another object was its target.

--control calls the object itself.
"""
import json

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create, facet, replaceRef, type Ref } from "vatline";

export class Account extends Persistent {
  balance = 0;
  getBalance() { return this.balance; }
  createReader() { return facet(this, ["getBalance"]); }
  resetAccess() { return replaceRef(this, { revokeFacets: true }); }
}

export default class Bank extends Persistent {
  openAccount() { return create(Account, []); }
  async resetAccess(account: Ref<Account>) { return await account.resetAccess(); }
}
"""


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        account = await cluster.fetch_result(cluster.root, "openAccount")
        reader = await cluster.fetch_result(account, "createReader")
        replacement = await (cluster.fetch_result(account, "resetAccess") if IS_CONTROL else cluster.fetch_result(cluster.root, "resetAccess", account))
        for reference in (account, reader):
            assert (reply := await cluster.send_call(reference, "getBalance", endpoint="query")).code == "reference_revoked", str(reply)
        methods = [turn["method"] for turn in json.loads((await cluster.run_command("record", replacement["$ref"]))[1])]
    return "resetAccess" in methods, f"expected resetAccess in the account's history; got methods={methods}"

run_script(check_product)
