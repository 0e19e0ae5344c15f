"""The files of running nodes get another mode. After a power loss 8 s later, every disk is untrusted, and every vat waits for the operator.

Each node has an ext4 volume on a loop device, with the default mount options. --control omits the `chmod`.
"""
import asyncio
import fcntl
import os
import struct
import sys

from harness import ACCOUNTS_SOURCE, IS_CONTROL, Cluster, run_script, run_shell

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
NODE_IDS = (1, 2, 3)


def drop_unsynced_writes(volume):
    descriptor = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    run_shell(f"umount {volume} && mount -o loop {volume}.img {volume}")


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, NODE_IDS)))
    volumes = [cluster.get_node_directory(node_id) for node_id in NODE_IDS]
    try:
        for node_id, volume in zip(NODE_IDS, volumes):
            cluster.configure_node(node_id)
            run_shell(f"truncate -s 300M {volume}.img && mkfs.ext4 -q -b 4096 -d {volume} {volume}.img && mount -o loop {volume}.img {volume}")
        # The harness would otherwise rewrite node.toml at each start, without a sync.
        cluster.configure_node = lambda *arguments: None
        await cluster.start_nodes(len(NODE_IDS))
        await cluster.deploy_source(ACCOUNTS_SOURCE)
        account = await cluster.create_account()
        run_shell(f"sync -f {' '.join(map(str, volumes))}")
        if not IS_CONTROL:
            run_shell(f"chmod -R g+w {' '.join(f'{volume}/data' for volume in volumes)}")
        for _ in range(16):
            expected = await cluster.fetch_result(account, "addAmount", 1)
            await asyncio.sleep(0.5)

        cluster.stop_nodes()
        for node_id, volume in zip(NODE_IDS, volumes):
            drop_unsynced_writes(volume)
            cluster.start_node(node_id)
        reply = await cluster.send_until_final(account, "getBalance", timeout=2, total_timeout=6)
        disks = [node["disk"] for node in (await cluster.get_status())["nodes"]]
        return reply.result == expected, f"expected balance={expected} after the power loss; got {reply} with disks={disks}"
    finally:
        cluster.stop_nodes()
        for volume in volumes:
            run_shell(f"umount -q -l {volume}; touch {volume}/node.log")


if not os.environ.get("VATLINE_HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "VATLINE_HAS_MOUNT_NAMESPACE": "1"})
run_script(check_product)
