"""A loop over a local array that concurrent functions have filled must not let a racing local value commit.

With --control the loop is omitted.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

LOOP = "" if IS_CONTROL else "for (const row of rows) this.itemCount += row.amount;"
MEMBERS = """balance = 0; itemCount = 0;
  async spendBudget(peer: Ref<Peer>) {
    let spent = 0;
    const rows: { amount: number; balance: number }[] = [];
    await runFinishingInReverse(peer, false, (amount) => {
      const granted = Math.min(amount, 3 - spent);
      spent += granted;
      rows.push({ amount, balance: this.balance += 1000 * granted * amount + amount });
    });
    %s
    return this.balance;
  }""" % LOOP


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        reply = cluster.call_method(cluster.root, "spendBudget", cluster.fetch_result(cluster.root, "createPeer"))
        return reply.result == 9006 or reply.code == "unawaited_call", f"expected 9006 or unawaited_call, got {reply}"


run_script(check_promise)
