"""Runs a sequence of deploys and calls on one object of the class Item."""
import os
import sys
import time

import harness
from harness import Cluster, run_script

RELEASE_VARIABLE = "VATLINE_OLD_BINARY" if "--first-release" in sys.argv else "VATLINE_PREVIOUS_BINARY"
ROOT_SOURCE = "export default class Root extends Persistent { createItem() { return create(Item, []); } }"


def build_source(version, members, migration=None):
    method = f"protected migrate(fromVersion: number) {{ {migration} }}" if migration else ""
    return f"export class Item extends Persistent {{ static version = {version}; {members} {method} touchItem() {{}} }}\n{ROOT_SOURCE}"


def write_files(cluster, files):
    for path, text in files.items():
        cluster.write_file(path, text)


def run_sequence(first_source, steps, expected, allows_refusal=True, release_variable=None, files=None):
    """Creates an Item under first_source, performs steps (sources and method names), and compares getValue() of the latest Item with expected.

    The node runs the binary in the environment variable release_variable, if that is given, until the step "upgradeNode".
    files has the other modules by path. A step that is a dictionary replaces some of them, and a number is a delay in seconds.
    """
    def check_promise():
        current_binary = harness.BINARY
        if release_variable:
            harness.BINARY = os.path.realpath(os.environ[release_variable])
        with Cluster(1) as cluster:
            write_files(cluster, files or {})
            cluster.deploy_source(first_source)
            item = cluster.fetch_result(cluster.root, "createItem")
            for step in steps:
                if isinstance(step, dict):
                    write_files(cluster, step)
                elif isinstance(step, int):
                    time.sleep(step)
                elif step == "createItem":
                    item = cluster.fetch_result(cluster.root, step)
                elif step == "upgradeNode":
                    cluster.kill_node(1)
                    harness.BINARY = current_binary
                    cluster.start_node(1)
                    cluster.wait_until_healthy()
                elif step.isidentifier():
                    if (reply := cluster.call_method(item, step)).code == "invalid_value":
                        return allows_refusal, f"method={step} aborted: {reply}"
                    assert reply.is_committed, f"method={step} failed: {reply}"
                elif message := cluster.try_deploy(step):
                    assert "invalid_request" in message, message
                    return allows_refusal, f"the deploy was refused: {message}"
            reply = cluster.call_method(item, "getValue")
            has_held = reply.result == expected if reply.is_committed else allows_refusal and reply.code == "invalid_value"
            return has_held, f"expected {expected!r}{', a refusal or an abort' * allows_refusal}; got {reply}"
    run_script(check_promise)
