#!/usr/bin/env python3
"""Uses many vats so rarely that they keep becoming idle, under faults, deploys, moves and backups. Restores each backup.

Every transaction and handler appends to the logs of its boxes, so the final logs give the exact dependency graph.
"""
import argparse
import asyncio
import collections
import graphlib
import itertools
import json
import random
import shutil
import signal
import time
from time import monotonic

from harness import WORK_DIRECTORY, restore_cluster, run_script, start_cluster

parser = argparse.ArgumentParser()
for name, default in dict(nodes=4, vats=200, rate=15.0, seconds=80, seed=1, shards="1", archive=0, follower=1, upgrade=0, operations="deploy,move,move,backup",
                          faults="kill,kill,kill_two,kill_all,pause,isolate,terminate,empty_disk,old_disk").items():
    parser.add_argument("--" + name, type=type(default), default=default)
options = parser.parse_args()
SOURCE = """
import { Persistent, cancelTimer, create, getRef, send, sendLater, type Ref } from "vatline";
import { TaskQueue, type TaskOutcome } from "vatline/tasks";
export class Box extends Persistent {
  log: [string, number][] = [];
  versions: number[] = [VERSION];
  static migrations = { VERSION() { this.versions = [...this.versions, VERSION]; } };
  append(id: string) { this.log = [...this.log, [id, Date.now()]]; return this.log.length; }
  async write(id: string, boxes: Ref<Box>[], kind: string, target: Ref<Box>, argument: any) {
    const lengths: number[] = [];
    for (const box of boxes) lengths.push(await box.append(id));
    let value: any = null;
    if (kind === "message") send(target).append("handler " + id);
    if (kind === "timer") value = sendLater(target, argument).append("handler " + id);
    if (kind === "cancel") value = await cancelTimer(argument);
    if (kind === "task") await (argument as Ref<TaskQueue<string, string>>).enqueueTask(id, { replyTo: target });
    if (kind === "create") value = await create(Box, [], { newVat: true });
    return [lengths, value];
  }
  handleTaskOutcome(taskId: string, outcome: TaskOutcome<string>) { this.append("handler " + (outcome as any).value); }
  getLength() { return this.log.length; }
  async getLengths(boxes: Ref<Box>[]) { const lengths: number[] = []; for (const box of boxes) lengths.push(await box.getLength()); return lengths; }
  getState() { return [this.log, this.versions]; }
}
export default class Root extends Persistent {
  createBox() { return create(Box, [], { newVat: true }); }
  createQueue() { return create(TaskQueue<string, string>, [], { newVat: true }); }
}
"""
CONFIGURATION = "[replication]\nmax_active_replica_count = 0\n[storage]\ncheckpoint_interval = '1s'\n"
MAX_DELAY_MS = 12_000
COUNTS, PROBLEMS = collections.Counter(), []


def print_event(*values):
    print(time.strftime("%T"), *values)


def report_problem(kind, detail):
    PROBLEMS.append(kind)
    if PROBLEMS.count(kind) < 5:
        print_event("PROBLEM", kind, str(detail)[:1200])


async def read_states(cluster, boxes):
    """A box that a restore lacks has an empty state."""
    semaphore = asyncio.Semaphore(16)

    async def read_state(box):
        async with semaphore:
            reply = await cluster.send_until_final(box, "getState", endpoint="query", total_timeout=30)
        assert reply.status == 200 or reply.code == "object_destroyed", str(reply)
        return reply.result or [[], []]
    return await asyncio.gather(*map(read_state, boxes))


async def run_tasks(cluster, queue):
    reply = await cluster.send_call(queue, "claimTasks", 64, 4000)
    if reply.status == 200:
        reports = [dict(id=task["id"], attempt=task["attempt"], outcome=dict(status="succeeded", value=task["input"])) for task in reply.result["tasks"]]
        await cluster.send_until_final(queue, "reportTasks", reports)


async def drain_and_read(cluster, queue, boxes):
    """Touches no box until its timers are due. Returns the states, and the time in ms by which all handlers should have run."""
    for _ in range(4):
        await run_tasks(cluster, queue)
        await asyncio.sleep(MAX_DELAY_MS / 4000 + 1.5)
    return time.time() * 1000, await read_states(cluster, boxes)


def check_states(name, read_time_ms, states, writes, reads, acknowledged_until):
    graph, positions = collections.defaultdict(set), collections.defaultdict(list)
    for box, (log, versions) in enumerate(states):
        if any(later != earlier + 1 for earlier, later in itertools.pairwise(versions)):
            report_problem(f"{name}: migration", (box, versions))
        for index, (entry, time_ms) in enumerate(log):
            positions[entry].append((box, index + 1, time_ms))
            graph[entry].update(previous for previous, _ in log[max(index - 1, 0):index])
    cancelled = {write["timer"] for key, write in writes.items() if write["kind"] == "cancel" and positions[key] and write["value"]}
    events, delays, channels = [], [0], collections.defaultdict(list)
    for key, write in writes.items():
        found, handlers = positions[key], positions["handler " + key]
        if (found or write["end"] < acknowledged_until) and [position[:2] for position in found] != sorted(zip(write["boxes"], write["lengths"])):
            report_problem(f"{name}: atomicity or durability", (key, write, found))
        if len(handlers) != bool(found and write["kind"] in ("message", "timer", "task") and key not in cancelled):
            report_problem(f"{name}: exactly once", (key, write, handlers))
        elif handlers:
            graph["handler " + key].add(key)
            delays.append(handlers[0][2] - found[0][2] - write["delay_ms"])
            if (write["kind"] == "timer" and delays[-1] < 0) or handlers[0][2] > read_time_ms:
                report_problem(f"{name}: handler time", (key, write, delays[-1]))
            if write["kind"] == "message":
                channels[write["boxes"][0], write["target"]].append((write["lengths"][:1], handlers[0][1]))
        if found:
            events += [(write["start"], False, key), (write["end"], True, key)]
    for channel, pairs in channels.items():
        if sorted(pairs) != sorted(pairs, key=lambda pair: pair[1]):
            report_problem(f"{name}: send order", (channel, pairs))
    for index, (start, end, boxes, lengths) in enumerate(reads):
        events += [(start, False, key := f"read {index}"), (end, True, key)]
        for box, length in zip(boxes, lengths):
            log = states[box][0]
            if length > len(log):
                report_problem(f"{name}: read of a lost write", (box, length))
            graph[key].update(entry for entry, _ in log[max(length - 1, 0):length])
            for entry, _ in log[length:length + 1]:
                graph[entry].add(key)
    barrier = 0
    for _, is_end, key in sorted(events):
        graph[barrier + 1 if is_end else key].update([barrier, key] if is_end else [barrier])
        barrier += is_end
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        report_problem(f"{name}: strict serializability", [key for key in error.args[1] if isinstance(key, str)])
    print_event(f"{name}: write_count={sum(bool(positions[key]) for key in writes)} handler_count={len(delays) - 1} longest_delays_ms={sorted(delays)[-3:]}")


async def check_product():
    random.seed(options.seed)
    archive = WORK_DIRECTORY / "archive"
    archive.mkdir()
    environments = {node: {"VATLINE_SHARDS": random.choice(options.shards.split(","))} for node in range(1, options.nodes + 1)}
    configuration = CONFIGURATION + options.archive * f"[archive]\nlocation = '{archive}'\n"
    async with start_cluster(SOURCE.replace("static migrations", "static unusedMigrations").replace("VERSION", "1"), options.nodes, configuration, node_environments=environments) as cluster:
        queue, boxes = await cluster.fetch_result(cluster.root, "createQueue"), []
        while len(boxes) < options.vats:
            boxes += await asyncio.gather(*(cluster.fetch_result(cluster.root, "createBox") for _ in range(10)))
        writes, reads, timers, backups, watched, turns, versions = {}, [], [], [], {}, collections.defaultdict(list), [1]
        deadline = monotonic() + options.seconds
        choose_boxes = lambda: random.sample(range(len(boxes)), random.choice([1, 1, 2, 3]))

        async def send_write(key):
            write = dict(kind=random.choice(["plain", "message", "timer"] * 4 + ["task", "task", "create"] + ["cancel"] * 2 * bool(timers)),
                         boxes=choose_boxes(), target=random.randrange(len(boxes)), delay_ms=0, start=monotonic())
            argument = queue
            if write["kind"] == "timer":
                argument = write["delay_ms"] = random.randrange(1, MAX_DELAY_MS)
            elif write["kind"] == "cancel":
                write["timer"] = timers.pop(-random.randint(1, min(len(timers), 15)))
                write["boxes"], argument = writes[write["timer"]]["boxes"], writes[write["timer"]]["value"]
            targets = [boxes[box] for box in write["boxes"]]
            reply = await cluster.send_until_final(targets[0], "write", key, targets, write["kind"], boxes[write["target"]], argument, request_id=key, timeout=4)
            COUNTS[f"call/{reply.status}"] += 1
            COUNTS["max_latency_s"] = max(COUNTS["max_latency_s"], round(reply.latency))
            if reply.status != 200 and (reply.status, reply.code) != (409, "timeline_unavailable"):
                report_problem("call", (write, str(reply)))
            lengths, value = reply.result or ([], None)
            writes[key] = write | dict(end=monotonic(), lengths=lengths, value=value)
            if value and write["kind"] == "timer":
                timers.append(key)
            elif value and write["kind"] == "create":
                boxes.append(value)

        async def send_read():
            chosen, start = choose_boxes(), monotonic()
            reply = await cluster.send_call(boxes[chosen[0]], "getLengths", [boxes[box] for box in chosen], endpoint="query", timeout=4)
            COUNTS[f"query/{reply.status}"] += 1
            if reply.status == 200:
                reads.append((start, monotonic(), chosen, reply.result))
            elif reply.status == 409 and reply.code != "timeline_unavailable":
                report_problem("query", reply)

        async def send_requests():
            async with asyncio.TaskGroup() as group:
                for number in itertools.takewhile(lambda _: monotonic() < deadline, itertools.count()):
                    group.create_task(send_write(f"write {number}") if random.random() < 0.75 else send_read())
                    await asyncio.sleep(random.expovariate(options.rate))

        async def watch_boxes(chosen):
            content = json.dumps({"ref": boxes[chosen[0]], "method": "getLengths", "args": [[boxes[box] for box in chosen]]})
            watched[chosen] = [0] * len(chosen)
            while True:
                try:
                    start, address = monotonic(), cluster.get_address(cluster.choose_node())
                    reader, writer = await asyncio.open_connection(address, 7401)
                    writer.write(f"POST /v1/watch HTTP/1.1\r\nHost: {address}:7401\r\nConnection: close\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode())
                    async for line in reader:
                        if line.startswith(b'data: {"result"'):
                            lengths = json.loads(line[6:])["result"]
                            if any(new < old for new, old in zip(lengths, watched[chosen])):
                                report_problem("older watch value", (chosen, watched[chosen], lengths))
                            watched[chosen] = lengths
                            reads.append((start, monotonic(), chosen, lengths))
                            COUNTS["watch values"] += 1
                except OSError:
                    pass
                await asyncio.sleep(0.3)

        async def follow_record():
            position = {}
            while options.follower:
                reply = await cluster.post_request("record", {"wait_ms": 2000} | position)
                if reply.status == 200:
                    position = {"cursor": reply.body["cursor"]}
                    for turn in reply.body["turns"]:
                        turns[turn["timeline"]].append(turn)
                elif reply.status in (400, 410):
                    return report_problem("follower", reply)
                await asyncio.sleep(random.choice([0.2, 0.2, 4]) if monotonic() < deadline else 0.1)

        async def wait_for_repair(cause):
            if not await cluster.wait_until_healthy(45):
                status = await cluster.get_status()
                report_problem("repair", (cause, {key: value for key, value in status.items() if "timeline" in key}))

        async def inject_faults():
            while monotonic() < deadline - 5:
                kind, (node, *others) = random.choice(options.faults.split(",")), random.sample(cluster.node_ids, options.nodes)
                print_event(kind, node)
                COUNTS["faults"] += 1
                data, copy = cluster.get_node_directory(node) / "data", WORK_DIRECTORY / "copy"
                if kind == "pause":
                    cluster.pause_node(node)
                elif kind == "isolate":
                    cluster.set_drop_rules([([pair for other in others for pair in ((node, other), (other, node))], "")])
                elif kind == "terminate":
                    await asyncio.to_thread(cluster.stop_nodes, [node], signal.SIGTERM)
                elif kind != "none":
                    cluster.stop_nodes({"kill_two": [node, others[0]], "kill_all": None}.get(kind, [node]))
                if kind == "old_disk":
                    shutil.copytree(data, copy)
                    cluster.start_node(node)
                    await asyncio.sleep(6)
                    cluster.stop_nodes([node])
                if kind.endswith("_disk"):
                    shutil.rmtree(data)
                if kind == "old_disk":
                    copy.rename(data)
                await asyncio.sleep(random.choice([0.1, 1, 3, 5]))
                cluster.set_drop_rules([])
                cluster.resume_node(node)
                for stopped in set(cluster.node_ids) - set(cluster.list_running_ids()):
                    environments[stopped] = {"VATLINE_SHARDS": random.choice(options.shards.split(","))}
                    environments[stopped] |= {"VATLINE_TEST_RELEASE": "1"} if options.upgrade and random.random() < 0.6 else {}
                    print_event("start", stopped, environments[stopped])
                    cluster.start_node(stopped)
                await asyncio.sleep(random.uniform(2, 5))
                if kind.endswith("_disk"):
                    await wait_for_repair((kind, node))

        async def run_operator(kind):
            while monotonic() < deadline - 15:
                await asyncio.sleep(random.uniform(1, 4) if kind == "move" else random.uniform(8, 15))
                start, location = monotonic(), WORK_DIRECTORY / f"backup-{random.getrandbits(32)}"
                if kind == "deploy":
                    result = await cluster.deploy_source(SOURCE.replace("VERSION", str(versions[-1] + 1)), requires_success=False, timeout=70)
                    versions.extend([versions[-1] + 1] * (result[0] == 0))
                elif kind == "move":
                    nodes = ",".join(map(str, random.sample(cluster.node_ids, 3)))
                    result = await cluster.run_command("timeline", "move", random.randrange(1, options.vats), "--to", nodes, timeout=60, requires_success=False)
                else:
                    result = await cluster.run_command("backup", location, timeout=70, requires_success=False)
                    backups.extend([(location, start)] * (result[0] == 0))
                COUNTS[f"{kind}/{result[0]}"] += 1
                if result[0] or kind != "move":
                    print_event(kind, f"exit_code={result[0]} duration={monotonic() - start:.0f}s", (result[1] + result[2])[-400:] * bool(result[0]))

        async def run_worker():
            while monotonic() < deadline:
                await run_tasks(cluster, queue)
                await asyncio.sleep(3)

        readers = [asyncio.create_task(task) for task in (follow_record(), *(watch_boxes((index, index + 4)) for index in range(4)))]
        await asyncio.gather(send_requests(), run_worker(), inject_faults(), *map(run_operator, filter(None, options.operations.split(","))))
        await wait_for_repair("end")
        read_time_ms, states = await drain_and_read(cluster, queue, boxes)
        check_states("live", read_time_ms, states, writes, reads, monotonic())
        for chosen, lengths in watched.items():
            if lengths != [len(states[box][0]) for box in chosen]:
                report_problem("last watch value", (chosen, lengths))
        if outdated := [state[1] for state in states if state[1][-1:] < versions[-1:]]:
            report_problem("version", (versions, outdated))
        if "stable" not in (migration := (await cluster.run_command("migration", "status"))[1]):
            report_problem("backfill", migration)
        followed = collections.Counter(turn["id"] for turn in itertools.chain(*turns.values()) if turn["method"] == "write" and turn.get("id") and not turn["error"])
        expected = collections.Counter(key for key, write in writes.items() if write["lengths"])
        if options.follower and (followed != expected or any([turn["index"] for turn in listed] != list(range(1, len(listed) + 1)) for listed in turns.values())):
            report_problem("record", (followed - expected, expected - followed))
        for reader in readers:
            reader.cancel()
        for node in cluster.node_ids:
            COUNTS["deactivations since the last start"] += sum(value for key, value in (await cluster.get_metrics(node)).items() if "deactivations" in key)
        cluster.stop_nodes()
        if cluster.crashes:
            report_problem("crash", cluster.crashes)
        print_event(dict(sorted(COUNTS.items())))

    async def check_restore(location, acknowledged_until, *arguments):
        restored = await restore_cluster(location, 3, *arguments, configuration=CONFIGURATION, environment={"VATLINE_SHARDS": options.shards.split(",")[-1]})
        check_states("recovery" if arguments else "restore", *await drain_and_read(restored, queue, boxes), writes, [], acknowledged_until)
        restored.remove_cluster()
    restores = [check_restore(*backup) for backup in random.sample(backups, min(2, len(backups)))]
    if options.archive and backups:
        restores.append(check_restore(backups[0][0], monotonic(), "--archive", archive, "--until", "latest"))
        if len(backups) > 1:
            cut = random.uniform(backups[1][1], deadline)
            until = time.strftime("%FT%TZ", time.gmtime(time.time() - monotonic() + cut))
            restores.append(check_restore(backups[0][0], cut - 1.2, "--archive", archive, "--until", until))
    for error in filter(None, await asyncio.gather(*restores, return_exceptions=True)):
        # Around a fault, a time has no cut. session_load.py checks the candidate that this refusal names.
        if "do not agree on a cut" not in str(error):
            report_problem("restore", repr(error))
    return not PROBLEMS, f"expected no violation; got {dict(collections.Counter(PROBLEMS)) or 'none'}"

run_script(check_product)
