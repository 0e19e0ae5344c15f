#!/usr/bin/env python3
"""Runs random programs under faults, and compares every answer with an exact model.

Each worker owns 1 to 3 objects in shared vats and sends one request at a time, so each answer has one correct value.
Programs have bulk writes and deletions, scans, large fields, counters, tryCall, new vats, messages, timers and a hot serial number.
Auditors read the revisions of a worker's objects concurrently, by queries and by calls.
"""
import argparse
import asyncio
import collections
import itertools
import random
import signal
from pathlib import Path
from time import monotonic

from harness import run_script, start_cluster

parser = argparse.ArgumentParser()
for name, default in dict(nodes=5, vats=4, workers=24, seconds=60, seed=1, hot=0.4, bulk=0.03, interval=2.0, hold=0.0, delay=0.02, configuration="",
                          faults="kill,kill,kill_many,kill_all,pause,pause_many,isolate,split,one_way,loss,terminate,move,move").items():
    parser.add_argument("--" + name, type=type(default), default=default)
options = parser.parse_args()
READS = ["get", "getSize", "scan", "scan", "slice", "getField", "getField", "listFields", "getStock", "getChild"]
WRITES = ["setRange"] * 3 + ["deleteRange", "pop", "pop", "append", "setField", "setField", "deleteField", "add", "add", "setStock", "resetStock", "send", "send",
                             "setTimer", "replaceChild", "try", "try"]
TAGS, COUNTS, PROBLEMS = itertools.count(), collections.Counter(), []


class Abort(Exception):
    pass


def report_problem(kind, detail):
    PROBLEMS.append(kind)
    print("PROBLEM", kind, str(detail)[:1500])


def hash_text(text, value=7):
    for byte in text.encode():
        value = (value * 31 + byte) % 1000003
    return value


def create_step(shard_count, is_writing, depth=0):
    name, tag, is_bulk = random.choice(READS + WRITES if is_writing else READS), f"t{next(TAGS)}", random.random() < options.bulk
    if is_writing and random.random() < 0.02:
        name = random.choice(["throw"] * 10 + ["resetMap", "resetList"])
    count = random.choice([40, 300, 1500, 3000]) if is_bulk else random.randint(1, 3)
    start = random.randrange(random.choice([20, 4000]))
    if name in ("scan", "pop"):
        parameters = [random.choice([None, start]), random.choice([None, start + random.choice([10, 2000])]), count, random.random() < 0.5]
    elif name == "try":
        steps = [create_step(shard_count, depth < 1, depth + 1) for _ in range(random.randint(1, 3))]
        parameters = [steps + [[0, "throw", [random.randrange(2)]]]]
    else:
        parameters = {"setRange": [start, start + count, tag, random.choice([0, 0, 400, 1500 if count < 1000 else 0])], "deleteRange": [start, start + count], "get": [start],
                      "append": [min(count, 1500), tag], "slice": random.choice([[-count, None], [start, start + count]]),
                      "setField": [random.randrange(6), tag, 700000 if is_bulk else random.choice([0, 0, 600, 3000, 5000])], "deleteField": [random.randrange(6)],
                      "getField": [random.randrange(6)], "add": [random.randint(-8, 5)], "setStock": [random.randrange(21)], "resetStock": [random.choice([0, 10])],
                      "send": [min(count, 1200), random.choice([0, 0, 500])], "setTimer": [min(count, 1200), random.randint(1, 3000)],
                      "replaceChild": [None if random.random() < 0.03 else random.randrange(3), tag], "throw": [random.randrange(2)]}.get(name, [])
    return [random.randrange(shard_count), name, parameters]


def apply_step(states, step, serial):
    """Returns the result of step. It replaces the containers in states instead of changing them, so that a shallow copy is a savepoint."""
    index, name, parameters = step
    state = states[index] = dict(states[index])
    (first, second, third, fourth), offset = (parameters + [None] * 4)[:4], serial % 5
    create_value = lambda tag, length: f"{(text := f'{tag}.{serial}').ljust(min(length, 12), 'x')[:12]}/{max(length, len(text))}"
    if name in ("setRange", "deleteRange", "pop"):
        state["entries"] = dict(state["entries"])
    entries = state["entries"]
    if name == "setRange":
        entries.update(dict.fromkeys(range(first + offset, second + offset), create_value(third, fourth)))
    elif name == "deleteRange":
        for key in range(first + offset, second + offset):
            entries.pop(key, None)
    elif name == "get":
        return entries.get(first + offset)
    elif name == "getSize":
        return len(entries)
    elif name in ("scan", "pop"):
        keys, value = sorted((key for key in entries if (first or 0) <= key < (second or 1 << 30)), reverse=fourth)[:third], 7
        for key in keys:
            value = hash_text(f"{key}{entries.pop(key) if name == 'pop' else entries[key]}", value)
        return [len(keys), value]
    elif name == "resetMap":
        state["entries"] = {}
    elif name == "append":
        state["log"] = state["log"] + [f"{second}.{serial}"] * first
        return len(state["log"])
    elif name == "slice":
        return hash_text(",".join(state["log"][first:second]))
    elif name == "resetList":
        state["log"] = []
    elif name == "setField":
        state[f"field{first}"] = create_value(second, third)
    elif name == "deleteField":
        state.pop(f"field{first}", None)
    elif name == "getField":
        return state.get(f"field{first}")
    elif name == "listFields":
        return sorted(key for key in state if key.startswith("field"))
    elif name == "add":
        state["stock"] += first + offset
        if not 0 <= state["stock"] <= 20:
            raise Abort("counter_out_of_bounds")
    elif name == "getStock":
        return state["stock"]
    elif name in ("setStock", "resetStock"):
        state["stock"] = first
    elif name == "send":
        state["sent_count"] += first + offset
    elif name == "setTimer":
        state["timer_count"] += first
    elif name == "replaceChild":
        previous, state["child"] = state["child"], f"{second}.{serial}"
        return previous
    elif name == "getChild":
        return state["child"]
    elif name == "throw" and (serial + first) % 2:
        raise Abort("application_error")
    elif name == "try":
        savepoint = list(states)
        try:
            return [apply_step(states, nested, serial) for nested in first]
        except Abort as error:
            states[:] = savepoint
            return str(error)


def run_program(states, steps, serial):
    """Returns (new states, results), or (None, error code)."""
    states = list(states)
    try:
        return states, [apply_step(states, step, serial) for step in steps]
    except Abort as error:
        return None, str(error)


class Worker:
    serials, is_ending = {0}, False
    highest_serial = 0

    def __init__(self, cluster, catalog, pairs):
        self.cluster, self.catalog, self.revision, self.seen_revision, self.has_diverged = cluster, catalog, 0, 0, False
        self.shards, self.receivers = map(list, zip(*pairs))
        self.states = [dict(entries={}, log=[], stock=10, sent_count=0, timer_count=0, child=None) for _ in pairs]
        self.outcomes = []

    async def fetch_outcome(self, root, request_id):
        start_time = monotonic()
        while (reply := await self.cluster.post_request("outcome", {"ref": root["$ref"], "id": request_id, "timeout_ms": 3000})).status != 200:
            assert monotonic() < start_time + 120, f"no outcome: {reply}"
            await asyncio.sleep(0.2)
        return reply.body["outcome"]

    async def resolve_call(self, root, arguments):
        """Returns the final reply, or None if the call was refused, which the model checks to have had no effect."""
        payload = {"ref": root["$ref"], "method": "runProgram", "args": arguments, "id": f"call{next(TAGS)}"}
        outcome, may_be_proposed, start_time = None, False, monotonic()
        while True:
            reply = await self.cluster.post_request("call", payload | {"timeout_ms": random.randint(1, 40) if random.random() < 0.05 else 5000})
            COUNTS[f"call {reply.status} {reply.code or ''}"] += 1
            if reply.status in (200, 409):
                actual = "committed" if reply.status == 200 else "aborted"
                if outcome not in (None, actual):
                    report_problem("outcome changed", (outcome, reply))
                self.outcomes.append((root, payload["id"], actual))
                return reply
            assert reply.status in (0, 1, 429, 503, 504), str(reply)
            may_be_proposed |= reply.status in (1, 504)
            await asyncio.sleep(random.choice([0, 0.1]) if may_be_proposed else 0.1)
            if not may_be_proposed:
                self.outcomes.append((root, payload["id"], "aborted"))
                return None
            if outcome is None and (random.random() < 0.4 or monotonic() > start_time + 60):
                outcome = await self.fetch_outcome(root, payload["id"])

    async def run_request(self, steps, is_writing):
        root, is_hot, lowest_serial = random.choice(self.shards), is_writing and random.random() < options.hot, Worker.highest_serial
        arguments = [self.shards, self.catalog if is_hot else None, steps, is_writing, random.random() < 0.5]
        if is_writing:
            reply = await self.resolve_call(root, arguments)
        else:
            reply = await self.cluster.send_call(root, "runProgram", *arguments, endpoint="query", timeout=5)
            COUNTS[f"query {reply.status} {reply.code or ''}"] += 1
        if reply and reply.status == 200:
            serial, results = reply.result
            states, expected = run_program(self.states, steps, serial)
            if results != expected:
                self.has_diverged = True
                report_problem("wrong result", dict(is_writing=is_writing, is_concurrent=arguments[-1], serial=serial, expected=expected, actual=results, steps=steps))
            if is_hot and (serial in Worker.serials or serial <= lowest_serial):
                report_problem("serial number", (serial, lowest_serial))
            Worker.serials.add(serial)
            Worker.highest_serial = max(Worker.highest_serial, serial)
            self.states, self.revision = states or self.states, self.revision + is_writing
        elif reply and reply.status == 409 and reply.code not in ("cancelled", "timeline_unavailable"):
            if all(run_program(self.states, steps, serial)[1] != reply.code for serial in range(10 if is_hot else 1)):
                report_problem("wrong error", (str(reply), is_hot, steps))
        if reply and reply.code == "timeline_unavailable" and not options.interval and set(options.faults.split(",")) <= {"", "move", "terminate", "kill", "pause"}:
            report_problem("unavailable with a majority", reply)
        return reply

    async def run_requests(self):
        while not Worker.is_ending and not self.has_diverged:
            is_writing = random.random() < 0.75
            await self.run_request([create_step(len(self.shards), is_writing) for _ in range(random.randint(1, 5))], is_writing)
            await asyncio.sleep(random.choice([0, 2 * options.delay]))

    async def audit_revisions(self):
        lowest_revision, endpoint = max(self.revision, self.seen_revision), random.choice(["query"] * 4 + ["call"])
        shards = random.sample(self.shards, len(self.shards))
        reply = await self.cluster.send_call(shards[0], "listRevisions", shards, 400000 * (random.random() < 0.05), endpoint=endpoint, timeout=2)
        COUNTS[f"audit {reply.status}"] += 1
        if reply.status == 200:
            if len(set(reply.result)) > 1 or not lowest_revision <= reply.result[0] <= self.revision + 1:
                report_problem("partial or stale read", (endpoint, reply.result, lowest_revision, self.revision))
            self.seen_revision = max(self.seen_revision, *reply.result)

    async def check_final_state(self, deadline):
        for index, (state, receiver) in enumerate(zip(self.states, self.receivers)):
            reads = [["scan", [None, None, None, False]], ["getSize", []], ["slice", [0, None]], ["getStock", []], ["getChild", []], *(["getField", [key]] for key in range(6))]
            while (reply := await self.run_request([[index, *read] for read in reads], False)).status != 200:
                if monotonic() > deadline:
                    return report_problem("no final read", reply)
                await asyncio.sleep(0.5)
            expected = [state["sent_count"], state["timer_count"], []]
            while (actual := await self.cluster.fetch_result(receiver, "getState", endpoint="query")) != expected and monotonic() < deadline:
                await asyncio.sleep(0.5)
            if actual != expected:
                report_problem("messages", (expected, actual))
            COUNTS.update(messages=state["sent_count"], timers=state["timer_count"])
        for root, request_id, expected in random.sample(self.outcomes, min(100, len(self.outcomes))):
            if await self.fetch_outcome(root, request_id) != expected:
                report_problem("outcome changed", (request_id, expected))


async def inject_fault(cluster, kind, timelines, rules):
    node_ids = random.sample(cluster.node_ids, len(cluster.node_ids))
    group = node_ids if kind.endswith("_all") else node_ids[:2 if kind.endswith("_many") or kind == "split" else 1]
    duration = options.hold or random.choice([0.05, 0.4, 1.0, 1.3, 2, 3.5]) * random.uniform(0.7, 1.3)
    pairs = [(inside, outside) for inside in group for outside in node_ids if outside not in group]
    both_ways = pairs + [pair[::-1] for pair in pairs]
    COUNTS[f"fault {kind}"] += 1
    if kind == "move":
        await cluster.run_command("timeline", "move", random.choice(timelines), "--to", ",".join(map(str, node_ids[:3])), timeout=10, requires_success=False)
    elif kind.startswith("pause"):
        [cluster.pause_node(node_id) for node_id in group]
        await asyncio.sleep(duration)
        [cluster.resume_node(node_id) for node_id in group]
    elif kind.startswith("kill") or kind == "terminate":
        if kind == "terminate" and (process := cluster.processes.get(group[0])):
            process.send_signal(signal.SIGTERM)
            deadline = monotonic() + 6
            while process.poll() is None and monotonic() < deadline:
                await asyncio.sleep(0.05)
        cluster.kill_nodes(group)
        await asyncio.sleep(duration)
        [cluster.start_node(node_id) for node_id in group if node_id not in cluster.processes]
    else:
        rule = {"one_way": (random.choice([pairs, both_ways[len(pairs):]]), ""), "loss": (both_ways, "numgen random mod 100 < 20")}.get(kind, (both_ways, ""))
        rules.append(rule)
        cluster.set_drop_rules(rules)
        await asyncio.sleep(duration)
        rules.remove(rule)
        cluster.set_drop_rules(rules)


async def inject_faults(cluster, timelines):
    """An interval of 0 runs one fault at a time, each on a healthy cluster."""
    deadline, tasks, rules = monotonic() + options.seconds, [], []
    while monotonic() < deadline:
        await asyncio.sleep(min(random.expovariate(1 / options.interval), deadline - monotonic()) if options.interval else 2)
        if options.faults:
            tasks.append(asyncio.create_task(inject_fault(cluster, random.choice(options.faults.split(",")), timelines, rules)))
            if not options.interval:
                await tasks[-1]
                await cluster.wait_until_healthy(20)
    await asyncio.gather(*tasks)
    await asyncio.sleep(3)
    Worker.is_ending = True


async def check_product():
    random.seed(options.seed)
    async with start_cluster(Path(__file__).with_suffix(".ts").read_text(), options.nodes, options.configuration.replace(";", "\n")) as cluster:
        catalogs = [await cluster.fetch_result(cluster.root, "createCatalog") for _ in range(options.vats)]
        timelines = [(await cluster.locate_object(catalog))["timeline"] for catalog in catalogs]
        workers = []
        for _ in range(options.workers):
            pairs = [await cluster.fetch_result(cluster.root, "createShard", catalogs[0], *random.choices(catalogs, k=2)) for _ in range(random.randint(1, 3))]
            workers.append(Worker(cluster, catalogs[0], pairs))

        async def run_audits():
            while not Worker.is_ending:
                await random.choice(workers).audit_revisions()
                await asyncio.sleep(0.01)
        await asyncio.gather(inject_faults(cluster, timelines), *(worker.run_requests() for worker in workers), *(run_audits() for _ in range(4)))
        deadline = monotonic() + 60
        await asyncio.gather(*(worker.check_final_state(deadline) for worker in workers if not worker.has_diverged))
        expected_serial = len(Worker.serials) - 1 + sum((state["sent_count"] + 49) // 50 for worker in workers for state in worker.states)
        if (serial := await cluster.fetch_result(catalogs[0], "getSerial")) != expected_serial:
            report_problem("final serial number", (expected_serial, serial))
        names = ("prepared_count", "running_transaction_count", "undelivered_message_count")
        while pending := {(node["id"], name): value for node in (await cluster.get_status())["nodes"] for name in names
                          if (value := (node["transactions"] or {}).get(name, "unreachable"))}:
            if monotonic() > deadline:
                report_problem("not quiescent", pending)
                break
            await asyncio.sleep(0.5)
        cluster.kill_nodes(cluster.node_ids)
        for crash in cluster.crashes:
            report_problem("crash", crash)
    print(dict(sorted(COUNTS.items())))
    return not PROBLEMS, f"expected no violation; got {dict(collections.Counter(PROBLEMS)) or 'none'}"

run_script(check_product)
