"""Loses two of five nodes under load, salvages, restores, and compares the salvage's lists with the restored objects and record.

With --without-directory, it loses three of five. The control ends the load before the loss.
"""
import asyncio
import json
import random
import signal
import sys

from backup_load import KIND_WEIGHTS, SOURCE, Load
from harness import IS_CONTROL, WORK_DIRECTORY, create_cluster, restore_cluster, run_script


def get_tag(turn):
    return turn["transaction"].split("-", 1)[1]


async def check_product():
    KIND_WEIGHTS.update({kind: 0 for kind in KIND_WEIGHTS if kind != "plain"})
    source = await create_cluster(SOURCE, 5)
    load = Load(source)
    await load.create_cells()
    load.start_clients(48)
    await asyncio.sleep(3)
    if IS_CONTROL:
        await load.stop_clients()
        await asyncio.sleep(2)
    survivor, *lost_ids = random.sample(list(source.processes), 4 if "--without-directory" in sys.argv else 3)
    source.processes[survivor].send_signal(signal.SIGKILL)
    await asyncio.sleep(0.3)
    source.stop_nodes([*lost_ids, survivor])
    for task in load.tasks:
        task.cancel()
    source.start_node(survivor)
    await asyncio.sleep(6)
    _, output, _ = await source.run_command("backup", WORK_DIRECTORY / "backup", "--salvage", "--omit-missing-timelines", timeout=150)
    summary = json.loads(output)
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "backup", 3, "--accept-salvage")
    # A query waits for the decisions of the cells that it reads.
    replies = [await restored.send_until_final(cell, "dumpState", endpoint="query") for cell in load.cells]
    logs = [dict(reply.result["log"]) if reply.status == 200 else {} for reply in replies]
    partial_ids = {key for key, entry in load.history.items() if len({key in logs[index] for index in entry["indexes"]}) > 1}

    report = summary["salvage"] or {"partial_transactions": [], "uncertain_transactions": []}
    lists = [report["partial_transactions"], report["uncertain_transactions"]]
    turns = [turn for listed in lists for transaction in listed for turn in transaction["turns"]]
    for timeline in range(1, summary["timeline_count"]):
        _, output, _ = await restored.run_command("timeline", "turns", timeline, requires_success=False)
        turns += [turn for turn in map(json.loads, output.splitlines()) if "index" in turn]
    ids = {get_tag(turn): change["key"] for turn in turns for change in turn["changes"] if change.get("field") == "log" and "key" in change}
    listed_ids, uncertain_ids = [{ids.get(entry.get("tag") or get_tag(entry["turns"][0])) for entry in listed} - {None} for listed in lists]
    print(f"partial_count={len(partial_ids)} listed_count={len(listed_ids)} uncertain_count={len(lists[1])} salvaged={summary['salvaged_timelines']}")
    whole_ids, omitted_ids = listed_ids - partial_ids, partial_ids - listed_ids - uncertain_ids
    return not whole_ids and not omitted_ids, f"expected exact lists; got listed_but_whole={sorted(whole_ids)} partial_but_unlisted={sorted(omitted_ids)}"


run_script(check_product)
