#!/usr/bin/env python3
"""A vat's leader is paused while the link between its two followers is cut. A deploy returns, and names only the leader as unreachable.

A call that starts afterwards must run the new code. The control cuts no link.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, create } from "vatline";
const CODE_VERSION = 1;
export class Account extends Persistent {
  static queries = ["listVersions"];
  versions: number[] = [];
  withdraw() { this.versions.push(CODE_VERSION); return CODE_VERSION; }
  listVersions() { return this.versions; }
}
export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 5) as cluster:
        account = await cluster.fetch_result(cluster.root, "createAccount")
        for code_version in (2, 3, 4):
            directory_leader = (await cluster.locate_object("0"))["leader"]
            leader, first, second = [node_id for node_id in cluster.node_ids if node_id != directory_leader][:3]
            await cluster.move_object(account, [leader, first, second])
            await cluster.fetch_result(account, "withdraw", node_id=leader)
            cluster.set_drop_rules([] if IS_CONTROL else [([(first, second), (second, first)], "")])
            cluster.pause_node(leader)
            await asyncio.sleep(2)
            _, _, warnings = await cluster.deploy_source(SOURCE.replace("CODE_VERSION = 1", f"CODE_VERSION = {code_version}"))
            assert warnings.strip().endswith(f"return: {leader}"), f"warnings={warnings}"
            call = asyncio.create_task(cluster.send_until_final(account, "withdraw", node_id=leader))
            await asyncio.sleep(0.2)
            cluster.set_drop_rules([])
            cluster.resume_node(leader)
            reply = await call
            assert reply.status == 200, str(reply)
            versions = await cluster.fetch_result(account, "listVersions", endpoint="query")
            print(f"deploy of code_version={code_version}: {warnings.strip()}; result={reply.result} stored_versions={versions}")
            if reply.result != code_version:
                break
            assert await cluster.wait_until_healthy(20), "the cluster is not healthy"
    return reply.result == code_version, f"expected code_version={code_version} in a call that started after the deploy had returned; got code_version={reply.result}"


run_script(check_product)
