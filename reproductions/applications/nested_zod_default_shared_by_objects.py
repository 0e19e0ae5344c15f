"""Two objects that one transaction creates must not share an array that is nested in a zod `.default()`.

With --control the default is a function, which returns a new value each time. VATLINE_SOURCE needs `npm ci`.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_script

SOURCE = """import { z } from "zod";
const Settings = z.object({ terms: z.object({ tags: z.array(z.string()) }).default(%s) });
export class Item extends Persistent {
  terms = Settings.parse({}).terms;
  addTag() { this.terms.tags.push("US"); }
  getTags() { return this.terms.tags; }
}
export default class Root extends Persistent {
  async createItems() { const first = await create(Item, []), second = await create(Item, []); await first.addTag(); return second; }
}"""


def check_promise():
    with Cluster(1) as cluster:
        (cluster.directory / "node_modules").symlink_to(Path(os.environ["VATLINE_SOURCE"]).resolve() / "node_modules")
        cluster.deploy_source(SOURCE % ("() => ({ tags: [] })" if IS_CONTROL else "{ tags: [] }"))
        reply = cluster.call_method(cluster.root, "createItems")
        if reply.code == "application_error" and not IS_CONTROL:
            return True, f"expected no tags or an abort, got {reply}"
        assert reply.is_committed, f"method=createItems failed: {reply}"
        tags = cluster.fetch_result(reply.result, "getTags")
        return tags == [], f"expected tags=[] in the second object or an abort, got tags={tags}"


run_script(check_promise)
