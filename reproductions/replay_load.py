#!/usr/bin/env python3
"""Runs random programs under contention and faults, replays the record's transactions on a serial model, and compares every answer.

Each seed selects its own subset of operations and its own weights. --corrupt changes one recorded step, to test the checker.
"""
import argparse
import asyncio
import collections
import gc
import graphlib
import itertools
import json
import random
import signal
import time
from pathlib import Path
from time import monotonic

import harness
from harness import create_cluster, run_script, run_shell

parser = argparse.ArgumentParser()
for name, default in dict(nodes=3, vats=4, clients=24, seconds=12, seed=1, rounds=1, faults="none", interval=2.0, shards="1", configuration="", corrupt=0, queries=0.15, only="", read_delay_us=0, sync_delay_us=0, gaps=0.0, injectors=1, fault_s=0.0, skew_s=0.0).items():
    parser.add_argument("--" + name, type=type(default), default=default)
options = parser.parse_args()
READS = "sumLarge read readDynamic listFields readLinked getCounter get getSize scan getLength tail slice childStatus".split()
GROUPS = {
    "registers": dict(read=2, increment=2, write=2),
    "dynamic": dict(readDynamic=2, writeDynamic=2, deleteDynamic=1, listFields=1),
    "linked": dict(link=1, unlink=1, changeLinked=2, readLinked=2),
    "counters": dict(add=8, getCounter=1, setCounter=0.7, newCounter=0.3, swapCounters=0.2),
    "maps": dict(get=2, set=3, delete=1, getSize=1, scan=2, pop=1, push=1, fill=0.1, newMap=0.15, swapMaps=0.15),
    "queues": dict(pop=2, push=3, getSize=0.2, scan=0.5),
    "lists": dict(append=4, getLength=1, tail=2, slice=1, newList=0.2),
    "children": dict(newChild=2, copyChild=1.5, childStatus=1, destroyChild=0.7, replaceChild=0.3, facetChild=0.7, revokeChild=0.2, inChild=5),
    "messages": dict(send=1.5),
    "bulk": dict(fillLarge=0.15, clearLarge=0.15, sumLarge=0.3, getSize=1, get=2, set=2, pop=1, push=1, newMap=0.05),
}


class Failure(Exception):
    pass


def pad(value, size):
    return value, max(size, len(str(value)))


def unpad(value):
    return [-1] if value is None else list(value)


class Model:
    DEFAULTS = dict(r0=(0, 1), r1=(0, 1), r2=(0, 1), linked=(0, 0, False), c0=(5, 0, 20), c1=(0, -2 ** 60, 2 ** 60), m0={}, m1={}, list=(), revision=0)

    def __init__(self):
        self.state, self.undo_log, self.read_keys, self.ids, self.sends = {}, [], set(), itertools.count(1000), []

    def get_field(self, cell, field):
        self.read_keys.add((cell, field))
        return self.state.get((cell, field), self.DEFAULTS.get(field))

    def set_field(self, cell, field, value):
        self.undo_log.append(((cell, field), self.get_field(cell, field)))
        self.state[cell, field] = value

    def run_atomically(self, cell, steps, digest):
        log_length, send_count = len(self.undo_log), len(self.sends)
        try:
            return None, self.run_steps(steps, digest)
        except Failure as failure:
            while len(self.undo_log) > log_length:
                key, value = self.undo_log.pop()
                self.state[key] = value
            del self.sends[send_count:]
            return failure.args

    def run_steps(self, steps, digest):
        trace = []
        for name, slot, key, size, extra, candidates, is_dependent in steps:
            if name == "throw" and digest % key == 0:
                raise Failure("application_error", [digest, trace])
            if name == "stop" and digest % key == 0:
                break
            if name in ("throw", "stop", "compute"):
                continue
            cell = candidates[digest % len(candidates)][0]
            if name == "try":
                code, value = self.run_atomically(cell, extra, digest)
                result = [len(code or ""), value[0] if value else 0]
            else:
                result = self.apply_operation(cell, name, slot, key + digest % is_dependent if is_dependent else key, size, extra)
            trace.append(result)
            for value in result:
                digest = (digest * 31 + abs(value) + 7) % 1000003
        return [digest, trace]

    def apply_operation(self, cell, name, slot, key, size, extra):
        get, put = lambda field: self.get_field(cell, field), lambda field, value: self.set_field(cell, field, value) or []
        register, dynamic, counter, map_name = f"r{slot}", f"d{key % 3}", f"c{slot % 2}", f"m{slot % 2}"
        match name:
            case "read": return unpad(get(register))
            case "increment": value = get(register)[0]; put(register, pad(value + 1, size)); return [value]
            case "write": return put(register, pad(key % 3, size))
            case "readDynamic": return unpad(get(dynamic))
            case "writeDynamic": return put(dynamic, pad(key, size))
            case "deleteDynamic": return put(dynamic, None)
            case "listFields": return [index for index in range(3) if get(f"d{index}")]
            case "link": value = get("linked")[1 - slot % 2]; return put("linked", (value, value, True))
            case "unlink": values = list(get("linked")[:2]); values[slot % 2] = key; return put("linked", (*values, False))
            case "changeLinked":
                *values, is_linked = get("linked")
                for index in (0, 1) if is_linked else (slot % 2,):
                    values[index] += 1
                put("linked", (*values, is_linked))
                return [values[slot % 2]]
            case "readLinked": return [get("linked")[slot % 2]]
            case "add":
                value, low, high = get(counter)
                if not low <= (value := value + key % 9 - 4) <= high:
                    raise Failure("counter_out_of_bounds", None)
                return put(counter, (value, low, high))
            case "getCounter": return [get(counter)[0]]
            case "setCounter": return put(counter, (key % 9, *get(counter)[1:]))
            case "newCounter": return put(counter, (key % 2 * 5, 0, 10 + key % 3 * 5))
            case "swapCounters" | "swapMaps": first, second = (name[4].lower() + digit for digit in "01"); value = get(first); put(first, get(second)); return put(second, value)
            case "get": return unpad(get(map_name).get(key % 40))
            case "set": return put(map_name, get(map_name) | {key % 40: pad(key % 5, size)})
            case "delete": return put(map_name, {other: value for other, value in get(map_name).items() if other != key % 40})
            case "getSize": return [len(get(map_name))]
            case "scan" | "pop":
                entries = get(map_name)
                keys = sorted((other for other in entries if name == "pop" or key % 40 <= other < key % 40 + extra[0]), reverse=extra[2])[:extra[1]]
                if name == "pop":
                    put(map_name, {other: value for other, value in entries.items() if other not in keys})
                return [value for other in keys for value in (other, *entries[other])]
            case "push": last = max(get(map_name), default=-1) + 1; put(map_name, get(map_name) | {last: pad(key, size)}); return [last]
            case "fill": return put(map_name, get(map_name) | {key % 40 + index: pad(key, 0) for index in range(extra[1] * 8)})
            case "fillLarge": return put(map_name, get(map_name) | {key % 40 + index: pad(key, 0) for index in range(1500)})
            case "clearLarge": return put(map_name, {})
            case "sumLarge": return [sum(other + value[0] for other, value in get(map_name).items())]
            case "newMap": return put(map_name, {})
            case "append": return put("list", (*get("list"), pad(key, size)))
            case "getLength": return [len(get("list"))]
            case "tail": return [value for entry in get("list")[-extra[1]:] for value in entry]
            case "slice": return [value for entry in get("list")[key % 40:key % 40 + extra[0]] for value in entry]
            case "newList": return put("list", ())
            case "newChild": return put("child", (next(self.ids), 0, None))
            case "copyChild": return put("child", self.get_field(extra["index"], "child"))
            case "send": self.sends.append((cell // 2, extra[0] // 2, extra[2], key)); return []
        if not get("child"):
            return [-2]
        child, revision, facet = get("child")
        is_revoked = self.get_field(facet, "is_revoked") if facet else self.get_field(child, "revision") != revision
        status = 2 if self.get_field(child, "is_destroyed") else 1 if is_revoked else 0
        if name == "childStatus":
            return [status]
        if name == "revokeChild" and not facet:
            return []
        if status:
            raise Failure(["reference_revoked", "object_destroyed"][status - 1], None)
        match name:
            case "destroyChild": self.set_field(child, "is_destroyed", True); return put("child", None) if key % 4 else []
            case "replaceChild": self.set_field(child, "revision", revision := self.get_field(child, "revision") + 1); return put("child", (child, revision, None))
            case "facetChild": return put("child", (child, 0, next(self.ids)))
            case "revokeChild": self.set_field(facet, "is_revoked", True); return []
        return self.apply_operation(child, extra[0], slot, key, size, extra[1])


class Round:
    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.serials, self.operations, self.message_steps, self.problems = cluster, seed, itertools.count(), [], {}, []
        random.seed(seed)
        groups = options.only.split(",") if options.only else random.sample(list(GROUPS), random.choice([1, 1, 2, 3, 9]))
        self.weights = {name: weight * random.choice([0.2, 1, 1, 3]) for group in groups + ["registers"] * (groups == ["messages"]) for name, weight in GROUPS[group].items()}
        self.settings = dict(groups=groups, hot=random.choice([0, 0.5, 0.9, 1, 1]), hot_count=random.choice([1, 1, 2]), dependent=random.choice([0, 0.1, 0.5]), tries=random.choice([0, 0.1, 0.4]),
                             large=random.choice([0, 0, 0.02]), cell_count=random.choice([3, 4, 2 * options.vats]), step_count=random.choice([1, 2, 5]), compute=random.choice([0, 0, 0.01]))

    def choose_cells(self, count=1):
        return [[index, self.cells[index]] for index in random.choices(self.indexes, k=count)]

    def create_step(self, is_query, depth):
        settings, extra = self.settings, [random.choice([1, 3, 10, 60]), random.choice([1, 1, 2, 5]), random.random() < 0.5]
        weights = {name: weight for name, weight in self.weights.items() if (name in READS or name == "inChild" or not is_query) and (name != "send" or depth < 1)} or {"read": 1}
        name = random.choices(list(weights), weights.values())[0]
        if depth < 2 and random.random() < settings["tries"]:
            name, extra = "try", self.create_steps(is_query, depth + 0.6)
        elif name == "inChild":
            extra = [random.choice(["read", "get", "scan", "getCounter"] + ["increment", "set", "add", "append", "pop", "newMap"] * (not is_query)), extra]
        elif name == "newChild":
            extra = random.choices([None, self.choose_cells()[0][1], True], [50, 50, 1])[0]
        elif name == "copyChild":
            index, reference = self.choose_cells()[0]
            extra = IndexedReference(reference, index)
        elif name == "send":
            extra = [*self.choose_cells()[0], f"m{next(self.serials)}", self.create_steps(False, 1.5)]
            self.message_steps[extra[2]] = extra[3]
        size = random.choice([20_000, 90_000]) if random.random() < settings["large"] else random.choice([0, 0, 0, 300, 1500])
        is_dependent = random.choice([2, 5, 40]) if random.random() < settings["dependent"] else 0
        return [name, random.randrange(3), random.randrange(120), size, extra, self.choose_cells(2 if random.random() < settings["dependent"] / 2 else 1), is_dependent]

    def create_steps(self, is_query, depth=0):
        steps = [self.create_step(is_query, depth) for _ in range(random.randint(1, self.settings["step_count"] + is_query * 3))]
        if random.random() < self.settings["hot"] * (not depth or depth > 1.4):
            for index in random.sample(self.hot_indexes, random.randint(1, len(self.hot_indexes))):
                steps.insert(random.randint(0, len(steps)), ["read" if is_query else "increment", 2, 0, 0, None, [[index, self.cells[index]]], 0])
        if random.random() < (0.6 if 0 < depth < 1.4 else 0.15):
            steps.insert(random.randint(1, len(steps)), [random.choice(["throw", "stop"]), 0, random.choice([1, 2, 2, 5]), 0, None, None, 0])
        if random.random() < self.settings["compute"]:
            steps.insert(random.randint(0, len(steps)), ["compute", 0, 500_000, 0, None, None, 0])
        return steps

    async def run_client(self, deadline):
        while monotonic() < deadline:
            if options.gaps and (phase := monotonic() % (1.5 + options.gaps)) > 1.5:
                await asyncio.sleep(1.5 + options.gaps - phase)
            is_query = random.random() < options.queries
            operation = dict(id=f"s{self.seed}-{next(self.serials)}", root=random.choice(self.indexes), steps=self.create_steps(is_query), is_query=is_query, start=time.time_ns())
            self.operations.append(operation)
            operation["reply"] = await self.cluster.send_until_final(self.cells[operation["root"]], "runSteps", operation["steps"], 1, request_id=operation["id"], timeout=4, total_timeout=25,
                                                                     endpoint="query" if is_query else "call")
            operation["end"] = time.time_ns()

    async def inject_faults(self, deadline):
        cluster = self.cluster
        while options.faults != "none" and monotonic() < deadline - 2:
            await asyncio.sleep(random.uniform(0.3, 1.7) * options.interval)
            kind, duration = random.choice(options.faults.split(",")), random.choice([0.05, 0.4, 1.1, 1.5, 2.5] if not options.fault_s else [options.fault_s])
            location = await cluster.locate_object(self.cells[random.choice(self.hot_indexes + self.indexes[:2])], False)
            node = location["leader"] or random.choice(cluster.node_ids)
            others = [other for other in cluster.node_ids if other != node]
            FAULT_COUNTS[kind] += 1
            if kind in ("kill", "kill_all", "terminate"):
                cluster.stop_nodes(down := cluster.node_ids if kind == "kill_all" else [node], signal.SIGKILL) if kind != "terminate" else cluster.processes[(down := [node])[0]].terminate()
                await asyncio.sleep(duration)
                for other in down:
                    cluster.node_environments[other]["VATLINE_SHARDS"] = random.choice(options.shards.split(","))
                    cluster.start_node(other)
            elif kind == "pause":
                cluster.pause_node(node)
                await asyncio.sleep(duration)
                cluster.resume_node(node)
            elif kind == "move":
                await cluster.run_command("timeline", "move", location["timeline"], "--to", ",".join(map(str, random.sample(cluster.node_ids, 3))), timeout=5, requires_success=False)
            elif kind == "upgrade":
                cluster.version += 1
                await cluster.deploy_source(SOURCE.replace("nextMigrations = { 1", f"migrations = {{ {cluster.version}"), timeout=5, requires_success=False)
            elif kind == "deploy":
                await cluster.deploy_source(SOURCE.replace("CODE_VERSION = 1", f"CODE_VERSION = {random.randrange(10 ** 6)}"), timeout=5, requires_success=False)
            else:
                outputs, inputs = [(node, other) for other in others], [(other, node) for other in others]
                pairs = dict(isolate=outputs + inputs, output=outputs, input=inputs, link=random.choice(list(zip(outputs, inputs))), loss=itertools.permutations(cluster.node_ids, 2))[kind]
                cluster.set_drop_rules([(pairs, "numgen random mod 100 < 10" if kind == "loss" else "")])
                await asyncio.sleep(duration)
                cluster.set_drop_rules([])

    async def read_turns(self):
        turns, empty_count, deadline = [], 0, monotonic() + 60
        while empty_count < 4 and monotonic() < deadline:
            reply = await self.cluster.post_request("record", {"limit": 3000} | ({"cursor": self.cluster.cursor} if self.cluster.cursor else {}))
            if reply.status == 200:
                self.cluster.cursor = reply.body["cursor"]
                for turn in reply.body["turns"]:
                    if turn["method"] in ("runSteps", "handleMessage"):
                        turn["changes"] = [change for change in turn["changes"] if change.get("field") == "handled" and "key" in change]
                        turn["arguments"] = turn.get("arguments", [])[::2]
                        turns.append(turn)
                empty_count = 0 if reply.body["turns"] else empty_count + 1
            if reply.status != 200 or empty_count:
                await asyncio.sleep(0.3)
        return turns

    def order_transactions(self, turns):
        transactions, by_clock = collections.defaultdict(list), collections.defaultdict(list)
        for turn in turns:
            transactions[turn["transaction"]].append(turn)
            by_clock[int(turn["clock"])].append(turn)
        for clock in sorted(by_clock):
            sorter, last = graphlib.TopologicalSorter(), {}
            for turn in sorted(by_clock[clock], key=lambda turn: turn["index"]):
                sorter.add(turn["transaction"], *([last[turn["timeline"]]] if turn["timeline"] in last else []))
                last[turn["timeline"]] = turn["transaction"]
            for name in sorter.static_order():
                root = next((turn for turn in transactions[name] if "kind" in turn), None)
                if not root or sorted(root["participants"]) != sorted(turn["timeline"] for turn in transactions[name]):
                    self.problems.append(("partial transaction", transactions[name]))
                if root:
                    yield clock, root

    def check_history(self, turns):
        model, calls, channels = Model(), {operation["id"]: operation for operation in self.operations if not operation["is_query"]}, collections.defaultdict(collections.deque)
        get_answer = lambda reply: (None, reply.result) if reply.status == 200 else (reply.code, reply.body["error"].get("data"))
        queries = collections.deque(sorted((operation for operation in self.operations if operation["is_query"] and operation["reply"].status in (200, 409) and operation["reply"].code != "timeline_unavailable"), key=lambda operation: operation["start"]))
        ordered, open_queries = list(self.order_transactions(turns)), []
        acknowledged = collections.deque(sorted((calls[turn["id"]]["end"], index + 1) for index, (_, turn) in enumerate(ordered) if turn.get("id") in calls and calls[turn["id"]]["reply"].status == 200))
        min_index = 0
        for query in queries:
            while acknowledged and acknowledged[0][0] < query["start"]:
                min_index = max(min_index, acknowledged.popleft()[1])
            query["min_index"] = min_index
        if options.corrupt:
            del ordered[len(ordered) // 2:len(ordered) // 2 + 5]
        for index, (clock, turn) in enumerate([*ordered, (0, None)]):
            written = {key for key, _ in model.undo_log}
            model.undo_log = []
            while queries and (queries[0]["min_index"] <= index or not turn):
                open_queries.append(queries.popleft())
            for query in open_queries:
                if "read_keys" not in query or query["read_keys"] & written:
                    model.read_keys = query["read_keys"] = set()
                    query.setdefault("expected", []).append(expected := model.run_atomically(query["root"], query["steps"], 1))
                    query["is_matched"] = tuple(expected) == get_answer(query["reply"])
            model.read_keys, open_queries = set(), [query for query in open_queries if not query["is_matched"]]
            if not turn:
                break
            if turn["kind"] == "message":
                tag, digest = turn["arguments"]
                channel = channels[self.timelines.index(turn["source"]), self.timelines.index(turn["timeline"])]
                if not channel or channel.popleft() != (tag, digest):
                    return self.problems.append(("message order", tag, digest, list(channel)[:3]))
                code, value = model.run_atomically(None, steps := self.message_steps[tag], digest)
                expected, actual = (code, None if code else value[0]), (turn["error"], turn["changes"][0]["value"] if turn["changes"] else None)
            else:
                if not (operation := calls.pop(turn["id"], None)):
                    return self.problems.append(("unknown or repeated id", turn["id"]))
                actual = (turn["error"], turn["failure"].get("data") if turn["error"] else turn["result"])
                if operation["reply"].status in (200, 409) and get_answer(operation["reply"]) != actual:
                    self.problems.append(("answer differs from record", str(operation["reply"]), actual))
                if turn["error"] == "timeline_unavailable":
                    continue
                expected = tuple(model.run_atomically(None, steps := operation["steps"], 1))
            if expected != actual:
                return self.problems.append(("wrong result", f"index={index} expected={expected} got={actual} failure={turn.get('failure')}", format_steps(steps)))
            for source, destination, tag, key in model.sends:
                channels[source, destination].append((tag, key))
            model.sends = []
        self.problems += [("wrong query", get_answer(query["reply"]), query["expected"][:3], format_steps(query["steps"])) for query in open_queries]
        self.problems += [("answer without record", str(operation["reply"])) for operation in calls.values() if operation["reply"].status in (200, 409)]
        self.problems += [("undelivered messages", key, len(channel)) for key, channel in channels.items() if channel]

    async def run_round(self):
        cluster, self.cells = self.cluster, []
        for _ in range(options.vats):
            self.cells += await cluster.fetch_result(cluster.root, "createVat")
        self.timelines = [(await cluster.locate_object(cell))["timeline"] for cell in self.cells[::2]]
        self.indexes, self.hot_indexes = random.sample(range(len(self.cells)), self.settings["cell_count"]), random.sample(range(len(self.cells)), self.settings["hot_count"])
        deadline, before = monotonic() + options.seconds, await cluster.sum_transaction_metrics()
        await asyncio.gather(*(self.inject_faults(deadline) for _ in range(options.injectors)), *(self.run_client(deadline) for _ in range(options.clients)))
        metrics = await cluster.sum_transaction_metrics() - before
        for _ in range(100):
            nodes = json.loads((await cluster.run_command("status", requires_success=False))[1] or '{"nodes": [{"transactions": null}]}')["nodes"]
            if all(node["transactions"] and not node["transactions"]["undelivered_message_count"] and not node["transactions"]["prepared_count"] for node in nodes):
                break
            await asyncio.sleep(0.3)
        else:
            self.problems.append(("not quiescent after 30 s",))
        self.check_history(await self.read_turns())
        self.problems += [("no final answer", str(operation["reply"]), format_steps(operation["steps"])) for operation in self.operations if operation["reply"].status not in (200, 409)]
        slowest = max(self.operations, key=lambda operation: operation["reply"].latency)
        print(f"seed={self.seed} {self.settings} operation_count={len(self.operations)} batch_members={sum(value for name, value in metrics.items() if 'batch_members' in name)}",
              f"max_latency={slowest['reply'].latency:.1f}", dict(collections.Counter(operation["reply"].code for operation in self.operations)), f"problem_count={len(self.problems)}")
        if slowest["reply"].latency > 3 and options.faults == "none":
            print("  slowest:", slowest["is_query"], slowest["root"], format_steps(slowest["steps"])[:600])
        for problem in self.problems[:3]:
            print("  PROBLEM", str(problem)[:1500])


class IndexedReference(dict):
    def __init__(self, reference, index):
        super().__init__(reference)
        self.index = index

    def __missing__(self, _):
        return self.index


def format_steps(steps):
    return __import__("re").sub(r"(, )?\{'\$ref': '[^']*'\}", "", str(steps))


SOURCE, FAULT_COUNTS = (Path(__file__).parent / "replay_load.ts").read_text(), collections.Counter()


async def check_product():
    gc.disable()
    environments = {node_id: {"VATLINE_SHARDS": random.choice(options.shards.split(","))} for node_id in range(1, options.nodes + 1)}
    for node_id, environment in environments.items():
        libraries = []
        if options.read_delay_us or options.sync_delay_us:
            run_shell(f"cc -shared -fPIC -o {harness.WORK_DIRECTORY}/slow_reads.so {Path(harness.__file__).parent}/slow_reads.c")
            libraries.append(f"{harness.WORK_DIRECTORY}/slow_reads.so")
        if options.skew_s:
            libraries.append(str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
            environment |= {"FAKETIME": f"{random.uniform(-options.skew_s, options.skew_s):+.3f}s", "FAKETIME_DONT_FAKE_MONOTONIC": 1}
        environment |= {"READ_DELAY_US": options.read_delay_us, "SYNC_DELAY_US": options.sync_delay_us, "LD_PRELOAD": ":".join(libraries)}
    cluster = await create_cluster(SOURCE, options.nodes, options.configuration.replace(";", "\n"), node_environments=environments)
    cluster.cursor, cluster.version, problem_count = None, 1, 0
    for seed in range(options.seed, options.seed + options.rounds):
        await (current := Round(cluster, seed)).run_round()
        problem_count += len(current.problems)
        gc.collect()
    cluster.stop_nodes()
    return not problem_count and not cluster.crashes, f"expected no problem; got problem_count={problem_count} crashes={cluster.crashes} faults={dict(FAULT_COUNTS)}"

if __name__ == "__main__":
    run_script(check_product)
