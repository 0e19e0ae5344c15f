"""Concurrent async functions must read from a package's asynchronous store what they read in 0.2.0, or abort.

With --control the functions finish in the order in which they were called.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

PACKAGE = """export function createStore(value) {
  return { async get() { return value; }, async set(next) { value = next; } };
}"""
MEMBERS = """
  fees: number[] = [];
  async logFees(peer: Ref<Peer>, isControl: boolean) {
    const store = createStore(0);
    const logFee = async (callCount: number) => {
      for (let index = 0; index < callCount; index++) await peer.getBalance();
      const fee: number = await store.get();
      this.fees.push(fee);
    };
    const loadFee = async () => { await store.set(5 + await peer.getBalance()); };
    await Promise.all([logFee(isControl ? 2 : 3), logFee(2), loadFee()]);
    return this.fees;
  }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.write_file("node_modules/store/index.js", PACKAGE)
        cluster.deploy_source('import { createStore } from "./node_modules/store/index.js";' + SOURCE % MEMBERS)
        reply = cluster.call_method(cluster.root, "logFees", cluster.fetch_result(cluster.root, "createPeer"), IS_CONTROL)
        result = reply.code or reply.result
        return result in ([5, 5], "unawaited_call"), f"expected [5, 5] or unawaited_call, got {result}"


run_script(check_promise)
