"""Leaves three nodes less free space than they reserve, tries a write and a deletion, and queries a field that neither uses."""
import asyncio
import base64
import os
import sys

from harness import IS_CONTROL, Cluster, run_script, run_shell

SOURCE = """
import { Persistent, PersistentMap, create } from "vatline";
export class Box extends Persistent {
  static queries = ["getLabel"];
  label = "box";
  entries = new PersistentMap<number, string>();
  getLabel() { return this.label; }
  putEntry(key: number, value: string) { this.entries.set(key, value); }
  deleteEntry(key: number) { this.entries.delete(key); }
}
export default class Root extends Persistent { createBox() { return create(Box, [], { newVat: true }); } }
"""


async def check_product():
    cluster = Cluster(environment={"VATLINE_SHARDS": "2"})
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, (1, 2, 3))))
    for directory in map(cluster.get_node_directory, (1, 2, 3)):
        run_shell(f"mkdir -p {directory}/data && mount -t tmpfs -o size=1g,mode=700 data {directory}/data")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    box = await cluster.fetch_result(cluster.root, "createBox")
    for key in range(300):
        await cluster.fetch_result(box, "putEntry", key, base64.b64encode(os.urandom(60_000)).decode())
    await asyncio.sleep(12)
    for node in [] if IS_CONTROL else (await cluster.get_status())["nodes"]:
        space = node["disk_space"]
        run_shell(f"mount -o remount,size={space['total_bytes'] - space['free_bytes'] + space['reserved_bytes'] // 2} {cluster.get_node_directory(node['id'])}/data")
    await asyncio.sleep(4)
    pressures = [node["disk_space"]["pressure"] for node in (await cluster.get_status())["nodes"]]
    assert IS_CONTROL or pressures == ["exhausted"] * 3, f"pressures={pressures}"
    print("query:", await cluster.send_call(box, "getLabel", endpoint="query", timeout=3))
    print("write:", await cluster.send_call(box, "putEntry", 0, "value", timeout=3))
    print("deletion:", await cluster.send_call(box, "deleteEntry", 1, timeout=3))
    await asyncio.sleep(3)
    reply = await cluster.send_call(box, "getLabel", endpoint="query", timeout=5)
    return reply.result == "box", f"expected an answered query; got {reply}"


if os.environ.get("VATLINE_MOUNT_OWNER") != str(os.getpid()):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], os.environ | {"VATLINE_MOUNT_OWNER": str(os.getpid())})
run_script(check_product)
