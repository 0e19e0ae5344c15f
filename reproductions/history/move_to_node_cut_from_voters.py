#!/usr/bin/env python3
"""A move ends, or fails with its cause, although its destination reaches only nodes without a replica. --control cuts no link."""
import asyncio

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, start_cluster


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE, 7) as cluster:
        await cluster.move_object(0, [1, 2, 3])
        timeline = (await cluster.locate_object(await cluster.create_account([4, 5, 6])))["timeline"]
        if not IS_CONTROL:
            cluster.set_drop_rules([([pair for voter in (4, 5, 6) for pair in ((voter, 7), (7, voter))], "")])
        await asyncio.sleep(2)
        arguments = ("timeline", "move", timeline, "--to", "4,5,7")
        exit_code, _, errors = await cluster.run_command(*arguments, timeout=130, requires_success=False)
        cluster.set_drop_rules([])
        await cluster.run_command(*arguments)
        return exit_code == 0 or (exit_code > 0 and "node=7" in errors), (
            f"expected the move to end, or to fail and name node=7; got exit_code={exit_code} (-9: killed after 130 s) stderr={errors[-300:]!r}")

run_script(check_product)
