"""Upgrades a cluster that VATLINE_UNRELEASED_BINARY, a build of dca55ab, deployed. With --control, VATLINE_BINARY deploys it."""
import os

from harness import BINARY, IS_CONTROL, create_cluster, run_script

SOURCE = """import { Persistent } from "vatline";
export default class Root extends Persistent { count = 0; incrementCount() { return ++this.count; } getCount() { return this.count; } }
"""


async def check_product():
    cluster = await create_cluster(SOURCE, binary=BINARY if IS_CONTROL else os.environ["VATLINE_UNRELEASED_BINARY"])
    await cluster.fetch_result(cluster.root, "incrementCount")
    await cluster.upgrade_binary()
    reply = await cluster.send_call(cluster.root, "getCount", timeout=4)
    await cluster.deploy_source(SOURCE)
    count = await cluster.fetch_result(cluster.root, "getCount")
    return reply.result == count == 1, f"expected result=1; got {reply} after the upgrade, and result={count} after another deploy"


run_script(check_product)
