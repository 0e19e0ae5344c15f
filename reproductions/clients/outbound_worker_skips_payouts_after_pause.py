"""examples/outbound/worker.ts must pay every payout, also if its host was paused during the deploy that added `Payout`.

The host runs the worker and node 3, and is paused for 62 s. --control pauses it for 10 s.
The new version also imports libraries, so that it takes some time to load. The worker resumes as soon as node 3 has the turns.
"""
import http.server
import re
import threading
from harness import *

CHECKOUT = Path(os.environ["VATLINE_SOURCE"]).resolve()
ARTIST_COUNT = 24
LIBRARY_SOURCE = """import { z } from "zod"; import { addDays } from "date-fns"; import { sum } from "lodash-es";
export function getDueDate(days: unknown) { return addDays(0, sum(z.array(z.number()).parse(days))); }"""


def start_provider(paid_keys):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            paid_keys.add(self.headers["idempotency-key"])
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


def check_promise():
    source = (CHECKOUT / "examples/outbound/app.ts").read_text()
    first_source = re.sub(r"export class Payout.*?\n}\n|return create\(Payout.*?;", "", source, flags=re.DOTALL)
    with Cluster(first_source) as cluster:
        artists = [cluster.fetch_result(cluster.root, "addArtist", f"DE{index}") for index in range(ARTIST_COUNT)]
        for artist in artists:
            cluster.fetch_result(artist, "credit", 100)
        cluster.run_javascript("")
        worker_path, state_path, paid_keys = cluster.directory / "worker.mjs", cluster.directory / "state.json", set()
        worker_source = subprocess.check_output([CHECKOUT / "node_modules/.bin/esbuild", CHECKOUT / "examples/outbound/worker.ts"], text=True)
        worker_path.write_text(worker_source.replace('"vatline/client"', '"./client/index.js"'))
        worker = subprocess.Popen(["node", worker_path, cluster.cluster_directory, state_path, start_provider(paid_keys)])
        cluster.other_processes.append(worker)

        def has_worker_caught_up():
            status, body = cluster.post_request("record", {"skip_to_end": True}, 1)
            return status == 200 and state_path.exists() and json.loads(state_path.read_text())["cursor"]["positions"] == body["cursor"]["positions"]

        wait_until(has_worker_caught_up, 20, "the worker had read the record")
        timeline = cluster.locate_object(artists[-1])["timeline"]
        for process in (worker, cluster.processes[3]):
            process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        (cluster.directory / "node_modules").symlink_to(CHECKOUT / "node_modules")
        cluster.deploy_source(source + LIBRARY_SOURCE)
        for artist in artists:
            cluster.fetch_result(artist, "withdraw", 100, node_id=1)
        time.sleep(10 if IS_CONTROL else 62)
        cluster.processes[3].send_signal(signal.SIGCONT)
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            result = cluster.run_command("timeline", "turns", timeline, "--node", 3, "--from", 3)
            if "withdraw" in result.stdout or "has not loaded the deploy" in result.stderr:
                break
        worker.send_signal(signal.SIGCONT)
        print(f"the answer of node 3 after {time.monotonic() + 10 - deadline:.2f} s:", result.stderr.strip() or result.stdout[-150:].strip())
        wait_until(has_worker_caught_up, 30, "the worker had read the withdrawals")
        return len(paid_keys) == ARTIST_COUNT, f"expected payment_count={ARTIST_COUNT}, got payment_count={len(paid_keys)} with the cursor at the record's end"


run_script(check_promise)
