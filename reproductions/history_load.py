#!/usr/bin/env python3
"""Runs random transactions under kills, pauses and partitions, and judges the history with history_checker.py.

VATLINE_CLIENT_BRIDGE optionally names a build of client_bridge.rs, which then sends a third of the requests.
"""
import argparse
import asyncio
import collections
import gc
import itertools
import os
import pickle
import random
import signal
from pathlib import Path
from time import monotonic

from harness import CLIENT, FINAL_STATUSES, RustClient, run_script, start_cluster
from history_checker import check_history

parser = argparse.ArgumentParser()
for name, default in dict(nodes=5, vats=8, rate=500, seconds=40, seed=1, hot=0.4, hot_count=2, bulk=0.0, compute=0.003, messages=0.05, wide=0.01,
                          queries=0.3, hold=8.0, mode="chaos", faults="", history="", configuration="", max_running=1500, operations="", skew=0.0, items=0,
                          without_directory=0).items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
options = parser.parse_args()
READS = ["readField"] * 4 + ["readFlag", "readEntry", "readEntry", "scan", "scan", "getSize", "readTail", "getCounter"]
WRITES = ["updateField"] * 6 + ["writeField", "toggleFlag", "writeFlag", "updateEntry", "updateEntry", "writeEntry", "deleteEntry", "pop",
                                "append", "append", "add", "tryAdd", "tryAdd", "setCounter"]
if options.items:
    READS, WRITES = READS + ["readItem"] * 3, WRITES + ["replaceItem"] * 3 + ["resetMap", "resetCounter"]
if options.operations:
    READS, WRITES = ([name for name in names if name in options.operations.split(",")] for names in (READS, WRITES))
ALL_FAULTS = "kill,kill,kill_many,kill_all,pause,pause,pause_many,isolate,isolate,split,output,input,cut_link,cut_links,one_way_links,bridge,loss,node_loss,udp,tcp,terminate"


class Load:
    def __init__(self, cluster):
        self.cluster, self.operations, self.turns, self.episodes, self.problems = cluster, [], [], [], []
        self.tags, self.clients, self.cursor, self.messages = itertools.count(), [], None, {}

    def create_step(self, tag, index, names, depth):
        operation = random.choice(names)
        if index % 2 and operation in ("add", "tryAdd", "setCounter", "resetCounter"):
            operation = "updateField"
        if random.random() < options.bulk:
            operation = "writeBulk" if names is not READS and random.random() < 0.4 else "readBulk"
        indexes = [index] + ([random.randrange(len(self.shards))] if random.random() < 0.08 else [])
        if operation in ("add", "tryAdd", "setCounter", "resetCounter"):
            indexes = [other & ~1 for other in indexes]
        if operation.endswith("Field"):
            key = random.randrange(4)
        elif operation.endswith("Entry"):
            key = "dynamic" if random.random() < 0.3 else random.randrange(12)
        elif operation in ("scan", "pop"):
            key = [start := random.randrange(10), random.randint(start + 1, 12), random.choice([1, 1, 2, 20 if operation == "scan" else 1]), random.random() < 0.4]
        else:
            key = {"writeFlag": random.random() < 0.5, "add": random.choice([-3, -1, 1, 3]), "tryAdd": random.choice([-5, -2, 2, 5]), "setCounter": random.randrange(13),
                   "resetCounter": random.randrange(13), "replaceItem": random.choice(self.shards) if random.random() < 0.9 else None,
                   "writeBulk": random.choice([0, 0, 500]), "readBulk": int(random.random() < 0.2)}.get(operation, 0)
        if names is not READS and depth < 2 and random.random() < options.messages:
            target, message_tag = random.randrange(len(self.shards)), f"m{next(self.tags)}"
            key = [self.shards[target], random.choice([0, 0, 0, random.randint(1, 2000)]), message_tag, self.create_steps(message_tag, target, False, depth + 1), target]
            operation = "send"
        return [operation, key, [[other, self.shards[other]] for other in indexes]]

    def create_steps(self, tag, root, is_query, depth=0):
        at = lambda index: [[index, self.shards[index]]]
        count, draw = len(self.shards), random.random()
        if draw < options.wide * (5 if is_query else 1) and not depth:
            return ([["getCounter", 0, at(index)] for index in range(1, count, 2)] if random.random() < 0.5 else
                    [["readField", random.randrange(4), at(index)] for index in range(count)])
        if draw > 0.95 and "getSize" in READS:
            if is_query:
                return [["scan", [0, 12, 20, False], at(root)], ["getSize", 0, at(root)]]
            return [["add", amount, at(random.randrange(count) | 1)] for amount in (-1, 1)]
        indexes = [root] * random.randint(0, 1) + [random.randrange(count) for _ in range(random.choice([0, 1, 1, 2, 3]))] or [root]
        names = READS if is_query or random.random() < 0.08 else READS + WRITES
        steps = [self.create_step(tag, random.choice(indexes), names, depth) for _ in range(random.randint(1, 4))]
        if random.random() < options.hot:
            for index in random.sample(self.hot_indexes, random.choice([1, 1, 1, min(2, len(self.hot_indexes))])):
                steps.insert(random.randint(0, len(steps)), ["readField" if names is READS or random.random() < 0.1 else "updateField", 0, at(index)])
        if not is_query and not depth and random.random() < 0.1:
            nested = [step for step in self.create_steps(tag, root, False, 1) if step[0] != "add"]
            steps.insert(random.randint(0, len(steps)), ["try", nested + [[random.choice(["throw", "throwIfOdd"]), 0, 0]], at(random.randrange(count))])
        if random.random() < 0.1:
            steps.insert(random.randint(1, len(steps)), [random.choice(["throw", "throwIfOdd", "stopIfOdd", "stopIfOdd"]), 0, 0])
        if random.random() < options.compute:
            steps.insert(random.randint(0, len(steps)), ["compute", 1_000_000, 0])
        return steps

    def list_shards(self, steps):
        return {index for step in steps if step[2] for index in [pair[0] for pair in step[2]] + [*(self.list_shards(step[1]) if step[0] == "try" else [])]}

    async def send_attempt(self, operation, endpoint, payload, client, timeout_ms):
        node_id = self.cluster.choose_node() if random.random() < 0.97 or self.is_ending else random.choice(self.cluster.node_ids)
        payload = {"ref": payload["ref"]} if endpoint == "outcome" else dict(payload)
        if operation["id"]:
            payload["id"] = operation["id"]
        start_time = monotonic()
        reply = await client.post_request(endpoint, payload | {"timeout_ms": timeout_ms}, node_id)
        (reply.body.get("error") or {}).pop("stack", None)
        operation["attempts"].append((endpoint, node_id if client is self.cluster else CLIENT, start_time, monotonic(), timeout_ms, reply.status, reply.body))
        operation["id"] = operation["id"] or reply.body.get("id")
        return reply

    async def run_operation(self, steps=None):
        tag, is_query, is_final = f"t{next(self.tags)}", random.random() < options.queries or bool(steps), bool(steps)
        root = random.choice(self.hot_indexes) if random.random() < options.hot / 5 else random.randrange(len(self.shards))
        steps = steps or self.create_steps(tag, root, is_query)
        client = random.choice(self.clients)
        operation = dict(tag=tag, root=root, is_query=is_query, id=None if is_query or random.random() < 0.4 else tag, attempts=[], is_final=is_final,
                         shards=self.list_shards(steps) | {root}, is_native=client is not self.cluster,
                         steps=str([[step[0], step[1] if step[0] not in ("send", "try") else 0, step[2] and [pair[0] for pair in step[2]]] for step in steps]))
        self.operations.append(operation)
        payload = {"ref": self.shards[root]["$ref"], "method": "runSteps", "args": [tag, steps]}
        choose_timeout = lambda: 10000 if is_final else random.choices([random.randint(1, 30), 3000, 10000], [3, 87, 10])[0]
        send = lambda endpoint: self.send_attempt(operation, endpoint, payload, client if operation["id"] != tag else random.choice(self.clients), choose_timeout())
        if is_query:
            return await send("query")

        async def send_later(endpoint):
            await asyncio.sleep(random.expovariate(200))
            await send(endpoint)
        extra = [send_later(random.choice(["call", "outcome"]))] if operation["id"] and random.random() < 0.1 else []
        reply = (await asyncio.gather(send("call"), *extra))[0] if extra else await send("call")
        for _ in range(3):
            if reply.status in FINAL_STATUSES and random.random() < 0.97 or not operation["id"] or random.random() < 0.4 or self.is_ending:
                break
            await asyncio.sleep(random.uniform(0, 0.5))
            reply = await send(random.choice(["call", "call", "outcome"]))

    async def generate_load(self, deadline):
        tasks, next_time = set(), monotonic()
        while monotonic() < deadline:
            while next_time < monotonic():
                next_time = max(next_time, monotonic() - 0.1) + random.expovariate(options.rate)
                if len(tasks) < options.max_running:
                    tasks.add(task := asyncio.create_task(self.run_operation()))
                    task.add_done_callback(tasks.discard)
            await asyncio.sleep(0.001)
        self.is_ending = True
        await asyncio.gather(*tasks)

    async def read_record(self):
        reply = await self.cluster.post_request("record", {"limit": 500} | ({"cursor": self.cursor} if self.cursor else {}))
        if reply.status != 200:
            if reply.status not in (0, 1, 503, 504, 429):
                self.problems.append(("R3 record error", str(reply)))
            return None
        self.cursor, now = reply.body["cursor"], monotonic()
        for turn in reply.body["turns"]:
            turn["tag"], turn["seen"] = (turn.pop("arguments", None) or [None])[0], now
            turn.update(("result", change["value"]) for change in turn["changes"] if change.get("field") == "traces" and "key" in change)
            turn["changes"] = [(change["object"], change["field"], change.get("key"), change.get("value")) for change in turn["changes"] if change.get("field") not in (None, "bulk", "traces", "item", "entries", "versions")]
            self.turns.append(turn)
        return len(reply.body["turns"])

    async def follow_record(self):
        while not self.is_ending:
            if (await self.read_record() or 0) < 400:
                await asyncio.sleep(0.1)

    async def inject_fault(self, kind, duration, locations):
        """Holds one fault for duration seconds."""
        cluster, node_ids = self.cluster, [node_id for node_id in self.cluster.node_ids if node_id not in self.stopped_ids]
        location = locations[random.choice(self.hot_indexes) // 2] if random.random() < 0.5 else random.choice(locations)
        node = random.random() < 0.7 and location["leader"] or random.choice(node_ids)
        others = random.sample([other for other in node_ids if other != node], len(node_ids) - 1)
        majority = sorted(location["replicas"], key=lambda other: random.random() - 0.5 * (other == node))[:len(location["replicas"]) // 2 + 1]
        group = [node] + others[:random.randint(0, max(0, len(node_ids) // 2 - 1))] if random.random() < 0.5 else majority
        cut = lambda left, right: [pair for a in left for b in right for pair in ((a, b), (b, a)) if a != b]
        rest = [other for other in node_ids if other not in group]
        links = list(itertools.combinations(node_ids, 2))
        down = {"kill": [node], "terminate": [node], "pause": [node], "kill_many": majority, "kill_many_and_one": [*{*majority, others[0]}], "pause_many_and_one": [*{*majority, others[0]}],
                "pause_many": majority, "kill_all": node_ids, "pause_all": node_ids}.get(kind, [])
        pairs, match = {
            "isolate": (cut([node], others), ""), "isolate_fully": (cut([node], others + [CLIENT]), ""), "split": (cut(group, rest), ""), "output": ([(node, other) for other in others], ""),
            "input": ([(other, node) for other in others], ""), "cut_link": (cut([node], others[:1]), ""), "bridge": (cut(group, rest[1:]), ""),
            "one_way_link": ([random.choice(cut([node], others[:1]))], ""), "split_one_way": ([(a, b) for a in group for b in rest] if random.random() < 0.5 else [(b, a) for a in group for b in rest], ""),
            "cut_links": ([pair for a, b in links if random.random() < 0.25 for pair in ((a, b), (b, a))], ""),
            "one_way_links": ([pair for pair in cut(node_ids, node_ids) if random.random() < 0.1], ""),
            "loss": (cut(node_ids, node_ids), f"numgen random mod 100 < {random.choice([2, 5, 10, 25])}"),
            "node_loss": (cut([node], others), f"numgen random mod 100 < {random.choice([20, 40, 70])}"),
            "large_packets": (cut([node], others), "meta length > 1000"),
            "udp": (cut(group, node_ids), "ip protocol udp"), "tcp": (cut([node], others), "ip protocol tcp")}.get(kind, ([], ""))
        episode = dict(kind=kind, node=node, down=[*down, *self.stopped_ids], pairs=pairs, match=match, start=monotonic(), locations=locations)
        if kind.startswith("kill"):
            cluster.stop_nodes(down)
        elif kind == "terminate" and node in cluster.list_running_ids():
            cluster.processes[node].send_signal(signal.SIGTERM)
        elif kind.startswith("pause"):
            [cluster.pause_node(other) for other in down]
        elif kind == "move":
            await cluster.run_command("timeline", "move", location["timeline"], "--to", ",".join(map(str, random.sample(node_ids, len(location["replicas"])))),
                                      timeout=duration + 1, requires_success=False)
        elif kind == "deploy":
            version = next(self.tags)
            source = self.source.replace("VERSION = 1", f"VERSION = {version}").replace("nextMigrations = { 1", f"migrations = {{ {version}")
            await cluster.deploy_source(source, timeout=duration + 1, requires_success=False)
        elif pairs:
            self.rules.append((pairs, match))
            cluster.set_drop_rules(self.rules)
        await asyncio.sleep(duration)
        episode["end"] = monotonic()
        self.episodes.append(episode)
        if pairs:
            self.rules.remove((pairs, match))
            cluster.set_drop_rules(self.rules)
        if kind == "terminate":
            cluster.stop_nodes([node])
        for other in down:
            cluster.resume_node(other)
            if other not in cluster.list_running_ids():
                cluster.start_node(other)

    async def inject_faults(self, deadline):
        kinds, self.rules, tasks = (options.faults or ALL_FAULTS).split(","), [], []
        locate_all = lambda: asyncio.gather(*(self.cluster.locate_object(target, False) for target in self.shards[::2] + [0]))
        locations = await locate_all()
        await asyncio.sleep(2)
        while monotonic() < deadline and options.mode != "none":
            if options.mode == "steady":
                await self.inject_fault(random.choice(kinds), options.hold, await locate_all())
                await asyncio.sleep(5)
            else:
                tasks.append(asyncio.create_task(self.inject_fault(random.choice(kinds), random.choice([0.05, 0.4, 1.0, 1.3, 2, 3.5]) * random.uniform(0.7, 1.3), locations)))
                await asyncio.sleep(random.expovariate(1 / (1.6 if options.mode == "chaos" else 0.6)))
        await asyncio.gather(*tasks)


async def check_product():
    random.seed(options.seed)
    gc.disable()
    source = (Path(__file__).parent / "history_load.ts").read_text()
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    environments = {node_id: {"LD_PRELOAD": library, "FAKETIME": f"+0 x{1 + random.uniform(-options.skew, options.skew):.4f}", "FAKETIME_DONT_FAKE_MONOTONIC": 1}
                    for node_id in range(1, options.nodes + 1) if options.skew}
    async with start_cluster(source, options.nodes, options.configuration.replace(";", "\n"), node_environments=environments) as cluster:
        load = Load(cluster)
        load.shards, load.is_ending, load.clients, load.source = [], False, [cluster, cluster], source
        for index in range(options.vats):
            load.shards.append(await cluster.fetch_result(cluster.root, "createVat", 5 if index % 4 == 3 and options.nodes >= 5 else 3))
            load.shards.append(await cluster.fetch_result(cluster.root, "createShard", load.shards[-1]))
        load.hot_indexes = [2 * index for index in range(options.hot_count)]
        timelines = [(await cluster.locate_object(shard))["timeline"] for shard in load.shards[::2]]
        if bridge := os.environ.get("VATLINE_CLIENT_BRIDGE"):
            load.clients.append(await RustClient().start_process(bridge, cluster))
        load.stopped_ids = cluster.node_ids[-3:] if options.without_directory else []
        if load.stopped_ids:
            await cluster.move_object(0, cluster.node_ids[-5:])
            await asyncio.gather(*(cluster.move_object(shard, random.sample(cluster.node_ids[:-3], 3)) for shard in load.shards[::2]))
            cluster.stop_nodes(load.stopped_ids)
        start_time = monotonic()
        tail_seconds = {"steady": options.hold + 5, "none": 0}.get(options.mode, 10)
        await asyncio.gather(load.generate_load(start_time + options.seconds + tail_seconds), load.inject_faults(start_time + options.seconds), load.follow_record())
        for node_id in load.stopped_ids:
            cluster.start_node(node_id)
        end_time, names = monotonic(), ("prepared_count", "running_transaction_count", "undelivered_message_count", "next_timer_due_ms")
        while True:
            nodes = (await cluster.get_status())["nodes"]
            pending = {(node["id"], name): value for node in nodes for name in names if (value := (node["transactions"] or {}).get(name, "unreachable"))}
            if not pending or monotonic() > end_time + 30:
                break
            await asyncio.sleep(0.5)
        if pending or not await cluster.wait_until_healthy(20):
            load.problems.append(("G14 not quiescent after 30 s", f"{pending} { {key: value for key, value in (await cluster.get_status()).items() if key != 'nodes'} }"))
        totals = collections.Counter()
        for node in nodes:
            totals.update({name[:-6]: value for name, value in (node["transactions"] or {}).items() if name.endswith("_total")})
        print(f"quiescent after {monotonic() - end_time:.1f} s;", {name: totals[name] for name in ("batch_members", "opened_streams", "recoveries", "aggregated_requests", "footprint_parts")})
        for index, shard in enumerate(load.shards):
            reads = [("readField", key) for key in range(4)] + [(name, 0) for name in ("readFlag", "getSize", "readTail", "getCounter", "readBulk")] + [("scan", [0, 12, 20, False])]
            await load.run_operation([[name, key, [[index, shard]]] for name, key in reads])
        queue = [operation for operation in load.operations if operation["id"] and (random.random() < 0.05 or all(attempt[5] not in (200, 409) for attempt in operation["attempts"]))]

        async def fetch_outcomes():
            while queue and monotonic() < end_time + 70:
                operation = queue.pop()
                reply = await load.send_attempt(operation, "outcome", {"ref": load.shards[operation["root"]]["$ref"]}, load.clients[-1] if operation["is_native"] else cluster, 10000)
                if reply.status != 200:
                    load.problems.append(("B5 no outcome after the faults", f"{operation['tag']} {reply}"))
        await asyncio.gather(*(fetch_outcomes() for _ in range(32)))
        idle_count = 0
        while idle_count < 5 and monotonic() < end_time + 100:
            idle_count = idle_count + 1 if await load.read_record() == 0 else 0
            await asyncio.sleep(0.3 * bool(idle_count))
        exit_code, output, errors = await cluster.run_command("dead-letters", "list", "--limit", 10000, requires_success=False)
        failed_count = sum(turn.get("kind") == "message" and bool(turn["error"]) for turn in load.turns)
        if exit_code or output.count('"handleMessage"') != failed_count:
            load.problems.append(("A18 dead letters", f"""failed_count={failed_count} listed_count={output.count('"handleMessage"')} {errors[:300]}"""))
        cluster.stop_nodes(cluster.node_ids)
        load.problems += [("G14 crash", str(crash)) for crash in cluster.crashes]
        if bridge:
            load.clients[-1].process.kill()
            await load.clients[-1].process.wait()
    history = dict(operations=load.operations, turns=load.turns, episodes=load.episodes, problems=load.problems, timelines=timelines, start=start_time, options=vars(options))
    if options.history:
        Path(options.history).write_bytes(pickle.dumps(history))
    problems = check_history(history)
    return not problems, f"expected no violation; got {dict(problems) or 'none'}"

run_script(check_product)
