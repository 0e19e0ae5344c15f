"""Checks the history of session_load.py against the final state, the pages of the record and restored copies."""
import bisect
import collections
import copy
import itertools

from history_checker import find_cycle

INFINITY = float("inf")


class Findings(collections.Counter):
    is_quiet = False

    def add_finding(self, kind, detail):
        self[kind] += 1
        if self[kind] <= 2 and not self.is_quiet:
            print(f"VIOLATION {kind}: {str(detail)[:1200]}")


def get_verdict(attempt):
    """Returns True for a commit, False for an abort, and None if the attempt proves neither."""
    kind, _, _, status, value = attempt
    if kind == "outcome":
        return value == "committed" if status == "ok" else None
    return {"ok": True, "ResultExpiredError": True, "AbortedError": False}.get(status)


def get_end_time(operation):
    return min((attempt[2] for attempt in operation["attempts"] if get_verdict(attempt) is not None), default=INFINITY)


def get_start_time(operation):
    return min(attempt[1] for attempt in operation["attempts"])


def add_selected_items(operations, state):
    """Appends to `written` the account that the serial of a committed call selects. The trace of an aborted call then is not checked for it."""
    for index, account in enumerate(state):
        for serial, tag in account["log"]:
            if operations[tag].get("selects_item") and operations[tag]["written"][0] == index:
                operations[tag]["written"].append(len(state) - 48 + serial % 48)


def check_state(operations, state, findings):
    """Checks atomicity and messages. Returns the serial of each present tag in each account."""
    serials, received = collections.defaultdict(dict), collections.Counter()
    for index, account in enumerate(state):
        marks = [(tag, amount) for tag, amount in account["marks"] if tag]
        if [serial for serial, _ in account["log"]] != list(range(1, account["serial"] + 1)) or sum(amount for _, amount in marks) != account["total"]:
            findings.add_finding("fields differ from entries", index)
        if account["versions"] != list(range(1, len(account["versions"]) + 1)) or account["versions"] != state[0]["versions"]:
            findings.add_finding("migrations", (index, account["versions"], state[0]["versions"]))
        for serial, tag in account["log"] + [(0, tag) for tag, _ in marks]:
            if index in serials[tag]:
                findings.add_finding("executed twice", operations[tag])
            serials[tag][index] = serial
    for index, account in enumerate(state):
        last_serials = {}
        for _, tag in account["inbox"]:
            received[tag] += 1
            root = operations[tag]["root"]
            if tag not in serials or serials[tag].get(root, 0) <= last_serials.get(root, 0):
                findings.add_finding("message without sender or out of order", operations[tag])
            last_serials[root] = serials.get(tag, {}).get(root, 0)
    for tag, indexes in serials.items():
        if set(indexes) != set(operations[tag].get("written") or operations[tag].get("marked") or ()):
            findings.add_finding("partial transaction", (operations[tag], indexes))
        if received[tag] != (operations[tag].get("receiver") is not None):
            findings.add_finding("message count", (operations[tag], received[tag]))
    return serials


def check_history(operations, state, findings):
    serials = check_state(operations, state, findings)
    stored_traces = {tag: trace for account in state for tag, trace in account["traces"]}
    edges, starts, ends = collections.defaultdict(dict), {}, {}
    get_node = str
    for account in state:
        for (_, first), (_, second) in itertools.pairwise(account["log"]):
            edges[get_node(first)][get_node(second)] = "write-write"

    def add_read(tag, index, serial):
        log = state[index]["log"]
        if serial > len(log):
            return findings.add_finding("read of a lost write", (operations[tag], index, serial))
        if serial:
            edges[get_node(log[serial - 1][1])][get_node(tag)] = ("write-read", index)
        if serial < len(log):
            edges[get_node(tag)][get_node(log[serial][1])] = ("read-write", index)

    group_writes, group_reads = collections.defaultdict(list), []
    for tag, operation in operations.items():
        attempts = operation["attempts"]
        for _, _, _, status, value in attempts:
            if status not in ("ok", "ResultExpiredError") and value[0] not in ("timeout", "overloaded", "timeline_unavailable", "cancelled", "error_expired") and not isinstance(value[1], list):
                findings.add_finding(f"unexpected error {status} {value[0]}", operation)
        if attempts[0][0] == "query":
            _, start_time, end_time, status, value = attempts[0]
            if status == "ok" and "queried" in operation:
                starts[tag], ends[tag] = start_time, end_time
                for index, serial in zip(operation["queried"], value):
                    add_read(tag, index, serial)
            elif status == "ok":
                group_reads.append((operation, value[0][0]))
                if len({mark for mark, _ in value}) > 1 or sum(total for _, total in value) or value[0][0] and value[0][0] not in serials:
                    findings.add_finding("query saw part of a transaction", operation)
            continue
        verdicts = {get_verdict(attempt) for attempt in attempts} - {None}
        has_writes = bool(operation.get("written") or operation.get("marked"))
        if len(verdicts) > 1:
            findings.add_finding("outcome changed", operation)
        elif has_writes and verdicts and verdicts != {tag in serials}:
            findings.add_finding("lost commit" if True in verdicts else "aborted call committed", operation)
        elif not verdicts and (tag in serials or attempts[-1][3] != "RefusedError"):
            findings.add_finding("refused call committed" if attempts[-1][3] == "RefusedError" else "no outcome after 90 s", operation)
        trace, is_void = stored_traces.get(tag), not operation.get("ending", "").startswith("trace")
        for kind, _, _, status, value in attempts:
            is_expired = status == "ResultExpiredError" or status == "AbortedError" and value[0] == "error_expired"
            if is_expired and (operation["id_kind"] != "numbered" or kind == "call"):
                findings.add_finding("result expired early", operation)
            if kind != "outcome" and status == "ok":
                if (value is None) != is_void or value and trace and value != trace:
                    findings.add_finding("wrong result", operation)
                trace = value or trace
            elif status == "AbortedError" and isinstance(value[1], list):
                if trace and trace != value[1]:
                    findings.add_finding("wrong result", operation)
                trace = value[1]
        if tag in serials or trace:
            starts[tag], ends[tag] = get_start_time(operation), get_end_time(operation)
        if "marked" in operation and tag in serials:
            group_writes[operation["marked"][0]].append((ends[tag], starts[tag]))
        for index, serial in zip(operation["written"] + operation["read"], trace) if trace else ():
            if index in operation["read"] or tag not in serials:
                add_read(tag, index, serial - (index in operation["written"]))
            elif serials[tag].get(index) != serial:
                findings.add_finding("wrong result", (operation, serials[tag]))
        if tag in serials and operation.get("ending", "").endswith("IfEven") and tag % 2 and serials[tag].get(operation["written"][0], 0) % 2:
            findings.add_finding("call committed although it throws", operation)

    latest_starts = {}
    for group, writes in group_writes.items():
        writes.sort()
        latest_starts[group] = [-INFINITY, *itertools.accumulate((start_time for _, start_time in writes), max)]
    for operation, mark in group_reads:
        group = operation["read_group"][0]
        if group in latest_starts and latest_starts[group][bisect.bisect_left(group_writes[group], (get_start_time(operation),))] > ends.get(mark, 0):
            findings.add_finding("stale query", (operation, operations.get(mark)))
    completed = sorted((end_time, tag) for tag, end_time in ends.items())
    for index, (_, tag) in enumerate(completed):
        edges[get_node(tag)][index] = edges[index][index + 1] = "real time"
    for tag, start_time in starts.items():
        if index := bisect.bisect_left(completed, (start_time,)):
            edges[index - 1][get_node(tag)] = "real time"
    if cycle := find_cycle(dict(edges)):
        findings.add_finding("dependency cycle", cycle)
        for node, _ in cycle[:5] if not findings.is_quiet else ():
            print("   ", operations[int(node)], serials.get(int(node)))
    return serials


def check_copy(operations, state, copied_state, required_time, excluded_time, is_backup, findings):
    """The copy must have each call that was acknowledged before required_time, and none that began after excluded_time."""
    serials = check_state(operations, copied_state, findings)
    for index, (account, copied) in enumerate(zip(state, copied_state)):
        if account["log"][:len(copied["log"])] != copied["log"] or {tag for tag, _ in copied["marks"]} - {tag for tag, _ in account["marks"]}:
            findings.add_finding("copy is no prefix", index)
        for tag, trace in copied["traces"]:
            if any(serial > copied_state[other]["serial"] for other, serial in zip(operations[tag]["written"] + operations[tag]["read"], trace)):
                findings.add_finding("copy lacks a write that was read", operations[tag])
    last_start_time = max((get_start_time(operations[tag]) for tag in serials), default=0)
    if last_start_time > excluded_time:
        findings.add_finding("copy has a later call", last_start_time - excluded_time)
    required_time = max(required_time, last_start_time if is_backup else 0)
    for tag in {tag for account in state for _, tag in account["log"]} | {tag for account in state for tag, _ in account["marks"] if tag}:
        if tag not in serials and get_end_time(operations[tag]) < required_time:
            findings.add_finding("copy lacks an acknowledged call", (operations[tag], required_time))
    return serials


def check_pages(operations, state, pages, findings):
    """Returns the transaction of each tag that the follower got. The client of release 0.5.0 has no `complete_until`, and gets single turns."""
    transactions, complete_until = {}, ""
    last_indexes, last_serials, totals = collections.Counter(), collections.Counter(), collections.Counter()
    logs = {(serial, tag) for account in state for serial, tag in account["log"]}
    stored_traces = {tag: trace for account in state for tag, trace in account["traces"]}
    for page in pages:
        if "error" in page:
            if page["error"][0] not in ("timeline_unavailable", "overloaded", "timeout"):
                findings.add_finding("follower error", page)
            continue
        parts = collections.defaultdict(list)
        for turn in page["turns"]:
            timeline, index, transaction, _, error, _, method, tag, writes, additions = turn
            parts[transaction].append(turn)
            if index != last_indexes[timeline] + 1:
                findings.add_finding("turn is repeated, omitted or out of order", (turn, last_indexes[timeline]))
            last_indexes[timeline] = index
            for object_id, delta, total in additions:
                if delta is not None and totals[object_id] + delta != total:
                    findings.add_finding("total of a counter differs from the order of the pages", (turn, totals[object_id]))
                totals[object_id] = total
            for object_id, serial, value in writes:
                if serial != last_serials[object_id] + 1 or (serial, value) not in logs:
                    findings.add_finding("record omits, reorders or invents a write", (turn, last_serials[object_id]))
                last_serials[object_id] = serial
            if method in ("runCall", "markGroup") and not error and isinstance(tag, int):
                if transactions.setdefault(tag, transaction) != transaction or False in map(get_verdict, operations[tag]["attempts"]):
                    findings.add_finding("record has a second or aborted call", (turn, operations[tag]))
        for turns in parts.values() if "complete_until" in page else ():
            _, _, _, time, error, participants, method, tag, _, _ = next((turn for turn in turns if turn[5]), turns[0])
            if sorted(turn[0] for turn in turns) != sorted(participants or ()):
                findings.add_finding("page has part of a transaction", turns)
            if time < complete_until:
                findings.add_finding("transaction before complete_until", (complete_until, turns))
            if method == "receiveTag" and tag not in transactions:
                findings.add_finding("message precedes its sender", turns)
            if method == "runCall" and not error and (operation := operations.get(tag)):
                trace = stored_traces.get(tag) or next((attempt[4] for attempt in operation["attempts"] if attempt[3] == "ok" and isinstance(attempt[4], list)), ())
                for index, serial in zip(operation["read"], trace[len(operation["written"]):]):
                    if serial and state[index]["log"][serial - 1][1] not in transactions:
                        findings.add_finding("transaction precedes a write that it has read", (turns, operation, index, serial))
        complete_until = max(complete_until, page.get("complete_until") or "")
    return transactions


def check_followed_writes(accounts, pages, has_whole_transactions, findings):
    """The pages must have each write of `accounts` once, and in the order of its account."""
    followed, page_indexes = collections.defaultdict(list), {}
    for page_index, page in enumerate(pages):
        if "error" in page and page["error"][0] not in ("timeline_unavailable", "overloaded", "timeout"):
            findings.add_finding("follower error", page)
        for turn in page.get("turns", ()):
            if page_indexes.setdefault(turn[2], page_index) != page_index and has_whole_transactions:
                findings.add_finding("page has part of a transaction", turn)
            for object_id, serial, tag in turn[8]:
                followed[object_id].append([serial, tag])
    if sorted(followed.values()) != sorted(account["log"] for account in accounts if account["log"]):
        findings.add_finding("record omits, reorders or invents a write", (sum(map(len, followed.values())), sum(account["serial"] for account in accounts)))


def list_missed_corruptions(operations, state, pages):
    """Corrupts the history in several ways, and returns the names of those that no check notices."""
    find_operation = lambda predicate: copy.deepcopy(next(operation for operation in operations.values() if len(operation["attempts"]) == 1 and predicate(operation, operation["attempts"][0])))
    stale = find_operation(lambda operation, attempt: "queried" in operation and attempt[3] == "ok" and attempt[4][0] > 40)
    stale["attempts"][0][4][0] = 1
    torn = find_operation(lambda operation, attempt: "read_group" in operation and attempt[3] == "ok")
    torn["attempts"][0][4][0][1] += 1
    lost = find_operation(lambda operation, attempt: operation.get("written") and attempt[3] == "AbortedError")
    lost["attempts"][0][3:] = "ok", None
    void = find_operation(lambda operation, attempt: operation.get("ending") == "trace" and attempt[3] == "ok")
    void["attempts"][0][4] = None
    refused = find_operation(lambda operation, attempt: operation.get("written") and attempt[3] == "ok")
    refused["attempts"][0][3:] = "RefusedError", ["overloaded", ""]
    findings = Findings()
    findings.is_quiet = True
    check_history(operations | {operation["tag"]: operation for operation in (stale, torn, lost, void, refused)}, state, findings)
    pages = [page for page in pages if page.get("turns")]
    check_pages(operations, state, [page | {"turns": page["turns"][::2]} for page in pages], findings)
    check_copy(operations, state, [state[0] | {"log": state[0]["log"][:1], "serial": 1}, *state[1:]], INFINITY, INFINITY, True, findings)
    expected = ["dependency cycle", "query saw part of a transaction", "lost commit", "wrong result", "refused call committed", "partial transaction", "copy lacks an acknowledged call"]
    return [name for name in expected + ["page has part of a transaction", "record omits, reorders or invents a write"] * bool(pages) if not findings[name]]
