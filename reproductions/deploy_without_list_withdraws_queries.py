"""Deploys the unchanged source of a 0.4.0 application without `static queries`, during and after a rolling upgrade.

Needs VATLINE_V4_BINARY. The control has its lists from the start.
"""
import os
import re

import harness
from harness import BINARY, IS_CONTROL, create_cluster, run_script

harness.ADDS_QUERY_LISTS = False
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  %s
  count = 0;
  getCount() { return this.count; }
  increment() { this.count++; }
}
""" % ('static queries = ["getCount"];' if IS_CONTROL else "")


async def check_product():
    cluster = await create_cluster(SOURCE, binary=os.environ["VATLINE_V4_BINARY"])
    query = lambda method: cluster.send_until_final(cluster.root, method, endpoint="query")
    cluster.binary, statuses, errors = BINARY, [], ""
    for node_id in [None, *cluster.node_ids]:
        if node_id:
            cluster.stop_nodes([node_id])
            cluster.start_node(node_id)
            assert await cluster.wait_until_healthy(60)
        exit_code, _, errors = await cluster.deploy_source(SOURCE, requires_success=False)
        print(f"node_id={node_id} exit_code={exit_code} errors={errors} write={await query('increment')}")
        assert exit_code == 0 or "static queries" in errors, errors
        statuses.append((await query("getCount")).status)
    if offer := re.search(r"Root in application.ts: (static queries = .*?;)", errors):
        await cluster.deploy_source(SOURCE.replace("  count = 0;", f"{offer[1]} count = 0;"))
    statuses.append((await query("getCount")).status)
    code = (await query("increment")).code
    return statuses == [200] * 5 and code == "method_not_allowed", (
        f"expected five answered queries, and then method_not_allowed for increment; got statuses={statuses} code={code}")


run_script(check_product)
