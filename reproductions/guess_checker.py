#!/usr/bin/env python3
"""Checks a history of guess_load.py: executes each request again on the registers that it reports, and searches the dependency graph for a cycle.

As a script, it checks a saved history, and then requires a violation from each of several corruptions of it.
"""
import collections
import graphlib
import itertools
import pickle
import sys
from dataclasses import dataclass, field

INITIAL_VALUE = 50


@dataclass
class Effects:
    """reads and writes map (account, register) to (sequence, value). additions and messages have the index of a wallet or a mailbox."""
    reads: dict = field(default_factory=dict)
    writes: dict = field(default_factory=dict)
    additions: list = field(default_factory=list)
    messages: list = field(default_factory=list)
    receipts: list = field(default_factory=list)
    trace: list = field(default_factory=list)
    total: int = 0
    has_thrown: bool = False


def execute_steps(steps, reported_trace):
    inputs, effects = {(index, register): (sequence, value) for index, register, sequence, value in reversed(reported_trace)}, Effects()
    for name, index, amount in steps:
        operation = name.removesuffix("IfOdd")
        if name != operation and effects.total % 2 == 0:
            continue
        if operation in ("stop", "throw"):
            effects.has_thrown = operation == "throw"
            break
        if operation == "send":
            effects.messages.append((index, effects.total))
        elif operation == "create":
            effects.receipts.append(effects.total)
        elif operation in ("add", "addTotal"):
            effects.additions.append((index, amount if operation == "add" else effects.total % 30))
        else:
            cell = index, (effects.total if operation == "select" else amount) % 2
            sequence, value = effects.writes.get(cell) or effects.reads.setdefault(cell, inputs.get(cell, (-1, -1)))
            effects.trace.append([*cell, sequence, value])
            if operation == "debit" and value < amount:
                effects.has_thrown = True
                break
            if operation in ("debit", "tryDebit") and value >= amount:
                effects.writes[cell] = sequence + 1, value - amount
                effects.total += operation == "tryDebit"
            elif operation in ("update", "select") or operation == "updateLow" and value < 60:
                effects.writes[cell] = sequence + 1, (value + effects.total + amount) % 101
            effects.total += value + sequence
    return effects


def check_history(history, is_quiet=False):
    """Returns the count of violations by kind."""
    counts, requests = collections.Counter(), history["requests"]

    def report_violation(kind, *details):
        counts[kind] += 1
        if counts[kind] <= 2 and not is_quiet:
            print(f"VIOLATION {kind}: {str(details)[:1500]}")

    executed, commits, writers, values, unfunded = {}, {}, {}, {}, []
    for key, request in requests.items():
        status, body = request["answers"][0]
        error = body.get("error") or {}
        extract_verdict = lambda answer: (answer[0], answer[1].get("result"), *((answer[1].get("error") or {}).get(name) for name in ("code", "data")))
        if any(extract_verdict(answer) != extract_verdict((status, body)) for answer in request["answers"]):
            report_violation("repeated answer", key, request)
        if any((outcome == "committed") != (status == 200) for outcome in request["outcomes"]):
            report_violation("outcome", key, request)
        if status == 200 or error.get("name") == "TraceError":
            trace = body["result"][0] if status == 200 else error["data"]
            effects = executed[key] = execute_steps(request["steps"], trace)
            if (effects.trace, effects.has_thrown) != (trace, status != 200) or status == 200 and body["result"][1] != effects.total:
                report_violation("result", key, request, effects)
            if status == 200:
                commits[key] = effects
                if request.get("receipts", []) != effects.receipts:
                    report_violation("created object", key, request, effects)
                for cell, (sequence, value) in effects.writes.items():
                    if writers.setdefault((cell, effects.reads[cell][0]), key) != key:
                        report_violation("lost update", key, request, writers[cell, effects.reads[cell][0]])
                    values[cell, sequence] = value, key
        elif error.get("code") == "counter_out_of_bounds":
            unfunded.append(request)
        elif status != 409 or not (error.get("code") == "timeline_unavailable" or error.get("code") == "cancelled" and request["is_raced"]):
            report_violation("unexpected answer", key, request)

    graph, get_version = collections.defaultdict(set), lambda cell, sequence: values.get((cell, sequence), (None, None)) if sequence else (INITIAL_VALUE, None)
    for key, effects in executed.items():
        for cell, (sequence, value) in effects.reads.items():
            expected, writer = get_version(cell, sequence)
            if value != expected:
                report_violation("read of an uncommitted value", key, cell, expected, requests[key])
            graph[key].update({writer} - {None})
            if (successor := writers.get((cell, sequence), key)) != key:
                graph[successor].add(key)
    barrier = 0
    for _, is_end, key in sorted(event for key in executed for event in ((requests[key]["start"], False, key), (requests[key]["end"], True, key))):
        graph[barrier + 1 if is_end else key].update([barrier, key] if is_end else [barrier])
        barrier += is_end
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        report_violation("strict serializability", [(key, requests[key]) for key in error.args[1] if isinstance(key, str)])

    additions = collections.defaultdict(list)
    for key, effects in commits.items():
        for index, amount in effects.additions:
            additions[index].append((requests[key]["start"], requests[key]["end"], amount))
    for request in unfunded:
        compute_lowest = lambda index: INITIAL_VALUE + sum(amount for start, end, amount in additions[index] if end < request["start"] or amount < 0 and start < request["end"])
        if all(compute_lowest(index) + amount >= 0 for name, index, amount in request["steps"] if name == "add"):
            report_violation("untrue counter_out_of_bounds", request)

    for state in history["states"]:
        name, sequences = state["name"], {}
        for index, registers in enumerate(state["accounts"]):
            for register, (sequence, value) in enumerate(registers):
                sequences[index, register] = sequence
                if get_version((index, register), sequence)[0] != value:
                    report_violation(f"{name}: uncommitted value", index, register, sequence, value)
        balances, expected_messages, channels = [INITIAL_VALUE] * len(state["wallets"]), collections.Counter(), collections.defaultdict(list)
        for key, effects in commits.items():
            presences = {sequences[cell] >= sequence for cell, (sequence, _) in effects.writes.items()}
            if len(presences) > 1:
                report_violation(f"{name}: partial transaction", key, requests[key])
            if False in presences and requests[key]["end"] < state["acknowledged_until"]:
                report_violation(f"{name}: lost commit", key, requests[key], state["acknowledged_until"])
            if True in presences:
                if any(sequences[cell] < sequence for cell, (sequence, _) in effects.reads.items()):
                    report_violation(f"{name}: missing dependency", key, requests[key])
                expected_messages.update((index, key, total) for index, total in effects.messages)
                for index, amount in effects.additions:
                    balances[index] += amount
        if balances != state["wallets"] or min(balances) < 0:
            report_violation(f"{name}: counters", balances, state["wallets"])
        messages = [(index, key, total) for index, entries in enumerate(state["mailboxes"]) for key, total in entries]
        if (received := collections.Counter(messages)) != expected_messages:
            report_violation(f"{name}: exactly once", "surplus", received - expected_messages, "missing", expected_messages - received)
        for index, key, _ in messages:
            for cell, (sequence, _) in commits[key].writes.items() if key in commits else []:
                channels[requests[key]["root"], index, cell].append(sequence)
        if any(later < earlier for channel in channels.values() for earlier, later in itertools.pairwise(channel)):
            report_violation(f"{name}: send order")
    return counts


def corrupt_history(history, kind):
    state, requests = history["states"][0], [request for request in history["requests"].values() if request["answers"][0][0] == 200]
    queries, calls = ([request for request in requests if request["is_query"] == is_query] for is_query in (True, False))
    if kind == "stale query":
        queries[0].update(start=queries[-1]["start"], end=queries[-1]["end"])
    elif kind == "guessed row in a result":
        next(call for call in calls if call["answers"][0][1]["result"][0])["answers"][0][1]["result"][0][0][3] += 1
    elif kind == "guessed row in a message":
        state["mailboxes"][0][0][1] += 1
    elif kind == "guessed row in a created object":
        next(call for call in calls if call.get("receipts"))["receipts"][0] += 1
    elif kind == "lost write":
        state["accounts"][0][0] = [0, INITIAL_VALUE]
    elif kind == "repeated addition":
        state["wallets"][0] += 1
    elif kind == "changed outcome":
        calls[0]["outcomes"].append("aborted")
    elif kind == "reordered messages":
        state["mailboxes"][0].reverse()
    return history


if __name__ == "__main__":
    with open(sys.argv[1], "rb") as file:
        content = file.read()
    is_correct = not check_history(pickle.loads(content))
    for kind in ("stale query", "guessed row in a result", "guessed row in a message", "guessed row in a created object", "lost write", "repeated addition",
                 "changed outcome", "reordered messages"):
        print(f"{kind}:", violations := list(check_history(corrupt_history(pickle.loads(content), kind), is_quiet=True)))
        is_correct &= bool(violations)
    sys.exit(not is_correct)
