#!/usr/bin/env python3
"""Clients with a round trip of 500 ms call a healthy cluster: 5 runs of `vatline call`, and the first call of 5 Node.js clients.

Each must commit within its timeout of 10 s. The control has a round trip of 100 ms. Needs `setpriv`.
"""
import asyncio
import contextlib
import functools
import os

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, run_program, run_script, run_shell, start_cluster

ROUND_TRIP, RUN_COUNT, CLIENT_PORT, DISTANT_GROUP_ID = 0.1 if IS_CONTROL else 0.5, 5, 7400, 4242
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent { count = 0; incrementCount() { return ++this.count; } }
"""
PROGRAM = """
const { Client, loadClientConfig } = await import(process.argv[2]);
const client = new Client(await loadClientConfig(process.argv[3]));
await client.getRef(process.argv[4]).incrementCount().catch((error) => { console.error(`${error.code}: ${error.message}`); process.exit(1); });
process.exit(0);
"""


async def copy_with_delay(reader, writer):
    loop = asyncio.get_running_loop()
    while chunk := await reader.read(1 << 16):
        loop.call_later(ROUND_TRIP / 2, lambda chunk=chunk: writer.is_closing() or writer.write(chunk))
    loop.call_later(ROUND_TRIP / 2, writer.close)


async def forward_connection(address, reader, writer):
    with contextlib.suppress(OSError, asyncio.CancelledError):
        # The round trip of the TCP handshake.
        await asyncio.sleep(ROUND_TRIP)
        node_reader, node_writer = await asyncio.open_connection(address, CLIENT_PORT)
        await asyncio.gather(copy_with_delay(reader, node_writer), copy_with_delay(node_reader, writer))


async def start_proxies(cluster):
    """Delays the connections of the processes that have DISTANT_GROUP_ID."""
    rules = "add table ip delays\nadd chain ip delays output { type nat hook output priority -100; }\n"
    for node_id in cluster.node_ids:
        address, proxy_port = cluster.get_address(node_id), 20000 + node_id
        await asyncio.start_server(functools.partial(forward_connection, address), "127.0.0.1", proxy_port)
        rules += f"add rule ip delays output ip daddr {address} tcp dport {CLIENT_PORT} meta skgid {DISTANT_GROUP_ID} redirect to :{proxy_port}\n"
    run_shell("nft -f -", rules)


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        await start_proxies(cluster)
        (path := WORK_DIRECTORY / "call.mjs").write_text(PROGRAM)
        commands = {"command": [BINARY, "call", "root", "incrementCount", "--cluster", cluster.directory],
                    "Node.js": ["node", path, f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/index.js", cluster.directory, cluster.root["$ref"]]}
        refusal_counts = dict.fromkeys(commands, 0)
        for name, command in commands.items():
            for _ in range(RUN_COUNT):
                exit_code, _, errors = await run_program("setpriv", "--regid", DISTANT_GROUP_ID, "--clear-groups", *command)
                assert exit_code == 0 or "timeline_unavailable" in errors, errors
                refusal_counts[name] += exit_code != 0
                await cluster.fetch_result(cluster.root, "incrementCount", total_timeout=1)
        return not any(refusal_counts.values()), f"expected no timeline_unavailable in {RUN_COUNT} runs of each client; got refusal_counts={refusal_counts}"


run_script(check_product)
