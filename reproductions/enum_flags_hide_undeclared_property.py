"""A nullable object type gains an optional property. The check misses its undeclared stored value if the object has a combination of enum flags.

The control stores a single flag.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent } from "vatline";
enum Access { Read = 1, Write = 2 }
export default class Site extends Persistent {
  grant: { access: Access; %%s } | null = null;
  setGrant(input: { user: string }) { this.grant = { ...input, access: %s }; }
  getGrant() { return this.grant; }
}
""" % ("Access.Read" if IS_CONTROL else "Access.Read | Access.Write")


async def check_product():
    async with start_cluster(TEMPLATE % "", node_count=1) as cluster:
        await cluster.fetch_result(cluster.root, "setGrant", {"user": "ada", "quota": "unlimited"})
        exit_code, _, _ = await cluster.deploy_source(TEMPLATE % "quota?: number", requires_success=False)
        grant = await cluster.fetch_result(cluster.root, "getGrant")
    return exit_code != 0, f"expected a refused deploy, because quota is no number; got exit_code={exit_code}, grant={grant}"


run_script(check_product)
