#!/usr/bin/env python3
"""summarize.py FILE...: medians by variant, from the output of collect.py and the generators' standard error."""
import collections, json, statistics, sys
slots, trips = collections.defaultdict(collections.Counter), collections.defaultdict(collections.Counter)
for line in (line for path in sys.argv[1:] for line in open(path, errors="replace")):
    if line.startswith('{"slot"'):
        sample = json.loads(line)
        slots[sample["variant"], sample["slot"]].update(sample["change"])
    elif "client_round_trip " in line and "slot=" in line:
        words = line[line.index("client_round_trip "):].split()
        trips[int(words[-1][5:])].update(ms=int(words[1]) / 1e3, count=int(words[2]))
def build_row(slot, x):
    requests, seconds = x["server_client_requests_total"], x["node_seconds"]
    row = {"requests/s/node": requests / seconds, "client_round_trip": trips[slot]["ms"] / max(1, trips[slot]["count"])}
    for path in ["single_timeline", "cross_timeline", "hot_object", "query"]:
        add = lambda prefix: sum(value for name, value in x.items() if name.startswith(prefix) and f'path="{path}"' in name)
        row[path] = add("method_phase_s") / max(1, add("method_calls_t")) * 1e3
    for name in "cpu protocol_thread_cpu shard_paused shard_run_queue network_thread_cpu network_thread_paused network_thread_run_queue".split():
        row[name + " cores"] = x[f"server_{name}_seconds_total"] / seconds
    for name in "socket_writes udp_data_packets log_syncs shard_iterations shard_flushes loop_iterations".split():
        row[name + " k/s"] = x[f"server_{name}_total"] / seconds / 1e3
    for name in sorted(name for name in x if name.startswith("stage_seconds")):
        row[name.split('"')[1]] = x[name] / max(1, x[name.replace("seconds", "items")]) * 1e3
    return row
rows, peak = collections.defaultdict(list), statistics.median_high(sorted(x["server_client_requests_total"] for x in slots.values())[len(slots) // 2:])
for (variant, slot), x in sorted(slots.items()):
    if x["server_client_requests_total"] > 0.7 * peak:
        rows[variant].append(build_row(slot, x))
for index, variant in enumerate(rows):
    print(index, variant, "slots:", len(rows[variant]))
for name in next(iter(rows.values()))[0]:
    print(f"{name:32}" + "".join(f"{statistics.median(row.get(name, 0) for row in samples):9.2f}" for samples in rows.values()))
