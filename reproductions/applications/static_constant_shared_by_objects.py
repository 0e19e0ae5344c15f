"""With a library, objects share a static constant, or one beside a function.

With --control the constant is a separate one.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
SOURCE = """import { parse } from "schema";
const TAGS: string[] = parse([]), SETTINGS = { tags: parse([]), format: (tag: string) => tag };
export class Item extends Persistent {
  static TAGS: string[] = [];
  tags: string[] = %s;
  addTag() { this.tags.push("US"); }
  getTags() { return this.tags; }
  async run() { const [first, second] = [await create(Item, []), await create(Item, [])]; await first.addTag(); return second; }
}"""


def check_promise():
    with Cluster(1) as cluster:
        cluster.write_file("node_modules/schema/package.json", '{"name": "schema", "type": "module", "main": "index.js"}')
        cluster.write_file("node_modules/schema/index.js", "const cache = new Map(); export function parse(value) { cache.set(1, 1); return value; }")
        results = {}
        for constant in ["TAGS"] if IS_CONTROL else ["Item.TAGS", "SETTINGS.tags"]:
            cluster.deploy_source(SOURCE % constant + ROOT_SOURCE)
            reply = cluster.call_method(cluster.fetch_result(cluster.root, "createItem"), "run")
            results[constant] = cluster.fetch_result(reply.result, "getTags") if reply.is_committed else reply.code
        return all(result in ([], "application_error") for result in results.values()), f"expected no tags or an abort, got {results}"


run_script(check_promise)
