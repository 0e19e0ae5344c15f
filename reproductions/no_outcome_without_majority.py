"""An outcome request must get `committed` or `aborted` (docs/guarantees.md, promise 4).

A call commits while node 3 is down. The other two nodes are then killed, and node 3 starts. With --control they keep running.
"""
import asyncio
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, NO_RESPONSE, NOT_CONNECTED, create_cluster, run_script


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE)
    account = await cluster.create_account([1, 2, 3])
    cluster.stop_nodes([3])
    await cluster.fetch_result(account, "addAmount", 1, request_id="deposit")
    cluster.stop_nodes([] if IS_CONTROL else [1, 2])
    cluster.start_node(3)
    request, deadline = {"ref": account["$ref"], "id": "deposit", "timeout_ms": 10_000}, monotonic() + 60
    while (reply := await cluster.post_request("outcome", request, 3)).status in (NOT_CONNECTED, NO_RESPONSE):
        assert monotonic() < deadline, "node 3 does not answer"
        await asyncio.sleep(0.2)
    return reply.body.get("outcome") == "committed", f"expected outcome=committed, got body={reply.body}"


run_script(check_product)
