"""A constant that holds a library's module namespace fails to load.

With --control the constant is a copy of the namespace.
"""
from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"
SOURCE = """import { parse } from "schema"; import * as locales from "schema/locales.js";
const LOCALES = %s;
export class Item extends Persistent { getCode() { return parse(LOCALES.de.code); } }""" % ("{ ...locales }" if IS_CONTROL else "locales")


def check_promise():
    with Cluster(1) as cluster:
        cluster.write_file("node_modules/schema/package.json", '{"name": "schema", "type": "module", "main": "index.js"}')
        cluster.write_file("node_modules/schema/index.js", "const cache = new Map(); export function parse(value) { cache.set(1, 1); return value; }")
        cluster.write_file("node_modules/schema/locales.js", "export const de = { code: 'de' };")
        if message := cluster.try_deploy(SOURCE + ROOT_SOURCE):
            return False, f"expected a deploy, got {message}"
        item = cluster.fetch_result(cluster.root, "createItem")
        reply = cluster.call_method(item, "getCode")
        return reply.result == "de", f"expected code=de, got {reply}"


run_script(check_promise)
