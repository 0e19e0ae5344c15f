#!/usr/bin/env python3
"""A Node.js follower of the record has links of 2.4 Mbit/s from each of 3 nodes, and a backlog of 69 MB in 64 vats, which takes about 82 s on them.

It must read all of it within 110 s. The control has a backlog of 35 MB in 32 vats.
"""
import asyncio
import os
from pathlib import Path
from time import monotonic

from harness import CLIENT, IS_CONTROL, WORK_DIRECTORY, run_program, run_script, run_shell, start_cluster

VAT_COUNT, TURN_COUNT, TEXT_BYTES, RATE_KBIT, TIMEOUT = 32 if IS_CONTROL else 64, 27, 40_000, 2400, int(os.environ.get("TIMEOUT", 110))
SOURCE = """
import { Persistent, create } from "vatline";
export class Document extends Persistent {
  text = "";
  setText(revision: number, byteCount: number) { this.text = revision + "x".repeat(byteCount); }
}
export default class Root extends Persistent { createDocument() { return create(Document, [], { newVat: true }); } }
"""
PROGRAM = """
import { readFileSync } from "node:fs";
const [modulePath, directory, expectedCount] = process.argv.slice(2);
const { Client, loadClientConfig } = await import(modulePath);
const operatorCredential = readFileSync(`${directory}/operator.credential`, "utf8").trim();
const client = new Client(await loadClientConfig(directory), { operatorCredential });
let writeCount = 0;
try {
  for await (const { turns } of client.followRecord({})) {
    console.log(`write_count=${(writeCount += turns.filter(({ method }) => method === "setText").length)}`);
    if (writeCount >= Number(expectedCount)) break;
  }
} catch (error) {
  console.log(`write_count=${writeCount} and ${error.code}: ${error.message}`);
}
process.exit(0);
"""


def limit_client_links(cluster):
    """Limits what each node sends to the client. The links between nodes have no limit."""
    for holder in cluster.namespaces.values():
        run_shell(f"nsenter -t {holder.pid} -n tc -batch -",
                  f"qdisc add dev eth0 root handle 1: htb\nclass add dev eth0 parent 1: classid 1:1 htb rate {RATE_KBIT}kbit\n"
                  f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {cluster.get_address(CLIENT)} flowid 1:1\n")


def count_received_bytes():
    return int(next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if "br0:" in line).split()[1])


async def write_document(cluster):
    document = await cluster.fetch_result(cluster.root, "createDocument")
    for revision in range(TURN_COUNT):
        await cluster.fetch_result(document, "setText", revision, TEXT_BYTES)


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        await asyncio.gather(*(write_document(cluster) for _ in range(VAT_COUNT)))
        (path := WORK_DIRECTORY / "follower.mjs").write_text(PROGRAM)
        limit_client_links(cluster)
        start_time, start_bytes = monotonic(), count_received_bytes()
        _, output, errors = await run_program("node", path, f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/index.js", cluster.directory,
                                              VAT_COUNT * TURN_COUNT, timeout=TIMEOUT)
        assert not errors, errors
        expected, actual = f"write_count={VAT_COUNT * TURN_COUNT}", ["write_count=0", *output.splitlines()][-1]
        return actual == expected, (f"expected {expected}, which takes {VAT_COUNT * TURN_COUNT * TEXT_BYTES / 1e6:.0f} MB; got {actual} "
                                    f"after {monotonic() - start_time:.0f} s and {(count_received_bytes() - start_bytes) / 1e6:.0f} MB")


run_script(check_product)
