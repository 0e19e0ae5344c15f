#!/usr/bin/env python3
"""A repair chooses another destination if no replica reaches its first one. --control restores the links once the repair is blocked."""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

REPAIR_TIMEOUT = 30


def cut_from_survivors(cluster, node_ids):
    cluster.set_drop_rules([([pair for voter in (4, 5) for node_id in node_ids for pair in ((voter, node_id), (node_id, voter))], "")])


async def wait_for_blocked_destination(cluster, timeline):
    deadline = monotonic() + 60
    while not (destination := dict((await cluster.get_status())["blocked_moves"]).get(timeline)):
        replicas = (await cluster.locate_object(timeline))["replicas"]
        assert 6 in replicas and monotonic() < deadline, f"the repair was not blocked: replicas={replicas}"
        await asyncio.sleep(0.5)
    return destination


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 7, '[placement]\nrepair_delay = "8s"\n') as cluster:
        await cluster.move_object(0, [1, 2, 3])
        timeline = (await cluster.locate_object(await cluster.create_account([4, 5, 6])))["timeline"]
        # The destination is not known in advance. Node 1 keeps the survivors connected to the directory.
        cut_from_survivors(cluster, [2, 3, 7])
        cluster.kill_node(6)
        destination = await wait_for_blocked_destination(cluster, timeline)
        cut_from_survivors(cluster, [] if IS_CONTROL else [destination])
        deadline = monotonic() + REPAIR_TIMEOUT
        while 6 in (replicas := (await cluster.locate_object(timeline))["replicas"]) and monotonic() < deadline:
            await asyncio.sleep(0.5)
        blocked_moves = (await cluster.get_status())["blocked_moves"]
        # A manual move shows that another destination was possible.
        await cluster.run_command("timeline", "move", timeline, "--to", "4,5,1")
        return 6 not in replicas, (f"expected timeline={timeline} to replace node=6 within {REPAIR_TIMEOUT} s; "
                                   f"got replicas={replicas} destination={destination} blocked_moves={blocked_moves}")

run_script(check_product)
