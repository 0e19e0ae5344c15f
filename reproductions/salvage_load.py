"""Destroys a majority of some timelines under load, salvages, restores, and checks the timelines that had a majority.

Arguments: NODE_COUNT LOST_COUNT LAG_SECONDS [wipe|copy]. One survivor is paused for LAG_SECONDS before the loss.
"""
import asyncio
import collections
import random
import shutil
import signal
import sys
from time import monotonic

from backup_load import CELLS_PER_VAT, KIND_WEIGHTS, SOURCE, VAT_COUNT, Load
from harness import BINARY, WORK_DIRECTORY, create_cluster, restore_cluster, run_program, run_script


async def check_product():
    node_count, lost_count, lag, mode = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), (sys.argv[4:] or [""])[0]
    source = await create_cluster(SOURCE, node_count)
    load = Load(source)
    await load.create_cells()
    timelines = [(await source.locate_object(load.cells[vat * CELLS_PER_VAT]))["timeline"] for vat in range(VAT_COUNT)]
    load.start_clients(48)
    await asyncio.sleep(random.uniform(2, 3))
    survivor, *lost_ids = random.sample(list(source.processes), lost_count + 1)
    KIND_WEIGHTS["vat"] = 0
    await asyncio.sleep(0.3)
    source.processes[survivor].send_signal(signal.SIGSTOP if lag else signal.SIGCONT)
    await asyncio.sleep(lag)
    source.stop_nodes(lost_ids)
    source.processes[survivor].send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    load.is_running = False
    for task in load.tasks:
        task.cancel()
    for node_id in {"wipe": lost_ids, "copy": lost_ids[:1], "": []}[mode]:
        data_directory = source.get_node_directory(node_id) / "data"
        original = data_directory.rename(data_directory.with_name("original"))
        if mode == "copy":
            shutil.copytree(original, data_directory)
        shutil.rmtree(original)
        source.start_node(node_id)
    await asyncio.sleep(3)
    for node_id in source.node_ids:
        await run_program(BINARY, "node", "allow-salvage", "--config", source.get_node_directory(node_id))
    start_time = monotonic()
    exit_code, output, errors = await source.run_command("backup", WORK_DIRECTORY / "backup", "--salvage", requires_success=False, timeout=150)
    print(f"salvage: exit_code={exit_code} duration={monotonic() - start_time:.1f}s", [line for line in errors.splitlines() if "again" in line])
    if exit_code:
        return False, f"expected a salvage; got {output} {errors[-300:]}"
    source.remove_cluster()
    load.cluster = restored = await restore_cluster(WORK_DIRECTORY / "backup", random.choice([3, 5]), "--accept-salvage")
    salvaged = restored.restore_summary["salvaged_timelines"]
    acknowledged = {key for key, entry in load.history.items() if "reply" in entry and entry["reply"].status == 200}
    problems, _, logs = await load.check_cluster(restored, acknowledged)
    losses = collections.Counter(timelines[index // CELLS_PER_VAT] in salvaged for key in acknowledged
                                 for index in load.history[key]["indexes"] if key not in logs[index])
    print(f"salvaged_count={len(set(salvaged) & set(timelines))} of {VAT_COUNT}, has_directory={0 in salvaged}, lost writes by is_salvaged={dict(losses)}",
          collections.Counter(problem.split("=")[0] for problem in problems), [problem for problem in problems if problem.startswith(("not idle", "cell", "only"))][:4])
    load.history = {}
    load.start_clients(32)
    await asyncio.sleep(2)
    await load.stop_clients()
    codes = collections.Counter(entry["reply"].code for entry in load.history.values())
    return not losses[False] and set(codes) <= {None, "application_error"}, f"expected no loss in timelines with a majority; got {losses[False]}, later codes={dict(codes)}"


run_script(check_product)
