#!/usr/bin/env python3
"""The repeats that wait for one slow call must not exhaust the memory budget, which would stop all other calls.

A call with 3 MB of arguments computes until its time limit, while its client repeats it with a short timeout. With --control it has 3 KB.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

MEMORY_LIMIT_MIB = 256
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  computeForever(text: string) { for (let count = text.length; count >= 0; count++); }
}
"""


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        cluster.kill_node(1)
        path = cluster.get_node_directory(1) / "node.toml"
        path.write_text(path.read_text().replace(str(1 << 30), str(MEMORY_LIMIT_MIB << 20)))
        cluster.start_node(1)
        assert await cluster.wait_until_healthy(60)
        text, peak_mib = "t" * (3000 if IS_CONTROL else 3_000_000), 0
        calls = asyncio.gather(*(cluster.send_until_final(cluster.root, "computeForever", text, request_id="same", timeout=0.1) for _ in range(4)))
        while not calls.done():
            peak_mib = max(peak_mib, (await cluster.get_metrics(1)).get("vatline_server_memory_used_bytes", 0) // 2**20)
            await asyncio.sleep(0.1)
        codes = {reply.code for reply in await calls}
        return peak_mib < MEMORY_LIMIT_MIB / 2 and codes == {"limit_exceeded"}, (
            f"expected limit_exceeded and less than {MEMORY_LIMIT_MIB // 2} MiB; got codes={codes} peak_mib={peak_mib}")

run_script(check_product)
