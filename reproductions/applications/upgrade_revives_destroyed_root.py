"""A root that 0.2.0, or with --first-release 0.1.0, has destroyed must stay destroyed through the first deploy after the upgrade.

With --control the root is not destroyed.
"""
import os

import harness
from deploy_sequence import RELEASE_VARIABLE
from harness import IS_CONTROL, Cluster, run_script

SOURCE = """
export default class Root extends Persistent {
  isAlive() { return true; }
  destroyRoot() { destroy(this); }
}"""


def check_promise():
    current_binary, harness.BINARY = harness.BINARY, os.path.realpath(os.environ[RELEASE_VARIABLE])
    with Cluster(1) as cluster:
        cluster.deploy_source(SOURCE)
        root = cluster.root
        if not IS_CONTROL:
            cluster.fetch_result(root, "destroyRoot")
        cluster.kill_node(1)
        harness.BINARY = current_binary
        cluster.start_node(1)
        cluster.wait_until_healthy()
        cluster.deploy_source(SOURCE)
        reply, expected_code = cluster.call_method(root, "isAlive"), None if IS_CONTROL else "object_destroyed"
        return reply.code == expected_code, f"expected code={expected_code}, got {reply}"


run_script(check_promise)
