"""The first deploy after an upgrade must not give an idle object another value because a package has changed.

With --control the unchanged source is deployed first. With --first-release the upgrade is from 0.1.0.
"""
import os

import harness
from deploy_sequence import RELEASE_VARIABLE, build_source
from harness import IS_CONTROL, Cluster, run_script

SOURCE = 'import { computeRoyalty } from "tariffs";\n' + build_source(
    1, "price = 500; royalty: number = computeRoyalty(this.price); getValue() { return this.royalty; }")
PACKAGE_SOURCE = "export function computeRoyalty(price) { return price * %s; }"


def check_promise():
    current_binary, harness.BINARY = harness.BINARY, os.path.realpath(os.environ[RELEASE_VARIABLE])
    with Cluster(1) as cluster:
        cluster.write_file("node_modules/tariffs/package.json", '{"name": "tariffs", "type": "module", "main": "index.js"}')
        cluster.write_file("node_modules/tariffs/index.js", PACKAGE_SOURCE % 0.1)
        cluster.deploy_source(build_source(1, "price = 500;"))
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(SOURCE)
        cluster.kill_node(1)
        harness.BINARY = current_binary
        cluster.start_node(1)
        cluster.wait_until_healthy()
        if IS_CONTROL:
            cluster.deploy_source(SOURCE)
        cluster.write_file("node_modules/tariffs/index.js", PACKAGE_SOURCE % 0.2)
        message = cluster.try_deploy(SOURCE)
        assert message is None or "invalid_request" in message, message
        royalty = cluster.fetch_result(item, "getValue")
        return royalty == 50, f"expected 50, got royalty={royalty} after refusal={message}"


run_script(check_promise)
