#!/usr/bin/env python3
"""Checks a history of history_load.py: replays each timeline's turns on a model, and searches the dependency graph for a cycle."""
import bisect
import collections
import gc
import itertools
import pickle
import sys

INFINITY = float("inf")
INITIAL_VALUES = {"flag": False, "counter": 5, "list": (0, ()), "size": 0}
freeze = lambda value: tuple(map(freeze, value)) if isinstance(value, (list, tuple)) else value


def list_scanned_keys(key, entries):
    start, end, limit, is_reverse = key
    keys = list(range(start, end))[::-1 if is_reverse else 1]
    return keys[:keys.index(entries[-1][0]) + 1] if len(entries) >= limit else keys


def list_reads(name, shard, key, result):
    """Returns the cells that a trace entry has read, with their values."""
    if name in ("readField", "updateField"):
        return [((shard, f"f{key}", None), result)]
    if name in ("readEntry", "updateEntry"):
        return [((shard, "map", key), result)]
    if name in ("scan", "pop"):
        return [((shard, "map", other), dict(result).get(other)) for other in list_scanned_keys(key, result)]
    if name == "readBulk":
        return [((shard, "bulk", None), result or None)]
    field = {"readItem": "item", "replaceItem": "item", "readFlag": "flag", "toggleFlag": "flag", "getSize": "size", "readTail": "list", "getCounter": "counter"}.get(name)
    return [((shard, field, None), result)] if field else []


def find_cycle(edges):
    """Returns a short cycle, or None."""
    degrees = collections.Counter(target for targets in edges.values() for target in targets)
    ready = [node for node in edges if not degrees[node]]
    while ready:
        for target in edges.pop(ready.pop(), ()):
            degrees[target] -= 1
            if not degrees[target]:
                ready.append(target)
    if not edges:
        return None
    predecessors, node, seen = {target: source for source, targets in edges.items() for target in targets}, next(iter(edges)), set()
    while node not in seen:
        seen.add(node)
        node = predecessors[node]
    parents, queue = {}, collections.deque([node])
    while node not in parents:
        for target in edges.get(source := queue.popleft(), ()):
            if target not in parents:
                parents[target] = source
                queue.append(target)
    cycle, current = [], node
    while not cycle or current != node:
        cycle.append((parents[current], edges[parents[current]][current]))
        current = parents[current]
    return [step for step in reversed(cycle) if not isinstance(step[0], int)]


def check_history(history):
    counts, origin = collections.Counter(), history["start"]
    operations = {operation["tag"]: operation for operation in history["operations"]}
    get_timeline = lambda shard: history["timelines"][shard // 2]

    def report(kind, detail):
        counts[kind] += 1
        if counts[kind] <= 2 and len(counts) <= 5:
            print(f"VIOLATION {kind}: {str(detail)[:1800]}")

    def describe(tag):
        operation = operations.get(tag)
        return tag if not operation else f"{tag} root={operation['root']} {operation['steps']} " + str(
            [(a[0], a[1], round(a[2] - origin, 4), round(a[3] - origin, 4), *a[4:]) for a in operation["attempts"]])

    for problem in history["problems"]:
        report(*problem)
    timeline_turns, roots, by_tag, parts, objects = collections.defaultdict(list), {}, {}, collections.defaultdict(list), {}
    for turn in history["turns"]:
        timeline_turns[turn["timeline"]].append(turn)
        parts[turn["transaction"]].append(turn)
        if turn["index"] != len(timeline_turns[turn["timeline"]]):
            report("R3 index", turn)
        if turn["method"] in ("createVat", "createShard") and turn.get("result"):
            objects[turn["result"]["$ref"]["object"]] = len(objects)
        if "kind" in turn:
            roots[turn["transaction"]] = turn
            if isinstance(turn["tag"], str):
                if turn["tag"] in by_tag:
                    report("H4/B4 executed twice", (describe(turn["tag"]), by_tag[turn["tag"]], turn))
                by_tag[turn["tag"]] = turn
    for transaction, turns in parts.items():
        if transaction not in roots or sorted(turn["timeline"] for turn in turns) != sorted(roots[transaction]["participants"]):
            report("B2/R2 partial transaction", turns)
        elif len({(turn["clock"], turn["timestamp"], turn["error"]) for turn in turns}) > 1:
            report("R2 turns disagree", turns)

    # Answers and outcomes.
    starts, ends, queries = {}, {}, []
    for tag, turn in by_tag.items():
        ends[tag] = min(part["seen"] for part in parts[turn["transaction"]])
    for tag, operation in operations.items():
        turn, attempts = by_tag.get(tag), operation["attempts"]
        starts[tag], codes = min(attempt[2] for attempt in attempts), set()
        for endpoint, _, start, end, timeout_ms, status, body in attempts:
            error = body.get("error") or {}
            if status not in (0, 1, 200, 409, 429, 503, 504) or status == 409 and error["code"] not in ("cancelled", "counter_out_of_bounds", "timeline_unavailable", "error_expired") and error.get("name") != "TraceError":
                report(f"G9/H12 status={status} code={error.get('code')}", describe(tag))
            if status not in (200, 409):
                continue
            if endpoint == "query":
                if result := body.get("result") or error.get("data"):
                    queries.append((tag, freeze(result[1])))
                    ends[tag] = end
                    if result[0] != tag:
                        report("G3 result of another query", describe(tag))
                continue
            is_committed = body["outcome"] == "committed" if endpoint == "outcome" else status == 200
            if is_committed != bool(turn and not turn["error"]):
                report("B1 lost commit" if is_committed else "G4/H1 aborted call committed", (describe(tag), turn))
            elif endpoint == "call" and (is_committed and body.get("result") != turn["result"] or "data" in error and error["data"] != (turn or {}).get("failure", {}).get("data")):
                # K4: a numbered id that is repeated after its acknowledgement reads `undefined`.
                if not ((body.get("result_expired") or body.get("result") == {"$undefined": True}) and operation["is_native"] and operation["id"] != tag):
                    report("H4/R1 answer differs from the record", (describe(tag), turn))
            if endpoint == "call":
                codes.add(error.get("code"))
            ends[tag] = min(end, ends.get(tag, INFINITY))
        if len(codes - {"error_expired"}) > 1:
            report("H4 answers differ", describe(tag))
        if turn and turn["error"] != "cancelled" and all(attempt[5] in (0, 429, 503) for attempt in attempts if attempt[0] == "call"):
            report(f"H2 refused call has a turn with error={turn['error']}", (describe(tag), turn))
        if operation["is_final"] and tag not in ends:
            report("G14 final read failed", describe(tag))

    # The replay. versions[cell] lists (tag, value, clock).
    edges, versions, readers, adders = collections.defaultdict(dict), {}, collections.defaultdict(list), collections.defaultdict(list)
    earlier_readers, sent_messages, senders, channels = {}, {}, {}, collections.defaultdict(list)
    get_versions = lambda cell: versions.get(cell) or versions.setdefault(cell, [(None, INITIAL_VALUES.get(cell[1]), 0)])

    def add_edge(source, target, cause):
        if source != target and source is not None:
            edges[source][target] = cause

    for timeline, turns in timeline_turns.items():
        for turn in turns:
            root = roots.get(turn["transaction"])
            if not root or not isinstance(tag := root["tag"], str) or not (result := root.get("result") or root.get("failure", {}).get("data")):
                if root and root["error"] and turn["changes"]:
                    report("R4 aborted turn has changes", turn)
                continue
            writes, reads, sends, savepoint = {}, set(), [], None
            get_value = lambda cell: writes[cell] if cell in writes else get_versions(cell)[-1][1]

            def set_entry(shard, key, value):
                writes[shard, "size", None] = get_value((shard, "size", None)) + (value is not None) - (get_value((shard, "map", key)) is not None)
                writes[shard, "map", key] = value
            for entry in result[1]:
                if entry[0] == "begin":
                    savepoint = dict(writes), list(sends)
                    continue
                if entry[0] == "rollback":
                    (writes, sends), savepoint = savepoint, None
                    continue
                if get_timeline(entry[1]) != timeline:
                    if get_timeline(entry[1]) not in root["participants"] and turn is root and list_reads(*freeze(entry)):
                        report("R2 no turn in a timeline that was read", root)
                    continue
                name, shard, key, value = freeze(entry)
                for cell, read_value in list_reads(name, shard, key, value):
                    if cell not in writes or cell[1] == "size":
                        reads.add(cell)
                    if get_value(cell) != read_value:
                        report(f"G2 wrong read of {cell[1]} error={root['error']}", (cell, "expected", get_value(cell), "got", read_value, turn["index"], describe(tag), root))
                counter = (shard, "counter", None)
                if name in ("updateField", "writeField"):
                    writes[shard, f"f{key}", None] = ((value or (0,))[0] + (name == "updateField"), tag)
                elif name in ("updateEntry", "writeEntry"):
                    set_entry(shard, key, ((value or (0,))[0] + (name == "updateEntry"), tag))
                elif name in ("deleteEntry", "pop"):
                    for other in [key] if name == "deleteEntry" else dict(value):
                        set_entry(shard, other, None)
                elif name in ("toggleFlag", "writeFlag"):
                    writes[shard, "flag", None] = key if name == "writeFlag" else not value
                elif name == "append":
                    length, tail = get_value((shard, "list", None))
                    writes[shard, "list", None] = (length + 1, (*tail, tag)[-2:])
                elif name in ("add", "failAdd"):
                    if (0 <= get_value(counter) + key <= 12) != (name == "add"):
                        report(f"A19 wrong {name} error={root['error']}", (shard, get_value(counter), key, turn["index"], describe(tag), root))
                    if name == "add":
                        writes[counter] = get_value(counter) + key
                elif name == "replaceItem":
                    writes[shard, "item", None] = (0, tag)
                elif name == "resetMap":
                    reads.add((shard, "size", None))
                    turn["is_truncated"] = True
                    for other in range(12):
                        set_entry(shard, other, None)
                elif name in ("setCounter", "resetCounter"):
                    writes[counter] = key
                    # An undone Counter.set has read nothing.
                    if savepoint is None and not root["error"] or name == "resetCounter":
                        reads.add(counter)
                elif name == "writeBulk":
                    writes[shard, "bulk", None] = (tag,)
                elif name == "send":
                    sends.append((*key, shard))
            if root["error"]:
                writes, sends = {}, []
            for target, delay_ms, message_tag, shard in sends:
                senders[message_tag] = shard
                sent_messages[message_tag] = (tag, delay_ms)
                add_edge(tag, message_tag, "send")
                if not delay_ms:
                    channels[timeline, get_timeline(target)].append(message_tag)
                    channels[timeline, get_timeline(target), shard].append(message_tag)
            recorded = {(objects[change[0]], change[1], change[2]): freeze(change[3]) for change in turn["changes"] if change[1] not in ("list", "")}
            if not turn.get("is_truncated"):
                for cell in recorded.keys() | {cell for cell in writes if cell[1] not in ("list", "size", "bulk", "item")}:
                    if recorded.get(cell, get_versions(cell)[-1][1]) != get_value(cell):
                        report(f"R1 wrong change of {cell[1]}", (cell, get_value(cell), turn, root))
            for cell in reads:
                for writer in adders[cell] if cell[1] in ("size", "counter") else [get_versions(cell)[-1][0]]:
                    add_edge(writer, tag, ("wr", cell))
                readers[cell].append(tag)
            for cell, value in writes.items():
                if value == get_versions(cell)[-1][1]:
                    continue
                if cell[1] in ("size", "counter"):
                    if readers[cell]:
                        earlier_readers[cell], adders[cell] = readers.pop(cell), []
                    adders[cell].append(tag)
                    predecessors = earlier_readers.get(cell, [])
                else:
                    predecessors = readers.pop(cell, []) + [versions[cell][-1][0]]
                for predecessor in predecessors:
                    add_edge(predecessor, tag, ("rw/ww", cell))
                versions[cell].append((tag, value, int(turn["clock"])))

    # Messages and timers.
    for tag, (sender, delay_ms) in sent_messages.items():
        if tag not in by_tag:
            report("B4/A17 lost message", (tag, delay_ms, describe(sender)))
        elif delay_ms and (result := by_tag[tag].get("result")) and result[2] < 0 and not history["options"].get("skew"):
            report("A17 early timer", by_tag[tag])
    for tag in by_tag:
        if tag[0] == "m" and tag not in sent_messages:
            report("A16 message of no committed transaction", by_tag[tag])
    for channel, tags in channels.items():
        for first, second in itertools.pairwise(tag for tag in tags if tag in by_tag):
            if by_tag[first]["index"] > by_tag[second]["index"]:
                report("B4 message order of " + ("one object" if senders[first] == senders[second] else "two objects"), (channel, first, second, sent_messages[first], sent_messages[second]))

    # Queries.
    bounds = {}
    for tag, trace in queries:
        reads, intervals = {}, [(0, INFINITY)]
        for entry in trace:
            for cell, value in list_reads(*entry):
                if reads.setdefault(cell, value) != value:
                    report("G3 non-repeatable read", describe(tag))
        totals = [value for cell, value in reads.items() if cell[1] == "counter" and cell[0] % 2]
        if len(totals) == len(history["timelines"]) and sum(totals) != 5 * len(totals):
            report("B2 sum of counters", describe(tag))
        for cell, value in reads.items():
            cell_versions = get_versions(cell)
            if cell not in bounds:
                bounds[cell] = (list(itertools.accumulate((ends.get(version[0], 0) for version in reversed(cell_versions)), min))[::-1],
                                list(itertools.accumulate((starts.get(version[0], 0) for version in cell_versions), max)))
            low, high = bisect.bisect_left(bounds[cell][0], starts[tag]) - 1, bisect.bisect_right(bounds[cell][1], ends[tag])
            if cell[1] in ("size", "counter"):
                entries = [reads.get((cell[0], "map", key), 0) for key in range(12)]
                if cell[1] == "size" and 0 not in entries and value != sum(entry is not None for entry in entries):
                    report("G3 size differs from scan", describe(tag))
                first = max(0, low - 40)
                sums = {cell_versions[first][1]}
                for previous, version in itertools.pairwise(cell_versions[first:high + 40]):
                    if starts.get(version[0], 0) < ends[tag]:
                        sums = {total + version[1] - previous[1] for total in sums} | (set() if ends[version[0]] < starts[tag] else sums)
                if value not in sums:
                    report(f"G3 wrong {cell[1]}", (cell, value, sums, describe(tag)))
                continue
            candidates = [index for index in range(low, high) if cell_versions[index][1] == value]
            if not candidates:
                report("G3 stale or unknown read", (cell, value, cell_versions[max(0, low - 1):high][:4], describe(tag), describe(cell_versions[low][0])))
                continue
            add_edge(cell_versions[candidates[0]][0], tag, ("wr", cell))
            if candidates[-1] + 1 < len(cell_versions):
                add_edge(tag, cell_versions[candidates[-1] + 1][0], ("rw", cell))
            spans = [(cell_versions[index][2], cell_versions[index + 1][2] if index + 1 < len(cell_versions) else INFINITY) for index in candidates]
            intervals = [(max(a, c), min(b, d)) for a, b in intervals for c, d in spans if max(a, c) < min(b, d)]
        if not intervals:
            report("G3 no timestamp has all reads", describe(tag))
    completed = sorted((end, tag) for tag, end in ends.items())
    for index, (_, tag) in enumerate(completed):
        edges[tag][index] = edges[index][index + 1] = "real time"
    for tag, start in starts.items():
        if index := bisect.bisect_left(completed, (start, "")):
            edges[index - 1][tag] = "real time"
    if history["options"].get("skew"):
        if cycle := find_cycle({source: dict(targets) for source, targets in edges.items() if not isinstance(source, int)}):
            report("G2 cycle without real time", cycle)
        for tag, _ in queries:
            edges[tag] = {target: cause for target, cause in edges[tag].items() if cause == "real time"}
    if cycle := find_cycle(dict(edges)):
        report("G2/G3 cycle", cycle)
        for tag, _ in cycle[:6]:
            print("   ", describe(tag)[:900], {name: by_tag.get(tag, {}).get(name) for name in ("clock", "transaction", "participants")})
    statuses = collections.Counter((attempt[0], attempt[5]) for operation in operations.values() for attempt in operation["attempts"])
    print(f"operations={len(operations)} commits={sum(not turn['error'] for turn in by_tag.values())} queries={len(queries)} messages={len(sent_messages)} "
          f"faults={len(history['episodes'])}", " ".join(f"{name}/{status}={count}" for (name, status), count in sorted(statuses.items())))
    check_availability(history, report, describe)
    return counts


def check_availability(history, report, describe):
    """In the mode "steady", checks the requests that start 3 s into a fault and use only connected nodes and timelines with a majority."""
    attempts = sorted(((attempt, operation) for operation in history["operations"] for attempt in operation["attempts"][:1] if attempt[4] >= 1000), key=lambda pair: pair[0][2])
    is_served = lambda attempt: attempt[5] in (200, 409) and (attempt[6].get("error") or {}).get("code") != "timeline_unavailable" and attempt[3] - attempt[2] < 2
    buckets = collections.defaultdict(list)
    for attempt, _ in attempts:
        buckets[int(attempt[2] - history["start"])].append(is_served(attempt))
    print("served tenths per second:", "".join("#" if all(values) else str(10 * sum(values) // len(values)) for _, values in sorted(buckets.items())))
    last_end = max((episode["end"] for episode in history["episodes"]), default=history["start"])
    late = [is_served(attempt) for attempt, _ in attempts if attempt[2] > last_end + 5]
    if late and sum(late) < 0.9 * len(late):
        report("G14 no recovery 5 s after the faults", f"served={sum(late)} of {len(late)}")
    for episode in history["episodes"] if history["options"]["mode"] == "steady" else []:
        nodes = set(range(1, history["options"]["nodes"] + 1)) - set(episode["down"])
        pairs = set() if episode["kind"] in ("loss", "udp") else set(episode["pairs"])
        peers = {a: {b for b in nodes if (a, b) not in pairs and (b, a) not in pairs} for a in nodes}
        component = max((set().union(*(peers[b] for b in peers[a])) for a in nodes), key=len, default=set())
        lost = {location["timeline"] for location in episode["locations"] if not any(
            2 * len(peers[node] & set(location["replicas"])) > len(location["replicas"]) for node in component & set(location["replicas"]))}
        selected = [(attempt, operation) for attempt, operation in attempts if episode["start"] + 3 < attempt[2] < episode["end"] - 2.1 and attempt[1] in component | {254}]
        healthy = [pair for pair in selected if not lost & {history["timelines"][shard // 2] for shard in pair[1]["shards"]}]
        failed = [pair for pair in healthy if not is_served(pair[0])]
        unrefused = [pair for pair in selected if history["timelines"][pair[1]["root"] // 2] in lost and pair[0][0] != "outcome" and pair[0][3] - pair[0][2] > 2.5]
        print(f"  t={episode['start'] - history['start']:.1f} {episode['kind']} {episode['match']} node={episode['node']} outside={sorted(set(range(1, history['options']['nodes'] + 1)) - component)} "
              f"lost={sorted(lost)} hot={history['timelines'][:history['options']['hot_count']]} failed={len(failed)}/{len(healthy)} unrefused={len(unrefused)}",
              collections.Counter((pair[0][5], (pair[0][6].get("error") or {}).get("message", "")[:36]) for pair in failed).most_common(4), sorted(pairs) if failed and len(pairs) < 5 else "")
        if failed:
            print("     last:", describe(failed[-1][1]["tag"])[:500])
            report(f"B6 availability under {episode['kind']}", f"failed={len(failed)}")


if __name__ == "__main__":
    gc.disable()
    with open(sys.argv[1], "rb") as file:
        sys.exit(bool(check_history(pickle.load(file))))
