"""An idle object must not get another value because a namespace import, a merged enum, an overloaded function or a package's statement has changed.

With --control the object is called before the change.
"""
from deploy_sequence import build_source
from harness import IS_CONTROL, Cluster, run_script

FILES = {
    "rates.ts": "export const europe = PERCENT;",
    "node_modules/tariffs/package.json": '{"name": "tariffs", "type": "module", "main": "index.js"}',
    # This is how TypeScript compiles an enum.
    "node_modules/tariffs/index.js": 'export var Rate; (function (Rate) { Rate[Rate["Royalty"] = PERCENT] = "Royalty"; })(Rate || (Rate = {}));',
    "node_modules/tariffs/table.js": "export const fees = {};",
    "node_modules/tariffs/fees.js": 'import { fees } from "./table.js"; fees.europe = PERCENT; export { fees };',
    "node_modules/tariffs/registry.js": "export const tiers = []; export const count = tiers.push(PERCENT);",
}
# The declarations of the module, and the expression that uses them.
RATES = [('import * as rates from "./rates.ts";', "rates[this.region]"), ('import { Rate } from "tariffs";', "Rate.Royalty"),
         ("enum Merged { Free } enum Merged { Royalty = PERCENT }", "Merged.Royalty"), ('import { fees } from "tariffs/fees.js";', "fees.europe"),
         ("function getRate(): number; function getRate(_region?: string) { return PERCENT; }", "getRate()"),
         ('import { tiers } from "tariffs/registry.js";', "tiers[0]")]
MEMBERS = 'price = 500; region: "europe" = "europe";'


def deploy_rate(cluster, source, percent):
    for path, text in FILES.items():
        cluster.write_file(path, text.replace("PERCENT", percent))
    return cluster.try_deploy(source.replace("PERCENT", percent))


def check_promise():
    differences = {}
    for declarations, rate in RATES:
        source = declarations + build_source(1, f"{MEMBERS} royalty: number = this.price * {rate} / 100; getValue() {{ return this.royalty; }}")
        with Cluster(1) as cluster:
            cluster.deploy_source(build_source(1, MEMBERS))
            item = cluster.fetch_result(cluster.root, "createItem")
            message = deploy_rate(cluster, source, "10")
            assert message is None, message
            if IS_CONTROL:
                cluster.fetch_result(item, "touchItem")
            message = deploy_rate(cluster, source, "20")
            assert message is None or "invalid_request" in message, message
            if (royalty := cluster.fetch_result(item, "getValue")) != 50:
                differences[rate] = royalty
    return not differences, f"expected 50, got differences={differences}"


run_script(check_promise)
