"""The first deploy after an upgrade must not give an idle object another value by exchanging two definitions.

With --star it exchanges the sources of two `export *` instead. With --first-release the upgrade is from 0.1.0.
With --control the source is unchanged.
"""
import os
import sys

import harness
from deploy_sequence import RELEASE_VARIABLE, build_source
from harness import IS_CONTROL, Cluster, run_script

SOURCE = 'import { Tariff } from "./home.ts"; import "./abroad.ts";\n' + build_source(
    2, "price = 500; getValue() { return this.price; }", "this.price = new Tariff().price;")
TARIFF_SOURCE = "export class Tariff { amounts = [50, 100]; %s = this.amounts.shift(); %s = this.amounts.shift(); }"


def write_modules(cluster, is_changed):
    is_star = "--star" in sys.argv
    cluster.write_file("europe.ts", TARIFF_SOURCE % (("fee", "price") if is_changed and not is_star else ("price", "fee")))
    cluster.write_file("asia.ts", "export class Tariff { price = 100; }")
    for name, source in zip(["home", "abroad"], ["asia", "europe"] if is_changed and is_star else ["europe", "asia"]):
        cluster.write_file(f"{name}.ts", f'export * from "./{source}.ts";')


def check_promise():
    current_binary, harness.BINARY = harness.BINARY, os.path.realpath(os.environ[RELEASE_VARIABLE])
    with Cluster(1) as cluster:
        write_modules(cluster, is_changed=False)
        cluster.deploy_source(build_source(1, "price = 500;"))
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(SOURCE)
        cluster.kill_node(1)
        harness.BINARY = current_binary
        cluster.start_node(1)
        cluster.wait_until_healthy()
        write_modules(cluster, is_changed=not IS_CONTROL)
        if message := cluster.try_deploy(SOURCE):
            assert "deploy the unchanged source first" in message, message
            write_modules(cluster, is_changed=False)
            cluster.deploy_source(SOURCE)
        price = cluster.fetch_result(item, "getValue")
        return price == 50, f"expected 50, got price={price} after refusal={message}"


run_script(check_promise)
