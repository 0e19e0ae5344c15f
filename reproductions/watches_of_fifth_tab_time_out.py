"""Five browser clients in Chromium, like five tabs, watch 500 rows each through a proxy with a round trip of 50 ms. --control has four."""
from harness import *

PAGE_ORIGIN = "http://127.0.0.1:8080"
PACKAGE_DIRECTORY = Path(os.environ["VATLINE_SOURCE"]) / "packages/vatline/dist"
CHROMIUM_OPTIONS = ["--headless", "--no-sandbox", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run",
                    "--disable-gpu", "--no-proxy-server", "--remote-debugging-port=0"]
CLIENT_COUNT, WATCH_COUNT, ROUND_TRIP = 4 if IS_CONTROL else 5, 500, 0.05
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent { getRow(index: number) { return index; } }
"""
PAGE = """<script type="module">
import { BrowserClient } from "/browser/index.js";
const { urls, token, clientCount, watchCount } = PARAMETERS;
const results = [];
for (let clientIndex = 0; clientIndex < clientCount; clientIndex++) {
  const [client, startTime] = [new BrowserClient({ urls }), performance.now()];
  const readFirstValue = (_, index) => client.watch(client.getRef(token)).getRow(index).next().then(() => undefined, String);
  const errors = (await Promise.all(Array.from({ length: watchCount }, readFirstValue))).filter(Boolean);
  results.push({ durationMs: Math.round(performance.now() - startTime), errorCount: errors.length, error: errors[0] });
}
fetch("/report", { method: "POST", body: JSON.stringify(results) });
</script>"""


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", cluster.get_address(1))
    path = cluster.get_node_directory(1) / "node.toml"
    path.write_text(path.read_text().replace("[http]", f'[http]\nallowed_origins = ["{PAGE_ORIGIN}"]'))
    await cluster.start_nodes(1)
    await cluster.deploy_source(SOURCE)
    page = PAGE.replace("PARAMETERS", json.dumps({"urls": ["http://127.0.0.1:8081"], "token": cluster.root["$ref"], "clientCount": CLIENT_COUNT, "watchCount": WATCH_COUNT}))
    report = asyncio.get_running_loop().create_future()

    async def serve_request(reader, writer):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError), contextlib.closing(writer):
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            path, content_type, body = head.split()[1], "text/html", page.encode()
            if path == "/report":
                report.set_result(json.loads(await reader.readexactly(int(head.partition("content-length:")[2].split()[0]))))
            elif path.endswith(".js"):
                content_type, body = "text/javascript", (PACKAGE_DIRECTORY / path[1:]).read_bytes()
            writer.write(f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: {content_type}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            await writer.drain()

    async def copy_bytes(reader, writer):
        """Delays each chunk by half of ROUND_TRIP."""
        queue = asyncio.Queue()

        async def write_chunks():
            while True:
                due_time, chunk = await queue.get()
                await asyncio.sleep(due_time - monotonic())
                if not chunk:
                    return writer.close()
                writer.write(chunk)
        writer_task = asyncio.create_task(write_chunks())
        with contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 16):
                queue.put_nowait((monotonic() + ROUND_TRIP / 2, chunk))
        queue.put_nowait((0, b""))
        await writer_task

    async def forward_connection(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            node_reader, node_writer = await asyncio.open_connection(cluster.get_address(1), 7401)
            await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))
    proxy = await asyncio.start_server(forward_connection, "127.0.0.1", 8081)
    server = await asyncio.start_server(serve_request, "127.0.0.1", 8080)
    # The path of Chromium's socket must be short.
    with contextlib.closing(server), contextlib.closing(proxy), tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory:
        process = subprocess.Popen(["chromium", *CHROMIUM_OPTIONS, f"--user-data-dir={directory}/profile", PAGE_ORIGIN],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True, env=os.environ | {"TMPDIR": directory})
        try:
            results = await asyncio.wait_for(report, 40)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    print(results)
    return not any(result["errorCount"] for result in results), f"expected {WATCH_COUNT} first values in each client; got {results[-1]} in the last of {CLIENT_COUNT}"

run_script(check_product)
