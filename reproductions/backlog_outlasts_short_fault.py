"""Calls that read 216 accounts conflict with writers, on 7 nodes that share two cores. Two nodes pause for 2 s, and later all restart.

From 4 s after each fault, about as few requests as before it must be slow or refused. --control leaves the faults out.
Environment: RATE, which must be near the capacity, and VATLINE_FAULTS_BINARY (default: vatline-faults beside VATLINE_BINARY).
"""
import asyncio
import json
import os
import subprocess
import time

from harness import BINARY, FAULTS_BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

CORES = sorted(os.sched_getaffinity(0))
LOAD_ARGUMENTS = f"--duration 36 --rate {os.environ.get('RATE', 450)} --vats 9 --accounts-per-vat 24 --max-call-accounts 216"
RECOVERY_SECONDS, SAMPLE_SECONDS, MAX_DELAYED_PERCENT = 4, 5, 5


def compute_delayed_percent(exchanges: list[dict], start_time: float) -> float:
    """Returns the share of the requests in SAMPLE_SECONDS from start_time that got `overloaded` or took over 1 s."""
    sample = [exchange for exchange in exchanges if 0 <= exchange["start"] / 1e6 - start_time < SAMPLE_SECONDS]
    delayed_count = sum("overloaded" in str(exchange["answer"]) or exchange["end"] > exchange["start"] + 1e6 for exchange in sample)
    return round(100 * delayed_count / len(sample), 1)


async def pause_two_nodes(cluster):
    [cluster.pause_node(node_id) for node_id in (1, 2)]
    await asyncio.sleep(2)
    [cluster.resume_node(node_id) for node_id in (1, 2)]


async def restart_all_nodes(cluster):
    cluster.stop_nodes()
    await asyncio.sleep(1)
    [cluster.start_node(node_id) for node_id in cluster.node_ids]


async def check_product() -> tuple[bool, str]:
    os.sched_setaffinity(0, CORES[:2])
    cluster = await create_cluster(None, 7)
    history_path, sample_times = WORK_DIRECTORY / "history.json", []
    command = [FAULTS_BINARY, "load", "--binary", BINARY, "--cluster", cluster.directory, "--history", history_path]
    with subprocess.Popen(["taskset", "-c", ",".join(map(str, CORES)), *command, *LOAD_ARGUMENTS.split()]) as load:
        for inject_fault in (None, pause_two_nodes, restart_all_nodes):
            await (inject_fault(cluster) if inject_fault and not IS_CONTROL else asyncio.sleep(2))
            sample_times.append(time.time() + RECOVERY_SECONDS)
            await asyncio.sleep(RECOVERY_SECONDS + SAMPLE_SECONDS + 1)
        load.wait(120)
    exchanges = [operation["exchanges"][0] for operation in json.loads(history_path.read_text())["operations"]]
    before, *after = (compute_delayed_percent(exchanges, start_time) for start_time in sample_times)
    assert before <= 1, f"the load is not sustained: delayed_percent={before} before the faults, and {after} after them"
    return max(after) <= MAX_DELAYED_PERCENT, f"expected at most {MAX_DELAYED_PERCENT}% slow or refused requests, got {before}% before the faults and {after} after them"


run_script(check_product)
