"""A salvage combines a timer of one deploy with the code of the previous one. No timer of that vat fires after the restore."""
import asyncio
import random

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_program, run_script

SOURCE = """
import { Persistent, getRef, send } from "vatline";
export default class Bank extends Persistent {
  scheduledNames: string[] = [];
  firedNames: string[] = [];
  getRelease() { return RELEASE_NUMBER; }
  scheduleTimer(name: string, delayMs: number) {
    this.scheduledNames.push(name);
    send(getRef<Bank>(this), { delayMs }).handleTimer(name);
  }
  handleTimer(name: string) { this.firedNames.push(name); }
  getNames() { return [this.scheduledNames, this.firedNames]; }
}
"""


async def check_salvage(location):
    """Returns None if node 3 has received the deploy, or has not received the timer."""
    cluster = await create_cluster(SOURCE.replace("RELEASE_NUMBER", "1"))
    await cluster.move_object(cluster.root, [2, 1, 3])
    await cluster.move_object(0, [1, 2, 3])
    await asyncio.sleep(1 + random.random())

    # Node 3 follows the bank's vat through node 2. Only its link to the directory's leader is cut.
    if not IS_CONTROL:
        cluster.set_drop_rules([([(1, 3), (3, 1)], "")])
    deploy = asyncio.create_task(cluster.deploy_source(SOURCE.replace("RELEASE_NUMBER", "2"), requires_success=False, timeout=2))
    for _ in range(300):
        if await cluster.fetch_result(cluster.root, "getRelease", node_id=2) == 2:
            break
        await asyncio.sleep(0.005)
    await cluster.fetch_result(cluster.root, "scheduleTimer", "before", 2000, node_id=2)
    await asyncio.sleep(0.1)
    cluster.pause_node(1), cluster.pause_node(2)
    cluster.stop_nodes([1, 2])
    await asyncio.gather(deploy, asyncio.sleep(2))

    await run_program(BINARY, "node", "allow-salvage", "--config", cluster.get_node_directory(3))
    summary = await cluster.read_json("backup", location, "--salvage")
    print(f"version={summary['version']} report={summary['salvage']}")
    cluster.stop_nodes()
    if summary["version"] == 2 and not IS_CONTROL:
        return None
    restored = await restore_cluster(location, 1, "--accept-salvage")
    await asyncio.sleep(1)
    await restored.fetch_result(cluster.root, "scheduleTimer", "after", 10)
    for _ in range(20):
        await asyncio.sleep(1)
        scheduled_names, fired_names = await restored.fetch_result(cluster.root, "getNames")
        if "after" in fired_names:
            break
    dead_letters = await restored.read_json("dead-letters", "list")
    restored.stop_nodes()
    if "before" not in scheduled_names:
        return None
    return "after" in fired_names, f"expected the timer of the restored cluster within 20 s; got fired_names={fired_names} dead_letters={dead_letters}"


async def check_product():
    # Gossip delivers the deploy within about a second, so one attempt can miss the trigger.
    for attempt in range(8):
        if result := await check_salvage(WORK_DIRECTORY / f"salvage-{attempt}"):
            return result
    raise AssertionError("node 3 never had the timer without the deploy")


run_script(check_product)
