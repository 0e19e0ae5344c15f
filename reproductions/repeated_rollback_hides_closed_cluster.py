"""The repeat of an interrupted `accept-rollback` succeeds with `is_closed: false`, although the first command has closed the cluster.

The control does not interrupt the first command.
"""
import asyncio
import signal

from harness import IS_CONTROL, create_cluster, run_script, run_shell

SOURCE = """
import { Persistent, create } from "vatline";
import { TaskQueue } from "vatline/tasks";
export default class Root extends Persistent {
  total = 0;
  createQueue() { return create(TaskQueue<string, string>, []); }
  addAmount(amount: number) { return (this.total += amount); }
}
"""


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    for node_id in cluster.node_ids:
        path = cluster.get_node_directory(node_id) / "data"
        run_shell(f"cp -a {path} {path}.copy && rm -r {path} && mv {path}.copy {path}")
        cluster.start_node(node_id)
    await asyncio.sleep(3)
    if not IS_CONTROL:
        command = asyncio.create_task(cluster.run_command("node", "accept-rollback"))
        while not command.done() and not all(any(f"node {node_id}:" in line and "accepted a rollback" in line for line in cluster.list_log_lines())
                                             for node_id in cluster.node_ids):
            await asyncio.sleep(0.002)
        assert command.cancel(), "the command has ended before its interruption"
        await asyncio.sleep(3)
    report = await cluster.read_json("node", "accept-rollback")
    if report["is_closed"]:
        await cluster.run_command("cluster", "open")
    reply = await cluster.send_until_final(cluster.root, "addAmount", 1, total_timeout=3)
    return reply.status == 200, f"expected is_closed=True or an open cluster; got is_closed={report['is_closed']} and {reply}"


run_script(check_product)
