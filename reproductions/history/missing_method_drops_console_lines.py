#!/usr/bin/env python3
"""The lines of `console` "appear when the call or query commits or fails" (docs/api.md).

A method logs a line and then calls a method that another object lacks. With --control that method exists.
"""
import json

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  async callMethod(other: any, method: string) { console.log(method); await other[method](); }
  getFiredNames()""")


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        method = "getBalance" if IS_CONTROL else "missingMethod"
        reply = await cluster.send_until_final(await cluster.create_account(), "callMethod", await cluster.create_account(), method)
        assert reply.code == (None if IS_CONTROL else "method_not_allowed"), f"reply={reply}"
        lines = [record["text"] for record in json.loads((await cluster.run_command("logs"))[1])]
        return lines == [method], f"expected lines={[method]}; got {lines}"

run_script(check_product)
