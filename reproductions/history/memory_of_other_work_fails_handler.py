#!/usr/bin/env python3
"""A handler that commits on an idle node must not become a dead letter because other work holds memory.

The budget is 512 MiB, and the handler reads 115 MB of map entries into an array. Unfinished HTTP uploads hold memory for 8 s.
--control omits the uploads.
"""
import asyncio
import json
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

ENTRY_COUNT, UPLOAD_COUNT, UPLOAD_BYTES = 1150, 370, 250_000
SOURCE = """
import { Persistent, PersistentMap, getRef, send } from "vatline";
export default class Root extends Persistent {
  documents = new PersistentMap<number, string>();
  indexCount = 0;
  addDocuments(start: number, count: number) { for (let key = start; key < start + count; key++) this.documents.set(key, "d".repeat(100_000)); }
  async buildIndex(count: number) {
    const entries = [];
    for (let key = 0; key < count; key++) entries.push(await this.documents.get(key));
    this.indexCount++;
  }
  requestIndex(count: number) { send(getRef(this)).buildIndex(count); }
  getIndexCount() { return this.indexCount; }
}
"""


async def start_upload():
    _, writer = await asyncio.open_connection("10.9.0.1", 7401)
    writer.write(f"POST /v1/call HTTP/1.1\r\nHost: 10.9.0.1\r\nContent-Length: {UPLOAD_BYTES + 1}\r\n\r\n".encode() + b" " * UPLOAD_BYTES)
    await writer.drain()
    return writer


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        cluster.kill_node(1)
        path = cluster.get_node_directory(1) / "node.toml"
        path.write_text(path.read_text().replace(str(1 << 30), str(512 << 20)))
        cluster.start_node(1)
        for start in range(0, ENTRY_COUNT, 50):
            await cluster.fetch_result(cluster.root, "addDocuments", start, 50)
        await asyncio.sleep(20)  # Checkpoints end and caches shrink.
        uploads = [await start_upload() for _ in range(0 if IS_CONTROL else UPLOAD_COUNT)]
        print("used_bytes:", (await cluster.get_metrics(1))["vatline_server_memory_used_bytes"])
        await cluster.fetch_result(cluster.root, "requestIndex", ENTRY_COUNT)
        await asyncio.sleep(8)
        print("during the shortage:", {name: value for name, value in (await cluster.get_metrics(1)).items() if "messages_delivered" in name})
        for writer in uploads:
            writer.close()
        deadline = monotonic() + 15
        while not (index_count := await cluster.fetch_result(cluster.root, "getIndexCount", endpoint="query")) and monotonic() < deadline:
            await asyncio.sleep(0.5)
        letters = json.loads((await cluster.run_command("dead-letters", "list"))[1])
        return index_count == 1, f"expected index_count=1; got index_count={index_count} dead_letters={str(letters)[:500]}"

run_script(check_product)
