"""The first deploy after an upgrade must not give an idle object another value because an import has changed.

With --control the unchanged source is deployed first. With --first-release the upgrade is from 0.1.0.
"""
import os

import harness
from deploy_sequence import RELEASE_VARIABLE, build_source
from harness import IS_CONTROL, Cluster, run_script

SOURCE = 'import { STANDARD_RATE as rate } from "./rates.ts";\n' + build_source(
    1, "price = 500; royalty: number = this.price * rate / 100; getValue() { return this.royalty; }")


def check_promise():
    current_binary, harness.BINARY = harness.BINARY, os.path.realpath(os.environ[RELEASE_VARIABLE])
    with Cluster(1) as cluster:
        cluster.write_file("rates.ts", "export const STANDARD_RATE = 10; export const PREMIUM_RATE = 20;")
        cluster.deploy_source(build_source(1, "price = 500;"))
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.deploy_source(SOURCE)
        cluster.kill_node(1)
        harness.BINARY = current_binary
        cluster.start_node(1)
        cluster.wait_until_healthy()
        if IS_CONTROL:
            cluster.deploy_source(SOURCE)
        message = cluster.try_deploy(SOURCE.replace("STANDARD_RATE", "PREMIUM_RATE"))
        assert message is None or "invalid_request" in message, message
        royalty = cluster.fetch_result(item, "getValue")
        return royalty == 50, f"expected 50, got royalty={royalty} after refusal={message}"


run_script(check_promise)
