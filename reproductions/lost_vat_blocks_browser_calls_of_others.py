"""A page in Chromium calls a healthy vat, and twice a second a vat without a majority. --control calls only the healthy vat during that outage."""
from harness import *

PAGE_ORIGIN = "http://127.0.0.1:8080"
PACKAGE_DIRECTORY = Path(os.environ["VATLINE_SOURCE"]) / "packages/vatline/dist"
CHROMIUM_OPTIONS = ["--headless", "--no-sandbox", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run",
                    "--disable-gpu", "--no-proxy-server", "--remote-debugging-port=0"]
MAX_LATENCY_MS = 2000
PAGE = """<script type="module">
import { BrowserClient } from "/browser/index.js";
const { urls, healthyToken, lostToken } = PARAMETERS;
const [client, healthyCalls, lostCalls] = [new BrowserClient({ urls }), [], []];
async function measureCall(token) {
  const startTime = performance.now();
  const error = await client.getRef(token).addAmount(1).then(() => null, (error) => error.code);
  return [Math.round(performance.now() - startTime), error];
}
for (let index = 0; index < 20; index++) {
  if (lostToken) lostCalls.push(measureCall(lostToken));
  healthyCalls.push(measureCall(healthyToken));
  await new Promise((resolve) => setTimeout(resolve, 500));
}
fetch("/report", { method: "POST", body: JSON.stringify({ healthy: await Promise.all(healthyCalls), lost: await Promise.all(lostCalls) }) });
</script>"""


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 6))))
    for path in cluster.directory.glob("nodes/*/node.toml"):
        path.write_text(path.read_text().replace("[http]", f'[http]\nallowed_origins = ["{PAGE_ORIGIN}"]'))
    await cluster.start_nodes(5)
    await cluster.deploy_source(ACCOUNTS_SOURCE)
    healthy, lost = await cluster.create_account([1, 2, 3]), await cluster.create_account([4, 5, 3])
    await cluster.move_object("0", [1, 2, 3])
    cluster.stop_nodes([4, 5])
    for node_id in (1, 2, 3):
        assert (reply := await cluster.send_call(lost, "addAmount", 1, node_id=node_id)).code == "timeline_unavailable", str(reply)
    urls = [f"http://{cluster.get_address(node_id)}:7401" for node_id in (1, 2, 3)]
    page = PAGE.replace("PARAMETERS", json.dumps({"urls": urls, "healthyToken": healthy["$ref"], "lostToken": None if IS_CONTROL else lost["$ref"]}))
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
    server = await asyncio.start_server(serve_request, "127.0.0.1", 8080)
    # The path of Chromium's socket must be short.
    with contextlib.closing(server), tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory:
        process = subprocess.Popen(["chromium", *CHROMIUM_OPTIONS, f"--user-data-dir={directory}/profile", PAGE_ORIGIN],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True, env=os.environ | {"TMPDIR": directory})
        try:
            results = await asyncio.wait_for(report, 40)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    print("latencies and errors of the calls of the lost vat:", results["lost"])
    slow_calls = [(latency, error) for latency, error in results["healthy"] if error or latency > MAX_LATENCY_MS]
    return not slow_calls, f"expected each of 20 calls of the healthy vat to commit within {MAX_LATENCY_MS} ms; got {len(slow_calls)} others, in ms: {slow_calls}"

run_script(check_product)
