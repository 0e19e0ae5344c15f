#!/usr/bin/env python3
"""Saturates a cluster through the Node.js client under faults, moves, deploys and backups, and judges the history with session_checker.py.

Most calls have numbered ids and return `undefined`. A second client repeats some, or asks for their outcomes.
--upgrade BINARY starts on release 0.5.0, and kills all its nodes under load and during a backfill. --mixed-seconds first replaces them one by one.
--write-delay-us makes a kill lose the last writes. --corrupt 1 also tests the checker. VATLINE_CLIENT_MODULE can name the client of 0.5.0.
--follower 2 alternates between the three kinds of pages, and 3 follows half of the vats.
"""
import argparse
import asyncio
import collections
import datetime
import gc
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from time import monotonic

import harness
from harness import BINARY, WORK_DIRECTORY, restore_cluster, run_script, run_shell
from session_checker import INFINITY, Findings, add_selected_items, check_copy, check_followed_writes, check_history, check_pages, list_missed_corruptions

parser = argparse.ArgumentParser(description=__doc__)
for name, default in dict(nodes=5, vats=12, accounts=16, workers=200, seconds=40, seed=1, hot=0.3, hot_count=2, multi=0.4, queries=0.25, selections=0.05, large=0.0005, interval=2.5,
                          shards="1,2,3", memory_mib=2048, configuration="", upgrade="", mixed_seconds=0.0, write_delay_us=0, read_delay_us=0, archive=0, follower=1, corrupt=0, restores=1,
                          faults="kill,kill,kill_majority,kill_all,pause,pause,isolate,isolate,split,output,input,cut_link,loss,terminate,empty_disk,full_disk,low_disks",
                          operations="move,move,deploy,backup").items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
OPTIONS = parser.parse_args()
SCRIPT_PATH = Path(__file__).resolve()
ARCHIVE_DIRECTORY = WORK_DIRECTORY / "archive"
harness.ADDS_QUERY_LISTS = False


def build_source(version, is_previous_release=False):
    functions = ", ".join(f"{number}() {{ this.versions.push({number}); }}" for number in range(2, version + 1))
    migrations = (f"static version = {version}; migrate(fromVersion: number) {{ if (fromVersion < 2) this.versions.push(2); }}" if is_previous_release
                  else f"static migrations = {{ {functions} }};")
    return SCRIPT_PATH.with_suffix(".ts").read_text().replace("VERSION = 1", f"VERSION = {version}").replace("// MIGRATIONS", migrations * (version > 1))


def draw_environment():
    environment = {"VATLINE_SHARDS": random.choice(OPTIONS.shards.split(","))}
    if OPTIONS.write_delay_us or OPTIONS.read_delay_us:
        if not (path := WORK_DIRECTORY / "slow_reads.so").exists():
            run_shell(f"cc -shared -fPIC -o {path} {SCRIPT_PATH.with_name('slow_reads.c')}")
        environment |= dict(LD_PRELOAD=path, WRITE_DELAY_US=OPTIONS.write_delay_us // random.choice([1, 1, 30]), READ_DELAY_US=OPTIONS.read_delay_us)
    return environment


class Run:
    def __init__(self, cluster):
        self.cluster, self.findings, self.counts, self.rules = cluster, Findings(), collections.Counter(), []
        self.version, self.backups, self.down_ids, self.is_replacing_disk = 1, [], set(), False

    async def start_client(self, role, cluster):
        module = os.environ.get("VATLINE_CLIENT_MODULE", str(SCRIPT_PATH.parent.parent / "packages/vatline/dist/index.js"))
        settings_path = WORK_DIRECTORY / f"{role}.json"
        settings_path.write_text(json.dumps(vars(OPTIONS) | dict(client_module=module, directory=str(cluster.directory), tokens=self.tokens)))
        return await asyncio.create_subprocess_exec("node", SCRIPT_PATH.with_suffix(".mjs"), role, settings_path, WORK_DIRECTORY / f"{role}.jsonl", stdin=subprocess.PIPE)

    async def stop_client(self, role, process):
        process.stdin.close()
        assert await process.wait() == 0, f"the client with role={role} has failed"
        return [json.loads(line) for line in (WORK_DIRECTORY / f"{role}.jsonl").open()]

    async def dump_state(self, cluster):
        deadline = monotonic() + 60
        while pending := {(node["id"], name): value for node in (await cluster.get_status())["nodes"]
                          for name in ("prepared_count", "undelivered_message_count") if (value := (node["transactions"] or {}).get(name, "unreachable"))}:
            if monotonic() > deadline:
                self.findings.add_finding("not quiescent after 60 s", pending)
                break
            await asyncio.sleep(0.5)
        return sorted(await self.stop_client("dump", await self.start_client("dump", cluster)), key=lambda account: account["index"])

    def restart_node(self, node_id):
        if random.random() < 0.3:
            self.cluster.node_environments[node_id] = draw_environment()
        self.cluster.start_node(node_id)

    async def inject_fault(self, kind, duration):
        """Counts a fault only if it has shown an effect: an exited or stopped process, or dropped packets."""
        cluster = self.cluster
        location = random.choice(self.locations[:OPTIONS.hot_count] if random.random() < 0.5 else self.locations)
        node = random.random() < 0.7 and location["leader"] or random.choice(cluster.node_ids)
        others = random.sample([other for other in cluster.node_ids if other != node], OPTIONS.nodes - 1)
        majority = random.sample(location["replicas"], len(location["replicas"]) // 2 + 1)
        cut = lambda left, right: [pair for a in left for b in right for pair in ((a, b), (b, a)) if a != b]
        pairs = {"isolate": cut([node], others), "split": cut(majority, set(cluster.node_ids) - set(majority)), "output": [(node, other) for other in others],
                 "input": [(other, node) for other in others], "cut_link": cut([node], others[:1]), "loss": cut(cluster.node_ids, cluster.node_ids)}.get(kind)
        if pairs is not None:
            run_shell(f"nft add counter bridge faults {(counter := f'c{random.getrandbits(48)}')}")
            self.rules.append(rule := (pairs, f"numgen random mod 100 < {random.choice([3, 15])} " * (kind == "loss") + f"counter name {counter}"))
            cluster.set_drop_rules(self.rules)
            await asyncio.sleep(duration)
            self.rules.remove(rule)
            cluster.set_drop_rules(self.rules)
            self.counts[kind] += "packets 0 " not in subprocess.check_output(f"nft list counter bridge faults {counter}".split(), text=True)
            return
        if kind == "low_disks":
            return await self.reduce_disks(random.choice([majority, cluster.node_ids]))
        node_ids = set({"kill_majority": majority, "kill_all": cluster.node_ids}.get(kind, [node])) - self.down_ids
        if not node_ids or kind == "empty_disk" and self.is_replacing_disk:
            return
        self.down_ids |= node_ids
        directory = cluster.get_node_directory(node) / "data"
        if kind == "pause":
            cluster.pause_node(node)
        elif kind == "terminate":
            cluster.processes[node].terminate()
        elif kind == "full_disk":
            run_shell(f"mount -o remount,size={shutil.disk_usage(directory).used + (1 << 20)} {directory}")
            deadline = monotonic() + 10
            while node in cluster.list_running_ids() and monotonic() < deadline:
                await asyncio.sleep(0.1)
        else:
            cluster.stop_nodes(node_ids)
        if kind == "empty_disk":
            self.is_replacing_disk = True
            run_shell(f"find {directory} -mindepth 1 -delete")
        await asyncio.sleep(duration)
        self.counts[kind] += kind != "full_disk" or node not in cluster.list_running_ids()
        if kind == "full_disk":
            run_shell(f"mount -o remount,size=4g {directory}")
            await asyncio.sleep(0.5)
        for node_id in node_ids:
            cluster.resume_node(node_id)
            if kind == "terminate" or node_id not in cluster.list_running_ids():
                self.restart_node(node_id)
        self.down_ids -= node_ids
        if kind == "empty_disk":
            await asyncio.sleep(5)
            self.is_replacing_disk = not await cluster.wait_until_healthy(10)

    async def reduce_disks(self, node_ids):
        """Leaves each node a few MiB for 6 s. It counts if a node reports the pressure `full` or `exhausted`."""
        directories = [self.cluster.get_node_directory(node_id) / "data" for node_id in node_ids]
        for directory in directories:
            run_shell(f"mount -o remount,size={shutil.disk_usage(directory).used + (random.choice([6, 12, 24, 48]) << 20)} {directory}")
        await asyncio.sleep(6)
        output = (await self.cluster.run_command("status", requires_success=False))[1]
        self.counts["low_disks"] += bool(re.search(r'"pressure": ?"(full|exhausted)"', output))
        for directory in directories:
            run_shell(f"mount -o remount,size=4g {directory}")
        await asyncio.sleep(0.5)
        for node_id in set(node_ids) - self.down_ids - set(self.cluster.list_running_ids()):
            self.restart_node(node_id)

    async def inject_faults(self, deadline):
        tasks = []
        while OPTIONS.faults and monotonic() < deadline:
            tasks.append(asyncio.create_task(self.inject_fault(random.choice(OPTIONS.faults.split(",")), random.choice([0.1, 0.6, 1.3, 2.5]) * random.uniform(0.7, 1.3))))
            await asyncio.sleep(OPTIONS.interval * random.uniform(0.1, 1.9))
        await asyncio.gather(*tasks)

    async def run_operation(self, kind):
        start_time, options = monotonic(), dict(timeout=15, requires_success=False)
        if kind == "move":
            location = random.choice(self.locations[:OPTIONS.hot_count] if random.random() < 0.4 else self.locations)
            node_ids = random.sample(self.cluster.node_ids, len(location["replicas"]))
            result = await self.cluster.run_command("timeline", "move", location["timeline"], "--to", ",".join(map(str, node_ids)), **options)
        elif kind == "deploy":
            result = await self.cluster.deploy_source(build_source(self.version + 1), **options)
            self.version += result[0] == 0
        else:
            result = await self.cluster.run_command("backup", path := WORK_DIRECTORY / f"backup-{start_time}", **options)
            self.backups += [(path, start_time, monotonic())] * (result[0] == 0)
        self.counts[kind if result[0] == 0 else f"unfinished_{kind}"] += 1

    async def run_operations(self, deadline):
        while monotonic() < deadline:
            if OPTIONS.operations:
                await self.run_operation(random.choice(OPTIONS.operations.split(",")))
            index = random.randrange(OPTIONS.hot_count if random.random() < 0.5 else OPTIONS.vats)
            exit_code, output, _ = await self.cluster.run_command("locate", self.tokens[index], timeout=2, requires_success=False)
            self.locations[index] = self.locations[index] if exit_code else json.loads(output)
            await asyncio.sleep(1.5)

    async def check_restore(self, operations, state, backup, arguments, required_time, excluded_time):
        try:
            restored = await restore_cluster(backup, 3, *arguments)
        except AssertionError as error:
            if arguments[2:3] == ("--until",) and (candidate := re.search(r"--at (\d+)  has every call", str(error))):
                self.counts["refused_time"] += 1
                return await self.check_restore(operations, state, backup, (*arguments[:2], "--at", candidate[1]), required_time, INFINITY)
            return self.findings.add_finding("restore failed", (arguments[2:], str(error)[-700:]))
        serials = check_copy(operations, state, await self.dump_state(restored), required_time, excluded_time, not arguments, self.findings)
        print(f"restore {arguments[2:]}: call_count={len(serials)}")
        self.counts["restore"] += 1
        restored.remove_cluster()
        return serials


async def check_product():
    random.seed(OPTIONS.seed)
    gc.disable()
    cluster = harness.Cluster(OPTIONS.upgrade or BINARY, {}, {node_id: draw_environment() for node_id in range(1, OPTIONS.nodes + 1)})
    run = Run(cluster)
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, OPTIONS.nodes + 1))))
    for directory in map(cluster.get_node_directory, range(1, OPTIONS.nodes + 1)):
        (directory / "node.toml").write_text(f"memory_limit_bytes = {OPTIONS.memory_mib << 20}\n" + (directory / "node.toml").read_text())
        if "full_disk" in OPTIONS.faults or "low_disks" in OPTIONS.faults:
            run_shell(f"mkdir -p {directory}/data && mount -t tmpfs -o size=4g,mode=700 data {directory}/data")
    archive_section = f'\n[archive]\nlocation = "{ARCHIVE_DIRECTORY}"\nupload_interval = "1s"\n' * OPTIONS.archive
    await cluster.start_nodes(OPTIONS.nodes, OPTIONS.configuration.replace(";", "\n") + archive_section)
    if OPTIONS.archive:
        await cluster.run_command("archive", "init")
    await cluster.deploy_source(build_source(1))
    firsts = [await cluster.fetch_result(cluster.root, "createVat", 5 if index % 4 == 3 and OPTIONS.nodes >= 5 else 3) for index in range(OPTIONS.vats)]
    vats = [[first, *await cluster.fetch_result(cluster.root, "createAccounts", first, OPTIONS.accounts - 1)] for first in firsts]
    run.tokens = [account["$ref"] for row in zip(*vats) for account in row]
    for token in run.tokens[:OPTIONS.hot_count]:
        await cluster.fetch_result({"$ref": token}, "setItems", [{"$ref": item} for item in run.tokens[-48:]])
    run.locations = [await cluster.locate_object(target) for target in firsts[:24] + [0]]
    run.locations += run.locations[-1:] * (OPTIONS.vats - len(run.locations))
    OPTIONS.followed_timelines = [location["timeline"] for location in run.locations[:OPTIONS.vats // 2]]
    load = await run.start_client("load", cluster)
    await asyncio.sleep(3)
    if OPTIONS.archive:
        await run.run_operation("backup")
    if OPTIONS.upgrade:
        await run.inject_faults(monotonic() + 8)
        await cluster.wait_until_healthy(30)
        await cluster.deploy_source(build_source(2, True))
        run.version = 2
        await asyncio.sleep(random.choice([0, 0, 2]))
        metrics = await cluster.sum_transaction_metrics()
        print("before the upgrade:", {name: count for name, count in metrics.items() if re.search("prepared$|prepared_count|opened_streams", name)})
        for node_id in cluster.node_ids if OPTIONS.mixed_seconds else ():
            cluster.binary = BINARY
            cluster.start_node(node_id)
            await asyncio.sleep(OPTIONS.mixed_seconds)
        await cluster.upgrade_binary(signal.SIGKILL)
        run.counts["upgrade"] += 1
    follower = OPTIONS.follower and await run.start_client("follow", cluster)
    start_time, wall_offset = monotonic(), time.time() - monotonic()
    await asyncio.gather(run.inject_faults(start_time + OPTIONS.seconds), run.run_operations(start_time + OPTIONS.seconds))
    await asyncio.sleep(3)
    metrics = await cluster.sum_transaction_metrics()
    print("since the last restarts:", {name: count for name, count in metrics.items() if re.search("batch_members|opened_streams|recoveries|direct", name)})
    operations = {operation["tag"]: operation for operation in await run.stop_client("load", load)}
    if not await cluster.wait_until_healthy(60):
        run.findings.add_finding("not healthy after 60 s", {name: value for name, value in (await cluster.get_status()).items() if name != "nodes"})
    state = await run.dump_state(cluster)
    add_selected_items(operations, state)
    serials = await asyncio.to_thread(check_history, operations, state, run.findings)
    await asyncio.sleep(3)
    pages = await run.stop_client("follow", follower) if follower else []
    if OPTIONS.follower > 1:
        check_followed_writes([account for account in state if OPTIONS.follower == 2 or account["index"] % OPTIONS.vats < OPTIONS.vats // 2], pages, OPTIONS.follower == 3, run.findings)
        pages = []
    transactions = check_pages(operations, state, pages, run.findings)
    if OPTIONS.follower == 1 and (missing_count := len(serials.keys() - transactions.keys())):
        print(f"the follower is still behind by write_count={missing_count}")
    attempts = collections.Counter(f"{attempt[0]}/{attempt[3]}" for operation in operations.values() for attempt in operation["attempts"])
    print(f"operation_count={len(operations)} write_count={len(serials)} followed_write_count={len(transactions.keys() & serials.keys())}", dict(sorted(attempts.items())))
    seconds = collections.Counter(int(attempt[2] - start_time) for operation in operations.values() for attempt in operation["attempts"] if attempt[3] == "ok")
    print("hundreds of answers per second:", *(seconds[second] // 100 for second in range(OPTIONS.seconds + 4)))
    if OPTIONS.corrupt and (missed := list_missed_corruptions(operations, state, pages)):
        run.findings.add_finding("the checker misses a corruption", missed)
    await asyncio.sleep(4 * OPTIONS.archive)
    cluster.stop_nodes()
    for crash in cluster.crashes:
        if crash[1] != 1 or not any(line.startswith(f"node {crash[0]}: error: stopped after a disk error") for line in cluster.list_log_errors()):
            run.findings.add_finding("crash", crash)
    for path, backup_start_time, backup_end_time in random.sample(run.backups, min(OPTIONS.restores, len(run.backups))):
        await run.check_restore(operations, state, path, (), backup_start_time, backup_end_time)
    if OPTIONS.archive and run.backups:
        path, _, backup_end_time = run.backups[0]
        recover = lambda *target, times=(0, INFINITY): run.check_restore(operations, state, path, ("--archive", ARCHIVE_DIRECTORY, *target), *times)
        await recover("--until", "latest", times=(INFINITY, INFINITY))
        for _ in range(OPTIONS.restores):
            moment = random.uniform(backup_end_time + 1, start_time + OPTIONS.seconds)
            await recover("--until", datetime.datetime.fromtimestamp(moment + wall_offset, datetime.UTC).isoformat(), times=(moment - 0.002, moment + 0.102))
        tags = [tag for tag in transactions if len(serials.get(tag, ())) > 1 and operations[tag]["attempts"][0][1] > backup_end_time + 1]
        for option in ("--before", "--through") * bool(tags):
            recovered = await recover(option, transactions[tag := random.choice(tags)])
            if recovered is not None and (tag in recovered) != (option == "--through"):
                run.findings.add_finding(f"recovery with {option} is wrong about its transaction", operations[tag])
    print("faults and operations:", dict(sorted(run.counts.items())))
    return not run.findings, f"expected no violation; got {dict(run.findings) or 'none'}"


if __name__ == "__main__":
    # The file systems of full_disk and low_disks are mounted in a private mount namespace.
    if os.environ.get("VATLINE_MOUNT_OWNER") != str(os.getpid()):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], os.environ | {"VATLINE_MOUNT_OWNER": str(os.getpid())})
    run_script(check_product)
