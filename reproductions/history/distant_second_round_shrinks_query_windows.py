#!/usr/bin/env python3
"""A node refuses only the excess over its capacity (docs/overload.md).

Node 1 of 9 is 45 ms from nodes 2, 3 and 6 in each direction. It gets 200 queries a second that read a link in each of 11 near vats,
and then the one distant object that those name. With --control the queries also read that object in their first round.
"""
import asyncio
import collections
import socket
import statistics
from time import monotonic

from harness import ACCOUNTS_SOURCE, IS_CONTROL, run_script, run_shell, start_cluster

SOURCE = ACCOUNTS_SOURCE.replace("  getFiredNames()", """  link: Ref<Account> | null = null;
  storeLink(link: Ref<Account>) { this.link = link; }
  getLink() { return this.link; }
  async getLinkedBalances(accounts: Ref<Account>[]) {
    const links = await Promise.all(accounts.map((account) => account.getLink()));
    return Promise.all(links.map((link) => link!.getBalance()));
  }
  getFiredNames()""")
QUERY_RATE, ONE_WAY_DELAY = 200, 0.045
ETH_P_ALL, SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING = 3, 263, 15, 23
DISTANT_MAC_ADDRESSES = {bytes([2, 0, 0, 0, 0, node_id]) for node_id in (2, 3, 6)}


def delay_first_node():
    """Relays the frames between node 1 and the bridge. Those to and from nodes 2, 3 and 6 wait for ONE_WAY_DELAY."""
    run_shell("ip -batch -", "link add relay type veth peer name port\nlink set relay up\nlink set port master br0 up\nlink set v1 nomaster\n")
    loop, sockets = asyncio.get_running_loop(), [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2)]
    # The interfaces are removed before the last frames are sent.
    loop.set_exception_handler(lambda _, context: isinstance(context.get("exception"), OSError) or loop.default_exception_handler(context))

    def relay_frame(source, destination):
        frame = source.recv(1 << 17)
        loop.call_later(ONE_WAY_DELAY if DISTANT_MAC_ADDRESSES & {frame[10:16], frame[16:22]} else 0, destination.send, frame)
    for source, destination, interface in zip(sockets, sockets[::-1], ("v1", "relay")):
        source.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        source.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
        source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        source.bind((interface, ETH_P_ALL))
        loop.add_reader(source, relay_frame, source, destination)


async def check_product():
    async with start_cluster(SOURCE, 9) as cluster:
        root = await cluster.create_account([1, 4, 5])
        distant_account = await cluster.create_account([2, 3, 6])
        accounts = await asyncio.gather(*(cluster.create_account([4, 5, 7]) for _ in range(11))) + [distant_account] * IS_CONTROL
        for account in accounts:
            await cluster.fetch_result(account, "storeLink", distant_account)
        delay_first_node()

        async def send_queries(seconds, rate, *request):
            tasks, start_time = [], monotonic()
            for index in range(seconds * rate):
                await asyncio.sleep(start_time + index / rate - monotonic())
                tasks.append(asyncio.create_task(cluster.send_call(root, *request, endpoint="query", node_id=1)))
            return await asyncio.gather(*tasks)
        print("unloaded:", *(f"{reply.latency:.3f}" for reply in await send_queries(3, 4, "getLinkedBalances", accounts)))
        replies = await send_queries(15, QUERY_RATE, "getLinkedBalances", accounts)
        print("results by second:", [sum(reply.status == 200 for reply in replies[index:index + QUERY_RATE]) for index in range(0, len(replies), QUERY_RATE)])
        print(next((reply for reply in replies if reply.code), "no refusal"))
        assert (await cluster.locate_object(root))["leader"] == 1, "the root has left node 1"
        result_count = sum(reply.result == [0] * len(accounts) for reply in replies)
        return result_count >= 0.99 * len(replies), (
            f"expected results for 99% of {len(replies)} queries; got codes={dict(collections.Counter(reply.code for reply in replies))} "
            f"median_latency={statistics.median(reply.latency for reply in replies if reply.status == 200):.3f}")

run_script(check_product)
