"""A deploy aborts the nodes with a stack overflow if a module has a long top-level expression, such as a generated concatenation.

The control has 1,000 terms. With --upgrade, release 0.4.0 (VATLINE_V4_BINARY) deploys it, and the deploy that removes it crashes.
"""
import os
import sys

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

TERM_COUNT, IS_UPGRADE = int(os.environ.get("TERM_COUNT", 1000 if IS_CONTROL else 20000)), "--upgrade" in sys.argv
SOURCE = """
import { Persistent } from "vatline";
import { text } from "./generated";
export default class Root extends Persistent {
  static version = 2;
  count = 0;
  getLength() { return text.length; }
  protected migrate(fromVersion: number) { if (fromVersion < 2) this.count = 1; }
}
"""


def write_module(term_count):
    (WORK_DIRECTORY / "generated.ts").write_text("export const text = " + " +\n".join(f'"line {index}\\n"' for index in range(term_count)) + ";")


async def check_product():
    write_module(TERM_COUNT if IS_UPGRADE else 1)
    async with start_cluster(SOURCE, binary=os.environ["VATLINE_V4_BINARY"] if IS_UPGRADE else BINARY) as cluster:
        if IS_UPGRADE:
            await cluster.upgrade_binary()
        write_module(1 if IS_UPGRADE else TERM_COUNT)
        exit_code = (await cluster.deploy_source(SOURCE, requires_success=False, timeout=20))[0]
        crashed_ids = sorted(set(cluster.node_ids) - set(cluster.list_running_ids()))
        reply = await cluster.send_call(cluster.root, "getLength", timeout=5)
    return not crashed_ids, f"expected no crash; got crashed_ids={crashed_ids} deploy_exit_code={exit_code}, and then {reply}"


run_script(check_product)
