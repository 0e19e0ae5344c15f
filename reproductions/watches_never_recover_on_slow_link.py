"""A Node.js client on a link of 8 Mbit/s watches 100 documents of 200 KB. Their vat gets another leader, and each document changes once.
--control keeps the leader."""
from harness import *

DOCUMENT_COUNT, DOCUMENT_BYTES, RATE_MBIT, TIMEOUT = int(os.environ.get("DOCUMENT_COUNT", 100)), 200_000, 8, int(os.environ.get("TIMEOUT", 60))
SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  revision = 0;
  incrementRevision() { return ++this.revision; }
  getDocument(index: number, byteCount: number) { return { index, revision: this.revision, text: "x".repeat(byteCount) }; }
}
"""
PROGRAM = """
import { writeFileSync, renameSync } from "node:fs";
const [modulePath, directory, token, documentCount, byteCount, outputPath] = process.argv.slice(2);
const { Client, loadClientConfig } = await import(modulePath);
const [client, revisions] = [new Client(await loadClientConfig(directory)), []];
for (let index = 0; index < documentCount; index++) {
  const values = client.watch(client.getRef(token)).getDocument(index, Number(byteCount));
  const receiveValue = async () => {
    revisions[index] = (await values.next()).value.revision;
    writeFileSync(`${outputPath}.new`, JSON.stringify(revisions));
    renameSync(`${outputPath}.new`, outputPath);
  };
  await receiveValue();
  void (async () => { for (;;) await receiveValue(); })();
}
"""


def limit_client_links(cluster):
    """Limits what each node sends to the client. The links between nodes have no limit."""
    for holder in cluster.namespaces.values():
        run_shell(f"nsenter -t {holder.pid} -n tc -batch -", f"qdisc add dev eth0 root handle 1: htb\nclass add dev eth0 parent 1: classid 1:1 htb rate {RATE_MBIT}mbit\n"
                  f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {cluster.get_address(CLIENT)} flowid 1:1\n")


def count_received_bytes():
    return int(next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if "br0:" in line).split()[1])


async def check_product():
    cluster = await create_cluster(SOURCE)
    await cluster.move_object(cluster.root, [1, 2, 3])
    (path := WORK_DIRECTORY / "program.mjs").write_text(PROGRAM)
    (output_path := WORK_DIRECTORY / "revisions.json").write_text("[]")
    module_path = f"{os.environ['VATLINE_SOURCE']}/packages/vatline/dist/index.js"
    program = asyncio.create_task(run_program("node", path, module_path, cluster.directory, cluster.root["$ref"], DOCUMENT_COUNT, DOCUMENT_BYTES, output_path, timeout=TIMEOUT + 60))

    async def wait_for_revision(revision, timeout):
        """Returns the number of watches that have it."""
        deadline = monotonic() + timeout
        while (count := json.loads(output_path.read_text()).count(revision)) < DOCUMENT_COUNT and monotonic() < deadline:
            assert not program.done(), program.result()
            await asyncio.sleep(0.2)
        return count
    assert await wait_for_revision(0, 30) == DOCUMENT_COUNT, "the first values are missing"
    limit_client_links(cluster)
    if not IS_CONTROL:
        await cluster.move_object(cluster.root, [2, 1, 3])
        await asyncio.sleep(1)
    start_time, start_bytes = monotonic(), count_received_bytes()
    await cluster.fetch_result(cluster.root, "incrementRevision")
    current_count = await wait_for_revision(1, TIMEOUT)
    program.cancel()
    return current_count == DOCUMENT_COUNT, (f"expected the new value in {DOCUMENT_COUNT} watches, which takes {DOCUMENT_COUNT * DOCUMENT_BYTES / 1e6:.0f} MB; got it in {current_count} "
                                             f"after {monotonic() - start_time:.0f} s and {(count_received_bytes() - start_bytes) / 1e6:.0f} MB")

run_script(check_product)
