"""With a library, a loop of tried calls within a tried call must commit, as must two objects that freeze a zod default.

With --control the outer call is not tried, and nothing is frozen. VATLINE_SOURCE needs `npm ci`.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_script

SOURCE = """import { z } from "zod";
const Settings = z.object({ terms: z.object({ tags: z.array(z.string()) }).default({ tags: [] }) });
export class Item extends Persistent {
  tags: string[] = Settings.parse({}).terms.tags;
  ids: number[] = [];
  freezeTags() { Object.freeze(this.tags); }
  addId(id: number) { this.ids.push(id); }
  async importIds() { for (let id = 0; id < 5000; id++) await tryCall(getRef(this)).addId(id); }
}
export default class Root extends Persistent {
  async importBatch(isControl: boolean) { const item = await create(Item, []); await (isControl ? item : tryCall(item)).importIds(); }
  async freezeDefault(isControl: boolean) {
    for (const item of [await create(Item, []), await create(Item, [])]) if (!isControl) await item.freezeTags();
  }
}"""


def check_promise():
    with Cluster(1) as cluster:
        (cluster.directory / "node_modules").symlink_to(Path(os.environ["VATLINE_SOURCE"]).resolve() / "node_modules")
        cluster.deploy_source(SOURCE)
        replies = {method: cluster.call_method(cluster.root, method, IS_CONTROL) for method in ("importBatch", "freezeDefault")}
        failures = {method: str(reply) for method, reply in replies.items() if not reply.is_committed}
        return not failures, f"expected each call to commit, got failures={failures}"


run_script(check_promise)
