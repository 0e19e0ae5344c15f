"""A page in Chromium, whose user has blocked cookies, makes a call and starts a watch. --control allows cookies."""
from harness import *

PAGE_ORIGIN = "http://127.0.0.1:8080"
PACKAGE_DIRECTORY = Path(os.environ["VATLINE_SOURCE"]) / "packages/vatline/dist"
CHROMIUM_OPTIONS = ["--headless", "--no-sandbox", "--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-first-run",
                    "--disable-gpu", "--no-proxy-server", "--remote-debugging-port=0"]
# The value 2 is the setting "Don't allow sites to save data on your device".
PREFERENCES = {"profile": {"default_content_setting_values": {"cookies": 1 if IS_CONTROL else 2}}}
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent { count = 0; incrementCount() { return ++this.count; } getCount() { return this.count; } }
"""
PAGE = """<script type="module">
import { BrowserClient } from "/browser/index.js";
const { urls, token } = PARAMETERS;
const client = new BrowserClient({ urls, timeoutMs: 5000 });
const root = client.getRef(token);
const callResult = await root.incrementCount().catch(String);
const watchResult = await client.watch(root).getCount().next().then(({ value }) => value, String);
fetch("/report", { method: "POST", body: JSON.stringify({ callResult, watchResult }) });
</script>"""


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", cluster.get_address(1))
    path = cluster.get_node_directory(1) / "node.toml"
    path.write_text(path.read_text().replace("[http]", f'[http]\nallowed_origins = ["{PAGE_ORIGIN}"]'))
    await cluster.start_nodes(1)
    await cluster.deploy_source(SOURCE)
    page = PAGE.replace("PARAMETERS", json.dumps({"urls": [f"http://{cluster.get_address(1)}:7401"], "token": cluster.root["$ref"]}))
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
        (profile_directory := Path(directory) / "profile/Default").mkdir(parents=True)
        (profile_directory / "Preferences").write_text(json.dumps(PREFERENCES))
        process = subprocess.Popen(["chromium", *CHROMIUM_OPTIONS, f"--user-data-dir={directory}/profile", PAGE_ORIGIN],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True, env=os.environ | {"TMPDIR": directory})
        try:
            results = await asyncio.wait_for(report, 40)
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
    assert results["callResult"] == 1, results
    return results["watchResult"] == 1, f"expected the value 1 from the watch, as from the call; got {results['watchResult']!r}"

run_script(check_product)
