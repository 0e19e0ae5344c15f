"""An application of 0.2.0 with many overridden initializers does not load after an upgrade.

With --control the subclasses declare new fields instead. --redeploy deploys the unchanged source after the upgrade.
CLASS_COUNT, FIELD_COUNT and FUNCTION_COUNT in the environment set the size.
"""
import os
import sys

import harness
from deploy_sequence import RELEASE_VARIABLE
from harness import IS_CONTROL, Cluster, run_script

CLASS_COUNT = int(os.environ.get("CLASS_COUNT", 100))
FIELD_COUNT = int(os.environ.get("FIELD_COUNT", 5))
FUNCTION_COUNT = int(os.environ.get("FUNCTION_COUNT", 10_000))


def build_fields(prefix, value):
    return "".join(f"{prefix}{index} = {value};" for index in range(FIELD_COUNT))


SUBCLASS_FIELDS = build_fields("other" if IS_CONTROL else "override setting", 7)
SOURCE = "\n".join([
    f"export class Base extends Persistent {{ {build_fields('setting', 1)} getValue() {{ return 7; }} }}",
    *(f"export class Item{index} extends Base {{ {SUBCLASS_FIELDS} }}" for index in range(CLASS_COUNT)),
    *(f'export function check{index}(size: number, name: string) {{ if (size > {index}) throw new Error("bad " + name); return size; }}'
      for index in range(FUNCTION_COUNT)),
    "export default class Root extends Persistent { createItem() { return create(Item0, []); } }",
])


def check_promise():
    current_binary, harness.BINARY = harness.BINARY, os.path.realpath(os.environ[RELEASE_VARIABLE])
    with Cluster(1) as cluster:
        cluster.deploy_source(SOURCE)
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.kill_node(1)
        harness.BINARY = current_binary
        cluster.start_node(1)
        reply = cluster.call_method(item, "getValue", timeout=30, attempt_timeout=10)
        if "--redeploy" in sys.argv:
            print(f"deploy_error={cluster.try_deploy(SOURCE)}")
            reply = cluster.call_method(item, "getValue", timeout=20, attempt_timeout=10)
        failure_count = cluster.read_log(1).count("loading the application exhausted")
        return reply.result == 7, f"expected 7, got {reply}; load_failure_count={failure_count}, source_bytes={len(SOURCE)}"


run_script(check_promise)
