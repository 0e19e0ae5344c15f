#!/usr/bin/env python3
"""The only node that is down is declared dead after `repair_delay`, although links between other nodes are cut. --control cuts no link."""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster

REPAIR_DELAY = 3


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 7, f'[placement]\nrepair_delay = "{REPAIR_DELAY}s"\n') as cluster:
        await cluster.move_object(0, [1, 2, 3])
        if not IS_CONTROL:
            cluster.set_drop_rules([([pair for first in (4, 5) for second in (2, 3, 7) for pair in ((first, second), (second, first))], "")])
        cluster.kill_node(6)
        start_time = monotonic()
        while (await cluster.get_status())["nodes"][5]["state"] != "dead" and monotonic() < start_time + 20 * REPAIR_DELAY:
            await asyncio.sleep(0.5)
        duration = monotonic() - start_time
        return duration < 7 * REPAIR_DELAY, f"expected node=6 to be dead soon after repair_delay={REPAIR_DELAY} s; waited {duration:.0f} s"

run_script(check_product)
