#!/usr/bin/env python3
"""Runs the 30-machine fault plan of journal/fault-tests.md on 30 local nodes, each in its own network namespace.

Environment: VATLINE_BINARY, VATLINE_FAULTS_BINARY (default: vatline-faults beside it), TMPDIR (cluster data; use tmpfs).
"""
import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BINARY, CLIENT, FAULTS_BINARY, Cluster, run_script

NODE_COUNT, DIRECTORY_TIMELINE, MIN_QUIET_SECONDS = 30, 0, 1.5
LOAD_ARGUMENTS = ("--rate 100 --hot-rate 400 --vats 40 --accounts-per-vat 16 --scenario-workers 2 "
                  "--faults deploy,rotate,backup,overload --fault-interval 9").split()


def get_time():
    return time.time_ns() // 1000


def list_lost_timelines(locations, node_ids):
    return [location["timeline"] for location in locations if 2 * len(set(location["replicas"]) - set(node_ids)) <= len(location["replicas"])]


class Plan:
    def __init__(self, cluster, hot_timelines):
        self.cluster, self.hot_timelines, self.faults = cluster, hot_timelines, []

    @contextlib.contextmanager
    def record_fault(self, name, node_ids, **fields):
        fault = {"name": name, "start": get_time(), "nodes": list(node_ids), "detail": f"nodes={list(node_ids)}", **fields}
        try:
            yield
        finally:
            self.faults.append(fault | {"end": get_time()})
            self.undo_faults()
            print(json.dumps(self.faults[-1]))

    def undo_faults(self):
        self.cluster.set_drop_rules([])
        for node_id in self.cluster.node_ids:
            self.cluster.resume_node(node_id)
            if node_id not in self.cluster.processes:
                self.cluster.start_node(node_id)

    async def locate_timeline(self, timeline, requires_leader=True):
        """Repeats the command, which can fail during a rotation or just after a fault."""
        for _ in range(20):
            with contextlib.suppress(AssertionError):
                return await self.cluster.locate_object(timeline, requires_leader)
            await asyncio.sleep(0.2)
        return await self.cluster.locate_object(timeline, requires_leader)

    async def list_role_nodes(self, role):
        """Returns the leader of the first hot timeline if no node has `role` within 2 s. `coverage` reports a role that no fault hit."""
        process = await asyncio.create_subprocess_exec("timeout", "2", FAULTS_BINARY, "list-nodes", role, "--cluster", self.cluster.directory / "cluster", stdout=subprocess.PIPE)
        return list(map(int, (await process.communicate())[0].split())) or [(await self.locate_timeline(self.hot_timelines[0]))["leader"]]

    def stop_nodes(self, method, node_ids):
        if method in ("power-loss", "partition"):
            # A machine without power resets no connection.
            pairs = list(itertools.product(node_ids, [*self.cluster.node_ids, CLIENT]))
            self.cluster.set_drop_rules([(pairs + [pair[::-1] for pair in pairs], "")])
        if method in ("power-loss", "kill"):
            self.cluster.kill_nodes(node_ids)
        if method == "pause":
            for node_id in node_ids:
                self.cluster.pause_node(node_id)

    async def interrupt_nodes(self, method, name, node_ids, seconds, **fields):
        with self.record_fault(f"{method}-{name}", node_ids, **fields):
            self.stop_nodes(method, node_ids)
            await asyncio.sleep(seconds)

    async def interrupt_role(self, method, role, node_count, seconds):
        await self.interrupt_nodes(method, role, (await self.list_role_nodes(role))[:node_count], seconds, role=role)

    async def power_off_leader(self, timeline):
        await self.interrupt_nodes("power-loss", "leader", [(await self.locate_timeline(timeline))["leader"]], 2)

    async def kill_sequencer_and_witness(self):
        node_ids = {(await self.list_role_nodes("sequencer"))[0], (await self.locate_timeline(DIRECTORY_TIMELINE))["leader"]}
        await self.interrupt_nodes("kill", "sequencer-and-witness", node_ids, 2, role="sequencer")

    async def cut_nodes(self, name, node_ids, seconds, is_one_way=False):
        pairs = list(itertools.product(node_ids, set(self.cluster.node_ids) - set(node_ids)))
        with self.record_fault(name, node_ids):
            self.cluster.set_drop_rules([(pairs if is_one_way else pairs + [pair[::-1] for pair in pairs], "")])
            await asyncio.sleep(seconds)

    async def isolate_leader(self, timeline):
        await self.cut_nodes("isolate-leader", [(await self.locate_timeline(timeline))["leader"]], 4)

    async def cut_preferred_leaders_output(self):
        await self.cut_nodes("cut-output", {(await self.locate_timeline(timeline))["replicas"][0] for timeline in self.hot_timelines}, 4, is_one_way=True)

    async def drop_packets(self):
        with self.record_fault("packet-loss", []):
            self.cluster.set_drop_rules([(itertools.permutations([*self.cluster.node_ids, CLIENT], 2), "numgen random mod 100 < 3")])
            await asyncio.sleep(6)

    async def locate_all_timelines(self):
        locations, timelines = [], range((await self.cluster.get_status())["timeline_count"])
        for start in timelines[::16]:
            locations += await asyncio.gather(*(self.locate_timeline(timeline, False) for timeline in timelines[start:start + 16]))
        return locations

    async def stop_majority(self, timeline, method):
        """Moves away the other timelines that would lose their majority, since `availability` applies in full only to the loss of one."""
        assert await self.cluster.wait_until_healthy(30), "the cluster is not healthy before an outage"
        locations = await self.locate_all_timelines()
        pair = min(itertools.combinations(random.sample(locations[timeline]["replicas"], 3), 2), key=lambda pair: len(list_lost_timelines(locations, pair)))
        while others := set(list_lost_timelines(locations, pair)) - {timeline}:
            survivors = sorted(set(self.cluster.node_ids) - set(pair))
            await asyncio.gather(*(self.cluster.move_object(other, random.sample(survivors, 3)) for other in others))
            locations = await self.locate_all_timelines()
        self.stop_nodes(method, pair)
        with self.record_fault(f"{method}-majority", pair, lost_timelines=list_lost_timelines(locations, pair), is_outage=True):
            await asyncio.sleep(10)

    async def replace_disk(self, timeline, is_old):
        """The node with the empty or old disk returns with a stale replica, 3 s before the intact one."""
        cluster, (intact, faulty, stale) = self.cluster, (await self.locate_timeline(timeline))["replicas"][:3]
        data_directory = cluster.get_node_directory(faulty) / "data"
        with self.record_fault("old-disk" if is_old else "empty-disk", [intact, faulty, stale]):
            if is_old:
                cluster.kill_node(faulty)
                shutil.copytree(data_directory, data_directory.with_name("old-data"))
                cluster.start_node(faulty)
                await asyncio.sleep(2)
            cluster.kill_node(stale)
            await asyncio.sleep(1)
            cluster.kill_nodes([intact, faulty])
            shutil.rmtree(data_directory)
            if is_old:
                data_directory.with_name("old-data").rename(data_directory)
            cluster.start_node(stale)
            cluster.start_node(faulty)
            await asyncio.sleep(3)

    async def inject_faults(self, duration, outage_methods):
        (first, second), methods = self.hot_timelines, random.sample(outage_methods, 2)
        # Each step has its earliest start, in seconds of a load of 150 s.
        steps = [
            (6, lambda: self.interrupt_role("kill", "sequencer", 1, 2)),
            (12, lambda: self.interrupt_role("pause", "sequencer", 1, 3)),
            (19, lambda: self.interrupt_role("pause", "mirror", NODE_COUNT, 3)),
            (26, lambda: self.stop_majority(first, methods[0])),
            (40, lambda: self.interrupt_role("kill", "relay", 4, 2)),
            (45, lambda: self.stop_majority(second, methods[1])),
            (59, lambda: self.interrupt_role("power-loss", "sequencer", 1, 2)),
            (64, lambda: self.power_off_leader(second)),
            (68, lambda: self.isolate_leader(first)),
            (75, self.cut_preferred_leaders_output),
            (82, self.kill_sequencer_and_witness),
            (87, self.drop_packets),
            (95, lambda: self.cut_nodes("split", random.sample(self.cluster.node_ids, 14), 6)),
            (105, lambda: self.replace_disk(first, False)),
            (113, lambda: self.replace_disk(second, True)),
            (124, lambda: self.interrupt_nodes("power-loss", "all", self.cluster.node_ids, 5)),
        ]
        start_time = time.monotonic()
        for offset, run_step in steps:
            await asyncio.sleep(max(MIN_QUIET_SECONDS, start_time + offset * duration / 150 - time.monotonic()))
            await run_step()


async def run_load(cluster, options, output_directory):
    """Returns the faults, and why the plan is incomplete, if it is."""
    with (log_path := output_directory / "load.log").open("w") as log:
        load = subprocess.Popen([FAULTS_BINARY, "load", "--binary", BINARY, "--cluster", cluster.directory / "cluster", "--history", output_directory / "history.json",
                                 "--duration", str(options.duration), "--seed", str(options.seed), *LOAD_ARGUMENTS], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        while not (match := re.search(r"timelines=(\[.*?\])", log_path.read_text())):
            assert load.poll() is None, f"the load did not start: {log_path.read_text()[-500:]}"
            await asyncio.sleep(0.1)
        timelines, deadline, plan_error = json.loads(match[1]), time.monotonic() + options.duration, None
        plan = Plan(cluster, (timelines[0], timelines[-1]))
        try:
            async with asyncio.timeout(deadline - 10 - time.monotonic()):
                if not options.control:
                    await plan.inject_faults(options.duration, options.outage_methods)
        except (TimeoutError, AssertionError) as error:
            plan_error = f"{error!r} after fault_count={len(plan.faults)}"
        while load.poll() is None:
            await asyncio.sleep(0.5)
        return plan.faults, plan_error
    finally:
        load.kill()
        load.wait()


async def check_product():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration", type=int, default=150, help="seconds of load; the pauses between the faults grow with it")
    parser.add_argument("--output-directory", type=Path, default=Path("/var/tmp"), help="a run that does not pass leaves its history and logs in a subdirectory")
    parser.add_argument("--keep-output", action="store_true", help="keep them after a pass too")
    parser.add_argument("--outage-methods", nargs=2, choices=["kill", "pause", "power-loss", "partition"], default=["kill", "pause"], help="how the two majorities are lost")
    parser.add_argument("--strict", action="store_true", help="add the check `strict availability`")
    parser.add_argument("--control", action="store_true", help="inject no fault from outside the load")
    options = parser.parse_args()
    random.seed(options.seed)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    output_directory = Path(tempfile.mkdtemp(prefix=f"vatline-k1-seed-{options.seed}-", dir=options.output_directory))
    os.environ["VATLINE_LOG_DIRECTORY"] = str(output_directory / "nodes")
    print(f"output_directory={output_directory}")
    cluster = Cluster()
    try:
        cluster.create_nodes(NODE_COUNT, uses_tls=True)
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        assert await cluster.wait_until_healthy(120), "the new cluster is not healthy after timeout=120 s"
        faults, plan_error = await run_load(cluster, options, output_directory)
    finally:
        cluster.remove_cluster()
    (output_directory / "faults.json").write_text(json.dumps(faults))
    check = subprocess.run([FAULTS_BINARY, "check", output_directory / "history.json", "--faults", output_directory / "faults.json", *["--strict"] * options.strict],
                           capture_output=True, text=True)
    assert check.stdout, f"the check gave no report: {check.stderr}"
    (output_directory / "report.txt").write_text(check.stdout)
    print(check.stdout)
    if check.returncode or cluster.crashes:
        return False, f"expected no violation; got exit_code={check.returncode} crashes={cluster.crashes} plan_error={plan_error}; see {output_directory}"
    assert not plan_error, f"no violation, but the plan ended with {plan_error}"
    if not options.keep_output:
        shutil.rmtree(output_directory)
    return True, f"no violation with fault_count={len(faults)} seed={options.seed}"


run_script(check_product)
