"""No reader sees part of a transaction (docs/guarantees.md, promise 2), also not through the application's log.

Two objects in different vats are equal in every committed state. A call logs a line if they differ. With --control all are in one vat.
"""
from harness import IS_CONTROL, Cluster, run_script

SOURCE = """
export class Position extends Persistent {
  value = 0;
  getValue() { return this.value; }
  raiseValue() { this.value++; }
  async raiseBoth(other: Ref<Position>) { this.value++; await other.raiseValue(); }
  async compareWith(other: Ref<Position>) { if (await other.getValue() !== this.value) console.log("unequal"); }
}
export default class Root extends Persistent { createPosition() { return create(Position, [], { newVat: true }); } }"""


def check_promise():
    with Cluster(3) as cluster:
        cluster.deploy_source(SOURCE.replace(", { newVat: true }", "") if IS_CONTROL else SOURCE)
        pairs = [[cluster.fetch_result(cluster.root, "createPosition") for _ in range(2)] for _ in range(4)]
        for first, other in pairs * 20:
            cluster.fetch_result(first, "raiseBoth", other)
            cluster.fetch_result(first, "compareWith", other)
        process = cluster.run_command("logs")
        assert process.returncode == 0, process.stderr
        line_count = process.stdout.count("unequal")
        return line_count == 0, f"expected no line from unequal values, got line_count={line_count}"


run_script(check_promise)
