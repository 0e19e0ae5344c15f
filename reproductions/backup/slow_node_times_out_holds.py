"""A backup must succeed although one node needs 1.4 s for each answer, which is within the 3 s after which it takes no part.

A proxy in front of node 3 delays the connections that are opened after the peers have connected. With --control it delays none.
"""
import asyncio
import contextlib

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, run_script

REPLY_DELAY = 1.4


async def check_product():
    cluster, delay = Cluster(), 0
    public_port, hidden_port = cluster.base_port + 4, cluster.base_port + 20

    async def copy_stream(reader, writer, delay):
        """The first read, which has the TLS handshake, is not delayed."""
        next_delay = 0
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            while data := await reader.read(1 << 20):
                asyncio.get_running_loop().call_later(next_delay, writer.write, data)
                next_delay = delay

    async def proxy_connection(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", hidden_port)
            await asyncio.gather(copy_stream(reader, node_writer, 0), copy_stream(node_reader, writer, delay))

    await cluster.run_command("cluster", "init", "--hosts", "127.0.0.1", "--nodes-per-host", 3, "--base-port", cluster.base_port)
    config_path = cluster.get_node_directory(3) / "node.toml"
    config_path.write_text(f'listen_address = "127.0.0.1:{hidden_port}"\n' + config_path.read_text())
    await asyncio.start_server(proxy_connection, "127.0.0.1", public_port)
    await cluster.start_nodes(3)
    await cluster.deploy_source(SMALL_SOURCE)
    await cluster.fetch_result(cluster.root, "openAccount")
    delay = 0 if IS_CONTROL else REPLY_DELAY
    exit_code, _, errors = await cluster.run_command("backup", WORK_DIRECTORY / "backup", timeout=240, requires_success=False)
    return exit_code == 0, f"expected a backup; got exit_code={exit_code} stderr={errors[-250:]!r}"


run_script(check_product)
