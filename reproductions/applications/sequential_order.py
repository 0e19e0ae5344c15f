"""Compares concurrent async functions with their sequential order."""
from harness import IS_CONTROL, Cluster

SOURCE = """
async function runAll<T>(isSequential: boolean, functions: (() => Promise<T>)[]) {
  if (!isSequential) return await Promise.all(functions.map((run) => run()));
  const results: T[] = [];
  for (const run of functions) results.push(await run());
  return results;
}
function runFinishingInReverse(peer: Ref<Peer>, isSequential: boolean, step: (amount: number) => unknown) {
  return runAll(isSequential, [1, 2, 3].map((amount) => async () => {
    for (let index = amount; index < 4; index++) await peer.getBalance();
    return await step(amount);
  }));
}
export class Peer extends Persistent {
  balance = 0;
  getBalance() { return this.balance; }
  deposit(cents: number) { this.balance += cents; }
}
export default class Root extends Persistent {
  createPeer() { return create(Peer, [], { newVat: true }); }
  %s
}"""


def check_sequential_results(members, expected_results, allows_abort=True):
    """Calls each method of expected_results with a new Peer. Returns (has_held, summary)."""
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % members)
        differences = {}
        for method, expected in expected_results.items():
            reply = cluster.call_method(cluster.root, method, cluster.fetch_result(cluster.root, "createPeer"), IS_CONTROL)
            if reply.result != expected and (IS_CONTROL or not allows_abort or reply.code != "unawaited_call"):
                differences[method] = reply.code or reply.result
        alternative = " or unawaited_call" if allows_abort else ""
        return not differences, f"expected {expected_results}{alternative}, got differences={differences}"
