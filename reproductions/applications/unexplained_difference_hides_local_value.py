"""A local value must be that of JavaScript or abort the call, also next to a decision that the engine cannot attribute to a job.

With --control the jobs do not compete for seats.
"""
from harness import IS_CONTROL, Cluster, run_script
from sequential_order import SOURCE

MEMBERS = """
  seatCount = 1;
  guests: number[] = [];
  async findFastest(peer: Ref<Peer>, isControl: boolean) {
    const jobs = [1, 2, 3], fastest = Promise.withResolvers<number>();
    await Promise.all([0, 1].map(() => (async () => {
      for (let job; job = jobs.shift();) {
        for (let index = job; index < 4; index++) await peer.getBalance();
        fastest.resolve(job);
        this.guests.push(isControl || this.seatCount-- > 0 ? job : -job);
      }
    })()));
    return await fastest.promise;
  }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE % MEMBERS)
        reply = cluster.call_method(cluster.root, "findFastest", cluster.fetch_result(cluster.root, "createPeer"), IS_CONTROL)
        result = reply.code or reply.result
        return result in (2, "unawaited_call"), f"expected 2 or unawaited_call, got {result}"


run_script(check_promise)
