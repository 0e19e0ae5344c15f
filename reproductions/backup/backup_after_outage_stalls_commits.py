"""A backup that begins around the end of an outage must not stop the commits of any vat for seconds.

Two of seven nodes are killed or paused for 10 s, which takes one vat's majority. --control takes no backup.
"""
import asyncio
import itertools
import signal
from time import monotonic

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script

LOST_IDS, MAX_STALL_SECONDS = [6, 7], 3
PLACEMENTS = [[6, 7, 1], [1, 2, 3], [6, 2, 4], [3, 7, 5], [4, 5, 6], [5, 1, 2]]
# When the backup starts, in seconds after the nodes' return.
BACKUP_OFFSETS = [-6, -3.1, -2.9, -1, 0, 0.3]


async def check_product():
    cluster = await create_cluster(SMALL_SOURCE, 7)
    accounts = [await cluster.fetch_result(cluster.root, "openAccount") for _ in PLACEMENTS]
    for account, node_ids in zip(accounts, PLACEMENTS):
        await cluster.move_object(account, node_ids)
    calls, stalls = [], []

    async def send_calls(account):
        while True:
            start_time = monotonic()
            await cluster.fetch_result(account, "addAmount", 1, node_id=1)
            calls.append((start_time, monotonic()))
            await asyncio.sleep(0.02)

    async def take_backup(delay):
        await asyncio.sleep(delay)
        if not IS_CONTROL:
            return (await cluster.run_command("backup", WORK_DIRECTORY / f"backup-{len(stalls)}", requires_success=False))[0]

    clients = [asyncio.create_task(send_calls(account)) for account in accounts]
    for is_paused, offset in itertools.product([False, True], BACKUP_OFFSETS):
        assert await cluster.wait_until_healthy(40), "the cluster is not healthy before an outage"
        for node_id in LOST_IDS:
            cluster.processes[node_id].send_signal(signal.SIGSTOP) if is_paused else cluster.stop_nodes([node_id])
        backup = asyncio.create_task(take_backup(10 + offset))
        await asyncio.sleep(10)
        for node_id in LOST_IDS:
            cluster.processes[node_id].send_signal(signal.SIGCONT) if is_paused else cluster.start_node(node_id)
        return_time, exit_code = monotonic(), await backup
        await asyncio.sleep(8)
        stalls.append(round(max(end_time - max(start_time, return_time) for start_time, end_time in calls), 1))
        print(f"is_paused={is_paused} offset={offset} exit_code={exit_code} stall_seconds={stalls[-1]}")
    assert not any(client.done() for client in clients), "a client has failed"
    return max(stalls) <= MAX_STALL_SECONDS, f"expected stalls of at most {MAX_STALL_SECONDS} s after each outage; got {stalls}"


run_script(check_product)
