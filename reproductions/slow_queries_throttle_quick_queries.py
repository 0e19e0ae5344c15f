#!/usr/bin/env python3
"""A node limits the queries in flight "so that they take about 400 ms at most" (docs/overload.md).

Node 1 of 9 is 60 ms from nodes 2, 3 and 6 in each direction, and answers 200 queries a second over 24 vats, each in under 400 ms.
Four other queries a second follow six links, and so take longer. With --control they follow one.
"""
import asyncio
import collections
import socket
import statistics
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, run_shell, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  getBalances(accounts: Ref<Account>[]) { return Promise.all(accounts.map((account) => account.getBalance())); }
  getLink() { return this.links.get("next"); }
  async followLinks(account: Ref<Account>, count: number) { while (count--) account = (await account.getLink())!; }
  getFiredNames()""")
QUERY_RATE, ONE_WAY_DELAY = 200, 0.06
ETH_P_ALL, SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING = 3, 263, 15, 23
DISTANT_MAC_ADDRESSES = {bytes([2, 0, 0, 0, 0, node_id]) for node_id in (2, 3, 6)}


def delay_first_node():
    """Relays the frames between node 1 and the bridge. Those to and from nodes 2, 3 and 6 wait for ONE_WAY_DELAY."""
    run_shell("ip -batch -", "link add relay type veth peer name port\nlink set relay up\nlink set port master br0 up\nlink set v0-1 nomaster\n")
    loop, sockets = asyncio.get_running_loop(), [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2)]
    # The interfaces are removed before the last frames are sent.
    loop.set_exception_handler(lambda _, context: isinstance(context.get("exception"), OSError) or loop.default_exception_handler(context))

    def relay_frame(source, destination):
        frame = source.recv(1 << 17)
        loop.call_later(ONE_WAY_DELAY if DISTANT_MAC_ADDRESSES & {frame[10:16], frame[16:22]} else 0, destination.send, frame)
    for source, destination, interface in zip(sockets, sockets[::-1], ("v0-1", "relay")):
        source.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        source.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        source.bind((interface, ETH_P_ALL))
        loop.add_reader(source, relay_frame, source, destination)


async def check_product():
    async with start_cluster(SOURCE, 9) as cluster:
        root = await cluster.create_account([1, 4, 5])
        accounts = await asyncio.gather(*(cluster.create_account([2, 3, 6]) for _ in range(23)))
        for account, next_account in zip(accounts[:6], accounts[1:]):
            await cluster.fetch_result(account, "setLink", "next", next_account)
        delay_first_node()

        async def send_queries(seconds, rate, *request):
            tasks, start_time = [], monotonic()
            for index in range(seconds * rate):
                await asyncio.sleep(start_time + index / rate - monotonic())
                tasks.append(asyncio.create_task(cluster.send_call(root, *request, endpoint="query", node_id=1)))
            return await asyncio.gather(*tasks)
        await send_queries(3, 4, "getBalances", accounts)
        replies, _ = await asyncio.gather(send_queries(15, QUERY_RATE, "getBalances", accounts),
                                          send_queries(15, 4, "followLinks", accounts[0], 1 if IS_CONTROL else 6))
        assert (await cluster.locate_object(root))["leader"] == 1, "the root has left node 1"
        result_count = sum(reply.result == [0] * len(accounts) for reply in replies)
        return result_count >= 0.99 * len(replies), (
            f"expected results for 99% of {len(replies)} queries; got codes={dict(collections.Counter(reply.code for reply in replies))} "
            f"median_latency={statistics.median(reply.latency for reply in replies if reply.status == 200):.3f}")

run_script(check_product)
