"""Moves vats and deploys while the directory's leadership is transferred again and again. No node fails.

Expects no move to be reported as replaced, and each successful deploy to be installed. --control keeps the leader.
With --deploys, only the deploys are checked.
"""
import asyncio
import itertools
import json
import random
import sys
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, create_cluster, run_script

DURATION_SECONDS = 60


async def check_product():
    cluster = await create_cluster(SMALL_SOURCE, 5)
    accounts = [await cluster.fetch_result(cluster.root, "openAccount") for _ in range(16)]
    timelines = [(await cluster.locate_object(account))["timeline"] for account in accounts]
    deadline, violations, counts = monotonic() + DURATION_SECONDS, [], {"move": 0, "deploy": 0, "transfer": 0}

    def is_running():
        return monotonic() < deadline and not violations

    async def move_timeline(timeline, replica_count):
        while is_running():
            node_ids = ",".join(map(str, random.sample(range(1, 6), replica_count)))
            _, output, errors = await cluster.run_command("timeline", "move", timeline, "--to", node_ids, requires_success=False)
            counts["move" if timeline else "transfer"] += 1
            if "replaced by a later move" in output + errors and "--deploys" not in sys.argv:
                violations.append((output + errors).strip())
            await asyncio.sleep(0 if timeline else 0.1)

    async def deploy_versions():
        for version in itertools.takewhile(lambda _: is_running(), itertools.count()):
            source = SMALL_SOURCE.replace("openAccount()", f"getVersion() {{ return {version}; }}\n  openAccount()")
            exit_code, output, errors = await cluster.deploy_source(source, requires_success=False)
            if exit_code:
                print(f"deploy of version={version}: {errors.strip()[-300:]}")
                continue
            counts["deploy"] += 1
            if (reply := await cluster.send_until_final(cluster.root, "getVersion")).result != version:
                violations.append(f"the deploy of version={version} returned {json.loads(output)}, and getVersion {reply}")

    await asyncio.gather(deploy_versions(), *(move_timeline(timeline, 3) for timeline in timelines),
                         *([] if IS_CONTROL else [move_timeline(0, 5)]))
    return not violations, f"expected every command to take effect; got counts={counts} violations={violations[:2]}"


run_script(check_product)
