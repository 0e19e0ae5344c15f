"""Interrupts a `node add` that waits for the directory. Expects `rotate certificates` to succeed, at the latest after its remedy."""
import asyncio
import json
import signal
import subprocess

from harness import BINARY, IS_CONTROL, create_cluster, run_script


async def check_product():
    cluster = await create_cluster(None)
    # The command waits 3 s for this node before it lists the new one.
    cluster.processes[3].send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        addition = subprocess.Popen([BINARY, "node", "add", "--no-start", "--cluster", cluster.directory])
        await asyncio.sleep(2)
    cluster.stop_nodes()
    if not IS_CONTROL:
        while len(json.loads((cluster.directory / "cluster.json").read_text())["nodes"]) < 4:
            assert addition.poll() is None, "`node add` ended before it listed node=4"
            await asyncio.sleep(0.05)
        addition.send_signal(signal.SIGTERM)
        addition.wait()
    await cluster.start_nodes(3)
    results = []
    for arguments in (["rotate", "certificates"], ["node", "drain", 4], ["node", "add", "--no-start"], ["node", "drain", 4], ["rotate", "certificates"]):
        exit_code, output, errors = await cluster.run_command(*arguments, requires_success=False)
        print(f"arguments={arguments} exit_code={exit_code} {' '.join((output + errors).split())[:300]}")
        results.append(exit_code)
    return not any(results[2:]), f"expected a repeated add, a drain and a rotation to succeed; got exit_codes={results[2:]}"


run_script(check_product)
