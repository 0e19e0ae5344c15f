#!/usr/bin/env python3
"""One of 5 nodes is down, and a node with 16 shards restarts with its clock an hour ahead. The 3 other nodes outvote it, so no timer may fire.

The control gives each node one shard.
"""
import asyncio
from pathlib import Path

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, create, getRef, send } from "vatline";
export class Offer extends Persistent {
  isExpired = false;
  startTimer() { send(getRef<Offer>(this), { delayMs: 1_800_000 }).expire(); }
  expire() { this.isExpired = true; }
  getState() { return { isExpired: this.isExpired, timeMs: Date.now() }; }
}
export default class Root extends Persistent { createOffer() { return create(Offer, [], { newVat: true }); } }
"""
WRONG_NODE, DOWN_NODE = 1, 5


async def check_product():
    environments = {node_id: {"VATLINE_SHARDS": 1 if IS_CONTROL else 16} for node_id in range(1, 6)}
    cluster = await create_cluster(SOURCE, 5, node_environments=environments)
    offers = [await cluster.fetch_result(cluster.root, "createOffer") for _ in range(20)]
    for offer in offers:
        await cluster.fetch_result(offer, "startTimer")
    cluster.stop_nodes([DOWN_NODE])
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    environments[WRONG_NODE] |= {"LD_PRELOAD": library, "FAKETIME": "+1h", "FAKETIME_DONT_FAKE_MONOTONIC": 1}
    cluster.start_node(WRONG_NODE)
    await asyncio.sleep(8)
    locations = [await cluster.locate_object(offer) for offer in offers]
    peer_ids = {node_id for location in locations if WRONG_NODE in location["replicas"] for node_id in location["replicas"]} - {WRONG_NODE, DOWN_NODE}
    states = [await cluster.fetch_result(offer, "getState") for offer in offers]
    assert len(peer_ids) >= 2, f"node={WRONG_NODE} shares vats only with the running peer_ids={peer_ids}"
    assert any(location["leader"] == WRONG_NODE for location in locations), f"node={WRONG_NODE} leads no vat"
    fired_count, spread_ms = sum(state["isExpired"] for state in states), max(state["timeMs"] for state in states) - min(state["timeMs"] for state in states)
    return fired_count == 0, (f"expected no timer of 30 min to fire within 10 s; got fired_count={fired_count} of {len(offers)}, and Date.now() differs by {spread_ms / 1000:.0f} s between vats "
                              f"(node {WRONG_NODE} shares vats with the running nodes {sorted(peer_ids)})")

run_script(check_product)
