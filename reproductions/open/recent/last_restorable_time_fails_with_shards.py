"""With three shards, damages one archived object at a time, and repeats each failed recovery with the time that its error names.

About 2 of 5 runs fail. --control restarts no node.
"""
import asyncio
import re
import signal
from time import monotonic

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script

ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"


async def verify_recovery(until):
    return await run_program(BINARY, "restore", BACKUP, "--archive", ARCHIVE, "--until", until, "--verify-only")


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(ACCOUNTS_SOURCE, configuration=f'[archive]\nlocation = "{ARCHIVE}"\n', environment={"VATLINE_SHARDS": "3"})
    accounts = [await cluster.create_account() for _ in range(6)]
    await cluster.run_command("backup", BACKUP)
    is_running = True

    async def send_calls(index):
        while is_running:
            await cluster.send_until_final(accounts[index], "addToAll", [accounts[index - 1]], timeout=2, total_timeout=10)
            await asyncio.sleep(0.03)

    tasks = [asyncio.create_task(send_calls(index)) for index in range(len(accounts))]
    for node_id in [1, 2, 3] * 3:
        await asyncio.sleep(1.3)
        if not IS_CONTROL:
            await asyncio.to_thread(cluster.stop_nodes, [node_id], signal.SIGKILL)
            cluster.start_node(node_id)
            assert await cluster.wait_until_healthy(20)
    is_running = False
    await asyncio.gather(*tasks)
    await asyncio.sleep(3)
    cluster.stop_nodes()
    assert (result := await verify_recovery("latest"))[0] == 0, result

    failures, error_count, deadline = [], 0, monotonic() + 30
    for path in sorted(path for path in ARCHIVE.glob("*/log/**/*") if path.is_file()):
        content = path.read_bytes()
        if monotonic() > deadline:
            break
        path.write_bytes(content[:-3] + bytes([content[-3] ^ 8]) + content[-2:])
        if match := re.search(r"--until (\S+Z)", (await verify_recovery("latest"))[2]):
            error_count += 1
            exit_code, _, errors = await verify_recovery(match[1])
            failures += [(match[1], errors.strip())] * bool(exit_code)
        path.write_bytes(content)
    assert error_count, "no damaged object failed a recovery with a time"
    if failures:
        return False, (f"expected each named time to be restorable; got {len(failures)} failures of error_count={error_count}, "
                       f"such as --until {failures[0][0]}: {failures[0][1]}")
    return True, f"all named times are restorable, error_count={error_count}"


run_script(check_product)
