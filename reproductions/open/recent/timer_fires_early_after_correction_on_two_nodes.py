"""Two nodes start with different clocks. A timer that is set on the clock that is behind fires at once when that node restarts with a correct clock.

--control has correct clocks throughout.
"""
import asyncio
import signal
from pathlib import Path
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script

OFFSET_PATH, DELAY_SECONDS = WORK_DIRECTORY / "clock-offset", 1800


def set_clock_offset(seconds):
    (path := WORK_DIRECTORY / "next-offset").write_text(f"{seconds:+d}\n")
    path.rename(OFFSET_PATH)


async def check_product():
    set_clock_offset(0 if IS_CONTROL else -3600)
    environment = {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1,
                   "FAKETIME_TIMESTAMP_FILE": OFFSET_PATH, "FAKETIME_CACHE_DURATION": 1}
    cluster = await create_cluster(ACCOUNTS_SOURCE, 2, node_environments={2: environment})
    account = await cluster.create_account([2])
    start_time = monotonic()
    await cluster.fetch_result(account, "sendToSelf", "timer", DELAY_SECONDS * 1000, None)
    set_clock_offset(0)
    cluster.stop_nodes([2], signal.SIGTERM)
    cluster.start_node(2)
    await asyncio.sleep(6)
    fired_names = await cluster.fetch_result(account, "getFiredNames")
    return not fired_names, f"expected no timer before delay={DELAY_SECONDS} s; got fired_names={fired_names} after {monotonic() - start_time:.0f} s"


run_script(check_product)
