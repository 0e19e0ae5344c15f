#!/usr/bin/env python3
"""Runs random programs on hot objects, optionally under faults, and replays the record on a model in commit order.

It checks every result and error, every query, the messages, the outcomes and the final state.
"""
import argparse, asyncio, bisect, collections, graphlib, json, random, signal, uuid
from pathlib import Path
from time import monotonic

from harness import run_script, start_cluster

parser = argparse.ArgumentParser()
for name, default in dict(seed=1, nodes=3, vats=6, workers=48, phases=6, phase_seconds=4.0, faults="", padding=300, log="info").items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
OPTIONS = parser.parse_args()
SOURCE = Path(__file__).with_suffix(".ts").read_text()
PARTS = ["serial", "fields", "counters", "map", "size", "list"]


class Abort(Exception):
    pass


class SortedMap:
    def __init__(self):
        self.keys, self.values = [], {}

    def put_value(self, key, value):
        if value is None and key in self.values:
            del self.values[key], self.keys[bisect.bisect_left(self.keys, key)]
        elif value is not None:
            if key not in self.values:
                bisect.insort(self.keys, key)
            self.values[key] = value

    def scan_entries(self, bound, limit, is_reverse):
        index = bisect.bisect_left(self.keys, bound) if bound is not None else len(self.keys) * is_reverse
        keys = self.keys[max(0, index - limit):index][::-1] if is_reverse else self.keys[index:index + limit]
        return [[key, self.values[key]] for key in keys]


def create_cell(name=None):
    return dict(name=name, serial=0, x=0, y=0, z=None, stock=10, total=0, map=SortedMap(), other=SortedMap(), list=[], child=None,
                grant=None, padding=0, is_destroyed=False)


def read_part(cell, part):
    match part:
        case "serial": return cell["serial"]
        case "fields": return [cell["x"], cell["y"], -1 if cell["z"] is None else cell["z"], cell["padding"]]
        case "counters": return [cell["stock"], cell["total"]]
        case "map": return [cell["map"].scan_entries(None, 3, False), cell["map"].scan_entries(None, 3, True)]
        case "size": return len(cell["map"].keys)
        case "list": return [len(cell["list"]), cell["list"][-2:]]
    return [cell["map"].scan_entries(None, 10**9, False), cell["other"].scan_entries(None, 10**9, False), cell["list"]]


class Execution:
    def __init__(self):
        self.undo_log, self.sends = [], []

    def write_field(self, cell, field, value):
        self.undo_log.append(lambda previous=cell[field]: cell.__setitem__(field, previous))
        cell[field] = value

    def write_entry(self, entries, key, value):
        self.undo_log.append(lambda previous=entries.values.get(key): entries.put_value(key, previous))
        entries.put_value(key, value)

    def append_item(self, items, item):
        items.append(item)
        self.undo_log.append(items.pop)

    def roll_back(self, length):
        while len(self.undo_log) > length:
            self.undo_log.pop()()

    def run_program(self, cell, state, refs, program):
        if cell["is_destroyed"]:
            raise Abort("object_destroyed", None)
        state = dict(state)

        def mix_value(value):
            state["hash"] = (state["hash"] * 31 + (-1 if value is None else value) + 1000) % 1000003

        def evaluate(operand):
            kind, base, modulus = operand
            return base + {"hash": state["hash"], "serial": state["serial"], "epoch": state["serial"] // 50, "constant": 0}[kind] % modulus

        for step in program:
            name, first, second, third = (step + [None] * 3)[:4]
            select = lambda: refs[evaluate(first) % len(refs)]
            match name:
                case "next" | "peek":
                    self.write_field(cell, "serial", cell["serial"] + (name == "next"))
                    state["serial"] = cell["serial"]
                    mix_value(cell["serial"])
                case "get": mix_value(cell[first])
                case "set" | "reset": self.write_field(cell, first, evaluate(second))
                case "unset": self.write_field(cell, "z", None)
                case "keys": mix_value(int(cell["z"] is not None))
                case "pad": self.write_field(cell, "padding", evaluate(first))
                case "add":
                    if first == "stock" and not 0 <= cell[first] + evaluate(second) <= 20:
                        raise Abort("counter_out_of_bounds", None)
                    self.write_field(cell, first, cell[first] + evaluate(second))
                case "count": mix_value(abs(cell[first]))
                case "recount": self.write_field(cell, "stock", evaluate(first))
                case "lookup": mix_value(cell["map"].values.get(evaluate(first)))
                case "insert": self.write_entry(cell["map"], evaluate(first), state["hash"])
                case "remove": self.write_entry(cell["map"], evaluate(first), None)
                case "size": mix_value(len(cell["map"].keys))
                case "scan":
                    for key, value in cell["map"].scan_entries(evaluate(first), second, third):
                        mix_value(key + value)
                case "pop":
                    for key, value in cell["map"].scan_entries(None, first, second):
                        mix_value(key + value)
                        self.write_entry(cell["map"], key, None)
                case "clear": self.write_field(cell, "map", SortedMap())
                case "swap":
                    entries = cell["map"]
                    self.write_field(cell, "map", cell["other"])
                    self.write_field(cell, "other", entries)
                case "append": self.append_item(cell["list"], state["hash"])
                case "slice":
                    for value in cell["list"][-first:]:
                        mix_value(value)
                case "call": state.update(self.run_program(select(), state, refs, second))
                case "try":
                    length = len(self.undo_log)
                    try:
                        state.update(self.run_program(select(), state, refs, second))
                    except Abort as abort:
                        self.roll_back(length)
                        mix_value(len(abort.args[0]) if abort.args[1] is None else abort.args[1])
                case "if": state.update(self.run_program(cell, state, refs, second if evaluate(first) == 0 else third))
                case "throw": raise Abort("application_error", state["hash"])
                case "send": self.append_item(self.sends, (cell["name"], select()["name"], third, describe_message(state, refs, second)))
                case "spawn": self.write_field(cell, "child", create_cell())
                case "child" if cell["child"]: state.update(self.run_program(cell["child"], state, [], first))
                case "status" if cell["child"]: mix_value(9 if cell["child"]["is_destroyed"] else 6)
                case "destroy" if cell["child"]:
                    self.run_program(cell["child"], state, [], [])
                    self.write_field(cell["child"], "is_destroyed", True)
                case "grant": self.write_field(cell, "grant", "active")
                case "revoke" if cell["grant"]: self.write_field(cell, "grant", "revoked")
                case "use" if select()["grant"]:
                    if select()["grant"] == "revoked":
                        raise Abort("reference_revoked", None)
                    state.update(self.run_program(select(), state, [], second))
        return state


def describe_message(state, refs, program):
    return json.dumps([state["hash"], state["serial"], [cell["name"] for cell in refs], program])


def generate_template(generator):
    """Returns a program. Indexes 0 and 1 are the hot objects, and "random" operands become constants in each call."""
    choose = generator.choice
    steering = choose([["random"], ["random", "serial", "epoch"], ["random", "hash", "serial", "epoch"]])
    operand = lambda base, modulus: [choose(steering), base, modulus]
    key = lambda: choose([operand(0, 12), operand(0, 200), ["serial", 0, 10**9], ["serial", -3, 10**9]])
    groups = [
        [lambda: ["get", choose("xyz")], lambda: ["set", choose("xyz"), operand(0, 3)], lambda: ["unset"], lambda: ["keys"],
         lambda: ["pad", operand(OPTIONS.padding // 2, OPTIONS.padding // 2)], lambda: ["next"], lambda: ["peek"]],
        [lambda: ["add", "stock", operand(-3, 7)]] * 3 + [lambda: ["add", "stock", ["constant", choose([-1, 1]), 1]]] * 2 +
        [lambda: ["add", "total", operand(-2, 9)], lambda: ["count", choose(["stock", "total"])],
         lambda: ["reset", choose(["stock", "total"]), operand(0, 21)], lambda: ["recount", operand(0, 21)]],
        [lambda: ["lookup", key()], lambda: ["insert", key()], lambda: ["insert", key()], lambda: ["remove", key()], lambda: ["size"],
         lambda: ["scan", key(), choose([1, 3, 10]), choose([False, True])], lambda: ["pop", choose([1, 2]), choose([False, True])],
         lambda: ["if", operand(0, 20), [[choose(["clear", "swap"])]], []]],
        [lambda: ["append"], lambda: ["slice", choose([1, 3])]],
    ]
    groups = generator.sample(groups, generator.randint(1, 3))
    leaves = lambda: [choose(choose(groups))() for _ in range(generator.randint(1, 3))]
    target = lambda: choose([["constant", generator.randrange(5), 1]] * 3 + [operand(0, 5), operand(2, 2)])
    hot_call = lambda: ["call", ["constant", choose([0, 0, 1]), 1], [[choose(["next"] * 6 + ["peek"])]] + choose([[], leaves()])]

    def generate_step(depth):
        kind = generator.random()
        if depth == 0 or kind < 0.3: return choose(leaves())
        if kind < 0.55: return ["call", target(), generate_block(depth - 1)]
        if kind < 0.65: return ["try", target(), generate_block(depth - 1) + [["if", operand(0, 3), [["throw"]], []]]]
        if kind < 0.73: return ["if", operand(0, choose([2, 5, 30])), generate_block(depth - 1), choose([[], leaves()])]
        if kind < 0.76: return ["if", operand(0, choose([2, 10])), [["throw"]], []]
        if kind < 0.84:
            handler = [["tag", ["random", 0, 10**9]]] + choose([leaves(), leaves(), [hot_call()] + leaves()])
            return ["if", operand(0, 6), [["send", target(), handler, choose([0, 0, 0, 30])]], []]
        if kind < 0.92:
            spawn = choose([["spawn", target(), False]] * 4 + [["if", operand(0, 150), [["spawn", None, True]], []]])
            return choose([spawn, ["child", leaves()], ["status"], ["if", operand(0, 4), [["destroy"]], [spawn]]])
        if kind < 0.99: return choose([["grant"], ["if", operand(0, 3), [["revoke"]], [["grant"]]], ["use", target(), leaves()]])
        return ["if", operand(0, 100), [["burn", 1_000_000]], []]

    generate_block = lambda depth: [generate_step(depth) for _ in range(generator.randint(1, 3))]
    program = generate_block(2) + [["call", ["constant", choose([1, 2]), 1], generate_block(1)]]
    if generator.random() < 0.8:
        program.insert(choose([0, 0, 0, len(program)]), hot_call())
    return program


def instantiate_template(node):
    if not isinstance(node, list):
        return node
    return ["constant", node[1] + random.randrange(node[2]), 1] if node[:1] == ["random"] else [instantiate_template(item) for item in node]


async def inject_faults(cluster, cells, phase, generator):
    version, node_ids = 1, list(cluster.processes)
    while not phase["is_over"]:
        await asyncio.sleep(generator.uniform(0.3, 1.5))
        fault = generator.choice(OPTIONS.faults.split(","))
        location = await cluster.locate_object(cells[generator.choice(phase["hot"] + phase["hot"][:1])])
        victims = {"one": [generator.choice(node_ids)], "majority": generator.sample(location["replicas"], len(location["replicas"]) // 2 + 1), "all": node_ids,
                   "two": generator.sample(node_ids, 2), "leader": [location["leader"]]}.get(fault.partition("-")[2])
        phase["faults"][fault] += 1
        if fault.startswith("kill"):
            cluster.stop_nodes(victims)
            await asyncio.sleep(generator.choice([0, 0.5, 3]))
            [cluster.start_node(node_id) for node_id in victims]
            await cluster.wait_until_healthy(20)
        elif fault.startswith("pause"):
            [cluster.pause_node(node_id) for node_id in victims]
            await asyncio.sleep(generator.choice([0.3, 0.7, 1.2, 2, 4, 6]))
            [cluster.resume_node(node_id) for node_id in victims]
        elif fault.startswith("cut"):
            outgoing = [(victim, other) for victim in victims for other in node_ids if other not in victims]
            incoming = [pair[::-1] for pair in outgoing]
            cluster.set_drop_rules([(generator.choice([outgoing + incoming] * 2 + [incoming, outgoing]), "")])
            await asyncio.sleep(generator.choice([0.3, 0.7, 1.2, 2, 4]))
            cluster.set_drop_rules([])
        elif fault.startswith("stop"):
            await asyncio.to_thread(cluster.stop_nodes, victims, signal.SIGTERM)
            [cluster.start_node(node_id) for node_id in victims]
            await cluster.wait_until_healthy(20)
        elif fault == "move":
            await cluster.run_command("timeline", "move", location["timeline"], "--to", ",".join(map(str, generator.sample(node_ids, 3))),
                                      requires_success=False, timeout=20)
        elif fault == "deploy":
            version += 1
            root = cluster.root
            await cluster.deploy_source(SOURCE.replace("VERSION = 1", f"VERSION = {version}").replace("nextMigrations = { 1", f"migrations = {{ {version}"), requires_success=False)
            cluster.root = root


async def read_record(cluster):
    turns, request, empty_count = [], {"limit": 10000, "wait_ms": 700}, 0
    while empty_count < 2:
        reply = await cluster.post_request("record", request)
        assert reply.status in (200, 503), str(reply)
        if reply.status == 200:
            request["cursor"], empty_count = reply.body["cursor"], 0 if reply.body["turns"] else empty_count + 1
            turns += [turn | {"changes": [change for change in turn["changes"] if change.get("field") != "padding"]} for turn in reply.body["turns"]]
    return turns


def sort_root_turns(turns):
    """Sorts by commit time, and within one batch by the indexes of the turns."""
    groups = collections.defaultdict(list)
    [groups[int(turn["clock"])].append(turn) for turn in turns]
    for _, group in sorted(groups.items()):
        sorter, last = graphlib.TopologicalSorter(), {}
        for turn in sorted(group, key=lambda turn: turn["index"]):
            sorter.add(turn["transaction"], *last.get(turn["timeline"], []))
            last[turn["timeline"]] = [turn["transaction"]]
        roots = {turn["transaction"]: turn for turn in group if "kind" in turn}
        yield from (roots[transaction] for transaction in sorter.static_order())


def check_changes(turns, final_states):
    """Checks that the recorded changes of the fields form a chain that ends in the final state, and that aborts have none."""
    errors, values = [], {}
    for turn in sorted(turns, key=lambda turn: turn["index"]):
        # aborted_streamed_call_records_change.py covers the changes from 0 to 0.
        if turn["error"] and any((change.get("value"), change.get("previous")) != (0, 0) for change in turn["changes"]):
            errors.append(f"an aborted turn has changes: {turn | {'arguments': None}}")
        for change in turn["changes"]:
            if change["action"] == "set" and change["field"] in ("x", "y", "stock", "total", "scaledSerial"):
                key = change["object"], change["field"]
                if change.get("previous", values.get(key)) != values.get(key) and key in values:
                    errors.append(f"change={change} follows value={values[key]}")
                values[key] = change["value"]
    for (name, part), value in final_states.items():
        if part == "counters" and value != [values.get((name, "stock")), values.get((name, "total"), 0)]:
            errors.append(f"counters={value} of object={name} differ from the record")
    return errors


def check_history(turns, names, calls, queries, final_states):
    errors, model = [], {name: create_cell(name) for name in names}
    histories = {(name, part): [(-1, read_part(model[name], part))] for name in names for part in PARTS}
    pending, channels, seen, periods = collections.Counter(), collections.defaultdict(collections.deque), set(), {}
    for position, turn in enumerate(sort_root_turns(turns)):
        if turn["object"] not in model or turn["kind"] not in ("call", "message") or turn["error"] in ("cancelled", "timeline_unavailable"):
            continue
        *state, refs, program = turn["arguments"]
        refs, execution = [model[ref["$ref"]["object"]] for ref in refs], Execution()
        if turn["kind"] == "message":
            message = describe_message(state[0], refs, program)
            pending[turn["object"], message] -= 1
            if pending[turn["object"], message] < 0:
                errors.append(f"unsent or repeated message={message}")
            queues = [queue for (_, destination), queue in channels.items() if destination == turn["object"] and message in queue]
            if queues:
                queue = min(queues, key=lambda queue: queue.index(message))
                if queue[0] != message:
                    errors.append(f"message={message} overtook {queue.index(message)} of its sender")
                queue.remove(message)
        try:
            expected = None, execution.run_program(model[turn["object"]], (state or [dict(hash=1, serial=0)])[0], refs, program)
        except Abort as abort:
            execution.roll_back(0)
            expected = abort.args
        observed = [(turn["error"], turn["failure"].get("data") if turn["error"] else turn.get("result") if not state else expected[1])]
        if not state:
            reply, *periods[position] = calls[turn["id"]]
            if turn["id"] in seen:
                errors.append(f"id={turn['id']} has two turns")
            seen.add(turn["id"])
            if reply.status in (200, 409):
                observed.append((reply.code, reply.body["error"].get("data") if reply.code else reply.result))
        if any(item != expected for item in observed):
            errors.append(f"position={position} expected={expected} observed={observed} turn={json.dumps(turn)}")
        for source, destination, delay, message in execution.sends:
            pending[destination, message] += 1
            if not delay:
                channels[source, destination].append(message)
        for cell in refs + [model[turn["object"]]]:
            for part in PARTS:
                if (value := read_part(cell, part)) != (history := histories[cell["name"], part])[-1][1]:
                    history.append((position, value))
    errors += [f"id={key} {reply} has no turn" for key, (reply, *_) in calls.items() if reply.status == 200 and key not in seen]
    errors += [f"undelivered message={key}" for key, count in pending.items() if count > 0]
    errors += [f"final state of object={name} part={part} differs" for (name, part), value in final_states.items() if value != read_part(model[name], part)]
    acknowledged = {}
    for key, history in histories.items():
        acknowledged[key] = times = [periods.get(position, (0, float("inf")))[1] for position, _ in history]
        for index in reversed(range(len(times) - 1)):
            times[index] = min(times[index], times[index + 1])
    for reads, values, start_time, end_time in queries:
        intervals = [(-1, float("inf"))]
        for key, value in zip(reads, values):
            history, matches = histories[key], []
            for index in range(max(0, bisect.bisect_left(acknowledged[key], start_time) - 1), len(history)):
                if periods.get(history[index][0], (0,))[0] > end_time:
                    break
                if history[index][1] == value:
                    matches.append((history[index][0], history[index + 1][0] if index + 1 < len(history) else float("inf")))
            intervals = [(max(a, c), min(b, d)) for a, b in intervals for c, d in matches if max(a, c) < min(b, d)]
            if not intervals:
                errors.append(f"query reads={reads} values={values} is {'inconsistent' if matches else 'stale'} at {key}")
                break
    return errors


async def check_product():
    generator = random.Random(OPTIONS.seed)
    async with start_cluster(SOURCE, OPTIONS.nodes, f'[logging]\nlevel = "{OPTIONS.log}"\n') as cluster:
        cells = [await cluster.fetch_result(cluster.root, "createCell", None) for _ in range(OPTIONS.vats)]
        cells += [await cluster.fetch_result(cluster.root, "createCell", near) for near in cells * 3]
        names = [turn["result"]["$ref"]["object"] for turn in sort_root_turns(await read_record(cluster)) if turn["method"] == "createCell"]
        assert len(names) == len(cells)
        calls, queries, errors, statuses, phase = {}, [], [], collections.Counter(), {"is_over": False, "faults": collections.Counter()}

        async def run_call():
            index = random.choices(range(len(phase["templates"])), phase["weights"])[0]
            indexes = phase["hot"] + [random.choice(phase["warm"]), random.randrange(len(cells)), random.randrange(len(cells))]
            target, request_id, start_time = cells[indexes[phase["targets"][index]]], uuid.uuid4().hex, monotonic()
            arguments = target, f"run{index}", [cells[index] for index in indexes], instantiate_template(phase["templates"][index])
            kind = random.random()

            async def send_rival():
                await asyncio.sleep(random.uniform(0, 0.02))
                if kind < 0.02:
                    return await cluster.post_request("outcome", {"ref": target["$ref"], "id": request_id, "timeout_ms": 5000})
                return await cluster.send_call(*arguments, request_id=request_id, timeout=random.choice([0.005, 5]))

            rival = asyncio.create_task(send_rival()) if kind < 0.05 else None
            reply = await cluster.send_until_final(*arguments, request_id=request_id, timeout=3, total_timeout=60)
            calls[request_id] = reply, start_time, monotonic()
            statuses[reply.code or reply.status] += 1
            phase["latencies"].append(reply.latency)
            if reply.status not in (200, 409):
                errors.append(f"no final answer: {reply}")
            elif rival and (other := await rival).status in (200, 409):
                if other.body["outcome"] != reply.body["outcome"] or (kind >= 0.02 and other.body != reply.body):
                    errors.append(f"id={request_id} has the answers {reply.body} and {other.body}")

        async def run_query():
            indexes = [random.choice(phase["hot"] * 2 + phase["warm"] + [random.randrange(len(cells))]) for _ in range(random.randint(1, 5))]
            reads, start_time = [(index, random.choice(PARTS)) for index in indexes], monotonic()
            target = cells[random.choice([indexes[0], random.randrange(len(cells))])]
            reply = await cluster.send_call(target, "readParts", [[cells[index], part] for index, part in reads], endpoint="query", timeout=3)
            statuses[f"query {reply.code or reply.status}"] += 1
            if reply.status == 200:
                queries.append(([(names[index], part) for index, part in reads], reply.result, start_time, monotonic()))
            await asyncio.sleep(0.005)

        async def run_worker(operation):
            while not phase["is_over"]:
                await operation()

        tasks, member_count = [], 0
        for number in range(OPTIONS.phases):
            count = generator.randint(1, 6)
            phase.update(hot=generator.sample(range(len(cells)), 2), warm=generator.sample(range(len(cells)), generator.choice([1, 3, 8])),
                         templates=[generate_template(generator) for _ in range(count)], weights=[generator.choice([1, 5, 25]) for _ in range(count)],
                         targets=[generator.choice([0, 1, 2, 3, 3, 3]) for _ in range(count)], latencies=[])
            if not tasks:
                tasks = [asyncio.create_task(run_worker(operation)) for operation in [run_call] * OPTIONS.workers + [run_query] * 5]
                tasks += [asyncio.create_task(inject_faults(cluster, cells, phase, random.Random(OPTIONS.seed)))] if OPTIONS.faults else []
            await asyncio.sleep(OPTIONS.phase_seconds)
            previous_count, member_count = member_count, (await cluster.sum_transaction_metrics())["batch_members_total"]
            print(f"{number}:calls={len(phase['latencies'])},streamed={member_count - previous_count},max={max(phase['latencies'], default=0):.1f}s", end=" ")
        phase["is_over"] = True
        await asyncio.gather(*tasks)
        deadline, idle_count = monotonic() + 60, 0
        while idle_count < 2 and monotonic() < deadline:
            await asyncio.sleep(0.4)
            metrics = await cluster.sum_transaction_metrics()
            remaining = {name: value for name, value in metrics.items() if value and ("undelivered" in name or name.startswith("prepared"))}
            idle_count = 0 if remaining or not await cluster.wait_until_healthy(20) else idle_count + 1
        errors += [f"remaining={remaining}"] * bool(remaining) + [f"node={node_id} has exited" for node_id in set(cluster.node_ids) - set(cluster.list_running_ids())]
        final_states = {(name, part): await cluster.fetch_result(cell, "readPart", part, endpoint="query")
                        for name, cell in zip(names, cells) for part in PARTS + ["all"]}
        turns = await read_record(cluster)
        errors += cluster.list_log_errors()[:3] if OPTIONS.log == "info" else []
    errors += check_history(turns, names, calls, queries, final_states) + check_changes(turns, final_states)
    print("\n", dict(statuses), dict(phase["faults"]), {name: value for name, value in metrics.items() if "stream" in name or "aggregated" in name})
    [print("error:", error[:1800]) for error in errors[:3]]
    return not errors, f"seed={OPTIONS.seed}: expected no violation, got {len(errors)} in {len(calls)} calls and {len(queries)} queries"


if __name__ == "__main__":
    run_script(check_product)
