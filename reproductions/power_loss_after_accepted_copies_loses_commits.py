"""A cluster is moved with `cp -a` and `node accept-rollback`. A power loss then destroys it, with the commits that it has acknowledged since.

Each node has an ext4 volume on a loop device, with the default mount options. --control runs `sync` after the copy.
"""
import asyncio
import fcntl
import os
import signal
import struct
import sys

from harness import ACCOUNTS_SOURCE, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_script, run_shell

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
CALL_COUNT = 20


def drop_unsynced_writes(volume):
    descriptor = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    run_shell(f"umount {volume} && mount -o loop {volume}.img {volume}")


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 3)
    account = await cluster.create_account()
    await cluster.fetch_result(account, "addAmount", 1)
    cluster.stop_nodes(signal_number=signal.SIGTERM)

    volumes = {node_id: WORK_DIRECTORY / f"volume-{node_id}" for node_id in cluster.node_ids}
    try:
        for node_id, volume in volumes.items():
            directory = cluster.get_node_directory(node_id)
            run_shell(f"mkdir {volume} && truncate -s 300M {volume}.img && mkfs.ext4 -q -b 4096 {volume}.img && mount -o loop {volume}.img {volume}")
            run_shell(f"cp -a {directory}/data {volume}/data && rm -r {directory}/data && ln -s {volume}/data {directory}/data")
            if IS_CONTROL:
                run_shell(f"sync -f {volume}")
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        await asyncio.sleep(2)
        await cluster.run_command("node", "accept-rollback")
        assert await cluster.wait_until_healthy(10), "the cluster is not healthy after timeout=10 s"
        for _ in range(CALL_COUNT):
            expected = await cluster.fetch_result(account, "addAmount", 1)

        cluster.stop_nodes()
        for node_id, volume in volumes.items():
            drop_unsynced_writes(volume)
            cluster.start_node(node_id)
        reply = await cluster.send_until_final(account, "getBalance", endpoint="query", timeout=2, total_timeout=8)
        empty_files = [str(path.relative_to(volumes[1])) for path in volumes[1].rglob("*") if path.is_file() and not path.stat().st_size]
        print("empty files of node=1:", empty_files)
        if reply.status != 200:
            # The first error names this file, and an operator can write it again.
            for node_id, volume in volumes.items():
                (volume / "data" / "cluster-version").write_text("2\n")
                cluster.start_node(node_id)
            reply = await cluster.send_until_final(account, "getBalance", endpoint="query", timeout=2, total_timeout=8)
        return reply.result == expected, f"expected balance={expected} after the power loss; got {reply} with running_ids={cluster.list_running_ids()}"
    finally:
        cluster.stop_nodes()
        run_shell(f"umount -q -l {' '.join(map(str, volumes.values()))} || true")


if not os.environ.get("VATLINE_HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "VATLINE_HAS_MOUNT_NAMESPACE": "1"})
run_script(check_product)
