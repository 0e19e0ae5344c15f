"""Browser clients overload one vat with calls of 100 KB, while another HTTP caller uses a quiet vat. With --control the same calls have keys instead of the default ids."""
from harness import *

MEMORY_MIB, CALL_INTERVAL_MS, ARGUMENT_BYTES, DURATION = 256, 10, 100_000, 14
SOURCE = """
import { Persistent, create } from "vatline";
export class Service extends Persistent {
  count = 0;
  processText(text: string, iterationCount: number) {
    for (let index = 0; index < iterationCount; index++);
    return ++this.count;
  }
}
export default class Root extends Persistent { createService() { return create(Service, [], { newVat: true }); } }
"""
PROGRAM = """
const { modulePath, urls, token, intervalMs, argumentBytes, durationMs, usesKeys } = JSON.parse(process.argv[2]);
const { BrowserClient } = await import(modulePath);
const [calls, results, startTime] = [[], {}, performance.now()];
async function makeCall() {
  // Each call is that of another page.
  const [client, callTime] = [new BrowserClient({ urls }), performance.now()];
  const call = client.prepareCall(client.getRef(token), usesKeys ? { id: crypto.randomUUID() } : {}).processText("x".repeat(argumentBytes), 3_000_000);
  const code = await call.send().then(() => "committed", (error) => error.code);
  (results[code] ??= []).push(Math.round(performance.now() - callTime));
}
while (performance.now() < startTime + durationMs) {
  while (calls.length * intervalMs < performance.now() - startTime) calls.push(makeCall());
  await new Promise((resolve) => setTimeout(resolve, intervalMs));
}
await Promise.all(calls);
console.log(Object.entries(results).map(([code, times]) => `${times.length} ${code}, median ${times.sort((first, second) => first - second)[times.length >> 1]} ms`).join("; "));
"""


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 4))))
    for path in cluster.directory.glob("nodes/*/node.toml"):
        path.write_text(f"memory_limit_bytes = {MEMORY_MIB << 20}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(SOURCE)
    busy, quiet = [await cluster.fetch_result(cluster.root, "createService") for _ in range(2)]
    await cluster.move_object(busy, [1, 2, 3])
    await cluster.move_object(quiet, [2, 3, 1])
    (path := WORK_DIRECTORY / "program.mjs").write_text(PROGRAM)
    parameters = {"modulePath": f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/browser/index.js", "token": busy["$ref"], "usesKeys": IS_CONTROL,
                  "urls": [f"http://{cluster.get_address(node_id)}:7401" for node_id in cluster.node_ids],
                  "intervalMs": CALL_INTERVAL_MS, "argumentBytes": ARGUMENT_BYTES, "durationMs": DURATION * 1000}
    program, replies, deadline = asyncio.create_task(run_program("node", path, json.dumps(parameters), timeout=40)), [], monotonic() + DURATION
    while monotonic() < deadline:
        replies.append(await cluster.send_call(quiet, "processText", "x" * ARGUMENT_BYTES, 0, node_id=2))
        await asyncio.sleep(0.1)
    exit_code, output, errors = await program
    assert exit_code == 0, errors
    print("calls of the busy vat:", output.strip())
    failures = [reply for reply in replies if reply.status != 200]
    return not failures, f"expected all {len(replies)} calls of the quiet vat to commit; got {len(failures)} failures: {failures[0] if failures else ''}"

run_script(check_product)
