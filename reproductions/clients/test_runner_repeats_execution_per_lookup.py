"""A call that a cluster answers in about 2 s must end in `vatline test` within timeout=20 s.

--control makes 2,000 dependent lookups instead of 20,000.
"""
from harness import *

SOURCE = """import { Persistent, PersistentMap } from "vatline";
export default class Chain extends Persistent {
  successors = new PersistentMap<number, number>();
  fillMap(count: number) { for (let key = 0; key < count; key++) this.successors.set(key, key + 1); }
  async findLastKey(count: number) {
    let key = 0;
    for (let index = 0; index < count; index++) key = (await this.successors.get(key))!;
    return key;
  }
}"""
TEST_SOURCE = """import { assertEqual, assertRejects, test } from "vatline/test";
const isControl = %s;
test("dependent lookups", async (cluster) => {
  const [chain, count] = [cluster.getRoot<any>(), isControl ? 2000 : 20000];
  await chain.fillMap(20000);
  assertEqual(await chain.findLastKey(count), count);
});""" % json.dumps(IS_CONTROL)


def run_tests(timeout=60):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "app.ts").write_text(SOURCE)
        Path(directory, "app.test.ts").write_text(TEST_SOURCE)
        result = subprocess.run([BINARY, "test", directory, "--show-output"], capture_output=True, text=True, timeout=timeout)
    print(result.stdout + result.stderr)
    if "test(s)" not in result.stdout + result.stderr:
        raise SetupError(f"no test ran: stderr={result.stderr[-300:]}")
    return result


def check_promise():
    with Cluster(SOURCE) as cluster:
        cluster.fetch_result(cluster.root, "fillMap", 20000)
        start_time = time.monotonic()
        cluster.fetch_result(cluster.root, "findLastKey", 2000 if IS_CONTROL else 20000)
        expected = f"expected a pass, as a cluster answers in {time.monotonic() - start_time:.1f} s"
    try:
        exit_status = run_tests(timeout=20).returncode
    except subprocess.TimeoutExpired:
        return False, f"{expected}, got no result within timeout=20 s"
    return exit_status == 0, f"{expected}, got exit_status={exit_status}"


run_script(check_promise)
