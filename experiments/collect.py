#!/usr/bin/env python3
"""collect.py METRICS_URL SECONDS: prints the change of a node's metrics in each slot of VATLINE_VARIANTS, as JSON lines."""
import json, os, ssl, sys, time, urllib.request
url, end, variants = sys.argv[1], time.time() + float(sys.argv[2]), os.environ["VATLINE_VARIANTS"].split(";")
def read_metrics(at):
    time.sleep(max(0, at - time.time()))
    lines = urllib.request.urlopen(url, context=ssl._create_unverified_context()).read().decode().splitlines()
    pairs = (line[8:].rsplit(" ", 1) for line in lines if line.startswith(("vatline_server_", "vatline_stage_", "vatline_method_")))
    return {name: float(value) for name, value in pairs} | {"node_seconds": time.time()}
while time.time() < end:
    slot, count = int(time.time() / 2.5) + 1, len(variants)
    order = sorted(range(count), key=lambda index: (slot // count * 64 + index) ** 2 * 0x9E3779B97F4A7C15 % 2**64)
    try:
        first, last = read_metrics(slot * 2.5 + 0.7), read_metrics(slot * 2.5 + 2.3)
    except OSError:
        continue
    change = {name: value - first.get(name, 0) for name, value in last.items()}
    print(json.dumps({"slot": slot, "variant": variants[order[slot % count]], "change": change}), flush=True)
