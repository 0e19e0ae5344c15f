#!/usr/bin/env python3
"""The archive is unreachable and the spools are full. The nodes restart with 4 shards instead of 1, get calls, and restart once more.

All nodes run, so no request may get timeline_unavailable. The control keeps 1 shard.
"""
import asyncio
import collections
import os
import uuid

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, run_script

SOURCE = """
import { Persistent, create, type Ref } from "vatline";
export class Document extends Persistent {
  static queries = ["getLength"];
  content = "";
  async setContent(content: string, other: Ref<Document> | null) { this.content = content; await other?.setContent(content, null); }
  getLength() { return this.content.length; }
}
export default class Root extends Persistent { createDocument() { return create(Document, [], { newVat: true }); } }
"""


async def check_product():
    (archive := WORK_DIRECTORY / "archive").mkdir()
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, (1, 2, 3))))
    paths = [cluster.get_node_directory(node_id) / "node.toml" for node_id in (1, 2, 3)]
    for path in paths:
        path.write_text(f"shard_count = 1\n{path.read_text()}")
    await cluster.start_nodes(3, f'[archive]\nlocation = "{archive}"\nmax_spool_bytes = 4000000\n')
    await cluster.deploy_source(SOURCE)
    documents = [await cluster.fetch_result(cluster.root, "createDocument") for _ in range(12)]
    request_id = uuid.uuid4().hex
    for document in documents:
        await cluster.fetch_result(document, "setContent", "", None, request_id=request_id)
    await asyncio.sleep(2)
    archive.rename(WORK_DIRECTORY / "unmounted")

    async def write_until_failures(index):
        call_count = failure_count = 0
        while failure_count < 2:
            call_count += 1
            reply = await cluster.send_call(documents[index], "setContent", os.urandom(25_000).hex(), documents[index - 1] if call_count % 2 else None, timeout=1.5)
            failure_count = 0 if reply.status == 200 else failure_count + 1
    for round_index in range(2):
        await asyncio.gather(*map(write_until_failures, range(len(documents))))
        cluster.stop_nodes()
        for node_id, path in zip(cluster.node_ids, paths):
            path.write_text(path.read_text().replace("shard_count = 1", f"shard_count = {1 if IS_CONTROL else 4}"))
            cluster.start_node(node_id)
        await cluster.wait_until_healthy(8 + 7 * round_index)
    assert any("spool is full" in line for line in cluster.list_log_lines()), "the spool is not full"
    queries = await asyncio.gather(*(cluster.send_call(document, "getLength", endpoint="query", timeout=5) for document in documents))
    outcomes = await asyncio.gather(*(cluster.post_request("outcome", {"ref": document["$ref"], "id": request_id, "timeout_ms": 5000}) for document in documents))
    count_codes = lambda replies: dict(collections.Counter(reply.code or "answered" for reply in replies))
    return all(reply.code != "timeline_unavailable" for reply in queries + outcomes), (
        f"expected no timeline_unavailable with running_ids={cluster.list_running_ids()}; got queries={count_codes(queries)} outcomes={count_codes(outcomes)}")


run_script(check_product)
