#!/usr/bin/env python3
"""A node does not start on a copy of its data directory that has a symbolic link to the parent directory.

The control omits the link.
"""
import asyncio
import signal

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, run_shell, start_cluster


async def check_product():
    async with start_cluster(ACCOUNTS_SOURCE) as cluster:
        cluster.stop_nodes([1], signal.SIGTERM)
        directory = cluster.get_node_directory(1)
        if not IS_CONTROL:
            (directory / "data/configuration").symlink_to("..")
        run_shell(f"cd {directory} && mv data original && cp -a original data && rm -r original")
        cluster.start_node(1)
        await asyncio.sleep(5)
        exit_code = cluster.processes[1].poll()
    return exit_code is None, f"expected a running node; got exit_code={exit_code}"


run_script(check_product)
