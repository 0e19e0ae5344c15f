"""One HTTP client reads its many watches at 1 MB/s. Another starts a watch of 5 KB on the same node. With --control the first reads at full speed."""
from harness import *

WATCH_COUNT, RESULT_BYTES, MEMORY_MIB, TIMEOUT_MS = int(os.environ.get("N", 1500)), 100_000, int(os.environ.get("M", 256)), 3000
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  getReport(userId: number, byteCount: number) { return [userId, "x".repeat(byteCount)]; }
}
"""


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 4))))
    for path in cluster.directory.glob("nodes/*/node.toml"):
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    node_id = (await cluster.locate_object(cluster.root))["leader"] % 3 + 1

    async def open_stream(endpoint, payload):
        reader, writer = await asyncio.open_connection(cluster.get_address(node_id), 7401)
        content = json.dumps(payload).encode()
        writer.write(f"POST /v1/{endpoint} HTTP/1.0\r\nContent-Length: {len(content)}\r\n\r\n".encode() + content)
        return int((await reader.readline()).split()[1]), reader, writer

    def build_request(user_id, byte_count):
        return {"ref": cluster.root["$ref"], "method": "getReport", "args": [user_id, byte_count]}
    status, reader, _slow_writer = await open_stream("watches", [build_request(user_id, RESULT_BYTES) for user_id in range(WATCH_COUNT)])
    assert status == 200, f"the watches have status={status}"

    async def read_stream():
        while chunk := await reader.read(1 << 16):
            await asyncio.sleep(0 if IS_CONTROL else len(chunk) / 1e6)
    task, answers = asyncio.create_task(read_stream()), []
    await asyncio.sleep(5)
    for index in range(2):
        start_time = monotonic()
        status, _, writer = await open_stream("watch", build_request(-1 - index, 5000) | {"timeout_ms": TIMEOUT_MS})
        answers.append((status, round(monotonic() - start_time, 1)))
        writer.close()
    query = await cluster.post_request("query", build_request(-1, 5000), node_id)
    is_open = not task.done()
    task.cancel()
    return max(latency for _, latency in answers) < TIMEOUT_MS / 1000 + 1, (
        f"expected a first value or an error within timeout_ms={TIMEOUT_MS}; got (status, seconds)={answers}, while the equal query has "
        f"status={query.status} after {query.latency:.2f} s; is_slow_stream_open={is_open}")

run_script(check_product)
