#!/usr/bin/env python3
"""One of 3 nodes is down, and the wall clock of another runs 8% fast, which is the default limit at which chrony slews.

No timer may fire early. In the control, all 3 nodes run.
"""
import asyncio
from pathlib import Path
from time import monotonic

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, create, getRef, send } from "vatline";
export class Offer extends Persistent {
  static queries = ["isExpired"];
  hasExpired = false;
  startTimer(delayMs: number) { send(getRef<Offer>(this), { delayMs }).expire(); }
  expire() { this.hasExpired = true; }
  isExpired() { return this.hasExpired; }
}
export default class Root extends Persistent { createOffer() { return create(Offer, [], { newVat: true }); } }
"""
WRONG_NODE, DOWN_NODE, DELAY_SECONDS = 1, 3, 40


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    offer = await cluster.fetch_result(cluster.root, "createOffer")
    await cluster.move_object(offer, [WRONG_NODE, 2, 3])
    start_time = monotonic()
    await cluster.fetch_result(offer, "startTimer", DELAY_SECONDS * 1000)
    cluster.stop_nodes([] if IS_CONTROL else [DOWN_NODE])
    # The restart only loads libfaketime. The clock is right at the start, and the monotonic clock stays right.
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    cluster.node_environments[WRONG_NODE] = {"LD_PRELOAD": library, "FAKETIME": "+0 x1.08", "FAKETIME_DONT_FAKE_MONOTONIC": 1}
    cluster.start_node(WRONG_NODE)
    await asyncio.sleep(10)
    assert (await cluster.locate_object(offer))["leader"] == WRONG_NODE, f"node={WRONG_NODE} is not the leader"
    while not await cluster.fetch_result(offer, "isExpired", endpoint="query"):
        assert monotonic() < start_time + DELAY_SECONDS + 10, "the timer has not fired"
        await asyncio.sleep(0.05)
    elapsed = monotonic() - start_time
    warning_count = sum("the wall clock differs" in line for line in cluster.list_log_lines())
    return elapsed > DELAY_SECONDS - 0.5, f"expected the timer after delay={DELAY_SECONDS} s; got it after {elapsed:.1f} s, with clock_warning_count={warning_count}"


run_script(check_product)
