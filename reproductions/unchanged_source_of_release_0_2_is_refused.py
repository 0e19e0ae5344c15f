"""Over the code of release 0.2.0, the unchanged source is refused with the remedy "deploy the unchanged source first".

Needs VATLINE_PREVIOUS_BINARY. The control stores no undeclared property.
"""
import os

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Shop extends Persistent {
  owner: { id: string } = { id: "" };
  setOwner(owner: { id: string }) { this.owner = owner; }
}
"""


async def check_product():
    async with start_cluster(SOURCE, node_count=1, binary=os.environ["VATLINE_PREVIOUS_BINARY"]) as cluster:
        await cluster.fetch_result(cluster.root, "setOwner", {"id": "u1"} if IS_CONTROL else {"id": "u1", "name": "Ada"})
        await cluster.upgrade_binary()
        await cluster.run_command("upgrade", "finalize")
        exit_code, _, errors = await cluster.deploy_source(SOURCE, requires_success=False)
    return "unchanged source" not in errors, f"expected an accepted deploy or another remedy; got exit_code={exit_code} {' '.join(errors.split())}"


run_script(check_product)
