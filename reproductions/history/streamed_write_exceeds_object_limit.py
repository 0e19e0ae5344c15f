#!/usr/bin/env python3
"""A call that takes an object above 8 MiB should abort with limit_exceeded (docs/api.md, Limits).

Each object has room for about 88 KB. A call stores 200 KB in it if its serial number is odd, and else 300 bytes.
The serial numbers come from a hot object. --control sends the calls one at a time, so that no stream opens.
"""
import asyncio
import collections
import random
from time import monotonic

from harness import IS_CONTROL, run_script, start_cluster

MAX_OBJECT_BYTES = 8 << 20
SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Catalog extends Persistent {
  serial = 0;
  takeSerial() { return ++this.serial; }
}
export class Document extends Persistent {
  first = "x".repeat(4_150_000);
  second = "y".repeat(4_150_000);
  note = "";
  async writeNote(catalog: Ref<Catalog>) { this.note = "z".repeat((await catalog.takeSerial()) % 2 ? 200_000 : 300); return this.note.length; }
  clearNote() { this.note = ""; }
  getByteCount() { return this.first.length + this.second.length + this.note.length; }
}
export default class Root extends Persistent {
  createCatalog() { return create(Catalog, [], { newVat: true }); }
  createDocument() { return create(Document, [], { newVat: true }); }
  async takeSerial(catalog: Ref<Catalog>) { return await catalog.takeSerial(); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 3) as cluster:
        catalog, document = [await cluster.fetch_result(cluster.root, method) for method in ("createCatalog", "createDocument")]
        deadline, counts, byte_count = monotonic() + 6, collections.Counter(), 0

        async def take_serials():
            while monotonic() < deadline:
                await cluster.send_call(cluster.root, "takeSerial", catalog)
        tasks = [asyncio.create_task(take_serials()) for _ in range(0 if IS_CONTROL else 8)]
        while monotonic() < deadline:
            for _ in range(random.randrange(2)):
                await cluster.send_call(cluster.root, "takeSerial", catalog)
            reply = await cluster.send_until_final(document, "writeNote", catalog)
            counts[reply.code or reply.result] += 1
            if reply.status == 200:
                byte_count = max(byte_count, await cluster.fetch_result(document, "getByteCount", endpoint="query"))
                await cluster.fetch_result(document, "clearNote")
        await asyncio.gather(*tasks)
        return byte_count <= MAX_OBJECT_BYTES, f"expected at most max_object_bytes={MAX_OBJECT_BYTES}; got byte_count={byte_count} and results={dict(counts)}"

run_script(check_product)
