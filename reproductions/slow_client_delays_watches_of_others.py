"""A Node.js client needs 50 ms for each value of its many watches. An HTTP client watches another field. With --control the first is fast.

--paused stops the Node.js client with SIGSTOP instead. --distinct gives its watches distinct results, and the other client one of 5 KB.
"""
from harness import *

IS_PAUSED, IS_DISTINCT = "--paused" in sys.argv, "--distinct" in sys.argv
WATCH_COUNT, RESULT_BYTES = (400, 1_000_000) if IS_DISTINCT else (3000, 50_000)
STATUS_BYTES, WORK_MS = 5000 if IS_DISTINCT else RESULT_BYTES, 0 if IS_CONTROL else 1000 if IS_DISTINCT else 50
UPDATE_TIMEOUT = int(os.environ.get("UPDATE_TIMEOUT", 30))
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  reportVersion = 0;
  statusVersion = 0;
  updateReport() { this.reportVersion += 1; }
  updateStatus() { return ++this.statusVersion; }
  getReport(byteCount: number, userId: number) { return [this.reportVersion, userId, "x".repeat(this.reportVersion > 0 ? byteCount : 0)]; }
  getStatus(byteCount: number) { return [this.statusVersion, "x".repeat(byteCount + 100)]; }
}
"""
PROGRAM = """
const [modulePath, directory, token, watchCount, byteCount, workMs, isDistinct] = JSON.parse(process.argv[2]);
const { Client, loadClientConfig } = await import(modulePath);
const client = new Client(await loadClientConfig(directory));
let valueCount = 0;
await Promise.all(Array.from({ length: watchCount }, async (_, index) => {
  for await (const [version] of client.watch(client.getRef(token)).getReport(byteCount, isDistinct ? index : 0)) {
    if (version > 0) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, workMs);
    if (++valueCount === watchCount) console.log("ready");
  }
}));
"""


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    (path := WORK_DIRECTORY / "program.mjs").write_text(PROGRAM)
    parameters = [f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/index.js", str(cluster.directory), cluster.root["$ref"],
                  WATCH_COUNT, RESULT_BYTES, WORK_MS, IS_DISTINCT]
    process = await asyncio.create_subprocess_exec("node", path, json.dumps(parameters), stdout=subprocess.PIPE, start_new_session=True)
    try:
        assert await asyncio.wait_for(process.stdout.readline(), 30), "the Node.js client has ended"
        reader, writer = await asyncio.open_connection(cluster.get_address(1), 7401, limit=1 << 24)
        content = json.dumps({"ref": cluster.root["$ref"], "method": "getStatus", "args": [STATUS_BYTES]}).encode()
        writer.write(f"POST /v1/watch HTTP/1.0\r\nContent-Length: {len(content)}\r\n\r\n".encode() + content)

        async def measure_update():
            version, start_time = await cluster.fetch_result(cluster.root, "updateStatus"), monotonic()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(UPDATE_TIMEOUT):
                    while not (line := await reader.readline()).startswith(b'data: {"result":[%d,' % version):
                        assert line, "the HTTP watch has ended"
            return round(monotonic() - start_time, 2)
        latencies = [await measure_update()]
        assert latencies[0] < 5, f"the first update has latency={latencies[0]} s"
        if IS_PAUSED and not IS_CONTROL:
            await asyncio.sleep(0.5)
            process.send_signal(signal.SIGSTOP)
        await cluster.fetch_result(cluster.root, "updateReport")
        deadline = monotonic() + 10
        while monotonic() < deadline:
            await asyncio.sleep(0.5)
            latencies.append(await measure_update())
        query = await cluster.send_call(cluster.root, "getStatus", STATUS_BYTES, endpoint="query", node_id=1)
        assert query.status == 200, f"the equal query has {query}"
    finally:
        process.kill()
    print("latencies:", latencies)
    return max(latencies) < 5, (f"expected each update of the other client's watch within 5 s; got max_latency={max(latencies)} s "
                                f"(the timeout is {UPDATE_TIMEOUT} s), while the equal query takes {query.latency:.2f} s")

run_script(check_product)
